//! The reference interpreter: a plain walk of the typed syntax tree.
//!
//! It shares no code with lowering or code generation, so it can serve as the oracle of
//! differential tests and confirm every counterexample independently.

mod conjuncts;
mod evaluation;
mod expressions;
mod multisets;
mod statements;

use std::collections::BTreeSet;

use fleetcheck_model::{CancellationToken, Failure, Instance, Layout};

use crate::TypedModel;
use crate::typed::{CoverId, Entries, Header, Property, Rule};
use evaluation::{Evaluation, Interrupt};
pub(crate) use expressions::apply_operator;
pub use multisets::normalize_multisets;

/// The value of one scalar; `None` is undefined.
pub type Slot = Option<i64>;

/// One slot per entry of [`TypedModel::list_state_scalars`].
pub type State = Vec<Slot>;

/// A declaration with values for its ruleset parameters.
#[derive(Clone, Debug)]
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
    /// The premise and the goal of each `leadsto` instance.
    pub leadsto: Vec<(Instantiation<'m, Property>, Instantiation<'m, Property>)>,
    pub terminals: Vec<Instantiation<'m, Property>>,
    pub cover_properties: Vec<Instantiation<'m, Property>>,
    /// The properties of any kind that can reach a `cover` statement.
    covering_properties: Vec<Instantiation<'m, Property>>,
    assumptions: Vec<Instantiation<'m, Property>>,
    /// The rule instances that take priority over some other, by ascending priority number.
    blockers: Vec<Instantiation<'m, Rule>>,
    multisets: Vec<(usize, Entries)>,
    /// The canonical encoding, for callers that store many states. Evaluation does not use it.
    pub layout: Layout,
    /// Once it is set, every evaluation fails as if it had reached a limit.
    pub stop: CancellationToken,
}

impl<'m> Interpreter<'m> {
    pub fn new(model: &'m TypedModel) -> Self {
        let covers = model
            .cover_properties
            .iter()
            .map(|(cover, property)| (*cover, property));
        let premises = model.leadsto.iter().map(|leadsto| &leadsto.premise);
        let goals = model.leadsto.iter().map(|leadsto| &leadsto.goal);
        let covering_properties = (model.list_properties())
            .map(|(_, property)| property)
            .filter(|property| !property.covers.is_empty());
        let last_priority = model.rules.iter().map(|rule| rule.priority).max();
        let blockers = model.rules.iter().enumerate();
        let mut blockers =
            instantiate_all(blockers.filter(|it| Some(it.1.priority) != last_priority));
        blockers.sort_by_key(|blocker| blocker.declaration.priority);
        Self {
            model,
            blockers,
            start_states: instantiate_all(model.start_states.iter().enumerate()),
            rules: instantiate_all(model.rules.iter().enumerate()),
            invariants: instantiate_all(model.invariants.iter().enumerate()),
            liveness: instantiate_all(model.liveness.iter().enumerate()),
            leadsto: (instantiate_all(premises.enumerate()).into_iter())
                .zip(instantiate_all(goals.enumerate()))
                .collect(),
            terminals: instantiate_all(model.terminals.iter().enumerate()),
            cover_properties: instantiate_all(covers),
            covering_properties: instantiate_all(covering_properties.enumerate()),
            assumptions: instantiate_all(model.assumptions.iter().enumerate()),
            multisets: model.list_state_multisets(),
            layout: model.create_layout(),
            stop: CancellationToken::default(),
        }
    }

    pub fn run_start_state(&self, start_state: &Instantiation<Rule>) -> Firing {
        self.fire_rule(start_state, &vec![None; self.layout.get_fields().len()])
    }

