//! One drive's directory: its label, its lock, its reserve and the list of its copies. Everything here
//! that returns a `Result` blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use std::{fs, io};

use parking_lot::Mutex;
use rustix::fs::{OFlags, Timespec, Timestamps, UTIME_NOW, futimens};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidewater_api::agent::copy_directory;
use tidewater_api::drives::DriveList;
use tidewater_device::Buffer;
use tidewater_ownership::{CopyId, DriveId, HostName};
use tidewater_volume::storage::{
    Directory, DriveCache, LocalDirectory, Reserve, Slot, WithReserve, cache_under, sync_plain,
};
use tidewater_volume::{IDENTITY_FILE, Identity, Volume};
use tokio::sync::Semaphore;

use super::pressure::Pressure;
use super::space::{Space, file_bytes_max};
use super::taken;
use crate::health::DriveMeter;

/// Names the host that a `--data` directory belongs to.
pub(crate) const HOST_FILE: &str = "host";
/// Holds a drive's [`Label`].
const LABEL_FILE: &str = "drive";
/// How many of a drive's copies may be opening, or storing their first epoch, at once. The number is a
/// judgement.
const STARTS_AT_ONCE: usize = 3;
/// What a probe reads. No drive has larger sectors.
const PROBE_BYTES: usize = 4096;
/// An exercise ends after this many probes, or after this time. The first probe may find the drive asleep.
const EXERCISE_PROBES: usize = 8;
const EXERCISE_TIME: Duration = Duration::from_millis(100);

/// Says which drive of which host a directory is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Label {
    pub host: HostName,
    pub id: DriveId,
    /// All of the host's drives, as they were known when the label was written.
    pub list: DriveList,
}

/// Why a directory in the flags is not used, or takes no new copies. The operator sees these messages.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Problem {
    #[error("it has no label, and may be the mount point of the drive that is missing")]
    MayBeMountPoint,
    #[error(
        "it is empty. Mount a new drive there or take it out of the flags, and restart the agent"
    )]
    AwaitsRestart,
    #[error(
        "its drive has been retired. Replace that or take it out of the flags, and restart the agent"
    )]
    Retired,
    #[error("it belongs to host {0}")]
    OtherHost(HostName),
    #[error("it holds copies, and no label says whose they are")]
    Unlabelled,
    #[error("it has the same label as {}. Take the older one out of the flags", .0.display())]
    Twin(PathBuf),
    #[error("an agent is using it already")]
    Locked,
    #[error("it is no longer the directory that the agent opened")]
    Replaced,
    #[error("{}", tidewater_api::drives::HUNG)]
    Hung,
    #[error("{}", tidewater_api::drives::STOPPED)]
    Stopped,
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// A directory that belongs to this host or to nobody. Nothing in it has been changed.
#[derive(Debug)]
pub(crate) struct Candidate {
    path: PathBuf,
    directory: fs::File,
    pub label: Option<Label>,
    /// Whether no agent has used the directory.
    pub is_new: bool,
}

/// A drive that is attached, or once was.
#[derive(Debug)]
pub(crate) struct Drive {
    /// The directory, with every symbolic link resolved.
    pub path: PathBuf,
    /// The number of the device that holds the directory.
    pub device: u64,
    /// The size of the largest file that the drive can hold, if that could be found out.
    pub file_bytes_max: Option<u64>,
    /// Knows whether the drive has failed a flush.
    pub cache: Arc<DriveCache>,
    /// The space that is set aside on the drive.
    pub reserve: Arc<Reserve>,
    pub pressure: Pressure,
    pub meter: DriveMeter,
    pub trial: super::trial::Trial,
    /// Limits how many copies start at once, so that an agent's start needs no thread for every disk.
    /// Each drive has its own, because copies on a drive that hangs would keep theirs.
    pub start_permits: Semaphore,
    /// Held by the one copy that is being migrated from here, so that it can count on the free space.
    pub migrating: tokio::sync::Mutex<()>,
    /// The data in the imported files that are being copied to this drive.
    pub imported_bytes: std::sync::atomic::AtomicU64,
    /// Held by the one copy that is reading its image to compute its checksums.
    pub proving: tokio::sync::Mutex<()>,
    /// See [`tidewater_api::drives::SpaceReport::arriving`].
    pub arriving: Mutex<BTreeMap<CopyId, Result<u64, String>>>,
    /// Whoever is making a copy here holds a clone of this, so that a drive which hangs meanwhile is noticed.
    pub making: Arc<()>,
    /// Holds the lock that keeps other agents out.
    directory: fs::File,
    id: OnceLock<DriveId>,
    /// The label as it is stored.
    label: Mutex<Option<Label>>,
    /// The copies that have a directory here.
    copies: Mutex<BTreeSet<CopyId>>,
    /// The identities of those that were found when the drive was attached, or have been made since.
    known: Mutex<BTreeMap<CopyId, Identity>>,
    /// Held while the drive's part of the index is changed.
    pub(super) indexing: Mutex<()>,
}

