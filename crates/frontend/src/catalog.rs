//! Names for declarations that stay valid when a model is edited.

use std::collections::{HashMap, HashSet};
use std::sync::OnceLock;

use itertools::Itertools;

use crate::{Declaration, Notation, Outline, Reference, Value};

/// The declarations of one kind.
pub(crate) struct Catalog<'m> {
    pub kind: &'static str,
    pub declarations: &'m [Declaration],
    notation: Notation,
    entries: Vec<Entry>,
    indexes_by_name: HashMap<&'m str, Vec<usize>>,
    indexes_by_checksum: HashMap<String, Vec<usize>>,
}

struct Entry {
    occurrence: usize,
    /// Of the text and the context.
    checksum: String,
    /// Of the text alone, as in schedules that were written without contexts.
    text_checksum: String,
    /// The name is generated or shared, so it does not identify the declaration.
    is_anonymous: bool,
    parameter_keys: Vec<String>,
    /// Per parameter with a domain, the index of each value by its text.
    domains: OnceLock<Vec<Option<HashMap<String, usize>>>>,
}

pub(crate) struct Catalogs<'m> {
    pub start_states: Catalog<'m>,
    pub rules: Catalog<'m>,
    pub invariants: Catalog<'m>,
    pub liveness: Catalog<'m>,
    pub covers: Catalog<'m>,
}

/// A [`Reference`], resolved in a model.
pub(crate) struct Selection<'r> {
    pub declaration: usize,
    /// Per parameter, the index of its value in its domain, if it has one.
    pub indexes: Vec<Option<usize>>,
    texts: Vec<&'r str>,
    notation: Notation,
}

impl Selection<'_> {
    /// Whether `arguments`, which may be a prefix, are those of the reference.
    pub fn matches_arguments(&self, arguments: &[Value]) -> bool {
        (arguments.iter().zip(&self.texts))
            .all(|(argument, text)| argument.has_text(text, self.notation))
    }
}

impl<'m> Catalogs<'m> {
    pub fn new(outline: &'m Outline) -> Self {
        let create = |kind, declarations| Catalog::new(kind, declarations, outline.notation);
        Self {
            start_states: create("start state", &outline.start_states),
            rules: create("rule", &outline.rules),
            invariants: create("invariant", &outline.invariants),
            liveness: create("liveness property", &outline.liveness),
            covers: create("cover", &outline.covers),
        }
    }

    /// Returns the catalog of step `index` of a path.
    pub fn get_step_catalog(&self, index: usize) -> &Catalog<'m> {
        if index == 0 {
            &self.start_states
        } else {
            &self.rules
        }
    }
}

impl<'m> Catalog<'m> {
    pub fn new(kind: &'static str, declarations: &'m [Declaration], notation: Notation) -> Self {
        let mut indexes_by_name = HashMap::<&str, Vec<usize>>::new();
        let mut entries = Vec::new();
        for declaration in declarations {
            let Declaration { name, text, .. } = declaration;
            let namesakes = indexes_by_name.entry(name).or_default();
            entries.push(Entry {
                occurrence: namesakes.len(),
                checksum: compute_checksum(&format!("{text}{}", declaration.context)),
                text_checksum: compute_checksum(text),
                is_anonymous: declaration.has_generated_name,
                parameter_keys: create_parameter_keys(declaration),
                domains: OnceLock::new(),
            });
            namesakes.push(entries.len() - 1);
        }
        for (entry, declaration) in entries.iter_mut().zip(declarations) {
            entry.is_anonymous |= indexes_by_name[declaration.name.as_str()].len() > 1;
        }
        for (index, declaration) in declarations.iter().enumerate() {
            if let Some(alias) = declaration.alias {
                indexes_by_name.entry(alias).or_insert(vec![index]);
            }
        }
        Self {
            kind,
            declarations,
            notation,
            indexes_by_name,
            indexes_by_checksum: (entries.iter().enumerate())
                .flat_map(|(index, it)| {
                    [&it.checksum, &it.text_checksum].map(|key| (key.clone(), index))
                })
                .dedup()
                .into_group_map(),
            entries,
        }
    }

