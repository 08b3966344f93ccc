//! Functions that are called at run time.
//!
//! Such a function takes the code of each scalar value parameter, the address of every other
//! parameter, the address for a record or array result, and last that of the flag of a probe.

use fleetcheck_model::ir::{self, Base, Expr, Interval, Location};

use super::failures::Cause;
use super::properties::Probe;
use super::storage::LoweredBinding;
use super::{Lowerer, ROUTINE_BUDGET};
use crate::error::Result;
use crate::typed::{CoverId, FunctionId, Span, TypeId, VariableKind};

impl Lowerer<'_> {
    pub(super) fn create_call(
        &mut self,
        id: FunctionId,
        arguments: Vec<LoweredBinding>,
        result: Option<Location>,
        span: Span,
    ) -> Expr {
        let (function, types) = (&self.model.functions[id], &self.model.types);
        let limit = self.intern_failure(Cause::CallLimit, span);
        let take_address = |location, type_id: TypeId, is_mutable| match types[type_id].scalar_count
        {
            0 => Expr::constant(0),
            length => Expr::address(location, length, is_mutable),
        };
        let parameters = function
            .parameters
            .iter()
            .map(|&parameter| &self.model.variables[parameter]);
        let arguments = parameters
            .zip(arguments)
            .map(|(parameter, argument)| match argument {
                // `lower_argument` has checked the range, so the encoding cannot fail.
                LoweredBinding::Value(value) => types
                    .get_domain(parameter.type_id)
                    .encode_value(value, limit),
                LoweredBinding::Code(code) => code,
                LoweredBinding::Location(location) => take_address(
                    location,
                    parameter.type_id,
                    parameter.kind == VariableKind::ReferenceParameter,
                ),
            });
        let result = result
            .zip(function.return_type)
            .map(|(location, type_id)| take_address(location, type_id, true));
        let range = (function.return_type)
            .filter(|&type_id| types.is_scalar(type_id))
            .map_or(Interval::from_value(0), |type_id| {
                self.get_value_range(type_id)
            });
        let probe =
            (self.routine.probe.clone()).filter(|probe| function.covers.contains(&probe.cover));
        let (cover, flag) = probe
            .map(|probe| (probe.cover, Expr::address(probe.flag, 1, true)))
            .unzip();
        let (index, _) = self.called_functions.insert_full((id, cover));
        Expr::call(
            index,
            arguments.chain(result).chain(flag).collect(),
            range,
            limit,
        )
    }

    /// Lowers the functions that are called at run time, and those that they call.
    pub(super) fn lower_called_functions(&mut self) -> Result<Vec<ir::Function>> {
        let mut functions = Vec::new();
        while let Some(&(id, cover)) = self.called_functions.get_index(functions.len()) {
            let span = self.model.functions[id].span;
            let (parameter_count, body) = self.lower_routine(span, ROUTINE_BUDGET, |lowerer| {
                lowerer.lower_called_function(id, cover)
            })?;
            functions.push(ir::Function {
                parameter_count,
                body,
            });
        }
        Ok(functions)
    }

    /// Returns the number of parameters and the body.
    fn lower_called_function(
        &mut self,
        id: FunctionId,
        probed_cover: Option<CoverId>,
    ) -> (usize, Expr) {
        let (function, types) = (&self.model.functions[id], &self.model.types);
        let mut arguments = Vec::new();
        for &parameter in &function.parameters {
            let (parameter, local) = (&self.model.variables[parameter], self.allocate_locals(1));
            arguments.push(
                if parameter.kind == VariableKind::ValueParameter
                    && types.is_scalar(parameter.type_id)
                {
                    LoweredBinding::Code(
                        self.load_code(LoweredBinding::Location(local), parameter.type_id),
                    )
                } else {
                    LoweredBinding::Location(Location::new(Base::Reference(local.offset), 0))
                },
            );
        }
        let aggregate = function
            .return_type
            .filter(|&type_id| !types.is_scalar(type_id));
        let result =
            aggregate.map(|_| Location::new(Base::Reference(self.allocate_locals(1).offset), 0));
        self.routine.probe = probed_cover.map(|cover| Probe {
            cover,
            flag: Location::new(Base::Reference(self.allocate_locals(1).offset), 0),
        });
        (
            self.routine.local_count,
            self.lower_function(id, arguments, result),
        )
    }
}
