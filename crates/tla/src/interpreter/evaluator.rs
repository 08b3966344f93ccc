//! The state of one evaluation: limits, identifiers and the caching of lazy values.

use std::cell::Cell;

use super::Interpreter;
use super::environment::{
    Cache, CachedValue, EvaluationContext, Frame, Operator, Referent, Scope, StateView, find_local,
};
use super::expressions::evaluate;
use super::reuse::{Site, VariableMask, get_variable_bit, reuse_result};
use super::set_cache::SetCache;
use crate::limits::{RECURSION_LIMIT, SET_SIZE_LIMIT, grow_stack};
use crate::source::is_builtin_source;
use crate::{
    Builtin, Diagnostic, ErrorKind, Expr, ExprKind, Level, Result, Span, Specification, Value,
    VariableId, apply_builtin, check_stop,
};

/// The levels of evaluation between two checks of the remaining stack.
const STACK_CHECK_INTERVAL: usize = 16;
/// The number of evaluated expressions between two checks of the memory limit.
const MEMORY_CHECK_INTERVAL: u64 = 1 << 14;
const MAX_RETRY_DEPTH: usize = 1000;
const MAX_FAILED_RETRY_COUNT: usize = 8;

pub struct ReferenceEvaluator<'a> {
    pub specification: &'a Specification,
    pub interpreter: &'a Interpreter<'a>,
    pub step_count: Cell<u64>,
    /// The expressions and the elements of large sets that may still be evaluated.
    pub budget: Cell<u64>,
    depth: Cell<usize>,
    /// The applications that have exceeded the recursion limit even at the applied key.
    pub exhausted_application_count: Cell<usize>,
    last_id: Cell<u64>,
    /// Grows whenever a value depends on a partial state.
    pub partial_read_count: Cell<u64>,
    set_cache: SetCache,
    /// The calls of `TLCGet`, and of `TLCSet`.
    register_access_counts: [Cell<u64>; 2],
    /// Grows whenever an evaluation does something that a repetition would add to, or do differently.
    pub effect_count: Cell<u64>,
    /// The variables that were read, in any state.
    pub read_variables: Cell<VariableMask>,
}

/// Everything that the value of an expression depends on.
#[derive(Clone, Copy)]
pub struct Environment<'a> {
    pub evaluator: &'a ReferenceEvaluator<'a>,
    pub scope: Scope<'a>,
    pub context: &'a EvaluationContext<'a>,
}

impl<'a> ReferenceEvaluator<'a> {
    pub fn new(interpreter: &'a Interpreter<'a>) -> Self {
        Self {
            specification: interpreter.specification,
            interpreter,
            depth: Cell::new(0),
            exhausted_application_count: Cell::new(0),
            step_count: Cell::new(0),
            budget: Cell::new(u64::MAX),
            last_id: Cell::new(0),
            partial_read_count: Cell::new(0),
            set_cache: SetCache::default(),
            register_access_counts: Default::default(),
            effect_count: Cell::new(0),
            read_variables: Cell::new(0),
        }
    }

    pub fn record_effect(&self) {
        self.effect_count.update(|count| count + 1);
    }

    pub fn record_register_access(&self, is_write: bool) {
        self.register_access_counts[usize::from(is_write)].update(|count| count + 1);
        self.record_effect();
    }

    /// Whether a function whose value exceeds the recursion limit is evaluated again at the applied key.
    /// Without bounds, an endless recursion would be repeated at each of its levels.
    pub fn can_retry_application(&self) -> bool {
        self.depth.get() < MAX_RETRY_DEPTH
            && self.exhausted_application_count.get() < MAX_FAILED_RETRY_COUNT
    }

    /// Returns a new even number.
    pub fn create_id(&self) -> u64 {
        self.last_id.set(self.last_id.get() + 2);
        self.last_id.get()
    }

