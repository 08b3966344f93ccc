//! Names for declarations that stay valid when a model is edited.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::TypedModel;
use crate::interpreter::{Declaration, Instantiation};
use crate::typed::{RulesetParameter, Span};

/// Identifies an instance of a start state, rule or property.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Reference {
    pub name: String,
    /// Index among the declarations with this name.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub occurrence: usize,
    /// A checksum of the source text, if the name is shared or generated. It finds the declaration
    /// again after others were inserted before it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checksum: Option<String>,
    /// Ruleset parameter values. A parameter that shadows another has `'` appended to its name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub parameters: BTreeMap<String, String>,
}

fn is_zero(value: &usize) -> bool {
    *value == 0
}

/// The declarations of one kind, each as a reference without parameters.
pub(crate) struct Catalog<'m> {
    pub model: &'m TypedModel,
    pub kind: &'static str,
    entries: Vec<Entry>,
}

struct Entry {
    name: String,
    occurrence: usize,
    checksum: String,
    is_generated: bool,
    is_shared: bool,
}

pub(crate) struct Catalogs<'m> {
    pub start_states: Catalog<'m>,
    pub rules: Catalog<'m>,
    pub invariants: Catalog<'m>,
    pub liveness: Catalog<'m>,
    pub covers: Catalog<'m>,
}

impl<'m> Catalogs<'m> {
    pub fn new(model: &'m TypedModel) -> Self {
        fn list_headers<T: Declaration>(declarations: &[T]) -> Vec<(&str, Span)> {
            let headers = declarations.iter().map(T::get_header);
            headers
                .map(|header| (header.name.as_str(), header.span))
                .collect()
        }

        let covers: Vec<_> = model
            .covers
            .iter()
            .map(|cover| (cover.name.as_str(), cover.span))
            .collect();
        Self {
            start_states: Catalog::new(model, "start state", &list_headers(&model.start_states)),
            rules: Catalog::new(model, "rule", &list_headers(&model.rules)),
            invariants: Catalog::new(model, "invariant", &list_headers(&model.invariants)),
            liveness: Catalog::new(model, "liveness property", &list_headers(&model.liveness)),
            covers: Catalog::new(model, "cover", &covers),
        }
    }
}

impl<'m> Catalog<'m> {
    fn new(model: &'m TypedModel, kind: &'static str, declarations: &[(&str, Span)]) -> Self {
        let mut name_counts = BTreeMap::<&str, usize>::new();
        let mut entries = Vec::new();
        for &(name, span) in declarations {
            let text = model.get_text(span);
            let name_count = name_counts.entry(name).or_default();
            let compact_text: String = text.split_whitespace().collect();
            entries.push(Entry {
                name: name.to_owned(),
                occurrence: *name_count,
                checksum: format!("{:08x}", crc32fast::hash(compact_text.as_bytes())),
                is_generated: name.ends_with(&format!(" {}", entries.len() + 1))
                    && !text.contains(name),
                is_shared: false,
            });
            *name_count += 1;
        }
        for entry in &mut entries {
            entry.is_shared = name_counts[entry.name.as_str()] > 1;
        }
        Self {
            model,
            kind,
            entries,
        }
    }

    pub fn create_reference(
        &self,
        declaration: usize,
        parameters: Vec<(String, String)>,
    ) -> Reference {
        let entry = &self.entries[declaration];
        let (names, values): (Vec<_>, Vec<_>) = parameters.into_iter().unzip();
        Reference {
            name: entry.name.clone(),
            occurrence: entry.occurrence,
            checksum: (entry.is_generated || entry.is_shared).then(|| entry.checksum.clone()),
            parameters: create_parameter_keys(names)
                .into_iter()
                .zip(values)
                .collect(),
        }
    }

    /// Returns the index of the declaration. Equal text takes precedence over an equal position.
    pub fn find_declaration(&self, reference: &Reference) -> Result<usize, String> {
        let rank_entry = |entry: &Entry| {
            let has_same_text = reference.checksum.as_ref() == Some(&entry.checksum);
            let has_same_name =
                entry.name == reference.name && entry.occurrence == reference.occurrence;
            (has_same_text, has_same_name)
        };
        let ranks = self.entries.iter().map(rank_entry).enumerate().rev();
        match ranks.max_by_key(|(_, rank)| *rank) {
            Some((index, rank)) if rank != (false, false) => Ok(index),
            _ => Err(format!(
                "the model has no {} {:?}",
                self.kind, reference.name
            )),
        }
    }

    /// Resolves `reference` among `declarations`, the list that this catalog describes. The error
    /// says what the model lacks.
    pub fn find_instance<T: Declaration>(
        &self,
        declarations: &'m [T],
        reference: &Reference,
    ) -> Result<Instantiation<'m, T>, String> {
        let index = self.find_declaration(reference)?;
        let declaration = &declarations[index];
        let parameters = &declaration.get_header().parameters;
        let names = parameters
            .iter()
            .map(|parameter| self.model.variables[parameter.variable].name.clone());
        let keys = create_parameter_keys(names.collect());
        let subject = || format!("{} {:?}", self.kind, reference.name);
        if let Some(key) = reference.parameters.keys().find(|key| !keys.contains(key)) {
            return Err(format!("{} has no parameter {key:?}", subject()));
        }
        let find_argument = |(parameter, key): (&RulesetParameter, &String)| {
            let Some(text) = reference.parameters.get(key) else {
                return Err(format!(
                    "the schedule has no value for parameter {key:?} of {}",
                    subject()
                ));
            };
            self.parse_argument(parameter, text)
                .ok_or_else(|| format!("parameter {key:?} of {} has no value {text:?}", subject()))
        };
        let arguments = parameters
            .iter()
            .zip(&keys)
            .map(find_argument)
            .collect::<Result<_, _>>()?;
        Ok(Instantiation {
            declaration,
            index,
            arguments,
        })
    }

    fn parse_argument(&self, parameter: &RulesetParameter, text: &str) -> Option<i64> {
        let type_id = self.model.variables[parameter.variable].type_id;
        let values = std::iter::successors(Some(parameter.first), |value| {
            value.checked_add(parameter.step)
        });
        values
            .take(parameter.count as usize)
            .find(|&value| self.model.types.format_value(type_id, value) == text)
    }
}

/// Makes parameter names distinct.
fn create_parameter_keys(mut names: Vec<String>) -> Vec<String> {
    for index in 1..names.len() {
        while names[..index].contains(&names[index]) {
            names[index].push('\'');
        }
    }
    names
}
