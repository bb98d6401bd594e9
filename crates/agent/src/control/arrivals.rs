//! Keeps the latest [`Arrival`]s of hosts in the data directory, for a registry that has forgotten them.

use std::fs;
use std::io::{self, Write};
use std::path::Path;
use std::time::Duration;

use tidewater_api::agent::Arrival;
use tidewater_volume::storage::sync_plain;
use tidewater_volume::unblock;
use tokio::sync::watch;

use crate::context::Backoff;

const FILE_NAME: &str = "arrivals.json";
/// A write fails mostly because the file system is full, which takes a while to change.
const RETRY_DELAY_MAX: Duration = Duration::from_secs(5);

/// The arrivals that this agent has been told of, the newest first.
#[derive(Debug)]
pub(crate) struct Arrivals(watch::Sender<Vec<Arrival>>);

impl Arrivals {
    /// Reads the arrivals that were stored under `data`.
    pub(crate) fn load(data: &Path) -> Self {
        let path = data.join(FILE_NAME);
        let stored = read(&path).unwrap_or_else(|error| {
            // The other hosts have them too, and the first receipt repairs the file.
            tracing::error!(path = %path.display(), %error, "cannot read the stored arrivals");
            Vec::new()
        });
        Self(watch::Sender::new(stored))
    }

    /// Returns the arrivals for a report. Only a full one lists more than the newest.
    pub(crate) fn to_report(&self, is_full: bool) -> Vec<Arrival> {
        let count = if is_full { usize::MAX } else { 1 };
        self.0.borrow().iter().take(count).cloned().collect()
    }

    /// Takes in the arrivals that came with a receipt.
    pub(crate) fn learn(&self, news: Vec<Arrival>) {
        if !news.is_empty() {
            self.0.send_modify(|known| Arrival::merge(known, news));
        }
    }

    /// Returns a task that stores the arrivals under `data` each time that they change. It is separate
    /// so that a slow or full disk never delays a report.
    pub(crate) fn keep_stored(&self, data: &Path) -> impl Future<Output = ()> + use<> {
        let mut changes = self.0.subscribe();
        let data = data.to_owned();
        async move {
            while changes.changed().await.is_ok() {
                let mut backoff = Backoff::up_to(RETRY_DELAY_MAX);
                loop {
                    let newest = changes.borrow_and_update().clone();
                    let directory = data.clone();
                    match unblock(move || write(&directory, &newest)).await {
                        Ok(()) => break,
                        Err(error) => tracing::warn!(%error, "cannot store the arrivals"),
                    }
                    backoff.pause().await;
                }
            }
        }
    }
}

fn read(path: &Path) -> io::Result<Vec<Arrival>> {
    match fs::read(path) {
        Ok(json) => Ok(serde_json::from_slice(&json)?),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        Err(error) => Err(error),
    }
}

/// After a crash the file has either its old contents or its new ones.
fn write(data: &Path, arrivals: &[Arrival]) -> io::Result<()> {
    let path = data.join(FILE_NAME);
    let draft_path = path.with_extension("new");
    let mut draft = fs::File::create(&draft_path)?;
    draft.write_all(&serde_json::to_vec(arrivals)?)?;
    sync_plain(&draft)?;
    fs::rename(draft_path, path)?;
    sync_plain(&fs::File::open(data)?)
}
