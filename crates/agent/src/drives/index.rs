//! The index under `--data`, which says what a drive holds while that drive is missing.
//!
//! `DATA/drive-index/DRIVE/COPY` holds the identity of one copy. It is written before the copy exists,
//! and removed after the copy has gone, so the index may list too much but never too little. A drive
//! that is attached is always believed over the index. Everything here blocks.

use std::collections::BTreeMap;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use tidewater_api::agent::copy_directory;
use tidewater_ownership::{CopyId, DriveId};
use tidewater_volume::Identity;
use tidewater_volume::storage::{Directory, LocalDirectory, Reserve, Slot, WithReserve};

use super::drive::{Drive, list_ids, read, sync_directory};

const INDEX_DIRECTORY: &str = "drive-index";

/// The index of one host.
#[derive(Debug)]
pub(crate) struct Index<'a> {
    /// The directory of `--data`.
    pub data: &'a Path,
    /// The reserve of that directory.
    pub reserve: &'a Arc<Reserve>,
}

impl Index<'_> {
    /// Reads the whole index. A damaged entry is removed, and is written again once its drive is attached.
    pub(crate) fn load(&self) -> io::Result<BTreeMap<DriveId, Vec<Identity>>> {
        let mut indexed = BTreeMap::<_, Vec<_>>::new();
        for drive in list_ids(&self.data.join(INDEX_DIRECTORY))? {
            let directory = self.directory(drive);
            let identities = indexed.entry(drive).or_default();
            for copy in list_ids::<CopyId>(&directory)? {
                match read(&directory, &copy.to_string()) {
                    Ok(identity) => identities.extend(identity),
                    Err(error) => {
                        tracing::error!(%drive, %copy, %error, "cannot read the index");
                        fs::remove_file(directory.join(copy.to_string()))?;
                    }
                }
            }
        }
        Ok(indexed)
    }

    /// Durably lists a copy that is about to be made on `drive`.
    pub(crate) fn add(&self, drive: &Drive, identity: &Identity) -> io::Result<()> {
        let Some(directory) = self.directory_of(drive) else {
            return Ok(());
        };
        let _indexing = drive.indexing.lock();
        let name = PathBuf::from(identity.copy.to_string());
        if directory.join(&name).exists() {
            return Ok(());
        }
        if !directory.is_dir() {
            let mut builder = fs::DirBuilder::new();
            builder.recursive(true).mode(0o700);
            self.reserve.spend(0, || builder.create(&directory))?;
            sync_directory(&self.data.join(INDEX_DIRECTORY))?;
            sync_directory(self.data)?;
        }
        let directory = WithReserve {
            directory: LocalDirectory(directory),
            reserve: Arc::clone(self.reserve),
            keeps_checksums: false,
        };
        Slot::create(&directory, &name, identity).map(drop)
    }

    /// Takes out a copy, if it has no directory on `drive`.
    pub(crate) fn remove(&self, drive: &Drive, copy: CopyId) -> io::Result<()> {
        let _indexing = drive.indexing.lock();
        match self.directory_of(drive) {
            Some(directory) if !copy_directory(&drive.path, copy).try_exists()? => {
                drive.check().map_err(io::Error::other)?;
                LocalDirectory(directory).remove(Path::new(&copy.to_string()))
            }
            _ => Ok(()),
        }
    }

    /// Makes the index list what `drive` holds now.
    pub(crate) fn update(&self, drive: &Drive) -> io::Result<()> {
        let Some(directory) = self.directory_of(drive) else {
            return Ok(());
        };
        for identity in drive.identities()? {
            self.add(drive, &identity)?;
        }
        (list_ids(&directory)?.into_iter()).try_for_each(|copy| self.remove(drive, copy))
    }

    /// The drive of `--data` is not indexed, because the index goes missing with it.
    fn directory_of(&self, drive: &Drive) -> Option<PathBuf> {
        let id = drive.id().filter(|_| drive.path != self.data)?;
        Some(self.directory(id))
    }

    fn directory(&self, drive: DriveId) -> PathBuf {
        self.data.join(INDEX_DIRECTORY).join(drive.to_string())
    }
}
