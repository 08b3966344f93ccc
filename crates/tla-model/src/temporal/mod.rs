//! Turns the negation of each temporal property into searches for a fair cycle.

pub mod fair_rules;
mod fairness;
mod late_guards;
mod normal_form;
mod pattern;

use fleetcheck_model::{CycleQuery, Fairness, Instance, QueryKind, StateCondition};
use fleetcheck_tla::{Behavior, Builtin, Diagnostic, Result, Specification, Temporal};
use itertools::Itertools;

use self::fairness::FairAction;
use self::normal_form::{Formula, list_patterns};
use self::pattern::MAX_PATTERN_COUNT;
use crate::code::nodes::create_builtin;
use crate::code::{Closure, Code};
use crate::compiler::Compiler;

/// Both lists of predicates begin with those of the temporal formulas, in the interpreter's order.
#[derive(Default)]
pub struct TemporalChecks {
    pub state_predicates: Vec<Code>,
    pub step_predicates: Vec<Code>,
    /// Actions, each with a step predicate that holds on exactly the steps of its actions that change
    /// the state.
    pub step_generators: Vec<(Closure, usize)>,
    /// Each `<<A>>_v` of a fairness condition whose steps come from rules or generators.
    pub unevaluated_actions: Vec<Code>,
    /// Action properties that find the other errors of `unevaluated_actions`. They are never false.
    pub step_checks: Vec<Code>,
    pub fairness: Vec<Fairness>,
    /// `Instance::declaration` indexes `Specification::temporal_properties`.
    pub queries: Vec<CycleQuery>,
    /// Every path can be continued fairly, if the constraints are ignored.
    pub is_machine_closed: bool,
    /// Until [`Self::resolve_fairness`] turns them into `fairness`.
    fair_actions: Vec<FairAction>,
    has_assumptions: bool,
    /// Every assignment of the fair actions and of the rules is comparable with the others of its variable.
    has_comparable_values: bool,
    /// Why the formulas cannot be checked on sets, with the line.
    pub set_obstacle: Option<String>,
}

fn add_predicate(predicates: &mut Vec<Code>, code: Code) -> usize {
    predicates.push(code);
    predicates.len() - 1
}

impl TemporalChecks {
    /// Returns `formula`, or its negation unless `is_positive`.
    fn compile_formula<'a>(
        &mut self,
        compiler: &mut Compiler<'a>,
        formula: &'a Temporal,
        is_positive: bool,
    ) -> Result<Formula> {
        let is_universal = matches!(formula, Temporal::And(_) | Temporal::Always(_)) == is_positive;
        Ok(match formula {
            Temporal::State(predicate) => {
                let index = add_predicate(
                    &mut self.state_predicates,
                    compiler.compile_formula(predicate)?,
                );
                let condition = StateCondition::Predicate(index);
                Formula::State(if is_positive { condition } else { !condition })
            }
            Temporal::Always(operand) | Temporal::Eventually(operand)
                if let Temporal::Action(action) = &**operand =>
            {
                let mut code = compiler.compile_formula(action)?;
                if matches!(formula, Temporal::Always(_)) {
                    code = create_builtin(Builtin::Not, [code]);
                }
                let location = compiler.get_specification().format_location(action.span);
                (self.set_obstacle).get_or_insert(format!(
                    "{location}: this temporal formula has a condition on steps"
                ));
                let index = add_predicate(&mut self.step_predicates, code);
                match is_universal {
                    true => Formula::NoStep(index),
                    false => Formula::SomeStep(index),
                }
            }
            Temporal::Action(_) => unreachable!("an action is the operand of `[]` or `<>`"),
            Temporal::Not(operand) => self.compile_formula(compiler, operand, !is_positive)?,
            Temporal::And(operands) | Temporal::Or(operands) => {
                let operands = (operands.iter())
                    .map(|operand| self.compile_formula(compiler, operand, is_positive));
                Formula::create_junction(is_universal, operands.try_collect()?)
            }
            Temporal::Always(operand) | Temporal::Eventually(operand) => {
                let operand = self.compile_formula(compiler, operand, is_positive)?.into();
                match is_universal {
                    true => Formula::Always(operand),
                    false => Formula::Eventually(operand),
                }
            }
        })
    }
}

pub fn compile_temporal_checks<'a>(
    compiler: &mut Compiler<'a>,
    specification: &'a Specification,
    behavior: &'a Behavior,
) -> Result<TemporalChecks> {
    let mut checks = TemporalChecks::default();
    if specification.temporal_properties.is_empty() {
        return Ok(checks);
    }
    let (mut assumptions, mut witnesses) = (Vec::new(), vec![CycleQuery::default()]);
    for (span, formula) in &behavior.temporal_assumptions {
        assumptions.push(checks.compile_formula(compiler, formula, true)?);
        witnesses = list_patterns(&Formula::And(assumptions.clone()))
            .ok_or_else(|| specification.refuse_conjunct(*span))?;
    }
    for (property, declaration) in specification.temporal_properties.iter().zip(0..) {
        let mut conjuncts = assumptions.clone();
        conjuncts.push(checks.compile_formula(compiler, &property.formula, false)?);
        let name = &property.name;
        let patterns = list_patterns(&Formula::And(conjuncts)).ok_or_else(|| {
            let feature =
                format!("the property {name}, which needs more than {MAX_PATTERN_COUNT} searches,");
            Diagnostic::unsupported(None, feature)
        })?;
        let instance = Instance {
            name: name.clone(),
            declaration,
            ..Instance::default()
        };
        checks
            .queries
            .extend(patterns.into_iter().map(|pattern| CycleQuery {
                instance: instance.clone(),
                ..pattern
            }));
    }
    if witnesses.is_empty() {
        // The assumptions are false, and so is this condition.
        witnesses = list_patterns(&Formula::Always(
            Formula::State(!StateCondition::TRUE).into(),
        ))
        .unwrap_or_default();
    }
    checks
        .queries
        .extend(witnesses.into_iter().map(|pattern| CycleQuery {
            kind: QueryKind::FairnessWitness,
            ..pattern
        }));
    checks.has_assumptions = !assumptions.is_empty();
    let actions = behavior
        .fairness
        .iter()
        .map(|it| FairAction::compile(compiler, it));
    checks.fair_actions = actions.try_collect()?;
    checks.has_comparable_values = specification.has_comparable_fair_actions();
    for action in (checks.fair_actions.iter()).filter(|_| !checks.has_comparable_values) {
        (checks.step_checks).extend(action.compile_step_check(compiler, specification)?);
    }
    tracing::debug!(
        step_check_count = checks.step_checks.len(),
        "compiled the fairness conditions"
    );
    Ok(checks)
}
