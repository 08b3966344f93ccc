//! Compiles references to operators: by inlining them or, if they are recursive, as calls.

use std::cell::RefCell;
use std::slice;

use fleetcheck_tla::{
    Binder, Bound, Builtin, DefinitionId, Diagnostic, Expr, ExprKind, Level, Result,
    is_builtin_source,
};
use itertools::Itertools;
use rustc_hash::{FxHashMap, FxHashSet};

use super::Compiler;
use super::environment::{
    CompilationContext, CompiledBinding, DeferredExpressions, Entries, Environment, Operator,
};
use super::usages::Usage;
use crate::code::nodes::{
    create_cached, create_constant, create_node, finish_node, may_be_infinite,
};
use crate::code::{BagOperator, Code, Facts, Function, NodeKind, Register};
use crate::fault::grow_stack;
use crate::value::Value;

/// Recursive operators whose compilation may be in progress at once.
const MAX_SPECIALIZATION_DEPTH: usize = 64;

/// After this many expressions, operators that expand to more than the given size are called.
const INLINING_BUDGET: usize = 100_000;
const LARGE_OPERATOR_SIZE: usize = 300;
/// The same for an operator that may prime a parameter, whose call is refused if it does.
const PRIMING_INLINING_BUDGET: usize = 1_000_000;

/// The identities of an operator and of its operator arguments, and whether each of its other
/// arguments has primes and is passed by name.
type Signature = (Vec<(usize, usize)>, Vec<ArgumentKind>, CompilationContext);

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct ArgumentKind {
    has_primes: bool,
    is_passed_by_name: bool,
    is_action: bool,
}

#[derive(Default)]
pub struct OperatorTable<'a> {
    definitions: std::rc::Rc<RefCell<DeferredExpressions>>,
    functions: FxHashMap<Signature, usize>,
    /// By function. The operators keep their identities valid.
    specializations: Vec<(Facts, Vec<Operator<'a>>)>,
    depth: usize,
    large_definitions: FxHashSet<DefinitionId>,
    /// The identities of the recursive functions whose domains are being compiled.
    active_domains: Vec<(usize, usize)>,
}

impl OperatorTable<'_> {
    fn is_compiling_domain(&self, function: &Operator) -> bool {
        self.active_domains.contains(&function.get_identity())
    }
}

/// Runs `compile` on the bounds of the recursive `function`. A reference to `function` within them
/// becomes a call, because it cannot be inlined.
pub(super) fn compile_domain<'a, T>(
    compiler: &mut Compiler<'a>,
    function: &Operator,
    compile: impl FnOnce(&mut Compiler<'a>) -> T,
) -> T {
    compiler
        .operators
        .active_domains
        .push(function.get_identity());
    let result = compile(compiler);
    compiler.operators.active_domains.pop();
    result
}

