//! Finds the expressions that treat permuted model values differently, each of which is a doubt.

use std::sync::Arc;

use fleetcheck_frontend::Doubt;
use fleetcheck_tla::{Builtin, DoubtName, Expr, ExprKind, Span, Specification};
use rustc_hash::FxHashMap;

use super::Evaluator;
use super::branches::{confirm, test_nested};
use super::speculation::Optimization;
use crate::code::order_sites::{OrderOperator, OrderSites, get_site_register};
use crate::code::{Code, Register};
use crate::fault::{Fallible, Fault};
use crate::layout::ShapeKind;
use crate::value::{Group, Store, Value};

/// Stands for the sites of all operators that have no register. It is watched only in strict mode.
pub(super) const UNNAMED_SITE: Register = Register::MAX;
/// The bound on the magnitude of a partial sum or product that [`Evaluator::watch_arithmetic`] accepts.
const MAX_PARTIAL_RESULT: u64 = 1 << 30;

#[derive(Clone, Default)]
pub struct Asymmetries {
    group: Arc<Group>,
    /// By the register of each site that is watched, the remark for an asymmetry.
    sites: Arc<FxHashMap<Register, String>>,
    /// What has been found and not yet reported.
    pub remarks: Vec<String>,
    asymmetric_registers: Vec<Register>,
    /// The possible remarks about a *tie*: a value that differs between the states of an orbit. The others are about
    /// an error that an evaluation skips.
    tie_remarks: Arc<[String]>,
    ignores_skipped_errors: bool,
    /// An asymmetry is [`Fault::Overflow`] instead of a remark, so that the search starts again.
    pub is_fatal: bool,
    /// Describes the last such asymmetry.
    pub fatal_tie: Option<String>,
}

fn format_remark(specification: &Specification, span: Span, cause: &str) -> String {
    let message = format!("the SYMMETRY may not hold, because this line {cause}");
    (specification.create_doubt(DoubtName::Symmetry, span, message)).encode_remark()
}

fn describe_remark(remark: &str) -> Option<String> {
    Doubt::decode_remark(remark).map(|it| format!("{}:{}: {}", it.file, it.line, it.message))
}

impl Asymmetries {
    pub fn new(specification: &Specification, group: &Group, sites: &OrderSites) -> Self {
        if group.is_trivial() {
            return Self::default();
        }
        let constant = specification.find_moved_constant();
        let describe_constant = |span| {
            let text = specification.get_source_line(span);
            let cause = format!("uses {text}, which it permutes");
            format_remark(specification, span, &cause)
        };
        // The text of a message changes no step.
        let is_text = |node: &Expr| matches!(node.kind, ExprKind::Builtin(Builtin::ToString, _));
        let uses_text = (specification
            .find_used_node(specification.list_symmetric_formulas(), is_text))
        .is_some();
        let describe_site = |&(register, operator, span): &(Register, OrderOperator, Span)| {
            let cause = match operator {
                OrderOperator::Choose => "has a CHOOSE among permuted values",
                OrderOperator::Quantifier => {
                    "has a quantifier over permuted values that may fail on an element that it skips"
                }
                OrderOperator::SetToSeq => "depends on the order of permuted values in a set",
                OrderOperator::ToString => {
                    uses_text.then_some("turns a permuted value into a string")?
                }
            };
            Some((register, format_remark(specification, span, cause)))
        };
        let cause = "permutes values on which a comparison, a membership test, an inclusion, a fold or ENABLED may fail in another order";
        let unnamed_site = (
            UNNAMED_SITE,
            format_remark(specification, specification.symmetry_span, cause),
        );
        let ignores_skipped_errors = sites.ignores_skipped_errors;
        let value_sites = (sites.sites.iter()).filter(|it| it.1 != OrderOperator::Quantifier);
        let tie_remarks = (value_sites.filter_map(describe_site).map(|it| it.1))
            .chain(constant.map(describe_constant));
        let tie_remarks = tie_remarks.collect();
        let sites = sites.sites.iter().filter_map(describe_site);
        Self {
            tie_remarks,
            ignores_skipped_errors,
            is_fatal: false,
            fatal_tie: None,
            group: Arc::new(group.clone()),
            sites: Arc::new(sites.chain([unnamed_site]).collect()),
            remarks: constant.map(describe_constant).into_iter().collect(),
            asymmetric_registers: Vec::new(),
        }
    }

    pub fn add_unnamed_remark(&mut self) {
        self.remarks.push(self.sites[&UNNAMED_SITE].clone());
    }

    #[inline]
    pub fn is_watched(&self, register: Register) -> bool {
        self.sites.contains_key(&register)
    }

