//! Which changes of a field a rule or property can distinguish.
//!
//! `phase[p] != Critical` reads `phase[p]`, yet has the same value for every other phase. Two codes
//! of a field are *equivalent* for a routine if substituting either for the field simplifies the
//! routine to the same code.

use std::collections::BTreeMap;
use std::ops::Range;

use fixedbitset::FixedBitSet;
use fleetcheck_model::analysis::Analysis;
use fleetcheck_model::ir::{Command, Condition, Expr, Interval, Program};
use fleetcheck_model::optimizer::Optimizer;
use indexmap::IndexSet;

/// Fields with more values than this are not analysed.
const MAX_VALUE_COUNT: i64 = 64;

/// Bound on the total size of the routines that are simplified. The rest distinguish all codes.
const MAX_WORK: usize = 2_000_000;

/// A rule, or a property as a whole.
#[derive(Clone, Copy)]
pub(super) enum Routine<'a> {
    Rule(&'a Command),
    Property(&'a Condition),
}

/// The nodes of the routines that read one field, grouped by the codes that they distinguish.
#[derive(Default)]
pub(super) struct Sensitivity {
    /// The key holds the class of each code. A code beyond its end has a class of its own.
    groups: BTreeMap<Vec<u8>, FixedBitSet>,
}

impl Sensitivity {
    /// Adds to `nodes` those that distinguish the different codes `old` and `new`.
    pub fn add_affected_nodes(&self, old: u64, new: u64, nodes: &mut FixedBitSet) {
        for (classes, group) in &self.groups {
            let old_class = classes.get(old as usize);
            if old_class.is_none() || old_class != classes.get(new as usize) {
                nodes.union_with(group);
            }
        }
    }
}

pub(super) struct SensitivityBuilder<'a> {
    program: &'a Program,
    analysis: &'a Analysis<'a>,
    optimizer: Optimizer<'a>,
    entry_codes: Vec<Interval>,
    node_count: usize,
    work: usize,
    /// One entry per field.
    pub sensitivities: Vec<Sensitivity>,
}

impl<'a> SensitivityBuilder<'a> {
    pub fn new(program: &'a Program, analysis: &'a Analysis<'a>, node_count: usize) -> Self {
        let fields = 0..program.layout.get_fields().len();
        Self {
            program,
            analysis,
            optimizer: Optimizer::new(program),
            entry_codes: (fields.clone())
                .map(|field| program.layout.get_domain(field).get_codes())
                .collect(),
            node_count,
            work: 0,
            sensitivities: fields.map(|_| Sensitivity::default()).collect(),
        }
    }

    /// Records that `nodes` stand for a routine that reads `field`. With `None` for `routine`, they
    /// distinguish all codes.
    pub fn add_reader(&mut self, field: usize, routine: Option<Routine>, nodes: Range<usize>) {
        let classes = routine.and_then(|routine| self.classify_codes(routine, field));
        let groups = &mut self.sensitivities[field].groups;
        (groups.entry(classes.unwrap_or_default()))
            .or_insert_with(|| FixedBitSet::with_capacity(self.node_count))
            .insert_range(nodes);
    }

    /// Returns the class of each code of `field`. Undefined is alone in class 0.
    fn classify_codes(&mut self, routine: Routine, field: usize) -> Option<Vec<u8>> {
        let codes = self.entry_codes[field];
        if codes.high > MAX_VALUE_COUNT || self.work > MAX_WORK {
            return None;
        }
        let position = &self.program.layout.get_fields()[field];
        let mut residuals = IndexSet::new();
        let mut classes = Some(vec![0]);
        for code in 1..=codes.high {
            self.entry_codes[field] = Interval::from_value(code);
            let residual = self.simplify_routine(routine);
            // A call or a dynamic index may still read the field.
            let mut masks = residual
                .iter()
                .map(|part| self.analysis.get_footprint(part).read_mask);
            if masks.any(|mask| position.get_code(&mask) != 0) {
                classes = None;
                break;
            }
            let class = residuals.insert_full(residual).0 as u8 + 1;
            classes.iter_mut().for_each(|classes| classes.push(class));
        }
        self.entry_codes[field] = codes;
        classes
    }

    /// Returns the guard and the body that remain under `entry_codes`.
    fn simplify_routine(&mut self, routine: Routine) -> [Expr; 2] {
        self.work += self.entry_codes.len() / 8;
        match routine {
            Routine::Rule(rule) => {
                self.work += rule.guard.get_size() + rule.body.get_size();
                let (rule, _) = self.optimizer.optimize_command(rule, &self.entry_codes);
                [rule.guard, rule.body]
            }
            Routine::Property(property) => {
                self.work += property.value.get_size();
                let property = self
                    .optimizer
                    .optimize_condition(property, &self.entry_codes);
                [property.value, Expr::skip()]
            }
        }
    }
}
