//! The static dependencies from which stubborn sets are built.

use fixedbitset::FixedBitSet;
use fleetcheck_model::Description;
use fleetcheck_model::analysis::{Analysis, Footprint};
use fleetcheck_model::ir::{Condition, Effects, Expr, Program};
use indexmap::IndexSet;
use itertools::Itertools;

use super::sensitivity::{Routine, Sensitivity, SensitivityBuilder};
use super::{MAX_NODE_COUNT, StubbornError};

/// Nodes `0..rule_count` are the rule instances. The others are *observers*: rules without a body
/// that are enabled where an invariant is violated, or a cover or liveness condition holds.
pub(super) struct Graph {
    pub nodes: Vec<Node>,
    /// The distinct conjuncts of all nodes.
    pub predicates: Vec<Expr>,
    /// Per predicate, the rules that write a field that it reads.
    pub predicate_writers: Vec<FixedBitSet>,
    /// Per rule, the fields that it may write, by descending significance in the state order.
    pub written_fields: Vec<Vec<usize>>,
    /// Per field, the nodes that read it.
    pub readers: Vec<FixedBitSet>,
    pub sensitivities: Vec<Sensitivity>,
}

pub(super) struct Node {
    /// The leading conjuncts of the guard that have no side effect, in evaluation order.
    pub conjuncts: Vec<Conjunct>,
    /// The rules that write what this node reads or writes.
    pub writers: FixedBitSet,
}

pub(super) struct Conjunct {
    /// Index into [`Graph::predicates`].
    pub predicate: usize,
    pub can_fail: bool,
}

/// A node before it is linked to the others.
struct UnlinkedNode {
    conjuncts: Vec<Expr>,
    read_fields: Vec<usize>,
    written_fields: Vec<usize>,
}

impl Graph {
    pub fn new(
        program: &Program,
        description: &Description,
        check_liveness: bool,
    ) -> Result<Self, StubbornError> {
        let builder = Builder {
            program,
            analysis: Analysis::new(program),
        };
        let properties = builder.list_properties(check_liveness);
        let observers = properties.iter().flat_map(|(_, guards)| guards);
        let node_count = program.rules.len() + observers.clone().count();
        if node_count > MAX_NODE_COUNT {
            return Err(StubbornError::TooLarge(node_count));
        }
        let rules = program.rules.iter().zip(&description.rules);
        let rule_nodes = rules.map(|(command, rule)| UnlinkedNode {
            conjuncts: command.guard.get_conjuncts().to_vec(),
            read_fields: builder.list_fields(&rule.read_mask),
            written_fields: builder.list_fields(&rule.write_mask),
        });
        let observer_nodes = observers.map(|guard| builder.create_observer(guard));
        let unlinked_nodes: Vec<UnlinkedNode> = rule_nodes.chain(observer_nodes).collect();
        let sensitivities = builder.compute_sensitivities(&unlinked_nodes, &properties);
        Ok(builder.link_nodes(&unlinked_nodes, sensitivities))
    }
}

/// A checked property and the guards of its observers.
type Property<'a> = (&'a Condition, Vec<Expr>);

struct Builder<'a> {
    program: &'a Program,
    analysis: Analysis<'a>,
}

impl<'a> Builder<'a> {
    fn list_fields(&self, mask: &[u64]) -> Vec<usize> {
        let fields = self.program.layout.get_fields().iter();
        fields
            .positions(|field| field.get_code(mask) != 0)
            .collect()
    }

    fn list_read_fields(&self, expr: &Expr) -> Vec<usize> {
        self.list_fields(&self.analysis.get_footprint(expr).read_mask)
    }

