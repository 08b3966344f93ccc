//! Random explicit graphs as models. They have what Murphi lacks: step predicates, fairness that is given by
//! predicates, and any number of queries.

use std::sync::Arc;

use fleetcheck_model::{
    CycleQuery, Description, Expander, Expansion, FailureId, Fairness, FairnessKind, Model,
    Obligation, Outcome, PropertyKind, QueryKind, Stage, StateCondition, StepClass, StepInvariant,
    Transition,
};
use indexmap::IndexSet;

/// The state predicates that are not the `enabled` of a constraint.
const FREE_PREDICATE_COUNT: usize = 6;

#[derive(Clone, Copy)]
pub struct Step {
    pub rule: usize,
    pub target: usize,
}

/// A state is one word with its index. State 0 is the start state, from which the indexes ascend breadth first.
pub struct GraphModel {
    pub description: Description,
    pub steps: Vec<Vec<Step>>,
    /// By predicate and goal, and then by state.
    pub predicates: Vec<Vec<bool>>,
    pub goals: Vec<Vec<bool>>,
    /// Of 256 steps, so many satisfy each step predicate.
    step_densities: Vec<u8>,
    /// The step on which the step predicates fail.
    pub failing_step: Option<(usize, usize)>,
}

/// Returns steps that mostly lead to later states. Those that do not stay within a cluster of states.
fn draw_steps(random: &mut fastrand::Rng, rule_count: usize) -> Vec<Vec<Step>> {
    let max_count = 1 << random.u8(2..13);
    let state_count = random.usize(max_count / 2..max_count);
    let (cluster_length, span) = (1 << random.u8(..7), 1 << random.u8(1..10));
    let (back_share, max_degree) = (random.u8(..128), random.usize(2..6));
    let mut order = IndexSet::<usize>::from_iter([0]);
    let mut steps = Vec::new();
    while let Some(&state) = order.get_index(steps.len()) {
        let step_count = random.usize(1..=max_degree);
        steps.push(Vec::from_iter((0..step_count).map(|_| {
            let (target, rule) = match random.u8(..) < back_share {
                true => (
                    state / cluster_length * cluster_length + random.usize(..cluster_length),
                    random.usize(..rule_count),
                ),
                // Few rules make progress, so that one is often enabled in a whole component.
                false => (
                    state + random.usize(1..=span),
                    rule_count - 1 - random.usize(..4) / 3,
                ),
            };
            let target = order.insert_full(target.min(state_count - 1)).0;
            Step { rule, target }
        })));
    }
    steps
}

/// Returns values that are rare, frequent or mixed, and may change only once along the search.
fn draw_values(random: &mut fastrand::Rng, state_count: usize) -> Vec<bool> {
    let densities = [(); 2].map(|()| [0, 0, 2, 128, 250, 256, 256][random.usize(..7)]);
    let boundary = random.usize(..state_count);
    Vec::from_iter(
        (0..state_count).map(|state| random.u16(..256) < densities[usize::from(state < boundary)]),
    )
}

fn draw_query(random: &mut fastrand::Rng, step_predicate_count: usize) -> CycleQuery {
    let mut query = crate::draw_query(random, FREE_PREDICATE_COUNT);
    if random.bool() {
        let [premise, pending] = [(); 2].map(|()| random.usize(..FREE_PREDICATE_COUNT));
        query = CycleQuery::create_leads_to(Default::default(), premise, pending);
    }
    let mut draw_predicates = || {
        let is_drawn = step_predicate_count > 0 && random.u8(..3) == 0;
        Vec::from_iter(is_drawn.then(|| random.usize(..step_predicate_count)))
    };
    for stage in &mut query.stages {
        match stage {
            Stage::Test(_) => {}
            Stage::Repeat(invariant) => invariant.forbidden = draw_predicates(),
            Stage::Step {
                required,
                forbidden,
            } => (*required, *forbidden) = (draw_predicates(), draw_predicates()),
        }
    }
    (query.suffix.forbidden, query.loop_invariant.forbidden) =
        (draw_predicates(), draw_predicates());
    for obligation in &mut query.obligations {
        obligation.action = draw_predicates().pop().map(StepClass::Predicate);
        if obligation.action.is_some() && draw_predicates().is_empty() {
            obligation.kind = FairnessKind::Strong;
        }
    }
    query
}