    pub fn get_parameter_keys(&self, declaration: usize) -> &[String] {
        &self.entries[declaration].parameter_keys
    }

    /// `texts` holds the values of the parameters.
    pub fn create_reference(
        &self,
        declaration: usize,
        texts: impl IntoIterator<Item = String>,
    ) -> Reference {
        let entry = &self.entries[declaration];
        Reference {
            name: self.declarations[declaration].name.clone(),
            occurrence: entry.occurrence,
            checksum: entry.is_anonymous.then(|| entry.checksum.clone()),
            nested_checksum: self.compute_nested_checksum(declaration),
            parameters: entry.parameter_keys.iter().cloned().zip(texts).collect(),
            ..Reference::default()
        }
    }

    /// Returns [`Reference::nested_checksum`].
    pub fn compute_nested_checksum(&self, declaration: usize) -> Option<String> {
        let nested_rules = &self.declarations[declaration].nested_rules;
        let names = nested_rules.iter().map(|&it| &self.declarations[it].name);
        (!nested_rules.is_empty()).then(|| compute_checksum(&names.sorted().join(",")))
    }

    /// Lists the declarations that have the checksum of `reference`.
    fn list_checksum_matches(&self, reference: &Reference) -> &[usize] {
        let checksum = reference.checksum.as_ref();
        (checksum.and_then(|it| self.indexes_by_checksum.get(it))).map_or(&[], Vec::as_slice)
    }

    /// Returns the index of the declaration. Equal text takes precedence over an equal position.
    pub fn find_declaration(&self, reference: &Reference) -> Result<usize, String> {
        let namesakes = self.indexes_by_name.get(reference.name.as_str());
        let by_name = namesakes.and_then(|indexes| indexes.get(reference.occurrence));
        let by_checksum = self.list_checksum_matches(reference);
        let has_other_parameters = |index: usize| {
            let keys = self.entries[index].parameter_keys.iter();
            !keys.sorted().eq(reference.parameters.keys())
        };
        let index = (by_checksum.iter())
            .min_by_key(|&index| (has_other_parameters(*index), Some(index) != by_name))
            .or(by_name);
        (index.copied())
            .ok_or_else(|| format!("the model has no {} {:?}", self.kind, reference.name))
    }

    /// Whether `reference` has the unique name, or the text and the context, of declaration `index`.
    fn is_identified_by(&self, index: usize, reference: &Reference) -> bool {
        let entry = &self.entries[index];
        (reference.checksum.as_ref()).map_or(!entry.is_anonymous, |it| *it == entry.checksum)
    }

    /// Returns why one of `references` may have selected the wrong declaration: it does not identify
    /// one, and another declaration that no reference identifies could be meant.
    pub fn find_ambiguity(&self, references: &[Reference]) -> Option<String> {
        let selections = (references.iter())
            .unique_by(|it| (&it.name, it.occurrence, &it.checksum))
            .filter_map(|reference| Some((self.find_declaration(reference).ok()?, reference)))
            .collect_vec();
        let identified: HashSet<usize> = (selections.iter())
            .filter_map(|&(index, it)| self.is_identified_by(index, it).then_some(index))
            .collect();
        selections.iter().find_map(|&(index, reference)| {
            let entry = &self.entries[index];
            let by_checksum = self.list_checksum_matches(reference);
            let is_identified = self.is_identified_by(index, reference);
            let may_be_meant = |other: usize| match &reference.checksum {
                _ if by_checksum.contains(&other) => true,
                _ if is_identified || identified.contains(&other) => false,
                None => {
                    self.declarations[other].name == reference.name
                        || [index, other]
                            .iter()
                            .all(|&it| self.declarations[it].has_generated_name)
                }
                // The text matches, but its copy in another context may have been edited.
                Some(_) if !by_checksum.is_empty() => {
                    let context = &self.declarations[other].context;
                    !context.is_empty() && *context != self.declarations[index].context
                }
                Some(_) => true,
            };
            let other = (0..self.entries.len()).find(|&other| {
                other != index
                    && self.entries[other].parameter_keys == entry.parameter_keys
                    && may_be_meant(other)
            });
            // Another declaration may have taken the position of a renamed or removed one.
            let has_lost_namesake = reference.checksum.is_some()
                && !entry.is_anonymous
                && (!is_identified || self.notation == Notation::Tla);
            let is_displaced = has_lost_namesake || !is_identified && identified.contains(&index);
            (other.is_some() || is_displaced)
                .then(|| self.describe_ambiguity(reference, index, other))
        })
    }

