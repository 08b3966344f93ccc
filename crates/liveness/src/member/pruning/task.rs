//! Decides the states of some blocks, and all that they reach.
//!
//! Batches of states are expanded depth first, so that most of them soon reach only expanded ones. Tasks share
//! nothing but the facts of decided states. Those are exact, so tasks that overlap only repeat work.
//! To bound that, a task that grows beyond its blocks waits for those of deeper levels.

use fleetcheck_model::PropertyKind;

use super::decision::Decider;
use super::exchange::send_words;
use super::subgraph::{Subgraph, SubgraphEdge};
use super::task_order::RunningTask;
use super::{SharedState, abandon_pass, prefetch_states};
use crate::check::pass::GOAL_GROUP_COUNT;
use crate::evaluator::{BATCH_LENGTH, PredicateEvaluator, StateMask, StepLabel, count_label_words};
use crate::member::Round;
use crate::member::block::BlockView;
use crate::member::facts::{DECIDED, Facts, Fingerprint};
use crate::member::outbox::PruningChannel;
use crate::{NodeSpace, PruningCounts, Result};

/// The vertices that a task adds between two decompositions, at least. It stays in the cache with this many.
const MIN_GROWTH_COUNT: usize = 1024;
/// A task that has expanded one more state for this many of its own has left its blocks.
const EXCESS_DIVISOR: u64 = 4;
/// A task sends its facts when it has this many, and at its end.
const MESSAGE_BATCH_LENGTH: usize = 1 << 14;

struct Step {
    /// The index of its source in the batch.
    source: u32,
    /// The index of its successor in the evaluator.
    successor: u32,
    /// That of the successor's representative.
    fingerprint: Fingerprint,
    is_representative: bool,
}

/// A step to an undecided state.
struct OpenStep {
    /// Its index among the steps of the batch.
    index: u32,
    inheritable_facts: Facts,
    /// Those of the successor.
    facts: Facts,
    slot: usize,
}

pub(super) struct Task<'a, S: NodeSpace> {
    round: Round<'a, S>,
    decider: Decider<'a>,
    /// `None` once the task has waited for the deeper ones.
    running_task: Option<&'a RunningTask<'a>>,
    /// The value of [`PruningCounts::expanded_count`] at which it waits for them.
    max_expanded_count: u64,
    /// Has every unexpanded vertex, and the next to be expanded last.
    pending_vertices: Vec<u32>,
    /// The number of vertices at which the next decomposition is due.
    max_vertex_count: usize,
    /// The vertices of the running batch, their states, and their steps.
    batch: Vec<u32>,
    states: Vec<u64>,
    steps: Vec<Step>,
    labels: Vec<u64>,
    open_steps: Vec<OpenStep>,
}

/// Adds `bit` to the elements of `facts` that `mask` selects.
#[inline]
fn add_bit(facts: &mut [Facts; BATCH_LENGTH], mask: StateMask, bit: Facts) {
    for (facts, mask) in facts
        .chunks_exact_mut(16)
        .zip(mask.to_le_bytes().as_chunks().0)
    {
        let mask = u16::from_le_bytes(*mask);
        (facts.iter_mut().enumerate())
            .for_each(|(index, it)| *it |= if mask & 1 << index != 0 { bit } else { 0 });
    }
}

impl<'a, S: NodeSpace> Task<'a, S> {
    pub fn new(
        shared: SharedState<'a>,
        round: Round<'a, S>,
        evaluator: &'a mut PredicateEvaluator,
        counts: &'a mut PruningCounts,
        running_task: &'a RunningTask<'a>,
    ) -> Self {
        let subgraph = Subgraph::new(
            round.word_count,
            count_label_words(shared.problem.get_description()),
        );
        Self {
            round,
            running_task: Some(running_task),
            max_expanded_count: counts.expanded_count + MIN_GROWTH_COUNT as u64,
            decider: Decider {
                shared,
                subgraph,
                evaluator,
                counts,
                messages: Vec::new(),
            },
            pending_vertices: Vec::new(),
            max_vertex_count: MIN_GROWTH_COUNT,
            batch: Vec::new(),
            states: Vec::new(),
            steps: Vec::new(),
            labels: Vec::new(),
            open_steps: Vec::new(),
        }
    }