    fn list_properties(&self, check_liveness: bool) -> Vec<Property<'a>> {
        let invariants = self.program.invariants.iter().map(|invariant| {
            if invariant.value_on_failure.is_some() {
                return (invariant, vec![!invariant.value.clone()]);
            }
            let clauses = self.analysis.list_clauses(&invariant.value).iter();
            (invariant, clauses.map(|clause| !clause.clone()).collect())
        });
        let covers = self.program.cover_conditions.iter().map(|entry| &entry.1);
        let liveness = self.program.liveness.iter().filter(|_| check_liveness);
        let goals = covers
            .chain(liveness)
            .map(|goal| (goal, vec![goal.value.clone()]));
        invariants.chain(goals).collect()
    }

    fn create_observer(&self, guard: &Expr) -> UnlinkedNode {
        // The operands of a negated disjunction may share locals.
        let conjuncts = match guard.get_effects().contains(Effects::WRITE_LOCAL) {
            true => std::slice::from_ref(guard),
            false => guard.get_conjuncts(),
        };
        UnlinkedNode {
            conjuncts: conjuncts.to_vec(),
            read_fields: self.list_read_fields(guard),
            written_fields: Vec::new(),
        }
    }

    /// Properties go first, because one can couple all processes and the work is bounded.
    fn compute_sensitivities(
        &self,
        unlinked_nodes: &[UnlinkedNode],
        properties: &[Property],
    ) -> Vec<Sensitivity> {
        let program = self.program;
        let mut builder = SensitivityBuilder::new(program, &self.analysis, unlinked_nodes.len());
        let mut end = program.rules.len();
        for (condition, guards) in properties {
            end += guards.len();
            for field in self.list_read_fields(&condition.value) {
                let routine = Some(Routine::Property(condition));
                builder.add_reader(field, routine, end - guards.len()..end);
            }
        }
        let assumed_fields: IndexSet<usize> = (program.assumptions.iter())
            .flat_map(|assumption| self.list_read_fields(&assumption.value))
            .collect();
        for (node, (rule, unlinked)) in program.rules.iter().zip(unlinked_nodes).enumerate() {
            for field in &unlinked.read_fields {
                // A writer of the field conflicts with the other writers anyway.
                let is_analyzed = !assumed_fields.contains(field)
                    && unlinked.written_fields.binary_search(field).is_err();
                let routine = is_analyzed.then_some(Routine::Rule(rule));
                builder.add_reader(*field, routine, node..node + 1);
            }
        }
        builder.sensitivities
    }

    fn link_nodes(
        &self,
        unlinked_nodes: &[UnlinkedNode],
        sensitivities: Vec<Sensitivity>,
    ) -> Graph {
        let empty = FixedBitSet::with_capacity(unlinked_nodes.len());
        let mut readers = vec![empty.clone(); sensitivities.len()];
        let mut writers = readers.clone();
        for (node, unlinked) in unlinked_nodes.iter().enumerate() {
            (unlinked.read_fields.iter()).for_each(|&field| readers[field].insert(node));
            (unlinked.written_fields.iter()).for_each(|&field| writers[field].insert(node));
        }
        let collect_writers = |fields: &[usize]| {
            let mut nodes = empty.clone();
            (fields.iter()).for_each(|&field| nodes.union_with(&writers[field]));
            nodes
        };
        let mut predicates = IndexSet::new();
        let nodes = unlinked_nodes.iter().map(|unlinked| {
            let conjuncts = unlinked.conjuncts.iter().map_while(|conjunct| {
                let footprint = Some(self.analysis.get_footprint(conjunct));
                let effects = footprint.filter(Footprint::is_pure)?.effects;
                Some(Conjunct {
                    predicate: predicates.insert_full(conjunct.clone()).0,
                    can_fail: effects.contains(Effects::FAIL),
                })
            });
            Node {
                conjuncts: conjuncts.collect(),
                writers: collect_writers(
                    &[&unlinked.read_fields[..], &unlinked.written_fields].concat(),
                ),
            }
        });
        Graph {
            nodes: nodes.collect(),
            predicate_writers: (predicates.iter())
                .map(|predicate| collect_writers(&self.list_read_fields(predicate)))
                .collect(),
            predicates: predicates.into_iter().collect(),
            written_fields: self.order_written_fields(&unlinked_nodes[..self.program.rules.len()]),
            readers,
            sensitivities,
        }
    }

    /// States are ordered lexicographically by field. The most significant fields are those that
    /// the most rules both test and write: program counters, which mostly increase.
    fn order_written_fields(&self, rules: &[UnlinkedNode]) -> Vec<Vec<usize>> {
        let mut scores = vec![0; self.program.layout.get_fields().len()];
        for rule in rules {
            let tested: IndexSet<usize> = (rule.conjuncts.iter())
                .flat_map(|conjunct| self.list_read_fields(conjunct))
                .collect();
            for &field in &rule.written_fields {
                scores[field] += usize::from(tested.contains(&field));
            }
        }
        let order_fields = |rule: &UnlinkedNode| {
            let mut fields = rule.written_fields.clone();
            fields.sort_by_key(|&field| (std::cmp::Reverse(scores[field]), field));
            fields
        };
        rules.iter().map(order_fields).collect()
    }
}