    /// As [`Self::find_ambiguity`], for the property that a schedule claims. An edited property without
    /// a name of its own cannot be told from one that has taken the position of a removed one.
    pub fn find_claim_ambiguity(&self, reference: &Reference) -> Option<String> {
        let index = self.find_declaration(reference).ok()?;
        self.find_ambiguity(std::slice::from_ref(reference))
            .or_else(|| {
                (reference.checksum.is_some() && self.list_checksum_matches(reference).is_empty())
                    .then(|| self.describe_ambiguity(reference, index, None))
            })
    }

    fn describe_ambiguity(
        &self,
        reference: &Reference,
        index: usize,
        other: Option<usize>,
    ) -> String {
        let get_line = |index: usize| self.declarations[index].location.line;
        let alternative = match other.map(get_line) {
            Some(line) if line == get_line(index) => "another instance of it".to_owned(),
            Some(line) => format!("on line {line}"),
            None => "one that was renamed or removed".to_owned(),
        };
        format!(
            "{} {:?} may be the one on line {} or {alternative}; give them distinct names, and write \
             the schedule again",
            self.kind,
            reference.name,
            get_line(index)
        )
    }

    /// The error says what the model lacks. If `is_partial`, trailing parameters may be missing.
    pub fn resolve_reference<'r>(
        &self,
        reference: &'r Reference,
        is_partial: bool,
    ) -> Result<Selection<'r>, String> {
        let declaration = self.find_declaration(reference)?;
        let keys = self.get_parameter_keys(declaration);
        let subject = || format!("{} {:?}", self.kind, reference.name);
        if let Some(key) = reference.parameters.keys().find(|key| !keys.contains(key)) {
            return Err(format!("{} has no parameter {key:?}", subject()));
        }
        let (mut indexes, mut texts) = (Vec::new(), Vec::new());
        for (key, domain) in keys.iter().zip(self.get_domains(declaration)) {
            let Some(text) = reference.parameters.get(key) else {
                if is_partial && domain.is_none() {
                    break;
                }
                let subject = subject();
                return Err(format!(
                    "the schedule has no value for parameter {key:?} of {subject}"
                ));
            };
            let index = domain.as_ref().map(|domain| {
                let describe =
                    || format!("parameter {key:?} of {} has no value {text:?}", subject());
                domain.get(text).copied().ok_or_else(describe)
            });
            indexes.push(index.transpose()?);
            texts.push(text.as_str());
        }
        Ok(Selection {
            declaration,
            indexes,
            texts,
            notation: self.notation,
        })
    }

    fn get_domains(&self, declaration: usize) -> &[Option<HashMap<String, usize>>] {
        let index_domain = |domain: &Vec<Value>| {
            let texts = domain.iter().map(|value| value.format_text(self.notation));
            texts.zip(0..).collect()
        };
        self.entries[declaration].domains.get_or_init(|| {
            (self.declarations[declaration].parameters.iter())
                .map(|parameter| parameter.domain.as_ref().map(index_domain))
                .collect()
        })
    }
}

/// Returns the CRC-32 of `text` without white space.
fn compute_checksum(text: &str) -> String {
    let compact_text: String = text.split_whitespace().collect();
    format!("{:08x}", crc32fast::hash(compact_text.as_bytes()))
}

/// Makes the parameter names of `declaration` distinct.
fn create_parameter_keys(declaration: &Declaration) -> Vec<String> {
    let mut keys: Vec<String> = Vec::new();
    for parameter in &declaration.parameters {
        let mut key = parameter.name.clone();
        while keys.contains(&key) {
            key.push('\'');
        }
        keys.push(key);
    }
    keys
}
