//! Random queries on random models, in both spaces and on several members, against the reference.

mod cluster;
mod graph_model;
mod graph_tests;

use std::sync::Arc;

use fleetcheck_codegen::compile_program;
use fleetcheck_liveness::{FlatNodes, LayeredNodes, NodeSpace, Problem, Progress, ViolationKind};
use fleetcheck_model::{
    CancellationToken, CycleQuery, FairnessKind, Model, Obligation, QueryKind, Stage,
    StateCondition, StepInvariant,
};
use fleetcheck_murphi::{LowerOptions, lower_model, parse_model};
use fleetcheck_sets::{Plan, SetSpace, SymbolicModel};
use fleetcheck_testkit::generator::{Profile, generate_model, generate_temporal_model};
use fleetcheck_testkit::reference::{Cause, Options, StateGraph};
use fleetcheck_testkit::seeds::{Statistics, check_seeds};

use crate::cluster::{Epoch, Setup, find_owner, run_epoch};

const STATE_LIMIT: usize = 3000;

struct Case<'a> {
    graph: &'a StateGraph<'a>,
    problem: Problem,
    symbolic: Option<Arc<SymbolicModel>>,
    random: fastrand::Rng,
    statistics: &'a Statistics,
    skips_pruning: bool,
}

impl Case<'_> {
    /// Gives the states to their owners among `member_count` members, in groups of random length.
    fn run_members<S: NodeSpace>(
        &mut self,
        member_count: usize,
        create_setup: impl Fn() -> Setup<S>,
    ) -> Progress {
        let mut setups = Vec::from_iter((0..member_count).map(|_| create_setup()));
        let mut contexts = Vec::from_iter(setups.iter().map(|setup| setup.space.create_context()));
        for state in &self.graph.states {
            let state = self
                .graph
                .interpreter
                .layout
                .pack_state(state.iter().copied());
            let mut core = state.clone();
            setups[0]
                .space
                .split_state(&mut contexts[0], &mut core)
                .unwrap();
            let member = find_owner(&core, member_count);
            let Setup { space, entries, .. } = &mut setups[member];
            let set = space
                .split_state(&mut contexts[member], &mut state.clone())
                .unwrap();
            if entries.is_empty() || self.random.u8(..32) == 0 {
                entries.push(Vec::new());
            }
            entries.last_mut().unwrap().push((core, set));
        }
        let mut epoch = Epoch {
            thread_count: if self.random.u8(..4) == 0 { 3 } else { 1 },
            is_spilling: self.random.u8(..4) == 0,
            free_bytes: self.skips_pruning.then_some(0),
            ..Epoch::default()
        };
        assert!(run_epoch(
            setups,
            self.graph.states.len(),
            &mut epoch,
            self.statistics
        ));
        epoch.progress
    }

    fn run_flat(&mut self, member_count: usize) -> Progress {
        let (problem, symbolic) = (self.problem.clone(), self.symbolic.clone());
        self.run_members(member_count, || Setup {
            space: FlatNodes::new(problem.clone(), symbolic.clone(), Vec::new()),
            entries: Vec::new(),
            collect_garbage: Box::new(drop),
        })
    }

    fn run_layered(&mut self, member_count: usize) -> Option<Progress> {
        let (problem, symbolic) = (self.problem.clone(), self.symbolic.clone()?);
        let plan = Plan::create_random(&symbolic, self.random.u64(..));
        Some(self.run_members(member_count, || {
            let sets = Arc::new(SetSpace::new(
                symbolic.clone(),
                &plan,
                1 << 30,
                CancellationToken::default(),
                1,
            ));
            Setup {
                space: LayeredNodes::new(
                    problem.clone(),
                    sets.clone(),
                    plan.get_core_mask(problem.get_description()),
                ),
                entries: Vec::new(),
                collect_garbage: Box::new(move |roots| sets.collect_sets(roots.into_iter())),
            }
        }))
    }
}

fn draw_query(random: &mut fastrand::Rng, predicate_count: usize) -> CycleQuery {
    let draw_condition = |random: &mut fastrand::Rng| {
        let [first, second] =
            [(); 2].map(|()| StateCondition::Predicate(random.usize(..predicate_count)));
        match random.u8(..8) {
            0..3 => StateCondition::TRUE,
            3..5 => first,
            5..7 => !first,
            _ => StateCondition::Any(vec![!first, second]),
        }
    };
    let draw_invariant = |random: &mut fastrand::Rng| StepInvariant {
        source: draw_condition(random),
        forbidden: Vec::new(),
    };
    let stages = Vec::from_iter((0..random.u8(..5)).map(|_| match random.u8(..5) {
        0..2 => Stage::Test(draw_condition(random)),
        2..4 => Stage::Repeat(draw_invariant(random)),
        _ => Stage::Step {
            required: Vec::new(),
            forbidden: Vec::new(),
        },
    }));
    let obligations = (0..random.u8(..3)).map(|_| Obligation {
        kind: FairnessKind::Weak,
        due: !draw_condition(random),
        action: None,
    });
    CycleQuery {
        obligations: obligations.collect(),
        kind: if random.u8(..6) == 0 {
            QueryKind::FinitePrefix
        } else {
            QueryKind::Lasso
        },
        stages,
        suffix: draw_invariant(random),
        loop_invariant: draw_invariant(random),
        ..CycleQuery::default()
    }
}