pub(super) fn compile_reference<'a>(
    compiler: &mut Compiler<'a>,
    expression: &'a Expr,
    environment: &Environment<'a>,
    context: CompilationContext,
) -> Result<Code> {
    let definitions = compiler.operators.definitions.clone();
    let (operator, arguments, scope) = match &expression.kind {
        ExprKind::Call(definition, arguments) => {
            let definition = &compiler.specification.definitions[*definition];
            (
                Operator::from_definition(definition, Environment::default()),
                arguments,
                None,
            )
        }
        ExprKind::Local(local, arguments) => match environment.find_binding(*local) {
            CompiledBinding::Parameter(_, origin) if origin.is_primed != context.is_primed => {
                return Ok(compiler.create_unsupported(
                    expression,
                    "a prime on @ or on a parameter of a recursive operator",
                ));
            }
            CompiledBinding::Parameter(code, origin)
                if code.facts.has_primes
                    && origin.instance != context.instance
                    && compiler
                        .specification
                        .has_unmapped_variables(context.instance) =>
            {
                return Ok(compiler.create_unsupported(
                    expression,
                    "ENABLED of a parameter of a recursive operator in an instance that substitutes variables",
                ));
            }
            CompiledBinding::Value(code) | CompiledBinding::Parameter(code, _) => return Ok(code),
            CompiledBinding::Operator(operator, scope) => (operator, arguments, scope),
        },
        _ => unreachable!("the expression is a reference"),
    };
    let arguments = arguments
        .iter()
        .map(|argument| Operator::from_argument(argument, environment));
    let first_count = compiler.node_count;
    let code = if operator.is_recursive
        || is_call_preferred(compiler, expression, environment, context)?
    {
        compile_call(compiler, operator, arguments.collect(), context)?
    } else if operator.parameters.is_empty() {
        let deferred = scope
            .as_ref()
            .map_or(&*definitions, |scope| &scope.deferred);
        compile_deferred(compiler, &operator, deferred, context)?
    } else {
        let inner = operator.bind_arguments(arguments);
        let code = match find_bag_operator(compiler, operator.body) {
            Some(kind) => compile_bag_operator(compiler, kind, &operator, &inner, context)?,
            None => compiler.compile_scope(operator.body, &inner, context)?,
        };
        if let ExprKind::Call(definition, _) = expression.kind
            && compiler.node_count - first_count > LARGE_OPERATOR_SIZE
        {
            compiler.operators.large_definitions.insert(definition);
        }
        code
    };
    Ok(match expression.kind {
        ExprKind::Call(definition, _) if is_action(&code) && !context.is_primed => {
            create_node(NodeKind::Action(definition, code))
        }
        ExprKind::Call(_, ref arguments)
            if arguments.is_empty()
                && code.facts.is_constant()
                && !matches!(code.kind, NodeKind::Constant(_)) =>
        {
            let routines = &mut compiler.routines;
            routines.definition_cells.insert(routines.cell_count);
            create_cached(routines, code)
        }
        _ => code,
    })
}

/// Returns the built-in operator whose definition is `body`. A name would not tell, because it can be overridden.
fn find_bag_operator(compiler: &Compiler, body: &Expr) -> Option<BagOperator> {
    let source = &compiler.specification.sources[body.span.file as usize];
    let prefix =
        is_builtin_source(source).then(|| source.text.get(..body.span.start as usize))??;
    match prefix.trim_end().rsplit('\n').next()? {
        "A (+) B ==" => Some(BagOperator::Sum),
        "A (-) B ==" => Some(BagOperator::Difference),
        "BagAdd(B, x) ==" => Some(BagOperator::Insertion),
        "BagCardinality(B) ==" => Some(BagOperator::Cardinality),
        _ => None,
    }
}

/// Like [`Compiler::compile_scope`] of the body of `operator`, whose arguments `environment` binds.
fn compile_bag_operator<'a>(
    compiler: &mut Compiler<'a>,
    kind: BagOperator,
    operator: &Operator<'a>,
    environment: &Environment<'a>,
    context: CompilationContext,
) -> Result<Code> {
    let first_register = compiler.routines.register_count;
    let definition = compiler.compile_expression(operator.body, environment, context)?;
    let mut operands = Vec::new();
    // The parameters of enclosing instances come first.
    let arity = if kind == BagOperator::Cardinality {
        1
    } else {
        2
    };
    for &parameter in &operator.parameters[operator.parameters.len() - arity..] {
        operands.push(match environment.find_binding(parameter) {
            CompiledBinding::Operator(argument, Some(scope)) => {
                compile_deferred(compiler, &argument, &scope.deferred, context)?
            }
            _ => unreachable!("an argument is deferred in the scope of its call"),
        });
    }
    operands.push(definition);
    let node = NodeKind::Bag(kind, operands);
    let node = finish_node(
        &mut compiler.routines,
        node,
        first_register,
        Facts::CONSTANT,
    );
    Ok(create_node(NodeKind::Scope(
        environment.list_registers(),
        node,
    )))
}

/// Returns the bounds of `function` and its operator, if it names a recursive function definition.
pub(super) fn find_recursive_bounds<'a>(
    compiler: &Compiler<'a>,
    function: &Expr,
    environment: &Environment<'a>,
) -> Option<(&'a [Bound], Operator<'a>)> {
    let operator = match &function.kind {
        ExprKind::Call(id, arguments) if arguments.is_empty() => Operator::from_definition(
            &compiler.specification.definitions[*id],
            Environment::default(),
        ),
        ExprKind::Local(local, arguments)
            if arguments.is_empty()
                && let CompiledBinding::Operator(operator, _) =
                    environment.find_binding(*local) =>
        {
            operator
        }
        _ => return None,
    };
    match &operator.body.kind {
        _ if !operator.is_recursive => {
            find_recursive_bounds(compiler, operator.body, &operator.environment)
        }
        ExprKind::Binder(Binder::Function, bounds, _)
            if compiler.specification.is_function_definition(operator.body)
                && !compiler.operators.is_compiling_domain(&operator) =>
        {
            Some((bounds, operator))
        }
        _ => None,
    }
}