    pub fn create_context<'b>(
        &self,
        current: StateView<'b>,
        next: StateView<'b>,
    ) -> EvaluationContext<'b> {
        let id = self.create_id();
        EvaluationContext {
            current,
            next,
            id,
            instance: None,
            is_existential: false,
            kept_variables: &[],
        }
    }

    pub fn apply_builtin(&self, builtin: Builtin, operands: &[Value]) -> Result<Value> {
        let (symbols, stop) = (&self.specification.symbols, &self.interpreter.stop);
        let compute = || {
            self.consume_budget(estimate_element_count(builtin, operands))?;
            apply_builtin(builtin, operands, symbols, stop)
        };
        match builtin {
            Builtin::FunctionSet | Builtin::PowerSet | Builtin::Product | Builtin::BigUnion => {
                self.set_cache.get_or_compute(builtin, operands, compute)
            }
            _ => compute(),
        }
    }

    #[inline]
    fn consume_budget(&self, amount: u64) -> Result<()> {
        let budget = self.budget.get().checked_sub(amount).ok_or_else(|| {
            let message = "the search for guarded calls of the logged action exceeds its budget";
            Diagnostic::create(ErrorKind::Exhausted, None, message)
        })?;
        self.budget.set(budget);
        Ok(())
    }

    /// Runs `body` one level deeper, and gives `span` to an error that has none.
    #[inline]
    pub fn run_nested<T>(&self, span: Span, body: impl FnOnce() -> Result<T>) -> Result<T> {
        let depth = self.depth.get();
        if depth >= RECURSION_LIMIT {
            let message =
                format!("evaluation exceeds the limit of {RECURSION_LIMIT} nested levels");
            return Err(Diagnostic::create(ErrorKind::Exhausted, span, message));
        }
        if self.step_count.get() % MEMORY_CHECK_INTERVAL == MEMORY_CHECK_INTERVAL - 1 {
            fleetcheck_model::poll_memory();
        }
        check_stop(&self.interpreter.stop)?;
        self.consume_budget(1)?;
        self.depth.set(depth + 1);
        self.step_count.update(|count| count + 1);
        let result = match depth % STACK_CHECK_INTERVAL {
            0 => grow_stack(body),
            _ => body(),
        };
        self.depth.set(depth);
        result.map_err(|mut error| {
            let sources = &self.specification.sources;
            if error
                .span
                .is_none_or(|it| is_builtin_source(&sources[it.file as usize]))
            {
                error.span = Some(span);
            }
            error
        })
    }
}

/// Estimates the size of a power set, a function set or a product, up to the limit for sets. It is 0 for other results.
fn estimate_element_count(builtin: Builtin, operands: &[Value]) -> u64 {
    let count = |set: &Value| set.expect_set().map_or(0.0, |it| it.len() as f64);
    let size = match (builtin, operands) {
        (Builtin::PowerSet, [base]) => count(base).exp2(),
        (Builtin::FunctionSet, [domain, range]) => count(range).powf(count(domain)),
        (Builtin::Product, _) => operands.iter().map(count).product(),
        _ => return 0,
    };
    size.min(SET_SIZE_LIMIT as f64) as u64
}

impl<'a> Environment<'a> {
    pub fn with_frame(self, frame: &'a Frame<'a>) -> Self {
        self.with_scope(Some(frame))
    }

    pub fn with_scope(self, scope: Scope<'a>) -> Self {
        Self { scope, ..self }
    }

    pub fn with_context(self, context: &'a EvaluationContext<'a>) -> Self {
        Self { context, ..self }
    }

    pub fn read_variable(self, variable: VariableId) -> Result<Value> {
        let state = self.context.current;
        (self.evaluator.read_variables).update(|mask| mask | get_variable_bit(variable));
        if let StateView::Partial(_) = state {
            self.evaluator.partial_read_count.update(|count| count + 1);
        }
        state.get_variable(variable).cloned().ok_or_else(|| {
            let name = self.evaluator.specification.variables.get(variable);
            let name = name.map_or("this instance's variable", String::as_str);
            let prime = if self.context.is_primed() { "'" } else { "" };
            let reason = match state {
                StateView::Partial(_) | StateView::Incomplete(_) => "is read before it is assigned",
                StateView::Intermediate(_) => {
                    "is read by the right operand of `\\cdot`, but the left one does not assign it"
                }
                _ => "cannot be used in this formula",
            };
            Diagnostic::invalid(None, format!("{name}{prime} {reason}"))
        })
    }

    /// Returns the variable that `expression` is in a next state.
    pub fn find_next_variable(self, expression: &Expr) -> Option<VariableId> {
        match &expression.kind {
            ExprKind::Variable(variable) => Some(*variable),
            ExprKind::Builtin(Builtin::MappedVariable, operands) => (self.evaluator.specification)
                .find_unmapped_variable(operands, self.context.instance),
            _ => None,
        }
    }

    /// Returns the operator and the arguments if `expression` is a call, or a local that is no
    /// bound variable.
    #[inline]
    pub fn find_callee(self, expression: &'a Expr) -> Option<(Operator<'a>, &'a [Expr])> {
        match &expression.kind {
            ExprKind::Call(id, arguments) => {
                let definition = &self.evaluator.specification.definitions[*id];
                Some((Operator::from_definition(definition, None, None), arguments))
            }
            ExprKind::Local(local, arguments) => match find_local(self.scope, *local) {
                Referent::Operator(operator) => Some((operator, arguments)),
                Referent::Value(_) => None,
            },
            _ => None,
        }
    }