    fn is_abandoned(&self) -> bool {
        self.decider.shared.table.get_findings().is_abandoned
    }

    /// Unless the pass is abandoned, all states of `blocks` are decided afterwards.
    pub fn decide_blocks(&mut self, blocks: &[usize]) -> Result {
        let (table, word_count) = (self.decider.shared.table, self.round.word_count);
        for &block in blocks {
            if self.is_abandoned() {
                break;
            }
            let view = BlockView::new(self.round, self.round.graph.get_block_range(block).start);
            let (states, earlier_count) = (view.get_cores()?, self.pending_vertices.len());
            for (fingerprint, state) in prefetch_states(table, states, word_count)
                .into_iter()
                .zip(states.chunks_exact(word_count))
            {
                let (slot, facts) = table.find_state(fingerprint)?;
                if facts & DECIDED == 0 {
                    let vertex = (self.decider.subgraph).find_or_insert_vertex(
                        (slot, facts),
                        fingerprint,
                        (state, true),
                    );
                    self.pending_vertices.push(vertex);
                }
            }
            let state_count = u64::from(view.block.node_count);
            self.max_expanded_count += state_count + state_count / EXCESS_DIVISOR;
            // Expanded vertices wait for the earlier ones, so those stay on top.
            self.pending_vertices.rotate_left(earlier_count);
            self.expand_vertices(BATCH_LENGTH - 1)?;
        }
        self.expand_vertices(0)?;
        self.decider.decide_components()?;
        self.send_facts();
        Ok(())
    }

    fn send_facts(&mut self) {
        let Decider {
            shared, messages, ..
        } = &mut self.decider;
        send_words(
            self.round.environment,
            shared.peers,
            PruningChannel::Facts(shared.table.get_findings()),
            messages,
        );
        messages.clear();
    }

    /// Expands batches until at most `max_pending_count` vertices are pending.
    fn expand_vertices(&mut self, max_pending_count: usize) -> Result {
        while self.pending_vertices.len() > max_pending_count && !self.is_abandoned() {
            self.select_batch();
            self.evaluate_conditions()?;
            self.list_steps()?;
            self.look_up_successors()?;
            self.add_edges();
            for &vertex in &self.batch {
                if self.decider.subgraph.vertices[vertex as usize]
                    .edges
                    .is_empty()
                {
                    self.decider.decide_component(&[vertex])?;
                }
            }
            let (subgraph, max_bytes) =
                (&self.decider.subgraph, self.decider.shared.max_task_bytes);
            let is_large = self.decider.counts.expanded_count > self.max_expanded_count
                || subgraph.count_bytes() > max_bytes / 2;
            let waiting_task = self.running_task.take_if(|_| is_large);
            if let Some(task) = waiting_task {
                task.wait_for_deeper_tasks(self.decider.shared.problem)?;
            }
            if waiting_task.is_some()
                || subgraph.vertices.len() >= self.max_vertex_count
                || subgraph.count_bytes() > max_bytes
            {
                self.decider.decide_components()?;
                let subgraph = &mut self.decider.subgraph;
                subgraph.remove_decided_vertices(&mut self.pending_vertices);
                // Decompositions take linear time in all, because the subgraph doubles between two.
                self.max_vertex_count = 2 * subgraph.vertices.len() + MIN_GROWTH_COUNT;
                if subgraph.count_bytes() > max_bytes / 2 {
                    self.decider.counts.overflow_count += 1;
                    abandon_pass(self.decider.shared.table);
                }
            }
            if self.decider.messages.len() >= MESSAGE_BATCH_LENGTH {
                self.send_facts();
            }
        }
        Ok(())
    }

    fn select_batch(&mut self) {
        let Decider {
            shared, subgraph, ..
        } = &mut self.decider;
        self.batch.clear();
        self.states.clear();
        while self.batch.len() < BATCH_LENGTH
            && let Some(index) = self.pending_vertices.pop()
        {
            let vertex = &mut subgraph.vertices[index as usize];
            if !std::mem::replace(&mut vertex.is_expanded, true)
                && !vertex.adopt_facts(shared.table)
            {
                self.batch.push(index);
                self.states.extend_from_slice(subgraph.get_state(index));
            }
        }
    }

