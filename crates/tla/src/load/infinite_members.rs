//! Expands a quantifier over a set literal with an infinite member, as in `\A type \in {Nat, Int} : x \in type`.
//! Such a literal has no value, but each member can stand where the bound variable does.

use fleetcheck_model::CancellationToken;

use crate::limits::{EXPANSION_LIMIT, grow_stack};
use crate::rewrite::{has_free_locals, substitute_locals};
use crate::{
    Binder, Builtin, Definition, Expr, ExprKind, Interpreter, Level, Pattern, Specification,
};

/// Returns the body of the constant that `node` names, or else `node`.
fn resolve_constant<'a>(node: &'a Expr, definitions: &'a [Definition]) -> &'a Expr {
    match &node.kind {
        ExprKind::Call(id, arguments) if arguments.is_empty() => &definitions[*id].body,
        _ => node,
    }
}

/// Whether `member`, or a set from which an infinite one is built, has an error. The expansion could skip that.
fn has_error(member: &Expr, definitions: &[Definition], interpreter: &Interpreter) -> bool {
    use Builtin::{FunctionSet, Int, Nat, PowerSet, Product, SeqSet, StringSet, Union};
    match &resolve_constant(member, definitions).kind {
        ExprKind::Builtin(
            Nat | Int | StringSet | SeqSet | PowerSet | FunctionSet | Product | Union,
            operands,
        ) => (operands.iter()).any(|it| has_error(it, definitions, interpreter)),
        _ => interpreter.evaluate(member, &[], None, None).is_err(),
    }
}

fn expand_quantifier(
    node: &Expr,
    definitions: &[Definition],
    interpreter: &Interpreter,
) -> Option<ExprKind> {
    use Builtin::{And, Int, Nat, Or, SeqSet, SetLiteral, StringSet};
    let ExprKind::Binder(binder @ (Binder::Forall | Binder::Exists), bounds, body) = &node.kind
    else {
        return None;
    };
    let [bound] = &bounds[..] else {
        return None;
    };
    let literal = resolve_constant(&bound.set, definitions);
    let (Pattern::Name(local), ExprKind::Builtin(SetLiteral, members)) =
        (&bound.pattern, &literal.kind)
    else {
        return None;
    };
    let is_infinite = |member| {
        let member = resolve_constant(member, definitions);
        matches!(
            member.kind,
            ExprKind::Builtin(Nat | Int | StringSet | SeqSet, _)
        )
    };
    // The body may prime the bound variable, which must not reach a variable in a member.
    let is_expanded = members.iter().any(is_infinite)
        && members.len() * body.count_nodes() <= EXPANSION_LIMIT
        && !has_free_locals(literal)
        && crate::levels::assign_level(&mut literal.clone(), definitions) == Level::Constant
        && !(members.iter()).any(|it| has_error(it, definitions, interpreter));
    let instances =
        (members.iter()).map(|it| substitute_locals(body, &[*local], std::slice::from_ref(it)));
    let junction = if *binder == Binder::Forall { And } else { Or };
    is_expanded.then(|| ExprKind::Builtin(junction, instances.collect()))
}

pub fn expand_infinite_members(specification: &mut Specification, stop: &CancellationToken) {
    fn visit_node(node: &mut Expr, definitions: &[Definition], interpreter: &Interpreter) {
        grow_stack(|| node.visit_children_mut(|child| visit_node(child, definitions, interpreter)));
        if let Some(kind) = expand_quantifier(node, definitions, interpreter) {
            node.kind = kind;
        }
    }
    let original = specification.clone();
    let interpreter = Interpreter::with_cancellation_token(&original, stop.clone());
    let bodies = specification.definitions.iter_mut().map(|it| &mut it.body);
    let assumptions = specification
        .assumptions
        .iter_mut()
        .map(|it| &mut it.formula);
    (bodies.chain(assumptions)).for_each(|it| visit_node(it, &original.definitions, &interpreter));
}
