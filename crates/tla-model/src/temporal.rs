//! Turns the negation of each temporal property into searches for a fair cycle.

use fleetcheck_model::{CycleQuery, Fairness, FairnessKind, Instance};
use fleetcheck_tla::{Behavior, Builtin, Diagnostic, Result, Specification, Temporal};
use itertools::Itertools;

use crate::code::Code;
use crate::compiler::Compiler;
use crate::compiler::nodes::create_builtin;

const MAX_QUERY_COUNT: usize = 4096;

#[derive(Default)]
pub struct TemporalChecks {
    pub state_predicates: Vec<Code>,
    pub step_predicates: Vec<Code>,
    pub fairness: Vec<Fairness>,
    /// `Instance::declaration` indexes `Specification::temporal_properties`.
    pub queries: Vec<CycleQuery>,
}

/// A formula in negation normal form.
#[derive(Clone)]
enum Formula {
    State(Code),
    Step(Code),
    /// A conjunction if the flag is set, and otherwise a disjunction.
    Junction(bool, Vec<Formula>),
    Always(Box<Formula>),
    Eventually(Box<Formula>),
}

/// A conjunction of the conditions that a [`CycleQuery`] can express.
#[derive(Clone, Default)]
struct Conjunction {
    /// The first of `precondition` and `premise` refers to some state, and not to the first.
    is_eventual: bool,
    /// If not empty, `premise` and `suffix` refer to this state or a later one.
    precondition: Vec<Code>,
    premise: Vec<Code>,
    suffix: Vec<Code>,
    loop_invariants: Vec<Code>,
    step_invariants: Vec<Code>,
    recurring_states: Vec<Code>,
    recurring_steps: Vec<Code>,
}

impl Conjunction {
    /// Whether the formula holds on a behaviour if and only if it holds on each of its suffixes.
    fn is_prefix_independent(&self) -> bool {
        self.precondition.is_empty() && self.premise.is_empty() && self.suffix.is_empty()
    }

    /// Whether the formula constrains only the first state and the loop.
    fn is_initial_condition(&self) -> bool {
        !self.is_eventual && self.precondition.is_empty() && self.suffix.is_empty()
    }

    fn conjoin(mut self, other: &Self) -> Option<Self> {
        let is_immediate = |operand: &Self| !operand.is_eventual && operand.precondition.is_empty();
        if other.is_prefix_independent() || is_immediate(&self) && is_immediate(other) {
            self.premise.extend_from_slice(&other.premise);
            self.suffix.extend_from_slice(&other.suffix);
        } else if self.is_prefix_independent()
            || self.is_initial_condition() && other.is_eventual == other.precondition.is_empty()
        {
            self.is_eventual = other.is_eventual && self.premise.is_empty();
            self.precondition = [&self.premise[..], &other.precondition].concat();
            self.premise.clone_from(&other.premise);
            self.suffix.clone_from(&other.suffix);
        } else {
            return (other.is_initial_condition() && !is_immediate(&self))
                .then(|| other.clone().conjoin(&self))
                .flatten();
        }
        self.loop_invariants
            .extend_from_slice(&other.loop_invariants);
        self.step_invariants
            .extend_from_slice(&other.step_invariants);
        self.recurring_states
            .extend_from_slice(&other.recurring_states);
        self.recurring_steps
            .extend_from_slice(&other.recurring_steps);
        Some(self)
    }

    /// Returns `<>self`.
    fn make_eventual(mut self) -> Self {
        if self.precondition.is_empty() && self.premise.is_empty() {
            self.loop_invariants.append(&mut self.suffix);
        }
        self.is_eventual = !self.is_prefix_independent();
        self
    }
}

fn compile_formula<'a>(
    compiler: &mut Compiler<'a>,
    formula: &'a Temporal,
    is_positive: bool,
) -> Result<Formula> {
    let apply_sign = |code| {
        if is_positive {
            code
        } else {
            create_builtin(Builtin::Not, [code])
        }
    };
    Ok(match formula {
        Temporal::State(predicate) => {
            Formula::State(apply_sign(compiler.compile_formula(predicate)?))
        }
        Temporal::Action(predicate) => {
            Formula::Step(apply_sign(compiler.compile_formula(predicate)?))
        }
        Temporal::Not(operand) => compile_formula(compiler, operand, !is_positive)?,
        Temporal::And(operands) | Temporal::Or(operands) => {
            let is_conjunction = matches!(formula, Temporal::And(_)) == is_positive;
            let operands = operands
                .iter()
                .map(|operand| compile_formula(compiler, operand, is_positive));
            create_junction(is_conjunction, operands.try_collect()?)
        }
        Temporal::Always(operand) | Temporal::Eventually(operand) => {
            let operand = Box::new(compile_formula(compiler, operand, is_positive)?);
            match matches!(formula, Temporal::Always(_)) == is_positive {
                true => Formula::Always(operand),
                false => Formula::Eventually(operand),
            }
        }
    })
}