    /// Runs `visit` on the body of `expression` if that is a call, a `LET`, or a mapped variable
    /// that is no variable of its own.
    pub fn enter_body<T>(
        self,
        expression: &'a Expr,
        visit: impl FnOnce(&Expr, Environment) -> Result<T>,
    ) -> Option<Result<T>> {
        let (frame, body) = match &expression.kind {
            ExprKind::Builtin(Builtin::MappedVariable, operands) => {
                let is_mapped = self.find_next_variable(expression).is_none();
                return is_mapped.then(|| visit(&operands[0], self));
            }
            ExprKind::Let(definitions, body) => {
                (Frame::bind_definitions(self.scope, definitions), &**body)
            }
            _ => {
                let (callee, arguments) = self.find_callee(expression)?;
                (
                    Frame::bind_arguments(&callee, arguments, self.scope),
                    callee.body,
                )
            }
        };
        Some((self.evaluator).run_nested(expression.span, || visit(body, self.with_frame(&frame))))
    }

    /// Like [`Self::enter_body`], except for a call of a recursive operator, which is only a value
    /// even if it returns a variable.
    pub fn enter_expansion<T>(
        self,
        expression: &'a Expr,
        visit: impl FnOnce(&Expr, Environment) -> Result<T>,
    ) -> Option<Result<T>> {
        match self.find_callee(expression) {
            Some((callee, _)) if callee.is_recursive => None,
            _ => self.enter_body(expression, visit),
        }
    }

    /// Evaluates a call, a local or a `LET`.
    pub fn evaluate_reference(self, expression: &'a Expr) -> Result<Value> {
        match &expression.kind {
            ExprKind::Local(local, arguments) if arguments.is_empty() => {
                return match find_local(self.scope, *local) {
                    Referent::Value(value) => Ok(value.clone()),
                    Referent::Operator(operator) => self.evaluate_cached(&operator),
                };
            }
            ExprKind::Call(id, arguments) if arguments.is_empty() => {
                let definition = &self.evaluator.specification.definitions[*id];
                if definition.level == Level::Constant {
                    let cache = &self.evaluator.interpreter.constants[*id];
                    let lock = &self.evaluator.interpreter.constant_lock;
                    let _guard = cache.get().is_none().then(|| lock.lock());
                    if let Some(value) = cache.get() {
                        return Ok(value.clone());
                    }
                    let value = evaluate(&definition.body, self.with_scope(None))?;
                    return Ok(cache.get_or_init(|| value).clone());
                }
            }
            _ => {}
        }
        let compute =
            || (self.enter_body(expression, evaluate)).expect("the expression is a reference");
        match expression.kind {
            ExprKind::Call(..) => reuse_result(Site::Call(expression), self, compute),
            _ => compute(),
        }
    }

    /// Runs `read` on the value of `expression`, if that is a constant, a bound variable or a local
    /// with a valid cache entry.
    #[inline]
    pub fn read_known_value<T>(
        self,
        expression: &Expr,
        read: impl FnOnce(&Value) -> T,
    ) -> Option<T> {
        match &expression.kind {
            ExprKind::Constant(value) => Some(read(value)),
            ExprKind::Local(local, arguments) if arguments.is_empty() => {
                match find_local(self.scope, *local) {
                    Referent::Value(value) => Some(read(value)),
                    Referent::Operator(operator) => self.read_cache(operator.cache?, read),
                }
            }
            _ => None,
        }
    }

    /// Runs `read` on the value in `cache`, if that is valid in this context.
    #[inline]
    fn read_cache<T>(self, cache: &Cache, read: impl FnOnce(&Value) -> T) -> Option<T> {
        let entry = cache.borrow();
        let cached = entry.as_ref().filter(|it| {
            it.context_id == self.context.id
                && (it.assignment_id).is_none_or(|id| id == self.context.get_assignment_id())
        })?;
        let read_count = &self.evaluator.partial_read_count;
        read_count.update(|count| count + u64::from(cached.assignment_id.is_some()));
        Some(read(&cached.value))
    }

    fn evaluate_cached(self, operator: &Operator<'a>) -> Result<Value> {
        let cache = operator.cache.expect("a local has a cache");
        if let Some(value) = self.read_cache(cache, Value::clone) {
            return Ok(value);
        }
        let read_count = &self.evaluator.partial_read_count;
        let assignment_id = self.context.get_assignment_id();
        let initial_read_count = read_count.get();
        let count_accesses = || {
            self.evaluator
                .register_access_counts
                .each_ref()
                .map(Cell::get)
        };
        let initial_counts = count_accesses();
        let value = evaluate(operator.body, self.with_scope(operator.scope))?;
        let has_access = count_accesses() != initial_counts;
        // TLC evaluates such a local once in a predicate, but at each use in an action.
        let has_written = count_accesses()[1] != initial_counts[1];
        if has_access
            && cache
                .borrow()
                .as_ref()
                .is_some_and(|it| has_written || it.value != value)
        {
            let feature = "a second use of a LET definition or an argument that sets a register, or whose register has changed,";
            return Err(Diagnostic::unsupported(operator.body.span, feature));
        }
        cache.replace(Some(CachedValue {
            value: value.clone(),
            context_id: if has_access {
                self.evaluator.create_id()
            } else {
                self.context.id
            },
            assignment_id: (read_count.get() != initial_read_count).then_some(assignment_id),
        }));
        Ok(value)
    }
}
