//! Searches a specification whose meaning depends on the order of TLC's search, as TLC does with one worker.
//! See `journal/design/sequential-search.md`.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;

use fleetcheck_frontend::{
    DoubtName, PropertyKind, SequentialOptions, SequentialOutcome, SourceError, Violation,
    create_trace,
};
use fleetcheck_model::{CancellationToken, DeadlockMode};
use indexmap::{IndexMap, IndexSet};
use itertools::Either;
use rustc_hash::FxBuildHasher;

use super::deferred_checks::{DeferredChecks, DeferredStep};
use super::handlers::list_handlers;
use super::oracle::TlaOracle;
use super::outline::{declare_property, get_location};
use super::{CheckedSpecification, export_value};
use crate::{
    ActionId, ActionLabel, DefinitionId, Diagnostic, ErrorKind, Expr, Interpreter, Named, Result,
    Specification, State, Symbol, Temporal, Value,
};

/// The most permutations that are applied to each state.
const MAX_GROUP_SIZE: usize = 5040;

/// A step from the state with an index or, without one, an initial state.
#[derive(Clone)]
struct Step {
    source: Option<(usize, ActionLabel)>,
    target: State,
}

/// A step that no constraint excludes.
#[derive(Clone)]
struct Edge {
    /// An index into the states.
    target: usize,
    /// An initial state and stuttering have none.
    label: Option<ActionLabel>,
    /// The successor, if another state of its view or its orbit represents it.
    merged_state: Option<State>,
    /// That state differs from the representative in more than its level.
    is_merged: bool,
}

/// `[](P => []Q)`. The premise holds where none of the `escapes` has its expected value.
struct StableProperty<'a> {
    name: &'a str,
    escapes: Vec<(&'a Expr, bool)>,
    conclusion: &'a Expr,
    /// By source, from the initial states on, each with the values of the premise and the conclusion.
    edges: Vec<Vec<(Edge, [bool; 2])>>,
}

struct Search<'a> {
    checked: &'a CheckedSpecification,
    specification: &'a Specification,
    interpreter: &'a Interpreter<'a>,
    permutations: Vec<HashMap<Symbol, Symbol>>,
    /// By the least image of its view, the first step to each state, and the state's depth.
    states: IndexMap<Value, (Step, usize), FxBuildHasher>,
    /// The indexes of the states that are not expanded, in the order in which they were found.
    queue: VecDeque<usize>,
    /// A successor has differed from its representative in a declared variable.
    has_hidden_values: bool,
    /// The action of each step, with each definition that the step has entered.
    fired_handlers: HashSet<(ActionId, DefinitionId), FxBuildHasher>,
    deferred: DeferredChecks<'a>,
    outcome: SequentialOutcome,
    /// The last step of the trace of `outcome.violation`.
    last_step: Option<Step>,
}

impl<'a> StableProperty<'a> {
    fn new(name: &'a str, formula: &'a Temporal) -> Option<Self> {
        let formula = match formula {
            Temporal::And(operands) if let [operand] = &operands[..] => {
                return Self::new(name, operand);
            }
            Temporal::Always(formula) => formula,
            _ => return None,
        };
        let (mut pending, mut escapes, mut conclusion) = (vec![(&**formula, true)], vec![], None);
        while let Some((formula, is_positive)) = pending.pop() {
            match (formula, is_positive) {
                (Temporal::Or(operands), true) | (Temporal::And(operands), false) => {
                    pending.extend(operands.iter().rev().map(|it| (it, is_positive)))
                }
                (Temporal::Not(operand), _) => pending.push((operand, !is_positive)),
                (Temporal::State(predicate), _) => escapes.push((predicate, is_positive)),
                (Temporal::Always(operand), true)
                    if let (Temporal::State(predicate), None) = (&**operand, conclusion) =>
                {
                    conclusion = Some(predicate)
                }
                _ => return None,
            }
        }
        Some(Self {
            name,
            escapes,
            conclusion: conclusion?,
            edges: Vec::new(),
        })
    }

    /// Returns the shortest path on which the conclusion fails once the premise has held. With `follows_merged_edges`,
    /// it may continue from the representative of a successor, as in TLC.
    fn find_violation(&self, follows_merged_edges: bool) -> Option<Vec<&Edge>> {
        // A node is the index of a list of edges, and whether the premise has held.
        let mut tree = IndexMap::from([((0, false), None::<(usize, &Edge)>)]);
        for index in 0.. {
            let (source, has_held) = *tree.get_index(index)?.0;
            for (edge, [premise, conclusion]) in self.edges.get(source).into_iter().flatten() {
                let has_held = has_held || *premise;
                if has_held && !conclusion {
                    let path = std::iter::successors(Some((index, edge)), |it| tree[it.0]);
                    return Some(Vec::from_iter(path).iter().rev().map(|it| it.1).collect());
                }
                if follows_merged_edges || !edge.is_merged {
                    tree.entry((edge.target + 1, has_held))
                        .or_insert(Some((index, edge)));
                }
            }
        }
        None
    }
}

