//! A transactional outbox with lease fencing on PostgreSQL. `service.m` is its model.

mod adapter;
mod database;
mod defect;
mod supervisor;
mod worker;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

#[derive(Parser)]
struct Arguments {
    /// A connection string, such as "host=localhost user=me dbname=scratch"
    #[arg(long)]
    database: String,
    /// Plant a bug
    #[arg(long, value_enum)]
    defect: Option<defect::Defect>,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Create the tables, run workers while killing and pausing them, and print the log
    Supervise,
    /// Run one worker
    Worker { id: i32 },
    /// Answer the requests of `fleetcheck test`
    Adapter,
}

fn main() -> ExitCode {
    let Arguments {
        database,
        defect,
        command,
    } = Arguments::parse();
    if let Some(defect) = defect {
        _ = defect::DEFECT.set(defect);
    }
    let result = match command {
        Command::Supervise => supervisor::run_supervisor(&database),
        Command::Adapter => adapter::run_adapter(&database),
        Command::Worker { id } => worker::run_worker(&database, id),
    };
    if let Err(error) = result {
        eprintln!("process {} stops: {error:#}", std::process::id());
        return ExitCode::FAILURE;
    }
    ExitCode::SUCCESS
}
