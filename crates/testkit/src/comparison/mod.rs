//! Checks compiled code against the interpreter, and the declared read and write sets.

mod expander;

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use fleetcheck_codegen::compile_program;
use fleetcheck_model::ir::{Kind, Program};
use fleetcheck_model::{Description, Expander, Model, Outcome, PropertyKind};
use fleetcheck_murphi::interpreter::{Effect, Firing, Interpreter, Slot, State};
use fleetcheck_murphi::{LowerOptions, lower_model};

use crate::reference::StateGraph;
use crate::seeds::Statistics;

type Words = Vec<u64>;

/// Counts the loops and calls that lowering kept, since those take other code paths.
fn count_control_flow(program: &Program, statistics: &Statistics) {
    for rule in &program.rules {
        rule.body.visit_nodes(&mut |node| match node.get_kind() {
            Kind::Loop(..) => statistics.count_case("loops not unrolled"),
            Kind::Call(..) => statistics.count_case("calls not inlined"),
            _ => {}
        });
    }
}

/// Compares up to `sample_size` states of `graph`. `seed` selects them and their rules.
pub fn compare_with_interpreter(
    graph: &StateGraph,
    sample_size: usize,
    seed: u64,
    statistics: &Statistics,
) {
    let program = lower_model(graph.interpreter.model, &LowerOptions::default()).unwrap();
    count_control_flow(&program, statistics);
    let compiled = Arc::new(compile_program(program, 1).unwrap());
    let mut random = fastrand::Rng::with_seed(seed);
    let states = random.choose_multiple(&graph.states, sample_size.min(graph.states.len()));
    let mut comparison = Comparison {
        interpreter: &graph.interpreter,
        compiled: &*compiled,
        description: compiled.get_description(),
        expander: compiled.clone().create_expander(),
        firings: HashMap::new(),
        statistics,
    };
    comparison.compare_states(states.iter().copied());
    let packed = Vec::from_iter(states.iter().flat_map(|state| comparison.pack_state(state)));
    comparison.compare_expansions(&packed, &mut random);
}

struct Comparison<'a> {
    interpreter: &'a Interpreter<'a>,
    compiled: &'a dyn Model,
    description: &'a Description,
    expander: Box<dyn Expander>,
    /// The first state and successor that were seen, by rule and by the value of its read set.
    firings: HashMap<(usize, Words), (Words, Outcome, Words)>,
    statistics: &'a Statistics,
}

fn apply_mask(state: &[u64], mask: &[u64]) -> Vec<u64> {
    state
        .iter()
        .zip(mask)
        .map(|(word, mask)| word & mask)
        .collect()
}

fn list_hits(covers: &[u8]) -> BTreeSet<usize> {
    (0..covers.len())
        .filter(|&cover| covers[cover] != 0)
        .collect()
}

