//! Types and their scalars.

use std::ops::Index;

use fleetcheck_model::ir;

/// Index into [`Types`]. A scalarset is identified by its `TypeId`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct TypeId(pub usize);

impl TypeId {
    pub const BOOLEAN: Self = Self(0);
    pub const INTEGER: Self = Self(1);
}

#[derive(Clone, Debug)]
pub struct Type {
    /// The first name that a `type` declaration gave to it.
    pub name: Option<String>,
    pub kind: TypeKind,
    /// 1 for a scalar type.
    pub scalar_count: usize,
    /// It is a multiset or contains one.
    pub has_multiset: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum TypeKind {
    Boolean,
    /// Any `i64`: the type of literals, arithmetic and `i := a to b` variables. Never declared.
    Integer,
    /// Inclusive bounds with `0 <= high - low < i64::MAX`.
    Range {
        low: i64,
        high: i64,
    },
    Enum {
        members: Vec<String>,
    },
    Scalarset {
        size: i64,
    },
    Record {
        fields: Vec<RecordField>,
    },
    Array {
        index: TypeId,
        element: TypeId,
    },
    /// Distinct enums and named scalarsets, whose values are numbered consecutively.
    Union {
        members: Vec<TypeId>,
    },
    /// One *entry* per value of the range `index`, which starts at 0. An entry is a scalar of type
    /// `flag`, which is defined if the entry is occupied, followed by an `element` without multisets.
    Multiset {
        index: TypeId,
        flag: TypeId,
        element: TypeId,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RecordField {
    pub name: String,
    pub type_id: TypeId,
    /// Number of scalars before this field in its record.
    pub offset: usize,
}

/// One scalar within a variable.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Scalar {
    /// Source-level path, such as `workers[Process_1].phase`.
    pub name: String,
    pub type_id: TypeId,
    /// The array subscripts in the path, outermost first.
    pub subscripts: Vec<Subscript>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Subscript {
    pub index_type: TypeId,
    pub value: i64,
    /// Number of scalars in one element of the array.
    pub stride: usize,
}

/// All types of a model.
#[derive(Clone, Debug)]
pub struct Types(pub Vec<Type>);

impl Default for Types {
    fn default() -> Self {
        let create_type = |kind| Type {
            name: None,
            kind,
            scalar_count: 1,
            has_multiset: false,
        };
        Self(
            [TypeKind::Boolean, TypeKind::Integer]
                .map(create_type)
                .into(),
        )
    }
}

impl Index<TypeId> for Types {
    type Output = Type;

    fn index(&self, type_id: TypeId) -> &Type {
        &self.0[type_id.0]
    }
}

impl Types {
    /// Returns the inclusive bounds of a scalar type, or `None` for an aggregate.
    pub fn get_bounds(&self, type_id: TypeId) -> Option<(i64, i64)> {
        match &self[type_id].kind {
            TypeKind::Boolean => Some((0, 1)),
            TypeKind::Integer => Some((i64::MIN, i64::MAX)),
            TypeKind::Range { low, high } => Some((*low, *high)),
            TypeKind::Enum { members } => Some((0, members.len() as i64 - 1)),
            TypeKind::Scalarset { size } => Some((0, size - 1)),
            TypeKind::Union { .. } => Some((0, self.list_members(type_id).last()?.1.end - 1)),
            TypeKind::Record { .. } | TypeKind::Array { .. } | TypeKind::Multiset { .. } => None,
        }
    }

    /// Returns the values of a declared scalar type, which excludes [`TypeId::INTEGER`].
    pub fn get_domain(&self, type_id: TypeId) -> ir::Domain {
        let domain = self
            .get_bounds(type_id)
            .and_then(|(low, high)| ir::Domain::new(low, high));
        domain.expect("the type checker bounds every declared scalar type")
    }

    pub fn is_scalar(&self, type_id: TypeId) -> bool {
        self.get_bounds(type_id).is_some()
    }

    pub fn is_integer(&self, type_id: TypeId) -> bool {
        matches!(
            self[type_id].kind,
            TypeKind::Integer | TypeKind::Range { .. }
        )
    }

    pub fn is_scalarset(&self, type_id: TypeId) -> bool {
        matches!(self[type_id].kind, TypeKind::Scalarset { .. })
    }

    /// Formats a value of a scalar type. A value of scalarset `T` is `T_0`, `T_1` and so on.
    pub fn format_value(&self, type_id: TypeId, value: i64) -> String {
        match (&self[type_id].kind, &self[type_id].name) {
            (TypeKind::Boolean, _) => (value != 0).to_string(),
            (TypeKind::Enum { members }, _) => members[value as usize].clone(),
            (TypeKind::Scalarset { .. }, Some(name)) => format!("{name}_{value}"),
            (TypeKind::Union { .. }, _) => {
                let (member, value) = self.resolve_member(type_id, value);
                self.format_value(member, value)
            }
            _ => value.to_string(),
        }
    }

    /// Lists the scalars of a variable called `name`: record fields in declaration order and
    /// array elements by ascending index. Entry 0 of multiset `m` is `m{0}?`, its flag, and `m{0}`.
    pub fn list_scalars(&self, name: &str, type_id: TypeId) -> Vec<Scalar> {
        let mut scalars = Vec::with_capacity(self[type_id].scalar_count);
        let mut stack = vec![Scalar {
            name: name.to_owned(),
            type_id,
            subscripts: Vec::new(),
        }];
        while let Some(parent) = stack.pop() {
            match &self[parent.type_id].kind {
                _ if self[parent.type_id].scalar_count == 0 => {}
                TypeKind::Record { fields } => {
                    stack.extend(fields.iter().rev().map(|field| Scalar {
                        name: format!("{}.{}", parent.name, field.name),
                        type_id: field.type_id,
                        subscripts: parent.subscripts.clone(),
                    }));
                }
                &TypeKind::Array { index, element } => {
                    let (low, high) = self.get_bounds(index).expect("an index type is scalar");
                    stack.extend((low..=high).rev().map(|value| {
                        let subscript = Subscript {
                            index_type: index,
                            value,
                            stride: self[element].scalar_count,
                        };
                        Scalar {
                            name: format!("{}[{}]", parent.name, self.format_value(index, value)),
                            type_id: element,
                            subscripts: [&parent.subscripts[..], &[subscript]].concat(),
                        }
                    }));
                }
                &TypeKind::Multiset { flag, element, .. } => {
                    for entry in (0..self.get_entries(parent.type_id).count).rev() {
                        stack.extend([(element, ""), (flag, "?")].map(|(type_id, suffix)| {
                            Scalar {
                                name: format!("{}{{{entry}}}{suffix}", parent.name),
                                type_id,
                                subscripts: parent.subscripts.clone(),
                            }
                        }));
                    }
                }
                _ => scalars.push(parent),
            }
        }
        scalars
    }
}
