//! Operations on the entries of multisets.

use fleetcheck_model::ir::{Expr, Interval, Location, Operator};

use super::Lowerer;
use super::constructors::{attach_prelude, compare_constant};
use super::loops::LoopKind;
use super::storage::{Capture, LoweredBinding};
use super::summary::Summary;
use crate::typed::{Domain, Entries, Expression, Quantifier, Span, VariableId};

/// The size of the test of one entry, in syntax nodes.
const ENTRY_TEST_SIZE: usize = 3;

/// Returns whether `entry` is occupied.
pub fn test_flag(entry: Location) -> Expr {
    compare_constant(Operator::NotEqual, &Expr::load(entry, Interval::BOOLEAN), 0)
}

/// Returns the distance of `location` from its base.
fn compute_distance(location: Location) -> Expr {
    let offset = Expr::constant(location.offset as i64);
    location.indexes.into_iter().fold(offset, |sum, index| {
        let stride = Expr::constant(index.stride as i64);
        Expr::binary(
            Operator::Add,
            sum,
            Expr::binary(Operator::Multiply, index.value, stride),
        )
    })
}

/// Returns whether two locations within one variable are equal. `captured` has no unevaluated index.
fn compare_locations(location: Location, captured: Location) -> Expr {
    if location == captured {
        return Expr::boolean(true);
    }
    Expr::binary(
        Operator::Equal,
        compute_distance(location),
        compute_distance(captured),
    )
}

impl Lowerer<'_> {
    /// Returns the location and the dimensions of the multiset over which `index` ranges.
    fn get_source(&self, index: VariableId) -> (Location, Entries) {
        let source = self.model.index_sources[&index];
        let LoweredBinding::Location(location) = &self.bindings[source] else {
            unreachable!("a multiset has a location")
        };
        (
            location.clone(),
            self.model
                .types
                .get_entries(self.model.variables[source].type_id),
        )
    }

    fn get_position(&self, index: VariableId) -> Expr {
        let LoweredBinding::Value(position) = &self.bindings[index] else {
            unreachable!("an index variable has a value")
        };
        position.clone()
    }

    fn locate_entry(&self, index: VariableId) -> Location {
        let (multiset, entries) = self.get_source(index);
        multiset.add_index(self.get_position(index), entries.length)
    }

    pub(super) fn test_occupancy(&self, index: VariableId) -> Expr {
        test_flag(self.locate_entry(index))
    }

    pub(super) fn compare_entries(&self, left: VariableId, right: VariableId) -> Expr {
        compare_locations(self.locate_entry(left), self.locate_entry(right))
    }

    /// Returns the entry of the element `multiset[index]`. Its last index makes the checks.
    pub(super) fn lower_entry_location(
        &mut self,
        multiset: &Expression,
        index: VariableId,
        span: Span,
    ) -> Location {
        let location = self.lower_location(multiset);
        let (source, entries) = self.get_source(index);
        let is_valid = Expr::all([
            compare_locations(location, source.clone()),
            self.test_occupancy(index),
        ]);
        let check = Expr::branch(
            is_valid,
            Expr::skip(),
            Expr::fail(self.intern_violation(span)),
        );
        source.add_index(
            Expr::sequence([check, self.get_position(index)]),
            entries.length,
        )
    }

    /// Lowers a loop over the occupied entries of a multiset.
    pub(super) fn lower_selection(
        &mut self,
        kind: LoopKind,
        quantifier: &Quantifier,
        body: Summary,
        lower_body: impl Fn(&mut Self) -> Expr,
    ) -> Expr {
        let mut prelude = Vec::new();
        let capture = if body.has_writes || kind == LoopKind::For {
            Capture::Store
        } else {
            Capture::Substitute
        };
        self.bind_source(quantifier, capture, &mut prelude);
        let value =
            self.lower_quantifier(kind, quantifier, body.size + ENTRY_TEST_SIZE, |lowerer| {
                let is_occupied = lowerer.test_occupancy(quantifier.variable);
                Expr::branch(is_occupied, lower_body(lowerer), Expr::skip())
            });
        attach_prelude(prelude, value)
    }

    fn bind_source(
        &mut self,
        quantifier: &Quantifier,
        mut capture: Capture,
        prelude: &mut Vec<Expr>,
    ) {
        let Domain::Multiset(source) = &quantifier.domain else {
            unreachable!("the quantifier ranges over a multiset")
        };
        if self
            .summaries
            .summarize_expression(&source.value)
            .has_writes
        {
            capture = Capture::Store;
        }
        self.bind_aliases(std::slice::from_ref(source), capture, prelude);
    }

    pub(super) fn lower_add(
        &mut self,
        value: &Expression,
        selection: &Quantifier,
        span: Span,
    ) -> Expr {
        let multiset = selection.domain.list_bounds()[0];
        let entries = self.model.types.get_entries(multiset.type_id);
        let mut statements = Vec::new();
        let source = match self.model.types.is_scalar(entries.element) {
            true => {
                let scalar = self.store_scalar(value, &mut statements);
                self.bind_scalar(scalar, value.type_id)
            }
            false => {
                let may_change = self.summaries.summarize_expression(multiset).has_writes;
                LoweredBinding::Location(self.capture_aggregate(
                    value,
                    may_change,
                    Capture::Store,
                    &mut statements,
                ))
            }
        };
        self.bind_source(selection, Capture::Store, &mut statements);
        let position = self.allocate_locals(1);
        let has_free_entry =
            self.lower_quantifier(LoopKind::Exists, selection, ENTRY_TEST_SIZE, |lowerer| {
                let select =
                    Expr::store(position.clone(), lowerer.get_position(selection.variable));
                let is_free = !lowerer.test_occupancy(selection.variable);
                Expr::all([is_free, Expr::sequence([select, Expr::boolean(true)])])
            });
        let overflow = Expr::fail(self.intern_violation(span));
        let position = Expr::load(position, Interval::new(0, entries.count as i64 - 1));
        let entry = self
            .get_source(selection.variable)
            .0
            .add_index(position, entries.length);
        statements.extend([
            Expr::branch(has_free_entry, Expr::skip(), overflow),
            self.write_source(
                entry.clone().add_offset(1),
                entries.element,
                source,
                value,
                value.span,
            ),
            Expr::store(entry, Expr::constant(1)),
        ]);
        Expr::sequence(statements)
    }

    pub(super) fn lower_remove(&mut self, element: &Expression) -> Expr {
        let (multiset, index) = self
            .model
            .match_element(element)
            .expect("the operand is an element");
        let entry = self.lower_entry_location(multiset, index, element.span);
        Expr::undefine(entry, 1 + self.count_slots(element.type_id))
    }
}
