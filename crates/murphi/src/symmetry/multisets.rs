//! The symmetry conditions on multisets. A permutation reorders their entries, so nothing may
//! depend on that order.
//!
//! The path of a multiset continues with one of three parts. [`CONTENTS`] maps each value to its number
//! of occurrences, [`SIZE`] is their sum, and [`CHOSEN`] has the elements of `choose` indexes. So
//! additions commute, and so do operations on distinct values of a loop variable.

use super::access::{Location, Operation, Value};
use super::walker::{Walker, WalkerBinding};
use crate::TypedModel;
use crate::typed::{
    BinaryOperator, Domain, Expression, ExpressionKind, Quantifier, Statement, StatementKind,
    VariableId, VariableKind,
};

const CONTENTS: Value = Value::Constant(0);
const SIZE: Value = Value::Constant(1);
const CHOSEN: Value = Value::Constant(2);

/// A way to make these conditions unsound.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlantedFault {
    /// The element of a `choose` may be used after another has replaced it.
    IgnoredReuse,
    /// No count of all elements reads the size, as if it were in a capacity assertion.
    IgnoredSize,
}

/// What may have happened to the entry of a `choose` so far.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    Occupied,
    Removed,
    /// Which element it holds, if any, depends on the order of the entries.
    Reused,
}

pub(super) struct Choice {
    index: VariableId,
    multiset: Location,
    phase: Phase,
}

