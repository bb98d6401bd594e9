//! Runs long-lived connections on a bounded number of threads.
//!
//! Waking another thread would add half as much again to a request on a fast drive. So one thread
//! reads a connection's requests, runs them and replies (see `journal/nbd.md`). A connection has that
//! thread to itself until its pool is full, and later ones share (see `journal/footprint.md`).

use std::cell::Cell;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::ThreadId;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::task::LocalSet;
use tracing::Instrument;

use crate::connection::Connection;

/// How long an idle thread of a connection's blocking pool is kept. A host has many connections
/// that are mostly idle, so this is far below tokio's default of 10 s. The value is a judgement.
const HELPER_KEEP_ALIVE: Duration = Duration::from_millis(300);
/// A thread that has not started a new connection after this long is taken to be stuck. The value is
/// a judgement.
const STUCK_AFTER: Duration = Duration::from_millis(500);

thread_local! {
    /// How many connections this thread runs for a pool.
    static CONNECTIONS: Cell<usize> = const { Cell::new(0) };
}

/// Whether the calling thread belongs to a pool, and runs more than one connection.
pub fn is_thread_shared() -> bool {
    CONNECTIONS.get() > 1
}

/// The threads for one kind of connection. Each has a runtime of its own, which its sockets wake
/// directly, and it ends with its last connection.
///
/// Whatever blocks a thread delays all of its connections. A thread that is stuck gets no new ones,
/// and does not count against the limit until it runs again. Connections that must not delay each
/// other, such as those to different drives, belong in different *groups*. Each group has threads of
/// its own, up to the pool's limit.
#[derive(Debug)]
pub struct ThreadPool {
    name: &'static str,
    threads_max: usize,
    helpers_max: usize,
    threads: Mutex<Vec<Thread>>,
}

#[derive(Debug)]
struct Thread {
    id: Option<ThreadId>,
    group: u64,
    /// Each of the thread's connections holds one strong sender.
    inbox: mpsc::WeakUnboundedSender<Offer>,
    is_stuck: Arc<AtomicBool>,
}

type Inbox = mpsc::UnboundedSender<Offer>;
type Job = Box<dyn FnOnce() -> Pin<Box<dyn Future<Output = ()>>> + Send>;

/// A job on its way to a thread. Whoever takes it out first has it: that thread, or the pool, which
/// then offers it to another.
#[derive(Clone)]
struct Offer(Arc<Mutex<Option<(Job, Inbox)>>>);

impl ThreadPool {
    /// Describes a pool of up to `threads_max` threads called `name`. Each of them may have up to
    /// `helpers_max` more for `spawn_blocking`, whose work must not wait for other such work to start.
    pub const fn new(name: &'static str, threads_max: usize, helpers_max: usize) -> Self {
        Self {
            name,
            threads_max,
            helpers_max,
            threads: Mutex::new(Vec::new()),
        }
    }

    /// Like [`ThreadPool::run`], for `work` that uses `connection`.
    pub fn serve<Start, Work>(
        &'static self,
        group: u64,
        mut connection: Connection,
        work: Start,
    ) -> impl Future<Output = io::Result<Work::Output>> + Send + use<Start, Work>
    where
        Start: FnOnce(Connection) -> Work + Send + 'static,
        Work: Future<Output: Send + 'static> + 'static,
    {
        let served = self.run(group, async move || {
            connection.reregister()?;
            Ok(work(connection).await)
        });
        async move { served.await? }
    }

    /// Starts `work` at once on one of the threads of `group`. Dropping the returned future leaves it
    /// running. Tasks that `work` spawns may outlive it, or may end when it does.
    ///
    /// Once the pool is full, this must be called inside a runtime that has timers.
    pub fn run<Start, Work>(
        &'static self,
        group: u64,
        work: Start,
    ) -> impl Future<Output = io::Result<Work::Output>> + Send + use<Start, Work>
    where
        Start: FnOnce() -> Work + Send + 'static,
        Work: Future<Output: Send + 'static> + 'static,
    {
        let (finish, finished) = oneshot::channel();
        let span = tracing::Span::current();
        let job = async move || {
            let outcome = work().instrument(span).await;
            if finish.send(outcome).is_err() {
                tracing::trace!("nobody is waiting for a connection's end");
            }
        };
        let placed = self.place(group, Box::new(move || Box::pin(job())));
        async move {
            placed?;
            let why = "the connection's thread could not start, or has panicked";
            finished.await.map_err(|_| io::Error::other(why))
        }
    }

    /// Gives the calling thread to `group`, if it runs only one connection and that group has room. Returns whether it has.
    pub fn regroup_this_thread(&self, group: u64) -> bool {
        let (mut threads, id) = (self.threads.lock(), std::thread::current().id());
        threads.retain(|thread| thread.inbox.strong_count() > 0);
        let has_room = threads.iter().filter(|it| it.group == group).count() < self.threads_max;
        let own = threads.iter_mut().find(|it| it.id == Some(id));
        let free = own.filter(|it| has_room && it.inbox.strong_count() == 1);
        free.map(|thread| thread.group = group).is_some()
    }

