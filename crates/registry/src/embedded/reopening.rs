//! Closes the embedded store's file after any failure, and opens it again once that can work.
//!
//! After a failed write or sync, nobody knows whether the transaction took effect, and redb refuses
//! all further use of the file. Opening the file again settles what it holds. Until then the store
//! is unavailable, for reads too, so the controller's health check fails.

use std::{
    fs,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use parking_lot::RwLock;
use tokio::sync::watch;

use super::{
    file::{StoreFile, open_error},
    history::History,
};
use crate::{
    error::{Error, OpenError},
    transaction::Revision,
};

/// The least time between two attempts to open the file. The value is a judgement.
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// The file is opened again only if this much can be written beside it. Opening needs next to no
/// space, so a store on a full file system would otherwise seem healthy until its next write.
const SPACE_NEEDED_BYTES: usize = 1 << 20;

/// The store's file, or the reason why it is closed.
#[derive(Debug)]
pub(super) struct ReopeningFile {
    directory: PathBuf,
    file: RwLock<Result<StoreFile, Closed>>,
    /// Changes only while `file` is locked, so that a commit and a reopening cannot interleave.
    pub history: watch::Sender<History>,
}

#[derive(Debug)]
struct Closed {
    reason: String,
    retry_at: Instant,
}

impl ReopeningFile {
    pub(super) fn open(directory: PathBuf) -> Result<Self, OpenError> {
        let (file, revision) = open_file(&directory)?;
        Ok(Self {
            directory,
            file: RwLock::new(Ok(file)),
            history: watch::Sender::new(History::new(revision)),
        })
    }

    /// Runs `work` on the file, which is first opened again if it is closed. If `work` fails, the
    /// file is closed, and `on_failure` makes the error from the reason.
    pub(super) fn run<T>(
        &self,
        work: impl FnOnce(&StoreFile) -> Result<T, redb::Error>,
        on_failure: fn(String) -> Error,
    ) -> Result<T, Error> {
        if self.file.read().is_err() {
            self.reopen_if_due();
        }
        let result = match &*self.file.read() {
            Ok(file) => work(file),
            Err(closed) => return Err(Error::Unavailable(closed.reason.clone())),
        };
        result.map_err(|error| {
            tracing::error!(%error, "the registry is unavailable until its file can be opened again");
            let reason = format!("its file has failed: {error}");
            *self.file.write() = Err(Closed::now(reason.clone()));
            on_failure(reason)
        })
    }

    fn reopen_if_due(&self) {
        let mut file = self.file.write();
        if matches!(&*file, Err(closed) if closed.retry_at <= Instant::now()) {
            *file = self.reopen().map_err(Closed::now);
        }
    }

    fn reopen(&self) -> Result<StoreFile, String> {
        let probe = self.directory.join("space-probe");
        // Random bytes take space on a file system that compresses, too.
        let bytes = std::iter::repeat_with(|| fastrand::u8(..)).take(SPACE_NEEDED_BYTES);
        fs::write(&probe, Vec::from_iter(bytes))
            .and(fs::remove_file(&probe))
            .map_err(|error| format!("cannot write in {}: {error}", self.directory.display()))?;
        let (file, revision) = open_file(&self.directory).map_err(|error| error.to_string())?;
        // If the failed transaction took effect after all, watchers are now behind the history, and
        // so they list the store again.
        self.history.send_replace(History::new(revision));
        tracing::info!(%revision, "the registry's file is open again");
        Ok(file)
    }
}

impl Closed {
    fn now(reason: String) -> Self {
        let retry_at = Instant::now() + RETRY_DELAY;
        Self { reason, retry_at }
    }
}

fn open_file(directory: &Path) -> Result<(StoreFile, Revision), OpenError> {
    let file = StoreFile::open(directory)?;
    let revision = file
        .revision()
        .map_err(|error| open_error(directory, error))?;
    Ok((file, revision))
}
