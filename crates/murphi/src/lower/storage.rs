//! Bindings of names, designators, temporaries and aggregate values.
//!
//! A `prelude` argument collects the statements that must run before the result is used.

use fleetcheck_model::ir::{Base, Effects, Expr, Location};

use super::Lowerer;
use crate::typed::{Alias, Expression, ExpressionKind, TypeId, TypeKind};

/// Nodes of an expression that is substituted for a name. A larger one is stored in a local.
const MAX_SUBSTITUTED_SIZE: usize = 32;

/// What a name or a designator denotes.
#[derive(Clone)]
pub enum LoweredBinding {
    /// A defined, read-only scalar.
    Value(Expr),
    /// The code of a read-only scalar, which may be undefined.
    Code(Expr),
    Location(Location),
}

/// How a computed value is kept for later uses.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Capture {
    /// In a local.
    Store,
    /// By evaluating it again, if that is cheap. Its inputs must not change in between.
    Substitute,
}

/// Evaluates the indexes of locations that have no slots, which the IR cannot access.
pub fn evaluate_indexes<const N: usize>(locations: [Location; N], result: Expr) -> Expr {
    let indexes = locations.into_iter().flat_map(|location| location.indexes);
    Expr::sequence(indexes.map(|index| index.value).chain([result]))
}

pub fn copy_slots(target: Location, source: Location, length: usize) -> Expr {
    match length {
        0 => evaluate_indexes([target, source], Expr::skip()),
        _ => Expr::copy(target, source, length),
    }
}

pub fn undefine_slots(target: Location, length: usize) -> Expr {
    match length {
        0 => evaluate_indexes([target], Expr::skip()),
        _ => Expr::undefine(target, length),
    }
}

