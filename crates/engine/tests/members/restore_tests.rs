//! Random models whose shards are restored from copies: during the search, and during the audit.

use fleetcheck_engine::{EngineError, Hook, Participant, Problem, Summary};
use fleetcheck_testkit::members::models::generate_problem;
use fleetcheck_testkit::members::{Cluster, assert_same_result};
use fleetcheck_testkit::seeds::check_seeds;

use crate::piece_tests::cut_levels;

const MEMBER_COUNT: usize = 3;

type Scenario = fn(&mut Cluster, &mut fastrand::Rng) -> Result<Summary, EngineError>;

/// Replaces members at random rounds. Each member waits for a random number of steps in each round.
fn replace_members(
    cluster: &mut Cluster,
    random: &mut fastrand::Rng,
) -> Result<Summary, EngineError> {
    let mut remaining_loss_count = 3;
    loop {
        let report = cluster.compute_round()?;
        for member in &cluster.members {
            (0..random.u32(..8)).try_for_each(|_| member.engine.run_idle_work().map(drop))?;
        }
        if remaining_loss_count > 0 && cluster.count_levels() > 2 && random.u32(..5) == 0 {
            remaining_loss_count -= 1;
            cluster.remove_member(random.usize(..MEMBER_COUNT));
            cluster.add_member(|_| {});
        } else if let Some(summary) = cluster.close_round(&report)? {
            return Ok(summary);
        }
    }
}

/// Loses a member after all have audited their shards.
fn lose_audited_member(
    cluster: &mut Cluster,
    random: &mut fastrand::Rng,
) -> Result<Summary, EngineError> {
    while cluster.get_phase() != "auditing" {
        if let Some(summary) = cluster.run_round()? {
            return Ok(summary);
        }
    }
    cluster.compute_round()?;
    cluster.remove_member(random.usize(..MEMBER_COUNT));
    cluster.finish_search()
}

/// Requires the result of the interpreter under `scenario`, and that each of `hooks` changes it for many models.
fn check_random_models(scenario: Scenario, hooks: &[Hook]) {
    let statistics = check_seeds(150, |seed, statistics| {
        let Some((problem, expected)) = generate_problem(seed, 40..3000) else {
            return;
        };
        let mut problem = cut_levels(problem);
        problem.tuning.checkpoint_interval_ms = Some(0);
        problem.hooks.enabled.push(Hook::WriteSynchronously);
        let run_scenario = |problem: &Problem| {
            let mut cluster = Cluster::new(problem, MEMBER_COUNT);
            cluster.is_copying = true;
            scenario(&mut cluster, &mut fastrand::Rng::with_seed(seed))
        };
        assert_same_result(&run_scenario(&problem).unwrap(), &expected);
        statistics.count_case("models");
        for &hook in hooks {
            let mut faulty = problem.clone();
            faulty.hooks.enabled.push(hook);
            match run_scenario(&faulty) {
                Ok(summary) => assert_same_result(&summary, &expected),
                Err(EngineError::Internal(_)) => statistics.count_case(format!("{hook:?}")),
                Err(error) => panic!("{hook:?}: {error}"),
            }
        }
    });
    for hook in hooks {
        let count = statistics.get_count(&format!("{hook:?}"));
        assert!(count >= 3, "{count} models showed {hook:?}");
    }
}

#[test]
fn a_shard_that_is_loaded_at_once_or_in_steps_has_all_its_states() {
    check_random_models(
        replace_members,
        &[Hook::SkipLoadedBlock, Hook::ForgetLoadedStates],
    );
}

#[test]
fn a_repeated_audit_counts_each_shard_once() {
    check_random_models(lose_audited_member, &[Hook::SkipRestoredAudits]);
}
