//! Lowering of the typed tree to the guarded-command IR.
//!
//! This is a partial evaluator. Ruleset parameters, the variables of unrolled loops and constant
//! arguments of inlined calls are bound to constants, and the IR's constructors fold the rest.

mod calls;
mod constructors;
mod expressions;
mod failures;
mod functions;
mod loops;
mod multisets;
mod normalization;
mod priorities;
mod properties;
mod statements;
mod storage;
mod summary;
mod unions;

use fleetcheck_model::ir::{Base, Command, Expr, Label, Location, Program};
use indexmap::IndexSet;

use self::constructors::attach_prelude;
use self::failures::Cause;
use self::storage::{Capture, LoweredBinding};
use self::summary::Summaries;
use crate::error::{Diagnostic, Result};
use crate::limits::MAX_LOCAL_COUNT;
use crate::typed::{
    Cover, CoverId, Expression, FunctionId, Header, Rule, Span, TypedModel, VariableKind,
};

/// Syntax nodes that inlining, and separately unrolling, may add to all routines together.
const TOTAL_BUDGET: usize = 1 << 21;
/// The same for one routine.
const ROUTINE_BUDGET: usize = 1 << 13;
/// The same for a start state, which runs only once.
const START_STATE_BUDGET: usize = 1 << 9;

#[derive(Clone, Copy, Debug, Default)]
pub struct LowerOptions {
    /// A cover whose hits become violations, so that the search returns a witness schedule. A
    /// declaration becomes the last invariants, of its negation, and so does a hit by a property.
    /// A statement makes its step fail.
    pub witness: Option<CoverId>,
}

struct Lowerer<'m> {
    model: &'m TypedModel,
    summaries: Summaries<'m>,
    /// The causes and lines of `Program::failures`.
    failures: IndexSet<(Cause, u32)>,
    /// Indexed by variable. An entry is meaningful while its variable is in scope.
    bindings: Vec<LoweredBinding>,
    /// The functions that are called at run time, in the order of `Program::functions`, each with
    /// the cover of the probe that calls it.
    called_functions: IndexSet<(FunctionId, Option<CoverId>)>,
    routine_budget: usize,
    routine: Routine,
}

/// The command, condition or function that is being lowered.
#[derive(Default)]
struct Routine {
    /// The index of the next free local.
    local_count: usize,
    max_local_count: usize,
    label_count: Label,
    inline_budget: usize,
    unroll_budget: usize,
    /// What `return` statements do, innermost inlined call last.
    return_targets: Vec<calls::ReturnTarget>,
    probe: Option<properties::Probe>,
}

pub fn lower_program(model: &TypedModel, options: &LowerOptions) -> Result<Program> {
    let mut lowerer = Lowerer::new(model)?;
    let mut invariants = lowerer.lower_properties(model.invariants.iter().enumerate())?;
    let mut cover_conditions = Vec::new();
    for (entry, mut condition) in lowerer.lower_cover_conditions()? {
        if options.witness == Some(condition.instance.declaration as CoverId) {
            condition.instance.declaration = model.invariants.len() as u32;
            condition.value = !condition.value;
            condition.value_on_failure = condition.value_on_failure.map(|value| !value);
            invariants.push(condition);
        } else {
            cover_conditions.push((entry, condition));
        }
    }
    let rules = lowerer.lower_rules(&model.rules, ROUTINE_BUDGET)?;
    let (predicates, cycle_queries) = lowerer.lower_leadsto()?;
    let mut program = Program {
        layout: model.create_layout(),
        start_states: lowerer.lower_rules(&model.start_states, START_STATE_BUDGET)?,
        fairness: properties::list_fairness(model, &rules),
        rules,
        invariants,
        liveness: lowerer.lower_properties(model.liveness.iter().enumerate())?,
        terminals: lowerer.lower_properties(model.terminals.iter().enumerate())?,
        predicates,
        cycle_queries,
        assumptions: lowerer.lower_properties(model.assumptions.iter().enumerate())?,
        cover_conditions,
        covers: model.list_cover_instances(),
        functions: lowerer.lower_called_functions()?,
        witness: options.witness.map(|cover| {
            let Cover {
                instances, span, ..
            } = &model.covers[cover];
            (
                instances.start,
                lowerer.intern_failure(Cause::Witness, *span),
            )
        }),
        failures: Vec::new(),
    };
    lowerer.apply_priorities(&mut program)?;
    lowerer.append_normalizations(&mut program);
    program.failures = lowerer.list_failures();
    Ok(program)
}

