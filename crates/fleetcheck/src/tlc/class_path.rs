//! Turns a Java class path into directories with modules.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use fleetcheck_job::tla::is_standard_module;
use sha2::{Digest, Sha256};

use crate::arguments::LogArguments;

/// The directories of an archive in which TLC searches for modules.
const MODULE_DIRECTORIES: [&str; 2] = ["", "tla2sany/StandardModules"];
const MAX_MODULE_BYTES: u64 = 16 << 20;

/// As in Java, `DIRECTORY/*` stands for the archives in a directory, and a missing entry is ignored.
pub fn list_libraries(class_path: &[PathBuf], log: &LogArguments) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for path in class_path {
        match path.parent().filter(|_| path.ends_with("*")) {
            Some(directory) => {
                let entries = Path::new(".")
                    .join(directory)
                    .read_dir()
                    .into_iter()
                    .flatten()
                    .flatten();
                let archives = entries
                    .map(|it| it.path())
                    .filter(|it| it.extension().is_some_and(|it| it == "jar"));
                paths.extend(itertools::sorted(archives));
            }
            None => paths.extend(path.exists().then(|| path.clone())),
        }
    }
    let convert_path = |path: PathBuf| match path.is_dir() {
        true => Ok(path),
        false => extract_modules(&path, &log.get_data_directory()?.join("archives"))
            .with_context(|| format!("cannot extract the modules of {}", path.display())),
    };
    paths.into_iter().map(convert_path).collect()
}

/// Returns a directory within `parent` that has the modules of the archive, apart from the standard ones, and
/// a link to it, so that its Java operators are found. The name of the directory is the same in every run.
fn extract_modules(archive_path: &Path, parent: &Path) -> Result<PathBuf> {
    let (archive_path, metadata) = (archive_path.canonicalize()?, archive_path.metadata()?);
    let identity = format!(
        "{archive_path:?} {} {:?}",
        metadata.len(),
        metadata.modified()?
    );
    let directory = parent.join(hex::encode(&Sha256::digest(identity)[..8]));
    if directory.is_dir() {
        return Ok(directory);
    }
    fs::create_dir_all(parent)?;
    let temporary = tempfile::tempdir_in(parent)?;
    std::os::unix::fs::symlink(&archive_path, temporary.path().join("archive.jar"))?;
    // A script may leave an empty file in place of the archive of the TLA+ tools.
    if let Ok(mut archive) = zip::ZipArchive::new(File::open(&archive_path)?) {
        for name in Vec::from_iter(archive.file_names().flatten().map(String::from)) {
            let (entry_directory, file_name) = name.rsplit_once('/').unwrap_or(("", &name));
            let is_module = file_name
                .strip_suffix(".tla")
                .is_some_and(|it| !is_standard_module(it));
            if is_module && MODULE_DIRECTORIES.contains(&entry_directory) {
                let mut content = std::io::Read::take(archive.by_name(&name)?, MAX_MODULE_BYTES);
                let mut file = File::create(temporary.path().join(file_name))?;
                std::io::copy(&mut content, &mut file)?;
                file.sync_all()?;
            }
        }
    }
    match fs::rename(temporary.path(), &directory) {
        // Another process may have extracted it meanwhile.
        Err(error) if !directory.is_dir() => Err(error.into()),
        _ => Ok(directory),
    }
}
