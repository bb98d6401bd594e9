//! Takes a file for `disk import --move`, and checks that nobody else can still reach it. Everything here blocks.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::AtFlags;
use tidewater_ownership::CopyId;

use super::{ImportError, RawFile};
use crate::drives::taken::hold;

/// Makes `file` the image in the empty `directory` of `copy`. Returns false if that would need a copy.
pub(crate) fn take_as_image(
    file: &RawFile,
    directory: &Path,
    copy: CopyId,
) -> Result<bool, ImportError> {
    match take(file, directory, copy, true) {
        Err(ImportError::Io(error)) if error.kind() == io::ErrorKind::CrossesDevices => Ok(false),
        taken => taken.map(|()| true),
    }
}

/// Takes the name from a `file` that has been copied into the `directory` of `copy`. `taken::keep` removes the file.
pub(crate) fn set_aside(file: &RawFile, directory: &Path, copy: CopyId) -> Result<(), ImportError> {
    match take(file, directory, copy, false) {
        Err(_) if file.file.is_deleted() => file.file.expect_unwritten(),
        taken => taken,
    }
}

fn take(file: &RawFile, directory: &Path, copy: CopyId, is_image: bool) -> Result<(), ImportError> {
    let (parent, held) = hold(&file.path, directory, copy, is_image)?;

    // A descriptor or a link outlives a rename, so only now is it certain that none can be added.
    let opened = file.file.opened().file().metadata()?;
    let found = rustix::fs::statat(&parent, &held, AtFlags::SYMLINK_NOFOLLOW);
    if found.map_err(io::Error::from)?.st_ino != opened.ino() {
        return Err(ImportError::Changed);
    }
    file.expect_one_link()?;
    if is_image {
        file.expect_no_reader()?;
    }
    file.file.expect_unwritten()
}