/// Whether a reference to an operator that is not recursive should be a call, which keeps the
/// expansion of a large specification from growing exponentially.
fn is_call_preferred<'a>(
    compiler: &mut Compiler<'a>,
    expression: &'a Expr,
    environment: &Environment<'a>,
    context: CompilationContext,
) -> Result<bool> {
    let ExprKind::Call(definition, arguments) = &expression.kind else {
        return Ok(false);
    };
    let parameters = &compiler.specification.definitions[*definition].parameters;
    if compiler.node_count < INLINING_BUDGET
        || compiler.node_count < PRIMING_INLINING_BUDGET
            && parameters
                .iter()
                .any(|&it| compiler.usages.get_usage(it).is_primed)
        || !compiler.operators.large_definitions.contains(definition)
        || compiler.specification.definitions[*definition].level > Level::State
        || arguments
            .iter()
            .any(|argument| matches!(argument.kind, ExprKind::Lambda(..)))
        || expands_to_variable(compiler, expression, environment)
    {
        return Ok(false);
    }
    let arguments = compiler.compile_list(arguments, environment, context)?;
    Ok(arguments.iter().all(|argument| {
        !may_be_infinite(argument) && (context.is_primed || !argument.facts.has_primes)
    }))
}

/// Whether `expression` is a variable or a tuple with one after inlining. A prime or `UNCHANGED` may
/// assign that variable, which is impossible through a call.
fn expands_to_variable<'a>(
    compiler: &Compiler<'a>,
    expression: &'a Expr,
    environment: &Environment<'a>,
) -> bool {
    let test_part = |part, inner: &_| grow_stack(|| expands_to_variable(compiler, part, inner));
    let (operator, arguments) = match &expression.kind {
        ExprKind::Variable(_) | ExprKind::Builtin(Builtin::MappedVariable, _) => return true,
        ExprKind::Builtin(Builtin::Prime | Builtin::Tuple, operands) => {
            return operands.iter().any(|it| test_part(it, environment));
        }
        ExprKind::Let(definitions, body) => {
            return test_part(
                body,
                &environment.add_scope(Entries::Definitions(definitions)),
            );
        }
        ExprKind::Call(id, arguments) => {
            let definition = &compiler.specification.definitions[*id];
            (
                Operator::from_definition(definition, Environment::default()),
                arguments,
            )
        }
        ExprKind::Local(local, arguments)
            if let CompiledBinding::Operator(operator, _) = environment.find_binding(*local) =>
        {
            (operator, arguments)
        }
        _ => return false,
    };
    let arguments = (arguments.iter()).map(|it| Operator::from_argument(it, environment));
    !operator.is_recursive && test_part(operator.body, &operator.bind_arguments(arguments))
}

/// Whether `code` may be an action. Other values with primes keep their form.
fn is_action(code: &Code) -> bool {
    code.facts.has_primes
        && !may_be_infinite(code)
        && !matches!(code.kind, NodeKind::Primed(_) | NodeKind::Local(_))
}

fn compile_deferred<'a>(
    compiler: &mut Compiler<'a>,
    operator: &Operator<'a>,
    deferred: &RefCell<DeferredExpressions>,
    context: CompilationContext,
) -> Result<Code> {
    let key = (operator.get_identity().0, context);
    if let Some(code) = deferred.borrow().codes.get(&key) {
        return Ok(code.clone());
    }
    let mut code = compiler.compile_expression(operator.body, &operator.environment, context)?;
    if !matches!(
        code.kind,
        NodeKind::Constant(_)
            | NodeKind::Local(_)
            | NodeKind::Variable(_)
            | NodeKind::Primed(_)
            | NodeKind::Cached(..)
            | NodeKind::Deferred(..)
    ) {
        let register = compiler.add_register();
        deferred.borrow_mut().registers.push(register);
        code = create_node(NodeKind::Deferred(register, code));
    }
    deferred.borrow_mut().codes.insert(key, code.clone());
    Ok(code)
}

