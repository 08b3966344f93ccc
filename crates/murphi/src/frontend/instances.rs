//! Finds the instances of a declaration by the values of its parameters.

use std::sync::Arc;

use fleetcheck_frontend::{Declaration, Parameter, Value};

/// The instances of one declaration, in source order.
pub(super) struct Instances {
    pub first_index: usize,
    pub arguments: Vec<Arc<[Value]>>,
}

pub(super) fn get_domain(parameter: &Parameter) -> &[Value] {
    parameter.domain.as_deref().unwrap_or_default()
}

pub(super) fn list_instances(declarations: &[Declaration]) -> Vec<Instances> {
    let mut next_index = 0;
    let describe_declaration = |declaration: &Declaration| {
        let domains = declaration.parameters.iter().map(get_domain);
        let count = domains
            .clone()
            .fold(1, |count: usize, domain| count.saturating_mul(domain.len()));
        let describe_offset = |offset: usize| {
            let values = domains.clone().scan(count, |stride, domain| {
                *stride /= domain.len();
                Some(domain[offset / *stride % domain.len()].clone())
            });
            values.collect()
        };
        next_index += count;
        Instances {
            first_index: next_index - count,
            arguments: (0..count).map(describe_offset).collect(),
        }
    };
    declarations.iter().map(describe_declaration).collect()
}

/// Lists the offsets, among the instances of `declaration`, that agree with `selection`.
pub(super) fn select_offsets(declaration: &Declaration, selection: &[Option<usize>]) -> Vec<usize> {
    let mut offsets = vec![0];
    for (position, parameter) in declaration.parameters.iter().enumerate() {
        let size = get_domain(parameter).len();
        match selection.get(position).copied().flatten() {
            Some(index) => offsets
                .iter_mut()
                .for_each(|offset| *offset = *offset * size + index),
            None => {
                offsets = (offsets
                    .iter()
                    .flat_map(|offset| offset * size..(offset + 1) * size))
                .collect()
            }
        }
    }
    offsets
}
