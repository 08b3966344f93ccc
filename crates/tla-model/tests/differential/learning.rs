//! Compares the learned rules of a search on sets with the model's own evaluation.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use fleetcheck_model::{
    CancellationToken, DecisionTree, DecisionTrees, Expansion, Field, Instance, Learner,
    LearningError, MemoryMonitor, Model, Outcome, SharedTree, add_memory_monitor,
};
use fleetcheck_sets::{
    Plan, PlanRecord, Planner, PlannerOptions, Predicate, SetContext, SetError, SetId, SetSpace,
    SymbolicModel, learn_remembered_states,
};
use fleetcheck_tla::Value;
use fleetcheck_tla_model::{LoweringOptions, lower_specification};

use crate::load_specification;

/// Levels are compared until this many states are found.
const MAX_STATE_COUNT: usize = 2_000;

type States = BTreeSet<Vec<u64>>;

/// The conditions of a comparison, and what it has reached.
#[derive(Debug, Default)]
pub struct Scenario {
    /// Plants a fault: a rule ignores its first read, and follows the first case.
    pub omits_read: bool,
    /// A search reads hints there, and a complete one replaces them. Only hints are then speculated on.
    pub hint_directory: Option<PathBuf>,
    /// The stored hints have random codes.
    pub scrambles_hints: bool,
    /// Every second extension of the trees in a closure is stopped, and the closure is repeated. Only witnesses are learned.
    pub interrupts_closures: bool,
    /// The learners whose trees have grown on hints.
    pub hinted_count: AtomicUsize,
    /// The closures that were interrupted after they had passed through an earlier version.
    pub resumed_count: AtomicUsize,
}

/// Starts without trees, so that everything is learned from sets.
struct TestLearner {
    learner: Box<dyn Learner>,
    /// The calls before the first export learn nothing.
    has_exported: bool,
    scenario: Arc<Scenario>,
    /// The calls of `explore_states` up to the one that fails, or 0.
    failure_countdown: Arc<AtomicUsize>,
    /// The fields of the model, and its words per state.
    description: (Vec<Field>, usize),
}

fn omit_first_read(tree: &SharedTree) -> SharedTree {
    match &**tree {
        DecisionTree::Switch(_, cases) => cases[0].1.clone(),
        _ => tree.clone(),
    }
}

impl Learner for TestLearner {
    fn compute_tree_utilization(&self) -> f64 {
        self.learner.compute_tree_utilization()
    }

    fn list_code_counts(&self) -> Vec<u32> {
        self.learner.list_code_counts()
    }

    fn learn_states(
        &mut self,
        states: &[u64],
        stop: &CancellationToken,
    ) -> Result<bool, LearningError> {
        match !self.has_exported {
            true => Ok(false),
            false => self.learner.learn_states(states, stop),
        }
    }

    fn is_state_known(&mut self, state: &[u64], trees: std::ops::Range<usize>) -> bool {
        self.learner.is_state_known(state, trees)
    }

    fn explore_states(&mut self, stop: &CancellationToken) -> Result<(), LearningError> {
        match (self.failure_countdown).try_update(Relaxed, Relaxed, |it| it.checked_sub(1)) {
            Ok(1) => Err(LearningError::Stopped),
            _ if self.scenario.interrupts_closures => Ok(()),
            _ => self.learner.explore_states(stop),
        }
    }

    fn list_learned_states(&self) -> Vec<u64> {
        let (mut states, (fields, word_count)) =
            (self.learner.list_learned_states(), &self.description);
        let (code_counts, mut random) = (self.list_code_counts(), fastrand::Rng::with_seed(0));
        for state in (states.chunks_mut(*word_count)).filter(|_| self.scenario.scrambles_hints) {
            for (field, &code_count) in fields.iter().zip(&code_counts) {
                let change = field.get_code(state) ^ random.u64(..u64::from(code_count));
                state[field.word] ^= (change << field.shift) * random.u64(..2);
            }
        }
        states
    }

    fn learn_hypothetical_states(&mut self, states: &[u64], stop: &CancellationToken) {
        self.learner.learn_hypothetical_states(states, stop);
        let has_grown = !self.learner.list_learned_states().is_empty();
        (self.scenario.hinted_count).fetch_add(has_grown.into(), Relaxed);
    }

    fn complete_trees(&mut self) {
        let scenario = &self.scenario;
        if self.has_exported && scenario.hint_directory.is_none() && !scenario.interrupts_closures {
            self.learner.complete_trees();
        }
    }

