//! The obligations that one strongly connected component of the flat space can meet, as bit sets.

use fleetcheck_model::{
    FairnessKind, Obligation, PropertyKind, StateCondition, StepClass, iterate_bits,
};
use indexmap::IndexSet;
use rustc_hash::FxBuildHasher;

use super::Round;
use super::block_cache::BlockCache;
use super::edges::Edge;
use super::node::{Visitor, is_empty};
use super::selector::find_predicate_bits;
use super::threads::Worker;
use crate::operation::{Register, Steps};
use crate::{NodeSpace, Result};

/// What a step with one label does. Both sets are indexed by obligation.
struct LabelFacts {
    is_allowed: bool,
    taken: Box<[u64]>,
    /// The obligations that are due wherever such a step is possible.
    enabled: Box<[u64]>,
}

pub struct ObligationTable<'a, 'r, S: NodeSpace> {
    worker: &'a mut Worker<S>,
    pub round: Round<'r, S>,
    pub blocks: BlockCache<'r, S>,
    steps: &'a Steps,
    obligations: &'a [Obligation],
    weak: Box<[u64]>,
    strong: Box<[u64]>,
    /// The obligations that are due exactly where an edge enables them.
    edge_based: Box<[u64]>,
    labels: Vec<Option<LabelFacts>>,
    interned_sets: IndexSet<Box<[u64]>, FxBuildHasher>,
    /// Those that the running component can meet.
    met: Box<[u64]>,
    /// Those that its last node enables.
    enabled: Box<[u64]>,
    /// Those that its edges show to be due in all of its nodes.
    always_enabled: Box<[u64]>,
}

fn collect_bits(flags: impl ExactSizeIterator<Item = bool>) -> Box<[u64]> {
    let mut words = vec![0; flags.len().div_ceil(64)];
    (flags.enumerate())
        .for_each(|(index, flag)| words[index / 64] |= u64::from(flag) << (index % 64));
    words.into()
}

#[inline]
fn unite_bits(words: &mut [u64], other: &[u64]) {
    words
        .iter_mut()
        .zip(other)
        .for_each(|(word, other)| *word |= other);
}

impl<'a, 'r, S: NodeSpace> ObligationTable<'a, 'r, S> {
    pub fn new(
        worker: &'a mut Worker<S>,
        round: Round<'r, S>,
        steps: &'a Steps,
        obligations: &'a [Obligation],
        cache_bytes: usize,
    ) -> Self {
        let select = |test: fn(&Obligation) -> bool| collect_bits(obligations.iter().map(test));
        Self {
            worker,
            round,
            blocks: BlockCache::new(round, cache_bytes),
            steps,
            obligations,
            weak: select(|it| it.kind == FairnessKind::Weak),
            strong: select(|it| it.kind == FairnessKind::Strong),
            edge_based: select(|it| matches!(it.due, StateCondition::Enabled(_))),
            labels: Vec::new(),
            interned_sets: IndexSet::default(),
            met: select(|_| false),
            enabled: select(|_| false),
            always_enabled: select(|_| false),
        }
    }

    #[cold]
    fn add_label(&mut self, label: u32) -> Result {
        let (graph, space) = (self.round.graph, self.round.space);
        let fairness = &space.get_problem().get_description().fairness;
        let node = (&[][..], graph.load_set(Register::States, 0));
        let mut test_classes = |steps, classes: &[StepClass]| {
            let context = &mut self.worker.context;
            let sources = (self.round.space).select_class_sources(
                context,
                Some(label),
                (steps, classes),
                node,
                node,
            );
            sources.map(|sources| !is_empty(sources))
        };
        let (all_steps, mut flags) = (Steps::default(), Vec::new());
        let is_allowed = test_classes(self.steps, &[])?;
        for obligation in self.obligations {
            let is_taken = (obligation.action)
                .map_or(Ok(false), |action| test_classes(&all_steps, &[action]))?;
            let enabling_class = match obligation.due {
                StateCondition::Enabled(index) => Some(StepClass::Fairness(index)),
                StateCondition::Predicate(predicate) => {
                    let index = fairness.iter().position(|it| it.enabled == Some(predicate));
                    index.map(|index| {
                        (fairness[index].taken)
                            .map_or(StepClass::Fairness(index), StepClass::Predicate)
                    })
                }
                _ => None,
            };
            let is_enabled =
                enabling_class.map_or(Ok(false), |class| test_classes(&all_steps, &[class]))?;
            flags.push((is_taken, is_enabled));
        }
        self.labels
            .resize_with(self.labels.len().max(label as usize + 1), || None);
        self.labels[label as usize] = Some(LabelFacts {
            is_allowed,
            taken: collect_bits(flags.iter().map(|flags| flags.0)),
            enabled: collect_bits(flags.iter().map(|flags| flags.1)),
        });
        Ok(())
    }

