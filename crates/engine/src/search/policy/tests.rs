use super::Decision::*;
use super::*;

/// Stands for every planning task.
const TASK: PlanningTask = PlanningTask {
    seconds: 0.0,
    min_probe_rate: 0.0,
    min_trial_rate: 0.0,
    min_work_ratio: 0.0,
    needs_new_key: false,
};
const PLAN: Decision = Plan(TASK);
const SCREEN: Decision = Screen(TASK);

fn create_position(seconds: f64, state_count: f64) -> Position {
    Position {
        seconds,
        state_count,
        level_count: 20,
    }
}

/// A flat search on `member_count` machines with one thread, which has not planned.
fn observe_flat(member_count: f64, seconds: f64, rate: f64) -> Observation {
    let flat = create_position(seconds, seconds * rate);
    Observation {
        fleet: Fleet {
            max_thread_count: 1.0,
            total_thread_count: member_count,
            total_memory_limit: 4e9 * member_count,
        },
        current: flat,
        flat,
        run_seconds: seconds,
        ..Observation::default()
    }
}

/// A search on sets that replaced a young flat one, with its states at half of its age and now.
fn observe_sets(member_count: f64, seconds: f64, [earlier, current]: [f64; 2]) -> Observation {
    Observation {
        is_on_sets: true,
        earlier: create_position(seconds / 2.0, earlier),
        current: create_position(seconds, current),
        max_set_state_count: current,
        run_seconds: seconds + 0.4,
        planning_seconds: 0.4,
        ..observe_flat(member_count, 0.02, 1e6)
    }
}

#[test]
fn slow_sets_are_kept_where_the_flat_space_has_too_little_memory() {
    let mut observation = observe_sets(2.0, 1.0, [1e3, 2e3]);
    assert_eq!(select_space(&observation), ReturnToFlat);
    observation.fleet.total_memory_limit = 50e6;
    assert_ne!(select_space(&observation), ReturnToFlat);
}

fn propose_plan(observation: Observation, probe_rate: f64, trial_rate: f64) -> Observation {
    let promise = Promise {
        probe_rate,
        trial_rate,
        ..Promise::default()
    };
    Observation {
        event: Event::PlanProposed(promise),
        ..observation
    }
}

