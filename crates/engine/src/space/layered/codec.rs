//! Entries as bytes: for each, the words of its core that hold a field, and the nodes of its set that
//! no earlier entry has.

use fleetcheck_sets::{SetContext, SetDecoder, SetEncoder, SetError, SetId};

use super::table::split_entry;
use crate::error::RoundResult;

pub fn encode_sets(
    sets: &mut SetContext,
    core_mask: &[u64],
    entries: &[u64],
    bytes: &mut Vec<u8>,
) -> RoundResult {
    let mut encoder = SetEncoder::default();
    for (core, set) in entries.chunks_exact(core_mask.len() + 1).map(split_entry) {
        let words = core.iter().zip(core_mask).filter(|(_, mask)| **mask != 0);
        bytes.extend(words.flat_map(|(word, _)| word.to_le_bytes()));
        encoder.encode_set(sets, set, bytes)?;
    }
    Ok(())
}

/// Calls `visit` with each core and set of `bytes`.
pub fn decode_sets(
    sets: &mut SetContext,
    core_mask: &[u64],
    mut bytes: &[u8],
    mut visit: impl FnMut(&[u64], SetId) -> RoundResult,
) -> RoundResult {
    let (mut decoder, mut core) = (SetDecoder::default(), core_mask.to_vec());
    while !bytes.is_empty() {
        for (word, mask) in core
            .iter_mut()
            .zip(core_mask)
            .filter(|(_, mask)| **mask != 0)
        {
            let (encoded, rest) = bytes.split_first_chunk().ok_or(SetError::Malformed)?;
            (*word, bytes) = (u64::from_le_bytes(*encoded) & mask, rest);
        }
        visit(&core, decoder.decode_set(sets, &mut bytes)?)?;
    }
    Ok(())
}
