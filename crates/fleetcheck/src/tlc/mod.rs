//! `fleetcheck tlc` and `fleetcheck java`: the command lines, messages and exit codes of the TLA+ tools.

mod class_path;
mod counterexample;
mod flags;
mod graph;
mod java;
mod messages;
mod session;

use std::path::Path;
use std::process::ExitCode;
use std::time::Instant;

use anyhow::Result;
use clap::Args;
use fleetcheck_job::CHECKER_VERSION;

use self::flags::{Flags, prepend_variable_arguments};
use self::messages::{Code, Printer, TlcStatus};
use self::session::Session;
use crate::console::{print_stderr, print_stdout};

const HELP: &str = "\
Usage: fleetcheck tlc [OPTIONS] SPEC

Checks a TLA+ specification with the options, messages and exit codes of TLC.

  -config FILE              The configuration [default: SPEC.cfg]
  -deadlock                 Do not check for deadlocks
  -workers N|auto           Threads [default: all cores]
  -continue                 After a violated invariant or action property, check the others
  -coverage MINUTES         Print the states of each action at the end
  -dump [dot[,actionlabels]] FILE
                            Write the states, or their graph
  -dumpTrace json FILE      Write the counterexample
  -simulate [num=N]         Take random walks, with -depth N and -seed N; also -generate
  -tool                     Frame the messages for an editor
  -userFile FILE            Write the output of Print there
  -nowarning                Omit the warnings, but not the doubts
  -DTLA-Library=PATHS       Also search these directories and archives for modules
  -Dtlc2.TLC.stopAfter=N    Stop after N seconds

Options for TLC's storage and for the JVM, such as -metadir, -cleanup and -Xmx, have no effect.
These options of `check` work too: --cluster, --local-cluster, --data-dir, --memory-limit,
--disk-limit, --space, --const, --library, --allow. FLEETCHECK_TLC_OPTIONS holds further options.

Exit codes: 0 no violation, 10 assumption or postcondition, 11 deadlock, 12 invariant, 13 property,
14 assertion, 75 to 77 evaluation, 150 module, 151 configuration, 255 any other error.

Example:
  fleetcheck tlc -workers auto -config Small.cfg Spec.tla";

#[derive(Args, Debug)]
#[command(disable_help_flag = true, override_help = HELP)]
pub struct ToolArguments {
    #[arg(allow_hyphen_values = true, trailing_var_arg = true)]
    arguments: Vec<String>,
}

/// Whether this program was started through a link named `java`, and not by itself as a node.
pub fn is_invoked_as_java() -> bool {
    let mut arguments = std::env::args_os();
    arguments
        .next()
        .is_some_and(|it| Path::new(&it).ends_with("java"))
        && arguments.next().is_none_or(|it| {
            it.as_encoded_bytes()
                .iter()
                .any(|byte| b"-.".contains(byte))
        })
}

pub fn run_java(ToolArguments { arguments }: &ToolArguments) -> ExitCode {
    let mut flags = Flags::default();
    match java::dispatch_class(arguments, &mut flags) {
        Ok(Ok(arguments)) => run_checker(arguments, flags),
        Ok(Err(status)) => ExitCode::from(status as u8),
        Err(error) => {
            print_stderr(&format!("Error: {error:#}"));
            ExitCode::FAILURE
        }
    }
}

pub fn run_tlc(ToolArguments { arguments }: &ToolArguments) -> ExitCode {
    run_checker(arguments, Flags::default())
}

fn run_checker(arguments: &[String], mut flags: Flags) -> ExitCode {
    let has_argument = |names: &[&str]| arguments.iter().any(|it| names.contains(&it.as_str()));
    if has_argument(&["-h", "-help", "--help"]) {
        return print_stdout(HELP).map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS);
    }
    let arguments = prepend_variable_arguments(arguments);
    let printer = &Printer {
        is_framed: arguments
            .iter()
            .flatten()
            .any(|it| it.eq_ignore_ascii_case("-tool")),
        start_time: Instant::now(),
    };
    if printer.is_framed {
        crate::progress::hide_thread_progress();
    }
    let check_specification = || -> Result<TlcStatus> {
        printer.print_info(
            Code::Version,
            &format!("TLC2 Version fleetcheck {CHECKER_VERSION}"),
        )?;
        flags.parse_arguments(&arguments?)?;
        Session {
            flags: &flags,
            printer,
        }
        .check_specification()
    };
    let status = check_specification().unwrap_or_else(|error| {
        let text = format!("{error:#}");
        if printer
            .print_error(Code::General, text.trim_start_matches("error: ").trim_end())
            .is_err()
        {
            print_stderr(&format!("Error: {text}"));
        }
        TlcStatus::Error
    });
    _ = printer.print_finish();
    ExitCode::from(status as u8)
}
