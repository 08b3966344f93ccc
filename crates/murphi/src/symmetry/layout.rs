//! Locates scalarsets in the state and in ruleset parameters.

use std::collections::BTreeMap;

use fleetcheck_model::{Coordinate, ScalarsetLayout};

use crate::TypedModel;
use crate::typed::{Header, Scalar, TypeId, TypeKind};

/// Returns the size of each scalarset with several values that indexes or fills a state scalar.
pub(super) fn list_state_scalarsets(model: &TypedModel) -> BTreeMap<TypeId, usize> {
    let scalars = model.list_state_scalars();
    let types = scalars.iter().flat_map(|scalar| {
        let index_types = scalar
            .subscripts
            .iter()
            .map(|subscript| subscript.index_type);
        index_types.chain([scalar.type_id])
    });
    types
        .map(|type_id| (type_id, get_size(model, type_id)))
        .filter(|&(_, size)| size > 1)
        .collect()
}

/// Describes where `scalarsets` occur. The layout numbers them in the given order.
pub fn describe_scalarsets(model: &TypedModel, scalarsets: &[TypeId]) -> ScalarsetLayout {
    let scalars = model.list_state_scalars();
    let headers = model.rules.iter().map(|rule| &rule.header);
    let list_instance_coordinates = |header: &Header| -> Vec<_> {
        (header.list_arguments())
            .map(|arguments| list_rule_coordinates(model, header, &arguments, scalarsets))
            .collect()
    };
    ScalarsetLayout {
        sizes: scalarsets.iter().map(|&id| get_size(model, id)).collect(),
        field_coordinates: (scalars.iter())
            .map(|scalar| list_field_coordinates(scalar, scalarsets))
            .collect(),
        field_scalarsets: (scalars.iter())
            .map(|scalar| find_scalarset(scalarsets, scalar.type_id))
            .collect(),
        rule_coordinates: headers.flat_map(list_instance_coordinates).collect(),
        cover_coordinates: (0..model.covers.len())
            .flat_map(|cover| match model.find_cover_property(cover) {
                Some(property) => list_instance_coordinates(&property.header),
                None => vec![Vec::new()],
            })
            .collect(),
        query_coordinates: (model.leadsto.iter())
            .flat_map(|leadsto| list_instance_coordinates(&leadsto.goal.header))
            .collect(),
    }
}

/// Returns 0 for a type that is not a scalarset.
fn get_size(model: &TypedModel, type_id: TypeId) -> usize {
    match model.types[type_id].kind {
        TypeKind::Scalarset { size } => size as usize,
        _ => 0,
    }
}

fn find_scalarset(scalarsets: &[TypeId], type_id: TypeId) -> Option<usize> {
    scalarsets.iter().position(|&id| id == type_id)
}

fn list_field_coordinates(scalar: &Scalar, scalarsets: &[TypeId]) -> Vec<Coordinate> {
    let coordinates = scalar.subscripts.iter().filter_map(|subscript| {
        Some(Coordinate {
            scalarset: find_scalarset(scalarsets, subscript.index_type)?,
            value: subscript.value as usize,
            stride: subscript.stride,
        })
    });
    coordinates.collect()
}

fn list_rule_coordinates(
    model: &TypedModel,
    header: &Header,
    arguments: &[i64],
    scalarsets: &[TypeId],
) -> Vec<Coordinate> {
    let mut coordinates = Vec::new();
    let mut stride = 1;
    for (parameter, &argument) in header.parameters.iter().zip(arguments).rev() {
        let type_id = model.variables[parameter.variable].type_id;
        if let Some(scalarset) = find_scalarset(scalarsets, type_id) {
            coordinates.push(Coordinate {
                scalarset,
                value: argument as usize,
                stride,
            });
        }
        stride *= parameter.count as usize;
    }
    coordinates
}
