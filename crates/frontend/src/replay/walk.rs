//! Runs the steps of a schedule, and checks each state on the way.

use itertools::Itertools;

use super::checks::{Finding, check_step, create_finding};
use super::goal::Goal;
use super::path::{Path, PathStep};
use crate::catalog::Catalogs;
use crate::{Effect, Firing, Form, Interpreter, PropertyKind, Reference, Violation};

/// Why a walk ends before its last step.
pub(crate) enum Halt {
    Reproduced(Box<Finding>),
    /// The step fails, in another way than the schedule claims.
    Failed,
    /// A guard or an assumption blocks the step.
    Blocked(String),
    Undecided(String),
}

impl From<String> for Halt {
    fn from(reason: String) -> Self {
        Self::Undecided(reason)
    }
}

pub(crate) struct Walk<'a, I: Interpreter> {
    pub interpreter: &'a I,
    catalogs: &'a Catalogs<'a>,
    pub goal: Goal<'a>,
    pub path: Path<I::State>,
    /// The first violation that the schedule does not claim.
    pub other_finding: Option<Finding>,
    /// Why the path may not be the one that the schedule means, or may hide a violation.
    pub ambiguity: Option<String>,
    /// The conditions of liveness properties are not evaluated in the states before this index.
    pub first_liveness_index: usize,
    /// Whether any property is evaluated.
    pub checks_properties: bool,
    /// The index of the schedule's last step. If given, a step that has both a successor and a failure
    /// takes the successor, unless it is the last one and has the claimed failure.
    pub last_index: Option<usize>,
    pub has_skipped_failure: bool,
}

impl<'a, I: Interpreter> Walk<'a, I> {
    pub fn new(interpreter: &'a I, catalogs: &'a Catalogs<'a>, goal: Goal<'a>) -> Self {
        Self {
            interpreter,
            catalogs,
            goal,
            path: Path::default(),
            other_finding: None,
            ambiguity: None,
            first_liveness_index: 0,
            checks_properties: true,
            last_index: None,
            has_skipped_failure: false,
        }
    }

    pub fn run_step(&mut self, reference: &Reference) -> Result<(), Halt> {
        let catalog = self.catalogs.get_step_catalog(self.path.steps.len());
        let selection = catalog.resolve_reference(reference, true)?;
        let (index, previous) = (selection.declaration, self.path.states.last());
        let mut firings = self
            .interpreter
            .fire_declaration(index, &selection.indexes, previous);
        firings.retain(|firing| selection.matches_arguments(&firing.arguments));
        let firing = self.choose_firing(firings, reference)?;
        if self.ambiguity.is_none() && matches!(firing.effect, Effect::Disabled | Effect::Pruned(_))
        {
            self.ambiguity = self.find_moved_step(index, reference);
        }
        self.apply_firing(index, firing)
    }

    /// Appends `firing`, of the start state or rule `index`, to the path.
    pub fn apply_firing(&mut self, index: usize, firing: Firing<I::State>) -> Result<(), Halt> {
        let catalog = self.catalogs.get_step_catalog(self.path.steps.len());
        let declaration = &catalog.declarations[index];
        let refuse_step = |cause: &str| {
            let (name, line) = (&declaration.name, declaration.location.line);
            Halt::Blocked(format!("{name:?} (line {line}) {cause}"))
        };
        let notation = self.interpreter.get_outline().notation;
        let bind_parameters = || declaration.bind_parameters(&firing.arguments, notation);
        let step = PathStep {
            declaration: index,
            arguments: firing.arguments.clone(),
        };
        const PRUNED: &str = "leads to a state that an assumption excludes";
        match firing.effect {
            Effect::Disabled => {
                let state = self.path.states.last();
                let conjunct = state.and_then(|state| {
                    self.interpreter
                        .find_false_conjunct(index, &step.arguments, state)
                });
                let cause = conjunct.map(|conjunct| format!(": `{}` is false", conjunct.text));
                Err(refuse_step(&format!(
                    "is not enabled{}",
                    cause.unwrap_or_default()
                )))
            }
            Effect::Pruned(None) => Err(refuse_step(PRUNED)),
            Effect::Pruned(Some(state)) => {
                let had_finding = self.other_finding.is_some();
                self.enter_state(step, state)?;
                if self.checks_properties && had_finding == self.other_finding.is_some() {
                    self.path.steps.pop();
                    self.path.states.pop();
                    return Err(refuse_step(PRUNED));
                }
                Err(Halt::Failed)
            }
            Effect::Failed(error) => {
                self.path.steps.push(step);
                self.record_finding(error.into_finding(bind_parameters())?)?;
                Err(Halt::Failed)
            }
            Effect::Fired(state) => {
                let result = self.enter_state(step, state);
                match self.goal {
                    Goal::Cover(cover) if firing.covers_hit.contains(&cover) => {
                        let declaration = &self.catalogs.covers.declarations[cover];
                        let violation = Violation {
                            kind: PropertyKind::Witness,
                            property: declaration.name.clone(),
                            parameters: bind_parameters(),
                            line: Some(declaration.location.line),
                            ..Violation::default()
                        };
                        let property = None;
                        self.record_finding(Finding {
                            violation,
                            property,
                        })
                    }
                    _ => result,
                }
            }
        }
    }

