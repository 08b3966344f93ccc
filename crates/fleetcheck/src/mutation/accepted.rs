//! The TOML file of accepted survivors, which maps the id of each to the user's reason.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result};

use super::MutationReport;
use crate::exit::CommandError;
use crate::files::{read_text_file, write_file};

const HEADER: &str = "# Mutants that may survive `fleetcheck mutate`, each with the reason.\n";

pub struct AcceptedFile<'a> {
    path: &'a Path,
    text: String,
    reasons: BTreeMap<String, String>,
}

impl<'a> AcceptedFile<'a> {
    /// With `may_create`, a missing file accepts nothing.
    pub fn load(path: &'a Path, may_create: bool) -> Result<Self> {
        let text = match may_create && !path.exists() {
            true => HEADER.to_owned(),
            false => read_text_file(path)?,
        };
        let create_error = || {
            CommandError::Invalid(format!(
                "{} must have lines of the form \"ID\" = \"REASON\"",
                path.display()
            ))
        };
        let reasons = toml::from_str(&text).with_context(create_error)?;
        Ok(Self {
            path,
            text,
            reasons,
        })
    }

    /// Appends the entries of `report` that need it. Earlier lines and their comments stay.
    pub fn accept_all(&mut self, report: &MutationReport) -> Result<()> {
        let entries = report.iter_entries().filter(|it| it.needs_acceptance());
        let new_ids = entries.filter(|it| !self.reasons.contains_key(&it.id));
        let added = BTreeMap::from_iter(new_ids.map(|it| (it.id.clone(), String::new())));
        self.text = format!("{}\n{}", self.text.trim_end(), toml::to_string(&added)?);
        self.reasons.extend(added);
        write_file(self.path, &self.text)
    }

    /// Marks the accepted entries of `report`. An id is stale only if `is_selected` accepts it.
    pub fn mark_report(&self, report: &mut MutationReport, is_selected: impl Fn(&str) -> bool) {
        let mut unused = self.reasons.clone();
        for entry in report.mutants.iter_mut().chain(&mut report.premises) {
            entry.is_accepted = entry.needs_acceptance() && unused.remove(&entry.id).is_some();
        }
        report.stale_ids = unused.into_keys().filter(|id| is_selected(id)).collect();
    }
}
