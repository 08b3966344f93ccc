//! The abstract evaluation of a state in which some slots have an unknown value.
//!
//! Its result covers the successor of every concrete state that agrees with the known slots. An
//! expression ends with [`Interrupt::Unknown`] when it needs such a value, so none may have a side effect.

use std::ops::ControlFlow::{Break, Continue};

use super::Slot;
use super::evaluation::{Address, Evaluated, Evaluation, Interrupt};
use super::statements::Flow;
use crate::typed::{Expression, ExpressionKind, Function, Statement, StatementKind};
use crate::{TypedModel, ensure_stack};

/// Returns the slot that stands for any value, which depends on the global at `source`. An integer
/// that happens to equal it only counts as unknown too.
pub(super) fn create_unknown_slot(source: Address) -> Slot {
    Some(i64::MIN + source as i64)
}

/// Replaces an unknown condition by true.
pub(super) fn assume_unknown(result: Evaluated<bool>) -> Evaluated<bool> {
    match result {
        Err(Interrupt::Unknown(_)) => Ok(true),
        result => result,
    }
}

impl Evaluation<'_> {
    /// The inverse of [`create_unknown_slot`].
    pub fn get_unknown_source(&self, slot: Slot) -> Option<Address> {
        let source = slot.filter(|_| self.is_abstract)?.abs_diff(i64::MIN) as Address;
        (source < self.globals.len()).then_some(source)
    }

    pub fn require_known(&self, slots: &[Slot]) -> Evaluated<()> {
        let source = slots.iter().find_map(|&it| self.get_unknown_source(it));
        source.map_or(Ok(()), |source| Err(Interrupt::Unknown(source)))
    }

    /// Runs both branches of a condition that depends on the unknown `source`. The slots in which their
    /// results differ become unknown.
    pub fn join_branches<'s>(
        &mut self,
        source: Address,
        first_branch: &'s [Statement],
        run_second_branch: impl FnOnce(&mut Self) -> Evaluated<Flow<'s>>,
    ) -> Evaluated<Flow<'s>> {
        let (mut globals, mut stack) = (self.globals.clone(), self.stack.clone());
        let first_flow = self.run_block(first_branch);
        std::mem::swap(&mut self.globals, &mut globals);
        std::mem::swap(&mut self.stack, &mut stack);
        match (first_flow, ensure_stack(|| run_second_branch(self))) {
            (Err(interrupt), flow) if interrupt.excludes_successor() => flow,
            (flow, Err(interrupt)) if interrupt.excludes_successor() => {
                (self.globals, self.stack) = (globals, stack);
                flow
            }
            (Err(interrupt), _) | (_, Err(interrupt)) => Err(interrupt),
            (Ok(Continue(())), flow @ Ok(Continue(())))
            | (Ok(Break(None)), flow @ Ok(Break(None))) => {
                for (address, &first) in globals.iter().chain(&stack).enumerate() {
                    let second = self.read_slots(address, 1)[0];
                    if first != second && self.get_unknown_source(second).is_none() {
                        let source = self.get_unknown_source(first).unwrap_or(source);
                        self.write_slots(address, &[create_unknown_slot(source)]);
                    }
                }
                flow
            }
            _ => Err(Interrupt::Unknown(source)),
        }
    }
}

/// Whether no expression of `model` has a side effect.
pub(super) fn has_pure_expressions(model: &TypedModel) -> bool {
    (model.functions.iter())
        .filter(|function| function.return_type.is_some())
        .all(|function| writes_only_locals(function, &function.body))
}

fn writes_only_locals(function: &Function, block: &[Statement]) -> bool {
    let check_block = |block: &[Statement]| ensure_stack(|| writes_only_locals(function, block));
    block.iter().all(|statement| match &statement.kind {
        StatementKind::Assign { target, .. }
        | StatementKind::Clear(target)
        | StatementKind::Undefine(target) => is_local(function, target),
        StatementKind::If {
            branches,
            otherwise,
        } => branches.iter().all(|it| check_block(&it.1)) && check_block(otherwise),
        StatementKind::Switch {
            cases, otherwise, ..
        } => cases.iter().all(|it| check_block(&it.1)) && check_block(otherwise),
        StatementKind::For { body, .. }
        | StatementKind::While { body, .. }
        | StatementKind::Alias { body, .. } => check_block(body),
        StatementKind::Call(_) => false,
        StatementKind::Return(_)
        | StatementKind::Assert { .. }
        | StatementKind::Assume(_)
        | StatementKind::Cover { .. }
        | StatementKind::Error(_) => true,
    })
}

fn is_local(function: &Function, mut designator: &Expression) -> bool {
    loop {
        match &designator.kind {
            ExpressionKind::Field { record: parent, .. }
            | ExpressionKind::Index { array: parent, .. } => designator = parent,
            ExpressionKind::Variable(variable) => return function.locals.contains(variable),
            _ => return false,
        }
    }
}
