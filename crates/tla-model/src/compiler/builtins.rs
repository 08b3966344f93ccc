//! Compiles the operators of the language.

use fleetcheck_tla::{Builtin, Expr, ExprKind, Result};
use itertools::Itertools;

use super::Compiler;
use super::environment::{CompilationContext, CompiledBinding, Entries, Environment, Operator};
use super::operators::{compile_domain, find_recursive_bounds};
use super::subscripts::{create_changed, create_possible_change, create_unchanged};
use crate::code::nodes::{create_builtin, create_node, finish_node, remove_caches};
use crate::code::order_sites::{OrderOperator, create_site_operand, is_commutative_fold};
use crate::code::{Code, Facts, NodeKind};

pub(super) fn compile_builtin<'a>(
    compiler: &mut Compiler<'a>,
    builtin: Builtin,
    operands: &'a [Expr],
    environment: &Environment<'a>,
    context: CompilationContext,
) -> Result<NodeKind> {
    if let Builtin::SelectSeq | Builtin::SortSeq | Builtin::FoldLeft = builtin {
        let (operator, others) = match builtin {
            Builtin::FoldLeft => (&operands[0], &operands[1..]),
            _ => (&operands[1], &operands[..1]),
        };
        let operator = Operator::from_argument(operator, environment);
        let registers = operator
            .parameters
            .iter()
            .map(|_| compiler.add_register())
            .collect_vec();
        let bindings = (operator.parameters.iter().zip(&registers)).map(|(&local, &register)| {
            (
                local,
                CompiledBinding::Value(create_node(NodeKind::Local(register))),
            )
        });
        let inner = environment.add_scope(Entries::Bindings(bindings.collect()));
        let body = compiler.compile_expression(operator.body, &inner, context)?;
        let mut others = compiler.compile_list(others, environment, context)?;
        if builtin == Builtin::FoldLeft
            && let NodeKind::Builtin(Builtin::SetToSeq, operands) = &remove_caches(&others[1]).kind
            && let [set, _site] = &operands[..]
            && is_commutative_fold(&body, registers[0], registers[1])
        {
            let kind = NodeKind::Builtin(Builtin::SetToSeq, vec![set.clone()]);
            others[1] = finish_node(&mut compiler.routines, kind, usize::MAX, Facts::CONSTANT);
        }
        return Ok(NodeKind::HigherOrder(builtin, registers, body, others));
    }
    let operator = OrderOperator::from_builtin(builtin).filter(|_| {
        !compiler
            .specification
            .is_order_independent(operands[0].span)
            && !compiler.order_sites.is_symmetric(&operands[0])
    });
    let recursion = (compiler.commutative_recursions.iter())
        .find(|it| std::ptr::eq(it.operands, operands) && builtin != Builtin::Union);
    let summed_set = recursion
        .map(|it| it.set)
        .filter(|_| compiler.order_sites.watches_skipped_errors());
    let mut operands = compiler.compile_list(operands, environment, context)?;
    if let Some(set) = summed_set {
        operands.push(compiler.compile_expression(set, environment, context)?);
    }
    if let Some(operator) = operator {
        let register = compiler.add_register();
        if compiler.add_order_site(operator, register) {
            operands.push(create_site_operand(&mut compiler.store, register));
        }
    }
    Ok(match builtin {
        Builtin::Tuple => NodeKind::Record(compiler.store.get_index_set(operands.len()), operands),
        Builtin::Product => {
            NodeKind::Product(compiler.store.get_index_set(operands.len()), operands)
        }
        _ => NodeKind::Builtin(builtin, operands),
    })
}

