//! Prints the generated model of a seed.

use std::process::ExitCode;

use fleetcheck_testkit::generator::{Profile, generate_model, generate_multiset_model};

fn main() -> ExitCode {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let seed = arguments.first().and_then(|seed| seed.parse().ok());
    let text = seed.and_then(|seed| match &arguments[1..] {
        [] => Some(generate_model(seed, Profile::Full).text),
        [flag] if flag == "--rumur" => Some(generate_model(seed, Profile::Rumur).text),
        [flag] if flag == "--multisets" => Some(generate_multiset_model(seed)),
        _ => None,
    });
    let Some(text) = text else {
        eprintln!("usage: fleetcheck-testkit SEED [--rumur | --multisets]");
        return ExitCode::from(2);
    };
    print!("{text}");
    ExitCode::SUCCESS
}