/// Returns the directory under `drive` that holds one directory for each copy.
pub(crate) fn copies_root(drive: &Path) -> PathBuf {
    copy_directory(drive, CopyId(0)).with_file_name("")
}

/// Lists the entries of `directory` whose names are ids. There are none if it does not exist.
pub(super) fn list_ids<Id: std::str::FromStr>(directory: &Path) -> io::Result<Vec<Id>> {
    let entries = match fs::read_dir(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries?.collect::<io::Result<Vec<_>>>()?,
    };
    let id = |entry: fs::DirEntry| entry.file_name().to_str()?.parse().ok();
    Ok(entries.into_iter().filter_map(id).collect())
}

/// An empty file in the directory of a new disk's first copy, for as long as its image is being filled.
pub(crate) const FILLING_FILE: &str = "filling";

/// Deletes the images that were left half filled. A creation that goes on begins anew, and one that has been
/// given up is in no record any more. A file that such a creation has taken is given back.
fn delete_half_filled(drive: &Path) -> io::Result<()> {
    for copy in list_ids(&copies_root(drive))? {
        let directory = copy_directory(drive, copy);
        let is_unmade = || matches!(directory.join(IDENTITY_FILE).try_exists(), Ok(false));
        if is_unmade()
            && let Err(error) = taken::give_back(&directory)
        {
            tracing::error!(%copy, %error, "an import was interrupted");
            continue;
        }
        // A thread that is still filling this image can no longer finish once the file is gone.
        // A copy with an identity is complete, even if a program that copied it has left the file behind.
        if fs::remove_file(directory.join(FILLING_FILE)).is_ok()
            && is_unmade()
            && let Err(error) = fs::remove_dir_all(&directory)
        {
            tracing::warn!(%copy, %error, "cannot delete a half-filled image");
        }
    }
    Ok(())
}

pub(crate) fn sync_directory(path: &Path) -> io::Result<()> {
    sync_plain(&fs::File::open(path)?)
}

/// Makes the name of a directory durable, which may be as new as its parents are.
pub(crate) fn sync_parents(path: &Path) {
    for parent in path.ancestors().skip(1) {
        if let Err(error) = sync_directory(parent) {
            tracing::debug!(path = %parent.display(), %error, "cannot sync a parent directory");
        }
    }
}

pub(super) fn read<T: Serialize + DeserializeOwned>(
    directory: &Path,
    name: &str,
) -> io::Result<Option<T>> {
    Slot::read(&LocalDirectory(directory.to_owned()), Path::new(name))
}

/// Reads the label in `directory`, if there is one.
pub(crate) fn read_label(directory: &Path) -> io::Result<Option<Label>> {
    read(directory, LABEL_FILE)
}

/// Whether opening the drive at `directory` would convert its files. One that cannot be read is not opened.
pub(crate) fn has_older_format(directory: &Path) -> bool {
    let directory = LocalDirectory(directory.to_owned());
    let host = Slot::<HostName>::open(&directory, Path::new(HOST_FILE));
    let label = Slot::<Label>::open(&directory, Path::new(LABEL_FILE));
    matches!(host, Ok(Some((slot, _))) if slot.has_older_format())
        || matches!(label, Ok(Some((slot, _))) if slot.has_older_format())
}