/// Merges the operands that are state predicates.
fn create_junction(is_conjunction: bool, operands: Vec<Formula>) -> Formula {
    let (mut states, mut others) = (Vec::new(), Vec::new());
    for operand in operands {
        match operand {
            Formula::State(code) => states.push(code),
            other => others.push(other),
        }
    }
    if !states.is_empty() || others.is_empty() {
        let builtin = if is_conjunction {
            Builtin::And
        } else {
            Builtin::Or
        };
        others.push(Formula::State(create_builtin(builtin, states)));
    }
    match <[Formula; 1]>::try_from(others) {
        Ok([operand]) => operand,
        Err(others) => Formula::Junction(is_conjunction, others),
    }
}

/// Returns the disjunctive normal form of `formula`, or `None` if queries cannot express it.
fn list_disjuncts(formula: &Formula) -> Option<Vec<Conjunction>> {
    use Formula::*;
    let mut conjunction = Conjunction::default();
    let always = |operand: &Formula| Always(Box::new(operand.clone()));
    let eventually = |operand: &Formula| Eventually(Box::new(operand.clone()));
    match formula {
        State(code) => conjunction.premise.push(code.clone()),
        Step(_) => return None,
        Junction(false, operands) => {
            return operands
                .iter()
                .map(list_disjuncts)
                .collect::<Option<Vec<_>>>()
                .map(|lists| lists.concat());
        }
        Junction(true, operands) => {
            return operands
                .iter()
                .try_fold(vec![conjunction], |left, operand| {
                    let right = list_disjuncts(operand)
                        .filter(|right| left.len() * right.len() <= MAX_QUERY_COUNT)?;
                    (left.into_iter().cartesian_product(&right))
                        .map(|(left, right)| left.conjoin(right))
                        .collect()
                });
        }
        Eventually(operand) => match &**operand {
            Always(inner) if let Step(code) = &**inner => {
                conjunction.step_invariants.push(code.clone())
            }
            Always(inner) if let Junction(true, operands) = &**inner => {
                let conjuncts = operands.iter().map(|operand| eventually(&always(operand)));
                return list_disjuncts(&Junction(true, conjuncts.collect()));
            }
            operand => {
                return Some(
                    list_disjuncts(operand)?
                        .into_iter()
                        .map(Conjunction::make_eventual)
                        .collect(),
                );
            }
        },
        Always(operand) => match &**operand {
            State(code) => conjunction.suffix.push(code.clone()),
            Always(_) => return list_disjuncts(operand),
            Junction(true, operands) => {
                return list_disjuncts(&Junction(true, operands.iter().map(always).collect()));
            }
            Eventually(inner) if let State(code) = &**inner => {
                conjunction.recurring_states.push(code.clone())
            }
            Eventually(inner) if let Step(code) = &**inner => {
                conjunction.recurring_steps.push(code.clone())
            }
            Eventually(inner) if let Junction(false, operands) = &**inner => {
                let disjuncts = operands.iter().map(|operand| always(&eventually(operand)));
                return list_disjuncts(&Junction(false, disjuncts.collect()));
            }
            operand => {
                return list_disjuncts(operand)
                    .filter(|disjuncts| disjuncts.iter().all(Conjunction::is_prefix_independent));
            }
        },
    }
    Some(vec![conjunction])
}

fn add_predicate(predicates: &mut Vec<Code>, code: Code) -> usize {
    predicates.push(code);
    predicates.len() - 1
}

