//! Chooses the bits of a key from a sample of rows.
//!
//! Starting at the roots, the key gets the reads of the nodes that the most rows wait for, as long as the rows have
//! few distinct keys.

use std::hash::Hasher;

use rustc_hash::{FxHashMap, FxHashSet, FxHasher};

use super::group::Root;
use super::reads::{Read, ReadTracer, add_reads, are_allowed};
use super::{RowBatch, TableContext};

/// Bounds the time on trees with very many branches.
const MAX_CANDIDATE_COUNT: usize = 256;
/// The distinct keys of a sample are at most this share of its rows.
const MAX_CLASS_PERCENTAGE: usize = 60;
/// A wider key would rarely be folded.
const MAX_KEY_WIDTH: u32 = 60;
pub const MIN_SAMPLE_LENGTH: u64 = 48;
const MAX_SAMPLE_LENGTH: u64 = 1 << 12;
const MAX_SAMPLE_WORD_COUNT: u64 = 1 << 15;

/// The nodes that are deferred, by their reads. Each has the index of a row, and its cell.
type Frontier = FxHashMap<Vec<Read>, Vec<(u32, usize)>>;

/// Draws samples of rows, which grow with the work that a better key could save.
#[derive(Clone, Default)]
pub struct RowSampler {
    work: u64,
    /// The work when the last sample ended.
    last_work: u64,
    /// The work at which the next row is drawn.
    next_work: u64,
    rows: Vec<u64>,
}

impl RowSampler {
    /// Adds `work` that `row` has caused. Whenever the work has grown fourfold, it returns a sample of one
    /// row per `work_per_row`.
    #[inline]
    pub fn offer_row(&mut self, row: &[u64], work: u64, work_per_row: u64) -> Option<Vec<u64>> {
        self.work += work;
        (self.work > self.next_work).then(|| self.add_row(row, work_per_row))?
    }

    #[inline(never)]
    fn add_row(&mut self, row: &[u64], work_per_row: u64) -> Option<Vec<u64>> {
        let length = (3 * self.last_work).max(MIN_SAMPLE_LENGTH * work_per_row);
        let max_row_count = (MAX_SAMPLE_WORD_COUNT / row.len() as u64).clamp(1, MAX_SAMPLE_LENGTH);
        self.next_work = self.work + work_per_row.max(length / max_row_count);
        self.rows.extend(row);
        (self.work >= self.last_work + length).then_some(())?;
        self.last_work = self.work;
        Some(std::mem::take(&mut self.rows))
    }

    pub fn count_bytes(&self) -> usize {
        8 * self.rows.capacity()
    }
}

/// Returns the bits that a key may have for the `resumed` nodes, each of which is the index of a row of `sample`
/// and a cell. The answer to `size_query` needs no bits.
pub fn select_allowed_bits(
    context: &mut TableContext,
    mut resumed: Vec<(u32, usize)>,
    sample: RowBatch,
    size_query: Option<(usize, bool)>,
) -> Vec<u64> {
    let (mut allowed_bits, mut frontier) = (vec![0; sample.stride], Frontier::default());
    let max_class_count = (sample.count_rows() * MAX_CLASS_PERCENTAGE / 100).max(1);
    // By row, the hash of its key.
    let mut classes = vec![0; sample.count_rows()];
    for _ in 0..MAX_CANDIDATE_COUNT {
        extend_frontier(
            context,
            sample,
            (&allowed_bits, size_query),
            &mut resumed,
            &mut frontier,
        );
        let best = (frontier.iter()).max_by_key(|&(reads, nodes)| (nodes.len(), reads));
        let Some(reads) = best.map(|(reads, _)| reads.clone()) else {
            break;
        };
        let (new_classes, class_count) = refine_classes(&classes, sample, &reads);
        let mut mask = allowed_bits.clone();
        add_reads(&reads, &mut mask);
        if class_count > max_class_count || count_bits(&mask) > MAX_KEY_WIDTH {
            frontier.remove(&reads);
            continue;
        }
        (allowed_bits, classes) = (mask, new_classes);
        let admitted = frontier.extract_if(|reads, _| are_allowed(reads, &allowed_bits));
        resumed.extend(admitted.flat_map(|(_, nodes)| nodes));
    }
    allowed_bits
}

/// Returns what the first node of `root` that reads anything reads in `row`.
pub fn list_first_reads(context: &mut TableContext, root: Root, row: &[u64]) -> Vec<Read> {
    let (mut frontier, stride) = (Frontier::default(), row.len());
    let (sample, nodes) = (RowBatch { words: row, stride }, &mut vec![(0, root.cell)]);
    extend_frontier(
        context,
        sample,
        (&vec![0; stride], None),
        nodes,
        &mut frontier,
    );
    let at_root = |(_, nodes): &(_, Vec<_>)| nodes.contains(&(0, root.cell));
    frontier.into_iter().find(at_root).unwrap_or_default().0
}

pub fn count_bits(mask: &[u64]) -> u32 {
    mask.iter().map(|word| word.count_ones()).sum()
}

/// Follows and removes `nodes`, up to those that read other bits than `allowed_bits`.
fn extend_frontier(
    context: &mut TableContext,
    sample: RowBatch,
    (allowed_bits, mut size_query): (&[u64], Option<(usize, bool)>),
    nodes: &mut Vec<(u32, usize)>,
    frontier: &mut Frontier,
) {
    let (mut reads, mut deferrals, mut loaded_row) = (Vec::new(), Vec::new(), None);
    nodes.sort_unstable();
    for (row, cell) in nodes.drain(..) {
        if loaded_row.replace(row) != Some(row) {
            context.load_inputs(sample.get_row(row));
        }
        let (runner, steps) = (&mut *context.runner, &mut context.effects.steps);
        let mut tracer = ReadTracer::new(context.layout, &mut runner.comparability, &mut reads);
        (tracer.allowed_bits, tracer.deferrals) = (Some(allowed_bits), Some(&mut deferrals));
        tracer.size_query = size_query.is_some().then_some(&mut size_query);
        let reader = &mut runner.evaluator.reader;
        // A fault only ends this part of the sample.
        _ = (reader.recorder.forest).trace_cell::<_, true>(
            cell,
            &reader.inputs,
            steps,
            &mut tracer,
        );
        steps.clear();
        reads.clear();
        for (cell, mut reads) in deferrals.drain(..) {
            reads.retain(|read| read.1 != 0);
            reads.sort_unstable();
            reads.dedup_by(|next, first| {
                first.1 |= if next.0 == first.0 { next.1 } else { 0 };
                next.0 == first.0
            });
            frontier.entry(reads).or_default().push((row, cell));
        }
    }
}

/// Splits the `classes` of the rows of `sample` by the bits of `reads`. Returns the new ones and their number.
fn refine_classes(classes: &[u64], sample: RowBatch, reads: &[Read]) -> (Vec<u64>, usize) {
    let hash_row = |(&class, row): (&u64, &[u64])| {
        let mut hasher = FxHasher::with_seed(class as usize);
        (reads.iter()).for_each(|&(word, bits)| hasher.write_u64(row[word] & bits));
        hasher.finish()
    };
    let classes = Vec::from_iter(classes.iter().zip(sample.iterate_rows()).map(hash_row));
    let class_count = FxHashSet::from_iter(&classes).len();
    (classes, class_count)
}
