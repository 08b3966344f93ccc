//! The defects of `defects.toml`, and the model files that have them.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

const WORKSPACE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/..");
/// Prefix of a `path` that is relative to the workloads instead of the workspace.
const WORKLOADS_PREFIX: &str = "workloads:";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Catalog {
    models: BTreeMap<String, Model>,
    pub defects: Vec<Defect>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Model {
    path: String,
    /// Replaces the configuration of a TLA+ specification.
    config: Option<String>,
    /// `NAME=VALUE` overrides of a Murphi model.
    #[serde(default)]
    constants: Vec<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Defect {
    pub name: String,
    model: String,
    pub is_held_out: bool,
    /// Each replaces all occurrences of its first text by its second.
    #[serde(default)]
    edits: Vec<(String, String)>,
}

/// A model file with a defect.
pub struct DefectiveModel<'a> {
    pub path: PathBuf,
    pub constants: &'a [String],
}

impl DefectiveModel<'_> {
    pub fn is_tla(&self) -> bool {
        self.path.extension() == Some(OsStr::new("tla"))
    }
}

impl Catalog {
    pub fn load() -> Result<Self> {
        Ok(toml::from_str(include_str!("../../../defects.toml"))?)
    }

    /// Writes the model of `defect`, with the files beside it, to `output_directory`.
    pub fn write_model(
        &self,
        defect: &Defect,
        workloads: Option<&Path>,
        output_directory: &Path,
    ) -> Result<DefectiveModel<'_>> {
        let model = (self.models.get(&defect.model)).context("the model is not declared")?;
        let source = match model.path.strip_prefix(WORKLOADS_PREFIX) {
            Some(path) => workloads
                .context("the model needs --workloads DIR")?
                .join(path),
            None => Path::new(WORKSPACE_DIRECTORY).join(&model.path),
        };
        let mut text = fs::read_to_string(&source)
            .with_context(|| format!("cannot read {}", source.display()))?;
        for (old, new) in &defect.edits {
            ensure!(text.contains(old), "{} lacks the text `{old}`", model.path);
            text = text.replace(old, new);
        }
        for entry in source
            .parent()
            .context("the path has no directory")?
            .read_dir()?
        {
            let entry = entry?;
            if entry.file_type()?.is_file() {
                fs::write(
                    output_directory.join(entry.file_name()),
                    fs::read(entry.path())?,
                )?;
            }
        }
        let path = output_directory.join(source.file_name().context("the path has no file name")?);
        fs::write(&path, text)?;
        if let Some(config) = &model.config {
            fs::write(path.with_extension("cfg"), config)?;
        }
        Ok(DefectiveModel {
            path,
            constants: &model.constants,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn edits_apply_and_workload_defects_ask_for_the_workloads() {
        let catalog = Catalog::load().unwrap();
        for defect in &catalog.defects {
            let directory = tempfile::tempdir().unwrap();
            let result = catalog.write_model(defect, None, directory.path());
            if catalog.models[&defect.model]
                .path
                .starts_with(WORKLOADS_PREFIX)
            {
                assert!(result.err().unwrap().to_string().contains("--workloads"));
            } else {
                let text = fs::read_to_string(result.unwrap().path).unwrap();
                assert!(text.contains(&defect.edits[0].1), "{}", defect.name);
            }
        }
    }
}
