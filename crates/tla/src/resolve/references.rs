//! References to operators, members of instances and subexpressions.

use std::collections::HashMap;

use super::Resolver;
use super::expressions::resolve_expression;
use super::scope::{Captures, Scope, ScopeEntry, Target};
use super::subexpressions::{Selection, select_subexpression};
use crate::rewrite::substitute_locals;
use crate::syntax::ast::{Name, Segment, Syntax, SyntaxKind};
use crate::{Builtin, Definition, Diagnostic, Expr, ExprKind, LocalId, Result, Span};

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
    // As an operator argument, `Instance!Op` takes the parameters of `Instance` before those of `Op`.
    let (mut index, mut instance_parameters) = (0, Vec::new());
    while let Target::Instance(parameters, members) = &binding.target
        && index + 1 < segments.len()
    {
        let arguments = if arity > 0 && segments[index].arguments.is_empty() {
            let locals = create_parameters(resolver, &binding);
            instance_parameters.extend(&locals);
            if binding.signature.iter().any(|&it| it > 0) {
                return Err(report_operator_expected(arity, span));
            }
            forward_parameters(resolver, &locals, &binding.signature, span)?
        } else {
            resolve_arguments(resolver, scope, &segments[index], &binding)?
        };
        instance_arguments.extend(parameters.iter().copied().zip(arguments));
        index += 1;
        binding = members.get_binding(&segments[index].name)?;
    }
    let Segment { name, arguments } = &segments[index];
    if arity > 0 {
        if instance_parameters.len() + binding.signature.len() != arity || !arguments.is_empty() {
            return Err(report_operator_expected(arity, span));
        }
        let mut body = expand_operator(resolver, &binding, &instance_arguments, span)?;
        if let ExprKind::Lambda(parameters, inner) = body.kind {
            instance_parameters.extend(parameters);
            body = *inner;
        }
        if let ExprKind::Builtin(Builtin::Enabled, operands) = &mut body.kind {
            operands.extend(scope.instance.map(|it| Expr::create_index(it, span)));
        }
        return Ok(Expr::new(
            ExprKind::Lambda(instance_parameters, body.into()),
            span,
        ));
    }
    let arguments = resolve_arguments(resolver, scope, &segments[index], &binding)?;
    let expression = apply_binding(resolver, &binding, &instance_arguments, arguments, span)?;
    let selectors = &segments[index + 1..];
    if selectors.is_empty() {
        return Ok(expression);
    }
    let ExprKind::Call(id, mut call_arguments) = expression.kind else {
        return Ok(resolver.create_unsupported("a subexpression of a local definition", span));
    };
    let Definition {
        mut parameters,
        body,
        span: definition_span,
        ..
    } = resolver.specification.definitions[id].clone();
    let mut selection = Some(Selection {
        expression: body,
        definitions: Vec::new(),
        is_inside_label: false,
    });
    for selector in selectors {
        let mut arguments = Vec::new();
        for argument in &selector.arguments {
            call_arguments.push(resolve_expression(resolver, scope, argument)?);
            let local = resolver.create_local("_");
            parameters.push(local);
            arguments.push(Expr::new(ExprKind::Local(local, Vec::new()), argument.span));
        }
        selection = selection
            .and_then(|it| select_subexpression(resolver, it, &selector.name.text, &arguments));
    }
    let Some(Selection {
        mut expression,
        definitions,
        ..
    }) = selection
    else {
        let feature = format!("this subexpression of `{}`", name.text);
        return Ok(resolver.create_unsupported(&feature, span));
    };
    if !definitions.is_empty() {
        let span = expression.span;
        expression = Expr::new(ExprKind::Let(definitions, expression.into()), span);
    }
    let (specification, instance) = (&*resolver.specification, resolver.origins[id].instance);
    let active = Vec::from_iter(specification.list_enclosing_instances(scope.instance));
    if (specification.list_enclosing_instances(instance))
        .all(|it| active.contains(&it) || !specification.instances[it].has_mapped_variables)
    {
        return Ok(substitute_locals(&expression, &parameters, &call_arguments));
    }
    // Only a call enters an instance, so the subexpression becomes one of its definitions.
    let (id, _) = resolver.declare_definition(name, &Captures::default(), &[])?;
    resolver.origins[id].instance = instance;
    resolver.specification.definitions[id].span = definition_span;
    resolver.set_body(id, parameters, expression);
    Ok(Expr::new(ExprKind::Call(id, call_arguments), span))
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

pub fn get_qualified_binding<'a>(scope: &Scope<'a>, name: &Name) -> Result<ScopeEntry<'a>> {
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

fn check_argument_count(name: &Name, binding: &ScopeEntry, count: usize) -> Result<()> {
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
    binding: &ScopeEntry,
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

fn create_parameters(resolver: &mut Resolver, binding: &ScopeEntry) -> Vec<LocalId> {
    Vec::from_iter(binding.signature.iter().map(|_| resolver.create_local("_")))
}

/// Returns `LAMBDA a, b : Op(a, b)`, or just `Op` if it has no parameters.
pub fn expand_operator(
    resolver: &mut Resolver,
    binding: &ScopeEntry,
    instance_arguments: &InstanceArguments,
    span: Span,
) -> Result<Expr> {
    let parameters = create_parameters(resolver, binding);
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
            let binding = ScopeEntry::new(Target::Local(local), &vec![0; arity]);
            expand_operator(resolver, &binding, &HashMap::new(), span)
        })
        .collect()
}

pub fn apply_binding(
    resolver: &mut Resolver,
    binding: &ScopeEntry,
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
                let captured = ScopeEntry::new(Target::Local(*local), signature);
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
