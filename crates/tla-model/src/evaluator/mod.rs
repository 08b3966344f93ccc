//! Evaluates compiled expressions on lazy values.

pub mod actions;
mod aggregates;
mod application;
mod assignments;
mod asymmetries;
mod bags;
mod binders;
pub mod branches;
mod builtins;
mod calls;
mod cell_edits;
mod filter_chains;
mod filters;
mod guards;
mod handlers;
mod membership;
mod mistakes;
mod paths;
pub mod predicates;
mod probes;
mod set_operators;
mod sharing;
mod speculation;
mod summaries;
mod text;
mod universal;
mod validation;

pub use asymmetries::Asymmetries;
pub use handlers::select_handler;
pub use mistakes::MistakeLog;
pub use sharing::check_action_property;
pub use speculation::{BudgetPurpose, OptimizationSet};

use std::sync::Arc;

use fleetcheck_model::CancellationToken;
use fleetcheck_tla::Builtin;

use crate::code::{Code, Node, NodeKind, Register, Routines};
use crate::fault::{Fallible, Fault, require};
use crate::layout::Dictionary;
use crate::lazy::StateReader;
use crate::memo::{Stamp, StepBuilder};
use crate::value::{Store, Value, copy_value, sets};
use speculation::{Budget, Optimization};

/// The number of evaluated nodes between two checks of the step limit.
const POLL_INTERVAL: u64 = 1 << 16;
/// The same for the load of the store's table.
const GROWTH_INTERVAL: u64 = 1 << 12;

#[derive(Clone)]
pub struct Evaluator {
    pub reader: StateReader,
    pub variables: Vec<Value>,
    /// `Value::NONE` where a variable is not assigned yet, and a thunk where its assignment is [factored](assignments).
    pub primed: Vec<Value>,
    /// The number of evaluated nodes, a deterministic measure of time.
    pub step_count: u64,
    pub step_limit: u64,
    /// If given, the elements that expressions other than constants may still enumerate. An operation
    /// that needs more sets it to 0, and fails with [`Fault::Stopped`] before it begins.
    pub element_allowance: Option<u64>,
    /// The same for the number of cells of the decision trees.
    pub cell_limit: usize,
    pub asymmetries: Asymmetries,
    pub mistakes: MistakeLog,
    /// Those of the current tree. An evaluation that adds one fails, and invalidates that tree.
    pub disabled_optimizations: OptimizationSet,
    budget: Option<Budget>,
    next_poll: u64,
    next_growth_check: u64,
    pub routines: Arc<Routines>,
    /// The stamp tells whether the value of a deferred expression is valid.
    registers: Vec<(Value, Stamp)>,
    /// The deferred values that a branch has discarded, and that its siblings still need.
    trail: Vec<(Register, (Value, Stamp))>,
    cells: Vec<Option<Fallible<Value>>>,
    /// By cell, the result of validating a constant set that is symbolic.
    validations: Vec<Option<Fallible<bool>>>,
    calls: calls::Calls,
    /// Those whose placeholders may be in `primed`.
    factored_assignments: Vec<assignments::FactoredAssignment>,
    shared_expressions: sharing::SharedExpressions,
    probes: probes::ProbeState,
    step: StepBuilder,
    /// The innermost nested condition, which is not recorded, is true.
    has_hit: bool,
    /// A limit was reached in a nested tree, which has no branch to continue in after that.
    is_aborted: bool,
    /// By cell and mode, the value of a constant expression as a part of an action.
    constant_guards: rustc_hash::FxHashMap<(usize, guards::GuardMode), Fallible<bool>>,
    pub stop: CancellationToken,
    /// The cancellation token has ended an evaluation, so the caches may hold a partial result.
    pub was_stopped: bool,
    /// A `Print` has been evaluated.
    pub has_printed: bool,
}

impl AsMut<StateReader> for Evaluator {
    fn as_mut(&mut self) -> &mut StateReader {
        &mut self.reader
    }
}

