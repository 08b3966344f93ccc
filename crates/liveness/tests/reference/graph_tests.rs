//! Random graphs in the flat space, against their reference and with different members, threads and memory.

use std::sync::Arc;

use fleetcheck_liveness::{FlatNodes, PlantedFault, Problem, Progress, ViolationKind};
use fleetcheck_model::QueryKind;
use fleetcheck_testkit::seeds::{Statistics, check_seeds};

use crate::cluster::{Epoch, Setup, find_owner, run_epoch};
use crate::graph_model::GraphModel;

fn create_problem(model: &Arc<GraphModel>, planted_fault: Option<PlantedFault>) -> Problem {
    Problem {
        model: model.clone(),
        canonicalizer: None,
        has_fixed_queries: true,
        memory: None,
        stubborn_sets: None,
        stop: Default::default(),
        planted_fault,
    }
}

fn create_setups(
    problem: &Problem,
    states: &[u64],
    member_count: usize,
    block_length: usize,
) -> Vec<Setup<FlatNodes>> {
    Vec::from_iter((0..member_count).map(|member| {
        let own_states = (states.iter()).filter(|&&it| find_owner(&[it], member_count) == member);
        let entries = Vec::from_iter(own_states.map(|&state| (vec![state], true)));
        Setup {
            space: FlatNodes::new(problem.clone(), None, Vec::new()),
            entries: entries.chunks(block_length).map(<[_]>::to_vec).collect(),
            collect_garbage: Box::new(drop),
        }
    }))
}

/// Runs epochs with random members, threads and memory until the check has finished.
fn run_graph(
    model: &Arc<GraphModel>,
    skips_pruning: bool,
    planted_fault: Option<PlantedFault>,
    random: &mut fastrand::Rng,
    statistics: &Statistics,
) -> Progress {
    let problem = create_problem(model, planted_fault);
    let mut states = Vec::from_iter(0..model.steps.len() as u64);
    // The order of the states affects only the cost. The worst one makes the subgraphs large.
    if random.u8(..3) == 0 {
        states.reverse();
    }
    let mut epoch = Epoch {
        free_bytes: skips_pruning.then_some(0),
        ..Epoch::default()
    };
    loop {
        let (member_count, block_length) = (random.usize(1..=4), 1 << random.u8(..10));
        let setups = create_setups(&problem, &states, member_count, block_length);
        (epoch.thread_count, epoch.is_spilling) = (
            random.usize(1..=3).div_ceil(member_count),
            random.u8(..4) == 0,
        );
        epoch.max_round_count = random.bool().then(|| random.usize(..10 * member_count));
        if run_epoch(setups, states.len(), &mut epoch, statistics) {
            return epoch.progress;
        }
        epoch.facts.retain(|_| random.u8(..3) > 0);
    }
}

/// Returns whether the verdict is that of the reference. Without a `planted_fault` it must be.
fn check_graph(seed: u64, planted_fault: Option<PlantedFault>, statistics: &Statistics) -> bool {
    // A check ends at its first match, so most queries that have one are left out.
    let keeps_matches = std::cell::RefCell::new(fastrand::Rng::with_seed(!seed));
    let model = Arc::new(GraphModel::generate(seed, |model, query| {
        !model.has_match(query) || keeps_matches.borrow_mut().u8(..4) == 0
    }));
    let (queries, random) = (
        &model.description.cycle_queries,
        &mut keeps_matches.into_inner(),
    );
    let progress = run_graph(&model, false, planted_fault, random, statistics);
    let first_match = queries.iter().position(|query| model.has_match(query));
    let is_witness = first_match.is_some_and(|it| queries[it].kind == QueryKind::FairnessWitness);
    let has_failure = model.failing_step.is_some() && !queries.is_empty();
    let (case, is_expected) = match progress.violation.as_ref().map(|it| it.kind) {
        Some(ViolationKind::Unreachable(_)) => ("unreachable goal", !model.reaches_goals()),
        _ if !model.reaches_goals() => ("missed goal", false),
        Some(ViolationKind::StepPredicateFailed(_)) => ("failed step predicate", has_failure),
        _ if has_failure => ("missed failure", false),
        Some(ViolationKind::FairCycle { query, .. }) => {
            ("lasso", first_match == Some(query) && !is_witness)
        }
        None if progress.has_fair_behaviour => ("verified with a witness", is_witness),
        None => ("verified", first_match.is_none()),
    };
    if planted_fault.is_none() {
        assert!(is_expected, "{case}: the first match is {first_match:?}");
        statistics.count_case(case);
        if progress.decided_count > 15 + model.goals.len() {
            statistics.count_case("several passes");
        }
        for (skips_pruning, fault) in [(false, Some(PlantedFault::ShortenTags)), (true, None)] {
            assert_eq!(
                run_graph(&model, skips_pruning, fault, random, statistics),
                progress
            );
        }
    }
    is_expected
}

