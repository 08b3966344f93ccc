//! The memory, bindings and limits of one evaluation.

use std::borrow::Cow;

use fleetcheck_model::{CancellationToken, Failure};

use super::{Instantiation, Interpreter, Slot};
use crate::TypedModel;
use crate::typed::{Alias, CoverId, Header, Rule, Span, TypeId, VariableId, VariableKind};

/// Loop iterations plus calls in one evaluation. It only makes the replay of an endless loop
/// terminate, and is far above what compiled code permits.
const MAX_STEP_COUNT: u64 = 1 << 28;

/// Why an evaluation ends early.
pub(super) enum Interrupt {
    /// An `assume` statement is false, or a `choose` has a free entry.
    Abandoned,
    Failed(Box<Failure>),
}

pub(super) type Evaluated<T> = Result<T, Interrupt>;

/// Index into the globals, followed by the stack.
pub(super) type Address = usize;

pub(super) struct Evaluation<'a> {
    pub model: &'a TypedModel,
    stop: &'a CancellationToken,
    pub globals: Cow<'a, [Slot]>,
    stack: Vec<Slot>,
    /// The last entry of a variable belongs to its innermost activation.
    bindings: Vec<(VariableId, Address)>,
    pub covers_hit: Vec<CoverId>,
    pub recursion_depth: usize,
    step_count: u64,
}

impl<'a> Evaluation<'a> {
    pub fn new(interpreter: &'a Interpreter, state: &'a [Slot]) -> Self {
        Self {
            model: interpreter.model,
            stop: &interpreter.stop,
            globals: Cow::Borrowed(state),
            stack: Vec::new(),
            bindings: Vec::new(),
            covers_hit: Vec::new(),
            recursion_depth: 0,
            step_count: 0,
        }
    }

    /// Binds the header of `rule`, and returns whether its guard holds.
    pub fn evaluate_guard(&mut self, rule: &Rule, arguments: &[i64]) -> Evaluated<bool> {
        let result = self.bind_header(&rule.header, arguments).and_then(|()| {
            (rule.guard.as_ref()).map_or(Ok(true), |guard| self.evaluate_condition(guard))
        });
        match result {
            Err(Interrupt::Abandoned) => Ok(false),
            result => result,
        }
    }

    /// Returns whether the rule was enabled. `blockers` are the instances that take priority over it.
    pub fn run_rule(
        &mut self,
        rule: &Instantiation<Rule>,
        blockers: &[Instantiation<Rule>],
    ) -> Evaluated<bool> {
        if !self.evaluate_guard(rule.declaration, &rule.arguments)? {
            return Ok(false);
        }
        for blocker in blockers {
            if self.run_in_scope(|it| it.evaluate_guard(blocker.declaration, &blocker.arguments))? {
                return Ok(false);
            }
        }
        self.bind_locals(&rule.declaration.locals);
        self.run_block(&rule.declaration.body).map(|_| true)
    }

    pub fn bind_header(&mut self, header: &Header, arguments: &[i64]) -> Evaluated<()> {
        self.check_cancellation(header.span)?;
        for (parameter, &argument) in header.parameters.iter().zip(arguments) {
            self.bind_value(parameter.variable, &[Some(argument)]);
        }
        for alias in &header.aliases {
            self.bind_aliases(std::slice::from_ref(alias))?;
            let choice = self.model.find_choice(header, alias.variable);
            if choice.is_some_and(|index| !self.is_occupied(index)) {
                return Err(Interrupt::Abandoned);
            }
        }
        Ok(())
    }

    pub fn bind_aliases(&mut self, aliases: &[Alias]) -> Evaluated<()> {
        for Alias { variable, value } in aliases {
            if self.model.variables[*variable].kind == VariableKind::ReferenceAlias {
                let address = self.locate_designator(value)?;
                self.bind_address(*variable, address);
            } else {
                let slots = self.evaluate_slots(value)?;
                self.bind_value(*variable, &slots);
            }
        }
        Ok(())
    }

    pub fn bind_locals(&mut self, locals: &[VariableId]) {
        for &local in locals {
            let slot_count = self.count_slots(self.model.variables[local].type_id);
            self.bind_value(local, &vec![None; slot_count]);
        }
    }

    pub fn bind_value(&mut self, variable: VariableId, slots: &[Slot]) {
        let address = self.push_slots(slots);
        self.bind_address(variable, address);
    }

    pub fn bind_address(&mut self, variable: VariableId, address: Address) {
        self.bindings.push((variable, address));
    }

    pub fn push_slots(&mut self, slots: &[Slot]) -> Address {
        let address = self.globals.len() + self.stack.len();
        self.stack.extend_from_slice(slots);
        address
    }

    /// Runs `run`, then drops the bindings and stack slots that it added.
    pub fn run_in_scope<T>(&mut self, run: impl FnOnce(&mut Self) -> T) -> T {
        let (slot_count, binding_count) = (self.stack.len(), self.bindings.len());
        let result = run(self);
        self.stack.truncate(slot_count);
        self.bindings.truncate(binding_count);
        result
    }

    pub fn locate_variable(&self, variable: VariableId) -> Address {
        if let VariableKind::Global { offset } = self.model.variables[variable].kind {
            return offset;
        }
        let binding = self.bindings.iter().rfind(|(bound, _)| *bound == variable);
        binding
            .expect("the type checker resolves only variables in scope")
            .1
    }

    pub fn count_slots(&self, type_id: TypeId) -> usize {
        self.model.types[type_id].scalar_count
    }

    pub fn read_slots(&self, address: Address, slot_count: usize) -> &[Slot] {
        match address.checked_sub(self.globals.len()) {
            Some(offset) => &self.stack[offset..][..slot_count],
            None => &self.globals[address..][..slot_count],
        }
    }

    pub fn write_slots(&mut self, address: Address, slots: &[Slot]) {
        let target = match address.checked_sub(self.globals.len()) {
            Some(offset) => &mut self.stack[offset..],
            None => &mut self.globals.to_mut()[address..],
        };
        target[..slots.len()].copy_from_slice(slots);
    }

    fn check_cancellation(&self, span: Span) -> Evaluated<()> {
        match self.stop.is_cancelled() {
            true => exceed_limit(span, "interrupted".to_owned()),
            false => Ok(()),
        }
    }

    pub fn count_step(&mut self, span: Span) -> Evaluated<()> {
        self.check_cancellation(span)?;
        self.step_count += 1;
        if self.step_count > MAX_STEP_COUNT {
            return exceed_limit(
                span,
                format!("more than {MAX_STEP_COUNT} loop iterations and calls"),
            );
        }
        Ok(())
    }

    /// Returns the source text of `span` on one line, so that line ends do not affect a message.
    pub fn quote_source(&self, span: Span) -> String {
        let words: Vec<_> = self.model.get_text(span).split_whitespace().collect();
        format!("`{}`", words.join(" "))
    }
}

pub(super) fn fail_at<T>(span: Span, message: String) -> Evaluated<T> {
    Err(create_failure(span, message, false))
}

pub(super) fn exceed_limit<T>(span: Span, message: String) -> Evaluated<T> {
    Err(create_failure(span, message, true))
}

fn create_failure(span: Span, message: String, is_limit: bool) -> Interrupt {
    Interrupt::Failed(Box::new(Failure {
        message,
        line: span.line,
        is_limit,
    }))
}
