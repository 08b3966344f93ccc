//! The reference interpreter: a plain walk of the typed syntax tree.
//!
//! It shares no code with lowering or code generation, so it can serve as the oracle of
//! differential tests and confirm every counterexample independently.

mod evaluation;
mod expressions;
mod statements;

use fleetcheck_model::{Failure, Instance, Layout};

use crate::TypedModel;
use crate::typed::{CoverId, Header, Property, Rule};
use evaluation::{Evaluation, Interrupt};
pub(crate) use expressions::apply_operator;

/// The value of one scalar; `None` is undefined.
pub type Slot = Option<i64>;

/// One slot per entry of [`TypedModel::list_state_scalars`].
pub type State = Vec<Slot>;

/// A declaration with values for its ruleset parameters.
#[derive(Debug)]
pub struct Instantiation<'m, T> {
    pub declaration: &'m T,
    /// Index of the declaration among those of its kind. For a cover, its [`CoverId`].
    pub index: usize,
    pub arguments: Vec<i64>,
}

/// A rule, start state or property.
pub trait Declaration {
    fn get_header(&self) -> &Header;
}

impl Declaration for Rule {
    fn get_header(&self) -> &Header {
        &self.header
    }
}

impl Declaration for Property {
    fn get_header(&self) -> &Header {
        &self.header
    }
}

impl<T: Declaration> Instantiation<'_, T> {
    pub fn describe_instance(&self, model: &TypedModel) -> Instance {
        model.describe_instance(self.index, self.declaration.get_header(), &self.arguments)
    }
}

/// The result of running a rule or a start state; see [`fleetcheck_model::Outcome`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Effect {
    Disabled,
    Fired(State),
    Pruned,
    Failed(Failure),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Firing {
    pub effect: Effect,
    /// The `cover` statements that were executed with a true condition; empty unless it fired.
    pub covers_hit: Vec<CoverId>,
}

/// A model with its rulesets instantiated. Every list is in source order.
#[derive(Debug)]
pub struct Interpreter<'m> {
    pub model: &'m TypedModel,
    pub start_states: Vec<Instantiation<'m, Rule>>,
    pub rules: Vec<Instantiation<'m, Rule>>,
    pub invariants: Vec<Instantiation<'m, Property>>,
    pub liveness: Vec<Instantiation<'m, Property>>,
    pub cover_properties: Vec<Instantiation<'m, Property>>,
    assumptions: Vec<Instantiation<'m, Property>>,
    /// The canonical encoding, for callers that store many states. Evaluation does not use it.
    pub layout: Layout,
}

impl<'m> Interpreter<'m> {
    pub fn new(model: &'m TypedModel) -> Self {
        let covers = model
            .cover_properties
            .iter()
            .map(|(cover, property)| (*cover, property));
        Self {
            model,
            start_states: instantiate_all(model.start_states.iter().enumerate()),
            rules: instantiate_all(model.rules.iter().enumerate()),
            invariants: instantiate_all(model.invariants.iter().enumerate()),
            liveness: instantiate_all(model.liveness.iter().enumerate()),
            cover_properties: instantiate_all(covers),
            assumptions: instantiate_all(model.assumptions.iter().enumerate()),
            layout: model.create_layout(),
        }
    }

    pub fn run_start_state(&self, start_state: &Instantiation<Rule>) -> Firing {
        self.fire_rule(start_state, &vec![None; self.layout.get_fields().len()])
    }

    /// Evaluates the guard of `rule` and, if it holds, the body and the global assumptions.
    pub fn fire_rule(&self, rule: &Instantiation<Rule>, state: &[Slot]) -> Firing {
        let mut evaluation = Evaluation::new(self.model, state);
        let effect = match evaluation.run_rule(rule.declaration, &rule.arguments) {
            Ok(true) => self.apply_assumptions(evaluation.globals.into_owned()),
            Ok(false) | Err(Interrupt::Abandoned) => Effect::Disabled,
            Err(Interrupt::Failed(failure)) => Effect::Failed(*failure),
        };
        let covers_hit = match effect {
            Effect::Fired(_) => evaluation.covers_hit,
            _ => Vec::new(),
        };
        Firing { effect, covers_hit }
    }

    /// Evaluates a property. Its writes and `cover` statements have no lasting effect.
    pub fn evaluate_property(
        &self,
        property: &Instantiation<Property>,
        state: &[Slot],
    ) -> Result<bool, Failure> {
        let mut evaluation = Evaluation::new(self.model, state);
        let Property { header, condition } = property.declaration;
        let result = evaluation.bind_header(header, &property.arguments);
        match result.and_then(|()| evaluation.evaluate_condition(condition)) {
            Ok(holds) => Ok(holds),
            Err(Interrupt::Abandoned) => unreachable!("no property reaches an `assume` statement"),
            Err(Interrupt::Failed(failure)) => Err(*failure),
        }
    }

    /// Lists the cover and liveness instances whose evaluation fails in `state`.
    pub fn list_failing_goals(
        &self,
        state: &[Slot],
    ) -> impl Iterator<Item = (&Instantiation<'m, Property>, Failure)> {
        let goals = self.cover_properties.iter().chain(&self.liveness);
        goals.filter_map(|goal| Some((goal, self.evaluate_property(goal, state).err()?)))
    }

    /// Whether no rule fires in `state`; with `is_stuttering`, whether none leaves `state`.
    pub fn is_deadlocked(&self, state: &[Slot], is_stuttering: bool) -> bool {
        self.rules
            .iter()
            .all(|rule| match self.fire_rule(rule, state).effect {
                Effect::Disabled => true,
                Effect::Fired(successor) => is_stuttering && successor == state,
                Effect::Pruned | Effect::Failed(_) => false,
            })
    }

    fn apply_assumptions(&self, successor: State) -> Effect {
        for assumption in &self.assumptions {
            match self.evaluate_property(assumption, &successor) {
                Ok(true) => {}
                Ok(false) => return Effect::Pruned,
                Err(failure) => return Effect::Failed(failure),
            }
        }
        Effect::Fired(successor)
    }
}

fn instantiate_all<'m, T: Declaration>(
    declarations: impl Iterator<Item = (usize, &'m T)>,
) -> Vec<Instantiation<'m, T>> {
    let instantiate = |(index, declaration): (usize, &'m T)| {
        let all_arguments = declaration.get_header().list_arguments();
        all_arguments.map(move |arguments| Instantiation {
            declaration,
            index,
            arguments,
        })
    };
    declarations.flat_map(instantiate).collect()
}
