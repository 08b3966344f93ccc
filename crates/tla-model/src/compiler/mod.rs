//! From resolved expressions to [`Code`].

mod builtins;
mod dependencies;
mod environment;
mod operators;
mod subscripts;
mod usages;

use crate::code::order_sites::{OrderOperator, OrderSites};
use fleetcheck_tla::{
    Binder, Bound, Builtin, CommutativeRecursion, Diagnostic, Expr, ExprKind, Pattern, Result,
    Span, Specification, Symbol, is_builtin_source,
};
use itertools::Itertools;

use crate::code::nodes::{
    create_builtin, create_constant, create_field_name, create_node, finish_node, remove_caches,
};
use crate::code::{Code, Facts, NodeKind, Register, Routines, Update};
use crate::fault::grow_stack;
use crate::value::{Kind, Store, Value, import_value};
use dependencies::DependencyTable;
use environment::{CompilationContext, CompiledBinding, Entries, Environment};
use operators::OperatorTable;
use usages::UsageTable;

/// Expressions after inlining.
const MAX_NODE_COUNT: usize = 5_000_000;

pub struct Compiler<'a> {
    pub store: Store,
    pub routines: Routines,
    /// The unsupported constructs in the compiled code, which fail only if evaluation reaches them.
    pub unsupported: Vec<Diagnostic>,
    pub order_sites: OrderSites,
    /// The innermost expression being compiled that is not part of a built-in module.
    user_span: Span,
    /// Their choices are no order sites.
    commutative_recursions: Vec<CommutativeRecursion<'a>>,
    specification: &'a Specification,
    operators: OperatorTable<'a>,
    dependencies: DependencyTable,
    usages: UsageTable,
    node_count: usize,
    last_step_id: usize,
}

/// Whether `test` has the form of the condition of [`Compiler::check_pattern`].
pub fn is_pattern_test(test: &Code) -> bool {
    matches!(&test.kind, NodeKind::Builtin(Builtin::Equal, operands)
    if matches!(
        (&operands[0].kind, &operands[1].kind),
        (NodeKind::Builtin(Builtin::Domain, _), NodeKind::Constant(_))
    ))
}

impl<'a> Compiler<'a> {
    pub fn new(specification: &'a Specification) -> Self {
        Self {
            store: Store::default(),
            routines: Routines {
                variable_count: specification.variables.len(),
                has_level_variable: specification.has_level_variable(),
                mapped_variable_count: specification.mapped_variables.len(),
                symbols: specification.symbols.clone(),
                ..Routines::default()
            },
            unsupported: Vec::new(),
            order_sites: OrderSites::default(),
            user_span: Span::default(),
            commutative_recursions: specification.list_commutative_recursions(),
            specification,
            operators: OperatorTable::default(),
            dependencies: DependencyTable::new(&specification.definitions),
            usages: UsageTable::new(&specification.definitions),
            node_count: 0,
            last_step_id: 0,
        }
    }

    pub fn compile_formula(&mut self, formula: &'a Expr) -> Result<Code> {
        self.compile_expression(
            formula,
            &Environment::default(),
            CompilationContext::default(),
        )
    }

    /// Compiles `formula'`, which turns an initial predicate into an action.
    pub fn compile_primed_formula(&mut self, formula: &'a Expr) -> Result<Code> {
        let context = CompilationContext {
            is_primed: true,
            ..CompilationContext::default()
        };
        self.compile_expression(formula, &Environment::default(), context)
    }