    /// Evaluates the goals and the conditions of the queries. Decides the vertices that need no edges, and removes
    /// them from the batch.
    fn evaluate_conditions(&mut self) -> Result {
        let (decider, states) = (&mut self.decider, &self.states[..]);
        let (pass, evaluator) = (decider.shared.pass, &mut *decider.evaluator);
        if states.is_empty() {
            return Ok(());
        }
        let [mut missing_goals, mut sources, mut entries] = [[0; BATCH_LENGTH]; 3];
        for index in 0..pass.goal_count {
            let mask = evaluator.select_property(PropertyKind::Liveness, index, states)?;
            add_bit(&mut missing_goals, !mask, 1 << (index % GOAL_GROUP_COUNT));
        }
        let mut cache = vec![None; decider.shared.problem.get_description().predicates.len()];
        for query in &pass.queries {
            let conditions = [&query.path_invariant.source, &query.entry_condition];
            for (facts, condition) in [&mut sources, &mut entries].into_iter().zip(conditions) {
                add_bit(
                    facts,
                    evaluator.select_condition(condition, states, &mut cache)?,
                    query.bit,
                );
            }
        }
        let (mut kept_count, word_count) = (0, self.round.word_count);
        for position in 0..self.batch.len() {
            let index = self.batch[position];
            let vertex = &mut decider.subgraph.vertices[index as usize];
            vertex.facts = !missing_goals[position] & pass.goal_mask;
            vertex.inheritable_facts = missing_goals[position] | sources[position];
            vertex.entered_queries = entries[position];
            if vertex.inheritable_facts == 0 && !pass.tests_steps {
                decider.publish_facts(index);
                continue;
            }
            if kept_count < position {
                self.batch[kept_count] = index;
                let start = position * word_count;
                (self.states).copy_within(start..start + word_count, kept_count * word_count);
            }
            kept_count += 1;
        }
        self.batch.truncate(kept_count);
        self.states.truncate(kept_count * word_count);
        Ok(())
    }

    /// Expands the batch, and lists the steps over which a vertex can inherit facts.
    fn list_steps(&mut self) -> Result {
        let Self {
            decider,
            batch,
            steps,
            labels,
            ..
        } = self;
        let Decider {
            shared,
            subgraph,
            evaluator,
            counts,
            ..
        } = decider;
        let label_length = subgraph.label_length;
        steps.clear();
        labels.clear();
        (subgraph.step_classes).resize(subgraph.vertices.len() * label_length, 0);
        if batch.is_empty() {
            return Ok(());
        }
        // A cycle of orbits does not tell which rule instances it takes.
        let keeps_concrete_states = match shared.problem.planted_fault {
            #[cfg(feature = "planted-faults")]
            Some(crate::PlantedFault::FollowOrbits) => false,
            _ => shared.problem.canonicalizer.is_some() && !shared.pass.queries.is_empty(),
        };
        let mut representative = vec![0; self.round.word_count];
        counts.expanded_count += batch.len() as u64;
        evaluator.visit_steps(&self.states, |step| {
            let vertex = batch[step.source] as usize;
            let classes = &mut subgraph.step_classes[vertex * label_length..][..label_length];
            (classes.iter_mut().zip(step.label.0)).for_each(|(word, other)| *word |= other);
            if subgraph.vertices[vertex].inheritable_facts != 0 {
                let (fingerprint, is_representative) = if keeps_concrete_states {
                    representative.copy_from_slice(step.successor);
                    shared.problem.canonicalize_state(&mut representative);
                    (
                        Fingerprint::new(&representative),
                        representative == step.successor,
                    )
                } else {
                    shared.problem.canonicalize_state(step.successor);
                    (Fingerprint::new(step.successor), true)
                };
                step.label.0.iter().for_each(|&word| labels.push(word));
                steps.push(Step {
                    source: step.source as u32,
                    successor: step.index as u32,
                    fingerprint,
                    is_representative,
                });
            }
        })?;
        // The linking then finds the least failure.
        if evaluator.failure.is_some() {
            abandon_pass(shared.table);
        }
        shared.problem.check_stop()
    }

