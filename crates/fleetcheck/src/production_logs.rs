//! Divides log files into behaviours and clocks, and renames their identifiers to values of the model.

use std::borrow::Cow;
use std::collections::HashMap;

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use fleetcheck_job::{Outline, Streams, TimedLine};
use indexmap::{IndexMap, IndexSet};
use itertools::Itertools;
use rayon::prelude::*;
use serde_json::Value;
use serde_json::value::RawValue;

#[derive(Args, Debug)]
pub struct LogLayout {
    /// The lines with equal values of this key are one behaviour, such as those of one space
    #[arg(long, value_name = "KEY")]
    pub split_by: Option<String>,
    /// The key of a line's time, a number or an RFC 3339 text; it orders the lines of several files
    #[arg(long, value_name = "KEY")]
    pub time_key: Option<String>,
    /// The lines with equal values of this key have one clock [default: each file has one]
    #[arg(long, value_name = "KEY", requires = "time_key")]
    pub clock_key: Option<String>,
    /// How far two clocks may differ, as a duration or in the unit of the times
    #[arg(long, value_name = "SKEW", default_value = "0", requires = "time_key", value_parser = parse_skew)]
    pub max_skew: f64,
    /// Rename the logged values of these parameters to those of a TLA+ set or of their Murphi type, as in
    /// u=Updates or p,q (repeatable)
    #[arg(long = "bind", value_name = "PARAMETER,...[=CONSTANT]")]
    pub bindings: Vec<String>,
}

fn parse_skew(text: &str) -> Result<f64, humantime::DurationError> {
    match text.parse() {
        Ok(skew @ 0.0..) => Ok(skew),
        _ => humantime::parse_duration(text).map(|it| it.as_secs_f64()),
    }
}

/// The lines of all files are numbered consecutively.
pub struct LogFiles {
    /// The name and the text of each.
    pub files: Vec<(String, Vec<u8>)>,
}

struct Line<'a> {
    number: u64,
    text: Cow<'a, [u8]>,
    file: usize,
    time: i128,
    behaviour: Cow<'a, str>,
    /// The value of the clock's key. Without one, each file has a clock.
    clock: Option<Cow<'a, str>>,
}

#[derive(Default)]
pub struct Behaviour<'a> {
    lines: Vec<Line<'a>>,
    /// The value of the model for each identifier.
    pub renamings: IndexMap<String, String>,
}

/// The values that the identifiers of some parameters are renamed to, in the order of their first occurrence.
struct Binding<'a> {
    parameters: Vec<&'a str>,
    values: Vec<String>,
}

impl LogFiles {
    fn iter_lines(&self) -> impl Iterator<Item = (usize, &[u8])> {
        let files = self.files.iter().enumerate();
        files.flat_map(|(index, (_, text))| {
            text.split_inclusive(|&it| it == b'\n')
                .map(move |it| (index, it))
        })
    }

    /// Returns the name of the file that has the line `number`, and the line's number within it.
    pub fn locate_line(&self, number: u64) -> (&str, u64) {
        let counts = self
            .iter_lines()
            .take(number as usize)
            .map(|(file, _)| file)
            .dedup_with_count();
        let (count, file) = counts.last().unwrap_or_default();
        (&self.files[file].0, count as u64)
    }

    /// Returns the behaviours by the value of their key, in the order of their first lines.
    pub fn split_behaviours(
        &self,
        layout: &LogLayout,
        outline: &Outline,
    ) -> Result<IndexMap<Cow<'_, str>, Behaviour<'_>>> {
        let bindings: Vec<_> = layout
            .bindings
            .iter()
            .map(|it| Binding::parse(it, outline))
            .try_collect()?;
        let lines = self
            .iter_lines()
            .collect_vec()
            .into_par_iter()
            .enumerate()
            .map(|(index, (file, text))| {
                parse_line(index as u64 + 1, file, text, layout).with_context(|| {
                    let (name, number) = self.locate_line(index as u64 + 1);
                    format!("{name}: line {number}")
                })
            });
        let mut behaviours = IndexMap::<_, Behaviour>::new();
        for line in lines.collect::<Vec<_>>() {
            let line = line?;
            behaviours
                .entry(line.behaviour.clone())
                .or_default()
                .lines
                .push(line);
        }
        if !bindings.is_empty() {
            let results = behaviours
                .values_mut()
                .collect_vec()
                .into_par_iter()
                .map(|it| it.rename_identifiers(&bindings));
            results
                .collect::<Vec<_>>()
                .into_iter()
                .collect::<Result<()>>()?;
        }
        Ok(behaviours)
    }
}

