//! The reference semantics of a model. It shares no code with lowering.

use std::hash::Hash;

use crate::{Cause, Location, Outline, Value};

/// Names a predicate of a state, or of a step. Its meaning is private to the interpreter.
pub type ConditionId = usize;

/// Returns the argument at an index as a log has it, which may spare the enumeration of a large set. An array is a
/// sequence, an object a map, and every text a string.
pub type LoggedArguments<'a> = &'a dyn Fn(usize) -> Option<Value>;

/// A reference interpreter. Every method is a pure function of its arguments.
pub trait Interpreter: Send + Sync {
    type State: Clone + Eq + Hash + Send + Sync;
    /// The form in which many states are stored. Equal states have equal forms.
    type PackedState: Eq + Hash;

    fn pack_state(state: &Self::State) -> Self::PackedState;

    fn unpack_state(state: &Self::PackedState) -> Self::State;

    fn get_outline(&self) -> &Outline;

    /// Whether the cancellation token is set.
    fn is_stopped(&self) -> bool;

    /// Lists the instances of all properties, in source order within each kind.
    fn get_properties(&self) -> &[Property];

    /// Lists the fairness conditions that temporal properties assume.
    fn get_fairness(&self) -> &[Fairness];

    /// Runs the instances of `Outline::rules[declaration]` in `state` or, if `state` is `None`,
    /// those of `Outline::start_states[declaration]`. Returns, in a fixed order, one firing per
    /// instance and successor, and an [`Effect::Disabled`] for each instance without one.
    ///
    /// `selection` holds, for a prefix of the parameters, an optional index into
    /// [`Parameter::domain`](crate::Parameter::domain). Other instances may be left out.
    fn fire_declaration(
        &self,
        declaration: usize,
        selection: &[Option<usize>],
        state: Option<&Self::State>,
    ) -> Vec<Firing<Self::State>>;

    /// As [`Self::fire_declaration`], for exactly the instances whose arguments `is_selected` accepts.
    /// With `includes_nested`, an instance also has the steps of its [nested rules](crate::Declaration::nested_rules),
    /// and the steps of other rules that call it. Then `declaration` may be any index of [`Outline::get_action`].
    fn fire_instances(
        &self,
        declaration: usize,
        selection: &[Option<usize>],
        is_selected: &dyn Fn(&[Value]) -> bool,
        _get_logged_argument: LoggedArguments,
        _includes_nested: bool,
        state: Option<&Self::State>,
    ) -> Vec<Firing<Self::State>> {
        let mut firings = self.fire_declaration(declaration, selection, state);
        firings.retain(|firing| is_selected(&firing.arguments));
        firings
    }

    /// Whether the step from `state` to `next` changes no variable that the model declares.
    fn is_stuttering(&self, state: &Self::State, next: &Self::State) -> bool {
        state == next
    }

    /// Evaluates `condition` on the step from `state` to `next`. A state predicate ignores `next`.
    fn evaluate_condition(
        &self,
        condition: ConditionId,
        state: &Self::State,
        next: &Self::State,
    ) -> Result<bool, EvaluationError>;

    /// Returns the first conjunct that disables an instance of `Outline::rules[declaration]` in
    /// `state`, if one conjunct does.
    fn find_false_conjunct(
        &self,
        declaration: usize,
        arguments: &[Value],
        state: &Self::State,
    ) -> Option<Conjunct>;

    /// Lists the parts of `condition` that make it false on the step from `state` to `next`.
    fn explain_condition(
        &self,
        _condition: ConditionId,
        _state: &Self::State,
        _next: &Self::State,
    ) -> Vec<Cause> {
        Vec::new()
    }

    /// Describes the source of a condition of a temporal property, such as `WF_vars(Send(p))`.
    fn locate_condition(&self, _condition: ConditionId) -> Option<Cause> {
        None
    }

    /// Returns the value of `Outline::variables[variable]`.
    fn read_variable(&self, state: &Self::State, variable: usize) -> Value;

    /// Whether `read_variable` gives equal values in both states.
    fn has_equal_variable(&self, state: &Self::State, other: &Self::State, variable: usize)
    -> bool;