    /// Compiles a test of the state predicate `formula` in the successor of a complete step. Unlike
    /// `formula'`, it supports `ENABLED`: the successor becomes the intermediate state of a composition.
    pub fn compile_successor_test(&mut self, formula: &'a Expr) -> Result<Code> {
        self.last_step_id += 1;
        let context = CompilationContext {
            step_id: self.last_step_id << CompilationContext::DEPTH_BITS,
            ..CompilationContext::default()
        };
        let predicate = self.compile_expression(formula, &Environment::default(), context)?;
        let registers = (0..self.routines.variable_count)
            .filter(|&variable| predicate.facts.variable_mask >> variable.min(63) & 1 != 0)
            .map(|variable| (create_node(NodeKind::Primed(variable)), self.add_register()))
            .collect_vec();
        let assignments = registers.iter().map(|(variable, register)| {
            create_builtin(
                Builtin::Equal,
                [variable.clone(), create_node(NodeKind::Local(*register))],
            )
        });
        let copy = create_builtin(Builtin::And, assignments.collect_vec());
        let test = create_builtin(Builtin::Compose, [copy, predicate]);
        Ok(registers
            .into_iter()
            .rfold(test, |body, (variable, register)| {
                let bounds = vec![(register, create_builtin(Builtin::SetLiteral, [variable]))];
                let kind = NodeKind::Binder(Binder::Exists, bounds, body);
                finish_node(&mut self.routines, kind, register, Facts::CONSTANT)
            }))
    }

    /// Returns false if the use of `operator` with the identity `register` is not to be watched.
    fn add_order_site(&mut self, operator: OrderOperator, register: Register) -> bool {
        let is_listed = match operator {
            OrderOperator::Quantifier => self.order_sites.watches_skipped_errors(),
            _ => !self.order_sites.is_closed,
        };
        (self.order_sites.sites).extend(is_listed.then_some((register, operator, self.user_span)));
        is_listed
    }

