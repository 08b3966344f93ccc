//! Runs as they travel between members.
//!
//! A run is its shard, key and entry count as varints, its core, and for each entry the packed
//! leaf and the tag in as few whole bytes as they need. A batch is LZ4-compressed runs.

use crate::error::{RoundResult, describe_error};
use crate::space::{LeafTable, Space};
use crate::store::Run;
use crate::{EngineError, Tally};

/// Far above the size at which a batch is sent, plus the largest run.
const MAX_BATCH_SIZE: usize = 64 << 20;

fn get_entry_size(space: &Space) -> usize {
    (space.split.leaf_bits + space.format.tag_bits).div_ceil(8) as usize
}

/// Returns the prehash with which an entry counts in the tallies of a batch. Leaf ids differ
/// between members, so it covers the state itself.
#[inline]
fn combine_prehashes(run_prehash: u128, leaf_prehash: u128, tag: u32) -> u128 {
    run_prehash
        .wrapping_add(leaf_prehash)
        .wrapping_add(u128::from(tag) << 64)
}

/// Appends a run to `bytes`, and returns its tally.
pub fn encode_run(
    space: &Space,
    leaves: &mut LeafTable,
    shard: usize,
    run: Run,
    bytes: &mut Vec<u8>,
) -> Tally {
    let mut header = [0; 32];
    let header = postcard::to_slice(&(shard, run.key, run.entries.len()), &mut header);
    bytes.extend(&*header.expect("three varints fit in 32 bytes"));
    bytes.extend(run.core.iter().flat_map(|word| word.to_le_bytes()));
    let run_prehash = space
        .hasher
        .compute_prehash(run.core)
        .wrapping_add(run.key.into());
    let entry_size = get_entry_size(space);
    let mut tally = Tally::default();
    for &entry in run.entries {
        let (leaf, tag) = (
            leaves.get_leaf(space.format.get_leaf(entry)),
            space.format.get_tag(entry),
        );
        tally.add_state(combine_prehashes(run_prehash, leaf.prehash, tag));
        let length = bytes.len() + entry_size;
        bytes.extend(
            (u128::from(leaf.value) << space.format.tag_bits | u128::from(tag)).to_le_bytes(),
        );
        bytes.truncate(length);
    }
    tally
}

pub fn seal_batch(space: &Space, bytes: &[u8]) -> Vec<u8> {
    match space.problem.tuning.uncompressed_batches {
        true => bytes.to_vec(),
        false => lz4_flex::compress_prepend_size(bytes),
    }
}

fn open_batch(space: &Space, batch: &[u8]) -> Result<Vec<u8>, EngineError> {
    if space.problem.tuning.uncompressed_batches {
        return Ok(batch.to_vec());
    }
    let sized = lz4_flex::block::uncompressed_size(batch);
    let bytes = sized.and_then(|(size, rest)| lz4_flex::decompress(rest, size.min(MAX_BATCH_SIZE)));
    bytes.map_err(describe_error("malformed batch"))
}

/// Calls `visit` with the shard of each run of `batch` and the run, and returns the batch's tally.
pub fn decode_batch(
    space: &Space,
    leaves: &mut LeafTable,
    batch: &[u8],
    mut visit: impl FnMut(usize, Run) -> RoundResult,
) -> RoundResult<Tally> {
    let mut bytes = open_batch(space, batch)?;
    let end = bytes.len();
    // Lets each entry be read as 16 bytes.
    bytes.extend([0; 16]);
    let entry_size = get_entry_size(space);
    let entry_mask = (1_u128 << (space.split.leaf_bits + space.format.tag_bits)) - 1;
    let (mut core, mut entries) = (space.create_state(), Vec::new());
    let mut tally = Tally::default();
    let mut offset = 0;
    while offset < end {
        let header = postcard::take_from_bytes::<(usize, u64, u32)>(&bytes[offset..end]);
        let ((shard, key, count), rest) = header.map_err(describe_error("malformed batch"))?;
        let size = 8 * core.len() + count as usize * entry_size;
        crate::error::ensure!(
            count > 0 && size <= rest.len(),
            "malformed batch: {count} entries"
        );
        offset = end - rest.len();
        for word in &mut core {
            *word = u64::from_le(bytemuck::pod_read_unaligned(&bytes[offset..offset + 8]));
            offset += 8;
        }
        let run_prehash = space.hasher.compute_prehash(&core).wrapping_add(key.into());
        entries.clear();
        for _ in 0..count {
            let bits = u128::from_le(bytemuck::pod_read_unaligned(&bytes[offset..offset + 16]))
                & entry_mask;
            let leaf = leaves.intern_leaf((bits >> space.format.tag_bits) as u64)?;
            let tag = space.format.get_tag(bits as u32);
            tally.add_state(combine_prehashes(
                run_prehash,
                leaves.get_leaf(leaf).prehash,
                tag,
            ));
            entries.push(space.format.create_entry(leaf, tag));
            offset += entry_size;
        }
        visit(
            shard,
            Run {
                core: &core,
                key,
                entries: &entries,
            },
        )?;
    }
    Ok(tally)
}