impl Walker<'_> {
    /// Returns the multiset of `index`, or `None` for a read-only copy.
    fn get_source(&self, index: VariableId) -> Option<Location> {
        match self.get_binding(self.model.index_sources[&index]) {
            WalkerBinding::Location(location) => Some(location),
            WalkerBinding::Value(_) => None,
        }
    }

    fn record_part(&mut self, multiset: &Option<Location>, part: &[Value], operation: Operation) {
        self.record_access(multiset.as_ref().map(|it| it.extend_path(part)), operation);
    }

    pub(super) fn add_choice(&mut self, index: VariableId) {
        let choice = self.get_source(index).map(|multiset| Choice {
            index,
            multiset,
            phase: Phase::Occupied,
        });
        self.choices.extend(choice);
    }

    /// Follows the effect of an access on the entries of the choices, and on the contents.
    pub(super) fn track_choices(&mut self, location: &Location, operation: Operation) {
        if let Some(choice) = location.choice {
            self.check_choice(choice);
            if operation != Operation::Read {
                let multiset = Some(self.choices[choice].multiset.clone());
                self.record_part(&multiset, &[CONTENTS], Operation::Assign(Value::Unknown));
            }
        }
        for choice in &mut self.choices {
            let size = choice.multiset.extend_path(&[SIZE]);
            choice.phase = match operation {
                _ if !location.may_overlap(&size) => continue,
                Operation::Read => continue,
                Operation::Increase if choice.phase == Phase::Occupied => continue,
                Operation::Increase | Operation::Assign(_) => Phase::Reused,
                _ => choice.phase.max(Phase::Removed),
            };
        }
    }

    fn check_choice(&mut self, choice: usize) {
        if self.choices[choice].phase == Phase::Reused
            && self.fault != Some(PlantedFault::IgnoredReuse)
        {
            let reason = "the element of a `choose` may be used after another has replaced it";
            self.reject_order(self.line, reason);
        }
    }

    fn list_phases(&self) -> Vec<Phase> {
        self.choices.iter().map(|choice| choice.phase).collect()
    }

    /// Visits code that may run several times, until the phases of the choices are stable.
    pub(super) fn visit_repeatedly(&mut self, visit: impl Fn(&mut Self)) {
        loop {
            let phases = self.list_phases();
            visit(self);
            if self.list_phases() == phases {
                return;
            }
        }
    }

    /// Visits blocks of which at most one runs.
    pub(super) fn visit_alternatives(&mut self, blocks: Vec<&Vec<Statement>>) {
        let initial = self.list_phases();
        let mut latest = initial.clone();
        for block in blocks {
            self.visit_statements(block);
            for ((choice, latest), &initial) in
                self.choices.iter_mut().zip(&mut latest).zip(&initial)
            {
                *latest = std::mem::replace(&mut choice.phase, initial).max(*latest);
            }
        }
        for (choice, phase) in self.choices.iter_mut().zip(latest) {
            choice.phase = phase;
        }
    }

    fn find_choice(&self, index: VariableId) -> Option<usize> {
        self.choices.iter().position(|choice| choice.index == index)
    }

    pub(super) fn visit_index(&mut self, index: VariableId) {
        if let Some(choice) = self.find_choice(index) {
            self.check_choice(choice);
        }
    }

    /// Resolves `multiset[index]`. That fails for a free entry, so it reads the element's presence.
    pub(super) fn visit_element(
        &mut self,
        multiset: &Expression,
        index: VariableId,
    ) -> WalkerBinding {
        self.visit_location(multiset);
        let (Some(source), WalkerBinding::Value(position)) =
            (self.get_source(index), self.get_binding(index))
        else {
            return WalkerBinding::Value(Value::Unknown);
        };
        let choice = self.find_choice(index);
        let path = match choice {
            Some(_) => [CHOSEN, Value::Unknown, Value::Unknown],
            None => [CONTENTS, Value::Unknown, position],
        };
        let entry = Location {
            choice,
            ..source.extend_path(&path)
        };
        self.record_access(
            Some(entry.extend_path(&[Value::Constant(0)])),
            Operation::Read,
        );
        WalkerBinding::Location(entry.extend_path(&[Value::Constant(1)]))
    }

    /// Binds the multiset of `quantifier`, and returns it.
    fn bind_source(&mut self, quantifier: &Quantifier) -> Option<Location> {
        let Domain::Multiset(source) = &quantifier.domain else {
            unreachable!("the quantifier ranges over a multiset")
        };
        self.bind_aliases(std::slice::from_ref(source));
        self.get_source(quantifier.variable)
    }

    /// Returns the value `key` if `predicate` is `m[index] = key` or its mirror image, where `key` is a
    /// loop or ruleset variable and `m` is the multiset of `quantifier`.
    fn match_key(&self, quantifier: &Quantifier, predicate: &Expression) -> Option<Value> {
        let ExpressionKind::Binary(BinaryOperator::Equal, left, right) = &predicate.kind else {
            return None;
        };
        [(left, right), (right, left)]
            .into_iter()
            .find_map(|(element, key)| {
                let (multiset, variable) = self.model.match_element(strip_conversion(element))?;
                let ExpressionKind::Variable(key) = strip_conversion(key).kind else {
                    return None;
                };
                let WalkerBinding::Value(key @ Value::Quantified(_)) = self.get_binding(key) else {
                    return None;
                };
                (variable == quantifier.variable
                    && denotes_source(self.model, multiset, quantifier))
                .then_some(key)
            })
    }

    pub(super) fn visit_count(&mut self, quantifier: &Quantifier, predicate: &Expression) {
        let multiset = self.bind_source(quantifier);
        if matches!(predicate.kind, ExpressionKind::Constant(_)) {
            let multiset = multiset.filter(|_| self.fault != Some(PlantedFault::IgnoredSize));
            return self.record_part(&multiset, &[SIZE], Operation::Read);
        }
        if let Some(key) = self.match_key(quantifier, predicate) {
            return self.record_part(&multiset, &[CONTENTS, key], Operation::Read);
        }
        self.record_part(&multiset, &[CONTENTS], Operation::Read);
        let visit_body = |walker: &mut Self| _ = walker.visit_expression(predicate);
        self.visit_iteration(quantifier, visit_body, |iteration, accesses| {
            (accesses
                .iter()
                .any(|access| access.is_shared_write(iteration.serial)))
            .then(|| "a `MultisetCount` has a side effect".to_owned())
        });
    }

    pub(super) fn visit_addition(&mut self, value: &Expression, entries: &Quantifier) {
        let key = match self.visit_expression(value) {
            key @ Value::Quantified(_) => key,
            _ => Value::Unknown,
        };
        let multiset = self.bind_source(entries);
        self.record_part(&multiset, &[CONTENTS, key], Operation::Increase);
        self.record_part(&multiset, &[SIZE], Operation::Increase);
    }

    pub(super) fn visit_removal(&mut self, element: &Expression) {
        let (multiset, index) = self
            .model
            .match_element(element)
            .expect("the operand is an element");
        let WalkerBinding::Location(mut entry) = self.visit_element(multiset, index) else {
            unreachable!("the multiset is writable")
        };
        entry.path.pop();
        self.record_access(Some(entry), Operation::Undefine);
        self.record_shrinking(&self.get_source(index));
    }

    fn record_shrinking(&mut self, multiset: &Option<Location>) {
        self.record_part(multiset, &[SIZE], Operation::Decrease);
        self.record_part(multiset, &[CHOSEN], Operation::Undefine);
    }

    /// Begins the visit of a loop if it is a `MultisetRemovePred`. Returns whether that completes it.
    pub(super) fn visit_filter(&mut self, quantifier: &Quantifier, body: &[Statement]) -> bool {
        if !matches!(quantifier.domain, Domain::Multiset(_)) {
            return false;
        }
        let multiset = self.bind_source(quantifier);
        let predicate = body[0].kind.list_parts().0[0];
        let Some(key) = self.match_key(quantifier, predicate) else {
            self.record_part(&multiset, &[CONTENTS], Operation::Read);
            return false;
        };
        self.record_part(&multiset, &[CONTENTS, key], Operation::Undefine);
        self.record_shrinking(&multiset);
        true
    }
}

