//! An image that an earlier version imported *in place*, and that is still its operator's file.
//!
//! No such image is made any more. Those that exist are served until their [`crate::Migration`] to an image of
//! the copy's own has ended. Meanwhile the file is locked, [`crate::sync_counter`] shows that an older one
//! was put back, and no backlog is trusted unless the file is provably as an orderly close left it. Once the
//! copy is stale the file is its operator's again, so it is neither read nor written. It is never deleted.

use std::io;
use std::path::Path;

use crate::error::VolumeError;
use crate::fingerprint::FileEvidence;
use crate::state::Identity;
use crate::storage::{Directory, File};
use crate::volume::Volume;

/// What earlier versions stored about imported files, and what an interrupted migration has left.
const LEFTOVERS: [&str; 5] = [
    "digest",
    "final-checkpoint",
    "released",
    "seed",
    crate::volume::migration::DRAFT_FILE,
];

impl Identity {
    /// Whether the image is a file that an earlier version imported in place.
    pub fn is_in_place(&self) -> bool {
        self.image.is_absolute()
    }
}

impl Volume {
    /// Whether the image is a file that has gone back to its operator, and so may hold anything.
    pub fn is_image_given_back(&self) -> bool {
        self.image.is_given_back()
    }
}

/// Removes the files that nothing reads any more.
pub(crate) fn tidy(directory: &dyn Directory) {
    for name in LEFTOVERS.map(Path::new) {
        if directory.metadata(name).is_some()
            && let Err(error) = directory.remove(name)
        {
            tracing::warn!(%error, file = %name.display(), "cannot remove a leftover file");
        }
    }
}

/// Locks an image that is in place, because other programs know its path.
pub(crate) fn lock(file: &dyn File, identity: &Identity) -> io::Result<()> {
    if !identity.is_in_place() {
        return Ok(());
    }
    file.lock_for(identity.disk).map_err(|cause| {
        let image = identity.image.clone();
        VolumeError::CannotLock { image, cause }.into()
    })
}

/// Whether `error` says that QEMU may be writing to the image.
pub(crate) fn is_open_in_qemu(error: &io::Error) -> bool {
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(VolumeError::CannotLock { cause, .. }) => is_open_in_qemu(cause),
        cause => matches!(cause, Some(VolumeError::OpenInQemu)),
    }
}

/// Whether the image is in place, and either it or the copy's directory was put back from a backup.
pub(crate) fn may_be_out_of_step(identity: &Identity, evidence: FileEvidence) -> bool {
    identity.is_in_place() && evidence == FileEvidence::Replaced
}