    /// Whether a path may use `edge`. Afterwards its label has facts.
    #[inline]
    pub fn is_followed(&mut self, edge: Edge) -> Result<bool> {
        loop {
            match self.labels.get(edge.kind.get_label() as usize) {
                Some(Some(facts)) => {
                    return Ok(facts.is_allowed && edge.kind.is_followed(self.steps));
                }
                _ => self.add_label(edge.kind.get_label())?,
            }
        }
    }

    #[inline]
    pub fn start_component(&mut self) {
        self.met.fill(0);
        self.always_enabled.fill(u64::MAX);
    }

    /// Takes each edge of a node of the component, with whether its target remains, and with the id
    /// of what the target can meet if it lies in a lower component.
    #[inline]
    pub fn add_node(&mut self, edges: impl Iterator<Item = (Edge, bool, Option<u32>)>) -> Result {
        self.enabled.fill(0);
        for (edge, has_target, lower_id) in edges {
            let is_followed = self.is_followed(edge)?;
            let facts = self.labels[edge.kind.get_label() as usize]
                .as_ref()
                .expect("it was added");
            unite_bits(&mut self.enabled, &facts.enabled);
            if is_followed && has_target {
                unite_bits(&mut self.met, &facts.taken);
                if let Some(id) = lower_id {
                    unite_bits(&mut self.met, &self.interned_sets[id as usize]);
                }
            }
        }
        for (word, met) in self.met.iter_mut().enumerate() {
            *met |= self.weak[word] & self.edge_based[word] & !self.enabled[word];
            self.always_enabled[word] &= self.enabled[word];
        }
        Ok(())
    }

    fn is_due(&mut self, obligation: usize, node: u32) -> Result<bool> {
        let view = self.blocks.get_view(node)?;
        let set = self.round.graph.load_set(Register::States, node);
        // The cache must not hold the unpacked states of its blocks.
        (self.obligations[obligation].due).evaluate(&mut |atom| {
            let selected = match *atom {
                StateCondition::Predicate(index) => {
                    let evaluator =
                        S::get_evaluator(&mut self.worker.context).expect("the space is flat");
                    let offset = (node - view.first_node) as usize;
                    return match find_predicate_bits(self.round, &view, evaluator, index, false)? {
                        Some(bits) => Ok(bits[offset / 64] >> (offset % 64) & 1 == 1),
                        None => evaluator.test_property(
                            PropertyKind::Predicate,
                            index,
                            &view.unpack_state(node)?,
                        ),
                    };
                }
                _ => Visitor::new(self.worker, self.round, &view, node)
                    .select_condition(set, atom)?,
            };
            Ok(!is_empty(selected))
        })
    }

    /// `nodes` are those of the component.
    #[inline]
    pub fn meets_weak_obligations(&mut self, nodes: &[u32]) -> Result<bool> {
        let get_missing = |table: &Self, word: usize| table.weak[word] & !table.met[word];
        let get_due = |word: usize| self.edge_based[word] | self.always_enabled[word];
        if (0..self.met.len()).any(|word| get_missing(self, word) & get_due(word) != 0) {
            return Ok(false);
        }
        for word in 0..self.met.len() {
            'obligations: for bit in iterate_bits(get_missing(self, word)) {
                for &node in nodes {
                    if !self.is_due(word * 64 + bit, node)? {
                        continue 'obligations;
                    }
                }
                return Ok(false);
            }
            self.met[word] |= self.weak[word];
        }
        Ok(true)
    }

    /// Lists those of `nodes` in which a strong obligation is due that the component cannot meet.
    pub fn list_unfair_nodes(&mut self, nodes: &[u32]) -> Result<Vec<u32>> {
        let mut unfair_nodes = Vec::new();
        'nodes: for &node in nodes {
            for word in 0..self.met.len() {
                for bit in iterate_bits(self.strong[word] & !self.met[word]) {
                    if self.is_due(word * 64 + bit, node)? {
                        unfair_nodes.push(node);
                        continue 'nodes;
                    }
                }
            }
        }
        Ok(unfair_nodes)
    }

    /// Returns the id of what the component can meet.
    pub fn intern_met(&mut self) -> u32 {
        let id = self.interned_sets.get_index_of(&self.met);
        id.unwrap_or_else(|| self.interned_sets.insert_full(self.met.clone()).0) as u32
    }

    /// Returns the id of the set of all obligations.
    pub fn intern_all(&mut self) -> u32 {
        self.met.fill(u64::MAX);
        self.intern_met()
    }
}