    /// Returns the elements of `set` that a permutation may move to the other side of `chosen`.
    pub fn list_swappable_elements(&self, store: &mut Store, set: Value, chosen: Value) -> Value {
        let is_chosen_fixed = self.group.fixes_value(store, chosen);
        let mut rivals = store.get_items(set).to_vec();
        rivals
            .retain(|&it| it != chosen && !(is_chosen_fixed && self.group.fixes_value(store, it)));
        let start = store.stack.len();
        store.stack.extend(rivals);
        store.finish_sorted_set(start)
    }

    pub fn get_group(&self) -> &Group {
        &self.group
    }

    /// Whether the search has a symmetry, and no state can have a tie.
    pub fn is_proved(&self) -> bool {
        !self.group.is_trivial() && self.tie_remarks.is_empty()
    }

    /// Whether `remarks` have an asymmetry, and no tie.
    pub fn has_only_skipped_errors(&self, remarks: &[String]) -> bool {
        let mut doubts = remarks.iter().filter_map(|it| Doubt::decode_remark(it));
        doubts.any(|it| it.name == DoubtName::Symmetry)
            && !self.tie_remarks.iter().any(|it| remarks.contains(it))
    }

    /// Describes the first tie that has been found.
    pub fn find_known_tie(&self) -> Option<String> {
        let remark = self
            .remarks
            .iter()
            .find(|it| self.tie_remarks.contains(it))?;
        describe_remark(remark)
    }

    /// No decision tree may exist yet.
    pub fn ignore_sites(&mut self) {
        self.sites = Arc::default();
    }

    /// Saves the search for further ties where one is known. That changes what evaluations read, so
    /// no decision tree may exist yet.
    pub fn ignore_known_ties(&mut self) {
        Arc::make_mut(&mut self.sites).retain(|_, remark| !self.remarks.contains(remark));
    }
}

impl Evaluator {
    /// Under a symmetry, watches the operators of [`UNNAMED_SITE`] from now on. No decision tree may exist yet.
    pub fn enable_strict_mode(&mut self) {
        if self.asymmetries.group.is_trivial() || self.asymmetries.ignores_skipped_errors {
            return;
        }
        self.calls.forget_results();
        let codec = &mut self.reader.inputs.codec;
        codec.store.enable_strict_mode();
        let store = &codec.store;
        let changes_type = |&generator: &Value| {
            let keys = store.get_items(store.get_domain(generator).expect("it is a function"));
            (keys.iter().zip(store.get_items(generator)))
                .any(|(&key, &image)| store.get_type(key) != store.get_type(image))
        };
        // The elements of a set that have flags are never compared with each other.
        let has_conflict = |kind: &ShapeKind| {
            matches!(kind, &ShapeKind::Set { universe, .. }
                if store.check_sorted_values(store.get_items(universe)).is_err())
        };
        if self.asymmetries.group.generators.iter().any(changes_type)
            || codec.layout.shapes.iter().any(|it| has_conflict(&it.kind))
        {
            self.asymmetries.add_unnamed_remark();
        }
    }

    #[inline]
    pub(super) fn is_strict(&mut self) -> bool {
        self.get_store().strict_mode.is_enabled
    }

    /// In strict mode, runs `body` if `set` has a moved element, and records an asymmetry if it fails.
    pub(super) fn watch_skipped_elements(
        &mut self,
        set: Value,
        body: impl FnOnce(&mut Self) -> Fallible<()>,
    ) -> Fallible<()> {
        if self.is_strict()
            && self.has_moved_element(set)?
            && self.attempt_skipped_elements(body)?.is_none()
        {
            self.record_asymmetry(UNNAMED_SITE)?;
        }
        Ok(())
    }

    /// Records an asymmetry if a sum or product over `set` may overflow in another order, as one of its
    /// steps shows, which has applied `builtin` to `operands`. `set` includes the elements of the earlier steps.
    pub(super) fn watch_arithmetic(
        &mut self,
        builtin: Builtin,
        operands: [i64; 2],
        set: Value,
    ) -> Fallible<()> {
        let [left, right] = operands;
        let (smaller, larger) = (
            left.abs().min(right.abs()) as u64,
            left.abs().max(right.abs()) as u64,
        );
        let may_overflow = match builtin {
            // All steps together then cancel less than the bound, because the sum of `1 / count^2` is below 2.
            Builtin::Add => {
                let count = self.count_elements(set).max(1);
                (left + right).unsigned_abs() > MAX_PARTIAL_RESULT
                    || left * right < 0 && smaller > MAX_PARTIAL_RESULT / 2 / count.pow(2)
            }
            _ => smaller * larger > MAX_PARTIAL_RESULT || smaller == 0 && larger > 1,
        };
        match may_overflow {
            true => self.watch_skipped_elements(set, |_| Err(Fault::Evaluation)),
            false => Ok(()),
        }
    }

