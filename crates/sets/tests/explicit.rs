//! Every operation under random plans, against explicit sets of states and the compiled model.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;

use fleetcheck_codegen::{CompiledModel, compile_program};
use fleetcheck_model::{
    CancellationToken, Model, Outcome, PropertyKind, StateChecksum, add_checksums,
};
use fleetcheck_murphi::{LowerOptions, lower_model, parse_model};
use fleetcheck_sets::{
    Plan, Predicate, RuleSelection, SetContext, SetDecoder, SetEncoder, SetId, SetSpace,
    SymbolicModel,
};
use fleetcheck_testkit::generator::{Profile, generate_model};
use fleetcheck_testkit::seeds::check_seeds;

const STATE_LIMIT: usize = 3000;

type State = Vec<u64>;
type States = BTreeSet<State>;
/// The set of each core.
type Sets = BTreeMap<State, SetId>;
/// The outcome and the successor of a rule.
type Step = (Outcome, State);
type Graph = BTreeMap<State, Vec<Step>>;

fn explore_model(model: &CompiledModel, covers: &mut [u8]) -> Option<(States, Graph)> {
    let description = model.get_description();
    let mut start_states = States::new();
    for index in 0..description.start_states.len() {
        let mut state = vec![0; description.word_count];
        if model.run_start_state(index, &mut state, &mut covers.to_vec()) == Outcome::Fired {
            start_states.insert(state);
        }
    }
    let (mut graph, mut pending) = (Graph::new(), Vec::from_iter(start_states.clone()));
    while let Some(state) = pending.pop() {
        if graph.contains_key(&state) {
            continue;
        }
        let steps = Vec::from_iter((0..description.rules.len()).map(|rule| {
            let mut successor = state.clone();
            (
                model.fire_rule(rule, &state, &mut successor, covers),
                successor,
            )
        }));
        pending.extend(list_successors(&steps).cloned());
        graph.insert(state, steps);
        if graph.len() > STATE_LIMIT {
            return None;
        }
    }
    Some((start_states, graph))
}

fn list_successors(steps: &[Step]) -> impl Iterator<Item = &State> {
    (steps.iter().filter(|step| step.0 == Outcome::Fired)).map(|step| &step.1)
}

struct Harness {
    context: SetContext,
    core_mask: State,
}

impl Harness {
    fn get_core(&self, state: &State) -> State {
        (state
            .iter()
            .zip(&self.core_mask)
            .map(|(word, mask)| word & mask))
        .collect()
    }

    fn add_set(&mut self, sets: &mut Sets, core: State, set: SetId) {
        let union = sets.entry(core).or_default();
        *union = self.context.unite(*union, set).unwrap();
    }

    fn create_sets<'a>(&mut self, states: impl IntoIterator<Item = &'a State>) -> Sets {
        let mut sets = Sets::new();
        for state in states {
            let set = self.context.create_singleton(state).unwrap();
            self.add_set(&mut sets, self.get_core(state), set);
        }
        sets
    }

    fn map_sets(
        &mut self,
        sets: &Sets,
        map: impl Fn(&mut SetContext, &State, SetId) -> SetId,
    ) -> Sets {
        let mapped = sets
            .iter()
            .map(|(core, &set)| (core.clone(), map(&mut self.context, core, set)));
        mapped.filter(|entry| !entry.1.is_empty()).collect()
    }

    fn expand_sets(&mut self, sets: &Sets, is_closed: bool) -> Sets {
        let (mut emitted, mut successors) = (Vec::new(), Sets::new());
        for (core, &set) in sets {
            let emit = |core: &[u64], set| emitted.push((core.to_vec(), set));
            self.context.expand_set(core, set, is_closed, emit).unwrap();
        }
        (emitted.into_iter()).for_each(|(core, set)| self.add_set(&mut successors, core, set));
        successors
    }

    fn search_sets(&mut self, mut sets: Sets) -> Sets {
        loop {
            let mut next = self.map_sets(&sets, |context, core, set| {
                context.close_set(core, set).unwrap()
            });
            for (core, set) in self.expand_sets(&next, true) {
                self.add_set(&mut next, core, set);
            }
            if std::mem::replace(&mut sets, next) == sets {
                return sets;
            }
        }
    }
}

