//! The steps of the nodes of one block, while their targets are looked up.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use super::Round;
use super::index::NO_NODE;
use crate::space::Usage;
use crate::{NodeSpace, Result};

/// The value of [`Graph::reached_goals`](super::graph::Graph::reached_goals) in a node that needs
/// no edges for them.
pub const ALL_GOALS: u8 = u8::MAX;

#[derive(Clone, Copy)]
pub struct BlockStep {
    /// The index of the source in [`BlockSteps::sources`].
    source: u32,
    /// The index of the target in [`BlockSteps::cores`] and [`BlockSteps::owners`].
    core: u32,
    pub label: u32,
    pub usage: Usage,
    /// An own node, or `NO_NODE`.
    pub target: u32,
}

pub struct BlockSteps {
    /// Ascending nodes.
    pub sources: Vec<u32>,
    /// Sorted by source.
    pub steps: Vec<BlockStep>,
    /// The index of each source's first step, and the step count.
    offsets: Vec<u32>,
    cores: Vec<u64>,
    /// Empty if this member is alone.
    owners: Vec<u32>,
    word_count: usize,
}

impl BlockSteps {
    pub fn new<S: NodeSpace>(
        context: &mut S::Context,
        round: Round<S>,
        sources: Vec<u32>,
        entries: &super::Entries<S::Set>,
    ) -> Result<Self> {
        let mut unsorted = Vec::with_capacity(8 * sources.len());
        let mut cores = Vec::with_capacity(8 * entries.cores.len());
        let mut offsets = vec![0; sources.len() + 1];
        round.space.list_edges(
            context,
            &entries.cores,
            &entries.sets,
            |source, core, label, usage| {
                unsorted.push(BlockStep {
                    source: source as u32,
                    core: unsorted.len() as u32,
                    label,
                    usage,
                    target: NO_NODE,
                });
                cores.extend(core.iter().copied());
                offsets[source] += 1;
            },
        )?;
        (1..offsets.len()).for_each(|index| offsets[index] += offsets[index - 1]);
        let mut steps = unsorted.clone();
        for step in unsorted {
            offsets[step.source as usize] -= 1;
            steps[offsets[step.source as usize] as usize] = step;
        }
        Ok(Self {
            owners: round.find_owners(&cores),
            sources,
            steps,
            offsets,
            cores,
            word_count: round.word_count,
        })
    }

    #[inline]
    pub fn get_core(&self, step: &BlockStep) -> &[u64] {
        &self.cores[step.core as usize * self.word_count..][..self.word_count]
    }

    /// Returns `None` if this member is alone.
    #[inline]
    pub fn get_owner(&self, step: &BlockStep) -> Option<u32> {
        self.owners.get(step.core as usize).copied()
    }

    #[inline]
    pub fn get_range(&self, source: usize) -> Range<usize> {
        self.offsets[source] as usize..self.offsets[source + 1] as usize
    }

    /// Looks up the targets of the steps at `indexes` that this member owns, unless they are known.
    pub fn find_targets<S: NodeSpace>(
        &mut self,
        round: Round<S>,
        indexes: impl Iterator<Item = usize>,
    ) -> Result {
        let indexes = Vec::from_iter(indexes.filter(|&index| {
            let step = &self.steps[index];
            step.target == NO_NODE
                && self
                    .get_owner(step)
                    .is_none_or(|owner| owner == round.member)
        }));
        let nodes = round.find_nodes(
            indexes
                .iter()
                .map(|&index| self.get_core(&self.steps[index])),
        )?;
        (indexes.into_iter().zip(nodes)).for_each(|(index, node)| self.steps[index].target = node);
        Ok(())
    }

    /// Looks up one step of each source after another, until the source inherits all goals. Blocks
    /// are linked against the order of the search, so most successors have their goals already.
    pub fn inherit_goals<S: NodeSpace>(&mut self, round: Round<S>) -> Result {
        let reached_goals = &round.graph.reached_goals;
        let has_all_goals = |node: u32| reached_goals[node as usize].load(Relaxed) == ALL_GOALS;
        let inherit = |sources: &[u32], step: &BlockStep| {
            let goals = &reached_goals[sources[step.source as usize] as usize];
            let inherited =
                (reached_goals.get(step.target as usize)).map_or(0, |it| it.load(Relaxed));
            let union = goals.load(Relaxed) | inherited;
            goals.store(union, Relaxed);
            union
        };
        let sources =
            (0..self.sources.len()).filter(|&source| !has_all_goals(self.sources[source]));
        let ranges = sources.map(|source| self.get_range(source));
        let mut ranges = Vec::from_iter(ranges.filter(|range| !range.is_empty()));
        while !ranges.is_empty() {
            self.find_targets(round, ranges.iter().map(|range| range.start))?;
            let goals = ranges
                .iter()
                .map(|range| inherit(&self.sources, &self.steps[range.start]));
            let mut goals = Vec::from_iter(goals).into_iter();
            ranges.retain_mut(|range| {
                range.start += 1;
                goals.next() != Some(ALL_GOALS) && range.start < range.end
            });
        }
        // Within the block, a successor may have gained goals after its source looked at it.
        for source in (0..self.sources.len()).rev() {
            if !has_all_goals(self.sources[source]) {
                (self.steps[self.get_range(source)].iter())
                    .for_each(|step| _ = inherit(&self.sources, step));
            }
        }
        Ok(())
    }
}