impl Evaluator {
    pub fn new(routines: Routines, store: Store, stop: CancellationToken) -> Self {
        let mut reader = StateReader::default();
        *reader.get_store() = store;
        Self {
            reader,
            variables: vec![Value::NONE; routines.variable_count],
            primed: vec![Value::NONE; routines.variable_count],
            step_count: 0,
            step_limit: u64::MAX,
            element_allowance: None,
            cell_limit: usize::MAX,
            asymmetries: Asymmetries::default(),
            mistakes: MistakeLog::default(),
            disabled_optimizations: OptimizationSet::default(),
            budget: None,
            next_poll: 0,
            next_growth_check: 0,
            registers: vec![(Value::NONE, Stamp::default()); routines.register_count],
            trail: Vec::new(),
            cells: vec![None; routines.cell_count],
            validations: vec![None; routines.cell_count],
            routines: Arc::new(routines),
            calls: calls::Calls::default(),
            factored_assignments: Vec::new(),
            shared_expressions: Default::default(),
            probes: probes::ProbeState::default(),
            step: StepBuilder::default(),
            has_hit: false,
            is_aborted: false,
            constant_guards: Default::default(),
            stop,
            was_stopped: false,
            has_printed: false,
        }
    }

    #[inline]
    pub fn get_store(&mut self) -> &mut Store {
        self.reader.get_store()
    }

    /// Copies the shared data whose reference counts evaluation changes, so that threads do not contend for them.
    pub fn unshare_references(&mut self) {
        Arc::make_mut(&mut self.routines);
        Arc::make_mut(&mut self.reader.inputs.codec.layout);
    }

    /// Estimates the memory of the caches.
    pub fn count_bytes(&self) -> usize {
        let codec = &self.reader.inputs.codec;
        let dictionary_bytes: usize = codec.dictionaries.iter().map(Dictionary::count_bytes).sum();
        codec.store.count_bytes()
            + dictionary_bytes
            + self.reader.inputs.count_summary_bytes()
            + self.reader.recorder.forest.count_bytes()
            + self.calls.count_bytes()
            + self.probes.count_bytes()
    }