    /// Gives `job` a new thread, or else offers it to the one that has the fewest connections.
    fn place(&'static self, group: u64, job: Job) -> io::Result<()> {
        let mut threads = self.threads.lock();
        threads.retain(|thread| thread.inbox.strong_count() > 0);
        let sound = || {
            (threads.iter())
                .filter(|thread| thread.group == group && !thread.is_stuck.load(Ordering::Relaxed))
        };
        let shared = sound()
            .min_by_key(|thread| thread.inbox.strong_count())
            .filter(|_| sound().count() >= self.threads_max)
            .and_then(|thread| Some((thread.inbox.upgrade()?, Arc::clone(&thread.is_stuck))));
        let Some((inbox, is_stuck)) = shared else {
            threads.push(self.start_thread(group, job)?);
            return Ok(());
        };
        drop(threads);
        let offer = Offer::send(job, &inbox);
        tokio::spawn(async move {
            tokio::time::sleep(STUCK_AFTER).await;
            let Some((job, _)) = offer.take_back(&is_stuck) else {
                return;
            };
            tracing::warn!(pool = self.name, "a thread that connections share is stuck");
            if let Err(error) = self.place(group, job) {
                tracing::warn!(%error, "cannot start a thread for a connection");
            }
        });
        Ok(())
    }

    fn start_thread(&self, group: u64, job: Job) -> io::Result<Thread> {
        let (inbox, offers) = mpsc::unbounded_channel();
        Offer::send(job, &inbox);
        let mut thread = Thread {
            id: None,
            group,
            inbox: inbox.downgrade(),
            is_stuck: Arc::default(),
        };
        let is_stuck = Arc::clone(&thread.is_stuck);
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime
            .thread_name(format!("helper-{}", self.name))
            .max_blocking_threads(self.helpers_max)
            .thread_keep_alive(HELPER_KEEP_ALIVE)
            .enable_all();
        let run = move || match runtime.build() {
            Ok(runtime) => LocalSet::new().block_on(&runtime, take_offers(offers, &is_stuck)),
            Err(error) => tracing::warn!(%error, "cannot make a runtime for a connection"),
        };
        let builder = std::thread::Builder::new().name(self.name.into());
        thread.id = Some(builder.spawn(run)?.thread().id());
        Ok(thread)
    }
}

/// Starts each job that is offered, until the last one has ended.
async fn take_offers(mut offers: mpsc::UnboundedReceiver<Offer>, is_stuck: &AtomicBool) {
    while let Some(offer) = offers.recv().await {
        let taken = offer.0.lock().take();
        is_stuck.store(false, Ordering::Relaxed);
        if let Some((job, inbox)) = taken {
            tokio::task::spawn_local(async move {
                let _inbox = inbox;
                CONNECTIONS.set(CONNECTIONS.get() + 1);
                job().await;
                CONNECTIONS.set(CONNECTIONS.get() - 1);
            });
        }
    }
}

impl Offer {
    /// If the thread has failed to start, the job is dropped with the offer.
    fn send(job: Job, inbox: &Inbox) -> Self {
        let offer = Self(Arc::new(Mutex::new(Some((job, inbox.clone())))));
        inbox.send(offer.clone()).ok();
        offer
    }

    /// Marks the thread as stuck if it has not taken the job. That happens under the offer's lock, so
    /// the thread clears the mark when it gets to the offer.
    fn take_back(&self, is_stuck: &AtomicBool) -> Option<(Job, Inbox)> {
        let mut offered = self.0.lock();
        is_stuck.fetch_or(offered.is_some(), Ordering::Relaxed);
        offered.take()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::future::pending;
    use std::thread;

    use super::*;

    /// Starts a connection that never ends, and returns its thread.
    async fn occupy(pool: &'static ThreadPool, group: u64) -> ThreadId {
        let (started, thread) = oneshot::channel();
        drop(pool.run(group, async move || {
            started.send(thread::current().id()).unwrap();
            pending::<()>().await;
        }));
        thread.await.unwrap()
    }

    #[tokio::test]
    async fn connections_share_threads_only_once_the_pool_is_full() {
        static POOL: ThreadPool = ThreadPool::new("test", 3, 1);
        let mut threads = Vec::new();
        for _ in 0..9 {
            threads.push(occupy(&POOL, 0).await);
        }
        assert_eq!(HashSet::<_>::from_iter(&threads[..3]).len(), 3);
        assert_eq!(HashSet::<_>::from_iter(&threads).len(), 3);
    }

    #[tokio::test]
    async fn a_connection_knows_whether_it_shares_its_thread() {
        static POOL: ThreadPool = ThreadPool::new("test", 1, 1);
        assert!(!POOL.run(0, async || is_thread_shared()).await.unwrap());
        occupy(&POOL, 0).await;
        assert!(POOL.run(0, async || is_thread_shared()).await.unwrap());
    }

    #[tokio::test]
    async fn only_a_thread_with_one_connection_changes_its_group_and_only_to_one_with_room() {
        static POOL: ThreadPool = ThreadPool::new("test", 1, 1);
        let regroup = |from, to| POOL.run(from, async move || POOL.regroup_this_thread(to));
        assert!(regroup(0, 1).await.unwrap());
        occupy(&POOL, 2).await;
        assert!(!regroup(2, 3).await.unwrap());
        assert!(!regroup(4, 2).await.unwrap());
    }

    #[tokio::test]
    async fn groups_never_share_a_thread() {
        static POOL: ThreadPool = ThreadPool::new("test", 1, 1);
        assert_ne!(occupy(&POOL, 0).await, occupy(&POOL, 1).await);
    }

    #[tokio::test]
    async fn a_new_connection_does_not_wait_for_a_thread_that_is_stuck() {
        static POOL: ThreadPool = ThreadPool::new("test", 1, 1);
        let (release, released) = std::sync::mpsc::channel();
        let (started, has_started) = oneshot::channel();
        let stuck = POOL.run(0, async move || {
            started.send(()).unwrap();
            released.recv().unwrap();
            thread::current().id()
        });
        has_started.await.unwrap();
        let other = occupy(&POOL, 0).await;
        release.send(()).unwrap();
        assert_ne!(stuck.await.unwrap(), other);
    }
}
