//! The members of unions, and conversion between the types that share some.

use std::ops::Range;

use super::{TypeId, TypeKind, TypedModel, Types};

/// The value of an undefined expression of a [nullable](TypedModel::is_nullable) type. It is one
/// below the lowest value, as the code of an undefined slot is.
pub const NULL_VALUE: i64 = -1;

impl Types {
    pub fn is_union(&self, type_id: TypeId) -> bool {
        matches!(self[type_id].kind, TypeKind::Union { .. })
    }

    /// Lists the members of a union, each with its values there. An enum or a scalarset is its own
    /// only member, and any other type has none.
    pub fn list_members(&self, type_id: TypeId) -> Vec<(TypeId, Range<i64>)> {
        let members = match &self[type_id].kind {
            TypeKind::Union { members } => members,
            TypeKind::Enum { .. } | TypeKind::Scalarset { .. } => std::slice::from_ref(&type_id),
            _ => &[],
        };
        let mut end = 0;
        let assign_values = |&member| {
            let start = end;
            end += self.get_bounds(member).map_or(0, |(_, high)| high + 1);
            (member, start..end)
        };
        members.iter().map(assign_values).collect()
    }

    pub fn has_scalarset_member(&self, type_id: TypeId) -> bool {
        (self.list_members(type_id).iter()).any(|&(member, _)| self.is_scalarset(member))
    }

    /// Returns the values that `member` has in `type_id`, if it is a member.
    pub fn find_member(&self, type_id: TypeId, member: TypeId) -> Option<Range<i64>> {
        let mut members = self.list_members(type_id).into_iter();
        members.find_map(|(other, values)| (other == member).then_some(values))
    }

    /// Returns the member of a union that contains `value`, and the value in that member. For any
    /// other type it returns the arguments.
    pub fn resolve_member(&self, type_id: TypeId, value: i64) -> (TypeId, i64) {
        let mut members = self.list_members(type_id).into_iter();
        let member = members.find(|(_, values)| values.contains(&value));
        member.map_or((type_id, value), |(member, values)| {
            (member, value - values.start)
        })
    }

    /// Returns `value` of type `source` as a value of `target`, unless that lacks its member.
    pub fn convert_value(&self, value: i64, source: TypeId, target: TypeId) -> Option<i64> {
        let (member, value) = self.resolve_member(source, value);
        Some(self.find_member(target, member)?.start + value)
    }
}

impl TypedModel {
    /// Whether undefined is an ordinary value of `type_id`, namely [`NULL_VALUE`].
    pub fn is_nullable(&self, type_id: TypeId) -> bool {
        self.has_cmurphi_semantics
            && (self.types.is_scalarset(type_id) || self.types.is_union(type_id))
    }
}
