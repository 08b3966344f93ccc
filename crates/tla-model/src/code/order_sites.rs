//! The uses of the operators whose results depend on the order or the names of model values.

use std::collections::HashSet;

use fleetcheck_tla::{Builtin, Expr, Span};

use super::nodes::{create_constant, list_operands};
use super::{BagOperator, Code, NodeKind, Register};
use crate::fault::grow_stack;
use crate::value::Store;

#[derive(Clone, Copy, PartialEq)]
pub enum OrderOperator {
    Choose,
    /// It skips the elements after the one that decides it.
    Quantifier,
    SetToSeq,
    ToString,
}

impl OrderOperator {
    pub fn from_builtin(builtin: Builtin) -> Option<Self> {
        match builtin {
            Builtin::SetToSeq => Some(Self::SetToSeq),
            Builtin::ToString => Some(Self::ToString),
            _ => None,
        }
    }
}

#[derive(Default)]
pub struct OrderSites {
    /// A register identifies each: that of a bound, or that of [`create_site_operand`].
    pub sites: Vec<(Register, OrderOperator, Span)>,
    /// Further sites cannot break a symmetry, and are not listed.
    pub is_closed: bool,
    /// The search visits every state of an orbit, so an error that one of them skips needs no site.
    pub ignores_skipped_errors: bool,
    /// See [`Specification::list_symmetric_operands`](fleetcheck_tla::Specification::list_symmetric_operands).
    pub symmetric_operands: HashSet<*const Expr>,
}

impl OrderSites {
    pub fn watches_skipped_errors(&self) -> bool {
        !self.is_closed && !self.ignores_skipped_errors
    }

    pub fn is_symmetric(&self, operand: &Expr) -> bool {
        self.symmetric_operands
            .contains(&std::ptr::from_ref(operand))
    }
}

/// Creates the additional last operand of a builtin that is a site.
pub fn create_site_operand(store: &mut Store, register: Register) -> Code {
    create_constant(store.create_integer(register as i32))
}

pub fn get_site_register(store: &Store, operand: &Code) -> Register {
    match operand.kind {
        NodeKind::Constant(value) if let Ok(register) = store.get_integer(value) => {
            register as Register
        }
        _ => unreachable!("the operand of a site is an integer constant"),
    }
}

/// How the operator of a fold changes its accumulator, by a value that does not depend on that.
#[derive(Clone, Copy, PartialEq)]
pub enum FoldStep {
    Identity,
    /// A commutative and associative operator.
    Builtin(Builtin),
    /// It adds to the counts of a bag.
    BagSum,
}

fn is_register(code: &Code, register: Register) -> bool {
    matches!(remove_scopes(code).kind, NodeKind::Local(it) if it == register)
}

/// Returns the step that `body` applies to `accumulator` any number of times, which does not depend on that.
pub fn find_fold_step(body: &Code, accumulator: Register) -> Option<FoldStep> {
    use Builtin::*;
    let is_independent = |code| !may_read_register(code, accumulator);
    let is_step = |left, right| is_register(left, accumulator) && is_independent(right);
    let find_step = |code, register| grow_stack(|| find_fold_step(code, register));
    match &remove_scopes(body).kind {
        _ if is_register(body, accumulator) => Some(FoldStep::Identity),
        NodeKind::Builtin(
            builtin @ (Add | Multiply | Union | Intersection | And | Or),
            operands,
        ) if let [left, right] = &operands[..] => {
            (is_step(left, right) || is_step(right, left)).then_some(FoldStep::Builtin(*builtin))
        }
        NodeKind::Bag(operator @ (BagOperator::Sum | BagOperator::Insertion), operands) => {
            let is_swapped = *operator == BagOperator::Sum && is_step(&operands[1], &operands[0]);
            (is_step(&operands[0], &operands[1]) || is_swapped).then_some(FoldStep::BagSum)
        }
        NodeKind::Builtin(If, operands) if is_independent(&operands[0]) => {
            match [1, 2].map(|index| find_step(&operands[index], accumulator)) {
                [Some(FoldStep::Identity), step] | [step, Some(FoldStep::Identity)] => step,
                [then, other] => then.filter(|_| then == other),
            }
        }
        // `FoldBag` repeats one step for each copy.
        NodeKind::HigherOrder(FoldLeft, registers, inner, operands)
            if is_step(&operands[0], &operands[1])
                && is_independent(inner)
                && !may_read_register(inner, registers[1]) =>
        {
            find_step(inner, registers[0])
        }
        _ => None,
    }
}

/// Whether a fold with the operator `body` has the same result for every order of its items: it ignores
/// `item`, has a [`FoldStep`], or selects an extremum.
pub fn is_commutative_fold(body: &Code, accumulator: Register, item: Register) -> bool {
    use Builtin::*;
    let is_accumulator = |code| is_register(code, accumulator);
    match &remove_scopes(body).kind {
        _ if find_fold_step(body, accumulator).is_some() => true,
        // A maximum or a minimum returns one of the two integers that it compares.
        NodeKind::Builtin(If, operands)
            if let NodeKind::Builtin(Less | LessEqual | Greater | GreaterEqual, compared) =
                &remove_scopes(&operands[0]).kind
                && let [Some(left), Some(right)] =
                    [&compared[..], &operands[1..]].map(|pair| {
                        let index = pair.iter().position(is_accumulator)?;
                        Some(&pair[1 - index])
                    })
                && is_same_term(left, right)
                && !may_read_register(left, accumulator) =>
        {
            true
        }
        _ => !may_read_register(body, item),
    }
}

/// Whether two expressions of one scope have equal values. It may miss that they do.
fn is_same_term(left: &Code, right: &Code) -> bool {
    let (left, right) = (remove_scopes(left), remove_scopes(right));
    match (&left.kind, &right.kind) {
        _ if std::ptr::eq(&**left, &**right) => true,
        (NodeKind::Constant(left), NodeKind::Constant(right)) => left == right,
        (NodeKind::Local(left), NodeKind::Local(right))
        | (NodeKind::Variable(left), NodeKind::Variable(right)) => left == right,
        (NodeKind::Builtin(left, left_operands), NodeKind::Builtin(right, right_operands)) => {
            left == right
                && left_operands.len() == right_operands.len()
                && (left_operands.iter().zip(right_operands))
                    .all(|(left, right)| grow_stack(|| is_same_term(left, right)))
        }
        _ => false,
    }
}

pub fn remove_scopes(mut code: &Code) -> &Code {
    while let NodeKind::Scope(_, body) | NodeKind::Deferred(_, body) = &code.kind {
        code = body;
    }
    code
}

pub fn may_read_register(code: &Code, register: Register) -> bool {
    fn visit(code: &Code, register: Register, visited: &mut rustc_hash::FxHashSet<usize>) -> bool {
        code.facts.least_register <= register
            && visited.insert(std::ptr::from_ref(&**code).addr())
            && match &code.kind {
                NodeKind::Local(other) => *other == register,
                NodeKind::Call(..) => true,
                kind => (list_operands(kind).into_iter())
                    .any(|operand| grow_stack(|| visit(operand, register, visited))),
            }
    }
    visit(code, register, &mut Default::default())
}