impl Lowerer<'_> {
    pub(super) fn count_slots(&self, type_id: TypeId) -> usize {
        self.model.types[type_id].scalar_count
    }

    pub(super) fn allocate_locals(&mut self, count: usize) -> Location {
        let location = Location::new(Base::Local, self.routine.local_count);
        self.routine.local_count += count;
        self.routine.max_local_count = self.routine.max_local_count.max(self.routine.local_count);
        location
    }

    /// Evaluates `value` in `prelude`, and returns an expression for the result.
    pub(super) fn capture_value(
        &mut self,
        value: Expr,
        capture: Capture,
        prelude: &mut Vec<Expr>,
    ) -> Expr {
        let range = value.get_range();
        let is_cheap =
            Effects::FAIL.contains(value.get_effects()) && value.get_size() <= MAX_SUBSTITUTED_SIZE;
        if let Some(constant) = range.get_constant() {
            prelude.push(value);
            Expr::constant(constant)
        } else if value.is_divergent() || (capture == Capture::Substitute && is_cheap) {
            prelude.push(value.clone());
            value
        } else {
            let local = self.allocate_locals(1);
            prelude.push(Expr::store(local.clone(), value));
            Expr::load(local, range)
        }
    }

    /// Evaluates the indexes of `location` in `prelude`.
    pub(super) fn capture_location(
        &mut self,
        location: Location,
        capture: Capture,
        prelude: &mut Vec<Expr>,
    ) -> Location {
        let base = Location::new(location.base, location.offset);
        location.indexes.into_iter().fold(base, |base, index| {
            base.add_index(
                self.capture_value(index.value, capture, prelude),
                index.stride,
            )
        })
    }

    /// Evaluates a scalar into a local.
    pub(super) fn store_scalar(
        &mut self,
        expression: &Expression,
        prelude: &mut Vec<Expr>,
    ) -> Expr {
        let value = self.lower_scalar(expression);
        self.capture_value(value, Capture::Store, prelude)
    }

    pub(super) fn bind_aliases(
        &mut self,
        aliases: &[Alias],
        capture: Capture,
        prelude: &mut Vec<Expr>,
    ) {
        for Alias { variable, value } in aliases {
            self.bindings[*variable] = if value.is_designator() {
                match self.lower_designator(value) {
                    LoweredBinding::Location(location) => {
                        LoweredBinding::Location(self.capture_location(location, capture, prelude))
                    }
                    binding => binding,
                }
            } else if self.model.types.is_scalar(value.type_id) {
                let scalar = self.lower_scalar(value);
                let scalar = self.capture_value(scalar, capture, prelude);
                self.bind_scalar(scalar, value.type_id)
            } else {
                LoweredBinding::Location(self.lower_aggregate(value, prelude))
            };
        }
    }

    pub(super) fn lower_designator(&mut self, designator: &Expression) -> LoweredBinding {
        let types = &self.model.types;
        match &designator.kind {
            ExpressionKind::Variable(variable) => self.bindings[*variable].clone(),
            _ if let Some((multiset, index)) = self.model.match_element(designator) => {
                let entry = self.lower_entry_location(multiset, index, designator.span);
                LoweredBinding::Location(entry.add_offset(1))
            }
            ExpressionKind::Field { record, field }
                if let TypeKind::Record { fields } = &types[record.type_id].kind =>
            {
                LoweredBinding::Location(
                    self.lower_location(record)
                        .add_offset(fields[*field].offset),
                )
            }
            ExpressionKind::Index {
                array,
                index: value,
            } if let TypeKind::Array { index, element } = types[array.type_id].kind => {
                let array = self.lower_location(array);
                // Only an undefined index of such a type is out of range.
                let is_nullable = self.model.is_nullable(value.type_id);
                let span = if is_nullable {
                    value.span
                } else {
                    designator.span
                };
                let value = match &value.kind {
                    ExpressionKind::Convert(operand) => {
                        let scalar = self.lower_scalar(operand);
                        self.convert_value(scalar, operand, index, false)
                    }
                    _ => self.lower_scalar(value),
                };
                let failure = self.intern_violation(span);
                let offset = types.get_domain(index).compute_offset(value, failure);
                LoweredBinding::Location(array.add_index(offset, self.count_slots(element)))
            }
            _ => unreachable!("the type checker requires a designator"),
        }
    }

    /// Lowers a designator that is writable or an aggregate.
    pub(super) fn lower_location(&mut self, designator: &Expression) -> Location {
        match self.lower_designator(designator) {
            LoweredBinding::Location(location) => location,
            _ => unreachable!("only a read-only scalar has no location"),
        }
    }

    /// Returns the code of a scalar designator of `type_id` that is not a [`LoweredBinding::Value`].
    pub(super) fn load_code(&self, binding: LoweredBinding, type_id: TypeId) -> Expr {
        match binding {
            LoweredBinding::Code(code) => code,
            LoweredBinding::Location(location) => {
                Expr::load(location, self.model.types.get_domain(type_id).get_codes())
            }
            LoweredBinding::Value(_) => unreachable!("a value has no code"),
        }
    }

    /// Returns the location of a record or an array. That of a designator has unevaluated indexes;
    /// any other is a temporary.
    pub(super) fn lower_aggregate(
        &mut self,
        expression: &Expression,
        prelude: &mut Vec<Expr>,
    ) -> Location {
        if expression.is_designator() {
            return self.lower_location(expression);
        }
        self.copy_to_temporary(expression, prelude)
    }

    /// Evaluates a record or an array in `prelude`. It is copied if a write may precede its use.
    pub(super) fn capture_aggregate(
        &mut self,
        expression: &Expression,
        may_change: bool,
        capture: Capture,
        prelude: &mut Vec<Expr>,
    ) -> Location {
        if may_change {
            return self.copy_to_temporary(expression, prelude);
        }
        let location = self.lower_aggregate(expression, prelude);
        self.capture_location(location, capture, prelude)
    }

    fn copy_to_temporary(&mut self, expression: &Expression, prelude: &mut Vec<Expr>) -> Location {
        let temporary = self.allocate_locals(self.count_slots(expression.type_id));
        prelude.push(self.evaluate_into(&temporary, expression));
        temporary
    }

    /// Writes a record or an array to `temporary`, which `expression` does not read.
    pub(super) fn evaluate_into(&mut self, temporary: &Location, expression: &Expression) -> Expr {
        match &expression.kind {
            ExpressionKind::Call(call) => {
                self.lower_call(call, Some(temporary.clone()), expression.span)
            }
            ExpressionKind::Undefined => {
                undefine_slots(temporary.clone(), self.count_slots(expression.type_id))
            }
            ExpressionKind::Conditional(operands) => {
                let [condition, if_true, if_false] = &**operands;
                Expr::branch(
                    self.lower_scalar(condition),
                    self.evaluate_into(temporary, if_true),
                    self.evaluate_into(temporary, if_false),
                )
            }
            _ => copy_slots(
                temporary.clone(),
                self.lower_location(expression),
                self.count_slots(expression.type_id),
            ),
        }
    }
}
