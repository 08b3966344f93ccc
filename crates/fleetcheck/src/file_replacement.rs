//! Replaces a file as a whole, so that a failed write leaves its previous content.

use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, BufWriter, ErrorKind, Seek, SeekFrom, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use rustix::fs::{OFlags, fcntl_getfl};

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

/// Opens a device, a pipe or a file descriptor, whose file may hold other output. A descriptor
/// shares its offset, so that later writes to it follow.
fn open_stream(path: &Path) -> io::Result<File> {
    let get_identity =
        |metadata: io::Result<Metadata>| metadata.ok().map(|it| (it.dev(), it.ino()));
    let identity = get_identity(path.metadata());
    let streams = [io::stdout().as_fd(), io::stderr().as_fd()].map(|it| it.try_clone_to_owned());
    let is_target = |file: &File| identity.is_some() && get_identity(file.metadata()) == identity;
    if let Some(stream) = streams
        .into_iter()
        .flatten()
        .map(File::from)
        .find(is_target)
    {
        return Ok(stream);
    }
    match duplicate_descriptor(path).filter(|file| path.is_file() && is_target(file)) {
        Some(mut file) => file.seek(SeekFrom::End(0)).map(|_| file),
        None => File::options().append(true).create(true).open(path),
    }
}

/// Duplicates the descriptor with the number that `path` leads to, if it is open for writing.
#[allow(unsafe_code)]
fn duplicate_descriptor(path: &Path) -> Option<File> {
    let target = follow_links(path).filter(|target| is_descriptor_path(target))?;
    let number: u16 = target.file_name()?.to_str()?.parse().ok()?;
    // SAFETY: The number is not negative, and is only duplicated. That fails if it is closed, and the
    // caller tests which file it has got.
    let descriptor = unsafe { BorrowedFd::borrow_raw(number.into()) }
        .try_clone_to_owned()
        .ok()?;
    let is_writable = (fcntl_getfl(&descriptor).ok()?).intersects(OFlags::WRONLY | OFlags::RDWR);
    is_writable.then(|| descriptor.into())
}

/// Removes the regular file that `path` leads to or, if its directory forbids that, its content.
pub fn discard_file(path: &Path) -> io::Result<()> {
    match find_replaceable_target(path).map_or(Ok(()), fs::remove_file) {
        Err(error) if is_entry_immutable(&error) => File::create(path).map(drop),
        outcome => outcome,
    }
}

/// Returns `None` for a device, a pipe, or a file descriptor such as `/dev/stdout`.
fn find_replaceable_target(path: &Path) -> Option<PathBuf> {
    follow_links(path).filter(|it| !is_descriptor_path(it) && (it.is_file() || !it.exists()))
}

fn is_descriptor_path(path: &Path) -> bool {
    (path.with_file_name(".").canonicalize())
        .is_ok_and(|directory| directory.starts_with("/proc") || directory.starts_with("/dev/fd"))
}

/// Follows symbolic links, also to a missing file, but not beyond a file descriptor.
fn follow_links(path: &Path) -> Option<PathBuf> {
    let mut target = path.to_owned();
    for _ in 0..MAX_LINK_COUNT {
        let directory = target.with_file_name(".").canonicalize().ok()?;
        match target.read_link() {
            Ok(link) if !is_descriptor_path(&target) => target = directory.join(link),
            _ => return Some(target),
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