    /// Replaces the evaluator by `base`, an earlier copy of it, which frees the values of all later
    /// evaluations except for constants and `roots`.
    /// Changes nothing if the cancellation token is set meanwhile.
    pub fn revert_to<'a>(&mut self, mut base: Self, roots: impl Iterator<Item = &'a mut Value>) {
        let (source, mut copies) = (self.reader.get_store(), Default::default());
        let mut values = Vec::from_iter(roots);
        values.extend(self.cells.iter_mut().flatten().flatten());
        let copy = |value: &&mut Value| {
            copy_value(source, base.get_store(), **value, &mut copies, &self.stop)
        };
        let Some(copied_values) = values.iter().map(copy).collect::<Option<Vec<_>>>() else {
            return;
        };
        (values.into_iter().zip(copied_values)).for_each(|(value, copy)| *value = copy);
        let previous = std::mem::replace(self, base);
        (self.cells, self.asymmetries) = (previous.cells, previous.asymmetries);
        (self.step_count, self.has_printed) = (previous.step_count, previous.has_printed);
    }

    /// Returns a running total of the steps and of the growth of trees, in steps of equal cost.
    pub fn count_work(&self) -> u64 {
        self.step_count + self.reader.recorder.forest.count_bytes() as u64 / 4
    }

    /// Starts an evaluation, which is recorded in the tree at `root` if that is given.
    pub fn begin_evaluation(&mut self, root: Option<usize>, bindings: &[(Register, Value)]) {
        self.reader.begin_evaluation(root);
        self.is_aborted = false;
        if root.is_none() {
            self.disabled_optimizations = OptimizationSet::default();
        }
        for &(register, value) in bindings {
            self.registers[register].0 = value;
        }
    }

    #[inline]
    fn count_step(&mut self) -> Fallible<()> {
        self.step_count += 1;
        if self.step_count < self.next_poll {
            return Ok(());
        }
        self.check_stop()?;
        self.next_poll = self.step_count + POLL_INTERVAL;
        Ok(())
    }

    /// Fails if the cancellation token is set or a limit is exceeded.
    pub fn check_stop(&mut self) -> Fallible<()> {
        if self.step_count > self.step_limit
            || self.is_over_budget()
            || self.reader.recorder.forest.count_cells() > self.cell_limit
        {
            return Err(Fault::Stopped);
        }
        self.check_cancellation()
    }

    /// Runs before every node, because a single node can take long.
    #[inline(always)]
    fn check_cancellation(&mut self) -> Fallible<()> {
        if self.stop.is_cancelled() {
            self.was_stopped = true;
            return Err(Fault::Stopped);
        }
        Ok(())
    }

    /// Runs an operation on the store that ends early once the cancellation token is set.
    fn run_stoppable(
        &mut self,
        operation: impl FnOnce(&mut Store, &CancellationToken) -> Fallible<Value>,
    ) -> Fallible<Value> {
        let result = operation(self.reader.get_store(), &self.stop);
        self.check_cancellation().and(result)
    }

    /// Returns 0 if `set` is no set.
    fn count_elements(&self, set: Value) -> u64 {
        let elements = self.reader.inputs.codec.store.get_elements(set);
        elements.map_or(0, |elements| elements.len() as u64)
    }

    fn create_power_set(&mut self, set: Value) -> Fallible<Value> {
        self.charge_budget(|it| 2u64.saturating_pow(it.count_elements(set) as u32))?;
        self.run_stoppable(|store, stop| sets::create_power_set(store, set, stop))
    }

    fn create_product(&mut self, domain: Value, factors: &[Value]) -> Fallible<Value> {
        self.charge_budget(|it| {
            let sizes = factors.iter().map(|&factor| it.count_elements(factor));
            sizes.fold(1, u64::saturating_mul)
        })?;
        self.run_stoppable(|store, stop| sets::create_product(store, domain, factors, stop))
    }

    /// Runs `body` with `value` in `register`.
    #[inline]
    fn bind_register<T>(
        &mut self,
        register: Register,
        value: Value,
        body: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let saved = std::mem::replace(&mut self.registers[register].0, value);
        let result = body(self);
        self.registers[register].0 = saved;
        result
    }

    /// Returns a value that is not lazy.
    #[inline(always)]
    pub fn evaluate(&mut self, node: &Node) -> Fallible<Value> {
        let value = self.evaluate_lazily(node)?;
        self.reader.force_value(value)
    }

    #[inline]
    pub fn evaluate_condition(&mut self, node: &Node) -> Fallible<bool> {
        match self.evaluate_lazily(node)? {
            Value::TRUE => Ok(true),
            Value::FALSE => Ok(false),
            value => self.reader.force_value(value)?.to_boolean(),
        }
    }

    /// Runs an evaluation whose failure the caller handles. A failed constructor leaves items on
    /// the stack, which an enclosing one must not take for its own.
    #[inline(always)]
    fn attempt_evaluation<T>(
        &mut self,
        body: impl FnOnce(&mut Self) -> Fallible<T>,
    ) -> Fallible<T> {
        let stack_length = self.get_store().stack.len();
        let result = body(self);
        let stack = &mut self.get_store().stack;
        match result {
            Ok(_) => assert!(
                stack.len() == stack_length,
                "an evaluation left items on the stack"
            ),
            Err(_) => stack.truncate(stack_length),
        }
        result
    }

    /// Runs `shortcut`. After an evaluation error it returns `None`, and the caller evaluates the definition of its operator.
    #[inline]
    fn attempt_shortcut<T>(
        &mut self,
        shortcut: impl FnOnce(&mut Self) -> Fallible<Option<T>>,
    ) -> Fallible<Option<T>> {
        match self.attempt_evaluation(shortcut) {
            Err(fault) if self.is_recoverable(fault) => Ok(None),
            result => result,
        }
    }

    /// Whether an evaluation that failed with `fault` may be replaced by one that needs less.
    /// If only a nested tree prevents that, the task is repeated without nested trees.
    fn is_recoverable(&mut self, fault: Fault) -> bool {
        match fault {
            Fault::SetSize | Fault::InfiniteSet | Fault::Unsupported => self.recover_from_limit(),
            _ => fault == Fault::Evaluation,
        }
    }

    /// Returns false, and disables nested trees, if the limit was reached in one.
    fn recover_from_limit(&mut self) -> bool {
        if self.is_aborted {
            (self.disabled_optimizations).insert(Optimization::NestedTrees);
        }
        !self.is_aborted
    }

    #[inline(always)]
    pub fn evaluate_lazily(&mut self, node: &Node) -> Fallible<Value> {
        match node.kind {
            NodeKind::Constant(value) => Ok(value),
            NodeKind::Local(register) => match self.registers[register].0 {
                value if value.to_thunk().is_some() => calls::evaluate_thunk(self, node),
                value => Ok(value),
            },
            NodeKind::Variable(variable) => {
                let value = self.variables[variable];
                require(value != Value::NONE).map(|()| value)
            }
            _ => {
                self.step_count += 1;
                if self.step_count >= self.next_growth_check {
                    std::hint::cold_path();
                    self.next_growth_check = self.step_count + GROWTH_INTERVAL;
                    self.reader.get_store().grow_large_table(&self.stop);
                }
                self.check_cancellation()?;
                let stack_length = self.get_store().stack.len();
                let result = (node.handler)(self, node);
                debug_assert!(
                    result.is_err() || self.get_store().stack.len() == stack_length,
                    "a node left items on the stack"
                );
                result
            }
        }
    }

    fn evaluate_all(&mut self, nodes: &[Code]) -> Fallible<smallvec::SmallVec<[Value; 4]>> {
        nodes.iter().map(|node| self.evaluate(node)).collect()
    }

    /// Returns the operand that has the value of `node`, if it is a wrapper or a conditional.
    fn find_inner_node<'a>(&mut self, node: &'a Node) -> Fallible<Option<&'a Node>> {
        Ok(Some(match &node.kind {
            NodeKind::Cached(_, body) | NodeKind::Deferred(_, body) | NodeKind::Action(_, body) => {
                body
            }
            NodeKind::Bag(_, operands) => &operands[operands.len() - 1],
            NodeKind::Scope(registers, body) => {
                for &register in registers {
                    let (value, stamp) = self.registers[register];
                    if self.reader.recorder.is_inherited(stamp) {
                        self.trail.push((register, (value, stamp)));
                    }
                    self.registers[register].1 = Stamp::default();
                }
                body
            }
            NodeKind::Builtin(Builtin::If, operands) => {
                &operands[if self.evaluate_condition(&operands[0])? {
                    1
                } else {
                    2
                }]
            }
            NodeKind::Case(arms, other) => {
                for (condition, value) in arms {
                    if self.evaluate_condition(condition)? {
                        return Ok(Some(value));
                    }
                }
                other.as_ref().ok_or(Fault::Evaluation)?
            }
            _ => return Ok(None),
        }))
    }

    /// Descends through wrappers and conditionals while `is_entered` holds.
    #[inline]
    fn resolve_node<'a>(
        &mut self,
        mut node: &'a Node,
        is_entered: impl Fn(&Node) -> bool,
    ) -> Fallible<&'a Node> {
        while is_entered(node)
            && let Some(inner) = self.find_inner_node(node)?
        {
            node = inner;
        }
        Ok(node)
    }
}
