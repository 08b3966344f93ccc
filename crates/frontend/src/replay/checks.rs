//! Finds the violations of one state or step.

use fleetcheck_model::DeadlockMode;

use crate::{
    Binding, ConditionId, Declaration, Effect, EvaluationError, Firing, Form, Interpreter, Outline,
    Property, PropertyKind, Violation,
};

/// A violation without its trace.
pub(crate) struct Finding {
    pub violation: Violation,
    /// The index of the violated property among those of the interpreter.
    pub property: Option<usize>,
}

/// `Err` holds why the interpreter cannot decide.
pub(crate) type Decided<T> = Result<T, String>;

impl Property {
    /// Returns the declaration of the property, unless it is [`Form::Terminal`].
    pub fn get_declaration<'o>(&self, outline: &'o Outline) -> Option<&'o Declaration> {
        let declarations = match self.form {
            Form::Invariant(_) | Form::Initial(_) | Form::Step(_) => &outline.invariants,
            Form::StaysPossible(_) | Form::Temporal(_) => &outline.liveness,
            Form::Cover(_) => &outline.covers,
            Form::Terminal(_) => return None,
        };
        declarations.get(self.declaration)
    }

    /// Whether this is a safety property whose declaration, among `properties`, constrains the start
    /// states or the steps.
    pub fn is_safety_part(&self, properties: &[Self]) -> bool {
        self.is_safety()
            && properties.iter().any(|other| {
                other.declaration == self.declaration
                    && matches!(other.form, Form::Initial(_) | Form::Step(_))
            })
    }

    pub(crate) fn is_safety(&self) -> bool {
        matches!(
            self.form,
            Form::Invariant(_) | Form::Initial(_) | Form::Step(_)
        )
    }

    pub(crate) fn is_liveness(&self) -> bool {
        matches!(self.form, Form::StaysPossible(_) | Form::Temporal(_))
    }
}

impl EvaluationError {
    pub(crate) fn describe_limit(&self) -> String {
        format!("line {}: {}", self.location.line, self.message)
    }

    /// Returns the failure as a finding, unless it is a limit.
    pub(crate) fn into_finding(self, parameters: Vec<Binding>) -> Decided<Finding> {
        if self.is_limit {
            return Err(self.describe_limit());
        }
        let violation = Violation {
            kind: PropertyKind::Assertion,
            property: self.message,
            parameters,
            file: self.location.file,
            line: Some(self.location.line),
            ..Violation::default()
        };
        Ok(Finding {
            violation,
            property: None,
        })
    }
}

/// Returns the violation of property `index`, of the given `kind`.
pub(crate) fn create_finding(
    interpreter: &impl Interpreter,
    index: usize,
    kind: PropertyKind,
) -> Finding {
    let (outline, property) = (
        interpreter.get_outline(),
        &interpreter.get_properties()[index],
    );
    let declaration = (property.get_declaration(outline)).expect("the property is declared");
    let violation = Violation {
        kind,
        property: declaration.name.clone(),
        is_safety_part: property.is_safety_part(interpreter.get_properties()),
        parameters: declaration.bind_parameters(&property.arguments, outline.notation),
        file: declaration.location.file.clone(),
        line: Some(declaration.location.line),
        ..Violation::default()
    };
    Finding {
        violation,
        property: Some(index),
    }
}

