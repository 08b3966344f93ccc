//! Widens the set of a quantifier that acts as a guard, as `ready` does in `\E u \in ready : Commit(u)`.
//!
//! The wider set has the elements that the set has at other times of random walks.

use std::collections::HashMap;

use fleetcheck_model::CancellationToken;
use indexmap::IndexSet;
use itertools::Itertools;
use rand::prelude::*;

use crate::interpreter::RecordedSets;
use crate::limits::grow_stack;
use crate::{Definition, Interpreter, Level, Span, Specification, State, Symbol, Value};

const WALK_COUNT: usize = 24;
const WALK_LENGTH: usize = 64;
/// The most elements that a mutant adds to a set. It evaluates the action for each, in every state.
const MAX_ADDED_COUNT: usize = 256;

pub(super) struct SetWidener<'a> {
    specification: &'a Specification,
    samples: RecordedSets,
    /// The constants that are model values or sets of them. Only these can name a model value in a module.
    constants: Vec<(&'a str, Value)>,
}

/// Returns the successor of a random action. An action with many instances is no likelier than one with few.
fn choose_successor(
    interpreter: &Interpreter,
    specification: &Specification,
    state: &State,
    random: &mut StdRng,
) -> Option<State> {
    let (next, mut steps) = (&specification.behavior.as_ref()?.next, Vec::new());
    let result = interpreter.visit_successors(next, state, &mut |label, successor| {
        let mut constraints = specification.constraints.iter();
        let is_kept = successor != *state
            && constraints.all(|it| {
                interpreter.evaluate_predicate(&it.formula, Some(&successor), None) == Ok(true)
            });
        steps.extend(is_kept.then_some((label.action, successor)));
        Ok(())
    });
    result.ok()?;
    let action = steps.iter().map(|it| it.0).unique().choose(random)?;
    Some(
        steps
            .into_iter()
            .filter(|it| it.0 == action)
            .choose(random)?
            .1,
    )
}

impl<'a> SetWidener<'a> {
    /// `spans` are those of the sets to sample. The result depends only on them and `specification`.
    pub fn new(
        specification: &'a Specification,
        spans: impl IntoIterator<Item = Span>,
        stop: &CancellationToken,
    ) -> Self {
        let interpreter =
            Interpreter::with_cancellation_token(specification, stop.clone()).record_sets(spans);
        let (random, mut states) = (&mut StdRng::seed_from_u64(0), Vec::new());
        let mut visited_count = 0;
        // A check of the model reports its errors. Here they only end a walk.
        _ = interpreter.visit_initial_states(&mut |state| {
            visited_count += 1;
            match states.get_mut(random.random_range(0..visited_count)) {
                Some(slot) if visited_count > WALK_COUNT => *slot = state,
                _ => states.extend((visited_count <= WALK_COUNT).then_some(state)),
            }
            Ok(())
        });
        for start in states.iter().cycle().take(WALK_COUNT) {
            let walk = std::iter::successors(Some(start.clone()), |state| {
                choose_successor(&interpreter, specification, state, random)
            });
            walk.take(WALK_LENGTH).for_each(drop);
        }
        let is_declared = |(id, definition): &(usize, &Definition)| {
            let is_substitution = !specification
                .get_source_text(definition.span)
                .contains("==");
            definition.parameters.is_empty()
                && definition.level == Level::Constant
                && (is_substitution || specification.constants.contains(id))
        };
        let definitions = specification.definitions.iter().enumerate();
        let constants = definitions.filter(is_declared).filter_map(|(_, it)| {
            Some((
                &*it.name,
                interpreter.evaluate(&it.body, &[], None, None).ok()?,
            ))
        });
        Self {
            specification,
            constants: constants.collect(),
            samples: interpreter.take_recorded_sets(),
        }
    }