    fn export_trees(&mut self, stop: &CancellationToken) -> DecisionTrees {
        self.has_exported = true;
        let mut trees = self.learner.export_trees(stop);
        for tree in trees.rules.iter_mut().filter(|_| self.scenario.omits_read) {
            *tree = omit_first_read(tree);
        }
        trees
    }
}

/// What the model's evaluator finds in some states.
#[derive(Debug, Default, PartialEq)]
struct Level {
    violations: States,
    /// Without those that equal their source.
    successors: States,
    rule_counts: Vec<u128>,
}

fn expand_explicitly(model: &Arc<dyn Model>, states: &States) -> Level {
    let (mut expander, mut expansion) = (model.clone().create_expander(), Expansion::default());
    let mut level = Level {
        rule_counts: vec![0; model.get_description().rules.len()],
        ..Level::default()
    };
    for state in states {
        expander.expand_states(state, None, &mut expansion, &mut []);
        if !expansion.failures.is_empty() || expander.check_state(state, &mut []) != Ok(true) {
            level.violations.insert(state.clone());
        }
        for transition in expansion.get_transitions().iter().chain(&expansion.pruned) {
            level.rule_counts[transition.rule as usize] += 1;
        }
        let successors = expansion.get_successors().chunks(state.len());
        level
            .successors
            .extend(successors.filter(|it| it != state).map(<[u64]>::to_vec));
    }
    level
}

struct Sets {
    context: SetContext,
    core_mask: Vec<u64>,
    symbolic: Arc<SymbolicModel>,
    plan: Plan,
    scenario: Arc<Scenario>,
    failure_countdown: Arc<AtomicUsize>,
}

impl Sets {
    fn new(model: &dyn Model, seed: u64, scenario: &Arc<Scenario>) -> Option<Self> {
        let (description, failure_countdown) = (model.get_description(), Arc::default());
        let learner = Box::new(TestLearner {
            learner: model.create_learner().ok()?,
            has_exported: false,
            scenario: Arc::clone(scenario),
            failure_countdown: Arc::clone(&failure_countdown),
            description: (description.fields.clone(), description.word_count),
        });
        let symbolic = Arc::new(SymbolicModel::learn_model(model, learner, &Arc::default()).ok()?);
        if let Some(directory) = &scenario.hint_directory {
            learn_remembered_states(directory, &symbolic, &CancellationToken::default());
        }
        let plan = Plan::create_random(&symbolic, seed);
        Some(Self {
            core_mask: plan.get_core_mask(model.get_description()),
            context: Arc::new(SetSpace::new(
                Arc::clone(&symbolic),
                &plan,
                256 << 20,
                CancellationToken::default(),
                1,
            ))
            .create_context(),
            symbolic,
            plan,
            scenario: Arc::clone(scenario),
            failure_countdown,
        })
    }

    fn close_set(&mut self, core: &[u64], set: SetId) -> SetId {
        loop {
            let countdown = 2 * usize::from(self.scenario.interrupts_closures);
            self.failure_countdown.store(countdown, Relaxed);
            let result = self.context.close_set(core, set);
            self.failure_countdown.store(0, Relaxed);
            match result {
                Err(SetError::Stopped) => self.scenario.resumed_count.fetch_add(1, Relaxed),
                result => return result.unwrap(),
            };
        }
    }

    fn store_hints(&self, model: &Arc<dyn Model>) {
        let options = PlannerOptions {
            plan_directory: self.scenario.hint_directory.clone(),
        };
        Planner::new(Arc::clone(model), Arc::clone(&self.symbolic), options)
            .remember_plan(&self.plan, PlanRecord::default());
    }

    fn create_entries(&mut self, states: &States) -> BTreeMap<Vec<u64>, SetId> {
        let mut entries = BTreeMap::new();
        for state in states {
            let core = state
                .iter()
                .zip(&self.core_mask)
                .map(|(word, mask)| word & mask);
            let set = entries.entry(core.collect()).or_insert(SetId::EMPTY);
            let singleton = self.context.create_singleton(state).unwrap();
            *set = self.context.unite(*set, singleton).unwrap();
        }
        entries
    }

