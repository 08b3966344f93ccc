//! The static dependencies from which stubborn sets are built.

use fixedbitset::FixedBitSet;
use fleetcheck_model::analysis::{Analysis, Footprint};
use fleetcheck_model::ir::{Effects, Expr, Program};
use fleetcheck_model::{Description, Field};
use indexmap::IndexSet;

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
    pub written_fields: Vec<Vec<Field>>,
}

pub(super) struct Node {
    /// The leading conjuncts of the guard that have no side effect, in evaluation order.
    pub conjuncts: Vec<Conjunct>,
    /// The nodes that write what this one reads or writes, or that read what it writes.
    pub conflicts: FixedBitSet,
}

pub(super) struct Conjunct {
    /// Index into [`Graph::predicates`].
    pub predicate: usize,
    pub can_fail: bool,
}

/// A node before its conflicts are known.
struct Draft {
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
            analysis: Analysis::new(program),
            fields: &description.fields,
        };
        let observers = builder.list_observers(program, check_liveness);
        let node_count = program.rules.len() + observers.len();
        if node_count > MAX_NODE_COUNT {
            return Err(StubbornError::TooLarge(node_count));
        }
        let rules = program.rules.iter().zip(&description.rules);
        let rule_drafts = rules.map(|(command, rule)| Draft {
            conjuncts: command.guard.get_conjuncts().to_vec(),
            read_fields: builder.list_fields(&rule.read_mask),
            written_fields: builder.list_fields(&rule.write_mask),
        });
        let observer_drafts = (observers.iter()).map(|guard| builder.create_observer(guard));
        let drafts: Vec<Draft> = rule_drafts.chain(observer_drafts).collect();
        Ok(builder.link_nodes(&drafts, program.rules.len()))
    }
}

struct Builder<'a> {
    analysis: Analysis<'a>,
    fields: &'a [Field],
}

impl Builder<'_> {
    fn list_fields(&self, mask: &[u64]) -> Vec<usize> {
        let is_masked = |&index: &usize| {
            let field: &Field = &self.fields[index];
            mask[field.word] & field.get_mask() != 0
        };
        (0..self.fields.len()).filter(is_masked).collect()
    }

    fn list_read_fields(&self, expr: &Expr) -> Vec<usize> {
        self.list_fields(&self.analysis.get_footprint(expr).read_mask)
    }

    /// Returns the distinct guards of the observers.
    fn list_observers(&self, program: &Program, check_liveness: bool) -> IndexSet<Expr> {
        let mut observers = IndexSet::new();
        for invariant in &program.invariants {
            let conjuncts = match self.analysis.get_footprint(&invariant.value).is_pure() {
                true => invariant.value.get_conjuncts(),
                false => std::slice::from_ref(&invariant.value),
            };
            for conjunct in conjuncts {
                observers.insert(!conjunct.clone());
            }
        }
        let covers = program.cover_conditions.iter().map(|entry| &entry.1);
        let liveness = program.liveness.iter().filter(|_| check_liveness);
        observers.extend(covers.chain(liveness).map(|goal| goal.value.clone()));
        observers
    }

    fn create_observer(&self, guard: &Expr) -> Draft {
        // The operands of a negated disjunction may share locals.
        let conjuncts = match guard.get_effects().contains(Effects::WRITE_LOCAL) {
            true => std::slice::from_ref(guard),
            false => guard.get_conjuncts(),
        };
        Draft {
            conjuncts: conjuncts.to_vec(),
            read_fields: self.list_read_fields(guard),
            written_fields: Vec::new(),
        }
    }

    fn link_nodes(&self, drafts: &[Draft], rule_count: usize) -> Graph {
        let empty = FixedBitSet::with_capacity(drafts.len());
        let mut readers = vec![empty.clone(); self.fields.len()];
        let mut writers = readers.clone();
        for (node, draft) in drafts.iter().enumerate() {
            (draft.read_fields.iter()).for_each(|&field| readers[field].insert(node));
            (draft.written_fields.iter()).for_each(|&field| writers[field].insert(node));
        }
        let collect_nodes = |sets: &[FixedBitSet], fields: &[usize]| {
            let mut nodes = empty.clone();
            (fields.iter()).for_each(|&field| nodes.union_with(&sets[field]));
            nodes
        };
        let mut predicates = IndexSet::new();
        let nodes = drafts.iter().map(|draft| {
            let mut conflicts = collect_nodes(&writers, &draft.read_fields);
            conflicts.union_with(&collect_nodes(&writers, &draft.written_fields));
            conflicts.union_with(&collect_nodes(&readers, &draft.written_fields));
            let conjuncts = draft.conjuncts.iter().map_while(|conjunct| {
                let footprint = Some(self.analysis.get_footprint(conjunct));
                let effects = footprint.filter(Footprint::is_pure)?.effects;
                Some(Conjunct {
                    predicate: predicates.insert_full(conjunct.clone()).0,
                    can_fail: effects.contains(Effects::FAIL),
                })
            });
            Node {
                conjuncts: conjuncts.collect(),
                conflicts,
            }
        });
        Graph {
            nodes: nodes.collect(),
            predicate_writers: (predicates.iter())
                .map(|predicate| collect_nodes(&writers, &self.list_read_fields(predicate)))
                .collect(),
            predicates: predicates.into_iter().collect(),
            written_fields: self.order_written_fields(&drafts[..rule_count]),
        }
    }

    /// States are ordered lexicographically by field. The most significant fields are those that
    /// the most rules both test and write: program counters, which mostly increase.
    fn order_written_fields(&self, rules: &[Draft]) -> Vec<Vec<Field>> {
        let mut scores = vec![0; self.fields.len()];
        for rule in rules {
            let tested: IndexSet<usize> = (rule.conjuncts.iter())
                .flat_map(|conjunct| self.list_read_fields(conjunct))
                .collect();
            for &field in &rule.written_fields {
                scores[field] += usize::from(tested.contains(&field));
            }
        }
        let order_fields = |rule: &Draft| {
            let mut fields = rule.written_fields.clone();
            fields.sort_by_key(|&field| (std::cmp::Reverse(scores[field]), field));
            (fields.iter().map(|&field| self.fields[field].clone())).collect()
        };
        rules.iter().map(order_fields).collect()
    }
}