#[test]
fn the_space_follows_observed_progress() {
    let (young, old) = (observe_flat(64.0, 0.02, 1e6), observe_flat(64.0, 10.0, 2e7));
    let planned = Observation {
        planned_seconds: Some(0.02),
        planning_seconds: 0.3,
        ..observe_flat(1.0, 10.0, 1e6)
    };
    let screened = Observation {
        planned_seconds: Some(0.2),
        planning_seconds: 5.0,
        ..old
    };
    let screen_plan = |observation, trial_rate, total_state_count| Observation {
        event: Event::PlanScreened(Promise {
            trial_rate,
            total_state_count,
            ..Promise::default()
        }),
        ..observation
    };
    let threaded = Observation {
        fleet: Fleet {
            max_thread_count: 32.0,
            ..young.fleet
        },
        ..young
    };
    let deep = Observation {
        flat: Position {
            level_count: 2000,
            ..young.flat
        },
        ..young
    };
    let (slow, fast) = (
        observe_sets(64.0, 1.0, [4e5, 1e6]),
        observe_sets(64.0, 20.0, [1e9, 1e10]),
    );
    let keyed = Observation {
        has_key: true,
        last_level_share: 0.5,
        ..fast
    };
    let overran = Observation {
        event: Event::LevelOverran,
        ..slow
    };
    let full = Observation {
        event: Event::OutOfMemory,
        ..slow
    };
    let huge = Observation {
        max_set_state_count: 1e14,
        ..full
    };
    let long = Observation {
        learned_growth: 40.0,
        ..observe_flat(1.0, 1.0, 2e5)
    };
    let force_space = |space, observation| Observation {
        forced_space: Some(space),
        ..observation
    };
    #[rustfmt::skip]
    let cases = [
        ("a short search never plans", observe_flat(1.0, 0.01, 1e6), Continue),
        ("the first screening", young, SCREEN),
        ("a later one needs no allowance", screened, SCREEN),
        ("the last screening is recent", Observation { planned_seconds: Some(5.0), ..screened }, Continue),
        ("a promising screening", screen_plan(young, 1e8, None), PLAN),
        ("a mediocre one", screen_plan(young, 5e6, None), Continue),
        ("one that was delayed by load", screen_plan(Observation { flat: young.flat, ..old }, 1e8, None), PLAN),
        ("one that has found all states", screen_plan(young, 1e8, Some(1e9)), AdoptPlan),
        ("a screening expects a key", screen_plan(threaded, 2e7, None), PLAN),
        ("unless a round found none", screen_plan(Observation { lacks_key: true, ..threaded }, 2e7, None), Continue),
        ("the first screening of a single thread", observe_flat(1.0, 0.02, 1e6), SCREEN),
        ("a learned model skips it", Observation { learned_growth: 5.0, ..observe_flat(1.0, 0.02, 1e6) }, PLAN),
        ("a long search of a learned model needs no probe", propose_plan(long, 0.0, 1e5), AdoptPlan),
        ("unless its submodels are hopeless", propose_plan(long, 0.0, 5e3), Continue),
        ("but only once", propose_plan(Observation { lag_count: 1, ..long }, 0.0, 1e5), Continue),
        ("a short one needs a probe", propose_plan(Observation { learned_growth: 2.0, ..long }, 0.0, 1e5), Continue),
        ("a later round", planned, PLAN),
        ("no allowance is left", Observation { planning_seconds: 0.8, ..planned }, Continue),
        ("the last round is recent", Observation { planned_seconds: Some(5.0), ..planned }, Continue),
        ("forced flat", force_space(Space::Flat, young), Continue),
        ("forced sets plan at once", force_space(Space::Sets, observe_flat(1.0, 0.0, 0.0)), PLAN),
        ("forced sets take any plan", force_space(Space::Sets, propose_plan(old, 1.0, 1.0)), AdoptPlan),
        ("a young search trusts trials", propose_plan(young, 1e5, 1e8), AdoptPlan),
        ("but not mediocre ones", propose_plan(young, 1e5, 5e6), Continue),
        ("nor those of a deep model", propose_plan(deep, 1e5, 1e8), Continue),
        ("nor, without a key, on many threads", propose_plan(threaded, 1e5, 2e7), Continue),
        ("nor on a large fleet", propose_plan(observe_flat(500.0, 0.03, 5e5), 1e5, 2e7), Continue),
        ("nor twice", propose_plan(Observation { lag_count: 1, ..young }, 1e5, 1e8), Continue),
        ("an old search keeps its work", propose_plan(old, 2e7, 1e10), Continue),
        ("unless a probe beats it", propose_plan(old, 1e8, 0.0), AdoptPlan),
        ("a flat search that is still spreading", propose_plan(observe_flat(64.0, 1.0, 5e5), 5e6, 0.0), Continue),
        ("one that stays slow", propose_plan(observe_flat(64.0, 10.0, 5e5), 5e6, 0.0), AdoptPlan),
        ("sets that the fleet outruns", slow, ReturnToFlat),
        ("the same while they learn", Observation { is_learning: true, planning_seconds: 1.0, ..slow }, Continue),
        ("the same on one machine", observe_sets(1.0, 1.0, [4e5, 1e6]), Continue),
        ("the same when forced", force_space(Space::Sets, slow), Continue),
        ("sets that are too young to judge", observe_sets(64.0, 0.2, [10.0, 20.0]), Continue),
        ("also on a fleet that starts slowly", observe_sets(500.0, 1.0, [4e5, 1e6]), Continue),
        ("sets that accelerate", observe_sets(64.0, 1.0, [1e5, 1e6]), Continue),
        ("a long closure with a slow probe", overran, ReturnToFlat),
        ("unless its closures hold many states", Observation { max_set_state_count: 1e9, ..overran }, Continue),
        ("a long closure with a fast probe", Observation { probe_rate: 1e9, ..overran }, Continue),
        ("the same on one machine, which tunes its plan", Observation { probe_rate: 1e9, fleet: planned.fleet, ..overran }, PLAN),
        ("fast sets that still grow", Observation { last_level_share: 0.5, ..fast }, PLAN),
        ("a key whose rounds grow", Observation { entry_growth: 2.0, ..keyed }, PLAN),
        ("a young one on a fleet", Observation { has_key: true, entry_growth: 5.0, ..observe_sets(64.0, 1.0, [1e9, 1e10]) }, Continue),
        ("a key that was chosen before the fleet joined", Observation { key_thread_count: Some(1.0), entry_growth: 1.2, ..keyed }, PLAN),
        ("one that was chosen for half of it", Observation { key_thread_count: Some(32.0), entry_growth: 1.2, ..keyed }, Continue),
        ("an overrun under an outgrown key", Observation { event: Event::LevelOverran, has_key: true, key_thread_count: Some(1.0), ..slow }, PLAN),
        ("a fleet that joins late", Observation { key_thread_count: Some(1.0), entry_growth: 0.5, ..keyed }, Continue),
        ("a key past its widest round", Observation { entry_growth: 0.5, ..keyed }, Continue),
        ("fast sets near their end", fast, Continue),
        ("the first shortage", full, ReplacePlan),
        ("its planning round", Observation { needs_plan: true, ..observe_flat(1.0, 0.0, 0.0) }, PLAN),
        ("the second shortage", Observation { shortage_count: 1, ..full }, ReturnToFlat),
        ("too many states for the flat space", Observation { shortage_count: 1, ..huge }, ReplacePlan),
        ("no plan fits", Observation { shortage_count: 6, ..huge }, GiveUp),
    ];
    for (name, observation, expected) in cases {
        let actual = match select_space(&observation) {
            Plan(_) => PLAN,
            Screen(_) => SCREEN,
            decision => decision,
        };
        assert_eq!(actual, expected, "{name}");
    }
}

