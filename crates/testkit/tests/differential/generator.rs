//! The generator's models are valid, and varied enough for the other tests to mean something.

use fleetcheck_testkit::generator::{Fragment, Profile, generate_model};
use fleetcheck_testkit::reference::{Options, StateGraph};
use fleetcheck_testkit::seeds::check_seeds;

use crate::{STATE_LIMIT, parse_text};

#[test]
fn models_are_valid_and_varied() {
    let statistics = check_seeds(500, |seed, statistics| {
        let generated = generate_model(seed, Profile::Full);
        assert_eq!(generated.text, generate_model(seed, Profile::Full).text);
        generated
            .fragments
            .iter()
            .for_each(|fragment| statistics.count_case(format!("{fragment:?}")));
        let model = parse_text(&generated.text);
        let Some(graph) = StateGraph::explore_model(&model, STATE_LIMIT) else {
            return statistics.count_case("too large");
        };
        let bit_count: u32 = graph
            .interpreter
            .layout
            .get_fields()
            .iter()
            .map(|field| field.width)
            .sum();
        statistics.count_case(format!("at least {} bits", 10u32.pow(bit_count.ilog10())));
        statistics.count_case(
            match graph.compute_expectation(&Options::default()).violation {
                None => format!(
                    "safe, at least {} states",
                    10usize.pow(graph.states.len().max(1).ilog10())
                ),
                Some(violation) => {
                    format!("violation after at least {} steps", violation.length.min(4))
                }
            },
        );
    });
    let fragments = Fragment::ALL.map(|fragment| format!("{fragment:?}"));
    statistics.assert_cases_occur(&fragments.each_ref().map(String::as_str));
    statistics.assert_cases_occur(&[
        "at least 1 bits",
        "at least 1000 bits",
        "safe, at least 100 states",
        "safe, at least 1000 states",
        "violation after at least 4 steps",
    ]);
}
