//! TLC's command line.

use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::{CommandFactory, Parser};
use fleetcheck_job::{WalkOptions, WalkStrategy};

use crate::arguments::{AllowArguments, ResourceArguments, TargetArguments, parse_assignment};

/// Holds further arguments, for callers whose command line cannot be edited.
const OPTIONS_VARIABLE: &str = "FLEETCHECK_TLC_OPTIONS";
const DEFAULT_WALK_DEPTH: u32 = 100;

/// The flags that change no result here, in lower case.
const IGNORED_SWITCHES: &str =
    "-cleanup -debug -difftrace -gzip -modelcheck -nogeneratespecte -note -terse -view";
const IGNORED_OPTIONS: &str = "-aril -checkpoint -fp -fpbits -fpmem -lncheck -maxsetsize -metadir -recover -suppressmessages -tespecoutdir";

/// The options of `check` that TLC lacks.
#[derive(Debug, Default, Parser)]
#[command(
    name = "fleetcheck tlc",
    no_binary_name = true,
    disable_help_flag = true
)]
pub struct OwnArguments {
    #[arg(long = "const", value_name = "NAME=VALUE", value_parser = parse_assignment)]
    pub constants: Vec<(String, String)>,
    #[arg(long = "library", value_name = "DIR")]
    pub libraries: Vec<PathBuf>,
    #[command(flatten)]
    pub allow: AllowArguments,
    #[command(flatten)]
    pub resources: ResourceArguments,
    #[command(flatten)]
    pub target: TargetArguments,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum DumpFormat {
    States,
    Dot { has_action_labels: bool },
}

#[derive(Default)]
pub struct Flags {
    pub spec_path: PathBuf,
    pub config_path: Option<PathBuf>,
    /// The directories and archives of `-cp` and `-DTLA-Library`.
    pub class_path: Vec<PathBuf>,
    pub ignores_deadlock: bool,
    pub continues_after_violation: bool,
    pub prints_coverage: bool,
    pub hides_warnings: bool,
    pub is_depth_first: bool,
    pub simulation: Option<WalkOptions>,
    pub seed: Option<i64>,
    pub deadline: Option<Duration>,
    pub dump: Option<(DumpFormat, PathBuf)>,
    pub json_trace_path: Option<PathBuf>,
    /// Editors always ask for a trace in TLC's binary format, which is never written.
    pub binary_trace_path: Option<PathBuf>,
    pub user_output_path: Option<PathBuf>,
    pub own: OwnArguments,
}

/// Returns `path`, with `extension` appended unless it has that.
pub fn complete_path(path: &str, extension: &str) -> PathBuf {
    match path.ends_with(extension) {
        true => path.into(),
        false => format!("{path}{extension}").into(),
    }
}

/// Returns the arguments of the variable [`OPTIONS_VARIABLE`], and then `arguments`.
pub fn prepend_variable_arguments(arguments: &[String]) -> Result<Vec<String>> {
    let text = std::env::var(OPTIONS_VARIABLE).unwrap_or_default();
    let words = shlex::split(&text)
        .with_context(|| format!("{OPTIONS_VARIABLE} has an unclosed quotation"))?;
    Ok([&words, arguments].concat())
}

fn parse_number<T: FromStr>(flag: &str, text: &str) -> Result<T> {
    (text.parse().ok())
        .with_context(|| format!("{flag} needs a number within its range, not {text:?}"))
}

impl Flags {
    /// Applies `argument` if it is a system property or another option of the JVM, and returns whether it is.
    pub fn apply_jvm_option(&mut self, argument: &str) -> Result<bool> {
        match argument.split_once('=') {
            Some(("-DTLA-Library", paths)) => self.class_path.extend(std::env::split_paths(paths)),
            Some((name @ "-Dtlc2.TLC.stopAfter", seconds)) => {
                self.deadline = Some(Duration::from_secs(parse_number(name, seconds)?));
            }
            Some(("-Dtlc2.tool.queue.IStateQueue", class)) => {
                self.is_depth_first = class == "StateDeque"
            }
            _ => {
                return Ok(argument.starts_with("-D") && argument.contains(['=', '.'])
                    || argument.starts_with("-X"));
            }
        }
        Ok(true)
    }