/// Returns the group that `specification.symmetry` generates.
fn list_permutations(specification: &Specification) -> Result<Vec<HashMap<Symbol, Symbol>>> {
    let domains = specification.symmetry.iter().filter_map(Value::get_domain);
    let domain = IndexSet::<Value>::from_iter(domains.flat_map(|it| it.to_vec()));
    let mut group = IndexSet::from([Vec::from_iter(domain.iter().cloned())]);
    let mut index = 0;
    while let Some(images) = group.get_index(index).cloned() {
        for generator in &specification.symmetry {
            let apply = |it| generator.apply_function(it).unwrap_or(it).clone();
            group.insert(images.iter().map(apply).collect());
        }
        if group.len() > MAX_GROUP_SIZE {
            let feature =
                format!("a SYMMETRY of over {MAX_GROUP_SIZE} permutations in a sequential search");
            return Err(Diagnostic::unsupported(
                specification.symmetry_span,
                feature,
            ));
        }
        index += 1;
    }
    let create_map = |images: &Vec<Value>| {
        let pairs = domain.iter().zip(images).filter_map(|pair| match pair {
            (Value::Model(from), Value::Model(to)) => Some((from.clone(), to.clone())),
            _ => None,
        });
        pairs.collect()
    };
    Ok(group.iter().skip(1).map(create_map).collect())
}

impl CheckedSpecification {
    pub fn search_sequentially(
        &self,
        options: &SequentialOptions,
        stop: &CancellationToken,
    ) -> std::result::Result<SequentialOutcome, SourceError> {
        let specification = &self.specification.bind_registers();
        let run_attempt = |thread_count, passed_count| {
            let deferred = DeferredChecks::new(specification, thread_count, passed_count, stop);
            self.run_attempt(specification, options, deferred, stop)
        };
        let index = match run_attempt(options.thread_count, 0)? {
            Either::Left(outcome) => return Ok(outcome),
            Either::Right(index) => index,
        };
        // The search has gone on beyond that step. Another one ends there, with TLC's counts.
        let outcome = run_attempt(1, index)?
            .left()
            .filter(|it| it.violation.is_some());
        outcome.ok_or_else(|| {
            let message = "a property fails on a step that a repetition of the search lacks; give --threads 1";
            specification.report_error(&Diagnostic::invalid(specification.find_order_dependency(), message))
        })
    }

    /// Returns the outcome, unless a deferred check fails on the step with the other index.
    fn run_attempt<'a>(
        &'a self,
        specification: &'a Specification,
        options: &SequentialOptions,
        deferred: DeferredChecks<'a>,
        stop: &CancellationToken,
    ) -> std::result::Result<Either<SequentialOutcome, usize>, SourceError> {
        let mut search = Search {
            checked: self,
            specification,
            interpreter: &Interpreter::with_cancellation_token(specification, stop.clone())
                .record_output(IndexSet::new())
                .reuse_evaluations(),
            permutations: Vec::new(),
            states: IndexMap::default(),
            queue: VecDeque::new(),
            has_hidden_values: false,
            fired_handlers: HashSet::default(),
            deferred,
            outcome: SequentialOutcome::default(),
            last_step: None,
        };
        search.outcome.rule_counts = vec![0; self.outline.rules.len()];
        let path = search.run_search(options);
        if let Some(index) = search.deferred.find_failed_step() {
            return Ok(Either::Right(index));
        }
        let path = path.map_err(|it| specification.report_error(&it))?;
        let create_step = |(label, state): (Option<ActionLabel>, State)| {
            let rule = label.as_ref().map_or(0, |it| search.get_rule_index(it));
            let arguments = label.iter().flat_map(|it| &it.arguments).map(export_value);
            (rule, Arc::from_iter(arguments), state)
        };
        let path = Vec::from_iter(path.into_iter().map(create_step));
        if let Some(violation) = &mut search.outcome.violation {
            violation.length = path.len().checked_sub(1);
            violation.is_shortest = options.is_depth_first.then_some(false);
            violation.trace = create_trace(&TlaOracle::new(self, stop), path).unwrap_or_default();
        }
        let get_name = |id: DefinitionId| specification.definitions[id].name.as_str();
        for handler in
            (specification.behavior.iter()).flat_map(|it| list_handlers(specification, &it.next))
        {
            let name = format!(
                "{} in {}",
                get_name(handler.1),
                handler.0.map_or("Next", get_name)
            );
            search
                .outcome
                .handlers
                .push((name, search.fired_handlers.contains(&handler)));
        }
        search.outcome.printed_lines = search.interpreter.take_output().into_iter().collect();
        Ok(Either::Left(search.outcome))
    }
}