#[test]
fn verdicts_on_graphs_agree_with_the_reference_and_counterexamples_with_each_other() {
    let statistics = check_seeds(300, |seed, statistics| {
        _ = check_graph(seed, None, statistics)
    });
    statistics.assert_cases_occur(&[
        "unreachable goal",
        "failed step predicate",
        "lasso",
        "verified with a witness",
        "verified",
        "several passes",
        "pruning: component",
        "pruning: postponed state",
        "pruning: ambiguous state",
        "pruning: exchange of facts",
        "pruning: copied table",
        "edges after a whole pass",
        "pruning: overflow",
    ]);
}

/// Checks a chain of `ring_count` cycles that cross two members. Returns whether `epoch` suffices, and the number
/// of expansions for each state.
fn check_rings(ring_count: usize, block_length: usize, epoch: &mut Epoch) -> (bool, u64) {
    let (model, statistics) = (
        Arc::new(GraphModel::create_rings(ring_count, 16)),
        Statistics::default(),
    );
    let (problem, states) = (
        create_problem(&model, None),
        Vec::from_iter(0..model.steps.len() as u64),
    );
    let setups = create_setups(&problem, &states, 2, block_length);
    let is_finished = run_epoch(setups, states.len(), epoch, &statistics);
    assert_eq!(epoch.progress.violation, None);
    (
        is_finished,
        statistics.get_count("pruning: expanded state") / states.len() as u64,
    )
}

fn create_short_epoch(thread_count: usize, free_bytes: usize) -> Epoch {
    Epoch {
        thread_count,
        max_round_count: Some(40),
        free_bytes: Some(free_bytes),
        ..Epoch::default()
    }
}

/// Emerson and Lei's fixpoint removes one ring of this graph in each turn, and needs rounds for each.
#[test]
fn a_long_chain_of_cycles_that_cross_members_takes_linear_work() {
    let result = check_rings(4000, 512, &mut create_short_epoch(1, 8 << 20));
    assert!(matches!(result, (true, ..3)), "{result:?}");
}

/// Each thread would expand the rings of all threads before it, until one exceeds its memory.
#[test]
fn many_threads_repeat_little_work_on_a_deep_graph() {
    let result = check_rings(20_000, 256, &mut create_short_epoch(16, 1 << 30));
    assert!(matches!(result, (true, ..4)), "{result:?}");
}

#[test]
#[should_panic(expected = "it needs rounds for each ring")]
fn known_issue_a_long_chain_of_cycles_takes_few_rounds_without_a_table_of_facts() {
    let (is_finished, _) = check_rings(100, 512, &mut create_short_epoch(1, 0));
    assert!(is_finished, "it needs rounds for each ring");
}

#[test]
#[should_panic(expected = "a drain waits")]
fn known_issue_a_check_can_stop_while_it_works_on_stored_edges() {
    let mut epoch = create_short_epoch(1, 0);
    check_rings(100, 512, &mut epoch);
    assert!(epoch.rounds_since_stopping_point < 10, "a drain waits");
}

#[test]
fn planted_faults_of_the_pruning_are_noticed() {
    use PlantedFault::{IgnoreAmbiguity, IgnoreUnexpandedStates, SkipPropagation, SkipRefinement};
    for fault in [
        IgnoreAmbiguity,
        IgnoreUnexpandedStates,
        SkipPropagation,
        SkipRefinement,
    ] {
        // A broken invariant of the check is noticed too.
        let is_noticed = |&seed: &u64| {
            let verdict =
                std::panic::catch_unwind(|| check_graph(seed, Some(fault), &Statistics::default()));
            !verdict.unwrap_or(false)
        };
        let seed = (0..3000).find(is_noticed);
        println!("{fault:?} is noticed with the seed {seed:?}");
        assert!(seed.is_some(), "{fault:?} is not noticed");
    }
}
