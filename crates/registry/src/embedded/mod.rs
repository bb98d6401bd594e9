//! The embedded store, which keeps the registry in one local file for a single controller.
//!
//! One thread performs all writes, with group commit: the transactions that arrive during one sync
//! share the next. Reads go straight to the file, and watches are served from a history in memory.

mod file;
mod history;
mod reopening;

use std::{
    path::Path,
    sync::Arc,
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use async_trait::async_trait;
use futures_util::stream;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};

use self::{file::StoreFile, reopening::ReopeningFile};
use crate::{
    error::{Error, OpenError},
    registry::{Campaign, Entry, Listing, Registry, Status, Watch},
    transaction::{Outcome, Revision, Transaction},
};

/// The most transactions that wait for the writer, and so the most that share a sync. The value is
/// a judgement.
const GROUP_MAX: usize = 1024;
/// The store counts as taking no changes while one write lasts this long. It is a judgement.
const SLOW_WRITE: Duration = Duration::from_secs(1);
/// A write that has lasted this long is said to hang, and nobody waits for it any more. It is twice what etcd is given.
const HUNG_WRITE: Duration = Duration::from_secs(10);
const HUNG: &str = "its drive has not finished a write for 10 seconds";

type Request = (Transaction, oneshot::Sender<Result<Outcome, Error>>);

/// Writes `listing` as a new embedded store in `directory`. The listing must be of the empty
/// prefix, and may come from either kind of store. The new store keeps the keys' versions. To
/// restore the backup, open it.
pub async fn backup(listing: Listing, directory: &Path) -> Result<(), OpenError> {
    let directory = directory.to_owned();
    blocking(move || StoreFile::create(&directory, &listing)).await
}

/// An open embedded store.
#[derive(Debug)]
pub(crate) struct Embedded {
    file: Arc<ReopeningFile>,
    /// What the latest campaign advertised, and its channel, which closes when it is dropped.
    leader: Mutex<Option<(String, watch::Sender<bool>)>>,
    /// When the writer began the write that it is in.
    writing_since: Arc<Mutex<Option<Instant>>>,
    // The order of these two fields matters. The writer ends only when its queue is closed, so the
    // queue must be dropped before the writer is joined.
    requests: mpsc::Sender<Request>,
    _writer: JoinOnDrop,
}

impl Embedded {
    pub(crate) async fn open(directory: &Path) -> Result<Self, OpenError> {
        let directory = directory.to_owned();
        let file = Arc::new(blocking(move || ReopeningFile::open(directory)).await?);
        let (requests, queue) = mpsc::channel(GROUP_MAX);
        let writing_since = Arc::<Mutex<_>>::default();
        let writer = thread::Builder::new().name("registry".into()).spawn({
            let (file, since) = (file.clone(), writing_since.clone());
            move || write(&file, queue, &since)
        });
        Ok(Self {
            file,
            leader: Mutex::default(),
            writing_since,
            requests,
            _writer: JoinOnDrop(Some(writer.expect("a starting process can spawn a thread"))),
        })
    }

    fn has_been_writing_for(&self, time: Duration) -> bool {
        (self.writing_since.lock()).is_some_and(|since| since.elapsed() >= time)
    }

    /// Awaits `work`, unless a write hangs first. `failure` makes the error for work that has begun.
    async fn unless_hung<T>(
        &self,
        failure: fn(String) -> Error,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let hangs = async {
            loop {
                tokio::time::sleep(SLOW_WRITE).await;
                if self.has_been_writing_for(HUNG_WRITE) {
                    break;
                }
            }
        };
        tokio::select! {
            biased;
            result = work => result,
            () = hangs => Err(failure(HUNG.into())),
        }
    }

    async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&StoreFile) -> Result<T, redb::Error> + Send + 'static,
    ) -> Result<T, Error> {
        let file = self.file.clone();
        let result = blocking(move || file.run(read, Error::Unavailable));
        self.unless_hung(Error::Unavailable, result).await
    }
}

#[async_trait]
impl Registry for Embedded {
    async fn get(&self, key: &str) -> Result<Option<Entry>, Error> {
        let key = key.to_owned();
        self.read(move |file| file.get(&key)).await
    }

    async fn list(&self, prefix: &str) -> Result<Listing, Error> {
        let prefix = prefix.to_owned();
        self.read(move |file| file.list(&prefix)).await
    }