impl Candidate {
    /// Finds out whose the directory at `path` is. It is locked too, unless it `is_locked_already`.
    pub(crate) fn inspect(
        path: &Path,
        host: &HostName,
        is_locked_already: bool,
    ) -> Result<Self, Problem> {
        let path = fs::canonicalize(path)?;
        let directory = fs::File::open(&path)?;
        if !is_locked_already {
            directory.try_lock().map_err(|error| match error {
                fs::TryLockError::WouldBlock => Problem::Locked,
                fs::TryLockError::Error(error) => error.into(),
            })?;
        }
        let label = read_label(&path)?;
        let owner = match &label {
            Some(label) => Some(label.host.clone()),
            None => read(&path, HOST_FILE)?,
        };
        match owner {
            Some(other) if other != *host => Err(Problem::OtherHost(other)),
            None if !list_ids::<CopyId>(&copies_root(&path))?.is_empty() => {
                Err(Problem::Unlabelled)
            }
            owner => Ok(Self {
                path,
                directory,
                label,
                is_new: owner.is_none(),
            }),
        }
    }

    /// Makes the directory ready to hold copies. `reserve` is its reserve, if that is open already.
    pub(crate) fn open(self, reserve: Option<Arc<Reserve>>) -> io::Result<Drive> {
        let root = copies_root(&self.path);
        if self.is_new && !root.is_dir() {
            fs::DirBuilder::new().mode(0o700).create(&root)?;
            sync_parents(&root);
        }
        // A drive that has lost this directory is damaged, and must not be taken for empty.
        fs::read_dir(&root)?;
        let (directory, cache) = (
            LocalDirectory(self.path.clone()),
            cache_under(&self.directory)?,
        );
        // A stopped drive is attached too, so that its copies are reported as present.
        if !cache.is_stopped() {
            delete_half_filled(&self.path)?;
            // An older agent must refuse the drive from now on, because it may get files of a newer format.
            Slot::<HostName>::upgrade(&directory, Path::new(HOST_FILE))?;
            Slot::<Label>::upgrade(&directory, Path::new(LABEL_FILE))?;
        }
        let reserve = match reserve {
            Some(reserve) => reserve,
            None => Arc::new(Reserve::open(Arc::new(directory))?),
        };
        Ok(Drive {
            device: self.directory.metadata()?.dev(),
            file_bytes_max: (!cache.is_stopped())
                .then(|| file_bytes_max(&root))
                .flatten(),
            cache,
            reserve,
            pressure: Pressure::default(),
            meter: DriveMeter::under(&self.directory),
            trial: super::trial::Trial::default(),
            start_permits: Semaphore::new(STARTS_AT_ONCE),
            migrating: tokio::sync::Mutex::default(),
            imported_bytes: 0.into(),
            proving: tokio::sync::Mutex::default(),
            arriving: Mutex::default(),
            making: Arc::default(),
            directory: self.directory,
            id: (self.label.as_ref()).map_or_else(OnceLock::new, |label| label.id.into()),
            label: self.label.into(),
            copies: BTreeSet::from_iter(list_ids(&root)?).into(),
            known: Mutex::default(),
            indexing: Mutex::default(),
            path: self.path,
        })
    }
}

impl Drive {
    /// Returns the id in the drive's label, if it has one.
    pub(crate) fn id(&self) -> Option<DriveId> {
        self.id.get().copied()
    }

    /// Returns the space of the drive's file system, which is all zeroes if it cannot be measured.
    pub(crate) fn space(&self) -> Space {
        Space::of(&self.path).unwrap_or_default()
    }

    pub(crate) fn holds(&self, copy: CopyId) -> bool {
        self.copies.lock().contains(&copy)
    }

    pub(crate) fn copy_count(&self) -> u64 {
        self.copies.lock().len() as u64
    }

    /// Records that a directory for `copy` has been made or removed.
    pub(crate) fn set_held(&self, copy: CopyId, is_held: bool) {
        let mut copies = self.copies.lock();
        if is_held {
            copies.insert(copy);
        } else {
            copies.remove(&copy);
            self.known.lock().remove(&copy);
        }
    }

