//! Stands in for `java`, for the classes of the TLA+ tools that scripts and editors run.

use std::os::unix::process::CommandExt;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use fleetcheck_job::CHECKER_VERSION;
use fleetcheck_job::tla::{TlaError, has_algorithm, has_termination_option, remove_property};

use super::flags::{Flags, complete_path};
use super::messages::{TlcStatus, format_parser_output};
use crate::commands::translate::translate_file;
use crate::console::{print_stderr, print_stdout};
use crate::files::{read_text_file, write_file};

/// Names the real `java`, which runs all other classes.
const JAVA_VARIABLE: &str = "FLEETCHECK_JAVA";
/// The options of the JVM that the next argument belongs to, apart from the class path.
const OPTIONS_WITH_VALUES: [&str; 6] = [
    "--add-opens",
    "--add-exports",
    "--add-modules",
    "--add-reads",
    "--module-path",
    "-p",
];
/// The manifest of `tla2tools.jar` adds these neighbors to the class path.
const NEIGHBORING_ARCHIVES: [&str; 2] = ["CommunityModules-deps.jar", "CommunityModules.jar"];

/// Returns the arguments of TLC if `arguments` run that, or else the status of the tool that has run.
pub fn dispatch_class<'a>(
    arguments: &'a [String],
    flags: &mut Flags,
) -> Result<Result<&'a [String], TlcStatus>> {
    let mut rest = arguments.iter();
    let mut class_path = std::env::var("CLASSPATH").ok();
    let class = loop {
        let argument = rest
            .next()
            .context("expected a class, such as tlc2.TLC")?
            .as_str();
        let mut read_value = || {
            rest.next()
                .with_context(|| format!("{argument} needs a value"))
        };
        match argument {
            "-version" | "--version" => {
                print_stderr(&format!(
                    "openjdk version \"17.0.0\" (a stand-in: fleetcheck {CHECKER_VERSION})"
                ));
                return Ok(Err(TlcStatus::Success));
            }
            "-cp" | "-classpath" | "--class-path" => class_path = Some(read_value()?.clone()),
            "-jar" => {
                let archive = Path::new(read_value()?);
                class_path = None;
                flags
                    .class_path
                    .extend(NEIGHBORING_ARCHIVES.map(|it| archive.with_file_name(it)));
                flags.class_path.push(archive.to_owned());
                let is_tlc = (archive.file_name())
                    .is_some_and(|it| it.as_encoded_bytes().starts_with(b"tla2tools"));
                break if is_tlc {
                    "tlc2.TLC"
                } else {
                    archive.to_str().unwrap_or_default()
                };
            }
            _ if OPTIONS_WITH_VALUES.contains(&argument) => _ = read_value()?,
            _ if argument.starts_with('-') => _ = flags.apply_jvm_option(argument)?,
            class => break class,
        }
    };
    flags
        .class_path
        .extend(class_path.iter().flat_map(std::env::split_paths));
    match class {
        "tlc2.TLC" => Ok(Ok(rest.as_slice())),
        "tla2sany.SANY" => run_parser(rest.as_slice(), flags).map(Err),
        "pcal.trans" => run_translator(rest.as_slice()).map(Err),
        _ => match std::env::var_os(JAVA_VARIABLE) {
            // Without the variable, a link back to this program cannot loop.
            Some(java) => Err(std::process::Command::new(&java)
                .args(arguments)
                .env_remove(JAVA_VARIABLE)
                .exec())
            .with_context(|| format!("cannot run {JAVA_VARIABLE}, {}", java.display())),
            None => bail!(
                "fleetcheck stands in for tlc2.TLC, tla2sany.SANY and pcal.trans, but not for {class}; \
                 set {JAVA_VARIABLE} to the path of a real java"
            ),
        },
    }
}

fn run_parser(arguments: &[String], flags: &mut Flags) -> Result<TlcStatus> {
    let mut status = TlcStatus::Success;
    ensure!(!arguments.is_empty(), "expected a TLA+ module");
    print_stdout(&format!(
        "****** SANY2 Version fleetcheck {CHECKER_VERSION}\n"
    ))?;
    for argument in arguments.iter().filter(|it| *it != "-error-codes") {
        ensure!(
            !argument.starts_with('-'),
            "unrecognized option: {argument}"
        );
        flags.spec_path = complete_path(argument, ".tla");
        let mut model = flags.create_model_arguments()?;
        model.prefers_current_directory = true;
        let (file_names, error) = model.parse_modules()?;
        print_stdout(&format_parser_output(
            file_names.iter().map(String::as_str),
            error.as_ref(),
        ))?;
        status = error.map_or(status, |_| TlcStatus::Error);
    }
    Ok(status)
}

/// It writes a configuration only if none exists.
fn run_translator(arguments: &[String]) -> Result<TlcStatus> {
    let (name, options) = arguments.split_last().context("expected a TLA+ module")?;
    let (path, options) = (
        complete_path(name, ".tla"),
        Vec::from_iter(options.iter().map(String::as_str)),
    );
    let (config_path, checks_termination) = (
        path.with_extension("cfg"),
        options.contains(&"-termination") || has_termination_option(&read_text_file(&path)?),
    );
    let report_error = |text: &str| {
        print_stdout(&format!("\nUnrecoverable error:\n -- {text}.\n")).map(|()| TlcStatus::Error)
    };
    print_stdout(&format!("pcal.trans Version fleetcheck {CHECKER_VERSION}"))?;
    if !has_algorithm(&read_text_file(&path)?) {
        // Editors translate every module, and ignore exactly this error.
        return report_error("Beginning of algorithm string --algorithm not found.");
    }
    if let Err(error) = translate_file(&path, &options) {
        let TlaError { message, range, .. } = error.downcast()?;
        let position =
            range.map(|it| format!("\n    at line {}, column {}", it.start.0, it.start.1));
        return report_error(&(message + &position.unwrap_or_default()));
    }
    print_stdout(&format!(
        "Parsing completed.\nTranslation completed.\nNew file {} written.",
        path.display()
    ))?;
    if options.contains(&"-nocfg") {
        return Ok(TlcStatus::Success);
    } else if !config_path.exists() {
        let has_constant = read_text_file(&path)?.contains("CONSTANT defaultInitValue");
        let constant = if has_constant {
            "CONSTANT defaultInitValue = defaultInitValue\n"
        } else {
            ""
        };
        let property = if checks_termination {
            "PROPERTY Termination\n"
        } else {
            ""
        };
        write_file(
            &config_path,
            &format!("SPECIFICATION Spec\n{constant}{property}"),
        )?;
        print_stdout(&format!("New file {} written.", config_path.display()))?;
    } else if checks_termination
        && remove_property(&read_text_file(&config_path)?, "Termination").is_none()
    {
        return report_error(&format!(
            "{} exists, so add `PROPERTY Termination` to it",
            config_path.display()
        ));
    }
    Ok(TlcStatus::Success)
}
