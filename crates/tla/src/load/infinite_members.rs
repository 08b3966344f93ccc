//! Expands a quantifier over a set literal with an infinite member, as in `\A type \in {Nat, Int} : x \in type`.
//! Such a literal has no value, but each member can stand where the bound variable does.

use crate::limits::{EXPANSION_LIMIT, grow_stack};
use crate::rewrite::{has_free_locals, substitute_locals};
use crate::{Binder, Builtin, Definition, Expr, ExprKind, Level, Pattern, Specification};

/// Returns the body of the constant that `node` names, or else `node`.
fn resolve_constant<'a>(node: &'a Expr, definitions: &'a [Definition]) -> &'a Expr {
    match &node.kind {
        ExprKind::Call(id, arguments) if arguments.is_empty() => &definitions[*id].body,
        _ => node,
    }
}

fn expand_quantifier(node: &Expr, definitions: &[Definition]) -> Option<ExprKind> {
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
        && crate::levels::assign_level(&mut literal.clone(), definitions) == Level::Constant;
    let instances =
        (members.iter()).map(|it| substitute_locals(body, &[*local], std::slice::from_ref(it)));
    let junction = if *binder == Binder::Forall { And } else { Or };
    is_expanded.then(|| ExprKind::Builtin(junction, instances.collect()))
}

pub fn expand_infinite_members(specification: &mut Specification) {
    fn visit_node(node: &mut Expr, definitions: &[Definition]) {
        grow_stack(|| node.visit_children_mut(|child| visit_node(child, definitions)));
        if let Some(kind) = expand_quantifier(node, definitions) {
            node.kind = kind;
        }
    }
    let definitions = specification.definitions.clone();
    let bodies = specification.definitions.iter_mut().map(|it| &mut it.body);
    let assumptions = specification
        .assumptions
        .iter_mut()
        .map(|it| &mut it.formula);
    (bodies.chain(assumptions)).for_each(|it| visit_node(it, &definitions));
}