#[test]
fn planning_takes_at_most_a_tenth_of_a_long_run() {
    let mut observation = observe_flat(1.0, 0.0, 0.0);
    for step in 1..100_000 {
        observation.current.seconds = f64::from(step) * 0.02;
        observation.run_seconds = observation.current.seconds + observation.planning_seconds;
        if let Plan(task) | Screen(task) = select_space(&observation) {
            observation.planning_seconds += task.seconds;
            observation.planned_seconds = Some(observation.current.seconds);
        }
        let run_seconds = observation.current.seconds + observation.planning_seconds;
        assert!(observation.planning_seconds <= run_seconds.max(5.0) / 10.0);
    }
    assert!(observation.planning_seconds > 10.0);
}

/// Returns the time that a growing search on sets spends on tuning and on abandoned plans, until one plan has run for `seconds`.
fn compute_tuning_loss(seconds: f64, has_succeeded: bool) -> f64 {
    let mut observation = Observation {
        last_level_share: 0.5,
        ..observe_sets(1.0, 0.0, [1e9, 1e12])
    };
    let mut loss = 0.0;
    while observation.current.seconds < seconds {
        observation.current.seconds += 0.1;
        if let Plan(task) = select_space(&observation) {
            (observation.tuning).record_round(observation.current.seconds, has_succeeded);
            loss += task.seconds;
            if has_succeeded {
                loss += std::mem::take(&mut observation.current.seconds);
            }
        }
    }
    loss
}

#[test]
fn tuning_takes_a_falling_share_of_a_search_and_its_restarts_end() {
    for (seconds, max_share) in [(5.0, 0.2), (50.0, 0.1), (5000.0, 0.02)] {
        assert!((0.1..max_share * seconds).contains(&compute_tuning_loss(seconds, false)));
        assert!(compute_tuning_loss(seconds, true) < 4.5 * seconds);
    }
}