/// A line that is no JSON object, or that says nothing about the model, needs no key. The validation judges it.
fn parse_line<'a>(
    number: u64,
    file: usize,
    text: &'a [u8],
    layout: &LogLayout,
) -> Result<Line<'a>> {
    let fields: HashMap<Cow<str>, &RawValue, rustc_hash::FxBuildHasher> =
        serde_json::from_slice(text).unwrap_or_default();
    let is_event = ["rule", "parameters", "state"]
        .iter()
        .any(|it| fields.contains_key(*it));
    let get_field = |key: &Option<String>| {
        let get_value = |key: &String| {
            fields
                .get(key.as_str())
                .map(|it| it.get())
                .with_context(|| format!("it lacks the key {key:?}"))
        };
        key.as_ref().filter(|_| is_event).map(get_value).transpose()
    };
    Ok(Line {
        number,
        text: text.into(),
        file,
        time: get_field(&layout.time_key)?.map_or(Ok(0), parse_time)?,
        behaviour: normalize_json(get_field(&layout.split_by)?.unwrap_or_default())?,
        clock: get_field(&layout.clock_key)?
            .map(normalize_json)
            .transpose()?,
    })
}

/// Returns one text for a value, however a serializer has escaped, spaced or ordered it.
fn normalize_json(text: &str) -> Result<Cow<'_, str>> {
    if !text.contains(['\\', '[', '{']) {
        return Ok(text.into());
    }
    let mut value: Value = serde_json::from_str(text)?;
    value.sort_all_objects();
    Ok(value.to_string().into())
}

/// Returns billionths of the unit. An `f64` has too few digits for the nanoseconds since 1970.
fn parse_time(text: &str) -> Result<i128> {
    let text = text.trim_matches('"');
    let parse_float = |text: &str| {
        let number = text.parse().ok().filter(|it: &f64| it.is_finite())?;
        Some((number * 1e9).round() as i128)
    };
    let (whole, fraction) = text.split_at(text.find('.').unwrap_or(text.len()));
    let time = match whole.parse::<u64>() {
        Ok(whole) if !fraction.contains(['e', 'E']) => {
            parse_float(&format!("0{fraction}")).map(|it| i128::from(whole) * 1_000_000_000 + it)
        }
        _ => parse_float(text)
            .or_else(|| Some(text.parse::<jiff::Timestamp>().ok()?.as_nanosecond())),
    };
    time.with_context(|| format!("its time {text} is neither a number nor an RFC 3339 text"))
}

impl<'a> Binding<'a> {
    fn parse(text: &'a str, outline: &Outline) -> Result<Self> {
        let (names, constant) = text
            .split_once('=')
            .map_or((text, None), |(names, it)| (names, Some(it)));
        let parameters = names.split(',').map(str::trim).collect_vec();
        let declared = || {
            outline
                .rules
                .iter()
                .chain(&outline.enclosing_actions)
                .flat_map(|it| &it.parameters)
        };
        if let Some(name) = parameters
            .iter()
            .find(|name| declared().all(|it| it.name != **name))
        {
            bail!("--bind {text}: no rule has the parameter {name:?}");
        }
        let values = match constant {
            Some(constant) => {
                let value = outline
                    .constants
                    .iter()
                    .find(|(name, _)| name == constant.trim());
                let elements = value.and_then(|(_, it)| it.strip_prefix('{')?.strip_suffix('}'));
                let elements = elements.with_context(|| {
                    format!("--bind {text}: the model has no constant set {constant:?}")
                })?;
                elements
                    .split(',')
                    .map(|it| it.trim().trim_matches('"').to_owned())
                    .collect()
            }
            None => {
                let domain = declared()
                    .filter(|it| it.name == parameters[0])
                    .find_map(|it| it.domain.as_ref());
                let domain = domain.with_context(|| {
                    format!("--bind {text}: name the set of its values, as in {text}=Updates")
                })?;
                domain
                    .iter()
                    .map(|it| it.format_text(outline.notation))
                    .collect()
            }
        };
        Ok(Self { parameters, values })
    }
}

/// Returns `value` or, if it is an array, its elements.
fn list_elements(value: &mut Value) -> &mut [Value] {
    match value {
        Value::Array(elements) => elements,
        _ => std::slice::from_mut(value),
    }
}

fn find_identifier(value: &Value) -> Option<String> {
    (value.as_str().map(str::to_owned)).or_else(|| value.as_number().map(ToString::to_string))
}

/// Renames the strings and the keys within `value`, and the indexes in a key such as `rows[ID].status`.
fn rename_value(value: &mut Value, renamings: &IndexMap<String, String>) {
    let rename_part = |part: &str| {
        let name = part.strip_suffix(']').map(|it| it.trim_matches('"'));
        name.and_then(|it| renamings.get(it))
            .map_or(part.to_owned(), |it| format!("{it}]"))
    };
    match value {
        Value::String(text) => renamings
            .get(text)
            .into_iter()
            .for_each(|it| text.clone_from(it)),
        Value::Array(elements) => elements
            .iter_mut()
            .for_each(|it| rename_value(it, renamings)),
        Value::Object(entries) => {
            let rename_entry = |(key, mut value): (String, Value)| {
                rename_value(&mut value, renamings);
                let rename_path = || key.split_inclusive(['[', ']']).map(rename_part).collect();
                (
                    renamings.get(&key).cloned().unwrap_or_else(rename_path),
                    value,
                )
            };
            *entries = std::mem::take(entries)
                .into_iter()
                .map(rename_entry)
                .collect();
        }
        _ => {}
    }
}

fn is_number(text: &str) -> bool {
    text.parse::<f64>().is_ok() && !text.contains(char::is_alphabetic)
}

