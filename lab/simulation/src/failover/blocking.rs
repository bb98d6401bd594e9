//! A deterministic stand-in for the threads on which a `Volume` runs its blocking work.

use std::sync::mpsc;
use std::task::{Context, Poll, Waker};

use futures_util::future::LocalBoxFuture;
use tokio::runtime::{Builder, Runtime};

/// A tokio runtime whose only blocking thread works only when the history tells it to.
///
/// A guest's request hands its flush to `spawn_blocking`. That work queues up behind a job that
/// occupies the thread until [`BlockingPool::run_queued`] is called. The caller then waits, so the
/// two threads never run at once and a seed still replays exactly.
pub(super) struct BlockingPool {
    /// Ends the occupying job, and seeds the thread. It is dropped before the runtime, which waits
    /// for that job.
    release: mpsc::Sender<u64>,
    runtime: Runtime,
}

impl BlockingPool {
    pub(super) fn new() -> Self {
        let runtime = Builder::new_current_thread()
            .max_blocking_threads(1)
            .build()
            .expect("a runtime starts");
        let (release, _has_started) = occupy(&runtime);
        Self { release, runtime }
    }

    /// Polls `future` once. Any blocking work that it starts is queued.
    pub(super) fn poll<T>(&self, future: &mut LocalBoxFuture<'static, T>) -> Poll<T> {
        let _context = self.runtime.enter();
        future
            .as_mut()
            .poll(&mut Context::from_waker(Waker::noop()))
    }

    /// Runs all of the queued work, in order, and returns when it is done.
    pub(super) fn run_queued(&mut self) {
        let (release, has_started) = occupy(&self.runtime);
        std::mem::replace(&mut self.release, release)
            .send(fastrand::u64(..))
            .expect("the thread is occupied");
        has_started.recv().expect("the next job starts");
    }
}

/// Queues a job that occupies the thread. Returns the sender that ends the job, and a receiver that
/// is told when the job starts.
fn occupy(runtime: &Runtime) -> (mpsc::Sender<u64>, mpsc::Receiver<()>) {
    let (release, released) = mpsc::channel();
    let (started, has_started) = mpsc::channel();
    runtime.spawn_blocking(move || {
        // Nobody waits for the start of the first job.
        started.send(()).ok();
        if let Ok(seed) = released.recv() {
            fastrand::seed(seed);
        }
    });
    (release, has_started)
}
