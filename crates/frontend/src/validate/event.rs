//! One line of a log, resolved in a model.

use itertools::Itertools;
use rustc_hash::FxHashMap;

use super::keys::Line;
use super::lines::ParsedLine;
use super::pattern::{Expectation, MatchOptions, split_name};
use super::tape::{Kind, Pattern, Tape};
use crate::catalog::{Catalog, Catalogs};
use crate::{Firing, Interpreter, Notation, Outline, Selector, Value, format_path};

const PARTIAL_OBJECT_ADVICE: &str = r#"if the object is partial on purpose, add "...": "..." to it, or give --allow partial-object"#;

pub(crate) struct Event<'a> {
    /// Whether all `actions` are start states, with which a new behaviour begins.
    pub is_start: bool,
    has_rule_name: bool,
    actions: Vec<Action<'a>>,
    /// The line names no step, so the state may have stayed as it was.
    pub may_stutter: bool,
    pub fields: Vec<Field<'a>>,
    match_options: MatchOptions,
}

/// The value after the step, at `path` within `variable`.
pub(crate) struct Field<'a> {
    pub variable: usize,
    pub path: &'a str,
    /// Its key is the variable's name and `path`.
    pub(super) pattern: Pattern<'a>,
}

impl PartialEq for Field<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.pattern == other.pattern
    }
}

/// A declaration whose instances may explain an event.
struct Action<'a> {
    is_start: bool,
    declaration: usize,
    /// As [`Interpreter::fire_declaration`] takes it.
    selection: Vec<Option<usize>>,
    /// The logged parameters, by position.
    parameters: Vec<(usize, Pattern<'a>)>,
}

/// The names that a log may use.
pub(crate) struct Names<'m> {
    outline: &'m Outline,
    catalogs: Catalogs<'m>,
    enclosing_actions: Catalog<'m>,
    variables: FxHashMap<&'m str, usize>,
    /// The start states and the rules that have a name.
    declarations: FxHashMap<&'m str, [Vec<usize>; 2]>,
    pub all_rules: Vec<usize>,
    match_options: MatchOptions,
}

impl<'m> Names<'m> {
    /// Messages call the origin of the lines `source_name`.
    pub fn new(
        interpreter: &'m impl Interpreter,
        allows_partial_objects: bool,
        source_name: &'static str,
    ) -> Self {
        let outline = interpreter.get_outline();
        let mut declarations = FxHashMap::<_, [Vec<usize>; 2]>::default();
        let actions = outline.rules.iter().chain(&outline.enclosing_actions);
        for (kind, list) in [outline.start_states.iter().collect_vec(), actions.collect()]
            .iter()
            .enumerate()
        {
            for (index, declaration) in list.iter().enumerate() {
                for name in std::iter::once(&*declaration.name).chain(declaration.alias) {
                    declarations.entry(name).or_default()[kind].push(index);
                }
            }
        }
        Self {
            outline,
            catalogs: Catalogs::new(outline),
            enclosing_actions: Catalog::new("action", &outline.enclosing_actions, outline.notation),
            variables: outline
                .variables
                .iter()
                .map(String::as_str)
                .zip(0..)
                .collect(),
            declarations,
            all_rules: (0..outline.rules.len()).collect(),
            match_options: MatchOptions {
                notation: outline.notation,
                allows_partial_objects,
                source_name,
            },
        }
    }

    /// Returns the indexes of the start states and of the rules that have `name`.
    pub fn find_declarations(&self, name: &str) -> Result<(&[usize], &[usize]), String> {
        let [start_states, rules] = self.declarations.get(name).ok_or_else(|| {
            format!(
                "the model has no rule {name:?}{}",
                suggest_name(name, self.declarations.keys())
            )
        })?;
        Ok((start_states, rules))
    }

    /// Refuses a key that resembles one which `line` lacks, and that has a value for that one.
    fn check_similar_keys(&self, line: &Line) -> Result<(), String> {
        for (key, name, tape) in &line.similar_keys {
            let value = tape.get_root();
            let is_variable = |it: Pattern| self.variables.contains_key(split_name(it.get_key()).0);
            let is_misspelled = match (*name, value.get_kind()) {
                ("rule", Kind::Text(rule)) => {
                    line.rule.is_none() && self.find_declarations(rule).is_ok()
                }
                ("parameters", Kind::Object { .. }) => line.parameters.is_none(),
                ("state", Kind::Object { .. }) => {
                    line.state.is_none() && value.list_children().any(is_variable)
                }
                _ => false,
            };
            if is_misspelled {
                return Err(format!(
                    "the key {key:?} has no meaning; did you mean {name:?}?"
                ));
            }
        }
        Ok(())
    }