/// Lists what the step from `previous` to `state` violates: safety properties that are false or
/// fail, and conditions of other properties that fail. `previous` is `None` for a start state.
pub(crate) fn check_step<'a, I: Interpreter>(
    interpreter: &'a I,
    previous: Option<&'a I::State>,
    state: &'a I::State,
    checks_liveness: bool,
) -> impl Iterator<Item = Decided<Finding>> {
    // The fairness conditions are evaluated once, with this property.
    let first_temporal_index = (interpreter.get_properties().iter())
        .position(|property| matches!(property.form, Form::Temporal(_)));
    let check_property = move |(index, property): (usize, &Property)| {
        let evaluate = |condition, from| interpreter.evaluate_condition(condition, from, state);
        let find_failure = |condition: ConditionId| evaluate(condition, state).map(|_| true);
        let result = match (&property.form, previous) {
            (Form::Invariant(condition), _) | (Form::Initial(condition), None) => {
                evaluate(*condition, state)
            }
            (Form::Step(condition), Some(previous)) => evaluate(*condition, previous),
            (Form::Cover(condition) | Form::StaysPossible(condition), _) => {
                find_failure(*condition)
            }
            (Form::Temporal(formula), _) => {
                let fairness = interpreter.get_fairness().iter();
                let fairness = fairness.filter(|_| first_temporal_index == Some(index));
                let fairness = fairness.flat_map(|it| {
                    // A weakly fair action cannot fail where it is disabled.
                    let is_evaluated = it.is_strong
                        || previous.is_some_and(|from| evaluate(it.enabled, from) != Ok(false));
                    std::iter::once((it.enabled, false))
                        .chain(is_evaluated.then_some((it.taken, true)))
                });
                let mut conditions = formula.list_conditions().into_iter().chain(fairness);
                conditions.try_fold(true, |_, (condition, is_step)| match previous {
                    _ if !is_step => find_failure(condition),
                    Some(previous) if previous != state => {
                        evaluate(condition, previous).map(|_| true)
                    }
                    _ => Ok(true),
                })
            }
            _ => Ok(true),
        };
        let create = || create_finding(interpreter, index, PropertyKind::Invariant);
        match result {
            Ok(true) => None,
            Ok(false) => {
                let mut finding = create();
                finding.violation.causes = match (&property.form, previous) {
                    (Form::Step(condition), Some(previous)) => {
                        interpreter.explain_condition(*condition, previous, state)
                    }
                    (Form::Invariant(condition) | Form::Initial(condition), _) => {
                        interpreter.explain_condition(*condition, state, state)
                    }
                    _ => Vec::new(),
                };
                Some(Ok(finding))
            }
            Err(error) if error.is_limit || !property.is_safety() => {
                Some(error.into_finding(create().violation.parameters))
            }
            Err(error) => {
                let mut finding = create();
                finding.violation.detail = Some(error.message);
                Some(Ok(finding))
            }
        }
    };
    interpreter
        .get_properties()
        .iter()
        .enumerate()
        .filter(move |(_, property)| checks_liveness || !property.is_liveness())
        .filter_map(check_property)
}

/// What keeps a state from being a deadlock.
pub(crate) enum Exit<State> {
    None,
    /// A step leaves the state, it is declared terminal, or deadlock detection is off.
    Regular,
    /// Only firings that fail, of which this is the first, with its rule.
    Failure(usize, Firing<State>),
}

/// Returns what keeps `state` from being a deadlock in `mode`.
pub(crate) fn find_exit<I: Interpreter>(
    interpreter: &I,
    state: &I::State,
    mode: DeadlockMode,
) -> Decided<Exit<I::State>> {
    if mode == DeadlockMode::Off {
        return Ok(Exit::Regular);
    }
    let mut failure = None;
    for declaration in 0..interpreter.get_outline().rules.len() {
        for firing in interpreter.fire_declaration(declaration, &[], Some(state)) {
            match &firing.effect {
                Effect::Disabled => {}
                Effect::Fired(next)
                    if mode == DeadlockMode::Stuttering
                        && interpreter.is_stuttering(state, next) => {}
                Effect::Failed(error) if error.is_limit => return Err(error.describe_limit()),
                Effect::Failed(_) => _ = failure.get_or_insert(Exit::Failure(declaration, firing)),
                _ => return Ok(Exit::Regular),
            }
        }
    }
    if let Some(failure) = failure {
        return Ok(failure);
    }
    for property in interpreter.get_properties() {
        if let Form::Terminal(condition) = property.form {
            match interpreter.evaluate_condition(condition, state, state) {
                Ok(true) => return Ok(Exit::Regular),
                Err(error) if error.is_limit => return Err(error.describe_limit()),
                _ => {}
            }
        }
    }
    Ok(Exit::None)
}