    async fn commit(&self, transaction: Transaction) -> Result<Outcome, Error> {
        const STOPPED: &str = "its writer has stopped; restart the controller";
        transaction.validate()?;
        if self.has_been_writing_for(HUNG_WRITE) {
            return Err(Error::Unavailable(HUNG.into()));
        }
        let (reply, outcome) = oneshot::channel();
        let committed = async {
            // The channels close only when the writer has panicked.
            let queued = self.requests.send((transaction, reply)).await;
            queued.map_err(|_| Error::Unavailable(STOPPED.into()))?;
            outcome
                .await
                .map_err(|_| Error::OutcomeUnknown(STOPPED.into()))?
        };
        self.unless_hung(Error::OutcomeUnknown, committed).await
    }

    fn watch(&self, prefix: &str, after: Revision) -> Watch {
        let file = Arc::downgrade(&self.file);
        let history = self.file.history.subscribe();
        let state = (Some(file), history, prefix.to_owned(), after);
        Watch::new(stream::unfold(
            state,
            |(file, mut history, prefix, mut seen)| async move {
                // `file` is present only for the first item. If the store has not reached the
                // caller's revision, that revision is from before a restore, and the watch ends.
                if let Some(file) = file {
                    let revision = blocking(move || {
                        file.upgrade()
                            .map(|file| file.run(StoreFile::revision, Error::Unavailable))
                    })
                    .await?;
                    match revision {
                        Ok(revision) if revision >= seen => {}
                        Ok(_) => return None,
                        Err(error) => {
                            tracing::warn!(%error, "cannot read the registry to start a watch");
                            return None;
                        }
                    }
                }
                // Neither error below carries a cause. The first means that the history no longer
                // reaches back to `seen`, and the second that the store was dropped. Both end the
                // stream, which `Watch` reports as `Relist`.
                loop {
                    let changes = history
                        .borrow_and_update()
                        .catch_up(&prefix, &mut seen)
                        .ok()?;
                    if !changes.is_empty() {
                        return Some((changes, (None, history, prefix, seen)));
                    }
                    history.changed().await.ok()?;
                }
            },
        ))
    }

    /// Wins at once, because the lock on the file already excludes every other candidate.
    fn campaign(&self, advertised: &str) -> Campaign {
        let (leadership, leading) = watch::channel(true);
        *self.leader.lock() = Some((advertised.to_owned(), leadership));
        Campaign(leading)
    }

    async fn leader(&self) -> Result<Option<String>, Error> {
        let leader = self.leader.lock();
        let active = leader
            .as_ref()
            .filter(|(_, leadership)| !leadership.is_closed());
        Ok(active.map(|(advertised, _)| advertised.clone()))
    }

    async fn status(&self) -> Result<Status, Error> {
        self.read(|file| Ok(file.status())).await
    }

    async fn troubles(&self) -> Vec<String> {
        match self.status().await {
            Err(Error::Unavailable(reason)) => vec![reason],
            _ if self.has_been_writing_for(HUNG_WRITE) => vec![HUNG.into()],
            _ => Vec::new(),
        }
    }

    async fn refuses_changes(&self) -> bool {
        self.has_been_writing_for(SLOW_WRITE)
    }
}

/// The writer thread's loop.
fn write(
    store: &ReopeningFile,
    mut queue: mpsc::Receiver<Request>,
    writing_since: &Mutex<Option<Instant>>,
) {
    let mut requests = Vec::new();
    while queue.blocking_recv_many(&mut requests, GROUP_MAX) > 0 {
        let (group, replies): (Vec<_>, Vec<_>) = requests.drain(..).unzip();
        let commit = |file: &StoreFile| {
            let (outcomes, changes) = file.commit(&group)?;
            store.history.send_modify(|history| history.extend(changes));
            Ok(outcomes)
        };
        *writing_since.lock() = Some(Instant::now());
        let outcomes = store.run(commit, Error::OutcomeUnknown);
        *writing_since.lock() = None;
        for (index, reply) in replies.into_iter().enumerate() {
            let outcome = outcomes.as_ref().map(|outcomes| outcomes[index]);
            if reply.send(outcome.map_err(Error::clone)).is_err() {
                tracing::trace!(?outcome, "the caller stopped waiting for a transaction");
            }
        }
    }
}

/// Runs `work` on a blocking thread, and passes on any panic.
async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work)
        .await
        .map_err(|error| error.try_into_panic())
    {
        Ok(result) => result,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and will drop this task.
        Err(Err(_)) => std::future::pending().await,
    }
}

/// Waits for the writer thread when dropped, so that the file's lock is free as soon as the store
/// has been dropped.
#[derive(Debug)]
struct JoinOnDrop(Option<JoinHandle<()>>);

impl Drop for JoinOnDrop {
    fn drop(&mut self) {
        // The panic's own message has been printed, and the waiting callers have had errors.
        if let Some(writer) = self.0.take()
            && writer.join().is_err()
        {
            tracing::error!("the registry's writer thread panicked");
        }
    }
}
