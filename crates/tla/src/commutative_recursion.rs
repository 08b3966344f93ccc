//! Recognizes the recursion that sums over a set, whose result does not depend on its `CHOOSE`:
//!
//! ```text
//! Sum(S) == IF S = {} THEN 0 ELSE LET x == CHOOSE y \in S : TRUE IN f[x] + Sum(S \ {x})
//! ```

use crate::{Binder, Builtin, Definition, Expr, ExprKind, LocalId, Pattern, Specification, Value};

pub struct CommutativeRecursion<'a> {
    pub choice: &'a Expr,
    /// The parameter from which `choice` selects.
    pub set: &'a Expr,
    /// The term and the recursive call.
    pub operands: &'a [Expr],
}

impl Specification {
    /// Lists each such operator or function, whose operator is `+`, `*` or `\cup`.
    pub fn list_commutative_recursions(&self) -> Vec<CommutativeRecursion<'_>> {
        let mut choices = Vec::new();
        for (id, definition) in self.definitions.iter().enumerate() {
            choices.extend(match_recursion(definition, &ExprKind::Call(id, Vec::new())));
            let mut pending = vec![&definition.body];
            while let Some(node) = pending.pop() {
                if let ExprKind::Let(definitions, _) = &node.kind {
                    choices.extend(definitions.iter().filter_map(|(id, definition)| {
                        match_recursion(definition, &ExprKind::Local(*id, Vec::new()))
                    }));
                }
                node.visit_children(|child| pending.push(child));
            }
        }
        choices
    }
}

fn is_local(node: &Expr, local: LocalId) -> bool {
    matches!(&node.kind, ExprKind::Local(id, arguments) if *id == local && arguments.is_empty())
}

fn get_operands(node: &Expr, expected: Builtin) -> Option<&[Expr]> {
    match &node.kind {
        ExprKind::Builtin(builtin, operands) if *builtin == expected => Some(operands),
        _ => None,
    }
}

fn is_empty_set(node: &Expr) -> bool {
    matches!(&node.kind, ExprKind::Constant(Value::Set(elements)) if elements.is_empty())
        || get_operands(node, Builtin::SetLiteral).is_some_and(<[_]>::is_empty)
}

/// Returns the arguments of `node` if it calls the operator, or applies the function, `reference`.
fn get_arguments<'a>(node: &'a Expr, reference: &ExprKind) -> Option<&'a [Expr]> {
    match (&node.kind, reference) {
        (ExprKind::Call(id, arguments), ExprKind::Call(expected, _))
        | (ExprKind::Local(id, arguments), ExprKind::Local(expected, _))
            if id == expected =>
        {
            Some(arguments)
        }
        (ExprKind::Builtin(Builtin::Apply, operands), _) if operands[0].kind == *reference => {
            Some(&operands[1..])
        }
        _ => None,
    }
}

/// `reference` names `definition`, without arguments.
fn match_recursion<'a>(
    definition: &'a Definition,
    reference: &ExprKind,
) -> Option<CommutativeRecursion<'a>> {
    let (parameters, body) = match (&definition.body.kind, &definition.parameters[..]) {
        (ExprKind::Binder(Binder::Function, bounds, body), []) if bounds.len() == 1 => {
            let Pattern::Name(parameter) = &bounds[0].pattern else {
                return None;
            };
            // Another domain may lack the remainder after one of the choices.
            get_operands(&bounds[0].set, Builtin::PowerSet)?;
            (std::slice::from_ref(parameter), &**body)
        }
        (_, parameters) => (parameters, &definition.body),
    };
    let [condition, _, step] = get_operands(body, Builtin::If)? else {
        return None;
    };
    let operands = get_operands(condition, Builtin::Equal).filter(|it| is_empty_set(&it[1]))?;
    let set = *parameters.iter().find(|&&it| is_local(&operands[0], it))?;
    let set_expression = &operands[0];
    let ExprKind::Let(definitions, combination) = &step.kind else {
        return None;
    };
    let [(element, Definition { body: choice, .. })] = &definitions[..] else {
        return None;
    };
    let is_choice = matches!(&choice.kind, ExprKind::Binder(Binder::Choose, bounds, test)
        if is_local(&bounds[0].set, set) && test.kind == ExprKind::Constant(Value::Bool(true)));
    let is_remainder = |node: &Expr| {
        get_operands(node, Builtin::Difference).is_some_and(|operands| {
            let removed = get_operands(&operands[1], Builtin::SetLiteral);
            is_local(&operands[0], set) && matches!(removed, Some([it]) if is_local(it, *element))
        })
    };
    let is_recursion = |node: &Expr| {
        get_arguments(node, reference).is_some_and(|arguments| {
            arguments.len() == parameters.len()
                && (arguments.iter().zip(parameters)).all(|(argument, &parameter)| {
                    match parameter == set {
                        true => is_remainder(argument),
                        false => is_local(argument, parameter),
                    }
                })
        })
    };
    let is_term = |node: &Expr| !node.contains_node(&|it| is_local(it, set));
    let ExprKind::Builtin(Builtin::Add | Builtin::Multiply | Builtin::Union, operands) =
        &combination.kind
    else {
        return None;
    };
    let is_sum = matches!(&operands[..], [left, right]
        if is_term(left) && is_recursion(right) || is_recursion(left) && is_term(right));
    (is_choice && is_sum).then_some(CommutativeRecursion {
        choice,
        set: set_expression,
        operands,
    })
}