    /// Ends a speculation with [`Fault::Stopped`] if the asymmetry at `register` is new, because the
    /// specification may never ask for that evaluation.
    pub(super) fn record_asymmetry(&mut self, register: Register) -> Fallible<()> {
        if !self.asymmetries.asymmetric_registers.contains(&register) {
            if self.budget.is_some() {
                self.abandon_speculation()?;
            }
            let asymmetries = &mut self.asymmetries;
            if asymmetries.is_fatal {
                asymmetries.fatal_tie = describe_remark(&asymmetries.sites[&register]);
                return Err(Fault::Overflow);
            }
            asymmetries.asymmetric_registers.push(register);
            (asymmetries.remarks).push(asymmetries.sites[&register].clone());
        }
        Ok(())
    }

    /// Whether a permutation changes an element of `set`, which is not lazy.
    pub(super) fn has_moved_element(&mut self, set: Value) -> Fallible<bool> {
        let (group, store) = (&self.asymmetries.group, self.reader.get_store());
        let mut indexes = 0..store.get_elements(set)?.len();
        Ok(indexes.any(|index| !group.fixes_value(store, store.get_items(set)[index])))
    }

    /// Records an asymmetry of the `SetToSeq` at `site` if a permutation may reorder its result.
    pub(super) fn watch_sequence(&mut self, site: &Code, sequence: Value) -> Fallible<()> {
        match self.get_store().get_items(sequence).len() {
            0 | 1 => Ok(()),
            _ => self.watch_text(site, sequence),
        }
    }

    /// Records an asymmetry of the `ToString` at `site` if a permutation changes its operand.
    pub(super) fn watch_text(&mut self, site: &Code, value: Value) -> Fallible<()> {
        let (asymmetries, store) = (&self.asymmetries, self.reader.get_store());
        let register = get_site_register(store, site);
        if asymmetries.is_watched(register) && !asymmetries.group.fixes_value(store, value) {
            self.record_asymmetry(register)?;
        }
        Ok(())
    }

    /// Records an asymmetry of a search among the subsets of `base`, which are too many to test them all.
    pub(super) fn watch_subset_choice(&mut self, register: Register, base: Value) -> Fallible<()> {
        if self.asymmetries.is_watched(register) && self.has_moved_element(base)? {
            self.record_asymmetry(register)?;
        }
        Ok(())
    }

    /// Runs `body` on the elements that only another state of the orbit evaluates. Returns `None` if it fails.
    /// It has no budget, because the outcome would then depend on caches.
    pub(super) fn attempt_skipped_elements<T>(
        &mut self,
        body: impl FnOnce(&mut Self) -> Fallible<T>,
    ) -> Fallible<Option<T>> {
        match self.attempt_evaluation(body) {
            Err(Fault::CallDepth) if self.budget.is_none() && self.recover_from_limit() => Ok(None),
            Err(fault) if self.is_recoverable(fault) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Whether a binding decides the watched quantifier at `register` over the lazy `sets`. `find_all` tests every
    /// binding, and `find_first` stops at the first such one. Records an asymmetry if only `find_all` fails.
    pub(super) fn watch_quantifier(
        &mut self,
        register: Register,
        sets: &[Value],
        find_all: &dyn Fn(&mut Self) -> Fallible<bool>,
        find_first: &dyn Fn(&mut Self) -> Fallible<bool>,
    ) -> Fallible<bool> {
        let find_exactly = |evaluator: &mut Self| {
            let mut is_permuted = false;
            for &set in sets {
                let set = evaluator.reader.force_value(set)?;
                is_permuted = is_permuted || evaluator.has_moved_element(set)?;
            }
            if !is_permuted {
                return find_first(evaluator);
            }
            if let Some(is_found) = evaluator.attempt_skipped_elements(find_all)? {
                return Ok(is_found);
            }
            let is_found = find_first(evaluator)?;
            evaluator.record_asymmetry(register).map(|()| is_found)
        };
        if !self.reader.recorder.is_recording() || !sets.iter().any(|set| set.is_lazy()) {
            return find_exactly(self);
        }
        // Whether a lazy set has a moved element matters only if a binding fails, and would read all of it.
        match self.run_speculation(Optimization::AbsentValues, find_all) {
            None => {}
            Some(Err(fault)) if self.is_recoverable(fault) => {}
            Some(result) => return result,
        }
        test_nested(self, |it| confirm(!find_exactly(it)?))
    }
}
