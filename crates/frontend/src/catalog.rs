//! Names for declarations that stay valid when a model is edited.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::OnceLock;

use crate::{Declaration, Notation, Outline, Reference, Value};

/// The declarations of one kind.
pub(crate) struct Catalog<'m> {
    pub kind: &'static str,
    pub declarations: &'m [Declaration],
    notation: Notation,
    entries: Vec<Entry>,
    indexes_by_name: HashMap<&'m str, Vec<usize>>,
    first_index_by_checksum: HashMap<String, usize>,
}

struct Entry {
    occurrence: usize,
    checksum: String,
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
            .all(|(argument, text)| argument.format_text(self.notation) == *text)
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
    fn new(kind: &'static str, declarations: &'m [Declaration], notation: Notation) -> Self {
        let mut indexes_by_name = HashMap::<&str, Vec<usize>>::new();
        let mut entries = Vec::new();
        for declaration in declarations {
            let Declaration { name, text, .. } = declaration;
            let namesakes = indexes_by_name.entry(name).or_default();
            let compact_text: String = text.split_whitespace().collect();
            entries.push(Entry {
                occurrence: namesakes.len(),
                checksum: format!("{:08x}", crc32fast::hash(compact_text.as_bytes())),
                is_anonymous: name.ends_with(&format!(" {}", entries.len() + 1))
                    && !text.contains(name),
                parameter_keys: create_parameter_keys(declaration),
                domains: OnceLock::new(),
            });
            namesakes.push(entries.len() - 1);
        }
        for (entry, declaration) in entries.iter_mut().zip(declarations) {
            entry.is_anonymous |= indexes_by_name[declaration.name.as_str()].len() > 1;
        }
        Self {
            kind,
            declarations,
            notation,
            indexes_by_name,
            first_index_by_checksum: (entries.iter().enumerate().rev())
                .map(|(index, entry)| (entry.checksum.clone(), index))
                .collect(),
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
            parameters: entry.parameter_keys.iter().cloned().zip(texts).collect(),
            choice: BTreeMap::new(),
        }
    }

    /// Returns the index of the declaration. Equal text takes precedence over an equal position.
    pub fn find_declaration(&self, reference: &Reference) -> Result<usize, String> {
        let namesakes = self.indexes_by_name.get(reference.name.as_str());
        let by_name = namesakes.and_then(|indexes| indexes.get(reference.occurrence));
        let checksum = reference.checksum.as_ref();
        let index = (by_name.filter(|&&index| checksum == Some(&self.entries[index].checksum)))
            .or_else(|| self.first_index_by_checksum.get(checksum?))
            .or(by_name);
        (index.copied())
            .ok_or_else(|| format!("the model has no {} {:?}", self.kind, reference.name))
    }

    /// Returns why one of `references` may have selected the wrong declaration: it was found by
    /// its position alone, and another declaration that no reference accounts for could be meant.
    pub fn find_ambiguity(&self, references: &[Reference]) -> Option<String> {
        let checksums: HashSet<_> =
            (references.iter().flat_map(|reference| &reference.checksum)).collect();
        let unmatched: Vec<usize> = (0..self.entries.len())
            .filter(|&index| !checksums.contains(&self.entries[index].checksum))
            .filter(|&index| self.entries[index].is_anonymous)
            .collect();
        references.iter().find_map(|reference| {
            let index = self.find_declaration(reference).ok()?;
            let entry = &self.entries[index];
            let is_alternative = |&&other: &&usize| {
                other != index
                    && self.entries[other].parameter_keys == entry.parameter_keys
                    && (reference.checksum.is_some()
                        || self.declarations[other].name == reference.name)
            };
            if (reference.checksum.as_ref())
                .map_or(!entry.is_anonymous, |checksum| *checksum == entry.checksum)
            {
                return None;
            }
            let other = *unmatched.iter().find(is_alternative)?;
            let [line, other_line] =
                [index, other].map(|index| self.declarations[index].location.line);
            Some(format!(
                "{} {:?} may be the one on line {line} or on line {other_line}; give them distinct \
                 names, and write the schedule again",
                self.kind, reference.name
            ))
        })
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