    pub(super) fn resolve_parsed_line<'a>(
        &'a self,
        line: &'a ParsedLine<'a>,
    ) -> Result<Option<Event<'a>>, String> {
        match line {
            ParsedLine::Object(line) => self.resolve_line(line),
            ParsedLine::Malformed(message) => Err(message.clone()),
            ParsedLine::Blank | ParsedLine::Truncated => Ok(None),
        }
    }

    /// Returns `None` for a line that says nothing about the model.
    fn resolve_line<'a>(&'a self, line: &'a Line<'a>) -> Result<Option<Event<'a>>, String> {
        self.check_similar_keys(line)?;
        let (parameters, state) = (
            get_entries("parameters", &line.parameters)?,
            get_entries("state", &line.state)?,
        );
        let rule = line.rule.as_ref().map(Tape::get_root);
        let has_parameters = parameters.clone().next().is_some();
        let (start_states, rules) = match rule.map(|rule| (rule, rule.get_kind())) {
            Some((_, Kind::Text(name))) => self.find_declarations(name)?,
            Some((rule, _)) => return Err(format!("\"rule\" is {rule}, expected a string")),
            None if !has_parameters && state.clone().next().is_none() => return Ok(None),
            None => (&[][..], &self.all_rules[..]),
        };
        let actions = (start_states.iter().map(|&it| (true, it)))
            .chain(rules.iter().map(|&it| (false, it)))
            .filter_map(|(is_start, declaration)| {
                self.resolve_action(is_start, declaration, parameters.clone())
            })
            .collect_vec();
        if actions.is_empty() && has_parameters {
            let keys = parameters.map(Pattern::get_key).format(", ");
            let subject = rule.map_or("no rule has".to_owned(), |name| {
                format!("rule {name} does not have")
            });
            return Err(format!("{subject} the parameters {keys:?}"));
        }
        Ok(Some(Event {
            is_start: rules.is_empty() && rule.is_some(),
            has_rule_name: rule.is_some(),
            actions,
            may_stutter: rule.is_none() && !has_parameters,
            fields: self.resolve_fields(state)?,
            match_options: self.match_options,
        }))
    }

    /// Calls `visit` with the event of the object `line`.
    pub fn resolve_json<T>(
        &self,
        line: &serde_json::Value,
        visit: impl FnOnce(&Event) -> T,
    ) -> Result<T, String> {
        let text = line.to_string();
        let line: Line = serde_json::from_str(&text).map_err(|error| error.to_string())?;
        Ok(visit(&self.resolve_line(&line)?.unwrap_or(Event {
            is_start: false,
            has_rule_name: false,
            actions: Vec::new(),
            may_stutter: true,
            fields: Vec::new(),
            match_options: self.match_options,
        })))
    }

    fn resolve_fields<'a>(
        &'a self,
        patterns: impl Iterator<Item = Pattern<'a>> + Clone,
    ) -> Result<Vec<Field<'a>>, String> {
        let mut fields = Vec::<Field>::with_capacity(patterns.clone().count());
        for pattern in patterns {
            let (name, path) = split_name(pattern.get_key());
            let previous = fields.last().map(|field| field.variable);
            let variable = (previous.filter(|&it| self.outline.variables[it] == name))
                .or_else(|| self.variables.get(name).copied())
                .ok_or_else(|| {
                    let suggestion = suggest_name(name, self.variables.keys());
                    format!("the model has no variable {name:?}{suggestion}")
                })?;
            fields.push(Field {
                variable,
                path,
                pattern,
            });
        }
        Ok(fields)
    }

    /// Returns `None` if the declaration lacks one of `parameters`.
    fn resolve_action<'a>(
        &self,
        is_start: bool,
        declaration: usize,
        parameters: impl Iterator<Item = Pattern<'a>>,
    ) -> Option<Action<'a>> {
        let (catalog, index) = match declaration.checked_sub(self.outline.rules.len()) {
            Some(index) if !is_start => (&self.enclosing_actions, index),
            _ => (
                self.catalogs.get_step_catalog(usize::from(!is_start)),
                declaration,
            ),
        };
        let keys = catalog.get_parameter_keys(index);
        let mut action = Action {
            is_start,
            declaration,
            selection: vec![None; keys.len()],
            parameters: Vec::new(),
        };
        for pattern in parameters {
            let position = keys.iter().position(|key| key == pattern.get_key())?;
            let domain = catalog.declarations[index].parameters[position]
                .domain
                .iter()
                .flatten();
            let indexes =
                domain.positions(|value| pattern.matches_value(value, self.match_options));
            action.selection[position] = indexes.exactly_one().ok();
            action.parameters.push((position, pattern));
        }
        Some(action)
    }
}

