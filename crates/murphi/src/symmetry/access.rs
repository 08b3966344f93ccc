//! Abstract memory accesses, and whether those of two loop iterations commute.

use std::collections::BTreeMap;

use crate::typed::VariableId;

/// Numbers call frames and bindings in order of creation. Whatever has a lower serial than a loop
/// variable is shared by the iterations of that loop; whatever has a higher one is private.
pub(super) type Serial = usize;

/// What is statically known about a scalar value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Value {
    Constant(i64),
    /// The value of a quantifier variable.
    Quantified(Serial),
    Unknown,
}

/// A variable, or a part of one.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Location {
    pub variable: VariableId,
    /// The call frame that owns the variable; 0 for a global.
    pub frame: Serial,
    /// Array subscripts, and record field numbers as constants.
    pub path: Vec<Value>,
    /// The index in [`Walker::choices`](super::walker::Walker::choices) whose element contains it.
    pub choice: Option<usize>,
}

impl Location {
    pub fn extend_path(&self, steps: &[Value]) -> Self {
        Self {
            path: [&self.path, steps].concat(),
            ..self.clone()
        }
    }

    /// Whether one of the two may contain the other.
    pub fn may_overlap(&self, other: &Self) -> bool {
        let is_distinct = |steps| matches!(steps, (&Value::Constant(left), &Value::Constant(right)) if left != right);
        (self.variable, self.frame) == (other.variable, other.frame)
            && !self.path.iter().zip(&other.path).any(is_distinct)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Operation {
    Read,
    Assign(Value),
    Clear,
    Undefine,
    /// Adds a non-negative amount. The sum is monotonic, so a range error occurs in every order
    /// or in none.
    Increase,
    /// Subtracts a non-negative amount.
    Decrease,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Access {
    pub location: Location,
    pub operation: Operation,
}

impl Access {
    /// Whether the access modifies a variable that is older than `serial`.
    pub fn is_shared_write(&self, serial: Serial) -> bool {
        self.operation != Operation::Read && self.location.frame < serial
    }
}

/// Returns a variable on which two iterations of the loop with variable `serial` may not commute.
pub(super) fn find_conflict(accesses: &[Access], serial: Serial) -> Option<VariableId> {
    let mut groups = BTreeMap::<_, Vec<&Access>>::new();
    for access in accesses {
        let Location {
            variable, frame, ..
        } = access.location;
        if frame < serial {
            groups.entry((variable, frame)).or_default().push(access);
        }
    }
    groups.into_iter().find_map(|((variable, _), mut group)| {
        group.sort_unstable();
        group.dedup();
        let mut writes = group.iter().filter(|access| access.is_shared_write(serial));
        writes
            .any(|write| group.iter().any(|other| !can_commute(write, other, serial)))
            .then_some(variable)
    })
}

fn can_commute(first: &Access, second: &Access, serial: Serial) -> bool {
    let mut steps = first.location.path.iter().zip(&second.location.path);
    let is_disjoint = steps.any(|steps| match steps {
        (Value::Constant(left), Value::Constant(right)) => left != right,
        (&Value::Quantified(left), &Value::Quantified(right)) => left == serial && right == serial,
        _ => false,
    });
    let is_iteration_independent = match first.operation {
        Operation::Assign(Value::Unknown) => false,
        Operation::Assign(Value::Quantified(source)) => source < serial,
        _ => true,
    };
    is_disjoint || (first.operation == second.operation && is_iteration_independent)
}