/// A recursive function definition becomes a function whose items are calls.
fn compile_call<'a>(
    compiler: &mut Compiler<'a>,
    operator: Operator<'a>,
    arguments: Vec<Operator<'a>>,
    context: CompilationContext,
) -> Result<Code> {
    let first_register = compiler.routines.register_count;
    if let (ExprKind::Binder(Binder::Function, bounds, body), []) =
        (&operator.body.kind, operator.parameters)
        && !compiler.operators.is_compiling_domain(&operator)
    {
        let (function, facts) = specialize_function(
            compiler,
            vec![operator.clone()],
            vec![ArgumentKind::default(); bounds.len()],
            context,
            |compiler| {
                let registers = bounds.iter().map(|_| compiler.add_register()).collect_vec();
                let inner = compiler.bind_patterns(bounds, &registers, &operator.environment);
                let body = compiler.compile_expression(body, &inner, context)?;
                let checks = bounds.iter().zip(registers);
                Ok(checks.fold(body, |body, (bound, it)| {
                    compiler.check_pattern(bound, it, body)
                }))
            },
        )?;
        compiler.routines.functions[function].is_function_item =
            compiler.specification.is_function_definition(operator.body);
        let (bounds, _) = compile_domain(compiler, &operator, |compiler| {
            compiler.compile_bounds(bounds, &operator.environment, context)
        })?;
        let keys = bounds
            .iter()
            .map(|bound| create_node(NodeKind::Local(bound.0)));
        let call = NodeKind::Call(function, keys.collect());
        let call = finish_node(&mut compiler.routines, call, usize::MAX, facts);
        let kind = NodeKind::Binder(Binder::Function, bounds, call);
        return Ok(finish_node(
            &mut compiler.routines,
            kind,
            first_register,
            facts,
        ));
    }
    let arguments = (arguments.into_iter())
        .map(|argument| {
            if argument.parameters.is_empty() {
                argument
            } else {
                argument.normalize_lambda()
            }
        })
        .collect_vec();
    let (values, mut operators): (Vec<_>, Vec<_>) = arguments
        .iter()
        .cloned()
        .partition(|argument| argument.parameters.is_empty());
    operators.insert(0, operator.clone());
    let parameters = operator.parameters.iter().zip(&arguments);
    let parameters = parameters.filter(|(_, argument)| argument.parameters.is_empty());
    let dependencies = compiler.dependencies.analyze_operators(&operators);
    let values = (values.iter().zip(parameters)).map(|(value, (&parameter, _))| {
        // The table also covers the operator arguments of all other calls.
        let mut usage = compiler.usages.get_usage(parameter);
        usage.is_under_enabled &= dependencies.has_enabled;
        usage.is_under_composition &= dependencies.has_composition;
        compile_argument(compiler, value, usage, context)
    });
    let (values, kinds): (Vec<_>, Vec<_>) = values.collect::<Result<_>>()?;
    let (function, facts) =
        specialize_function(compiler, operators, kinds.clone(), context, |compiler| {
            let mut kinds = kinds.into_iter();
            let bind_argument = |argument: &Operator<'a>| match argument.parameters {
                [] => {
                    let kind = kinds.next().expect("each value has a kind");
                    let facts = Facts {
                        has_primes: kind.has_primes,
                        reads_state: kind.is_passed_by_name,
                        ..Facts::CONSTANT
                    };
                    let kind = NodeKind::Local(compiler.add_register());
                    CompiledBinding::Parameter(
                        finish_node(&mut compiler.routines, kind, usize::MAX, facts),
                        context,
                    )
                }
                _ => CompiledBinding::Operator(argument.clone(), None),
            };
            let bindings = operator
                .parameters
                .iter()
                .copied()
                .zip(arguments.iter().map(bind_argument));
            let inner = operator
                .environment
                .add_scope(Entries::Bindings(bindings.collect()));
            compiler.compile_expression(operator.body, &inner, context)
        })?;
    let kind = NodeKind::Call(function, values);
    Ok(finish_node(
        &mut compiler.routines,
        kind,
        first_register,
        facts,
    ))
}