/// Lists the members of the object that a line has under `key`.
fn get_entries<'a>(
    key: &str,
    tape: &'a Option<Tape<'a>>,
) -> Result<impl Iterator<Item = Pattern<'a>> + Clone + use<'a>, String> {
    match tape.as_ref().map(Tape::get_root) {
        Some(pattern) if !matches!(pattern.get_kind(), Kind::Object { .. }) => {
            Err(format!("{key:?} is {pattern}, expected an object"))
        }
        object => Ok(object.into_iter().flat_map(Pattern::list_children)),
    }
}

fn suggest_name<'a>(name: &str, candidates: impl Iterator<Item = &'a &'a str>) -> String {
    let distances = candidates.map(|candidate| (strsim::levenshtein(name, candidate), candidate));
    let closest = distances
        .min()
        .filter(|(distance, _)| distance * 3 <= name.chars().count());
    closest.map_or_else(String::new, |(_, candidate)| {
        format!("; did you mean {candidate:?}?")
    })
}

impl<'a> Event<'a> {
    /// Calls `visit` with the declaration and each firing from `source` that the event selects.
    pub fn visit_firings<I: Interpreter>(
        &self,
        interpreter: &I,
        source: Option<&I::State>,
        mut visit: impl FnMut(usize, Firing<I::State>),
    ) {
        for action in self
            .actions
            .iter()
            .filter(|it| it.is_start == source.is_none())
        {
            let has_arguments = |arguments: &[Value]| {
                action.parameters.iter().all(|&(position, pattern)| {
                    (arguments.get(position))
                        .is_none_or(|argument| pattern.matches_value(argument, self.match_options))
                })
            };
            for firing in interpreter.fire_instances(
                action.declaration,
                &action.selection,
                &has_arguments,
                &|index| {
                    (action.parameters.iter())
                        .find_map(|&(position, it)| (position == index).then(|| it.convert_value()))
                },
                self.has_rule_name,
                source,
            ) {
                visit(action.declaration, firing);
            }
        }
    }

    /// Returns the index for [`Outline::get_action`] of the rule that the line names.
    pub fn find_named_rule(&self) -> Option<usize> {
        let action = self
            .actions
            .iter()
            .find(|it| self.has_rule_name && !it.is_start);
        Some(action?.declaration)
    }

    /// Whether the event gives all of `variable_count` variables without a path.
    pub fn is_snapshot(&self, variable_count: usize) -> bool {
        let variables = self
            .fields
            .iter()
            .filter(|it| it.path.is_empty())
            .map(|it| it.variable);
        variables.unique().count() == variable_count
    }

    pub fn has_start_state(&self) -> bool {
        self.actions.iter().any(|action| action.is_start)
    }

    /// Counts the variables of which the event gives at least a part.
    pub fn count_variables(&self) -> usize {
        self.group_fields()
            .map(|fields| fields[0].variable)
            .unique()
            .count()
    }

    /// Whether `state` has the logged fields, given that `previous_state` has those of `previous`.
    /// Consecutive lines with whole states differ in few variables, so the others are not read.
    pub fn fits_after<I: Interpreter>(
        &self,
        interpreter: &I,
        state: &I::State,
        (previous, previous_state): (&Self, &I::State),
    ) -> bool {
        let mut previous_groups = previous.group_fields();
        self.group_fields().all(|fields| {
            let previous_fields = previous_groups.next();
            let is_repeated =
                interpreter.has_equal_variable(state, previous_state, fields[0].variable)
                    && previous_fields == Some(fields);
            is_repeated || compare_fields(interpreter, state, fields, self.match_options).is_none()
        })
    }

