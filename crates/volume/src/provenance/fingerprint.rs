//! Tells whether a copy's files are still the ones that it last knew to be current.
//!
//! A fingerprint is made of facts that the kernel sets and that no program can. It is stored among
//! the files that it describes, so a directory that is put back from a copy brings a fingerprint
//! that no longer fits.

use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::state::{IDENTITY_FILE, Identity, LOG_FILE, STATE_FILE};
use crate::storage::{Directory, FileTime, Witness, Word};

/// What a copy's files say about what happened to them since they were last known to be current.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum FileHistory {
    /// They are the same files in the same mount, and nothing else has rewritten them. Only the
    /// agent's process has ended, so they were not rolled back.
    Untouched,
    /// They seem to be the same files, but the file system may have been mounted anew. A reboot and
    /// a power loss look like this, and so does a block device that was reverted to a snapshot.
    #[default]
    Remounted,
    /// They were copied, or overwritten from outside.
    Replaced,
}

/// How the files differ from those that were last known to be current. A new copy has nothing to compare with.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct FingerprintFinding {
    pub history: FileHistory,
    /// Whether the files are the same, and something other than a write changed the state file last. That is the trace
    /// of a tool such as `rsync --inplace`, which skips the identity file because its content is the same.
    pub is_state_restored: bool,
    /// Whether the image is known to be another file. A change of its owner or its label leaves it the same.
    pub has_other_image: bool,
    /// Whether the image has been replaced, and the other files have been left alone.
    pub is_only_image_replaced: bool,
}

/// Identifies a copy's files, and the mount in which they were seen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fingerprint {
    /// `None` if the storage does not tell.
    files: Option<Files>,
    /// `None` if the same mount cannot be recognized, or would prove nothing.
    mount: Option<Mount>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Files {
    identity_inode: u64,
    /// Copying a directory over this one rewrites the identity file, which the agent never does in place.
    identity_changed: FileTime,
    /// The image may be replaced by itself.
    image_inode: u64,
    image_created: FileTime,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Mount {
    /// Each differs after any reboot or remount. See [`Directory::cache_identity`].
    identity_cache: u64,
    image_cache: u64,
    /// A Btrfs snapshot shares its origin's mount and inode numbers, but not this.
    device: (u32, u32),
}

impl Fingerprint {
    /// The fingerprint of the copy's files as they are now.
    pub(crate) fn take(directory: &dyn Directory, identity: &Identity) -> Self {
        let identity_path = Path::new(IDENTITY_FILE);
        let found = directory
            .metadata(identity_path)
            .zip(directory.metadata(&identity.image));
        let Some((identity_file, image)) = found else {
            return Self::default();
        };
        let files = Files {
            identity_inode: identity_file.inode,
            identity_changed: identity_file.changed,
            image_inode: image.inode,
            image_created: image.created,
        };
        let can_revert = identity_file.can_revert_while_mounted || image.can_revert_while_mounted;
        let caches = directory
            .cache_identity(identity_path)
            .zip(directory.cache_identity(&identity.image));
        let mount = caches
            .filter(|_| !can_revert)
            .map(|(identity_cache, image_cache)| Mount {
                identity_cache,
                image_cache,
                device: identity_file.device,
            });
        Self {
            files: Some(files),
            mount,
        }
    }

    /// The fingerprint of the same files in a mount that is gone.
    pub(crate) fn remounted(self) -> Self {
        Self {
            mount: None,
            ..self
        }
    }

    /// Whether at most the identity file's time of change is different `now`.
    pub(crate) fn has_same_files(&self, now: &Self) -> bool {
        let untimed = |files: Files| (files.identity_inode, files.image_inode, files.image_created);
        self.mount == now.mount && self.files.map(untimed) == now.files.map(untimed)
    }

    /// Compares this fingerprint with the one of `now`. Call this before the state file is opened, which erases a trace.
    pub(crate) fn compare(&self, now: &Self, directory: &dyn Directory) -> FingerprintFinding {
        let history = if self.files != now.files {
            FileHistory::Replaced
        } else if self.mount.is_some() && self.mount == now.mount {
            FileHistory::Untouched
        } else {
            FileHistory::Remounted
        };
        let [state, identity_file] =
            [STATE_FILE, IDENTITY_FILE].map(|it| directory.metadata(Path::new(it)));
        let is_state_touched = state.is_some_and(|it| !it.was_last_written);
        // A power cut can bring back the times which the state file had when it was renamed into place, just before the
        // identity file.
        let is_since_creation = state.map(|it| it.changed) > identity_file.map(|it| it.changed);
        let identity = |files: Files| (files.identity_inode, files.identity_changed);
        let image = |files: Files| (files.image_inode, files.image_created);
        FingerprintFinding {
            history,
            is_state_restored: match history {
                FileHistory::Untouched => is_state_touched,
                FileHistory::Remounted => is_state_touched && is_since_creation,
                FileHistory::Replaced => false,
            },
            has_other_image: (self.files.zip(now.files))
                .is_some_and(|(then, now)| image(then) != image(now)),
            is_only_image_replaced: history == FileHistory::Replaced
                && self.files.map(identity) == now.files.map(identity)
                && !is_state_touched,
        }
    }
}

/// Whether `witness` shows that the image and the log are the latest. An older one that was put back with its times
/// would have an earlier time.
pub(crate) fn has_latest_writes(
    directory: &dyn Directory,
    identity: &Identity,
    witness: &Witness,
) -> bool {
    let is_older = |name: &Path, word| {
        (directory.metadata(name)).is_some_and(|it| witness.knows_of_later_write(word, it.modified))
    };
    !is_older(&identity.image, Word::ImageWritten)
        && !is_older(Path::new(LOG_FILE), Word::LogWritten)
}
