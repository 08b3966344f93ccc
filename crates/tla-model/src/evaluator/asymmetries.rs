//! Finds the expressions that treat permuted model values differently, each of which is a doubt.

use std::sync::Arc;

use fleetcheck_tla::{Builtin, DoubtName, Expr, ExprKind, Span, Specification};
use rustc_hash::FxHashMap;

use crate::code::order_sites::{OrderOperator, OrderSites, get_site_register};
use crate::code::{Code, Register};
use crate::value::{Group, Store, Value};

#[derive(Clone, Default)]
pub struct Asymmetries {
    group: Arc<Group>,
    /// By the register of each site that is watched, the remark for an asymmetry.
    sites: Arc<FxHashMap<Register, String>>,
    /// What has been found and not yet reported.
    pub remarks: Vec<String>,
    asymmetric_registers: Vec<Register>,
}

fn format_remark(specification: &Specification, span: Span, cause: &str) -> String {
    let message = format!("the SYMMETRY may not hold, because this line {cause}");
    (specification.create_doubt(DoubtName::Symmetry, span, message)).encode_remark()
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
                OrderOperator::SetToSeq => "depends on the order of permuted values in a set",
                OrderOperator::ToString => {
                    uses_text.then_some("turns a permuted value into a string")?
                }
            };
            Some((register, format_remark(specification, span, cause)))
        };
        Self {
            group: Arc::new(group.clone()),
            sites: Arc::new(sites.sites.iter().filter_map(describe_site).collect()),
            remarks: constant.map(describe_constant).into_iter().collect(),
            asymmetric_registers: Vec::new(),
        }
    }

    #[inline]
    pub fn is_watched(&self, register: Register) -> bool {
        self.sites.contains_key(&register)
    }

    /// Returns the elements of `set` that a permutation may move to the other side of `chosen`.
    pub fn list_rivals(&self, store: &mut Store, set: Value, chosen: Value) -> Value {
        let is_chosen_fixed = self.group.fixes_value(store, chosen);
        let mut rivals = store.get_items(set).to_vec();
        rivals
            .retain(|&it| it != chosen && !(is_chosen_fixed && self.group.fixes_value(store, it)));
        let start = store.stack.len();
        store.stack.extend(rivals);
        store.finish_sorted_set(start)
    }

    /// Records an asymmetry of the `SetToSeq` at `site` if a permutation may reorder its result.
    pub fn watch_sequence(&mut self, store: &mut Store, site: &Code, sequence: Value) {
        if store.get_items(sequence).len() > 1 {
            self.watch_text(store, site, sequence);
        }
    }

    /// Records an asymmetry of the `ToString` at `site` if a permutation changes its operand.
    pub fn watch_text(&mut self, store: &mut Store, site: &Code, value: Value) {
        let register = get_site_register(store, site);
        if self.is_watched(register) && !self.group.fixes_value(store, value) {
            self.record_asymmetry(register);
        }
    }

    /// Records an asymmetry of a `CHOOSE` among the subsets of `base`, which are too many to look for a tie.
    pub fn watch_subset_choice(&mut self, store: &mut Store, register: Register, base: Value) {
        if self.is_watched(register)
            && (store.get_items(base).to_vec().into_iter())
                .any(|it| !self.group.fixes_value(store, it))
        {
            self.record_asymmetry(register);
        }
    }

    pub fn record_asymmetry(&mut self, register: Register) {
        if !self.asymmetric_registers.contains(&register) {
            self.asymmetric_registers.push(register);
            self.remarks.push(self.sites[&register].clone());
        }
    }

    /// Saves the search for further ties where one is known. That changes what evaluations read, so
    /// no decision tree may exist yet.
    pub fn ignore_known_ties(&mut self) {
        Arc::make_mut(&mut self.sites).retain(|_, remark| !self.remarks.contains(remark));
    }
}
