//! TLC's messages, as plain text or framed for editors.

use std::path::Path;
use std::time::{Instant, SystemTime};

use anyhow::Result;
use fleetcheck_job::Value;
use fleetcheck_job::tla::{SourceRange, TlaError};
use itertools::Itertools;

use crate::console::print_stdout;

/// The numbers by which editors know the messages.
#[derive(Clone, Copy)]
pub enum Code {
    General = 1000,
    AssumptionFalse = 2104,
    InitialInvariant = 2107,
    InitialProperty = 2108,
    Invariant = 2110,
    InvariantEvaluation = 2111,
    ActionProperty = 2112,
    ActionPropertyEvaluation = 2113,
    Deadlock = 2114,
    TemporalProperty = 2116,
    BehaviorHeader = 2121,
    BackToState = 2122,
    Assertion = 2132,
    Starting = 2185,
    Finished = 2186,
    SearchMode = 2187,
    SimulationMode = 2188,
    InitialStates = 2190,
    Success = 2193,
    Depth = 2194,
    Counts = 2199,
    Progress = 2200,
    CoverageStart = 2201,
    CoverageEnd = 2202,
    SimulationCounts = 2210,
    State = 2217,
    Stuttering = 2218,
    ParserEnd = 2219,
    ParserStart = 2220,
    Version = 2262,
    CounterexampleHeader = 2264,
    Postcondition = 2404,
    ActionCoverage = 2772,
    InitialCoverage = 2773,
    ParsingFailed = 3002,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TlcStatus {
    Success = 0,
    Assumption = 10,
    Deadlock = 11,
    Invariant = 12,
    Property = 13,
    Assertion = 14,
    Evaluation = 75,
    InvariantEvaluation = 76,
    PropertyEvaluation = 77,
    Parsing = 150,
    Configuration = 151,
    Error = 255,
}

pub struct Printer {
    /// `-tool`: each message lies between two lines with its code.
    pub is_framed: bool,
    pub start_time: Instant,
}

/// In UTC.
pub fn format_time() -> String {
    let time = humantime::format_rfc3339_seconds(SystemTime::now()).to_string();
    time.trim_end_matches('Z').replace('T', " ")
}

pub fn get_module_name(file_name: &str) -> String {
    Path::new(file_name)
        .file_stem()
        .unwrap_or_default()
        .display()
        .to_string()
}

pub fn format_range(range: &SourceRange) -> String {
    let SourceRange {
        file_name,
        start,
        end,
    } = range;
    let module = get_module_name(file_name);
    format!(
        "line {}, col {} to line {}, col {} of module {module}",
        start.0, start.1, end.0, end.1
    )
}

/// Formats the record of a state's variables.
pub fn format_state(state: &Value) -> String {
    let format_value = |value: &Value| value.format_text(fleetcheck_job::Notation::Tla);
    match state {
        Value::Record(fields) => {
            let bullet = if fields.len() > 1 { r"/\ " } else { "" };
            (fields.iter())
                .map(|(name, value)| format!("{bullet}{name} = {}", format_value(value)))
                .join("\n")
        }
        other => format_value(other),
    }
}

/// Formats `Name` or `Name(a, b)`.
pub fn format_action(name: &str, arguments: &[Value]) -> String {
    let mut texts = arguments
        .iter()
        .map(|it| it.format_text(fleetcheck_job::Notation::Tla));
    match arguments {
        [] => name.to_owned(),
        _ => format!("{name}({})", texts.join(",")),
    }
}

/// Formats the parser's lines for `file_names` and its `error`, as the parser of the TLA+ tools does.
pub fn format_parser_output<'a>(
    file_names: impl Iterator<Item = &'a str>,
    error: Option<&TlaError>,
) -> String {
    let error_file = error.and_then(|it| Some(it.range.as_ref()?.file_name.as_str()));
    let file_names = file_names
        .map(String::from)
        .chain(error_file.map(String::from))
        .unique()
        .collect_vec();
    let paths = file_names
        .iter()
        .map(|name| std::path::absolute(name).unwrap_or(name.into()));
    let parsed = paths.map(|path| format!("Parsing file {}", path.display()));
    let processed = (file_names.iter().rev())
        .map(|name| format!("Semantic processing of module {}", get_module_name(name)));
    let errors = error.map(|error| {
        let position = error
            .range
            .as_deref()
            .map_or("Unknown location".to_owned(), format_range);
        format!(
            "Semantic errors:\n\n*** Errors: 1\n\n{position}\n\n{}\n\n",
            error.message
        )
    });
    parsed.chain(processed).chain(errors).join("\n")
}

impl Printer {
    /// Prints text that is no message, such as the output of `Print`. It cannot start or end a frame.
    pub fn print_text(&self, text: &str) -> Result<()> {
        print_stdout(&self.escape_frames(text))
    }

    fn escape_frames(&self, text: &str) -> String {
        match self.is_framed {
            true => text.replace("@!@!@", "@! @!@"),
            false => text.to_owned(),
        }
    }

    fn print_message(&self, code: Code, (severity, prefix): (u8, &str), text: &str) -> Result<()> {
        let (code, text) = (code as u16, self.escape_frames(text));
        print_stdout(&match self.is_framed {
            true => {
                format!("@!@!@STARTMSG {code}:{severity} @!@!@\n{text}\n@!@!@ENDMSG {code} @!@!@")
            }
            false => format!("{prefix}{text}"),
        })
    }

    pub fn print_info(&self, code: Code, text: &str) -> Result<()> {
        self.print_message(code, (0, ""), text)
    }

    pub fn print_error(&self, code: Code, text: &str) -> Result<()> {
        self.print_message(code, (1, "Error: "), text)
    }

    pub fn print_warning(&self, text: &str) -> Result<()> {
        self.print_message(Code::General, (3, "Warning: "), text)
    }

    /// `text` starts with the number of the state.
    pub fn print_state(&self, code: Code, text: &str) -> Result<()> {
        self.print_message(code, (4, "State "), text)
    }

    pub fn print_back_edge(&self, state_number: usize, action: &str) -> Result<()> {
        self.print_message(
            Code::BackToState,
            (4, ""),
            &match self.is_framed {
                true => format!("{state_number}: Back to state: {action}\n"),
                false => format!("Back to state {state_number}: {action}\n"),
            },
        )
    }

    /// Prints the result of [`format_parser_output`].
    pub fn print_parser_output(&self, text: &str) -> Result<()> {
        if self.is_framed {
            self.print_info(Code::ParserStart, "Starting SANY...")?;
        }
        self.print_text(text)?;
        if self.is_framed {
            self.print_info(Code::ParserEnd, "SANY finished.")?;
        }
        self.print_info(Code::Starting, &format!("Starting... ({})", format_time()))
    }

    pub fn print_finish(&self) -> Result<()> {
        let elapsed = self.start_time.elapsed();
        let duration = match (self.is_framed, elapsed.as_secs()) {
            (true, _) => format!("{}ms", elapsed.as_millis()),
            (_, seconds @ ..60) => format!("{seconds:02}s"),
            (_, seconds @ ..3600) => format!("{:02}min {:02}s", seconds / 60, seconds % 60),
            (_, seconds) => format!("{:02}h {:02}min", seconds / 3600, seconds / 60 % 60),
        };
        self.print_info(
            Code::Finished,
            &format!("Finished in {duration} at ({})", format_time()),
        )
    }
}