    pub fn parse_arguments(&mut self, arguments: &[String]) -> Result<()> {
        let mut arguments = arguments.iter().map(String::as_str).peekable();
        let (mut own_arguments, mut spec_paths) = (Vec::new(), Vec::new());
        let (mut worker_count, mut depth, mut walk_count) = (None, DEFAULT_WALK_DEPTH, None);
        let mut is_simulation = false;
        while let Some(flag) = arguments.next() {
            let name = flag.to_ascii_lowercase();
            let is_listed = |list: &str| list.split(' ').any(|it| it == name);
            let next = arguments.peek().copied().unwrap_or_default();
            let mut read_value = || {
                arguments
                    .next()
                    .with_context(|| format!("{flag} needs a value"))
            };
            match name.as_str() {
                "-config" if next.ends_with(".tla") => {
                    self.config_path = Some(read_value()?.into())
                }
                "-config" => self.config_path = Some(complete_path(read_value()?, ".cfg")),
                "-deadlock" => self.ignores_deadlock = true,
                "-continue" => self.continues_after_violation = true,
                "-nowarning" => self.hides_warnings = true,
                "-tool" => {}
                "-workers" if next.eq_ignore_ascii_case("auto") => {
                    worker_count = read_value().map(|_| None)?
                }
                "-workers" => {
                    worker_count =
                        Some(parse_number::<std::num::NonZeroU16>(flag, read_value()?)?.get())
                }
                "-coverage" => {
                    self.prints_coverage = parse_number::<u32>(flag, read_value()?).map(|_| true)?
                }
                "-depth" => depth = parse_number(flag, read_value()?)?,
                "-seed" => self.seed = Some(parse_number(flag, read_value()?)?),
                "-userfile" => self.user_output_path = Some(read_value()?.into()),
                "-simulate" | "-generate" => {
                    is_simulation = true;
                    let has_settings = next.contains('=') && !next.starts_with('-');
                    for setting in has_settings
                        .then(read_value)
                        .transpose()?
                        .into_iter()
                        .flat_map(|it| it.split(','))
                    {
                        let count = (setting.strip_prefix("num="))
                            .with_context(|| format!("{flag} {setting} is not supported"))?;
                        walk_count = Some(parse_number::<std::num::NonZeroU64>(flag, count)?.get());
                    }
                }
                "-dump" if next.split(',').any(|it| it == "dot") => {
                    let settings = Vec::from_iter(read_value()?.split(','));
                    let is_known = |it: &&&str| {
                        matches!(
                            **it,
                            "dot" | "actionlabels" | "colorize" | "constrained" | "strict"
                        )
                    };
                    if let Some(setting) = settings.iter().find(|it| !is_known(it)) {
                        bail!("{flag} {setting} is not supported");
                    }
                    let format = DumpFormat::Dot {
                        has_action_labels: settings.contains(&"actionlabels"),
                    };
                    self.dump = Some((format, complete_path(read_value()?, ".dot")));
                }
                "-dump" => {
                    self.dump = Some((DumpFormat::States, complete_path(read_value()?, ".dump")))
                }
                "-dumptrace" => match read_value()?.to_ascii_lowercase().as_str() {
                    "json" => self.json_trace_path = Some(read_value()?.into()),
                    "tlc" => self.binary_trace_path = Some(read_value()?.into()),
                    format => bail!("{flag} {format} is not supported; use {flag} json"),
                },
                _ if is_listed(IGNORED_SWITCHES) => {}
                _ if is_listed(IGNORED_OPTIONS) => _ = read_value()?,
                _ if let Some(long) = flag.strip_prefix("--") => {
                    own_arguments.push(flag);
                    let has_value = (OwnArguments::command().get_arguments())
                        .any(|it| it.get_long() == Some(long) && it.get_action().takes_values());
                    own_arguments.extend(has_value.then(read_value).transpose()?);
                }
                _ if self.apply_jvm_option(flag)? => {}
                _ if flag.starts_with('-') => bail!(
                    "unrecognized option: {flag}; `fleetcheck tlc -help` lists the supported ones"
                ),
                _ => spec_paths.push(flag),
            }
        }
        self.own = OwnArguments::try_parse_from(own_arguments)?;
        ensure!(
            spec_paths.len() == 1,
            "expected one TLA+ module, but got {spec_paths:?}"
        );
        self.spec_path = complete_path(spec_paths[0], ".tla");
        if let Some(path) = &mut self.config_path {
            // For TLC, the directory of an absolute `spec_path` replaces the current one.
            let beside_spec = self.spec_path.parent().unwrap_or(Path::new("")).join(&path);
            if beside_spec.exists() && (self.spec_path.is_absolute() || !path.exists()) {
                *path = beside_spec;
            }
        }
        let thread_count = &mut self.own.resources.node.thread_count;
        *thread_count = thread_count.or(worker_count.map(|it| usize::from(it).min(1024)));
        ensure!(
            !is_simulation || self.dump.is_none(),
            "-dump needs a search, not -simulate"
        );
        self.simulation = is_simulation.then(|| WalkOptions {
            seed: (self.seed).map_or_else(|| rand::random::<u64>() >> 1, |it| it as u64),
            // As in TLC, `num` counts the walks of each worker.
            walk_count: walk_count.map(|it| it.saturating_mul(worker_count.unwrap_or(1).into())),
            max_depth: depth,
            strategy: WalkStrategy::Guided,
        });
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use fleetcheck_testkit::mutation::mutate_text;

    use super::*;

    #[test]
    fn a_mutated_command_line_is_parsed_or_refused() {
        let line = "-config Small -workers 2 -deadlock -coverage 1 -depth 7 -seed 1 -simulate num=3 -dumpTrace json a \
            -metadir b -Dtlc2.TLC.stopAfter=5 -DTLA-Library=c:d --const N=1 --memory-limit 1GiB Main";
        let outcomes = Vec::from_iter((0..2000).map(|seed| {
            let line = String::from_utf8_lossy(&mutate_text(line.as_bytes(), seed)).into_owned();
            let arguments = Vec::from_iter(line.split(' ').map(String::from));
            Flags::default().parse_arguments(&arguments).is_ok()
        }));
        assert!(outcomes.contains(&true) && outcomes.contains(&false));
    }
}