    /// Returns the index of the first logged field that `state` contradicts, and how.
    pub fn find_difference<I: Interpreter>(
        &self,
        interpreter: &I,
        state: &I::State,
    ) -> Option<(usize, String)> {
        let mut end = 0;
        self.group_fields().find_map(|fields| {
            end += fields.len();
            let (index, difference) =
                compare_fields(interpreter, state, fields, self.match_options)?;
            Some((end - fields.len() + index, difference))
        })
    }

    /// Describes a logged component that no state has. Only in Murphi do all states have one shape.
    pub fn find_unknown_component(&self, interpreter: &impl Interpreter) -> Option<String> {
        let outline =
            Some(interpreter.get_outline()).filter(|it| it.notation == Notation::Murphi)?;
        let state = (0..outline.start_states.len())
            .flat_map(|index| interpreter.fire_declaration(index, &[], None))
            .find_map(|firing| firing.get_successor().cloned())?;
        self.fields.iter().find_map(|field| {
            let value = interpreter.read_variable(&state, field.variable);
            let name = (field.pattern).find_missing_component(field.path, &value, outline)?;
            let variable = &outline.variables[field.variable];
            Some(format!(
                "the variable {variable:?} has no component {name:?}"
            ))
        })
    }

    /// Describes a logged parameter that has no value in an instance which otherwise explains the event
    /// from `source`.
    pub fn find_incomparable_parameter<I: Interpreter>(
        &self,
        interpreter: &I,
        source: &I::State,
    ) -> Option<String> {
        let outline = interpreter.get_outline();
        (self.actions.iter().filter(|it| !it.is_start)).find_map(|action| {
            let rule = outline.get_action(action.declaration);
            let lacks_value = |arguments: &[Value], position: usize| {
                let mut texts = rule.parameters[position].argument_texts.iter();
                matches!(arguments.get(position), Some(Value::String(text)) if texts.any(|it| **it == **text))
            };
            let find_position = |arguments: &[Value]| {
                let mut mismatches = action.parameters.iter().filter(|&&(position, pattern)| {
                    (arguments.get(position)).is_some_and(|it| !pattern.matches_value(it, self.match_options))
                });
                let &(position, _) = mismatches.clone().next()?;
                mismatches.all(|it| lacks_value(arguments, it.0)).then_some(position)
            };
            let firings = interpreter.fire_instances(
                action.declaration,
                &action.selection,
                &|arguments| find_position(arguments).is_some(),
                &|_| None,
                self.has_rule_name,
                Some(source),
            );
            let firing = firings.iter().find(|firing| {
                (firing.get_successor()).is_some_and(|it| self.find_difference(interpreter, it).is_none())
            })?;
            Some(format!(
                "the parameter {:?} of {:?} has no value before the step, because its argument is primed, \
                 an operator or a large set; log the state instead",
                rule.parameters[find_position(&firing.arguments)?].name,
                rule.name
            ))
        })
    }

    /// Lists the runs of fields that belong to one variable.
    fn group_fields(&self) -> impl Iterator<Item = &[Field<'a>]> {
        (self.fields).chunk_by(|left, right| left.variable == right.variable)
    }
}

/// As [`Event::find_difference`], for `fields` of one variable.
fn compare_fields<I: Interpreter>(
    interpreter: &I,
    state: &I::State,
    fields: &[Field],
    options: MatchOptions,
) -> Option<(usize, String)> {
    let (outline, variable) = (interpreter.get_outline(), fields.first()?.variable);
    let value = &interpreter.read_variable(state, variable);
    (fields.iter().enumerate()).find_map(|(index, &Field { path, pattern, .. })| {
        let mismatch = pattern.compare_at(path, value, options).err()?;
        let root = Selector::Field(outline.variables[variable][..].into());
        let selectors =
            (mismatch.parents.iter().rev()).map(|(value, index)| value.get_selector(*index));
        let field = format_path(
            &std::iter::once(root).chain(selectors).collect_vec(),
            outline.notation,
        );
        let (actual, source_name) = (mismatch.actual.format_text(outline.notation), options.source_name);
        Some((
            index,
            match mismatch.expected {
                Expectation::Pattern(expected) => {
                    format!("{field} is {actual} in the model, but {expected} in {source_name}")
                }
                Expectation::Absence => {
                    format!("{field} is {actual} in the model, but missing in {source_name}; {PARTIAL_OBJECT_ADVICE}")
                }
                Expectation::Component(name) => {
                    format!("{field} has no component {name:?} in the model")
                }
            },
        ))
    })
}
