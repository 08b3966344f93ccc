//! The reference interpreter behind the language-neutral interface.

use fleetcheck_frontend::LoggedArguments;
use fleetcheck_frontend::{
    self as neutral, Cause, ConditionId, Conjunct, Effect, EvaluationError, Firing, Form, Formula,
    Outline, Property,
};
use fleetcheck_model::CancellationToken;
use indexmap::IndexMap;
use itertools::Itertools;
use rustc_hash::FxBuildHasher;

use super::causes::{describe_condition, describe_false_part};
use super::logged_values::list_readings;
use super::outline::get_location;
use super::{CheckedSpecification, export_value, import_value};
use crate::{
    ActionLabel, Builtin, Diagnostic, Expr, ExprKind, Interpreter, Named, Result, Specification,
    State, Temporal, Value,
};

pub struct TlaOracle<'a> {
    checked: &'a CheckedSpecification,
    specification: &'a Specification,
    interpreter: Interpreter<'a>,
    /// Indexed by `ConditionId`.
    conditions: Vec<Expr>,
    properties: Vec<Property>,
    fairness: Vec<neutral::Fairness>,
}

fn add_condition(conditions: &mut Vec<Expr>, condition: Expr) -> ConditionId {
    conditions.push(condition);
    conditions.len() - 1
}

fn convert_formula(conditions: &mut Vec<Expr>, formula: &Temporal) -> Formula {
    let mut convert = |operand| convert_formula(conditions, operand);
    match formula {
        Temporal::Not(operand) => Formula::Not(convert(operand).into()),
        Temporal::And(operands) => Formula::And(operands.iter().map(convert).collect()),
        Temporal::Or(operands) => Formula::Or(operands.iter().map(convert).collect()),
        Temporal::Always(operand) => Formula::Always(convert(operand).into()),
        Temporal::Eventually(operand) => Formula::Eventually(convert(operand).into()),
        Temporal::State(condition) => {
            Formula::Condition(add_condition(conditions, condition.clone()))
        }
        Temporal::Action(action) => match action.kind {
            ExprKind::Builtin(Builtin::ActionOrStutter, _) => {
                let negation = ExprKind::Builtin(Builtin::Not, vec![action.clone()]);
                let negation = add_condition(conditions, Expr::new(negation, action.span));
                Formula::Not(Formula::Step(negation).into())
            }
            _ => Formula::Step(add_condition(conditions, action.clone())),
        },
    }
}

fn list_properties(checked: &CheckedSpecification, conditions: &mut Vec<Expr>) -> Vec<Property> {
    let specification = &checked.specification;
    let mut properties = Vec::new();
    let mut add_property = |declaration, form| {
        properties.push(Property {
            declaration,
            arguments: Vec::new(),
            form,
        });
    };
    for (index, invariant) in specification.get_declared_invariants().iter().enumerate() {
        add_property(
            index,
            Form::Invariant(add_condition(conditions, invariant.formula.clone())),
        );
    }
    if let Some(witness) = &specification.witness {
        add_property(
            0,
            Form::Cover(add_condition(conditions, witness.formula.clone())),
        );
    }
    let initial = specification
        .initial_properties
        .iter()
        .map(|it| (it, Form::Initial as fn(_) -> _));
    let steps = specification
        .action_properties
        .iter()
        .map(|it| (it, Form::Step as fn(_) -> _));
    for (Named { name, formula }, create_form) in initial.chain(steps) {
        let declaration = checked
            .outline
            .invariants
            .iter()
            .position(|it| it.name == *name);
        let form = create_form(add_condition(conditions, formula.clone()));
        add_property(declaration.expect("the outline has every property"), form);
    }
    let assumptions = specification
        .behavior
        .iter()
        .flat_map(|it| &it.temporal_assumptions)
        .map(|(_, formula)| formula);
    let escapes = assumptions
        .map(|it| Formula::Not(convert_formula(conditions, it).into()))
        .collect_vec();
    for (index, property) in specification.temporal_properties.iter().enumerate() {
        let mut formula = convert_formula(conditions, &property.formula);
        if !escapes.is_empty() {
            formula = Formula::Or(escapes.iter().cloned().chain([formula]).collect());
        }
        add_property(index, Form::Temporal(formula));
    }
    properties
}

