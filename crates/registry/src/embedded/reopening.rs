//! Closes the embedded store's file after any failure, and opens it again once that can work.
//!
//! After a failed write or sync, nobody knows whether the transaction took effect, and redb refuses
//! all further use of the file. Opening the file again settles what it holds. Until then the store
//! is unavailable, for reads too, so the controller's health check fails.
//!
//! The store's run goes on if the file still holds what this process last committed. The controller
//! then needs no roll call.

use std::{
    fs,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use parking_lot::RwLock;
use tokio::sync::watch;

use super::{
    file::{Run, StoreFile, open_error},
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
    /// The run that the failure interrupted.
    run: Run,
}

impl ReopeningFile {
    pub(super) fn open(directory: PathBuf) -> Result<Self, OpenError> {
        let (file, revision) = open_file(&directory, None)?;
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
            let mut file = self.file.write();
            if let Ok(open) = &*file {
                *file = Err(Closed::now(reason.clone(), open.run()));
            }
            on_failure(reason)
        })
    }

    fn reopen_if_due(&self) {
        let mut file = self.file.write();
        if let Err(closed) = &*file
            && closed.retry_at <= Instant::now()
        {
            let run = closed.run.clone();
            *file = self.reopen(&run).map_err(|reason| Closed::now(reason, run));
        }
    }

    fn reopen(&self, run: &Run) -> Result<StoreFile, String> {
        let probe = self.directory.join("space-probe");
        // Random bytes take space on a file system that compresses, too.
        let bytes = std::iter::repeat_with(|| fastrand::u8(..)).take(SPACE_NEEDED_BYTES);
        fs::write(&probe, Vec::from_iter(bytes))
            .and(fs::remove_file(&probe))
            .map_err(|error| format!("cannot write in {}: {error}", self.directory.display()))?;
        let (file, revision) =
            open_file(&self.directory, Some(run)).map_err(|error| error.to_string())?;
        // If the failed transaction took effect after all, watchers are now behind the history, and
        // so they list the store again.
        self.history.send_replace(History::new(revision));
        tracing::info!(%revision, "the registry's file is open again");
        Ok(file)
    }
}

impl Closed {
    fn now(reason: String, run: Run) -> Self {
        let retry_at = Instant::now() + RETRY_DELAY;
        Self {
            reason,
            retry_at,
            run,
        }
    }
}

fn open_file(
    directory: &Path,
    interrupted: Option<&Run>,
) -> Result<(StoreFile, Revision), OpenError> {
    let file = StoreFile::open(directory, interrupted)?;
    let revision = file
        .revision()
        .map_err(|error| open_error(directory, error))?;
    Ok((file, revision))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::transaction::Transaction;

    fn put(file: &StoreFile, value: &'static str) -> Result<(), redb::Error> {
        file.commit(&[Transaction::new().put("key", value)])
            .map(drop)
    }

    /// Commits twice, closes the file as a failure does, and calls `meanwhile` with the directory and
    /// the file's bytes from between the commits. Returns whether the run then goes on.
    fn run_survives(meanwhile: impl FnOnce(&Path, Vec<u8>)) -> bool {
        let directory = tempfile::tempdir().unwrap();
        let store = ReopeningFile::open(directory.path().to_owned()).unwrap();
        let status = || store.run(|file| Ok(file.status()), Error::Unavailable);
        let before = status().unwrap();
        store
            .run(|file| put(file, "1"), Error::OutcomeUnknown)
            .unwrap();
        let older = fs::read(directory.path().join("registry.redb")).unwrap();
        store
            .run(|file| put(file, "2"), Error::OutcomeUnknown)
            .unwrap();

        let fail = |_: &StoreFile| Err::<(), _>(redb::Error::PreviousIo);
        store.run(fail, Error::Unavailable).unwrap_err();
        meanwhile(directory.path(), older);
        store.file.write().as_mut().unwrap_err().retry_at = Instant::now();
        status().unwrap() == before
    }

    fn overwrite(directory: &Path, bytes: Vec<u8>) {
        fs::write(directory.join("registry.redb"), bytes).unwrap();
    }

    #[test]
    fn a_run_outlasts_a_failure_that_lost_no_commit() {
        assert!(run_survives(|_, _| {}));
    }

    #[test]
    fn a_run_ends_if_the_file_went_back_while_it_was_closed() {
        assert!(!run_survives(overwrite));
    }

    #[test]
    fn a_run_ends_if_other_commits_brought_the_file_to_the_same_revision() {
        assert!(!run_survives(|directory, older| {
            overwrite(directory, older);
            put(&StoreFile::open(directory, None).unwrap(), "other").unwrap();
        }));
    }

    #[test]
    fn a_run_ends_if_the_file_is_gone() {
        assert!(!run_survives(|directory, _| {
            fs::remove_file(directory.join("registry.redb")).unwrap();
        }));
    }
}
