//! Read and write sets, from which independence is derived.

use std::sync::Arc;

use crate::ir::{Base, Command, Condition, Effects, Expr, Kind, Program};
use crate::{Description, Property, Rule};

/// What an expression may read, write and do, through its calls too.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Footprint {
    pub read_mask: Vec<u64>,
    pub write_mask: Vec<u64>,
    /// A subset of `FAIL`, `WRITE_STATE`, `COVER`, `ABANDON` and `REPEAT`.
    pub effects: Effects,
}

impl Footprint {
    fn new(word_count: usize) -> Self {
        Self {
            read_mask: vec![0; word_count],
            write_mask: vec![0; word_count],
            effects: Effects::empty(),
        }
    }

    /// Adds everything in `other`.
    fn add_footprint(&mut self, other: &Self) {
        merge_masks(&mut self.read_mask, &other.read_mask);
        merge_masks(&mut self.write_mask, &other.write_mask);
        self.effects |= other.effects;
    }

    /// Returns whether evaluation does nothing but compute a value or fail.
    pub fn is_pure(&self) -> bool {
        !self
            .effects
            .intersects(Effects::WRITE_STATE | Effects::COVER | Effects::ABANDON)
    }
}

/// Sets in `target` the bits of `source`.
pub fn merge_masks(target: &mut [u64], source: &[u64]) {
    target
        .iter_mut()
        .zip(source)
        .for_each(|(target, source)| *target |= source);
}

/// Returns whether two masks have a bit in common.
pub fn intersect_masks(left: &[u64], right: &[u64]) -> bool {
    left.iter()
        .zip(right)
        .any(|(left, right)| left & right != 0)
}

/// Computes footprints for the expressions of one program.
pub struct Analysis<'a> {
    program: &'a Program,
    /// Accesses through references are missing here. They count where the address is taken.
    functions: Vec<Footprint>,
    assumptions: Vec<Footprint>,
}

impl<'a> Analysis<'a> {
    pub fn new(program: &'a Program) -> Self {
        let empty = Footprint::new(program.layout.get_word_count());
        let mut analysis = Self {
            program,
            functions: vec![empty; program.functions.len()],
            assumptions: Vec::new(),
        };
        let mut has_changed = true;
        while std::mem::take(&mut has_changed) {
            for (index, function) in program.functions.iter().enumerate() {
                let footprint = analysis.get_footprint(&function.body);
                has_changed |= footprint != analysis.functions[index];
                analysis.functions[index] = footprint;
            }
        }
        analysis.assumptions = program
            .assumptions
            .iter()
            .map(|condition| analysis.get_footprint(&condition.value))
            .collect();
        analysis
    }

    /// A dynamic index contributes only the fields that its range can reach.
    pub fn get_footprint(&self, expr: &Expr) -> Footprint {
        let fields = self.program.layout.get_fields();
        let mut footprint = Footprint::new(self.program.layout.get_word_count());
        footprint.effects = expr.get_effects() & (Effects::FAIL | Effects::REPEAT);
        expr.visit_nodes(&mut |node| match node.get_kind() {
            Kind::Call(function, ..) => footprint.add_footprint(&self.functions[*function]),
            Kind::Cover(_) | Kind::Abandon => footprint.effects |= node.get_effects(),
            kind => {
                for access in kind
                    .get_accesses()
                    .filter(|access| access.location.base == Base::State)
                {
                    for field in access.list_slots().map(|slot| &fields[slot]) {
                        if access.is_read {
                            footprint.read_mask[field.word] |= field.get_mask();
                        }
                        if access.is_write {
                            footprint.write_mask[field.word] |= field.get_mask();
                            footprint.effects |= Effects::WRITE_STATE;
                        }
                    }
                }
            }
        });
        footprint
    }

    /// Returns the footprint of the guard and the body, without the global assumptions.
    pub fn get_command_footprint(&self, command: &Command) -> Footprint {
        let mut footprint = self.get_footprint(&command.guard);
        footprint.add_footprint(&self.get_footprint(&command.body));
        footprint
    }

    /// Returns conditions that can be checked in any order, and all hold exactly if `invariant` does.
    pub fn list_clauses<'e>(&self, invariant: &'e Expr) -> &'e [Expr] {
        if self.get_footprint(invariant).is_pure() {
            invariant.get_conjuncts()
        } else {
            std::slice::from_ref(invariant)
        }
    }

    /// Returns the indexes of the global assumptions that a write to `write_mask` can falsify.
    pub fn list_affected_assumptions(&self, write_mask: &[u64]) -> Vec<usize> {
        let is_affected =
            |index: &usize| intersect_masks(&self.assumptions[*index].read_mask, write_mask);
        (0..self.assumptions.len()).filter(is_affected).collect()
    }

    pub fn describe_program(&self) -> Description {
        let program = self.program;
        let describe_all = |conditions: &[Condition]| {
            conditions
                .iter()
                .map(|condition| self.describe_property(condition))
                .collect()
        };
        let empty_mask = vec![0; program.layout.get_word_count()].into();
        Description {
            key_groupings: Vec::new(),
            rank_fields: None,
            overflow_failure: None,
            step_predicate_count: 0,
            key_word_count: None,
            orbit_counting: None,
            added_rule_count: 0,
            repeated_rule_count: 0,
            word_count: program.layout.get_word_count(),
            fields: program.layout.get_fields().to_vec(),
            constant_words: Vec::new(),
            start_states: program
                .start_states
                .iter()
                .map(|command| command.instance.clone())
                .collect(),
            rules: program
                .rules
                .iter()
                .map(|rule| self.describe_rule(rule, &empty_mask))
                .collect(),
            invariants: describe_all(&program.invariants),
            liveness: describe_all(&program.liveness),
            terminals: describe_all(&program.terminals),
            predicates: describe_all(&program.predicates),
            fairness: program.fairness.clone(),
            cycle_queries: program.cycle_queries.clone(),
            covers: program.covers.clone(),
            failures: program.failures.clone(),
        }
    }

    fn describe_rule(&self, rule: &Command, empty_mask: &Arc<[u64]>) -> Rule {
        let instance = rule.instance.clone();
        if rule.guard.get_constant() == Some(0) {
            let [read_mask, write_mask] = [empty_mask; 2].map(Arc::clone);
            return Rule {
                instance,
                read_mask,
                write_mask,
            };
        }
        let Footprint {
            mut read_mask,
            write_mask,
            ..
        } = self.get_command_footprint(rule);
        for index in self.list_affected_assumptions(&write_mask) {
            merge_masks(&mut read_mask, &self.assumptions[index].read_mask);
        }
        Rule {
            instance,
            read_mask: read_mask.into(),
            write_mask: write_mask.into(),
        }
    }

    fn describe_property(&self, condition: &Condition) -> Property {
        Property {
            instance: condition.instance.clone(),
            read_mask: self.get_footprint(&condition.value).read_mask,
        }
    }
}
