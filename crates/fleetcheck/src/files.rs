//! The files that the user names.

use std::fs::{self, File};
use std::io::{BufWriter, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use fleetcheck_cluster::text::decode_text;
use same_file::is_same_file;

use crate::exit::CommandError;
use crate::kept_files::refuse_kept_file;

const MAX_INPUT_BYTES: u64 = 256 << 20;

/// Reads a file that the user named. See [`decode_text`].
pub fn read_text_file(path: &Path) -> Result<String> {
    let read_bytes = || {
        let mut bytes = Vec::new();
        let length = File::open(path)?
            .take(MAX_INPUT_BYTES + 1)
            .read_to_end(&mut bytes)?;
        ensure!(
            length as u64 <= MAX_INPUT_BYTES,
            "it exceeds the limit of {} MiB",
            MAX_INPUT_BYTES >> 20
        );
        Ok(bytes)
    };
    let bytes = read_bytes()
        .with_context(|| CommandError::Invalid(format!("cannot read {}", path.display())))?;
    Ok(decode_text(&bytes))
}

/// Writes `content` to `path` and creates missing parent directories.
pub fn write_file(path: &Path, content: &str) -> Result<()> {
    stream_file(path, |writer| writer.write_all(content.as_bytes()))
}

/// As [`write_file`], for the content that `write` produces.
pub fn stream_file(
    path: &Path,
    write: impl FnOnce(&mut dyn Write) -> std::io::Result<()>,
) -> Result<()> {
    refuse_kept_file(path).with_context(|| create_write_error(path))?;
    create_parent_directory(path)
        .and_then(|()| File::create(path).map(BufWriter::new))
        .and_then(|mut writer| write(&mut writer).and_then(|()| writer.flush()))
        .with_context(|| create_write_error(path))
}

/// Removes `path` if it is a regular file.
pub fn remove_output(path: &Path) -> Result<()> {
    if path.is_file() {
        fs::remove_file(path).with_context(|| create_write_error(path))?;
    }
    Ok(())
}

/// Refuses `outputs` that cannot be written, or that would overwrite each other or one of
/// `inputs`. Commands call it before they start a run. It changes no file.
pub fn validate_outputs<'a>(
    outputs: impl Iterator<Item = &'a Path>,
    inputs: &[&Path],
) -> Result<()> {
    let mut earlier_outputs = Vec::new();
    // A device or a pipe has no content to lose, and opening it may block.
    let is_special = |path: &Path| path.exists() && !path.is_file() && !path.is_dir();
    for path in outputs.filter(|path| !is_special(path)) {
        let mut validate = || {
            let resolved = probe_output(path, inputs)?;
            ensure!(
                !earlier_outputs.contains(&resolved),
                "another option names the same file"
            );
            earlier_outputs.push(resolved);
            Ok(())
        };
        validate().with_context(|| create_write_error(path))?;
    }
    Ok(())
}

/// Opens `path` for writing without truncating it, and returns its canonical form. Fails if it is
/// one of `inputs`.
fn probe_output(path: &Path, inputs: &[&Path]) -> Result<PathBuf> {
    refuse_kept_file(path)?;
    let is_new = !path.exists();
    create_parent_directory(path)?;
    File::options().append(true).create(true).open(path)?;
    let resolved = path.canonicalize()?;
    // A link whose target was missing resolves only now.
    let refusal = refuse_kept_file(path);
    let is_input = (inputs.iter()).any(|input| is_same_file(path, input).unwrap_or(false));
    if is_new {
        fs::remove_file(&resolved)?;
    }
    refusal?;
    ensure!(!is_input, "it is an input of this command");
    Ok(resolved)
}

fn create_parent_directory(path: &Path) -> std::io::Result<()> {
    path.parent().map_or(Ok(()), fs::create_dir_all)
}

fn create_write_error(path: &Path) -> CommandError {
    CommandError::Invalid(format!("cannot write {}", path.display()))
}
