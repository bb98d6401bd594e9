//! Starts blocking work as tokio does, but waits while the system has no thread for it.
//!
//! Tokio queues work if its pool cannot grow, but panics if that pool has no thread at all, and offers no call that
//! fails instead. So the executable's `pthread_create` tries again if [`must_start_thread`] says so.
//! It must not if the pool has a thread, because tokio holds the lock that this thread needs to go on.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

/// Every runtime keeps an idle thread for at least this long.
const KEEP_ALIVE_MIN: Duration = Duration::from_millis(300);

thread_local! {
    /// The pool to which this thread is giving work just now.
    static SPAWNING: RefCell<Option<Jobs>> = const { RefCell::new(None) };
    /// The work that this thread has given to its own runtime.
    static OWN: Jobs = Jobs::default();
}

/// Keeps track of the work of one runtime's blocking pool.
#[derive(Clone, Debug, Default)]
pub struct Jobs(Arc<Mutex<Tally>>);

#[derive(Debug, Default)]
struct Tally {
    /// Work counts once the pool has accepted it, which may be after it has ended.
    unfinished: isize,
    last_end: Option<Instant>,
}

impl Jobs {
    /// Runs `work` on the blocking pool of `runtime`.
    pub fn spawn<T: Send + 'static>(
        &self,
        runtime: &Handle,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> JoinHandle<T> {
        let jobs = self.clone();
        // A thread that is ending may have lost its variables.
        SPAWNING.try_with(|it| it.replace(Some(self.clone()))).ok();
        let job = runtime.spawn_blocking(move || {
            let result = work();
            let mut tally = jobs.0.lock();
            (tally.unfinished, tally.last_end) = (tally.unfinished - 1, Some(Instant::now()));
            result
        });
        SPAWNING.try_with(RefCell::take).ok();
        self.0.lock().unfinished += 1;
        job
    }
}

/// Like [`tokio::task::spawn_blocking`].
pub fn spawn_blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<T> {
    let jobs = OWN.try_with(Jobs::clone).unwrap_or_default();
    jobs.spawn(&Handle::current(), work)
}

/// Whether the thread that the caller is starting may be the only one of a pool, without which the process would end.
pub fn must_start_thread() -> bool {
    let jobs = SPAWNING.try_with(|it| it.borrow().clone());
    jobs.ok().flatten().is_some_and(|jobs| {
        let tally = jobs.0.lock();
        tally.unfinished <= 0
            && tally
                .last_end
                .is_none_or(|at| at.elapsed() >= KEEP_ALIVE_MIN)
    })
}