/// Compiles the builtins that are not functions of the values of their operands.
pub(super) fn compile_action_builtin<'a>(
    compiler: &mut Compiler<'a>,
    expression: &'a Expr,
    environment: &Environment<'a>,
    context: CompilationContext,
) -> Result<Option<Code>> {
    use Builtin::*;
    let ExprKind::Builtin(builtin, operands) = &expression.kind else {
        return Ok(None);
    };
    let primed = CompilationContext {
        is_primed: true,
        ..context
    };
    let (specification, last_step_id) = (compiler.specification, compiler.last_step_id);
    compiler.last_step_id += 2 * usize::from(*builtin == Compose);
    let recursive_bounds = (*builtin == Domain)
        .then(|| find_recursive_bounds(compiler, &operands[0], environment))
        .flatten();
    let mut compile =
        |index: usize, context| compiler.compile_expression(&operands[index], environment, context);
    Ok(Some(match builtin {
        Prime | Unchanged | Enabled | Compose | ActionOrStutter | ActionAndChange
            if context.is_primed =>
        {
            compiler.create_unsupported(expression, "an action or ENABLED under a prime")
        }
        Prime => compile(
            0,
            CompilationContext {
                is_prime_operand: true,
                ..primed
            },
        )?,
        Unchanged => {
            let (old, new) = (compile(0, context)?, compile(0, primed)?);
            create_unchanged(&mut compiler.store, &old, &new, Some(expression.span))
        }
        Enabled => {
            let context = get_enabled_context(context, operands);
            let action = match &operands[0].kind {
                // No further conjunct can constrain the variables that the action leaves unassigned.
                ExprKind::Builtin(ActionAndChange, parts) => {
                    let [action, old, new] = compile_step(compiler, parts, environment, context)?;
                    let change = create_possible_change(&mut compiler.store, &old, &new);
                    create_builtin(And, [action, create_test(change)])
                }
                _ => compile(0, context)?,
            };
            create_builtin(Enabled, [action])
        }
        MappedVariable
            if context.is_primed
                && let Some(variable) =
                    specification.find_unmapped_variable(operands, context.instance) =>
        {
            create_node(NodeKind::Primed(variable))
        }
        MappedVariable => compile(0, context)?,
        Compose if specification.has_unmapped_variables(context.instance) => {
            compiler.create_unsupported(expression, Builtin::MAPPED_COMPOSITION)
        }
        Compose => {
            let mut compile_operand = |index: usize| -> Result<Code> {
                let step_id = (last_step_id + 1 + index) << CompilationContext::DEPTH_BITS;
                let (context, first_register) = (
                    CompilationContext { step_id, ..context },
                    compiler.routines.register_count,
                );
                let code = compiler.compile_expression(&operands[index], environment, context)?;
                // A later conjunct may run the operand again, on another step.
                let registers = (first_register..compiler.routines.register_count).collect();
                Ok(create_node(NodeKind::Scope(registers, code)))
            };
            create_builtin(Compose, [compile_operand(0)?, compile_operand(1)?])
        }
        ActionOrStutter => {
            let [action, old, new] = compile_step(compiler, operands, environment, context)?;
            let subscript = create_unchanged(&mut compiler.store, &old, &new, None);
            // A subscript that cannot be compared is an error only if the action is false.
            let is_stuttering = create_node(NodeKind::Attempt(subscript.clone()));
            create_builtin(Or, [is_stuttering, action, subscript])
        }
        ActionAndChange => {
            let [action, old, new] = compile_step(compiler, operands, environment, context)?;
            let change = create_changed(&mut compiler.store, &old, &new);
            create_builtin(And, [action, create_test(change)])
        }
        // The items of a recursive function may use its domain.
        Domain if let Some((bounds, function)) = recursive_bounds => {
            let mut sets: Vec<_> = compile_domain(compiler, &function, |compiler| {
                let sets = bounds.iter().map(|it| &it.set);
                (sets.map(|set| compiler.compile_expression(set, &function.environment, context)))
                    .try_collect()
            })?;
            match sets.len() {
                1 => sets.remove(0),
                count => create_node(NodeKind::Product(compiler.store.get_index_set(count), sets)),
            }
        }
        Always | Eventually | LeadsTo | WeakFairness | StrongFairness => {
            compiler.create_unsupported(expression, "a temporal formula inside an expression")
        }
        Unsupported => match &operands[0].kind {
            ExprKind::Constant(fleetcheck_tla::Value::String(feature)) => {
                compiler.create_unsupported(expression, feature.as_str())
            }
            _ => unreachable!("the operand names the feature"),
        },
        _ => return Ok(None),
    }))
}

/// Compiles the `operands` of `[A]_v` or `<<A>>_v` to `A`, `v` and `v'`.
fn compile_step<'a>(
    compiler: &mut Compiler<'a>,
    operands: &'a [Expr],
    environment: &Environment<'a>,
    context: CompilationContext,
) -> Result<[Code; 3]> {
    let primed = CompilationContext {
        is_primed: true,
        ..context
    };
    Ok([
        compiler.compile_expression(&operands[0], environment, context)?,
        compiler.compile_expression(&operands[1], environment, context)?,
        compiler.compile_expression(&operands[1], environment, primed)?,
    ])
}

/// Negates `condition` twice, which keeps it one test, and not assignments and branches of an action.
pub(super) fn create_test(condition: Code) -> Code {
    create_builtin(Builtin::Not, [create_builtin(Builtin::Not, [condition])])
}

/// Operands of `ENABLED` at one depth share their code, since their evaluations never overlap.
fn get_enabled_context(context: CompilationContext, operands: &[Expr]) -> CompilationContext {
    CompilationContext {
        step_id: context.step_id + 1,
        instance: operands.get(1).map(Expr::get_index),
        ..context
    }
}