/// Compiles the argument for a parameter with `usage`. The operands of `ENABLED` and `\cdot` are
/// other steps than the caller's, in which the argument has another value.
fn compile_argument<'a>(
    compiler: &mut Compiler<'a>,
    argument: &Operator<'a>,
    usage: Usage,
    context: CompilationContext,
) -> Result<(Code, ArgumentKind)> {
    let mut code = compiler.compile_expression(argument.body, &argument.environment, context)?;
    // A variable that an instance replaces by a constant has a prime only under its `ENABLED`.
    let has_primes = code.facts.has_primes
        || usage.is_under_enabled
            && !context.is_primed
            && (compiler
                .dependencies
                .analyze_operators(slice::from_ref(argument)))
            .has_primes;
    let reads_state = code.facts.reads_state;
    let is_passed_by_name = !context.is_primed
        && (usage.is_under_enabled && has_primes
            || usage.is_under_composition && (has_primes || reads_state));
    if is_passed_by_name {
        // The code shares no deferred value with the caller, and may run under `ENABLED`.
        compiler.last_step_id += 1;
        let step_id = (compiler.last_step_id << CompilationContext::DEPTH_BITS) + 1;
        let context = CompilationContext { step_id, ..context };
        code = compiler.compile_expression(argument.body, &argument.environment, context)?;
    }
    Ok((
        code,
        ArgumentKind {
            has_primes,
            is_passed_by_name,
            is_action: usage.is_action,
        },
    ))
}

/// Returns the function for `operators[0]` with the other operators as arguments, and the facts of
/// its calls. `compile_body` adds the registers of the parameters first.
fn specialize_function<'a>(
    compiler: &mut Compiler<'a>,
    operators: Vec<Operator<'a>>,
    kinds: Vec<ArgumentKind>,
    context: CompilationContext,
    compile_body: impl FnOnce(&mut Compiler<'a>) -> Result<Code>,
) -> Result<(usize, Facts)> {
    let action_parameters = kinds.iter().positions(|it| it.is_action).collect();
    let by_name_parameters = kinds.iter().positions(|it| it.is_passed_by_name).collect();
    let table = &mut compiler.operators;
    let key = (
        operators.iter().map(Operator::get_identity).collect(),
        kinds,
        context,
    );
    if let Some(&function) = table.functions.get(&key) {
        return Ok((function, table.specializations[function].0));
    }
    if table.depth >= MAX_SPECIALIZATION_DEPTH {
        let feature = "a recursive operator that passes itself a new operator at each level, or calls \
            itself within ENABLED or `\\cdot`,";
        return Err(Diagnostic::unsupported(operators[0].body.span, feature));
    }
    let function = table.specializations.len();
    // Until the body is compiled, calls depend on this register, so that none counts as a constant.
    let marker: Register = compiler.add_register();
    let dependencies = compiler.dependencies.analyze_operators(&operators);
    let has_variables = dependencies.variable_mask != 0;
    // Under `ENABLED` in an instance, a variable that stands for a constant can be primed.
    let has_primes = dependencies.has_primes
        || context.is_primed && (has_variables || context.instance.is_some());
    let table = &mut compiler.operators;
    table.functions.insert(key, function);
    table.specializations.push((
        Facts {
            least_register: marker,
            has_primes,
            reads_state: has_primes || has_variables,
            variable_mask: if context.is_primed {
                0
            } else {
                dependencies.variable_mask
            },
        },
        operators,
    ));
    table.depth += 1;
    compiler.routines.functions.push(Function {
        registers: 0..0,
        body: create_constant(Value::FALSE),
        is_pure: false,
        is_function_item: false,
        by_name_parameters: Vec::new(),
        action_parameters: Vec::new(),
    });
    let body = compile_body(compiler)?;
    let mut facts = body.facts;
    if facts.least_register >= marker {
        facts.least_register = usize::MAX;
    }
    compiler.operators.depth -= 1;
    compiler.operators.specializations[function].0 = facts;
    compiler.routines.functions[function] = Function {
        registers: marker + 1..compiler.routines.register_count,
        body,
        is_pure: facts.is_constant(),
        is_function_item: false,
        by_name_parameters,
        action_parameters,
    };
    Ok((function, facts))
}
