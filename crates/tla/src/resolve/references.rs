//! References to operators, members of instances and subexpressions.

use std::collections::HashMap;

use super::Resolver;
use super::expressions::resolve_expression;
use super::scope::{Binding, Scope, Target};
use crate::rewrite::{push_let_inward, substitute_locals};
use crate::syntax::ast::{Name, Segment, Syntax, SyntaxKind};
use crate::{Builtin, Diagnostic, Expr, ExprKind, LocalId, Pattern, Result, Span};

/// The arguments of the instances on the path to a definition, by parameter.
type InstanceArguments = HashMap<LocalId, Expr>;

/// Resolves a reference in a position that expects an operator of `arity`.
pub fn resolve_reference<'a>(
    resolver: &mut Resolver<'a>,
    scope: &mut Scope<'a>,
    segments: &'a [Segment],
    arity: usize,
    span: Span,
) -> Result<Expr> {
    if segments[0].name.text == "-+->" {
        return Ok(resolver.create_unsupported("`-+->`", span));
    }
    let mut binding = match segments[0].name.text.as_str() {
        "-" if arity == 1 => scope.get_binding(&Name {
            text: "-.".to_owned(),
            span,
        })?,
        _ => scope.get_binding(&segments[0].name)?,
    };
    let mut instance_arguments = InstanceArguments::new();
    let mut index = 0;
    while let Target::Instance(parameters, members) = &binding.target
        && index + 1 < segments.len()
    {
        let arguments = resolve_arguments(resolver, scope, &segments[index], &binding)?;
        instance_arguments.extend(parameters.iter().copied().zip(arguments));
        index += 1;
        binding = members.get_binding(&segments[index].name)?;
    }
    let Segment { name, arguments } = &segments[index];
    if arity > 0 {
        if binding.signature.len() != arity || !arguments.is_empty() {
            return Err(report_operator_expected(arity, span));
        }
        return expand_operator(resolver, &binding, &instance_arguments, span);
    }
    let arguments = resolve_arguments(resolver, scope, &segments[index], &binding)?;
    let mut expression = apply_binding(resolver, &binding, &instance_arguments, arguments, span)?;
    let selectors = &segments[index + 1..];
    if !selectors.is_empty() {
        let ExprKind::Call(id, arguments) = expression.kind else {
            return Ok(resolver.create_unsupported("a subexpression of a local definition", span));
        };
        let definition = &resolver.specification.definitions[id];
        expression = substitute_locals(&definition.body, &definition.parameters, &arguments);
    }
    for selector in selectors {
        let arguments = selector.arguments.iter();
        let arguments = arguments.map(|argument| resolve_expression(resolver, scope, argument));
        let arguments = arguments.collect::<Result<Vec<_>>>()?;
        let selected = select_subexpression(resolver, expression, &selector.name.text, &arguments);
        let feature = format!("this subexpression of `{}`", name.text);
        expression = selected.unwrap_or_else(|| resolver.create_unsupported(&feature, span));
    }
    Ok(expression)
}

/// Applies the definition with a name such as `Instance!Op`, from a configuration file.
pub fn resolve_qualified_name<'a>(
    resolver: &mut Resolver<'a>,
    scope: &Scope<'a>,
    name: &Name,
    arguments: Vec<Expr>,
) -> Result<Expr> {
    let binding = get_qualified_binding(scope, name)?;
    check_argument_count(name, &binding, arguments.len())?;
    apply_binding(resolver, &binding, &HashMap::new(), arguments, name.span)
}

pub fn get_qualified_binding<'a>(scope: &Scope<'a>, name: &Name) -> Result<Binding<'a>> {
    let mut path = name.text.split('!');
    let first = path.next().and_then(|text| scope.find_binding(text));
    let last = path.fold(first, |binding, text| match binding?.target {
        Target::Instance(parameters, members) if parameters.is_empty() => {
            members.find_binding(text)
        }
        _ => None,
    });
    last.map_or_else(|| scope.get_binding(name), Ok)
}

fn check_argument_count(name: &Name, binding: &Binding, count: usize) -> Result<()> {
    let expected_count = binding.signature.len();
    if count == expected_count {
        return Ok(());
    }
    let plural = if expected_count == 1 { "" } else { "s" };
    let name_text = &name.text;
    let message = format!("`{name_text}` takes {expected_count} argument{plural}, not {count}");
    Err(Diagnostic::invalid(name.span, message))
}

fn report_operator_expected(arity: usize, span: Span) -> Box<Diagnostic> {
    Diagnostic::invalid(span, format!("expected an operator of arity {arity}"))
}

fn resolve_arguments<'a>(
    resolver: &mut Resolver<'a>,
    scope: &mut Scope<'a>,
    segment: &'a Segment,
    binding: &Binding,
) -> Result<Vec<Expr>> {
    check_argument_count(&segment.name, binding, segment.arguments.len())?;
    (segment.arguments.iter().zip(&*binding.signature))
        .map(|(argument, &arity)| resolve_argument(resolver, scope, argument, arity))
        .collect()
}

