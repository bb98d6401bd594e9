//! The threads that make a transfer's system calls where a ring cannot.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::io;
use std::sync::LazyLock;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_blocking::Jobs;
use tokio::runtime::{Builder, Runtime};

use super::{is_blocking, join};

const THREAD_NAME: &str = "io-helper";
/// The most helpers of one file system. Without io_uring this is the drive's depth, and with it they
/// mostly wait for the same locks. The value is a judgement.
const THREADS_MAX: usize = 8;
/// Each spare thread works for one request, so this bound is only against a runaway.
const SPARE_THREADS_MAX: usize = 4096;
/// How long an idle helper is kept. The value is a judgement.
const KEEP_ALIVE: Duration = Duration::from_millis(300);

thread_local! {
    /// Whether this thread is doing the work of [`Helpers::run`].
    static IS_HELPING: Cell<bool> = const { Cell::new(false) };
}

/// The helpers of each file system, by its device. A runtime that has no work has no thread.
static BY_DEVICE: Mutex<BTreeMap<u64, Helpers>> = Mutex::new(BTreeMap::new());

/// The helper threads of one file system, so that one which hangs takes no other's threads.
///
/// Their work holds ranges of files, for which the work of [`super::unblock`] may be waiting. The two
/// must therefore not queue for the same threads, and a helper must wait for nothing but the kernel.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Helpers(&'static (Runtime, Jobs));

impl Helpers {
    pub(crate) fn of(device: u64) -> io::Result<Self> {
        let mut by_device = BY_DEVICE.lock();
        if let Some(helpers) = by_device.get(&device) {
            return Ok(*helpers);
        }
        let helpers = Self::new(THREAD_NAME, THREADS_MAX)?;
        by_device.insert(device, helpers);
        Ok(helpers)
    }

    /// Returns the threads for work that may wait for anything, even for a thread of any other pool.
    pub(super) fn spare() -> Self {
        static SPARE: LazyLock<Helpers> = LazyLock::new(|| {
            Helpers::new("spare", SPARE_THREADS_MAX)
                .expect("a runtime without drivers opens nothing")
        });
        *SPARE
    }

    fn new(name: &str, threads_max: usize) -> io::Result<Self> {
        let runtime = Builder::new_current_thread()
            .thread_name(name)
            .max_blocking_threads(threads_max)
            .thread_keep_alive(KEEP_ALIVE)
            .build()?;
        Ok(Self(Box::leak(Box::new((runtime, Jobs::default())))))
    }

    /// Whether this thread is a helper of any file system, or stands in for one. It may then have requests on its ring.
    pub(crate) fn is_this_thread() -> bool {
        IS_HELPING.get()
    }

    /// Runs `work` on a helper, or on this thread if that is allowed to block.
    pub(crate) async fn run<T: Send + 'static>(
        self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let work = || {
            let was_helping = IS_HELPING.replace(true);
            let result = work();
            IS_HELPING.set(was_helping);
            result
        };
        if is_blocking() {
            return work();
        }
        self.spawn(work).await
    }

    pub(super) async fn spawn<T: Send + 'static>(
        self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (runtime, jobs) = self.0;
        join(jobs.spawn(runtime.handle(), work)).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::queue::{REQUESTS, block_on};
    use crate::sync_plain;

    /// A write that gives up the map of holes syncs a directory, while the rest of its batch is in flight.
    #[test]
    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    fn a_thread_that_stands_in_for_a_helper_syncs_without_blocking_its_own_requests() {
        let file = tempfile::tempfile().unwrap();
        block_on(async {
            let _request = REQUESTS.with_borrow(Clone::clone);
            let helpers = Helpers::of(0).unwrap();
            helpers.run(move || sync_plain(&file)).await.unwrap();
        });
        assert!(!Helpers::is_this_thread());
    }
}