    /// Returns why the blocked step `reference` of rule `index` may now belong to another rule: a
    /// disjunct has got a name since the schedule was written, and such a rule is enabled.
    fn find_moved_step(&self, index: usize, reference: &Reference) -> Option<String> {
        let (state, rules) = (self.path.states.last()?, &self.catalogs.rules);
        // Earlier versions wrote no checksum, so its absence shows no change.
        reference.nested_checksum.as_ref()?;
        if reference.nested_checksum == rules.compute_nested_checksum(index) {
            return None;
        }
        let nested_rule = rules.declarations[index]
            .nested_rules
            .iter()
            .find(|&&rule| {
                let firings = self.interpreter.fire_declaration(rule, &[], Some(state));
                firings.iter().any(|it| it.effect != Effect::Disabled)
            })?;
        Some(format!(
            "step {} is no longer one of {:?} itself, but may be one of its disjunct {:?}",
            self.path.steps.len(),
            reference.name,
            rules.declarations[*nested_rule].name
        ))
    }

    /// Selects among the `firings` of one instance. See [`Self::last_index`] for failures.
    fn choose_firing(
        &mut self,
        mut firings: Vec<Firing<I::State>>,
        reference: &Reference,
    ) -> Result<Firing<I::State>, String> {
        let name = &reference.name;
        let is_failure = |firing: &Firing<_>| matches!(firing.effect, Effect::Failed(_));
        let mut failures = Vec::from_iter(firings.extract_if(.., |it| is_failure(it)));
        let is_claimed = |firing: &Firing<_>| match &firing.effect {
            Effect::Failed(error) => {
                (error.clone().into_finding(Vec::new())).is_ok_and(|it| self.goal.is_met_by(&it))
            }
            _ => false,
        };
        let claimed_index = failures.iter().position(is_claimed);
        let is_last = self.last_index == Some(self.path.steps.len());
        let mut failure =
            (!failures.is_empty()).then(|| failures.swap_remove(claimed_index.unwrap_or(0)));
        if let Some(failure) =
            failure.take_if(|_| self.last_index.is_none() || is_last && claimed_index.is_some())
        {
            return Ok(failure);
        }
        self.has_skipped_failure |= failure.is_some() && !firings.is_empty();
        if firings
            .iter()
            .any(|firing| firing.get_successor().is_some())
        {
            firings.retain(|firing| firing.get_successor().is_some());
            let outline = self.interpreter.get_outline();
            for (variable_name, text) in &reference.choice {
                let variable = (outline
                    .variables
                    .iter()
                    .position(|name| name == variable_name))
                .ok_or_else(|| format!("the model has no variable {variable_name:?}"))?;
                firings.retain(|firing| {
                    let read = |state| self.interpreter.read_variable(state, variable);
                    (firing.get_successor().map(read))
                        .is_some_and(|value| value.has_text(text, outline.notation))
                });
            }
            if !firings.iter().map(Firing::get_successor).all_equal() {
                let index = self.path.steps.len();
                let describe = || format!("step {index}, {name:?}, now has several successors");
                self.ambiguity.get_or_insert_with(describe);
            }
        }
        firings.into_iter().next().or(failure).ok_or_else(|| {
            let index = self.path.steps.len();
            format!("step {index}, {name:?}, has no instance with the parameters and the choice of the schedule")
        })
    }

    fn enter_state(&mut self, step: PathStep, state: I::State) -> Result<(), Halt> {
        if !self.checks_properties {
            self.path.steps.push(step);
            self.path.states.push(state);
            return Ok(());
        }
        let interpreter = self.interpreter;
        let checks_liveness = self.path.states.len() >= self.first_liveness_index;
        let mut findings = check_step(
            interpreter,
            self.path.states.last(),
            &state,
            checks_liveness,
        )
        .collect_vec();
        for (index, property) in interpreter.get_properties().iter().enumerate() {
            if let (Goal::Cover(cover), &Form::Cover(condition)) = (&self.goal, &property.form)
                && property.declaration == *cover
                && interpreter.evaluate_condition(condition, &state, &state) == Ok(true)
            {
                findings.push(Ok(create_finding(
                    interpreter,
                    index,
                    PropertyKind::Witness,
                )));
            }
        }
        self.path.steps.push(step);
        self.path.states.push(state);
        let (findings, limits): (Vec<_>, Vec<_>) = findings.into_iter().partition_result();
        findings
            .into_iter()
            .try_for_each(|finding| self.record_finding(finding))?;
        // The claimed violation may still occur.
        self.ambiguity = self.ambiguity.take().or(limits.into_iter().next());
        Ok(())
    }

    /// Notes `finding` at the end of the path. Halts if it is the one that the schedule claims.
    pub fn record_finding(&mut self, mut finding: Finding) -> Result<(), Halt> {
        finding.violation.length = Some(self.path.get_length());
        if self.goal.is_met_by(&finding) {
            return Err(Halt::Reproduced(finding.into()));
        }
        self.other_finding.get_or_insert(finding);
        Ok(())
    }
}

impl<State> Firing<State> {
    /// Returns the successor, if properties are checked in it.
    pub(crate) fn get_successor(&self) -> Option<&State> {
        match &self.effect {
            Effect::Fired(state) | Effect::Pruned(Some(state)) => Some(state),
            _ => None,
        }
    }
}