    /// Records the identity of a copy that has a directory here.
    pub(crate) fn remember(&self, identity: &Identity) {
        self.known.lock().insert(identity.copy, identity.clone());
    }

    /// Like [`Drive::identities`], but from memory, so it does not wait for a drive that hangs.
    pub(crate) fn remembered_identities(&self) -> Vec<Identity> {
        self.known.lock().values().cloned().collect()
    }

    /// Returns the directory at `path`, which is on this drive, with the use of the reserve.
    pub(crate) fn with_reserve(&self, path: PathBuf) -> Arc<dyn Directory> {
        Arc::new(WithReserve {
            directory: LocalDirectory(path),
            reserve: Arc::clone(&self.reserve),
        })
    }

    /// Lists the copies whose identity can be read. Any other is left until a record names it.
    pub(crate) fn identities(&self) -> io::Result<Vec<Identity>> {
        let mut identities = Vec::new();
        for copy in list_ids(&copies_root(&self.path))? {
            let directory = LocalDirectory(copy_directory(&self.path, copy));
            match Volume::identify(&directory) {
                Ok(identity) => identities.extend(identity.filter(|found| found.copy == copy)),
                Err(error) => {
                    tracing::error!(path = %directory.0.display(), %error, "unreadable copy")
                }
            }
        }
        Ok(identities)
    }

    /// Fails unless the path still leads to this drive, and its file system can be written. A file that
    /// was not found is really gone only if this succeeds afterwards.
    pub(crate) fn check(&self) -> Result<(), Problem> {
        let (opened, now) = (self.directory.metadata()?, fs::metadata(&self.path)?);
        if (opened.dev(), opened.ino()) != (now.dev(), now.ino()) {
            return Err(Problem::Replaced);
        }
        let name = self.id().map_or(HOST_FILE, |_| LABEL_FILE);
        Ok(fs::File::options()
            .write(true)
            .open(self.path.join(name))
            .map(drop)?)
    }

    /// Makes a small durable write. Unlike [`Drive::check`], this cannot be answered from the kernel's caches.
    pub(crate) fn probe(&self) -> io::Result<()> {
        // Any other change of its times would need the agent to own the directory.
        let now = Timespec {
            tv_sec: 0,
            tv_nsec: UTIME_NOW,
        };
        futimens(
            &self.directory,
            &Timestamps {
                last_access: now,
                last_modification: now,
            },
        )?;
        sync_plain(&self.directory)
    }

    /// Like [`Drive::probe`], and also reads from the drive. One that hangs only in reads may take writes as ever.
    pub(crate) fn probe_both_ways(&self) -> io::Result<()> {
        self.probe()?;
        let name = self.id().map_or(HOST_FILE, |_| LABEL_FILE);
        let file = fs::File::options()
            .read(true)
            .custom_flags(OFlags::DIRECT.bits().cast_signed())
            .open(self.path.join(name))?;
        let mut block = Buffer::aligned(PROBE_BYTES, PROBE_BYTES);
        file.read_at(&mut block, 0).map(drop)
    }

    /// Gives the drive a little work, by which its speed can be measured.
    pub(crate) fn exercise(&self) -> io::Result<()> {
        let began = Instant::now();
        let mut probes = (0..EXERCISE_PROBES).take_while(|_| began.elapsed() < EXERCISE_TIME);
        probes.try_for_each(|_| self.probe())
    }

    /// Returns whether the stored label has exactly this `list`.
    pub(crate) fn has_stored(&self, list: &DriveList) -> bool {
        (self.label.lock().as_ref()).is_some_and(|label| label.list == *list)
    }

    /// Writes the drive's label. A drive that has none gets its id here.
    pub(crate) fn store_label(&self, host: &HostName, mut list: DriveList) -> io::Result<()> {
        let id = self.id().unwrap_or_else(|| DriveId(fastrand::u64(..)));
        list.in_use.insert(id, self.path.clone());
        let host = host.clone();
        let label = Label { host, id, list };
        let directory = self.with_reserve(self.path.clone());
        Slot::create(&*directory, Path::new(LABEL_FILE), &label)?;
        self.id.get_or_init(|| id);
        *self.label.lock() = Some(label);
        Ok(())
    }
}
