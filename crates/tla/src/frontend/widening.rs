//! Widens the set of a quantifier that acts as a guard, as `ready` does in `\E u \in ready : Commit(u)`.
//!
//! The wider set has the elements that the set has at other times of random walks.

use std::collections::HashMap;

use fleetcheck_model::CancellationToken;
use indexmap::IndexSet;
use itertools::Itertools;

use super::walks::take_walks;
use crate::interpreter::RecordedSets;
use crate::limits::grow_stack;
use crate::{Interpreter, Span, Specification, Value};

const WALK_COUNT: usize = 24;
const WALK_LENGTH: usize = 64;
/// The most elements that a mutant adds to a set. It evaluates the action for each, in every state.
const MAX_ADDED_COUNT: usize = 256;
const INSTANCE_NAME: &str = "MutantTLCExt";

pub(super) struct SetWidener<'a> {
    specification: &'a Specification,
    samples: RecordedSets,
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
        take_walks(
            &interpreter,
            specification,
            [WALK_COUNT, WALK_LENGTH],
            &mut |_, _| true,
        );
        Self {
            specification,
            samples: interpreter.take_recorded_sets(),
        }
    }

    /// Returns an expression for the elements to add to the set at `span`, or `None` if that set never changes.
    pub fn format_added_set(&self, span: Span) -> Option<String> {
        let sets = self.samples.get(&span).filter(|it| it.len() > 1)?;
        let elements = sets.iter().flat_map(|it| it.iter()).unique();
        // The kinds of element take turns, so that a frequent message does not displace a rare one.
        let mut counts = HashMap::<String, usize>::new();
        let ranked = elements.map(|element| {
            let kind = element
                .to_string()
                .replace(|it: char| it.is_ascii_digit(), "");
            (
                *counts.entry(kind).and_modify(|it| *it += 1).or_default(),
                element,
            )
        });
        let mut added = IndexSet::new();
        for (_, element) in ranked.sorted_by_key(|it| it.0) {
            if added.len() < MAX_ADDED_COUNT {
                self.add_orbit(element.clone(), &mut added);
            }
        }
        Some(format!(
            "(LET {INSTANCE_NAME} == INSTANCE TLCExt IN {{{}}})",
            added.iter().map(format_value).join(", ")
        ))
    }

    /// Adds `element` with its images under the `SYMMETRY`, so that the mutant keeps that.
    fn add_orbit(&self, element: Value, set: &mut IndexSet<Value>) {
        let mut index = set.len();
        set.insert(element);
        while let Some(element) = set.get_index(index).cloned() {
            for generator in &self.specification.symmetry {
                set.insert(element.rename_model_values(&|name| {
                    match generator.apply_function(&Value::Model(name.clone())) {
                        Some(Value::Model(image)) => image.clone(),
                        _ => name,
                    }
                }));
            }
            index += 1;
        }
    }
}

/// Uses no name of the module, and no operator of a standard module but the sign of an integer.
fn format_value(value: &Value) -> String {
    let format_values = |values: &[Value]| values.iter().map(format_value).collect_vec();
    grow_stack(|| match value {
        Value::Model(name) => format!("{INSTANCE_NAME}!TLCModelValue({:?})", name.as_str()),
        Value::Bool(_) | Value::Int(0..) | Value::String(_) => value.to_string(),
        Value::Int(number) => format!("(0 - {})", number.unsigned_abs()),
        Value::Set(items) => format!("{{{}}}", format_values(items).join(", ")),
        Value::Tuple(items) => format!("<<{}>>", format_values(items).join(", ")),
        Value::Function(function) => {
            let items = format_values(&function.values);
            if let Some(names) = function.get_field_names() {
                let mut fields =
                    (names.iter().zip(items)).map(|(name, item)| format!("{name} |-> {item}"));
                return format!("[{}]", fields.join(", "));
            }
            let keys = format_values(&function.keys);
            // The name of a nested function's key must differ from this one.
            let name = format!("mutant_key_{}", keys.concat().len() + items.concat().len());
            let mut arms =
                (keys.iter().zip(items)).map(|(key, item)| format!("{name} = {key} -> {item}"));
            format!(
                r"[{name} \in {{{}}} |-> CASE {}]",
                keys.join(", "),
                arms.join(" [] ")
            )
        }
    })
}