fn check_predicates(harness: &mut Harness, model: &CompiledModel, graph: &Graph, all: &Sets) {
    let description = model.get_description();
    let mut check_predicate = |predicate, holds: &dyn Fn(&State, &[Step]) -> bool| {
        let expected =
            harness.create_sets(graph.keys().filter(|state| holds(state, &graph[*state])));
        let selected = harness.map_sets(all, |context, core, set| {
            context.select_states(core, set, predicate).unwrap()
        });
        assert_eq!(selected, expected, "{predicate:?}");
    };
    let holds =
        |kind, index, state: &State| model.evaluate_property(kind, index, state) == Ok(true);
    for (kind, properties) in [
        (PropertyKind::Invariant, &description.invariants),
        (PropertyKind::Liveness, &description.liveness),
        (PropertyKind::Predicate, &description.predicates),
    ] {
        for index in 0..properties.len() {
            check_predicate(Predicate::Property(kind, index), &|state, _| {
                holds(kind, index, state)
            });
        }
    }
    check_predicate(Predicate::AnyInvariantViolated, &|state, _| {
        (0..description.invariants.len()).any(|index| !holds(PropertyKind::Invariant, index, state))
    });
    check_predicate(Predicate::RuleFailed, &|_, steps| {
        steps
            .iter()
            .any(|step| matches!(step.0, Outcome::Failed(_)))
    });
    check_predicate(
        Predicate::RuleChangesState(RuleSelection::All),
        &|state, steps| list_successors(steps).any(|successor| successor != state),
    );
    for is_stuttering in [false, true] {
        check_predicate(Predicate::Deadlock { is_stuttering }, &|state, steps| {
            (0..description.terminals.len())
                .all(|index| !holds(PropertyKind::Terminal, index, state))
                && (steps.iter())
                    .all(|step| !matches!(step.0, Outcome::Pruned | Outcome::Failed(_)))
                && list_successors(steps).all(|successor| is_stuttering && successor == state)
        });
    }
}

fn check_steps(harness: &mut Harness, graph: &Graph, all: &Sets, seed: u64) {
    let mut random = fastrand::Rng::with_seed(seed);
    let targets = States::from_iter(graph.keys().filter(|_| random.u8(..8) == 0).cloned());
    let list_changes = |state| list_successors(&graph[state]).filter(move |next| *next != state);
    let target_sets = harness.create_sets(&targets);
    let successors = harness.create_sets(targets.iter().flat_map(list_changes));
    assert_eq!(harness.expand_sets(&target_sets, false), successors);

    let is_predecessor = |state: &_| list_changes(*state).any(|next| targets.contains(next));
    let predecessors = harness.create_sets(graph.keys().filter(is_predecessor));
    let selected = harness.map_sets(all, |context, core, set| {
        let mut next_cores = vec![core.clone()];
        context
            .expand_set(core, set, true, |core, _| next_cores.push(core.to_vec()))
            .unwrap();
        next_cores.iter().fold(SetId::EMPTY, |union, next| {
            let targets = target_sets.get(next).copied().unwrap_or_default();
            let found = context.select_predecessors(RuleSelection::All, core, set, next, targets);
            context.unite(union, found.unwrap()).unwrap()
        })
    });
    assert_eq!(selected, predecessors);

    let mut reaching = targets.clone();
    while let found = Vec::from_iter(graph.keys().filter(|state| {
        let is_local = |next: &State| harness.get_core(next) == harness.get_core(state);
        !reaching.contains(*state)
            && list_changes(state).any(|next| reaching.contains(next) && is_local(next))
    })) && !found.is_empty()
    {
        reaching.extend(found.into_iter().cloned());
    }
    let closed = harness.map_sets(&target_sets, |context, core, set| {
        context
            .close_backward(RuleSelection::All, core, all[core], set)
            .unwrap()
    });
    assert_eq!(closed, harness.create_sets(&reaching));
}