/// Returns the `state` of a line, and its parameters that are not bound.
fn list_unbound_values<'a>(
    object: &'a mut Value,
    bindings: &[Binding],
) -> impl Iterator<Item = &'a mut Value> {
    let is_bound = |name: &str| bindings.iter().any(|it| it.parameters.contains(&name));
    let mut values = Vec::new();
    for (key, value) in object.as_object_mut().into_iter().flatten() {
        match (key.as_str(), value) {
            ("state", state) => values.push(state),
            ("parameters", Value::Object(parameters)) => {
                let unbound = parameters.iter_mut().filter(|(name, _)| !is_bound(name));
                values.extend(unbound.map(|(_, value)| value));
            }
            _ => {}
        }
    }
    values.into_iter()
}

/// `identifiers` has the logged number that each number of the model stands for. Elsewhere in `value`,
/// either number may be an identifier or a count, and a wrong guess can accept a faulty log.
fn refuse_ambiguous_numbers(value: &Value, identifiers: &HashMap<&str, String>) -> Result<()> {
    let text = value.to_string();
    let mut words = text.split(|it: char| !it.is_alphanumeric() && !"_-".contains(it));
    let is_renamed =
        |word: &&str| identifiers.contains_key(word) || identifiers.values().any(|it| it == word);
    match words.find(is_renamed) {
        None => Ok(()),
        Some(number) => bail!(
            "--bind renames numbers to numbers, so the {number} in {text} may be an identifier or not; \
             log the identifiers as texts such as \"id{number}\""
        ),
    }
}

impl Behaviour<'_> {
    fn rename_identifiers(&mut self, bindings: &[Binding]) -> Result<()> {
        let parse_object = |line: &Line| {
            serde_json::from_slice(&line.text)
                .ok()
                .filter(Value::is_object)
        };
        let mut objects: Vec<Option<Value>> = self.lines.par_iter().map(parse_object).collect();
        let (mut taken_values, mut numeric_identifiers) = (Vec::new(), HashMap::new());
        for Binding { parameters, values } in bindings {
            let entries = objects
                .iter_mut()
                .flatten()
                .filter_map(|it| it.get_mut("parameters")?.as_object_mut());
            let arguments = (entries.flatten())
                .filter(|(name, _)| parameters.contains(&name.as_str()))
                .flat_map(|(_, argument)| list_elements(argument))
                .filter_map(|element| Some((find_identifier(element)?, element)))
                .collect_vec();
            let is_own_value = |it: &String| is_number(it) && values.contains(it);
            if arguments
                .iter()
                .all(|(identifier, _)| is_own_value(identifier))
            {
                continue;
            }
            let mut identifiers = IndexSet::new();
            for (identifier, element) in arguments {
                let (index, _) = identifiers.insert_full(identifier.clone());
                let create_error = || {
                    anyhow!(
                        "--bind {}: the log has more than the model's {index} values, such as {identifier:?}; raise the constant",
                        parameters.join(",")
                    )
                };
                *element = values.get(index).ok_or_else(create_error)?.as_str().into();
            }
            for (identifier, value) in identifiers.into_iter().zip(values) {
                taken_values.push(value);
                // A number is common enough to name different things, so it is renamed only as a bound parameter.
                if !is_number(&identifier) {
                    ensure!(
                        !self.renamings.contains_key(&identifier),
                        "two options --bind rename the identifier {identifier:?}"
                    );
                    self.renamings.insert(identifier, value.clone());
                } else if is_number(value) {
                    numeric_identifiers.insert(value.as_str(), identifier);
                }
            }
        }
        if !numeric_identifiers.is_empty() {
            for object in objects.iter_mut().flatten() {
                list_unbound_values(object, bindings)
                    .try_for_each(|it| refuse_ambiguous_numbers(it, &numeric_identifiers))?;
            }
        }
        // A logged text that spells a value which an identifier has taken names something else.
        let mut renamings = self.renamings.clone();
        for value in taken_values {
            renamings
                .entry(value.clone())
                .or_insert_with(|| format!("{value} (as logged)"));
        }
        self.lines
            .par_iter_mut()
            .zip(objects)
            .for_each(|(line, object)| {
                let Some(mut object) = object else {
                    return;
                };
                list_unbound_values(&mut object, bindings)
                    .for_each(|it| rename_value(it, &renamings));
                line.text = format!("{object}\n").into_bytes().into();
            });
        Ok(())
    }

    pub fn list_streams(&self) -> Streams<'_> {
        let mut streams = IndexMap::<_, IndexMap<usize, Vec<_>>>::new();
        for line in &self.lines {
            let files = streams
                .entry(line.clock.as_ref().ok_or(line.file))
                .or_default();
            files.entry(line.file).or_default().push(TimedLine {
                number: line.number,
                time: line.time,
                text: &line.text,
            });
        }
        // The rotated files of one clock may be named in any order.
        let join_files = |files: IndexMap<usize, Vec<_>>| {
            files
                .into_values()
                .sorted_by_key(|it: &Vec<TimedLine>| it[0].time)
                .concat()
        };
        streams.into_values().map(join_files).collect()
    }
}
