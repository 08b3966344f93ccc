//! Models and schedule files.

use fleetcheck_engine::DeadlockMode;
use fleetcheck_job::{
    DoubtName, JobError, ReplayLimits, RunOptions, RunSpec, Schedule, replay_schedule,
};
use fleetcheck_murphi::symmetry::analyze_symmetry;
use fleetcheck_murphi::{LowerOptions, ModelError, lower_model, outline_model, parse_model};
use fleetcheck_testkit::comparison::compare_with_interpreter;
use fleetcheck_testkit::generator::{Profile, generate_model, generate_multiset_model};
use fleetcheck_testkit::product::{ALL_REDUCTIONS, expect_reference_result, run_product};
use fleetcheck_testkit::reference::StateGraph;
use fleetcheck_testkit::seeds::Statistics;

use crate::{Target, describe_acceptance};

/// A model that uses every construct of Rumur's dialect.
const DIALECT: &str = include_str!("../../crates/murphi/tests/frontend/dialect.m");
/// One that uses CMurphi's types.
const CMURPHI_DIALECT: &str = include_str!("../../crates/murphi/tests/frontend/cmurphi.m");
/// The most states that the interpreter explores for one input.
const STATE_LIMIT: usize = 200;
/// The most states in which native code is compared with the interpreter.
const SAMPLE_SIZE: usize = 16;
/// A deadlock ends most searches early, so half of them ignore it.
const DEADLOCK_MODES: [DeadlockMode; 4] = [
    DeadlockMode::Off,
    DeadlockMode::Off,
    DeadlockMode::Stuck,
    DeadlockMode::Stuttering,
];

/// A model is lowered, or refused with a position that exists.
pub const FRONT_END: Target = Target {
    name: "front_end",
    generate_input: |seed| match seed % 5 {
        0 | 2 => DIALECT.into(),
        4 => CMURPHI_DIALECT.into(),
        _ => generate_text(seed).into(),
    },
    check_input: check_front_end,
};

/// Native code and the result of a run agree with the interpreter.
pub const SEARCH: Target = Target {
    name: "search",
    generate_input: |seed| generate_text(seed).into(),
    check_input: check_search,
};

/// A schedule is refused or replayed. An input is the schedule, a zero byte and the model.
pub const SCHEDULE: Target = Target {
    name: "schedule",
    generate_input: generate_schedule,
    check_input: check_schedule,
};

fn generate_text(seed: u64) -> String {
    match seed % 4 {
        3 => generate_multiset_model(seed),
        _ => generate_model(seed, Profile::Full).text,
    }
}

fn check_front_end(input: &[u8]) -> String {
    let result = parse_model("model.m", input, &[]).and_then(|model| {
        outline_model(&model);
        analyze_symmetry(&model, true);
        lower_model(&model, &LowerOptions::default())
    });
    let result = result.map_err(|error| check_diagnostic(input, &error));
    describe_acceptance(result.is_ok())
}

fn check_diagnostic(input: &[u8], error: &ModelError) {
    let is_unsafe = |character: char| character.is_control() && character != '\n';
    assert!(!error.report.contains(is_unsafe), "{error:?}");
    let Some((line, column)) = error.position else {
        return assert!(error.message.contains("UTF-16"), "no position: {error}");
    };
    let text = String::from_utf8_lossy(input).replace("\r\n", "\n");
    let source_line = text.split(['\n', '\r']).nth(line as usize - 1);
    let column_count = source_line.expect("the line exists").chars().count();
    assert!(column as usize <= column_count + 1, "{error}");
    let location = format!("model.m:{line}:{column}");
    assert!(error.report.contains(&location), "{error}");
}

fn create_options(max_depth: Option<u32>) -> RunOptions {
    RunOptions {
        max_depth,
        thread_count: Some(1),
        allow: [DoubtName::MultisetOrder].into(),
        ..RunOptions::default()
    }
}

/// The length of the input selects the options. A model with too many states for the interpreter
/// is searched to depth 1, where the product still replays its counterexample.
fn check_search(input: &[u8]) -> String {
    let text = String::from_utf8_lossy(input);
    let Ok(model) = parse_model("model.m", &*text, &[]) else {
        return "Invalid".to_owned();
    };
    let graph = StateGraph::explore_model(&model, STATE_LIMIT);
    let mut options = create_options(graph.is_none().then_some(1));
    let seed = input.len();
    options.por = ALL_REDUCTIONS[seed % 3];
    options.deadlock = Some(DEADLOCK_MODES[seed % 4]);
    let result = match (run_product(&text, &options), graph) {
        (Err(JobError::Invalid(_)), _) => return "Invalid".to_owned(),
        (result, None) => result.unwrap_or_else(|error| panic!("{error}")),
        (result, Some(graph)) => {
            compare_with_interpreter(&graph, SAMPLE_SIZE, seed as u64, &Statistics::default());
            expect_reference_result(&graph, &options, result)
        }
    };
    format!("{:?}", result.verdict)
}

fn generate_schedule(seed: u64) -> Vec<u8> {
    let mut inputs = (seed << 8..).filter_map(|seed| {
        let text = generate_text(seed);
        let result = run_product(&text, &create_options(Some(8))).ok()?;
        Some(format!("{}\0{text}", result.violation?.schedule?))
    });
    inputs.next().expect("the range is unbounded").into()
}

fn check_schedule(input: &[u8]) -> String {
    let mut parts = input.splitn(2, |&byte| byte == 0);
    let Ok(schedule) = Schedule::parse_json(parts.next().unwrap_or_default()) else {
        return "Malformed".to_owned();
    };
    let text = String::from_utf8_lossy(parts.next().unwrap_or_default());
    let limits = ReplayLimits {
        state_limit: Some(STATE_LIMIT),
        ..ReplayLimits::default()
    };
    match replay_schedule(&RunSpec::new("model.m", text), &schedule, &limits) {
        Ok(report) => format!("{:?}", report.outcome),
        Err(JobError::Invalid(_)) => "Invalid".to_owned(),
        Err(error) => panic!("{error}"),
    }
}