fn strip_conversion(expression: &Expression) -> &Expression {
    match &expression.kind {
        ExpressionKind::Convert(operand) => operand,
        _ => expression,
    }
}

/// Whether `designator` has the text of the multiset of `quantifier`, and its subscripts are constants
/// and read-only variables.
fn denotes_source(model: &TypedModel, designator: &Expression, quantifier: &Quantifier) -> bool {
    let source = quantifier.domain.list_bounds()[0];
    if model.get_text(source.span) != model.get_text(designator.span) {
        return false;
    }
    let is_fixed = |index: &Expression| match strip_conversion(index).kind {
        ExpressionKind::Constant(_) => true,
        ExpressionKind::Variable(variable) => matches!(
            model.variables[variable].kind,
            VariableKind::ValueParameter | VariableKind::Quantifier | VariableKind::ValueAlias
        ),
        _ => false,
    };
    let mut part = designator;
    loop {
        part = match &part.kind {
            ExpressionKind::Field { record, .. } => record,
            ExpressionKind::Index { array, index } if is_fixed(index) => array,
            kind => return matches!(kind, ExpressionKind::Variable(_)),
        };
    }
}

fn has_call(expression: &Expression) -> bool {
    matches!(expression.kind, ExpressionKind::Call(_))
        || (expression.kind.list_operands().into_iter())
            .any(|it| crate::ensure_stack(|| has_call(it)))
}

/// Whether `statements` begin with `assert MultisetCount(i: m, true) < capacity`, assignments to other
/// variables without calls, and an addition to `m`. The addition fails whenever the assertion would, so
/// the assertion's read of the size has no influence on whether a loop fails.
pub(super) fn is_capacity_assertion(model: &TypedModel, statements: &[Statement]) -> bool {
    let StatementKind::Assert { condition, .. } = &statements[0].kind else {
        return false;
    };
    let ExpressionKind::Binary(BinaryOperator::Less, count, bound) = &condition.kind else {
        return false;
    };
    let (ExpressionKind::Count(quantifier, predicate), &ExpressionKind::Constant(bound)) =
        (&count.kind, &bound.kind)
    else {
        return false;
    };
    let multiset = quantifier.domain.list_bounds()[0];
    let is_local_assignment = |statement: &&Statement| match &statement.kind {
        StatementKind::Assign { target, value } => {
            let root = model.find_root(target).expect("a target has a variable");
            model.variables[root].kind == VariableKind::Local
                && Some(root) != model.find_root(multiset)
                && !has_call(target)
                && !has_call(value)
        }
        _ => false,
    };
    let next = statements[1..].iter().find(|it| !is_local_assignment(it));
    let Some(StatementKind::Add { value, entries }) = next.map(|it| &it.kind) else {
        return false;
    };
    matches!(predicate.kind, ExpressionKind::Constant(_))
        && bound >= model.types.get_entries(multiset.type_id).count as i64
        && denotes_source(model, multiset, entries)
        && !has_call(value)
}
