//! Prints the generated model of a seed.

use std::process::ExitCode;

use fleetcheck_testkit::generator::{Profile, generate_model};

fn main() -> ExitCode {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let (seed, profile) = match arguments.as_slice() {
        [seed] => (seed.parse().ok(), Profile::Full),
        [seed, flag] if flag == "--rumur" => (seed.parse().ok(), Profile::Rumur),
        _ => (None, Profile::Full),
    };
    let Some(seed) = seed else {
        eprintln!("usage: fleetcheck-testkit SEED [--rumur]");
        return ExitCode::from(2);
    };
    print!("{}", generate_model(seed, profile).text);
    ExitCode::SUCCESS
}
