//! The canonical order of ruleset instances and of the scalars of the state.

use fleetcheck_model::{Instance, Layout};

use super::{CoverId, Header, Property, Scalar, TypedModel, VariableKind};

/// Returns the number of values from `from` to `to`, saturating, or `None` if `step` is 0 or leads
/// away from `to`.
pub fn count_interval(from: i64, to: i64, step: i64) -> Option<u64> {
    let is_valid = step != 0 && (from == to || (from < to) == (step > 0));
    is_valid.then(|| (from.abs_diff(to) / step.unsigned_abs()).saturating_add(1))
}

impl Header {
    /// Returns the number of instances, saturating.
    pub fn count_instances(&self) -> u64 {
        let counts = self.parameters.iter().map(|parameter| parameter.count);
        counts.fold(1, u64::saturating_mul)
    }

    /// Returns the parameter values of each instance. The last parameter varies fastest.
    pub fn list_arguments(&self) -> impl Iterator<Item = Vec<i64>> {
        (0..self.count_instances()).map(|mut index| {
            let mut arguments = vec![0; self.parameters.len()];
            for (argument, parameter) in arguments.iter_mut().zip(&self.parameters).rev() {
                let distance = parameter
                    .step
                    .wrapping_mul((index % parameter.count) as i64);
                *argument = parameter.first.wrapping_add(distance);
                index /= parameter.count;
            }
            arguments
        })
    }
}

impl TypedModel {
    /// Lists the scalars of the state in canonical order.
    pub fn list_state_scalars(&self) -> Vec<Scalar> {
        self.variables
            .iter()
            .filter(|variable| matches!(variable.kind, VariableKind::Global { .. }))
            .flat_map(|variable| self.types.list_scalars(&variable.name, variable.type_id))
            .collect()
    }

    /// Assigns the scalars of the state to bits.
    pub fn create_layout(&self) -> Layout {
        let mut layout = Layout::default();
        for scalar in self.list_state_scalars() {
            layout.add_field(scalar.name, self.types.get_domain(scalar.type_id));
        }
        layout
    }

    /// Returns the declaration of `cover`, or `None` if it is a statement.
    pub fn find_cover_property(&self, cover: CoverId) -> Option<&Property> {
        let index = (self.cover_properties).binary_search_by_key(&cover, |entry| entry.0);
        index.ok().map(|index| &self.cover_properties[index].1)
    }

    /// Lists each `cover` statement once, and each `cover` declaration once per instance.
    pub fn list_cover_instances(&self) -> Vec<Instance> {
        let mut instances = Vec::new();
        for (id, cover) in self.covers.iter().enumerate() {
            match self.find_cover_property(id) {
                Some(Property { header, .. }) => instances.extend(
                    (header.list_arguments())
                        .map(|arguments| self.describe_instance(id, header, &arguments)),
                ),
                None => instances.push(Instance {
                    name: cover.name.clone(),
                    declaration: id as u32,
                    parameters: Vec::new(),
                    line: cover.span.line,
                }),
            }
        }
        instances
    }

    /// Describes an instance of `header`, which has index `declaration` among those of its kind.
    pub fn describe_instance(
        &self,
        declaration: usize,
        header: &Header,
        arguments: &[i64],
    ) -> Instance {
        let parameters = header
            .parameters
            .iter()
            .zip(arguments)
            .map(|(parameter, &value)| {
                let variable = &self.variables[parameter.variable];
                (
                    variable.name.clone(),
                    self.types.format_value(variable.type_id, value),
                )
            });
        Instance {
            name: header.name.clone(),
            declaration: declaration as u32,
            parameters: parameters.collect(),
            line: header.span.line,
        }
    }
}