    /// Evaluates the guard of `rule` and, if it holds, the body and the global assumptions.
    pub fn fire_rule(&self, rule: &Instantiation<Rule>, state: &[Slot]) -> Firing {
        let mut evaluation = Evaluation::new(self, state);
        let priority = rule.declaration.priority;
        let blocker_count =
            (self.blockers).partition_point(|it| it.declaration.priority < priority);
        let effect = match evaluation.run_rule(rule, &self.blockers[..blocker_count]) {
            Ok(true) => {
                let mut successor = evaluation.globals.into_owned();
                normalize_multisets(&self.multisets, &mut successor);
                self.apply_assumptions(successor)
            }
            Ok(false) | Err(Interrupt::Abandoned) => Effect::Disabled,
            Err(Interrupt::Failed(failure)) => Effect::Failed(*failure),
        };
        let covers_hit = match effect {
            Effect::Fired(_) => evaluation.covers_hit,
            _ => Vec::new(),
        };
        Firing { effect, covers_hit }
    }

    /// Evaluates a property. Its writes have no lasting effect.
    pub fn evaluate_property(
        &self,
        property: &Instantiation<Property>,
        state: &[Slot],
    ) -> Result<bool, Failure> {
        Ok(self.run_property(property, state)?.0)
    }

    /// Returns the value of `property`, and the `cover` statements that its functions hit.
    fn run_property(
        &self,
        property: &Instantiation<Property>,
        state: &[Slot],
    ) -> Result<(bool, Vec<CoverId>), Failure> {
        let mut evaluation = Evaluation::new(self, state);
        let Property {
            header, condition, ..
        } = property.declaration;
        let result = evaluation.bind_header(header, &property.arguments);
        match result.and_then(|()| evaluation.evaluate_condition(condition)) {
            Ok(holds) => Ok((holds, evaluation.covers_hit)),
            Err(Interrupt::Abandoned) => unreachable!("no property reaches an `assume` statement"),
            Err(Interrupt::Failed(failure)) => Err(*failure),
        }
    }

    /// Lists the `cover` statements that the functions of any property hit in `state`.
    pub fn list_property_covers(&self, state: &[Slot]) -> impl Iterator<Item = CoverId> {
        (self.covering_properties.iter())
            .filter_map(|property| self.run_property(property, state).ok())
            .flat_map(|(_, covers)| covers)
    }

    /// Lists the entries of [`TypedModel::list_cover_instances`] that `state` hits, or returns the
    /// first failure of a cover declaration or of a property that can reach a `cover` statement.
    /// A `terminal` that fails only hits nothing.
    pub fn list_state_covers(&self, state: &[Slot]) -> Result<BTreeSet<usize>, Failure> {
        let covers = &self.model.covers;
        let mut hits = BTreeSet::new();
        let entries = (self.model.cover_properties.iter())
            .flat_map(|(cover, _)| covers[*cover].instances.clone());
        for (entry, property) in entries.zip(&self.cover_properties) {
            hits.extend(self.evaluate_property(property, state)?.then_some(entry));
        }
        for property in &self.covering_properties {
            let (_, statements) = match self.run_property(property, state) {
                Err(it) if !it.is_limit && self.model.is_terminal(property.declaration) => continue,
                result => result?,
            };
            hits.extend(statements.iter().map(|&id| covers[id].instances.start));
        }
        Ok(hits)
    }

    /// Whether a `terminal` instance holds in `state`. One that fails does not hold.
    pub fn is_terminal(&self, state: &[Slot]) -> bool {
        (self.terminals.iter()).any(|terminal| self.evaluate_property(terminal, state) == Ok(true))
    }

    /// Whether `state` is not terminal and no rule fires in it; with `is_stuttering`, whether none
    /// leaves it.
    pub fn is_deadlocked(&self, state: &[Slot], is_stuttering: bool) -> bool {
        let is_blocked = |rule| match self.fire_rule(rule, state).effect {
            Effect::Disabled => true,
            Effect::Fired(successor) => is_stuttering && successor == state,
            Effect::Pruned | Effect::Failed(_) => false,
        };
        self.rules.iter().all(is_blocked) && !self.is_terminal(state)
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