/// Returns an `ExprKind::Lambda` if and only if `arity` is positive.
pub fn resolve_argument<'a>(
    resolver: &mut Resolver<'a>,
    scope: &mut Scope<'a>,
    syntax: &'a Syntax,
    arity: usize,
) -> Result<Expr> {
    match &syntax.kind {
        _ if arity == 0 => resolve_expression(resolver, scope, syntax),
        SyntaxKind::Reference(path) => resolve_reference(resolver, scope, path, arity, syntax.span),
        SyntaxKind::Lambda(names, body) if names.len() == arity => {
            let local_count = scope.locals.len();
            let parameters = (names.iter())
                .map(|name| resolver.declare_local(scope, name, &[]))
                .collect::<Result<_>>()?;
            let body = resolve_expression(resolver, scope, body)?;
            scope.locals.truncate(local_count);
            let kind = ExprKind::Lambda(parameters, body.into());
            Ok(Expr::new(kind, syntax.span))
        }
        _ => Err(report_operator_expected(arity, syntax.span)),
    }
}

/// Returns `LAMBDA a, b : Op(a, b)`, or just `Op` if it has no parameters.
fn expand_operator(
    resolver: &mut Resolver,
    binding: &Binding,
    instance_arguments: &InstanceArguments,
    span: Span,
) -> Result<Expr> {
    let parameters = Vec::from_iter(binding.signature.iter().map(|_| resolver.create_local("_")));
    let arguments = forward_parameters(resolver, &parameters, &binding.signature, span)?;
    let body = apply_binding(resolver, binding, instance_arguments, arguments, span)?;
    Ok(match parameters.is_empty() {
        true => body,
        false => Expr::new(ExprKind::Lambda(parameters, body.into()), span),
    })
}

/// Returns the arguments that pass `parameters` on to an operator with the same `signature`.
pub fn forward_parameters(
    resolver: &mut Resolver,
    parameters: &[LocalId],
    signature: &[usize],
    span: Span,
) -> Result<Vec<Expr>> {
    (parameters.iter().zip(signature))
        .map(|(&local, &arity)| {
            let binding = Binding::new(Target::Local(local), &vec![0; arity]);
            expand_operator(resolver, &binding, &HashMap::new(), span)
        })
        .collect()
}

pub fn apply_binding(
    resolver: &mut Resolver,
    binding: &Binding,
    instance_arguments: &InstanceArguments,
    arguments: Vec<Expr>,
    span: Span,
) -> Result<Expr> {
    let kind = match &binding.target {
        Target::Constant(value) => ExprKind::Constant(value.clone()),
        Target::Variable(variable) => ExprKind::Variable(*variable),
        Target::Local(local) => ExprKind::Local(*local, arguments),
        Target::Builtin(builtin) => ExprKind::Builtin(*builtin, arguments),
        Target::Definition(id, captures) => {
            let mut all_arguments = Vec::new();
            for (local, signature) in captures.iter() {
                let captured = Binding::new(Target::Local(*local), signature);
                all_arguments.push(match instance_arguments.get(local) {
                    Some(argument) => argument.clone(),
                    None => expand_operator(resolver, &captured, &HashMap::new(), span)?,
                });
            }
            all_arguments.extend(arguments);
            ExprKind::Call(*id, all_arguments)
        }
        Target::Instance(..) | Target::Module(..) => {
            let message = "an instance is not a value; select a definition with `!`";
            return Err(Diagnostic::invalid(span, message));
        }
    };
    Ok(Expr::new(kind, span))
}

fn select_subexpression(
    resolver: &Resolver,
    expression: Expr,
    selector: &str,
    arguments: &[Expr],
) -> Option<Expr> {
    if selector == ":" {
        return Some(expression);
    }
    if let Ok(position) = selector.parse::<usize>() {
        let Span { file, start, .. } = expression.span;
        let text = &resolver.specification.sources[file as usize].text[start as usize..];
        let is_bulleted = [r"/\", r"\/", "∧", "∨"]
            .iter()
            .any(|it| text.starts_with(it));
        return match expression.kind {
            // The parser flattens `a /\ b /\ c`, whose first operand is `a /\ b`.
            ExprKind::Builtin(Builtin::And | Builtin::Or, operands)
                if !is_bulleted && operands.len() > 2 =>
            {
                None
            }
            ExprKind::Builtin(Builtin::WeakFairness | Builtin::StrongFairness, _) => None,
            ExprKind::Builtin(_, operands) => operands.into_iter().nth(position.checked_sub(1)?),
            ExprKind::Call(id, operands) => {
                let index = resolver.origins[id].capture_count + position.checked_sub(1)?;
                operands.into_iter().nth(index)
            }
            ExprKind::Let(definitions, body) if position == 1 => {
                Some(push_let_inward(definitions, *body))
            }
            _ => None,
        };
    }
    if let ExprKind::Binder(_, bounds, body) = &expression.kind {
        let locals = bounds.iter().map(|bound| match bound.pattern {
            Pattern::Name(local) => Some(local),
            Pattern::Tuple(_) => None,
        });
        let locals: Vec<_> = locals.collect::<Option<_>>()?;
        if selector.is_empty() && locals.len() == arguments.len() {
            return Some(substitute_locals(body, &locals, arguments));
        }
    }
    let label = resolver.labels.get(&expression.span);
    if label.is_some_and(|label| label == selector) {
        return arguments.is_empty().then_some(expression);
    }
    match expression.kind {
        ExprKind::Let(definitions, body) => {
            let selected = select_subexpression(resolver, *body, selector, arguments)?;
            Some(push_let_inward(definitions, selected))
        }
        ExprKind::Builtin(_, operands) if !selector.is_empty() => (operands.into_iter())
            .find_map(|operand| select_subexpression(resolver, operand, selector, arguments)),
        _ => None,
    }
}
