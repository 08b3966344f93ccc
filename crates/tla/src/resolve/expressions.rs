//! From syntax to resolved expressions.

use std::collections::HashSet;

use super::references::resolve_reference;
use super::scope::Scope;
use super::{Resolver, instances};
use crate::limits::{EXPANSION_LIMIT, grow_stack};
use crate::syntax::ast::{self, Name, Syntax, SyntaxKind, Unit};
use crate::{
    Binder, Bound, Builtin, Definition, Diagnostic, Expr, ExprKind, Level, LocalId, Pattern,
    Result, Symbol, Update, Value,
};

pub fn resolve_expression<'a>(
    resolver: &mut Resolver<'a>,
    scope: &mut Scope<'a>,
    syntax: &'a Syntax,
) -> Result<Expr> {
    let local_count = scope.locals.len();
    let result = grow_stack(|| resolve_syntax(resolver, scope, syntax));
    scope.locals.truncate(local_count);
    let mut expression = result?;
    if let ExprKind::Builtin(
        Builtin::Enabled | Builtin::WeakFairness | Builtin::StrongFairness,
        operands,
    ) = &mut expression.kind
        && expression.span == syntax.span
    {
        operands.extend(scope.instance.map(|it| Expr::create_index(it, syntax.span)));
    }
    Ok(expression)
}

fn resolve_list<'a>(
    resolver: &mut Resolver<'a>,
    scope: &mut Scope<'a>,
    list: &'a [Syntax],
) -> Result<Vec<Expr>> {
    (list.iter())
        .map(|syntax| resolve_expression(resolver, scope, syntax))
        .collect()
}

/// May leave the locals that `syntax` binds in `scope`.
fn resolve_syntax<'a>(
    resolver: &mut Resolver<'a>,
    scope: &mut Scope<'a>,
    syntax: &'a Syntax,
) -> Result<Expr> {
    let span = syntax.span;
    let kind = match &syntax.kind {
        SyntaxKind::Integer(value) => ExprKind::Constant(Value::Int(*value)),
        SyntaxKind::String(text) => resolver.create_string(text),
        SyntaxKind::Reference(path) => return resolve_reference(resolver, scope, path, 0, span),
        SyntaxKind::Unsupported(feature) => return Ok(resolver.create_unsupported(feature, span)),
        SyntaxKind::Builtin(builtin, operands) => {
            ExprKind::Builtin(*builtin, resolve_list(resolver, scope, operands)?)
        }
        SyntaxKind::Lambda(..) => {
            let message = "`LAMBDA` can only be the argument for an operator parameter";
            return Err(Diagnostic::invalid(span, message));
        }
        SyntaxKind::Label(name, body) => {
            let written = body.span;
            let mut body = resolve_expression(resolver, scope, body)?;
            // The expansion of `P!1` has a span in `P`, which must not gain this label.
            if body.span.file != span.file || !(span.start..span.end).contains(&body.span.start) {
                body.span = written;
            }
            resolver.labels.insert(body.span, name.text.clone());
            return Ok(body);
        }
        SyntaxKind::Let(units, body) => {
            let definitions = resolve_let_units(resolver, scope, units)?;
            let body = resolve_expression(resolver, scope, body)?;
            ExprKind::Let(definitions, body.into())
        }
        SyntaxKind::Case(arms, other) => {
            let mut resolve = |syntax| resolve_expression(resolver, scope, syntax);
            let arms = (arms.iter())
                .map(|(condition, value)| Ok((resolve(condition)?, resolve(value)?)))
                .collect::<Result<_>>()?;
            let other = other.as_deref().map(resolve).transpose()?;
            ExprKind::Case(arms, other.map(Box::new))
        }
        SyntaxKind::Binder(binder, bounds, body) => {
            let resolved_bounds = resolve_bounds(resolver, scope, bounds)?;
            if resolved_bounds.len() > 1 && matches!(binder, Binder::Choose | Binder::Filter) {
                return Err(Diagnostic::invalid(span, "only one name can be bound here"));
            }
            let body = resolve_expression(resolver, scope, body)?;
            ExprKind::Binder(*binder, resolved_bounds, body.into())
        }
        SyntaxKind::Record(fields) => ExprKind::Record(resolve_fields(resolver, scope, fields)?),
        SyntaxKind::RecordSet(fields) => {
            ExprKind::RecordSet(resolve_fields(resolver, scope, fields)?)
        }
        SyntaxKind::Except(function, updates) => {
            let function = resolve_expression(resolver, scope, function)?;
            let updates = updates.iter().map(|(path, value)| {
                let path = resolve_list(resolver, scope, path)?;
                let old_value = resolver.bind_local(scope, "@", &[]);
                let value = resolve_expression(resolver, scope, value)?;
                scope.locals.pop();
                Ok(Update {
                    path,
                    old_value,
                    value,
                })
            });
            ExprKind::Except(function.into(), updates.collect::<Result<_>>()?)
        }
    };
    Ok(Expr::new(kind, span))
}