    /// Returns an expression for the elements to add to the set at `span`, or `None` if that set never changes.
    pub fn format_added_set(&self, span: Span) -> Option<String> {
        let sets = self.samples.get(&span).filter(|it| it.len() > 1)?;
        let text = &self.specification.sources[span.file as usize].text;
        let words: IndexSet<_> = text
            .split(|it: char| !it.is_alphanumeric() && it != '_')
            .collect();
        let constants = (self.constants.iter()).sorted_by_key(|(name, value)| {
            // A set names all of its elements alike, which keeps a symmetry.
            (!words.contains(name), !matches!(value, Value::Set(_)))
        });
        let constants = constants.collect_vec();
        let elements = sets.iter().flat_map(|it| it.iter()).unique();
        let orbits = elements
            .filter_map(|it| Orbit::new(it, &constants))
            .unique();
        // The kinds of element take turns, so that a frequent message does not displace a rare one.
        let mut counts = HashMap::<String, usize>::new();
        let ranked = orbits.map(|orbit| {
            let kind = orbit.text.replace(|it: char| it.is_ascii_digit(), "");
            (
                *counts.entry(kind).and_modify(|it| *it += 1).or_default(),
                orbit,
            )
        });
        let mut added_count = 0;
        let selected = ranked
            .sorted_by_key(|it| it.0)
            .map(|it| it.1)
            .take_while(|orbit| {
                let has_space = added_count < MAX_ADDED_COUNT;
                added_count = orbit.size.saturating_add(added_count);
                has_space
            });
        Some(selected.map(|it| it.text).join(r" \cup ")).filter(|it| !it.is_empty())
    }
}

/// A value with all of its images under a renaming of model values within their constant sets.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Orbit {
    text: String,
    size: usize,
}

struct ValueWriter<'a> {
    constants: &'a [&'a (&'a str, Value)],
    /// The model values that are written as bound variables, each with the name and the size of its set.
    variables: Vec<(Symbol, &'a str, usize)>,
}

fn format_variable(index: usize) -> String {
    format!("mutant_value_{index}")
}

impl Orbit {
    /// Returns `None` if `value` has a model value that no constant has.
    fn new(value: &Value, constants: &[&(&str, Value)]) -> Option<Self> {
        let mut writer = ValueWriter {
            constants,
            variables: Vec::new(),
        };
        let (mut text, mut size) = (format!("{{{}}}", writer.format_value(value)?), 1usize);
        for (index, (_, set_name, set_size)) in writer.variables.iter().enumerate().rev() {
            let earlier = writer.variables[..index]
                .iter()
                .positions(|it| it.1 == *set_name);
            let earlier = earlier.map(format_variable).collect_vec();
            size = size.saturating_mul(set_size - earlier.len());
            text = format!(
                r"(UNION {{{text} : {} \in {set_name} \ {{{}}}}})",
                format_variable(index),
                earlier.join(", ")
            );
        }
        Some(Self { text, size })
    }
}

impl ValueWriter<'_> {
    fn format_values(&mut self, values: &[Value]) -> Option<Vec<String>> {
        values.iter().map(|it| self.format_value(it)).collect()
    }

    /// Uses no operator of a standard module but the sign of an integer.
    fn format_value(&mut self, value: &Value) -> Option<String> {
        grow_stack(|| match value {
            Value::Model(symbol) => self.format_model_value(value, symbol),
            Value::Bool(_) | Value::Int(0..) | Value::String(_) => Some(value.to_string()),
            Value::Int(number) => Some(format!("(0 - {})", number.unsigned_abs())),
            Value::Set(items) => Some(format!("{{{}}}", self.format_values(items)?.join(", "))),
            Value::Tuple(items) => Some(format!("<<{}>>", self.format_values(items)?.join(", "))),
            Value::Function(function) => {
                let items = self.format_values(&function.values)?;
                if let Some(names) = function.get_field_names() {
                    let fields = names.iter().zip(items);
                    let mut fields = fields.map(|(name, item)| format!("{name} |-> {item}"));
                    return Some(format!("[{}]", fields.join(", ")));
                }
                let keys = self.format_values(&function.keys)?;
                // The name of a nested function's key must differ from this one.
                let name = format!("mutant_key_{}", keys.concat().len() + items.concat().len());
                let mut arms =
                    (keys.iter().zip(items)).map(|(key, item)| format!("{name} = {key} -> {item}"));
                Some(format!(
                    r"[{name} \in {{{}}} |-> CASE {}]",
                    keys.join(", "),
                    arms.join(" [] ")
                ))
            }
        })
    }

    fn format_model_value(&mut self, value: &Value, symbol: &Symbol) -> Option<String> {
        if let Some(index) = self.variables.iter().position(|it| it.0 == *symbol) {
            return Some(format_variable(index));
        }
        let is_model_value = |it: &Value| matches!(it, Value::Model(_));
        self.constants
            .iter()
            .find_map(|(name, constant)| match constant {
                Value::Set(elements)
                    if elements.contains(value) && elements.iter().all(is_model_value) =>
                {
                    self.variables.push((symbol.clone(), name, elements.len()));
                    Some(format_variable(self.variables.len() - 1))
                }
                _ => (constant == value).then(|| name.to_string()),
            })
    }
}