    /// Gives the vertices of the batch the facts of their decided successors, and lists the other steps of those
    /// that may still gain a fact.
    fn look_up_successors(&mut self) -> Result {
        let Decider {
            shared, subgraph, ..
        } = &mut self.decider;
        let restricted_queries =
            (shared.pass.queries.iter()).filter(|it| !it.path_invariant.forbidden.is_empty());
        let (restricted_queries, label_length) =
            (Vec::from_iter(restricted_queries), subgraph.label_length);
        let mut missing_facts = [0; BATCH_LENGTH];
        for (facts, &vertex) in missing_facts.iter_mut().zip(&self.batch) {
            *facts = subgraph.vertices[vertex as usize].inheritable_facts;
        }
        self.open_steps.clear();
        (shared.table).prefetch_slots(self.steps.iter().map(|step| step.fingerprint));
        for (index, step) in self.steps.iter().enumerate() {
            let missing_facts = &mut missing_facts[step.source as usize];
            let mut inheritable_facts = *missing_facts;
            if inheritable_facts == 0 {
                continue;
            }
            for query in &restricted_queries {
                let label = StepLabel(&self.labels[index * label_length..][..label_length]);
                if label.has_any_predicate(&query.path_invariant.forbidden) {
                    inheritable_facts &= !query.bit;
                }
            }
            match shared.table.find_state(step.fingerprint)? {
                (_, facts @ DECIDED..) => *missing_facts &= !(facts & inheritable_facts),
                (slot, facts) => self.open_steps.push(OpenStep {
                    index: index as u32,
                    inheritable_facts,
                    facts,
                    slot,
                }),
            }
        }
        (self.open_steps)
            .retain(|step| missing_facts[self.steps[step.index as usize].source as usize] != 0);
        for (missing_facts, &vertex) in missing_facts.iter().zip(&self.batch) {
            let vertex = &mut subgraph.vertices[vertex as usize];
            vertex.facts |= vertex.inheritable_facts & !missing_facts;
        }
        Ok(())
    }

    /// Makes the open steps edges.
    fn add_edges(&mut self) {
        let Decider {
            subgraph,
            evaluator,
            ..
        } = &mut self.decider;
        let (word_count, label_length) = (self.round.word_count, subgraph.label_length);
        let mut edge_counts = [0; BATCH_LENGTH];
        (self.open_steps.iter())
            .for_each(|it| edge_counts[self.steps[it.index as usize].source as usize] += 1);
        let mut edge_count = subgraph.edges.len() as u32;
        for (&vertex, count) in self.batch.iter().zip(edge_counts) {
            subgraph.vertices[vertex as usize].edges = edge_count..edge_count;
            edge_count += count;
        }
        (subgraph.edges).resize(edge_count as usize, SubgraphEdge::default());
        (subgraph.edge_labels).resize(edge_count as usize * label_length, 0);
        for &OpenStep {
            index,
            inheritable_facts,
            facts,
            slot,
        } in &self.open_steps
        {
            let step = &self.steps[index as usize];
            let successor =
                &evaluator.get_successors()[step.successor as usize * word_count..][..word_count];
            let target = subgraph.find_or_insert_vertex(
                (slot, facts),
                step.fingerprint,
                (successor, step.is_representative),
            );
            // A vertex that was pending moves up, because its new predecessor waits for it.
            if !subgraph.vertices[target as usize].is_expanded {
                self.pending_vertices.push(target);
            }
            let edges = &mut subgraph.vertices[self.batch[step.source as usize] as usize].edges;
            let edge = edges.end as usize;
            edges.end += 1;
            subgraph.edges[edge] = SubgraphEdge {
                target,
                inheritable_facts,
            };
            for word in 0..label_length {
                subgraph.edge_labels[edge * label_length + word] =
                    self.labels[index as usize * label_length + word];
            }
        }
        (subgraph.step_classes).resize(subgraph.vertices.len() * label_length, 0);
    }
}
