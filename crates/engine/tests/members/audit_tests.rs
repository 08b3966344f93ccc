//! The digest, which the pieces compute, and the audit.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use fleetcheck_engine::{EngineError, Participant, Problem, Summary, Tuning};
use fleetcheck_model::{CancellationToken, Canonicalizer, CompileError, ScalarsetLayout, Symmetry};
use fleetcheck_testkit::members::models::create_problem;
use fleetcheck_testkit::members::{Cluster, search_alone};

/// 2,600 orbits.
const SYMMETRIC_COUNTERS: &str = "
    type Process: scalarset(3); var counters: array [Process] of 0 .. 23;
    startstate for i: Process do counters[i] := 0; end; end;
    ruleset i: Process do rule counters[i] < 23 ==> counters[i] := counters[i] + 1; end; end;";

/// The calls of `count_orbit`, which only the digest needs.
#[derive(Default)]
struct OrbitCalls {
    count: AtomicU64,
    /// The call with this number stops its member, and then has a wrong result.
    stopping_number: AtomicU64,
}

struct CountingSymmetry(Arc<dyn Symmetry>, Arc<OrbitCalls>);

struct CountingCanonicalizer {
    inner: Box<dyn Canonicalizer>,
    calls: Arc<OrbitCalls>,
    stop: CancellationToken,
}

impl Symmetry for CountingSymmetry {
    fn get_layout(&self) -> &ScalarsetLayout {
        self.0.get_layout()
    }

    fn get_rule_orbit(&self, rule: usize) -> usize {
        self.0.get_rule_orbit(rule)
    }

    fn create_canonicalizer(&self) -> Result<Box<dyn Canonicalizer>, CompileError> {
        Ok(Box::new(CountingCanonicalizer {
            inner: self.0.create_canonicalizer()?,
            calls: Arc::clone(&self.1),
            stop: CancellationToken::default(),
        }))
    }
}

impl Canonicalizer for CountingCanonicalizer {
    fn set_cancellation_token(&mut self, stop: CancellationToken) {
        self.stop = stop;
    }

    fn canonicalize_state(&self, state: &mut [u64]) {
        self.inner.canonicalize_state(state);
    }

    fn count_orbit(&self, state: &[u64]) -> u128 {
        if self.calls.count.fetch_add(1, Relaxed) + 1 == self.calls.stopping_number.load(Relaxed) {
            self.stop.set_aborted(true);
            return 0;
        }
        self.inner.count_orbit(state)
    }
}

/// Returns a cluster that has not begun, its expected result, and its calls.
fn create_counting_cluster() -> (Cluster, Summary, Arc<OrbitCalls>) {
    let problem = create_problem(SYMMETRIC_COUNTERS, Tuning::default());
    let (expected, calls) = (search_alone(&problem), Arc::<OrbitCalls>::default());
    let symmetry = CountingSymmetry(problem.symmetry.clone().unwrap(), Arc::clone(&calls));
    let problem = Problem {
        symmetry: Some(Arc::new(symmetry)),
        ..problem
    };
    (Cluster::new(&problem, 4), expected, calls)
}

#[test]
fn no_loss_repeats_the_digest_of_a_checked_piece() {
    let (mut cluster, expected, calls) = create_counting_cluster();
    cluster.run_levels(40);
    cluster.remove_member(0);
    cluster.run_until(|cluster| cluster.get_phase() == "auditing");
    let get_percentage =
        |cluster: &Cluster| cluster.members[0].engine.get_progress().phase_percentage;
    assert_eq!(get_percentage(&cluster), Some(0));
    cluster.compute_round().unwrap();
    assert_eq!(get_percentage(&cluster), Some(100));
    cluster.remove_member(1);
    cluster.expect_result(&expected);
    assert_eq!(u128::from(calls.count.load(Relaxed)), expected.states.count);
}

#[test]
fn the_digest_of_a_stopped_piece_is_not_kept() {
    for stopping_number in [1, 1000, 2600] {
        let (mut cluster, expected, calls) = create_counting_cluster();
        calls.stopping_number.store(stopping_number, Relaxed);
        assert!(matches!(cluster.finish_search(), Err(EngineError::Aborted)));
        cluster.begin_epoch();
        cluster.expect_result(&expected);
        assert!(calls.count.load(Relaxed) < 2700);
    }
}