impl<'a> TlaOracle<'a> {
    pub fn new(checked: &'a CheckedSpecification, stop: &CancellationToken) -> Self {
        let specification = &checked.specification;
        let mut conditions = Vec::new();
        let properties = list_properties(checked, &mut conditions);
        let fairness = specification
            .behavior
            .iter()
            .flat_map(|it| &it.fairness)
            .map(|fairness| neutral::Fairness {
                name: fairness.action_name.clone(),
                parameters: fairness.arguments.clone(),
                is_strong: fairness.is_strong,
                enabled: add_condition(&mut conditions, fairness.enabled.clone()),
                taken: add_condition(&mut conditions, fairness.action.clone()),
            });
        Self {
            checked,
            specification,
            interpreter: Interpreter::with_cancellation_token(specification, stop.clone()),
            fairness: fairness.collect(),
            conditions,
            properties,
        }
    }

    fn convert_error(&self, error: &Diagnostic) -> EvaluationError {
        EvaluationError {
            message: error.message.clone(),
            location: get_location(self.specification, error.span.unwrap_or_default()),
            is_limit: error.is_limit(),
        }
    }

    /// Whether the constraints admit `state`, and the step to it from `previous`. It fails if the
    /// view of an admitted state does.
    fn is_admitted(&self, previous: Option<&[Value]>, state: &[Value]) -> Result<bool> {
        let on_state = self.specification.constraints.iter().map(|it| (it, state));
        let action_constraints = self.specification.action_constraints.iter();
        for (constraint, current) in on_state.chain(action_constraints.cartesian_product(previous))
        {
            if !self.interpreter.evaluate_predicate(
                &constraint.formula,
                Some(current),
                Some(state),
            )? {
                return Ok(false);
            }
        }
        if let Some(view) = &self.specification.view {
            self.interpreter.evaluate(view, &[], Some(state), None)?;
        }
        Ok(true)
    }

    /// Returns the arguments of each instance of a declaration with its successors or its failure.
    fn list_outcomes(
        &self,
        declaration: usize,
        is_selected: &dyn Fn(&[Value]) -> bool,
        get_logged_argument: LoggedArguments,
        includes_nested: bool,
        state: Option<&[Value]>,
    ) -> Vec<(Vec<Value>, Result<Vec<State>>)> {
        if let (Some(state), Some(behavior)) = (state, &self.specification.behavior) {
            return self.interpreter.fire_action(
                &behavior.next,
                self.checked.actions[declaration],
                is_selected,
                &|index| {
                    get_logged_argument(index)
                        .map_or(Vec::new(), |it| list_readings(&it, self.checked))
                },
                includes_nested,
                state,
            );
        }
        let mut states = Vec::new();
        let result = self.interpreter.visit_initial_states(&mut |state| {
            states.push(state);
            Ok(())
        });
        vec![(Vec::new(), result.map(|()| states))]
    }

    /// Evaluates all formulas on the steps from `state` or, without one, on the initial states.
    pub fn list_errors(&self, state: Option<&[Value]>) -> Vec<Diagnostic> {
        let mut errors = Vec::new();
        let mut check_step = |previous: Option<&[Value]>, state: &[Value]| {
            errors.extend(self.is_admitted(previous, state).err());
            let formulas = self.conditions.iter().chain(&self.specification.view);
            let current = previous.or(Some(state));
            errors.extend(formulas.filter_map(|formula| {
                let result = self
                    .interpreter
                    .evaluate(formula, &[], current, Some(state));
                result
                    .and_then(|_| {
                        self.interpreter
                            .evaluate(formula, &[], Some(state), Some(state))
                    })
                    .err()
            }));
        };
        let declaration_count = state.map_or(1, |_| self.checked.outline.rules.len());
        let outcomes = (0..declaration_count)
            .flat_map(|it| self.list_outcomes(it, &|_| true, &|_| None, false, state));
        let (successors, failures): (Vec<_>, Vec<_>) =
            outcomes.map(|(_, it)| it).partition_result();
        for successor in successors.iter().flatten().map(Vec::as_slice).chain(state) {
            check_step(state, successor);
        }
        failures
            .into_iter()
            .chain(errors)
            .map(|error| *error)
            .collect()
    }
}

