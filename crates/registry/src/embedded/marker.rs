//! The marker: an empty file beside the database, whose name holds the store's latest revision.
//!
//! The marker reveals that the database was overwritten with an older copy of itself, which keeps
//! its inode and leaves no trace in its contents. There are two cases:
//!
//! - If the old files were copied over the directory, the newer marker is still there, and its
//!   revision is above the database's.
//! - If the newer marker was deleted first, the older one had to be created again. It is then a
//!   different file from the one whose identity the database has stored.
//!
//! The marker is renamed only after a commit is durable. A crash can therefore leave it behind the
//! database, but never ahead of it.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use crate::transaction::Revision;

const NAME_PREFIX: &str = "reached-";

/// The marker of one store.
#[derive(Debug)]
pub(super) struct Marker {
    directory: PathBuf,
    revision: Revision,
}

impl Marker {
    /// Finds the marker with the highest revision, and deletes any others. If there is none, this
    /// makes one. The caller must sync the directory before it stores the marker's identity.
    pub(super) fn open(directory: &Path) -> io::Result<Self> {
        let mut found = Vec::new();
        for entry in fs::read_dir(directory)? {
            found.extend(entry?.file_name().to_str().and_then(revision_in));
        }
        found.sort();
        let highest = found.pop();
        let marker = Self {
            directory: directory.to_owned(),
            revision: highest.unwrap_or_default(),
        };
        if highest.is_none() {
            File::create(marker.path(marker.revision))?.sync_all()?;
        }
        found
            .into_iter()
            .try_for_each(|older| fs::remove_file(marker.path(older)))?;
        Ok(marker)
    }

    /// A revision that the store is known to have made durable.
    pub(super) fn revision(&self) -> Revision {
        self.revision
    }

    /// A number that renaming the marker does not change, and that a copy of it does not share.
    pub(super) fn identity(&self) -> io::Result<u64> {
        let metadata = fs::metadata(self.path(self.revision))?;
        // Some file systems keep no birth time.
        let created_at = metadata
            .created()
            .ok()
            .and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let created_at = created_at.unwrap_or_default();
        let created_at = created_at.as_secs() << 32 | u64::from(created_at.subsec_nanos());
        Ok(created_at ^ metadata.ino().reverse_bits())
    }

    /// Renames the marker to record that `revision` is durable. The rename is not synced, because a
    /// marker that is behind does no harm.
    pub(super) fn set(&mut self, revision: Revision) -> io::Result<()> {
        fs::rename(self.path(self.revision), self.path(revision))?;
        self.revision = revision;
        Ok(())
    }

    fn path(&self, revision: Revision) -> PathBuf {
        self.directory.join(format!("{NAME_PREFIX}{}", revision.0))
    }
}

fn revision_in(name: &str) -> Option<Revision> {
    name.strip_prefix(NAME_PREFIX)?.parse().ok().map(Revision)
}
