//! Evaluates conditions on the nodes of a flat block, as bit masks.

use fleetcheck_model::{PropertyKind, StateCondition, StepClass, iterate_bits};

use super::Round;
use super::block::{BlockView, PredicateBits};
use super::edges::{EdgeKind, EdgeList};
use crate::evaluator::{BATCH_LENGTH, PredicateEvaluator};
use crate::operation::Steps;
use crate::{NodeSpace, Result};

/// By kind of edge, whether it is selected.
pub struct EdgeFilter(Vec<bool>);

impl EdgeFilter {
    /// Selects the edges of `steps` that belong to all `classes`. The graph must be linked.
    pub fn new<S: NodeSpace>(space: &S, steps: &Steps, classes: &[StepClass]) -> Self {
        let labels = space.test_labels(steps, classes);
        let kinds = EdgeKind::iterate_kinds(labels.len());
        Self(
            kinds
                .map(|kind| kind.is_followed(steps) && labels[kind.get_label() as usize])
                .collect(),
        )
    }

    /// Whether the node at `offset` has a selected edge whose target satisfies `test_target`.
    #[inline(always)]
    pub fn has_edge(
        &self,
        edges: &EdgeList,
        offset: u32,
        test_target: impl Fn(u32) -> bool,
    ) -> bool {
        (edges.get_range(offset)).any(|index| {
            self.0[edges.get_kind(index).0 as usize] && test_target(edges.get_target(index))
        })
    }

    /// Like [`Self::has_edge`], for the nodes of `mask`, whose lowest bit is the one at `first_offset`.
    #[inline]
    pub fn select_sources(
        &self,
        edges: &EdgeList,
        first_offset: u32,
        mask: u64,
        test_target: impl Fn(u32) -> bool,
    ) -> u64 {
        iterate_bits(mask).fold(0, |sources, bit| {
            sources
                | u64::from(self.has_edge(edges, first_offset + bit as u32, &test_target)) << bit
        })
    }
}

/// A [`StateCondition`] whose fairness constraints are resolved to edges.
pub enum Selector {
    Predicate(usize),
    HasEdge(EdgeFilter),
    Not(Box<Self>),
    All(Vec<Self>),
    Any(Vec<Self>),
}

impl Selector {
    pub fn new<S: NodeSpace>(space: &S, condition: &StateCondition) -> Self {
        match condition {
            StateCondition::Predicate(index) => Self::Predicate(*index),
            StateCondition::Enabled(index) => Self::HasEdge(EdgeFilter::new(
                space,
                &Steps::default(),
                &[StepClass::Fairness(*index)],
            )),
            StateCondition::Not(operand) => Self::Not(Self::new(space, operand).into()),
            StateCondition::All(operands) => {
                Self::All(operands.iter().map(|it| Self::new(space, it)).collect())
            }
            StateCondition::Any(operands) => {
                // One scan of the edges serves all constraints.
                let mut selectors = Vec::new();
                for selector in operands.iter().map(|it| Self::new(space, it)) {
                    match (selector, selectors.first_mut()) {
                        (Self::HasEdge(filter), Some(Self::HasEdge(union))) => {
                            (union.0.iter_mut().zip(filter.0))
                                .for_each(|(flag, other)| *flag |= other);
                        }
                        (selector @ Self::HasEdge(_), _) => selectors.insert(0, selector),
                        (selector, _) => selectors.push(selector),
                    }
                }
                Self::Any(selectors)
            }
        }
    }
}

/// Returns the values of `predicate` in the block of `view`. The block keeps them if memory allows, since a
/// fixpoint asks again in every turn. Otherwise they are evaluated only if `is_required`.
pub fn find_predicate_bits<S: NodeSpace>(
    round: Round<S>,
    view: &BlockView<S>,
    evaluator: &mut PredicateEvaluator,
    predicate: usize,
    is_required: bool,
) -> Result<Option<PredicateBits>> {
    let mut known_predicates = view.block.predicates.lock();
    if let Some(entry) = known_predicates.iter().find(|entry| entry.0 == predicate) {
        return Ok(Some(entry.1));
    }
    let is_kept = (round.host).try_reserve_memory(size_of::<(usize, PredicateBits)>());
    if !(is_kept || is_required) {
        return Ok(None);
    }
    let (mut bits, states) = (PredicateBits::default(), view.unpack_states()?);
    for (states, words) in states
        .chunks(BATCH_LENGTH * round.word_count)
        .zip(bits.as_chunks_mut().0)
    {
        let mask = evaluator.select_property(PropertyKind::Predicate, predicate, states)?;
        *words = [mask as u64, (mask >> u64::BITS) as u64];
    }
    if is_kept {
        known_predicates.reserve_exact(1);
        known_predicates.push((predicate, bits));
    }
    Ok(Some(bits))
}

/// A thread's access to the nodes of one block, 64 at a time.
pub struct BlockSelector<'a, 'r, S: NodeSpace> {
    round: Round<'r, S>,
    view: &'a BlockView<'r, S>,
    evaluator: &'a mut PredicateEvaluator,
    predicates: Vec<(usize, PredicateBits)>,
}

impl<'a, 'r, S: NodeSpace> BlockSelector<'a, 'r, S> {
    pub fn new(
        round: Round<'r, S>,
        view: &'a BlockView<'r, S>,
        context: &'a mut S::Context,
    ) -> Self {
        Self {
            round,
            view,
            evaluator: S::get_evaluator(context).expect("the space is flat"),
            predicates: Vec::new(),
        }
    }

    /// Returns the nodes of `mask` that satisfy `selector`. Its lowest bit is the node at `first_offset`, a multiple of 64.
    pub fn select_nodes(
        &mut self,
        selector: &Selector,
        first_offset: u32,
        mask: u64,
    ) -> Result<u64> {
        Ok(match *selector {
            _ if mask == 0 => 0,
            Selector::Predicate(index) => {
                let position = self.predicates.iter().position(|entry| entry.0 == index);
                if position.is_none() {
                    let bits =
                        find_predicate_bits(self.round, self.view, self.evaluator, index, true)?;
                    self.predicates.extend(bits.map(|bits| (index, bits)));
                }
                mask & self.predicates[position.unwrap_or(self.predicates.len() - 1)].1
                    [first_offset as usize / 64]
            }
            Selector::HasEdge(ref filter) => {
                filter.select_sources(&self.view.get_edges()?, first_offset, mask, |_| true)
            }
            Selector::Not(ref operand) => mask & !self.select_nodes(operand, first_offset, mask)?,
            Selector::All(ref operands) => (operands.iter())
                .try_fold(mask, |mask, it| self.select_nodes(it, first_offset, mask))?,
            Selector::Any(ref operands) => operands.iter().try_fold(0, |union, it| {
                (self.select_nodes(it, first_offset, mask & !union))
                    .map(|selected| union | selected)
            })?,
        })
    }
}
