//! Keeps a value that the controllers have told this agent in a file of the data directory.

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewater_volume::storage::sync_plain;
use tidewater_volume::unblock;
use tokio::sync::watch;

use super::Backoff;

/// A write fails mostly because the file system is full, which takes a while to change.
const RETRY_DELAY_MAX: Duration = Duration::from_secs(5);

/// A value that outlasts the agent, as JSON. Each change is stored a moment after it is made.
#[derive(Debug)]
pub(crate) struct Remembered<T> {
    path: PathBuf,
    value: watch::Sender<T>,
}

impl<T: Default + Serialize + DeserializeOwned + Send + Sync + 'static> Remembered<T> {
    /// Reads the value that was stored at `path`.
    pub(crate) fn load(path: PathBuf) -> Self {
        let stored = read(&path).unwrap_or_else(|error| {
            // Refusing to start would freeze every guest, and the controllers say it all again.
            tracing::error!(path = %path.display(), %error, "cannot read a stored file");
            T::default()
        });
        let value = watch::Sender::new(stored);
        Self { path, value }
    }

    pub(crate) fn borrow(&self) -> watch::Ref<'_, T> {
        self.value.borrow()
    }

    pub(crate) fn change(&self, change: impl FnOnce(&mut T)) {
        self.value.send_modify(change);
    }

    /// Returns a task that stores the value each time that it changes. It is separate so that a slow or full
    /// disk never delays a report or an order.
    pub(crate) fn keep_stored(&self) -> impl Future<Output = ()> + use<T> {
        let mut changes = self.value.subscribe();
        let path = self.path.clone();
        async move {
            while changes.changed().await.is_ok() {
                let mut backoff = Backoff::up_to(RETRY_DELAY_MAX);
                loop {
                    let json = serde_json::to_vec(&*changes.borrow_and_update());
                    let target = path.clone();
                    match unblock(move || write_durably(&target, &json?)).await {
                        Ok(()) => break,
                        Err(error) => {
                            tracing::warn!(path = %path.display(), %error, "cannot store a file")
                        }
                    }
                    backoff.pause().await;
                }
            }
        }
    }
}

fn read<T: Default + DeserializeOwned>(path: &Path) -> io::Result<T> {
    match fs::read(path) {
        Ok(json) => Ok(serde_json::from_slice(&json)?),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(T::default()),
        Err(error) => Err(error),
    }
}

/// After a crash the file has either its old contents or its new ones.
pub(crate) fn write_durably(path: &Path, json: &[u8]) -> io::Result<()> {
    let draft_path = path.with_extension("new");
    let mut draft = fs::File::create(&draft_path)?;
    draft.write_all(json)?;
    sync_plain(&draft)?;
    fs::rename(draft_path, path)?;
    let directory = path.parent().expect("the file is in the data directory");
    sync_plain(&fs::File::open(directory)?)
}