impl<'m> Lowerer<'m> {
    fn new(model: &'m TypedModel) -> Result<Self> {
        let summaries = Summaries::new(model);
        let routine_count = summaries.count_routines()?;
        let bindings = model.variables.iter().map(|variable| match variable.kind {
            VariableKind::Global { offset } => {
                LoweredBinding::Location(Location::new(Base::State, offset))
            }
            _ => LoweredBinding::Value(Expr::skip()),
        });
        Ok(Self {
            model,
            summaries,
            failures: IndexSet::new(),
            bindings: bindings.collect(),
            called_functions: IndexSet::new(),
            routine_budget: TOTAL_BUDGET / routine_count.max(1),
            routine: Routine::default(),
        })
    }

    /// Runs `lower` for a new routine at `span`, and returns its result.
    fn lower_routine<T>(
        &mut self,
        span: Span,
        max_budget: usize,
        lower: impl FnOnce(&mut Self) -> T,
    ) -> Result<T> {
        let budget = max_budget.min(self.routine_budget);
        self.routine = Routine {
            inline_budget: budget,
            unroll_budget: budget,
            ..Routine::default()
        };
        let result = lower(self);
        if self.routine.max_local_count > MAX_LOCAL_COUNT {
            let message = format!(
                "local variables and temporary copies exceed the limit of {MAX_LOCAL_COUNT} scalars"
            );
            return Err(Diagnostic::new(span, message));
        }
        Ok(result)
    }

    fn create_label(&mut self) -> Label {
        self.routine.label_count += 1;
        self.routine.label_count
    }

    fn lower_rules(&mut self, rules: &[Rule], max_budget: usize) -> Result<Vec<Command>> {
        let mut commands = Vec::new();
        for (declaration, rule) in rules.iter().enumerate() {
            for arguments in rule.header.list_arguments() {
                let (guard, body) =
                    self.lower_routine(rule.header.span, max_budget, |lowerer| {
                        lowerer.lower_rule(rule, &arguments)
                    })?;
                let instance = self
                    .model
                    .describe_instance(declaration, &rule.header, &arguments);
                commands.push(Command {
                    instance,
                    guard,
                    body,
                });
            }
        }
        Ok(commands)
    }

    /// Returns the guard and the body.
    fn lower_rule(&mut self, rule: &Rule, arguments: &[i64]) -> (Expr, Expr) {
        let (guard, capture) = self.lower_entry(&rule.header, arguments, rule.guard.as_ref());
        if !guard.get_range().contains(1) {
            return (guard, Expr::skip());
        }
        let mut statements = Vec::new();
        if capture == Capture::Substitute {
            self.bind_aliases(&rule.header.aliases, Capture::Store, &mut statements);
        }
        statements.push(self.lower_body(&rule.locals, &rule.body, None, Expr::skip()));

        (guard, Expr::sequence(statements))
    }

    /// Binds the parameters and aliases of `header` and lowers a guard or a property. Also returns
    /// how the aliases were bound: substituted ones keep the conjuncts of `condition` independent,
    /// but are invalid in code that writes.
    fn lower_entry(
        &mut self,
        header: &Header,
        arguments: &[i64],
        condition: Option<&Expression>,
    ) -> (Expr, Capture) {
        for (parameter, &argument) in header.parameters.iter().zip(arguments) {
            self.bindings[parameter.variable] = LoweredBinding::Value(Expr::constant(argument));
        }
        let has_writes = self.summaries.summarize_entry(header, condition).has_writes;
        let capture = if has_writes {
            Capture::Store
        } else {
            Capture::Substitute
        };
        let mut prelude = Vec::new();
        // Per `choose`, the bindings up to its multiset and the test of its entry.
        let mut choices = Vec::new();
        for alias in &header.aliases {
            self.bind_aliases(std::slice::from_ref(alias), capture, &mut prelude);
            if let Some(index) = self.model.find_choice(header, alias.variable) {
                choices.push((std::mem::take(&mut prelude), self.test_occupancy(index)));
            }
        }
        let value = condition.map_or(Expr::boolean(true), |condition| {
            self.lower_scalar(condition)
        });
        let value = attach_prelude(prelude, value);
        let attach_choice =
            |value, (prelude, test)| attach_prelude(prelude, Expr::all([test, value]));
        (choices.into_iter().rfold(value, attach_choice), capture)
    }
}