fn check_tallies(
    context: &mut SetContext,
    model: &CompiledModel,
    graph: &Graph,
    all: &Sets,
    covers: &[u8],
) {
    let checksum = StateChecksum::new(&model.get_description().fields, None);
    let (mut total, mut count, mut visited) = (0, 0, States::new());
    let (mut encoder, mut decoder) = (SetEncoder::default(), SetDecoder::default());
    for (core, &set) in all {
        total = add_checksums(total, context.compute_checksum(core, set).unwrap());
        count += context.count_states(set).unwrap();
        let mut states = States::new();
        let add_state = |state: &[u64]| {
            states.insert(state.to_vec());
            ControlFlow::Continue(())
        };
        context.visit_states(core, set, add_state).unwrap();
        assert_eq!(
            Some(&context.find_least_ranked_state(core, set).unwrap().1),
            states.first()
        );
        visited.extend(states);
        let mut bytes = Vec::new();
        encoder.encode_set(context, set, &mut bytes).unwrap();
        assert_eq!(decoder.decode_set(context, &mut &bytes[..]), Ok(set));
    }
    assert!(visited.iter().eq(graph.keys()));
    let terms = graph.keys().map(|state| checksum.compute_term(state));
    assert_eq!(
        (count, total),
        (graph.len() as u128, terms.fold(0, add_checksums))
    );

    let entries = Vec::from_iter(all.iter().map(|(core, &set)| (&core[..], set)));
    let statistics = context.compute_statistics(&entries, true, true).unwrap();
    let rule_counts = (0..model.get_description().rules.len()).map(|rule| {
        let outcomes = graph.values().map(|steps| steps[rule].0);
        outcomes
            .filter(|outcome| matches!(outcome, Outcome::Fired | Outcome::Pruned))
            .count() as u128
    });
    assert_eq!(statistics.rule_counts, Vec::from_iter(rule_counts));
    assert_eq!(statistics.stabilizer_sum, count);
    if model.get_program().cover_conditions.is_empty() {
        assert_eq!(statistics.covers, covers);
    }
}

/// Returns a model whose fields take several slices, and whose arithmetic overflows in some states.
fn create_wide_model(seed: u64) -> String {
    let operator = ["+", "-", "*", "/", "%"][seed as usize / 10 % 5];
    format!(
        "var a: -0x7fffffffffffffff - 1 .. -2; b: -1 .. 0x7ffffffffffffffd; c: 0 .. 0xffffffff; n: 0 .. 3;
         startstate begin a := -2; b := -1; c := 0x7ffffffe; n := 0; end;
         rule begin a := -0x7fffffffffffffff - 1; end;  rule begin b := 0x7ffffffffffffffd; end;
         rule b < 2 ==> begin b := b + 1; end;  rule c < 0x80000001 ==> begin c := c + 1; end;
         rule begin n := (a {operator} b) & 3; end;  rule begin n := (b {operator} b) & 3; end;
         rule begin n := (a {operator} a) & 3; end;  rule begin b := c; end;"
    )
}

#[test]
fn operations_agree_with_explicit_states() {
    let statistics = check_seeds(200, |seed, statistics| {
        let text = match seed % 10 {
            0 => create_wide_model(seed),
            _ => generate_model(seed, Profile::Full).text,
        };
        let typed = parse_model("random.m", text, &[]).unwrap();
        let model =
            compile_program(lower_model(&typed, &LowerOptions::default()).unwrap(), 1).unwrap();
        let Ok(symbolic) =
            SymbolicModel::new(model.get_program(), None, &CancellationToken::default())
        else {
            return statistics.count_case("unsupported");
        };
        let mut covers = vec![0; model.get_description().covers.len()];
        let Some((start_states, graph)) = explore_model(&model, &mut covers) else {
            return statistics.count_case("too large");
        };
        let plan = Plan::create_random(&symbolic, seed);
        let space = Arc::new(SetSpace::new(
            symbolic.into(),
            &plan,
            1 << 30,
            CancellationToken::default(),
            1,
        ));
        let harness = &mut Harness {
            context: space.create_context(),
            core_mask: plan.get_core_mask(model.get_description()),
        };
        let start_sets = harness.create_sets(&start_states);
        let all = harness.search_sets(start_sets);
        space.collect_garbage(all.values().copied());
        assert_eq!(all, harness.create_sets(graph.keys()));
        check_predicates(harness, &model, &graph, &all);
        check_steps(harness, &graph, &all, seed);
        check_tallies(&mut harness.context, &model, &graph, &all, &covers);
        statistics.count_case("compared");
    });
    assert!(statistics.get_count("compared") > statistics.get_count("unsupported"));
}