impl GraphModel {
    /// Has queries that `should_keep` accepts.
    pub fn generate(seed: u64, should_keep: impl Fn(&Self, &CycleQuery) -> bool) -> Self {
        let random = &mut fastrand::Rng::with_seed(seed);
        let rule_count = random.usize(2..6);
        let steps = draw_steps(random, rule_count);
        let (state_count, step_predicate_count) = (steps.len(), [0, 0, 3, 62][random.usize(..4)]);
        let failing_source = random.usize(..state_count);
        let mut model = Self {
            description: Description {
                word_count: 1,
                start_states: vec![Default::default()],
                rules: vec![Default::default(); rule_count],
                step_predicate_count,
                failures: vec![fleetcheck_model::Failure {
                    message: String::new(),
                    line: 1,
                    is_limit: false,
                }],
                ..Description::default()
            },
            predicates: Vec::from_iter(
                (0..FREE_PREDICATE_COUNT).map(|_| draw_values(random, state_count)),
            ),
            goals: Vec::from_iter((0..[0, 0, 1, 10][random.usize(..4)]).map(|_| {
                let mut values = draw_values(random, state_count);
                (values.iter_mut().zip(&steps).enumerate()).for_each(|(state, (value, steps))| {
                    *value |=
                        !seed.is_multiple_of(8) && steps.iter().all(|step| step.target <= state)
                });
                values
            })),
            step_densities: Vec::from_iter((0..step_predicate_count).map(|_| random.u8(..))),
            failing_step: Some((failing_source, steps[failing_source][0].target)).filter(|step| {
                step.0 != step.1 && step_predicate_count > 0 && random.u8(..16) == 0
            }),
            steps,
        };
        for rule in (0..rule_count).filter(|&rule| rule + 1 == rule_count || seed >> rule & 1 == 1)
        {
            model.add_constraint(random, rule);
        }
        let query_count = [1, 2, 4, 60][random.usize(..4)];
        let mut queries =
            Vec::from_iter((0..query_count).map(|_| draw_query(random, step_predicate_count)));
        queries.retain(|query| should_keep(&model, query));
        let witness = [
            CycleQuery::default(),
            draw_query(random, step_predicate_count),
        ]
        .map(|it| CycleQuery {
            kind: QueryKind::FairnessWitness,
            ..it
        });
        queries.extend(witness.into_iter().nth(random.usize(..3)));
        model.description.cycle_queries = queries;
        model.description.predicates = vec![Default::default(); model.predicates.len()];
        model.description.liveness = vec![Default::default(); model.goals.len()];
        model
    }

    /// Returns a chain of rings, in which one state of each has a strongly fair step to the next. It must reach the last.
    pub fn create_rings(ring_count: usize, ring_length: usize) -> Self {
        let state_count = ring_count * ring_length;
        let list_steps = |state: usize| {
            let (first, offset) = (state / ring_length * ring_length, state % ring_length);
            let mut steps = vec![Step {
                rule: 0,
                target: first + (offset + 1) % ring_length,
            }];
            let target = first + ring_length;
            steps.extend((offset == 1 && target < state_count).then_some(Step { rule: 1, target }));
            steps
        };
        let create_constraint = |(rule, kind)| Fairness {
            instance: Default::default(),
            kind,
            rules: vec![rule],
            enabled: None,
            taken: None,
        };
        Self {
            description: Description {
                word_count: 1,
                start_states: vec![Default::default()],
                rules: vec![Default::default(); 2],
                predicates: vec![Default::default()],
                fairness: [(0, FairnessKind::Weak), (1, FairnessKind::Strong)]
                    .map(create_constraint)
                    .into(),
                cycle_queries: vec![CycleQuery::create_leads_to(Default::default(), 0, 0)],
                ..Description::default()
            },
            steps: (0..state_count).map(list_steps).collect(),
            predicates: vec![Vec::from_iter(
                (0..state_count).map(|it| it + ring_length < state_count),
            )],
            goals: Vec::new(),
            step_densities: Vec::new(),
            failing_step: None,
        }
    }

    fn add_constraint(&mut self, random: &mut fastrand::Rng, rule: usize) {
        let step_predicate_count = self.step_densities.len();
        let taken = (step_predicate_count > 0 && random.u8(..3) == 0)
            .then(|| random.usize(..step_predicate_count));
        let index = self.description.fairness.len();
        self.description.fairness.push(Fairness {
            instance: Default::default(),
            kind: [FairnessKind::Weak, FairnessKind::Strong][random.usize(..2)],
            rules: Vec::from_iter(taken.is_none().then_some(rule)),
            enabled: None,
            taken,
        });
        if taken.is_some() || random.u8(..4) == 0 {
            // As under a state constraint, an action may be enabled without a step.
            let (class, mut values) = (
                self.get_action(index),
                draw_values(random, self.steps.len()),
            );
            for (state, value) in values.iter_mut().enumerate() {
                *value |= self
                    .iterate_steps(state)
                    .any(|step| self.has_class(state, step, class));
            }
            self.description.fairness[index].enabled = Some(self.predicates.len());
            self.predicates.push(values);
        }
    }