    /// Also checks that each state has the labels of its only encoding. Decoding ignores tags, and which part has a code.
    fn list_states(&mut self, entries: Vec<(Vec<u64>, SetId)>) -> States {
        let mut states = States::new();
        for (core, set) in entries {
            let mut own_states = States::new();
            let visit = |state: &[u64]| {
                own_states.insert(state.to_vec());
                ControlFlow::Continue(())
            };
            self.context.visit_states(&core, set, visit).unwrap();
            let encoded = self.create_entries(&own_states).remove(&core);
            assert_eq!(
                encoded.unwrap_or(SetId::EMPTY),
                set,
                "a set is not canonical"
            );
            states.append(&mut own_states);
        }
        states
    }

    fn expand_states(&mut self, states: &States) -> Level {
        let (entries, mut violations, mut successors) =
            (self.create_entries(states), Vec::new(), Vec::new());
        let predicate = Predicate::Violation {
            checks_liveness: false,
            is_expanded: true,
        };
        for (core, &set) in &entries {
            let emit = |core: &[u64], set| successors.push((core.to_vec(), set));
            self.context.expand_set(core, set, false, emit).unwrap();
            violations.push((
                core.clone(),
                self.context.select_states(core, set, predicate).unwrap(),
            ));
        }
        let entries = Vec::from_iter(entries.iter().map(|(core, &set)| (&core[..], set)));
        Level {
            rule_counts: self
                .context
                .compute_statistics(&entries, true, true)
                .unwrap()
                .rule_counts
                .iter()
                .map(|count| count.as_u128())
                .collect(),
            violations: self.list_states(violations),
            successors: self.list_states(successors),
        }
    }

    /// Returns all states that `states` reach, in closure order.
    fn close_states(&mut self, mut states: States) -> States {
        loop {
            let mut entries = Vec::new();
            for (core, set) in self.create_entries(&states) {
                let closed = self.close_set(&core, set);
                let emit = |core: &[u64], set| entries.push((core.to_vec(), set));
                self.context.expand_set(&core, closed, true, emit).unwrap();
                entries.push((core, closed));
            }
            let reached = self.list_states(entries);
            if reached == std::mem::replace(&mut states, reached.clone()) {
                return reached;
            }
        }
    }
}

/// Goes on past violations. Returns `None` if `model` has no learned form, and otherwise whether
/// that agrees with its evaluator in both orders.
pub fn compare_learned_model(
    model: &Arc<dyn Model>,
    seed: u64,
    scenario: &Arc<Scenario>,
) -> Option<bool> {
    let (mut sets, description) = (
        Sets::new(&**model, seed, scenario)?,
        model.get_description(),
    );
    let start_states = States::from_iter((0..description.start_states.len()).filter_map(|index| {
        let mut state = vec![0; description.word_count];
        (model.run_start_state(index, &mut state, &mut []) == Outcome::Fired).then_some(state)
    }));
    let (mut visited, mut frontier) = (start_states.clone(), start_states.clone());
    while !frontier.is_empty() && visited.len() < MAX_STATE_COUNT {
        let mut level = expand_explicitly(model, &frontier);
        if sets.expand_states(&frontier) != level {
            return Some(false);
        }
        level
            .successors
            .retain(|state| visited.insert(state.clone()));
        frontier = level.successors;
    }
    let is_equal = !frontier.is_empty()
        || Sets::new(&**model, seed, scenario)?.close_states(start_states) == visited;
    sets.store_hints(model);
    Some(is_equal)
}

#[test]
fn a_planted_missing_read_is_caught() {
    let module = r"---- MODULE Random ----
        EXTENDS Naturals
        VARIABLES x, y
        Init == x = 0 /\ y = 0
        Next == (x < 3 /\ x' = x + 1 /\ y' = y) \/ (y < x /\ y' = y + 1 /\ x' = x)
        ====";
    let specification = load_specification(module, "INIT Init NEXT Next");
    let lowered = lower_specification(&specification, &LoweringOptions::default(), &|_| {
        Instance::default()
    });
    let model = lowered.unwrap().get_model();
    for omits_read in [false, true] {
        let scenario = Arc::new(Scenario {
            omits_read,
            ..Scenario::default()
        });
        assert_eq!(
            compare_learned_model(&model, 0, &scenario),
            Some(!omits_read)
        );
    }
}

const COUNTERS: &str = r"---- MODULE Random ----
    EXTENDS Naturals
    VARIABLE count
    Init == count = [p \in {1, 2} |-> 0]
    Next == \E p \in {1, 2} : count[p] < 3000 /\ count' = [count EXCEPT ![p] = @ + 1]
    ====";

