//! The exact inputs of a saved run, as files.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use fleetcheck_job::RunSpec;

use crate::exit::CommandError;
use crate::files::write_file;

const REQUEST_FILE_NAME: &str = "request.json";

/// Writes the model, its configuration and its modules to `directory`, and everything else that determines the run to
/// [`REQUEST_FILE_NAME`]. It replaces no file that has other content.
pub fn write_sources(spec: &RunSpec, directory: &Path) -> Result<()> {
    // The names are another user's text, so only their last components count.
    let create_path = |name: &str| {
        let create_error =
            || CommandError::Invalid(format!("the run has the invalid file name {name:?}"));
        anyhow::Ok(directory.join(Path::new(name).file_name().with_context(create_error)?))
    };
    let model_path = create_path(&spec.file_name)?;
    let request = serde_json::to_string_pretty(&spec.replace_adjustments(Default::default()))?;
    let mut files = Vec::from_iter(
        spec.config
            .iter()
            .map(|it| (model_path.with_extension("cfg"), &it.text)),
    );
    files.extend([
        (model_path, &spec.model_text),
        (directory.join(REQUEST_FILE_NAME), &request),
    ]);
    for module in &spec.modules {
        files.push((create_path(&module.name)?, &module.text));
    }
    for (path, text) in &files {
        let message = format!(
            "{} exists, with other content; name an empty directory",
            path.display()
        );
        ensure!(
            std::fs::read(path)
                .ok()
                .is_none_or(|it| it == text.as_bytes()),
            CommandError::Invalid(message)
        );
    }
    files
        .iter()
        .try_for_each(|(path, text)| write_file(path, text))
}