    fn get_action(&self, constraint: usize) -> StepClass {
        (self.description.fairness[constraint].taken)
            .map_or(StepClass::Fairness(constraint), StepClass::Predicate)
    }

    /// Iterates over the steps that change `state`.
    pub fn iterate_steps(&self, state: usize) -> impl Iterator<Item = Step> {
        (self.steps[state].iter().copied()).filter(move |step| step.target != state)
    }

    fn test_step(&self, predicate: usize, source: usize, target: usize) -> bool {
        let seed = (predicate << 40 | source << 20 | target) as u64;
        fastrand::Rng::with_seed(seed).u8(..) < self.step_densities[predicate]
    }

    pub fn has_class(&self, source: usize, step: Step, class: StepClass) -> bool {
        match class {
            StepClass::Fairness(index) => {
                self.description.fairness[index].rules.contains(&step.rule)
            }
            StepClass::Predicate(index) => self.test_step(index, source, step.target),
        }
    }

    fn test_condition(&self, condition: &StateCondition, state: usize) -> bool {
        let mut test_atom = |atom: &StateCondition| match *atom {
            StateCondition::Predicate(index) => Ok::<_, ()>(self.predicates[index][state]),
            StateCondition::Enabled(index) => Ok((self.iterate_steps(state))
                .any(|step| self.has_class(state, step, StepClass::Fairness(index)))),
            _ => unreachable!("{atom:?} is no atom"),
        };
        condition.evaluate(&mut test_atom) == Ok(true)
    }

    /// Iterates over the steps of `state` that `invariant` allows.
    fn iterate_allowed_steps(
        &self,
        state: usize,
        invariant: &StepInvariant,
    ) -> impl Iterator<Item = Step> {
        let is_source = self.test_condition(&invariant.source, state);
        self.iterate_steps(state).filter(move |step| {
            is_source
                && !(invariant.forbidden.iter()).any(|&it| self.test_step(it, state, step.target))
        })
    }

    fn add_reached_states(&self, states: &mut IndexSet<usize>, invariant: &StepInvariant) {
        let mut index = 0;
        while let Some(&state) = states.get_index(index) {
            states.extend(
                self.iterate_allowed_steps(state, invariant)
                    .map(|step| step.target),
            );
            index += 1;
        }
    }

    /// Whether a cycle within `states` satisfies `invariant` and meets all `obligations`.
    fn has_fair_cycle(
        &self,
        states: &IndexSet<usize>,
        invariant: &StepInvariant,
        obligations: &[Obligation],
    ) -> bool {
        let mut graph = petgraph::graphmap::DiGraphMap::<usize, ()>::new();
        for &state in states
            .iter()
            .filter(|&&it| self.test_condition(&invariant.source, it))
        {
            graph.add_node(state);
            for step in self.iterate_allowed_steps(state, invariant) {
                if states.contains(&step.target)
                    && self.test_condition(&invariant.source, step.target)
                {
                    graph.add_edge(state, step.target, ());
                }
            }
        }
        petgraph::algo::kosaraju_scc(&graph)
            .into_iter()
            .any(|component| {
                let mut states = IndexSet::from_iter(component);
                for Obligation { kind, due, action } in obligations {
                    let is_taken = states.iter().any(|&state| {
                        self.iterate_allowed_steps(state, invariant).any(|step| {
                            states.contains(&step.target)
                                && action.is_some_and(|it| self.has_class(state, step, it))
                        })
                    });
                    match (
                        kind,
                        states
                            .iter()
                            .filter(|&&it| self.test_condition(due, it))
                            .count(),
                    ) {
                        _ if is_taken => {}
                        (FairnessKind::Weak, due_count) if due_count == states.len() => {
                            return false;
                        }
                        (FairnessKind::Strong, 1..) => {
                            states.retain(|&state| !self.test_condition(due, state));
                            return self.has_fair_cycle(&states, invariant, obligations);
                        }
                        _ => {}
                    }
                }
                true
            })
    }