    /// Returns the values of all variables. Equal states give equal values, and conversely.
    fn describe_state(&self, state: &Self::State) -> Vec<Value> {
        (0..self.get_outline().variables.len())
            .map(|variable| self.read_variable(state, variable))
            .collect()
    }

    /// The inverse of `describe_state`. `None` if `values` is no state of the model.
    fn create_state(&self, values: &[Value]) -> Option<Self::State>;

    /// Returns the names and values that a trace shows in place of the variables, if the model
    /// defines such an alias.
    fn describe_alias(
        &self,
        _state: &Self::State,
        _next: &Self::State,
    ) -> Option<Vec<(String, Value)>> {
        None
    }
}

/// One outcome of an instance of a rule or start state.
#[derive(Clone, Debug)]
pub struct Firing<State> {
    /// One value per parameter of the declaration. A failure that precedes the binding of a
    /// parameter has fewer.
    pub arguments: std::sync::Arc<[Value]>,
    pub effect: Effect<State>,
    /// Indexes into [`Outline::covers`] of the cover statements that the firing hit.
    pub covers_hit: Vec<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Effect<State> {
    Disabled,
    Fired(State),
    /// An assumption or constraint discards the successor, which still prevents a deadlock. It is
    /// given if safety properties are checked in it nevertheless.
    Pruned(Option<State>),
    Failed(EvaluationError),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EvaluationError {
    /// Schedules hold it, so it has no file name or line number.
    pub message: String,
    pub location: Location,
    /// A limit was reached or the cancellation token was set. That is never a violation.
    pub is_limit: bool,
}

/// A conjunct of a guard.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Conjunct {
    /// Grows with the order of evaluation within the guard.
    pub index: usize,
    /// The source text on one line.
    pub text: String,
    pub location: Location,
}

/// An instance of a property.
#[derive(Clone, Debug)]
pub struct Property {
    /// Index into the list of the [`Outline`] that `form` selects.
    pub declaration: usize,
    pub arguments: Vec<Value>,
    pub form: Form,
}

#[derive(Clone, Debug)]
pub enum Form {
    /// Of `invariants`: holds in every state.
    Invariant(ConditionId),
    /// Of `invariants`: holds in every start state.
    Initial(ConditionId),
    /// Of `invariants`: holds on every step.
    Step(ConditionId),
    /// Of `liveness`: a state that satisfies the condition is reachable from every state.
    StaysPossible(ConditionId),
    /// Of `liveness`: holds on every fair behaviour.
    Temporal(Formula),
    /// Of `covers`: holds in some state.
    Cover(ConditionId),
    /// Of no list: a state that satisfies the condition is no deadlock.
    Terminal(ConditionId),
}

/// A formula of linear temporal logic over behaviours that may stutter.
#[derive(Clone, Debug)]
pub enum Formula {
    /// Holds in the first state of the behaviour.
    Condition(ConditionId),
    /// The first step changes the state, and satisfies the condition.
    Step(ConditionId),
    Not(Box<Formula>),
    And(Vec<Formula>),
    Or(Vec<Formula>),
    Always(Box<Formula>),
    Eventually(Box<Formula>),
}

/// Weak fairness excludes the behaviours in which `enabled` holds forever from some point on and
/// `taken` holds finitely often. Strong fairness needs `enabled` only infinitely often.
#[derive(Clone, Debug)]
pub struct Fairness {
    /// The action without its arguments, as results name it.
    pub name: String,
    /// Parameter names and values as source text.
    pub parameters: Vec<(String, String)>,
    pub is_strong: bool,
    /// A state predicate: a step that satisfies `taken` is possible.
    pub enabled: ConditionId,
    /// A step predicate: the step is one of the action, and changes the state.
    pub taken: ConditionId,
}

impl Formula {
    /// Returns the formula: whenever `trigger` holds, `goal` holds then or later.
    pub fn create_leads_to(trigger: Self, goal: Self) -> Self {
        let cases = vec![Self::Not(trigger.into()), Self::Eventually(goal.into())];
        Self::Always(Self::Or(cases).into())
    }
}
