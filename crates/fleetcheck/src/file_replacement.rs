//! Replaces a file as a whole, so that a failed write leaves its previous content.

use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, BufWriter, ErrorKind, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

/// The limit of the kernel.
const MAX_LINK_COUNT: usize = 40;

/// Gives `path` the content that `write` produces. Symbolic links and permissions remain.
pub fn replace_file(
    path: &Path,
    write: impl FnOnce(&mut dyn Write) -> io::Result<()>,
) -> io::Result<()> {
    let write_content = |file: &File| {
        let mut writer = BufWriter::new(file);
        write(&mut writer).and_then(|()| writer.flush())
    };
    let Some(target) = find_replaceable_target(path) else {
        return write_content(&open_stream(path)?);
    };
    let mut builder = tempfile::Builder::new();
    builder.prefix(".fleetcheck-");
    builder.permissions(Permissions::from_mode(0o666));
    let temporary = match builder.tempfile_in(target.with_file_name(".")) {
        Err(error) if is_entry_immutable(&error) => return write_content(&File::create(path)?),
        temporary => temporary?,
    };
    let (file, previous) = (temporary.as_file(), target.metadata().ok());
    if let Some(previous) = &previous {
        // Only root may change the owner, and some file systems have no permissions.
        _ = fchown(file, Some(previous.uid()), Some(previous.gid()));
        _ = file.set_permissions(previous.permissions());
    }
    write_content(file)?;
    if previous.is_some() {
        file.sync_all()?;
    }
    match temporary.persist(&target) {
        Ok(_) => Ok(()),
        Err(failure) if is_entry_immutable(&failure.error) => {
            io::copy(&mut failure.file.reopen()?, &mut File::create(path)?).map(drop)
        }
        Err(failure) => Err(failure.error),
    }
}

/// Opens a device, a pipe or a file descriptor, whose file may hold other output. Standard output and
/// standard error keep their offset, so that later writes to them follow.
fn open_stream(path: &Path) -> io::Result<File> {
    let get_identity =
        |metadata: io::Result<Metadata>| metadata.ok().map(|it| (it.dev(), it.ino()));
    let identity = get_identity(path.metadata());
    let streams = [io::stdout().as_fd(), io::stderr().as_fd()].map(|it| it.try_clone_to_owned());
    (streams.into_iter().flatten().map(File::from))
        .find(|stream| identity.is_some() && get_identity(stream.metadata()) == identity)
        .map_or_else(|| File::options().append(true).create(true).open(path), Ok)
}

/// Removes the regular file that `path` leads to or, if its directory forbids that, its content.
pub fn discard_file(path: &Path) -> io::Result<()> {
    match find_replaceable_target(path).map_or(Ok(()), fs::remove_file) {
        Err(error) if is_entry_immutable(&error) => File::create(path).map(drop),
        outcome => outcome,
    }
}

/// Follows symbolic links, also to a missing file. Returns `None` for a device, a pipe, or a file
/// descriptor such as `/dev/stdout`.
fn find_replaceable_target(path: &Path) -> Option<PathBuf> {
    let mut target = path.to_owned();
    for _ in 0..MAX_LINK_COUNT {
        let directory = target.with_file_name(".").canonicalize().ok()?;
        if directory.starts_with("/proc") || directory.starts_with("/dev/fd") {
            return None;
        }
        match target.read_link() {
            Ok(link) => target = directory.join(link),
            Err(_) => return (target.is_file() || !target.exists()).then_some(target),
        }
    }
    None
}

/// Whether `error` forbids a change of a directory entry whose file may still be writable, as in a
/// read-only directory or at a mount point.
fn is_entry_immutable(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem | ErrorKind::ResourceBusy
    )
}