fn resolve_bounds<'a>(
    resolver: &mut Resolver<'a>,
    scope: &mut Scope<'a>,
    bounds: &'a [ast::Bound],
) -> Result<Vec<Bound>> {
    let sets = (bounds.iter())
        .map(|bound| resolve_expression(resolver, scope, &bound.set))
        .collect::<Result<Vec<_>>>()?;
    let mut resolved = Vec::new();
    for (bound, set) in bounds.iter().zip(sets) {
        let locals = (bound.names.iter()).map(|name| resolver.declare_local(scope, name, &[]));
        let locals = locals.collect::<Result<Vec<_>>>()?;
        resolver.bound_variables.extend(&locals);
        let patterns = match bound.is_tuple {
            true => vec![Pattern::Tuple(locals)],
            false => locals.into_iter().map(Pattern::Name).collect(),
        };
        resolver.copied_node_count += (patterns.len() - 1) * set.count_nodes();
        if resolver.copied_node_count > EXPANSION_LIMIT {
            let feature = format!("repeating more than {EXPANSION_LIMIT} expressions in bounds");
            return Err(Diagnostic::unsupported(set.span, feature));
        }
        for pattern in patterns {
            let set = set.clone();
            resolved.push(Bound { pattern, set });
        }
    }
    Ok(resolved)
}

fn resolve_fields<'a>(
    resolver: &mut Resolver<'a>,
    scope: &mut Scope<'a>,
    fields: &'a [(Name, Syntax)],
) -> Result<Vec<(Symbol, Expr)>> {
    let mut names = HashSet::new();
    let fields = fields.iter().map(|(name, value)| {
        if !names.insert(&name.text) {
            let message = format!("the field `{}` occurs twice", name.text);
            return Err(Diagnostic::invalid(name.span, message));
        }
        let symbol = resolver.specification.symbols.declare_symbol(&name.text);
        Ok((symbol, resolve_expression(resolver, scope, value)?))
    });
    fields.collect()
}

/// Returns the parameters and the body of `definition`.
pub fn resolve_operator<'a>(
    resolver: &mut Resolver<'a>,
    scope: &mut Scope<'a>,
    definition: &'a ast::Definition,
) -> Result<(Vec<LocalId>, Expr)> {
    let local_count = scope.locals.len();
    let parameters = resolver.bind_parameters(scope, &definition.parameters)?;
    let body = resolve_expression(resolver, scope, &definition.body)?;
    scope.locals.truncate(local_count);
    Ok((parameters, body))
}

fn resolve_let_units<'a>(
    resolver: &mut Resolver<'a>,
    scope: &mut Scope<'a>,
    units: &'a [Unit],
) -> Result<Vec<(LocalId, Definition)>> {
    let mut definitions = Vec::new();
    let mut recursive = RecursiveDeclarations::default();
    for unit in units {
        match unit {
            Unit::Recursive(operators) => {
                for operator in operators {
                    let signature = operator.find_recursive_signature(units);
                    let local = resolver.declare_local(scope, &operator.name, &signature)?;
                    recursive.0.push((operator, local));
                }
            }
            Unit::Instance(instance) => {
                let binding = instances::resolve_instance(resolver, scope, instance)?;
                let name = instance
                    .name
                    .as_ref()
                    .expect("LET has only named instances");
                scope.check_undefined(name)?;
                scope.locals.push((name.text.clone(), binding));
            }
            Unit::Definition(definition) => {
                let name = &definition.name.text;
                let signature = definition.get_signature();
                let declared = recursive.take_declaration(definition)?;
                if declared.is_none() {
                    scope.check_undefined(&definition.name)?;
                }
                let early_local = match declared {
                    None if definition.is_function => Some(resolver.bind_local(scope, name, &[])),
                    _ => declared,
                };
                let (parameters, body) = resolve_operator(resolver, scope, definition)?;
                let local =
                    early_local.unwrap_or_else(|| resolver.bind_local(scope, name, &signature));
                let is_self = |it: &Expr| matches!(it.kind, ExprKind::Local(id, _) if id == local);
                let has_locals = body.contains_node(&|it| matches!(it.kind, ExprKind::Local(..)));
                let definition = Definition {
                    name: name.clone(),
                    span: definition.span,
                    parameters,
                    is_recursive: (declared.is_some() && has_locals)
                        || (definition.is_function && body.contains_node(&is_self)),
                    body,
                    level: Level::Constant,
                };
                definitions.push((local, definition));
            }
            _ => unreachable!("the parser allows no other unit in LET"),
        }
    }
    recursive.check_all_defined()?;
    Ok(definitions)
}

/// The operators that are declared `RECURSIVE` and not yet defined, each with its id.
#[derive(Default)]
pub struct RecursiveDeclarations<'a>(pub Vec<(&'a ast::Parameter, usize)>);

impl RecursiveDeclarations<'_> {
    pub fn take_declaration(&mut self, definition: &ast::Definition) -> Result<Option<usize>> {
        let name = &definition.name;
        let Some(index) = self.0.iter().position(|(it, _)| it.name.text == name.text) else {
            return Ok(None);
        };
        let (declaration, id) = self.0.remove(index);
        if definition.parameters.len() != declaration.arity {
            let message = format!("`{}` differs from its RECURSIVE declaration", name.text);
            return Err(Diagnostic::invalid(name.span, message));
        }
        Ok(Some(id))
    }

    pub fn check_all_defined(&self) -> Result<()> {
        self.0.first().map_or(Ok(()), |(operator, _)| {
            let name = &operator.name;
            let message = format!("`{}` is declared RECURSIVE but not defined", name.text);
            Err(Diagnostic::invalid(name.span, message))
        })
    }
}
