//! The threads for the work that every host causes. Each *lane* has a runtime of its own.
//!
//! Invariant: no report queues behind orders or handshakes. The registry's client, the leader's loops and operators'
//! requests queue behind none of the three.
//!
//! Suppose that a large order changes the orders of 6,000 hosts. A runtime serves its tasks in turn, and a commit passes
//! through about ten. If they shared a runtime with those hosts' requests, each of the ten would wait for all of them, and
//! so would every pulse. `journal/slow-answers.md` has the measurements.

use std::cell::Cell;
use std::sync::OnceLock;

use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::JoinSet;

/// A lane gets half of the cores, so that it leaves some to the others, and at most this many. It is a judgement.
const THREADS_MAX: usize = 6;
/// A busy thread looks for ready sockets after this many tasks. Operators' sockets are among those.
const TASKS_PER_LOOK: u32 = 16;
/// On busy cores, this gives a thread of [`Lane::Bulk`] a third of another's time.
const BULK_NICENESS: i32 = 5;

/// See the module's documentation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lane {
    /// The hosts' and the followers' connections, and the reports on them. Nothing here may keep a thread waiting.
    Reports,
    /// A large fleet's orders and handshakes, which come in thousands and can wait.
    Bulk,
}

thread_local! {
    static CURRENT: Cell<Option<Lane>> = const { Cell::new(None) };
}

impl Lane {
    /// The lane of the caller's thread, unless that is one of the main runtime's.
    pub(crate) fn current() -> Option<Self> {
        CURRENT.get()
    }

    fn enter(self) {
        CURRENT.set(Some(self));
        if self == Self::Bulk
            && let Err(error) = rustix::process::nice(BULK_NICENESS)
        {
            tracing::debug!(%error, "cannot lower a thread's priority");
        }
    }

    /// The lane's threads are started by the first call.
    pub(crate) fn runtime(self) -> &'static Handle {
        static RUNTIMES: [OnceLock<Runtime>; 2] = [OnceLock::new(), OnceLock::new()];
        let start = || {
            let cores = std::thread::available_parallelism().map_or(1, usize::from);
            Builder::new_multi_thread()
                .worker_threads((cores / 2).clamp(2, THREADS_MAX))
                .thread_name(format!("{self:?}").to_lowercase())
                .on_thread_start(move || self.enter())
                .event_interval(TASKS_PER_LOOK)
                .enable_all()
                .build()
                .expect("the hosts' requests need a runtime")
        };
        RUNTIMES[self as usize].get_or_init(start).handle()
    }
}

/// Does `work` on another `runtime`. Dropping the future drops the work.
pub(crate) async fn run_on<T: Send + 'static>(
    runtime: &Handle,
    work: impl Future<Output = T> + Send + 'static,
) -> T {
    let mut task = JoinSet::new();
    task.spawn_on(work, runtime);
    match task.join_next().await {
        Some(Ok(result)) => result,
        Some(Err(error)) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // That runtime is ending, and with it the caller.
        _ => std::future::pending().await,
    }
}
