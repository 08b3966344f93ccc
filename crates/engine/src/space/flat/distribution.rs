//! A member's copy of the ownership key and of the agreed ids, and its proposal for both.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use fleetcheck_flat::{AgreedParts, KeyBits, NewValues, Rows, StepSample, WireCodec};

use super::evaluator::Annotations;
use super::{BatchEvaluator, FlatContext, FlatSpace};
use crate::error::RoundResult;
use crate::search::distribution::{DistributionProposal, WireAgreement};
use crate::search::findings::Findings;
use crate::space::{StateSpace, Visit};

/// The states of a sample are expanded for at most about this long, and to this many successors.
const MAX_EXPANSION_TIME: Duration = Duration::from_millis(25);
const MAX_SUCCESSOR_COUNT: usize = 1 << 14;
/// One of this many successors joins the states from which the parts are cut.
const SUCCESSOR_STRIDE: usize = 4;
const BATCH_LENGTH: usize = 16;

#[derive(Default)]
pub struct Distribution {
    pub key: KeyBits,
    /// By generation. The previous one decodes the batches in flight.
    codecs: BTreeMap<u32, WireCodec>,
    generation: u32,
}

impl Distribution {
    pub fn adopt_agreement(&mut self, key: &KeyBits, agreement: &WireAgreement) {
        self.key.clone_from(key);
        self.generation = agreement.generation;
        (self.codecs).retain(|generation, _| generation + 1 >= agreement.generation);
        (self.codecs.entry(self.generation).or_default()).add_values(&agreement.parts);
    }

    pub fn get_used_bytes(&self) -> usize {
        self.codecs.values().map(WireCodec::get_used_bytes).sum()
    }

    pub fn write_rows(&self, rows: Rows<&[u64]>, bytes: &mut Vec<u8>, new_values: &mut NewValues) {
        bytes.extend(self.generation.to_le_bytes());
        self.codecs[&self.generation].write_rows(rows, bytes, new_values);
    }

    pub fn read_rows(&self, bytes: &[u8], stride: usize) -> Option<Vec<u64>> {
        let (generation, bytes) = bytes.split_first_chunk()?;
        (self.codecs.get(&u32::from_le_bytes(*generation))?).read_rows(bytes, stride)
    }
}

/// Derives a key for `member_count` members, and parts, from encoded `samples` of one level.
pub fn propose_distribution(
    space: &FlatSpace,
    context: &mut FlatContext,
    samples: &[Vec<u8>],
    member_count: usize,
) -> RoundResult<DistributionProposal> {
    let (mut entries, length) = (Vec::new(), space.get_entry_length());
    for sample in samples {
        space.decode_entries(context, sample, &mut entries)?;
    }
    // The samples are in the order of their members, and only the first states may be expanded.
    let mut shuffled = Vec::from_iter(entries.chunks_exact(length));
    fastrand::Rng::with_seed(0).shuffle(&mut shuffled);
    let (entries, mut states) = (shuffled.concat(), Vec::new());
    space.unpack_cores(context, &entries, &mut states);
    let tags = space.rule_tags.as_ref().map(|_| {
        let tags = space.view_entries(&entries);
        Vec::from_iter(tags.iterate_column(length - 1).map(|tag| tag as u32))
    });

    let description = space.compiled.get_description();
    let key_word_count = description.key_word_count.unwrap_or(space.word_count);
    let mut steps = StepSample::new(Rows::new(&states, space.word_count), key_word_count);
    let successors = sample_steps(
        space,
        &mut context.evaluator,
        (&states, tags.as_deref()),
        &mut steps,
    )?;
    let key = steps.select_key(member_count);
    let [cost, current_cost] =
        [&key, &space.distribution.read().key].map(|key| steps.estimate_cost(key, member_count));

    // Successors have the values that the next level needs.
    let (raw_codec, converter) = (space.codecs.get_codec(0), &mut context.converter);
    converter.encode_states(raw_codec, &[successors, states].concat());
    let rows = Rows::new(
        &converter.entries[..],
        converter.get_entry_length(raw_codec),
    );
    let word_count = raw_codec.get_word_count() + space.hidden_word_count;
    let parts = AgreedParts::from_sample(rows, word_count);
    let value_counts = parts.list_value_counts();
    tracing::debug!(
        cost,
        current_cost,
        ?key,
        ?value_counts,
        "proposing a distribution"
    );
    Ok(DistributionProposal {
        key,
        gain: 1.0 - cost / current_cost,
        parts,
    })
}

/// Adds the steps from a prefix of `states` to `steps`, and returns some of the successors.
fn sample_steps(
    space: &FlatSpace,
    evaluator: &mut BatchEvaluator,
    (states, tags): (&[u64], Option<&[u32]>),
    steps: &mut StepSample,
) -> RoundResult<Vec<u64>> {
    let (start, word_count) = (Instant::now(), space.word_count);
    let (mut successors, mut successor_count) = (Vec::new(), 0);
    let mut ignored_findings = Findings::new(space.compiled.get_description());
    let visit = Visit {
        is_checked: false,
        is_expanded: true,
    };
    for batch in states.chunks(BATCH_LENGTH * word_count) {
        let indexes = steps.expanded_count..steps.expanded_count + batch.len() / word_count;
        steps.expanded_count = indexes.end;
        let tags = tags.map(|tags| &tags[indexes.clone()]);
        let annotations = tags.map_or(Annotations::None, Annotations::Tags);
        evaluator.visit_annotated_states(batch, annotations, visit, &mut ignored_findings)?;
        let expansion = &mut evaluator.batch.expansion;
        (space.compiled).canonicalize_states(expansion.get_successors_mut());
        let targets = expansion.get_successors().chunks_exact(word_count);
        for (transition, target) in expansion.get_transitions().iter().zip(targets) {
            steps.add_step(indexes.start + transition.source as usize, target);
            if successor_count % SUCCESSOR_STRIDE == 0 {
                successors.extend(target);
            }
            successor_count += 1;
        }
        let is_timed = !space.compiled.problem.tuning.ignore_speeds;
        if successor_count >= MAX_SUCCESSOR_COUNT
            || is_timed && start.elapsed() >= MAX_EXPANSION_TIME
        {
            break;
        }
    }
    Ok(successors)
}