impl neutral::Interpreter for TlaOracle<'_> {
    type State = State;
    /// A successor shares most of its values with its source.
    type PackedState = State;

    fn pack_state(state: &State) -> State {
        state.clone()
    }

    fn unpack_state(state: &State) -> State {
        state.clone()
    }

    fn get_outline(&self) -> &Outline {
        &self.checked.outline
    }

    fn is_stopped(&self) -> bool {
        self.interpreter.is_stopped()
    }

    fn get_properties(&self) -> &[Property] {
        &self.properties
    }

    fn is_stuttering(&self, state: &State, next: &State) -> bool {
        let count = state.len() - usize::from(self.specification.has_level_variable());
        state[..count] == next[..count]
    }

    fn get_fairness(&self) -> &[neutral::Fairness] {
        &self.fairness
    }

    fn fire_declaration(
        &self,
        declaration: usize,
        selection: &[Option<usize>],
        state: Option<&State>,
    ) -> Vec<Firing<State>> {
        self.fire_instances(declaration, selection, &|_| true, &|_| None, false, state)
    }

    fn fire_instances(
        &self,
        declaration: usize,
        _: &[Option<usize>],
        is_selected: &dyn Fn(&[neutral::Value]) -> bool,
        get_logged_argument: LoggedArguments,
        includes_nested: bool,
        state: Option<&State>,
    ) -> Vec<Firing<State>> {
        let is_selected =
            |arguments: &[Value]| is_selected(&arguments.iter().map(export_value).collect_vec());
        let state = state.map(Vec::as_slice);
        let mut instances = IndexMap::<_, Vec<Result<State>>, FxBuildHasher>::default();
        for (arguments, outcome) in self.list_outcomes(
            declaration,
            &is_selected,
            get_logged_argument,
            includes_nested,
            state,
        ) {
            instances
                .entry(arguments)
                .or_default()
                .extend([outcome].into_iter().flatten_ok());
        }
        let mut firings = Vec::new();
        for (arguments, mut results) in instances {
            let arguments: std::sync::Arc<[_]> = arguments.iter().map(export_value).collect();
            let disabled = results.is_empty().then_some(Effect::Disabled);
            if results.len() > 1 {
                results = (results
                    .into_iter()
                    .unique_by(|it| it.as_ref().ok().cloned()))
                .collect();
            }
            let effects = results.into_iter().map(|result| {
                let effect =
                    result.and_then(|successor| match self.is_admitted(state, &successor)? {
                        true => Ok(Effect::Fired(successor)),
                        false => Ok(Effect::Pruned(Some(successor))),
                    });
                effect.unwrap_or_else(|error| Effect::Failed(self.convert_error(&error)))
            });
            firings.extend(effects.chain(disabled).map(|effect| Firing {
                arguments: arguments.clone(),
                effect,
                covers_hit: Vec::new(),
            }));
        }
        firings
    }

    fn evaluate_condition(
        &self,
        condition: ConditionId,
        state: &State,
        next: &State,
    ) -> std::result::Result<bool, EvaluationError> {
        (self.interpreter)
            .evaluate_predicate(&self.conditions[condition], Some(state), Some(next))
            .map_err(|error| self.convert_error(&error))
    }

    fn find_false_conjunct(
        &self,
        declaration: usize,
        arguments: &[neutral::Value],
        state: &State,
    ) -> Option<Conjunct> {
        let arguments = arguments
            .iter()
            .map(|it| import_value(it, &self.specification.symbols));
        let label = ActionLabel {
            action: self.checked.actions[declaration],
            arguments: arguments.collect::<Option<_>>()?,
        };
        let next = &self.specification.behavior.as_ref()?.next;
        let (index, span) = self.interpreter.find_false_conjunct(next, &label, state)?;
        Some(Conjunct {
            index,
            text: self.specification.get_source_line(span),
            location: get_location(self.specification, span),
        })
    }

    fn explain_condition(&self, condition: ConditionId, state: &State, next: &State) -> Vec<Cause> {
        let part = (self.interpreter).find_false_part(&self.conditions[condition], state, next);
        part.map_or(Vec::new(), |part| {
            describe_false_part(self.specification, &part)
        })
    }

    fn locate_condition(&self, condition: ConditionId) -> Option<Cause> {
        Some(describe_condition(
            self.specification,
            &self.interpreter,
            &self.conditions[condition],
        ))
    }

    fn read_variable(&self, state: &State, variable: usize) -> neutral::Value {
        export_value(&state[variable])
    }

    fn has_equal_variable(&self, state: &State, other: &State, variable: usize) -> bool {
        state[variable] == other[variable]
    }

    fn create_state(&self, values: &[neutral::Value]) -> Option<State> {
        self.checked.import_state(values)
    }

    fn describe_alias(&self, state: &State, next: &State) -> Option<Vec<(String, neutral::Value)>> {
        let alias = self.specification.alias.as_ref()?;
        let value = self
            .interpreter
            .evaluate(alias, &[], Some(state), Some(next))
            .ok()?;
        match export_value(&value) {
            neutral::Value::Record(fields) => Some(
                fields
                    .into_iter()
                    .map(|(name, value)| (name.to_string(), value))
                    .collect(),
            ),
            _ => None,
        }
    }
}
