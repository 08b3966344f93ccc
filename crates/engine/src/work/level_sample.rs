//! A member's part of a uniform sample of the last closed level.

use super::round::Round;
use crate::error::RoundResult;
use crate::search::ledger::Ledger;
use crate::space::StateSpace;

/// The sample of all members has about this many states, unless they have more than the words.
const MAX_SAMPLE_SIZE: usize = 4096;
const MAX_SAMPLE_WORDS: usize = 1 << 17;

/// Returns the sampled entries, encoded.
pub fn sample_level<S: StateSpace>(round: &mut Round<S>, ledger: &Ledger) -> RoundResult<Vec<u8>> {
    let (space, shards) = (round.destinations.space, round.destinations.shards);
    let level = ledger.get_level_count() - 1;
    let word_count = space.get_compiled().get_description().word_count;
    let sample_size = MAX_SAMPLE_SIZE.min(MAX_SAMPLE_WORDS / word_count);
    let probability =
        sample_size as f64 / ledger.levels.read_level(level as usize).entry_count as f64;
    let chunks = shards.list_chunks(level)?;
    let tasks = Vec::from_iter((0..).zip(chunks));
    let sample = round.run_slices(&tasks, |state, (seed, chunk), _| {
        let (mut entries, mut random) = (Vec::new(), fastrand::Rng::with_seed(*seed));
        chunk.read_entries(space, &mut state.context, &mut entries)?;
        let entries = entries.chunks_exact(space.get_entry_length());
        let selected = entries.filter(|_| random.f64() < probability);
        Ok(Vec::from_iter(selected.flatten().copied()))
    })?;
    let mut bytes = Vec::new();
    let context = &mut round.threads.get_first_state(space).context;
    space.encode_entries(context, &sample, &mut bytes)?;
    Ok(bytes)
}