impl Comparison<'_> {
    fn compare_states<'s>(&mut self, states: impl IntoIterator<Item = &'s State>) {
        self.compare_description();
        self.compare_start_states();
        for state in states {
            self.compare_rules(state);
            self.compare_properties(state);
            self.compare_state_checks(state);
        }
    }

    fn pack_state(&self, state: &[Slot]) -> Vec<u64> {
        self.interpreter.layout.pack_state(state.iter().copied())
    }

    fn compare_description(&self) {
        let (interpreter, description) = (self.interpreter, self.description);
        assert_eq!(description.fields, interpreter.layout.get_fields());
        let rules = interpreter
            .rules
            .iter()
            .map(|rule| rule.describe_instance(interpreter.model));
        assert!(rules.eq(description.rules.iter().map(|rule| rule.instance.clone())));
        let starts = interpreter
            .start_states
            .iter()
            .map(|start| start.describe_instance(interpreter.model));
        assert!(starts.eq(description.start_states.iter().cloned()));
        assert_eq!(description.invariants.len(), interpreter.invariants.len());
        assert_eq!(description.liveness.len(), interpreter.liveness.len());
    }

    /// Compares `expected` with what `run` does to a successor and a cover buffer.
    fn compare_firing(
        &self,
        expected: &Firing,
        context: &dyn std::fmt::Debug,
        run: impl Fn(&mut [u64], &mut [u8]) -> Outcome,
    ) -> (Outcome, Vec<u64>) {
        let mut successor = vec![u64::MAX; self.description.word_count];
        let mut covers = vec![0; self.description.covers.len()];
        let outcome = run(&mut successor, &mut covers);
        let is_equal = match (&expected.effect, outcome) {
            (Effect::Disabled, Outcome::Disabled) | (Effect::Pruned, Outcome::Pruned) => true,
            (Effect::Fired(state), Outcome::Fired) => self.pack_state(state) == successor,
            (Effect::Failed(failure), Outcome::Failed(id)) => {
                self.description.failures[id as usize].line == failure.line
            }
            _ => false,
        };
        assert!(
            is_equal,
            "{context:?}: {outcome:?} {:?}, expected {expected:?}",
            self.describe_result(outcome, &successor)
        );
        let expected_hits = (expected.covers_hit.iter())
            .map(|&cover| self.interpreter.model.covers[cover].instances.start)
            .collect();
        assert_eq!(list_hits(&covers), expected_hits, "{context:?}");
        (outcome, successor)
    }

    fn describe_result(&self, outcome: Outcome, successor: &[u64]) -> String {
        match outcome {
            Outcome::Fired => format!("{:?}", self.interpreter.layout.unpack_state(successor)),
            Outcome::Failed(id) => format!("{:?}", self.description.failures[id as usize]),
            Outcome::Disabled | Outcome::Pruned => String::new(),
        }
    }

    fn compare_start_states(&self) {
        for (index, start_state) in self.interpreter.start_states.iter().enumerate() {
            let expected = self.interpreter.run_start_state(start_state);
            self.compare_firing(&expected, &("start state", index), |state, covers| {
                self.compiled.run_start_state(index, state, covers)
            });
        }
    }

    fn compare_rules(&mut self, state: &[Slot]) {
        let packed = self.pack_state(state);
        let mut outcome_counts = [0; 4];
        for (index, rule) in self.interpreter.rules.iter().enumerate() {
            let context = (&self.description.rules[index].instance, state);
            let (outcome, successor) = self.compare_firing(
                &self.interpreter.fire_rule(rule, state),
                &context,
                |successor, covers| self.compiled.fire_rule(index, &packed, successor, covers),
            );
            self.check_footprint(index, &packed, outcome, successor);
            outcome_counts[match outcome {
                Outcome::Disabled => 0,
                Outcome::Fired => 1,
                Outcome::Pruned => 2,
                Outcome::Failed(_) => 3,
            }] += 1;
        }
        for (label, count) in ["disabled", "fired", "pruned", "failed"]
            .into_iter()
            .zip(outcome_counts)
        {
            self.statistics.add_cases(label, count);
        }
    }

    /// States that agree on the read set must give the same outcome and the same writes.
    fn check_footprint(
        &mut self,
        index: usize,
        state: &[u64],
        outcome: Outcome,
        successor: Vec<u64>,
    ) {
        let rule = &self.description.rules[index];
        let (first_state, first_outcome, first_successor) = &*(self.firings)
            .entry((index, apply_mask(state, &rule.read_mask)))
            .or_insert_with(|| (state.to_vec(), outcome, successor.clone()));
        assert_eq!(
            outcome, *first_outcome,
            "the read set of {:?} is too small",
            rule.instance
        );
        for field in self
            .description
            .fields
            .iter()
            .filter(|_| outcome == Outcome::Fired)
        {
            let read_field = |state: &[u64]| state[field.word] & field.get_mask();
            let is_changed = read_field(state) != read_field(&successor);
            assert!(
                !is_changed || read_field(&rule.write_mask) != 0,
                "{:?} writes {}",
                rule.instance,
                field.name
            );
            let is_written = is_changed || read_field(first_state) != read_field(first_successor);
            let is_determined = read_field(&successor) == read_field(first_successor);
            assert!(
                !is_written || is_determined,
                "the read set of {:?} does not determine {}",
                rule.instance,
                field.name
            );
        }
    }

    fn compare_properties(&self, state: &[Slot]) {
        let kinds = [
            (
                PropertyKind::Invariant,
                &self.interpreter.invariants,
                &self.description.invariants,
            ),
            (
                PropertyKind::Liveness,
                &self.interpreter.liveness,
                &self.description.liveness,
            ),
            (
                PropertyKind::Terminal,
                &self.interpreter.terminals,
                &self.description.terminals,
            ),
        ];
        let packed = self.pack_state(state);
        for (kind, properties, descriptions) in kinds {
            for (index, (property, description)) in properties.iter().zip(descriptions).enumerate()
            {
                let expected = self
                    .interpreter
                    .evaluate_property(property, state)
                    .map_err(|failure| failure.line);
                for input in [&packed, &apply_mask(&packed, &description.read_mask)] {
                    let actual = self.compiled.evaluate_property(kind, index, input);
                    let actual = actual.map_err(|id| self.description.failures[id as usize].line);
                    assert_eq!(actual, expected, "{:?} in {state:?}", description.instance);
                }
            }
        }
    }
}
