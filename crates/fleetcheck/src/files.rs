//! The files that the user names.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use fleetcheck_cluster::text::decode_text;
use itertools::Itertools;

use crate::exit::CommandError;
use crate::file_replacement::replace_file;
use crate::kept_files::refuse_kept_file;

const MAX_INPUT_BYTES: u64 = 256 << 20;
/// A check can write a schedule that exceeds `MAX_INPUT_BYTES`.
const MAX_SCHEDULE_BYTES: u64 = 4 << 30;
/// [`decode_text`] holds this many copies of a text.
const DECODED_COPY_COUNT: u64 = 3;

/// Reads a file that the user named. See [`decode_text`].
pub fn read_text_file(path: &Path) -> Result<String> {
    Ok(decode_text(&read_file_bytes(path)?))
}

/// As [`read_text_file`], with a higher limit unless `path` is a stream, which may be endless. Returns
/// `None` if that needs more than `memory_limit` bytes.
pub fn read_schedule_file(path: &Path, memory_limit: u64) -> Result<Option<String>> {
    let max_bytes = match path.is_file() {
        true => MAX_SCHEDULE_BYTES,
        false => MAX_INPUT_BYTES,
    };
    let fitting_bytes = memory_limit / DECODED_COPY_COUNT;
    let is_oversized = path.metadata().is_ok_and(|it| it.len() > max_bytes);
    match read_limited_bytes(path, max_bytes.min(fitting_bytes))? {
        None if is_oversized || max_bytes <= fitting_bytes => {
            Err(create_size_error(path, max_bytes))
        }
        bytes => Ok(bytes.map(|it| decode_text(&it))),
    }
}

/// Reads a file that the user named, without decoding it.
pub fn read_file_bytes(path: &Path) -> Result<Vec<u8>> {
    read_limited_bytes(path, MAX_INPUT_BYTES)?
        .ok_or_else(|| create_size_error(path, MAX_INPUT_BYTES))
}

/// Returns `None` if `path` has more than `max_bytes`.
fn read_limited_bytes(path: &Path, max_bytes: u64) -> Result<Option<Vec<u8>>> {
    let read_bytes = || {
        let (file, mut bytes) = (File::open(path)?, Vec::new());
        let fits = file.metadata()?.len() <= max_bytes
            && file.take(max_bytes + 1).read_to_end(&mut bytes)? as u64 <= max_bytes;
        anyhow::Ok(fits.then_some(bytes))
    };
    read_bytes().with_context(|| create_read_error(path))
}

fn create_size_error(path: &Path, max_bytes: u64) -> anyhow::Error {
    anyhow!("it exceeds the limit of {} MiB", max_bytes >> 20).context(create_read_error(path))
}

fn create_read_error(path: &Path) -> CommandError {
    CommandError::Invalid(format!("cannot read {}", path.display()))
}

/// Writes `content` to `path` and creates missing parent directories. See [`replace_file`].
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
        .and_then(|()| replace_file(path, write))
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
    let input_paths = inputs.iter().unique().flat_map(|it| expand_lossy_path(it));
    let inputs = HashSet::<_>::from_iter(input_paths.filter_map(|path| identify_file(&path)));
    let mut earlier_outputs = HashSet::new();
    // A device or a pipe has no content to lose, and opening it may block.
    let is_special = |path: &Path| path.exists() && !path.is_file() && !path.is_dir();
    let outputs = outputs.filter(|path| !is_special(path)).collect_vec();
    // A path such as `missing/../model.m` leads to its file only once its directories exist, and the
    // directory of one output may have the path of another.
    for path in &outputs {
        (refuse_kept_file(path).and_then(|()| Ok(create_parent_directory(path)?)))
            .with_context(|| create_write_error(path))?;
    }
    for path in outputs {
        let mut validate = || {
            let identity = probe_output(path)?;
            ensure!(
                !inputs.contains(&identity),
                "it is an input of this command"
            );
            ensure!(
                earlier_outputs.insert(identity),
                "another option names the same file"
            );
            Ok(())
        };
        validate().with_context(|| create_write_error(path))?;
    }
    Ok(())
}

/// Is equal for all paths of one file, including hard links.
#[derive(PartialEq, Eq, Hash)]
enum FileIdentity {
    Existing { device: u64, inode: u64 },
    Missing { canonical_path: PathBuf },
}

fn identify_file(path: &Path) -> Option<FileIdentity> {
    let metadata = path.metadata().ok()?;
    let (device, inode) = (metadata.dev(), metadata.ino());
    Some(FileIdentity::Existing { device, inode })
}

/// Lists the paths that are displayed as `path`. Runs hold paths as text, in which U+FFFD replaces
/// the bytes that are not UTF-8.
pub fn expand_lossy_path(path: &Path) -> Vec<PathBuf> {
    let append_component = |parents: Vec<PathBuf>, component: &std::ffi::OsStr| {
        let text = component.to_string_lossy();
        if !text.contains(char::REPLACEMENT_CHARACTER) {
            return parents.iter().map(|it| it.join(component)).collect();
        }
        let entries = parents
            .iter()
            .flat_map(|it| it.read_dir())
            .flatten()
            .flatten();
        let matches = entries.filter(|entry| entry.file_name().to_string_lossy() == text);
        matches.map(|entry| entry.path()).collect()
    };
    path.iter().fold(vec![PathBuf::from(".")], append_component)
}

/// Opens `path` for writing without truncating it.
fn probe_output(path: &Path) -> Result<FileIdentity> {
    let is_new = !path.exists();
    File::options().append(true).create(true).open(path)?;
    let canonical_path = path.canonicalize()?;
    // A link whose target was missing resolves only now.
    let refusal = refuse_kept_file(path);
    if is_new {
        fs::remove_file(&canonical_path)?;
    }
    refusal?;
    Ok(identify_file(path).unwrap_or(FileIdentity::Missing { canonical_path }))
}

fn create_parent_directory(path: &Path) -> std::io::Result<()> {
    path.parent().map_or(Ok(()), fs::create_dir_all)
}

pub fn create_write_error(path: &Path) -> CommandError {
    CommandError::Invalid(format!("cannot write {}", path.display()))
}