impl<'a> Search<'a> {
    fn get_rule_index(&self, label: &ActionLabel) -> usize {
        let index = (self.checked.actions.iter()).position(|it| *it == label.action);
        index.expect("each step has a listed action")
    }

    fn list_stable_properties(&self) -> Result<Vec<StableProperty<'a>>> {
        let mut behaviors = self.specification.behavior.iter();
        let is_fair =
            behaviors.any(|it| !it.fairness.is_empty() || !it.temporal_assumptions.is_empty());
        let create_property = |property: &'a Named<Temporal>| {
            StableProperty::new(&property.name, &property.formula).filter(|_| !is_fair).ok_or_else(|| {
                let message = format!(
                    "this value needs a sequential search, which cannot check the temporal property {}; \
                     it checks only [](P => []Q), without fairness. Give --skip-liveness",
                    property.name
                );
                Diagnostic::create(ErrorKind::Unsupported, self.specification.find_order_dependency(), message)
            })
        };
        self.specification
            .temporal_properties
            .iter()
            .map(create_property)
            .collect()
    }

    /// Returns the path of `self.outcome.violation`.
    fn run_search(
        &mut self,
        options: &SequentialOptions,
    ) -> Result<Vec<(Option<ActionLabel>, State)>> {
        let specification = self.specification;
        let mut properties = match options.checks_liveness {
            true => self.list_stable_properties()?,
            false => Vec::new(),
        };
        if options.uses_symmetry && !specification.symmetry.is_empty() {
            self.permutations = list_permutations(specification)?;
            let message = "a sequential search cannot test whether the SYMMETRY holds";
            let doubt = specification.create_doubt(
                DoubtName::Symmetry,
                specification.symmetry_span,
                message,
            );
            self.outcome.doubts.push(doubt);
        }
        self.interpreter.check_assumptions()?;
        match self.expand_states(options, &mut properties) {
            Err(error) if error.is_limit() || self.last_step.is_none() => return Err(error),
            Err(error) => {
                let location = get_location(specification, error.span.unwrap_or_default());
                self.outcome.violation.get_or_insert(Violation {
                    kind: PropertyKind::Assertion,
                    property: error.message,
                    file: location.file,
                    line: Some(location.line),
                    ..Violation::default()
                });
                let get_parent = |step: &&Step| Some(&self.states[step.source.as_ref()?.0].0);
                let steps = std::iter::successors(self.last_step.as_ref(), get_parent);
                let steps = steps.map(|it| (it.source.clone().map(|it| it.1), it.target.clone()));
                return Ok(Vec::from_iter(steps).into_iter().rev().collect());
            }
            Ok(()) => {}
        }
        // A path through merged states stands for a behaviour only if the `VIEW` and the `SYMMETRY` hold.
        let is_allowed = |name| options.allowed_doubts.contains(&name);
        let trusts_merges = (specification.view.is_none() || is_allowed(DoubtName::View))
            && (self.permutations.is_empty() || is_allowed(DoubtName::Symmetry));
        for (follows_merged_edges, property) in itertools::iproduct!([false, true], &properties) {
            if (trusts_merges || !follows_merged_edges)
                && let Some(path) = property.find_violation(follows_merged_edges)
            {
                self.outcome.has_merged_trace = follows_merged_edges;
                self.outcome.violation = Some(Violation {
                    is_finite_prefix: true,
                    ..self.create_violation(PropertyKind::Liveness, property.name)
                });
                let steps = path
                    .into_iter()
                    .enumerate()
                    .filter(|(index, it)| *index == 0 || it.label.is_some());
                return Ok(steps
                    .map(|(_, it)| (it.label.clone(), self.get_successor(it).clone()))
                    .collect());
            }
        }
        let mut edges = properties.iter().flat_map(|it| it.edges.iter().flatten());
        if let Some(view) = &specification.view
            && (self.has_hidden_values || edges.any(|it| it.0.merged_state.is_some()))
        {
            let message = "the VIEW has merged states, which may differ in their effects on registers or in their behaviours";
            self.outcome.doubts.push(specification.create_doubt(
                DoubtName::View,
                view.span,
                message,
            ));
        }
        if !self.outcome.reached_max_depth {
            self.outcome.violation =
                super::find_false_postcondition(specification, self.interpreter)?;
        }
        Ok(Vec::new())
    }

    fn create_violation(&self, kind: PropertyKind, name: &str) -> Violation {
        let location = declare_property(self.specification, name).location;
        Violation {
            kind,
            property: name.to_owned(),
            file: location.file,
            line: Some(location.line),
            ..Violation::default()
        }
    }

    /// Ends the search with `violation`, which `self.last_step` shows.
    fn report_violation(&mut self, violation: Violation) -> Result<()> {
        self.outcome.violation = Some(violation);
        Err(Diagnostic::invalid(
            None,
            "the search has found a violation",
        ))
    }

    fn expand_states(
        &mut self,
        options: &SequentialOptions,
        properties: &mut [StableProperty],
    ) -> Result<()> {
        let specification = self.specification;
        let Some(behavior) = &specification.behavior else {
            return Ok(());
        };
        let interpreter = self.interpreter;
        let mut edges = Vec::new();
        interpreter.visit_initial_states(&mut |target| {
            edges.extend(self.add_step(Step {
                source: None,
                target,
            })?);
            self.last_step = None;
            Ok(())
        })?;
        if self.states.is_empty() && specification.postconditions.is_empty() {
            let message = "no state satisfies the initial predicate and the constraints";
            return Err(Diagnostic::invalid(behavior.init.span, message));
        }
        self.label_edges(properties, 0, std::mem::take(&mut edges))?;
        loop {
            let next_index = match options.is_depth_first {
                true => self.queue.pop_back(),
                false => self.queue.pop_front(),
            };
            let Some(index) = next_index else {
                return Ok(());
            };
            let (step, depth) = &self.states[index];
            if interpreter.lock_registers().is_exit_requested {
                let message = format!(
                    "TLCSet(\"exit\", TRUE) has left {} states unexplored",
                    self.queue.len() + 1
                );
                let span = specification.find_order_dependency().unwrap_or_default();
                self.outcome.doubts.push(specification.create_doubt(
                    DoubtName::EarlyExit,
                    span,
                    message,
                ));
                return Ok(());
            }
            if options.max_depth.is_some_and(|it| *depth >= it as usize) {
                self.outcome.reached_max_depth = true;
                return Ok(());
            }
            let step = step.clone();
            self.last_step = Some(step.clone());
            interpreter.lock_registers().queued_count = self.queue.len();
            let mut is_deadlock = options.deadlock != DeadlockMode::Off;
            interpreter.visit_successors(&behavior.next, &step.target, &mut |label, target| {
                is_deadlock &=
                    options.deadlock == DeadlockMode::Stuttering && target == step.target;
                let rule_index = self.get_rule_index(label);
                self.outcome.rule_counts[rule_index] += 1;
                let registers = interpreter.lock_registers();
                (self.fired_handlers).extend(
                    registers
                        .entered_actions
                        .iter()
                        .map(|&it| (label.action, it)),
                );
                drop(registers);
                let source = Some((index, label.clone()));
                edges.extend(self.add_step(Step { source, target })?);
                self.last_step = Some(step.clone());
                Ok(())
            })?;
            if is_deadlock {
                return self.report_violation(Violation {
                    kind: PropertyKind::Deadlock,
                    property: "deadlock".to_owned(),
                    ..Violation::default()
                });
            }
            edges.push(Edge {
                target: index,
                label: None,
                merged_state: None,
                is_merged: false,
            });
            self.label_edges(properties, index + 1, std::mem::take(&mut edges))?;
        }
    }

    /// TLC evaluates the predicates of a temporal property on the successors of a state, and on the state itself,
    /// once all of those are in the queue. `source` is an index into [`StableProperty::edges`].
    fn label_edges(
        &self,
        properties: &mut [StableProperty],
        source: usize,
        edges: Vec<Edge>,
    ) -> Result<()> {
        for property in properties {
            let label_edge = |edge: &Edge| {
                let state = Some(&self.get_successor(edge)[..]);
                let test = |predicate| self.interpreter.evaluate_predicate(predicate, state, None);
                let mut premise = true;
                for (predicate, expected) in &property.escapes {
                    premise = premise && test(predicate)? != *expected;
                }
                Ok((edge.clone(), [premise, test(property.conclusion)?]))
            };
            let labeled = edges.iter().map(label_edge).collect::<Result<_>>()?;
            property.edges.resize_with(self.states.len() + 1, Vec::new);
            property.edges[source] = labeled;
        }
        Ok(())
    }

    fn get_successor<'b>(&'b self, edge: &'b Edge) -> &'b State {
        (edge.merged_state.as_ref()).unwrap_or(&self.states[edge.target].0.target)
    }

    fn compute_key(&self, state: &State) -> Result<Value> {
        let view = match &self.specification.view {
            Some(view) => self.interpreter.evaluate(view, &[], Some(state), None)?,
            None => Value::Tuple(state[..].into()),
        };
        let images = (self.permutations.iter())
            .map(|map| view.rename_model_values(&|it| map.get(&it).cloned().unwrap_or(it)));
        Ok(images.fold(view.clone(), Value::min))
    }

    /// Evaluates the formulas on `step` in TLC's order. Returns `None` if a constraint excludes it.
    fn add_step(&mut self, step: Step) -> Result<Option<Edge>> {
        let (specification, interpreter) = (self.specification, self.interpreter);
        interpreter.lock_registers().generated_count += 1;
        let source = step.source.as_ref().map(|it| &self.states[it.0]);
        let (previous, depth) = (
            source.map(|it| it.0.target.clone()),
            source.map_or(0, |it| it.1 + 1),
        );
        let (state, previous) = (&step.target[..], previous.as_deref());
        self.last_step = Some(step.clone());
        let test_state =
            |it: &Named<Expr>| interpreter.evaluate_predicate(&it.formula, Some(state), None);
        let test_step =
            |it: &Named<Expr>| interpreter.evaluate_predicate(&it.formula, previous, Some(state));
        let action_constraints = specification
            .action_constraints
            .iter()
            .filter(|_| previous.is_some());
        let mut results = (specification.constraints.iter().map(test_state))
            .chain(action_constraints.map(test_step));
        let (mut index, mut is_new, mut is_merged) = (None, true, false);
        if results.find(|it| *it != Ok(true)).unwrap_or(Ok(true))? {
            let key = self.compute_key(&step.target)?;
            let state_count = self.states.len();
            let entry = self.states.entry(key);
            (index, is_new) = (Some(entry.index()), entry.index() == state_count);
            let (first_step, _) = entry.or_insert_with(|| (step.clone(), depth));
            let count = state.len() - usize::from(specification.has_level_variable());
            is_merged = first_step.target[..count] != state[..count];
            self.has_hidden_values |= is_merged;
        }
        if is_new && index.is_some() {
            let level_counts = &mut self.outcome.level_counts;
            level_counts.resize(level_counts.len().max(depth + 1), 0);
            level_counts[depth] += 1;
            let mut registers = interpreter.lock_registers();
            (registers.distinct_count, registers.level_count) =
                (self.states.len(), level_counts.len());
        }
        let is_deferred = self.deferred.defer_step(|| DeferredStep {
            previous: previous.map(<[_]>::to_vec),
            state: state.to_vec(),
            is_new,
        });
        if self.deferred.has_failed() {
            return Err(Diagnostic::invalid(None, "a deferred check has failed"));
        }
        let is_due = |it: &&Named<Expr>| !is_deferred || !self.deferred.has_formula(&it.formula);
        let invariants = specification
            .get_declared_invariants()
            .iter()
            .filter(|it| is_new && is_due(it));
        let parts = match previous {
            Some(_) => Either::Left(
                specification
                    .action_properties
                    .iter()
                    .filter(is_due)
                    .map(|it| (it, test_step(it))),
            ),
            None => Either::Right(
                specification
                    .initial_properties
                    .iter()
                    .map(|it| (it, test_state(it))),
            ),
        };
        let mut results =
            (invariants.map(|it| (false, (it, test_state(it))))).chain(parts.map(|it| (true, it)));
        if let Some((is_safety_part, (property, result))) = results.find(|it| it.1.1 != Ok(true)) {
            let detail = match result {
                Err(error) if error.is_limit() => return Err(error),
                result => result.err().map(|it| it.message),
            };
            let violation = self.create_violation(PropertyKind::Invariant, &property.name);
            self.report_violation(Violation {
                is_safety_part,
                detail,
                ..violation
            })?;
        }
        self.queue.extend(index.filter(|_| is_new));
        interpreter.lock_registers().queued_count = self.queue.len();
        Ok(index.map(|target| Edge {
            target,
            merged_state: (self.states[target].0.target != step.target).then_some(step.target),
            is_merged,
            label: step.source.map(|it| it.1),
        }))
    }
}
