//! The `fleetcheck` command.

mod arguments;
mod build_id;
mod commands;
mod conformance;
mod console;
mod dashboard;
mod exit;
mod file_replacement;
mod files;
mod health;
mod java_operators;
mod kept_files;
mod model_files;
mod mutation;
mod output;
mod production_logs;
mod progress;
mod runner;
mod suite;
mod tlc;

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: fleetcheck_engine::Allocator = fleetcheck_engine::Allocator;

/// The kernel names a process `exe` if it was started through `/proc/self/exe`, as a node may restart itself.
fn restore_process_name() -> std::io::Result<()> {
    const NAME_PATH: &str = "/proc/self/comm";
    let program = PathBuf::from(std::env::args_os().next().unwrap_or_default());
    match program.file_name() {
        Some(name) if std::fs::read(NAME_PATH)? == b"exe\n" => {
            std::fs::write(NAME_PATH, name.as_encoded_bytes())
        }
        _ => Ok(()),
    }
}

fn main() -> ExitCode {
    fleetcheck_engine::configure_process();
    _ = restore_process_name();
    let mut arguments = Vec::from_iter(std::env::args_os());
    if tlc::is_invoked_as_java() {
        arguments.insert(1, "java".into());
    }
    let command = commands::CommandLine::try_parse_from(arguments)
        .unwrap_or_else(|error| {
            if error.use_stderr() {
                console::print_json_error(
                    error.to_string().trim_end(),
                    exit::ExitStatus::Invalid as u8,
                );
            }
            error.exit()
        })
        .command;
    let thread = std::thread::Builder::new()
        .stack_size(fleetcheck_job::MODEL_STACK_BYTES)
        .spawn(move || commands::run_command(command))
        .expect("cannot start the command thread");
    match thread.join() {
        Ok(Ok(exit_code)) => return exit_code,
        Ok(Err(error)) => exit::report_error(&error),
        Err(_) => exit::report_error(&anyhow::anyhow!("internal error: the command panicked")),
    }
    .into()
}