    /// The reference: whether a behaviour matches `query`, by following it from the start state.
    pub fn has_match(&self, query: &CycleQuery) -> bool {
        let mut states = IndexSet::from_iter([0]);
        for stage in &query.stages {
            match stage {
                Stage::Test(condition) => {
                    states.retain(|&state| self.test_condition(condition, state))
                }
                Stage::Repeat(invariant) => self.add_reached_states(&mut states, invariant),
                Stage::Step {
                    required,
                    forbidden,
                } => {
                    let invariant = StepInvariant {
                        forbidden: forbidden.clone(),
                        ..StepInvariant::default()
                    };
                    for state in std::mem::take(&mut states) {
                        let targets = self
                            .iterate_allowed_steps(state, &invariant)
                            .map(|step| step.target);
                        states.extend(targets.filter(|&target| {
                            required.iter().all(|&it| self.test_step(it, state, target))
                        }));
                        states.extend(required.is_empty().then_some(state));
                    }
                }
            }
        }
        if query.kind == QueryKind::FinitePrefix {
            return !states.is_empty();
        }
        self.add_reached_states(&mut states, &query.suffix);
        let constraints =
            (self.description.fairness.iter().enumerate()).map(|(index, constraint)| Obligation {
                kind: constraint.kind,
                due: (constraint.enabled)
                    .map_or(StateCondition::Enabled(index), StateCondition::Predicate),
                action: Some(self.get_action(index)),
            });
        let obligations = Vec::from_iter(constraints.chain(query.obligations.iter().cloned()));
        self.has_fair_cycle(
            &states,
            &query.suffix.conjoin(&query.loop_invariant),
            &obligations,
        )
    }

    /// The reference: whether every state reaches every goal.
    pub fn reaches_goals(&self) -> bool {
        self.goals.iter().cloned().all(|mut reaches| {
            while let Some(last) = (0..reaches.len()).rposition(|state| {
                !reaches[state] && self.iterate_steps(state).any(|it| reaches[it.target])
            }) {
                for state in (0..=last).rev() {
                    reaches[state] |= self.iterate_steps(state).any(|step| reaches[step.target]);
                }
            }
            !reaches.contains(&false)
        })
    }
}

impl Model for GraphModel {
    fn get_description(&self) -> &Description {
        &self.description
    }

    fn run_start_state(&self, _: usize, state: &mut [u64], _: &mut [u8]) -> Outcome {
        state[0] = 0;
        Outcome::Fired
    }

    fn fire_rule(&self, _: usize, _: &[u64], _: &mut [u64], _: &mut [u8]) -> Outcome {
        unreachable!("the check uses an expander")
    }

    fn evaluate_property(
        &self,
        kind: PropertyKind,
        index: usize,
        state: &[u64],
    ) -> Result<bool, FailureId> {
        Ok(match kind {
            PropertyKind::Liveness => self.goals[index][state[0] as usize],
            _ => self.predicates[index][state[0] as usize],
        })
    }

    fn create_expander(self: Arc<Self>) -> Box<dyn Expander> {
        Box::new(GraphExpander(self))
    }
}

struct GraphExpander(Arc<GraphModel>);

impl Expander for GraphExpander {
    fn expand_states(
        &mut self,
        states: &[u64],
        _: Option<&[u64]>,
        expansion: &mut Expansion,
        _: &mut [u8],
    ) {
        expansion.reset(1);
        for (&state, source) in states.iter().zip(0..) {
            for step in &self.0.steps[state as usize] {
                expansion.record_firing(
                    Transition {
                        source,
                        rule: step.rule as u32,
                    },
                    |successor| {
                        successor[0] = step.target as u64;
                        Outcome::Fired
                    },
                );
            }
        }
    }

    fn fire_first_rule(
        &mut self,
        _: &[u64],
        _: &mut dyn Iterator<Item = usize>,
        _: &mut Expansion,
        _: &mut [u8],
    ) {
        unreachable!("the check fires all rules")
    }

    fn check_state(&mut self, _: &[u64], _: &mut [u8]) -> Result<bool, FailureId> {
        unreachable!("the check evaluates no invariant")
    }

    fn evaluate_property(
        &mut self,
        kind: PropertyKind,
        index: usize,
        state: &[u64],
    ) -> Result<bool, FailureId> {
        self.0.evaluate_property(kind, index, state)
    }

    fn label_steps(
        &mut self,
        states: &[u64],
        expansion: &Expansion,
        labels: &mut [u64],
    ) -> Vec<(usize, FailureId)> {
        let mut failures = Vec::new();
        for (index, (transition, &target)) in expansion
            .get_transitions()
            .iter()
            .zip(expansion.get_successors())
            .enumerate()
        {
            let (source, target) = (states[transition.source as usize] as usize, target as usize);
            let predicates =
                (0..self.0.step_densities.len()).filter(|&it| self.0.test_step(it, source, target));
            labels[index] = predicates.fold(0, |label, predicate| label | 1 << predicate);
            failures.extend((self.0.failing_step == Some((source, target))).then_some((index, 0)));
        }
        failures
    }
}