#[test]
fn a_closed_layout_holds_long_counters_and_is_equal_with_cached_samples() {
    let specification = load_specification(COUNTERS, "INIT Init NEXT Next");
    let options = LoweringOptions::default();
    let encode_last_state = |skips_overflow_search| {
        let options = LoweringOptions {
            skips_overflow_search,
            ..options.clone()
        };
        let lowered =
            lower_specification(&specification, &options, &|_| Instance::default()).unwrap();
        assert_eq!(lowered.get_model().has_learner(), !skips_overflow_search);
        lowered.encode_state(&[Value::Tuple(vec![Value::Int(3000); 2].into())])
    };
    let [uncached, _, cached] = [false, true, false].map(encode_last_state);
    assert!(uncached.is_some());
    assert_eq!(cached, uncached);
}

/// Its counters need about 20 overflow searches, and the first budgets allow 8.
const GROWING: &str = r"---- MODULE Random ----
    EXTENDS Naturals
    VARIABLES phase, count, flags
    Init == phase = 1 /\ count = [p \in 1..3 |-> 0] /\ flags = [i \in 1..4 |-> FALSE]
    Count == IF count[phase] < 2000
               THEN count' = [count EXCEPT ![phase] = @ + 1] /\ phase' = phase
               ELSE phase < 3 /\ phase' = phase + 1 /\ count' = count
    Next == \/ Count /\ UNCHANGED flags
            \/ \E i \in 1..4 : flags' = [flags EXCEPT ![i] = ~@] /\ UNCHANGED <<phase, count>>
    ====";

#[test]
fn overflow_searches_go_on_beyond_their_first_budgets() {
    let specification = load_specification(GROWING, "INIT Init NEXT Next");
    // A fixed budget for sampling also rules out the late searches.
    let has_learner = [Some(1 << 19), None].map(|sampling_steps| {
        let options = LoweringOptions {
            sampling_steps,
            ..LoweringOptions::default()
        };
        let lowered = lower_specification(&specification, &options, &|_| Instance::default());
        lowered.unwrap().get_model().has_learner()
    });
    assert_eq!(has_learner, [false, true]);
}

/// Its trees have a path for each pair of values.
const HASHES: &str = r"---- MODULE Random ----
    EXTENDS Naturals
    VARIABLES a, b
    Init == a = 0 /\ b = 0
    Next == (a' = (a * 31 + b + 1) % 1009 /\ b' = b) \/ (b' = (b * 17 + a) % 997 /\ a' = a)
    ====";

/// Counts the checks of one thread, and the bytes that they announce.
struct AnnouncementLog {
    thread: std::thread::ThreadId,
    check_count: AtomicUsize,
    announced_bytes: AtomicUsize,
}

impl MemoryMonitor for AnnouncementLog {
    fn check_growth(&self, bytes: u64) {
        if std::thread::current().id() == self.thread {
            self.check_count.fetch_add(1, Relaxed);
            self.announced_bytes.fetch_add(bytes as usize, Relaxed);
        }
    }
}

/// An announcement that exceeds the limit stops the run, while a poll first cancels its preparation for sets.
#[test]
fn a_first_version_with_large_trees_polls_the_memory_and_announces_none() {
    let specification = load_specification(HASHES, "INIT Init NEXT Next");
    let lowered = lower_specification(&specification, &LoweringOptions::default(), &|_| {
        Instance::default()
    });
    let (model, stop) = (lowered.unwrap().get_model(), CancellationToken::default());
    let mut learner = model.create_learner().unwrap();
    let mut state = vec![0; model.get_description().word_count];
    assert_eq!(
        model.run_start_state(0, &mut state, &mut []),
        Outcome::Fired
    );
    learner.learn_states(&state, &stop).unwrap();
    learner.explore_states(&stop).unwrap();
    assert!(learner.compute_tree_utilization() > 0.1);
    let log = Arc::new(AnnouncementLog {
        thread: std::thread::current().id(),
        check_count: 0.into(),
        announced_bytes: 0.into(),
    });
    add_memory_monitor(Arc::<AnnouncementLog>::downgrade(&log));
    learner.export_trees(&stop);
    assert_ne!(log.check_count.load(Relaxed), 0);
    assert_eq!(log.announced_bytes.load(Relaxed), 0);
}