impl TemporalChecks {
    /// Adds the conditions of `formula` from left to right, as the interpreter lists them.
    fn add_conditions<'a>(
        &mut self,
        compiler: &mut Compiler<'a>,
        formula: &'a Temporal,
    ) -> Result<()> {
        match formula {
            Temporal::State(predicate) => self
                .state_predicates
                .push(compiler.compile_formula(predicate)?),
            Temporal::Always(operand) if let Temporal::Action(action) = &**operand => {
                let negation = create_builtin(Builtin::Not, [compiler.compile_formula(action)?]);
                self.step_predicates.push(negation);
            }
            Temporal::Action(action) => {
                self.step_predicates.push(compiler.compile_formula(action)?)
            }
            Temporal::Not(operand) | Temporal::Always(operand) | Temporal::Eventually(operand) => {
                self.add_conditions(compiler, operand)?
            }
            Temporal::And(operands) | Temporal::Or(operands) => {
                for operand in operands {
                    self.add_conditions(compiler, operand)?;
                }
            }
        }
        Ok(())
    }

    fn add_query(&mut self, instance: Instance, conjunction: Conjunction) {
        let conjoin =
            |codes: Vec<Code>| (!codes.is_empty()).then(|| create_builtin(Builtin::And, codes));
        let mut add_state = |code| add_predicate(&mut self.state_predicates, code);
        let mut add_step = |code| add_predicate(&mut self.step_predicates, code);
        self.queries.push(CycleQuery {
            instance,
            is_fairness_witness: false,
            is_initial: !conjunction.is_eventual && !conjunction.is_prefix_independent(),
            precondition: conjoin(conjunction.precondition).map(&mut add_state),
            premise: conjoin(conjunction.premise).map(&mut add_state),
            suffix: conjoin(conjunction.suffix).map(&mut add_state),
            loop_invariant: conjoin(conjunction.loop_invariants).map(&mut add_state),
            recurring: conjunction
                .recurring_states
                .into_iter()
                .map(add_state)
                .collect(),
            forbidden_step: conjoin(conjunction.step_invariants)
                .map(|code| add_step(create_builtin(Builtin::Not, [code]))),
            recurring_steps: conjunction
                .recurring_steps
                .into_iter()
                .map(add_step)
                .collect(),
        });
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
    let assumed = behavior.temporal_assumptions.iter().map(|it| &it.1);
    for formula in assumed.chain(
        specification
            .temporal_properties
            .iter()
            .map(|it| &it.formula),
    ) {
        checks.add_conditions(compiler, formula)?;
    }
    for fairness in &behavior.fairness {
        let enabled = add_predicate(
            &mut checks.state_predicates,
            compiler.compile_formula(&fairness.enabled)?,
        );
        let taken = add_predicate(
            &mut checks.step_predicates,
            compiler.compile_formula(&fairness.action)?,
        );
        checks.fairness.push(Fairness {
            instance: Instance {
                name: fairness.name.clone(),
                ..Instance::default()
            },
            kind: if fairness.is_strong {
                FairnessKind::Strong
            } else {
                FairnessKind::Weak
            },
            rules: Vec::new(),
            predicates: Some((enabled, taken)),
        });
    }
    let mut assumptions = Vec::new();
    for (span, formula) in &behavior.temporal_assumptions {
        assumptions.push(compile_formula(compiler, formula, true)?);
        list_disjuncts(&Formula::Junction(true, assumptions.clone()))
            .ok_or_else(|| specification.refuse_conjunct(*span))?;
    }
    for (property, declaration) in specification.temporal_properties.iter().zip(0..) {
        let mut conjuncts = assumptions.clone();
        conjuncts.push(compile_formula(compiler, &property.formula, false)?);
        let disjuncts = list_disjuncts(&Formula::Junction(true, conjuncts)).ok_or_else(|| {
            Diagnostic::unsupported(
                None,
                format!(
                    "the nesting of temporal operators in the property {}",
                    property.name
                ),
            )
        })?;
        for conjunction in disjuncts {
            let name = property.name.clone();
            checks.add_query(
                Instance {
                    name,
                    declaration,
                    ..Instance::default()
                },
                conjunction,
            );
        }
    }
    if !(assumptions.is_empty() && behavior.fairness.is_empty()) {
        let first_witness = checks.queries.len();
        for conjunction in list_disjuncts(&Formula::Junction(true, assumptions))
            .into_iter()
            .flatten()
        {
            checks.add_query(Instance::default(), conjunction);
        }
        (checks.queries[first_witness..].iter_mut())
            .for_each(|query| query.is_fairness_witness = true);
    }
    Ok(checks)
}
