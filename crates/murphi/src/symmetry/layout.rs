//! Locates scalarsets in the state and in ruleset parameters.

use std::collections::{BTreeMap, BTreeSet};

use fleetcheck_model::{Coordinate, FieldValues, MultisetLayout, ScalarsetLayout};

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
    let members = BTreeSet::from_iter(types).into_iter();
    members
        .flat_map(|type_id| model.types.list_members(type_id))
        .map(|(type_id, _)| (type_id, get_size(model, type_id)))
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
    let mut layout = ScalarsetLayout {
        sizes: scalarsets.iter().map(|&id| get_size(model, id)).collect(),
        field_coordinates: (scalars.iter())
            .map(|scalar| list_field_coordinates(model, scalar, scalarsets))
            .collect(),
        field_values: (scalars.iter())
            .map(|scalar| describe_values(model, scalar.type_id, scalarsets))
            .collect(),
        multisets: Vec::new(),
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
    };
    // Any other multiset stays sorted when it moves as a whole, like an array.
    let can_be_reordered = |multiset: &MultisetLayout| {
        let outer_count = layout.field_coordinates[multiset.first_field].len();
        multiset.get_fields().any(|field| {
            layout.field_values[field] != FieldValues::None
                || layout.field_coordinates[field].len() > outer_count
        })
    };
    let multisets = model.list_state_multisets().into_iter();
    let multisets = multisets.map(|(first_field, entries)| MultisetLayout {
        first_field,
        entry_count: entries.count,
        entry_length: entries.length,
    });
    layout.multisets = multisets.filter(can_be_reordered).collect();
    layout
}

fn describe_values(model: &TypedModel, type_id: TypeId, scalarsets: &[TypeId]) -> FieldValues {
    if let Some(scalarset) = find_scalarset(scalarsets, type_id) {
        return FieldValues::Scalarset(scalarset);
    }
    let members = model.types.list_members(type_id).into_iter();
    let members = members.filter_map(|(member, values)| {
        Some((
            find_scalarset(scalarsets, member)?,
            values.start as usize + 1,
        ))
    });
    FieldValues::from_members(members.collect())
}

/// Returns the coordinate of `value`, if it belongs to one of `scalarsets`.
fn find_coordinate(
    model: &TypedModel,
    (type_id, value): (TypeId, i64),
    stride: usize,
    scalarsets: &[TypeId],
) -> Option<Coordinate> {
    let (member, value) = model.types.resolve_member(type_id, value);
    Some(Coordinate {
        scalarset: find_scalarset(scalarsets, member)?,
        value: value as usize,
        stride,
    })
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

fn list_field_coordinates(
    model: &TypedModel,
    scalar: &Scalar,
    scalarsets: &[TypeId],
) -> Vec<Coordinate> {
    let coordinates = scalar.subscripts.iter().filter_map(|subscript| {
        find_coordinate(
            model,
            (subscript.index_type, subscript.value),
            subscript.stride,
            scalarsets,
        )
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
        coordinates.extend(find_coordinate(
            model,
            (type_id, argument),
            stride,
            scalarsets,
        ));
        stride *= parameter.count as usize;
    }
    coordinates
}