/// Returns whether the verdict is that of the reference. Without `weakens_fairness` it must be.
fn check_model(seed: u64, weakens_fairness: bool, statistics: &Statistics) -> bool {
    let text = match seed % 4 {
        0 => generate_model(seed, Profile::Temporal).text,
        _ => generate_temporal_model(seed),
    };
    let model = parse_model("model.m", text, &[]).unwrap();
    let Some(graph) = StateGraph::explore_model(&model, STATE_LIMIT) else {
        return true;
    };
    let expected = graph
        .compute_expectation(&Options {
            check_liveness: true,
            ..Options::default()
        })
        .violation;
    let is_safe = expected
        .iter()
        .flat_map(|violation| &violation.causes)
        .all(|cause| matches!(cause, Cause::Liveness(_)));
    if graph.is_vacuous() || !is_safe {
        return true;
    }
    // This is why a model whose fairness consists of rules needs no witness query.
    assert!(graph.has_fair_behaviour(&CycleQuery::default()));
    let mut random = fastrand::Rng::with_seed(seed);
    let mut program = lower_model(&model, &LowerOptions::default()).unwrap();
    if !program.predicates.is_empty() && random.bool() {
        program.cycle_queries = vec![draw_query(&mut random, program.predicates.len())];
    }
    let compiled: Arc<dyn Model> = Arc::new(compile_program(program, 1).unwrap());
    let queries = &compiled.get_description().cycle_queries;
    let mut case = Case {
        graph: &graph,
        symbolic: SymbolicModel::new(
            compiled.get_program().unwrap(),
            None,
            &CancellationToken::default(),
        )
        .ok()
        .map(Arc::new),
        problem: Problem {
            model: compiled.clone(),
            canonicalizer: None,
            has_fixed_queries: true,
            memory: None,
            stubborn_sets: None,
            stop: CancellationToken::default(),
            planted_fault: weakens_fairness
                .then_some(fleetcheck_liveness::PlantedFault::WeakenFairness),
        },
        random,
        statistics,
        skips_pruning: false,
    };
    let progress = case.run_flat(1);
    let violated_query = queries
        .iter()
        .position(|query| expected.is_none() && graph.has_fair_behaviour(query));
    if weakens_fairness {
        return progress.violation.is_some() == (expected.is_some() || violated_query.is_some());
    }
    let member_count = 2 + seed as usize % 3;
    assert_eq!(case.run_flat(member_count), progress);
    case.skips_pruning = true;
    for member_count in [1, member_count] {
        assert_eq!(case.run_flat(member_count), progress);
        assert_eq!(
            case.run_layered(member_count).as_ref().unwrap_or(&progress),
            &progress
        );
    }
    let Some(violation) = progress.violation else {
        assert_eq!((expected, violated_query), (None, None));
        statistics.count_case("verified");
        return true;
    };
    let find_state = |state: &Vec<u64>| {
        graph
            .states
            .get_index_of(&graph.interpreter.layout.unpack_state(state))
            .unwrap()
    };
    let path = Vec::from_iter(violation.states.iter().map(find_state));
    match violation.kind {
        ViolationKind::Unreachable(index) => {
            let expected = expected.unwrap();
            assert_eq!(expected.length, path.len() - 1);
            assert!(expected.causes.contains(&Cause::Liveness(index)));
            statistics.count_case("unreachable goal");
        }
        ViolationKind::StepPredicateFailed(_) => panic!("a Murphi model has no step predicate"),
        ViolationKind::FairCycle { query, loop_start } => {
            assert_eq!(Some(query), violated_query);
            graph.check_lasso(&queries[query], &path, loop_start);
            statistics.count_case(if loop_start + 1 == path.len() {
                "stuttering"
            } else {
                "loop"
            });
        }
    }
    true
}

#[test]
fn verdicts_agree_with_the_reference_and_counterexamples_with_each_other() {
    let statistics = check_seeds(150, |seed, statistics| {
        _ = check_model(seed, false, statistics)
    });
    statistics.assert_cases_occur(&["verified", "unreachable goal", "stuttering", "loop"]);
}

#[test]
fn strong_fairness_that_is_treated_as_weak_is_noticed() {
    assert!((0..1000).any(|seed| !check_model(seed, true, &Statistics::default())));
}