    pub fn get_specification(&self) -> &'a Specification {
        self.specification
    }

    fn add_register(&mut self) -> Register {
        self.routines.register_count += 1;
        self.routines.register_count - 1
    }

    fn create_unsupported(&mut self, expression: &Expr, feature: &str) -> Code {
        self.unsupported
            .push(*Diagnostic::unsupported(expression.span, feature));
        create_builtin(Builtin::Unsupported, [])
    }

    fn compile_list(
        &mut self,
        list: &'a [Expr],
        environment: &Environment<'a>,
        context: CompilationContext,
    ) -> Result<Vec<Code>> {
        (list.iter())
            .map(|item| self.compile_expression(item, environment, context))
            .collect()
    }

    fn compile_expression(
        &mut self,
        expression: &'a Expr,
        environment: &Environment<'a>,
        context: CompilationContext,
    ) -> Result<Code> {
        self.node_count += 1;
        if self.node_count > MAX_NODE_COUNT {
            let feature =
                format!("a specification that expands to more than {MAX_NODE_COUNT} expressions");
            return Err(Diagnostic::unsupported(expression.span, feature));
        }
        let outer_span = self.user_span;
        if !is_builtin_source(&self.specification.sources[expression.span.file as usize]) {
            self.user_span = expression.span;
        }
        let code = grow_stack(|| match context.is_prime_operand {
            true => self.compile_prime_operand(expression, environment, context),
            false => self.compile_kind(expression, environment, context),
        });
        self.user_span = outer_span;
        code
    }

    /// A prime moves to the variables of its operand. That must not make `(x = 1)'` an assignment.
    fn compile_prime_operand(
        &mut self,
        expression: &'a Expr,
        environment: &Environment<'a>,
        context: CompilationContext,
    ) -> Result<Code> {
        use Builtin::{And, Apply, Equal, If, Implies, In, MappedVariable, Or, SubsetEq, Tuple};
        let inner = CompilationContext {
            is_prime_operand: false,
            ..context
        };
        let context = match expression.kind {
            ExprKind::Builtin(And | Or | Implies | Equal | In | SubsetEq, _)
            | ExprKind::Binder(Binder::Forall | Binder::Exists, ..) => {
                return Ok(builtins::create_test(self.compile_kind(
                    expression,
                    environment,
                    inner,
                )?));
            }
            ExprKind::Builtin(If | Apply | Tuple | MappedVariable, _)
            | ExprKind::Binder(Binder::Function, ..) => context,
            ExprKind::Builtin(..) | ExprKind::Binder(..) => inner,
            _ => context,
        };
        self.compile_kind(expression, environment, context)
    }

    fn compile_kind(
        &mut self,
        expression: &'a Expr,
        environment: &Environment<'a>,
        context: CompilationContext,
    ) -> Result<Code> {
        let first_register = self.routines.register_count;
        let kind = match &expression.kind {
            ExprKind::Constant(value) => {
                return Ok(create_constant(import_value(&mut self.store, value)));
            }
            ExprKind::Variable(variable) if context.is_primed => NodeKind::Primed(*variable),
            ExprKind::Variable(variable) => NodeKind::Variable(*variable),
            ExprKind::Local(..) | ExprKind::Call(..) => {
                return operators::compile_reference(self, expression, environment, context);
            }
            ExprKind::Lambda(..) => unreachable!("a lambda is only an argument"),
            ExprKind::Let(definitions, body) => {
                let environment = environment.add_scope(Entries::Definitions(definitions));
                return self.compile_scope(body, &environment, context);
            }
            _ if let Some((record, name)) = expression.split_field_selection() => {
                let record = self.compile_expression(record, environment, context)?;
                let name = create_field_name(import_value(&mut self.store, name));
                NodeKind::Builtin(Builtin::Apply, vec![record, name])
            }
            ExprKind::Builtin(builtin, operands) => {
                match builtins::compile_action_builtin(self, expression, environment, context)? {
                    Some(code) => return Ok(code),
                    None => {
                        builtins::compile_builtin(self, *builtin, operands, environment, context)?
                    }
                }
            }
            ExprKind::Case(arms, other) => {
                let mut compile = |item| self.compile_expression(item, environment, context);
                let arms = arms
                    .iter()
                    .map(|(condition, value)| Ok((compile(condition)?, compile(value)?)));
                NodeKind::Case(
                    arms.collect::<Result<_>>()?,
                    other.as_deref().map(compile).transpose()?,
                )
            }
            ExprKind::Binder(binder, patterns, body) => {
                let (mut bounds, inner) = self.compile_bounds(patterns, environment, context)?;
                let mut body = self.compile_expression(body, &inner, context)?;
                let is_expression = |it: &CommutativeRecursion| std::ptr::eq(it.choice, expression);
                if *binder == Binder::Choose
                    && !self.order_sites.is_symmetric(&patterns[0].set)
                    && !self.commutative_recursions.iter().any(is_expression)
                {
                    self.add_order_site(OrderOperator::Choose, bounds[0].0);
                }
                for (bound, (register, set)) in patterns.iter().zip(&mut bounds) {
                    match *binder == Binder::Exists
                        && body.facts.has_primes
                        && !set.facts.reads_state
                    {
                        // The body stays in a form that can be split into rules.
                        true => *set = self.check_elements(bound, set.clone()),
                        false => body = self.check_pattern(bound, *register, body),
                    }
                }
                if matches!(binder, Binder::Forall | Binder::Exists) {
                    for (register, set) in &bounds {
                        if !matches!(
                            remove_caches(set).kind,
                            NodeKind::Builtin(Builtin::Range, _)
                        ) {
                            self.add_order_site(OrderOperator::Quantifier, *register);
                        }
                    }
                    // In TLC's order, the first bound varies fastest.
                    bounds.reverse();
                    for index in (1..bounds.len()).rev() {
                        body =
                            create_node(NodeKind::Binder(*binder, bounds[index..].to_vec(), body));
                    }
                }
                NodeKind::Binder(*binder, bounds, body)
            }
            ExprKind::Record(fields) => {
                let (domain, items) = self.compile_fields(fields, environment, context)?;
                self.routines.record_domains.insert(domain);
                NodeKind::Record(domain, items)
            }
            ExprKind::RecordSet(fields) => {
                let (domain, factors) = self.compile_fields(fields, environment, context)?;
                NodeKind::Product(domain, factors)
            }
            ExprKind::Except(function, updates) => {
                let function = self.compile_expression(function, environment, context)?;
                let compile_update = |update: &'a fleetcheck_tla::Update| {
                    let old_value = self.add_register();
                    let binding = CompiledBinding::Parameter(
                        create_node(NodeKind::Local(old_value)),
                        context,
                    );
                    let inner =
                        environment.add_scope(Entries::Bindings(vec![(update.old_value, binding)]));
                    Ok(Update {
                        path: self.compile_list(&update.path, environment, context)?,
                        old_value,
                        span: update.path[0].span,
                        value: self.compile_expression(&update.value, &inner, context)?,
                    })
                };
                NodeKind::Except(
                    function,
                    updates.iter().map(compile_update).collect::<Result<_>>()?,
                )
            }
        };
        Ok(finish_node(
            &mut self.routines,
            kind,
            first_register,
            Facts::CONSTANT,
        ))
    }

    /// Compiles `body`, which is all that can use the innermost scope of `environment`.
    fn compile_scope(
        &mut self,
        body: &'a Expr,
        environment: &Environment<'a>,
        context: CompilationContext,
    ) -> Result<Code> {
        let body = self.compile_expression(body, environment, context)?;
        let registers = environment.list_registers();
        Ok(if registers.is_empty() {
            body
        } else {
            create_node(NodeKind::Scope(registers, body))
        })
    }

    fn compile_fields(
        &mut self,
        fields: &'a [(Symbol, Expr)],
        environment: &Environment<'a>,
        context: CompilationContext,
    ) -> Result<(Value, Vec<Code>)> {
        let fields = fields.iter().sorted_by_key(|field| &field.0).collect_vec();
        let start = self.store.stack.len();
        for (name, _) in &fields {
            let key = self.store.create_symbol(Kind::String, name);
            self.store.stack.push(key);
        }
        let domain = self.store.finish_sorted_set(start);
        let items = fields
            .iter()
            .map(|(_, item)| self.compile_expression(item, environment, context));
        Ok((domain, items.collect::<Result<_>>()?))
    }

    fn compile_bounds(
        &mut self,
        bounds: &'a [Bound],
        environment: &Environment<'a>,
        context: CompilationContext,
    ) -> Result<(Vec<(Register, Code)>, Environment<'a>)> {
        let registers = bounds.iter().map(|_| self.add_register()).collect_vec();
        let inner = self.bind_patterns(bounds, &registers, environment);
        let sets = bounds
            .iter()
            .map(|bound| self.compile_expression(&bound.set, environment, context));
        Ok((
            registers
                .into_iter()
                .zip(sets.collect::<Result<Vec<_>>>()?)
                .collect(),
            inner,
        ))
    }

    /// Makes `body` fail unless the value in `register` matches the pattern of `bound`.
    fn check_pattern(&mut self, bound: &Bound, register: Register, body: Code) -> Code {
        let Pattern::Tuple(locals) = &bound.pattern else {
            return body;
        };
        let domain = create_builtin(Builtin::Domain, [create_node(NodeKind::Local(register))]);
        let indexes = create_constant(self.store.get_index_set(locals.len()));
        let is_match = create_builtin(Builtin::Equal, [domain, indexes]);
        create_node(NodeKind::Case(vec![(is_match, body)], None))
    }

    /// Makes `set` fail unless all of its elements match the pattern of `bound`.
    fn check_elements(&mut self, bound: &Bound, set: Code) -> Code {
        if let Pattern::Name(_) = bound.pattern {
            return set;
        }
        let register = self.add_register();
        let test = self.check_pattern(bound, register, create_constant(Value::TRUE));
        let kind = NodeKind::Binder(Binder::Filter, vec![(register, set)], test);
        finish_node(&mut self.routines, kind, register, Facts::CONSTANT)
    }

    fn bind_patterns(
        &mut self,
        bounds: &'a [Bound],
        registers: &[Register],
        environment: &Environment<'a>,
    ) -> Environment<'a> {
        let mut bindings = Vec::new();
        for (bound, &register) in bounds.iter().zip(registers) {
            let element = create_node(NodeKind::Local(register));
            match &bound.pattern {
                Pattern::Name(local) => bindings.push((*local, CompiledBinding::Value(element))),
                Pattern::Tuple(locals) => {
                    bindings.extend(locals.iter().zip(1..).map(|(&local, index)| {
                        let index = create_constant(self.store.create_integer(index));
                        (
                            local,
                            CompiledBinding::Value(create_builtin(
                                Builtin::Apply,
                                [element.clone(), index],
                            )),
                        )
                    }))
                }
            }
        }
        environment.add_scope(Entries::Bindings(bindings))
    }
}
