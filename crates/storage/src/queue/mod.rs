//! Runs reads and writes without a thread for each, so that a device can work on many at once.
//!
//! Each thread has an io_uring of its own, which is made when the thread first needs it. A thread
//! that runs tasks has one more task, which submits to the ring and takes its completions. Any other
//! thread does that itself, inside [`block_on`]. Where io_uring is not available, the same
//! transfers are made with plain system calls.
//!
//! Invariant: nothing blocks a thread that has requests on its ring. Suppose that a thread makes two writes at once. The
//! first flushes the drive, and the second needs a lock. The lock's holder is syncing a file, and so waits for every flush.
//! If the thread blocked on that lock, nobody would see the flush end. So asynchronous code blocks only through
//! [`unblock`], which gives the work to another thread whenever this one has requests. Clippy's `disallowed-methods`
//! keeps [`block_on`] out of such code, and a debug build checks each call.

mod driver;
mod helpers;
mod ring;
mod transfer;
mod worker;

use std::cell::RefCell;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::Thread;

use tidewater_device::Buffer;
use tokio::sync::{Semaphore, oneshot};
use tokio::task::JoinHandle;

pub(crate) use self::helpers::Helpers;
pub(crate) use self::ring::Attempt;
use self::ring::{Completed, Ring};
pub(crate) use self::transfer::{Direction, Transfer, read_all, write_all};
pub use self::worker::Worker;

/// The most work that one thread has in [`on_blocking_thread`] at once. A runtime that serves guests
/// must allow more blocking threads than this, or it could deadlock.
pub const DEPENDENT_JOBS_MAX: usize = 6;

thread_local! {
    static DEPENDENT_JOBS: Arc<Semaphore> = Arc::new(Semaphore::new(DEPENDENT_JOBS_MAX));
    /// Present inside [`block_on`]. Each of that call's requests has a clone until its result has been taken.
    static REQUESTS: RefCell<Option<Arc<()>>> = const { RefCell::new(None) };
}

/// Whether this thread is inside [`block_on`], and so has no runtime to keep waiting. It may still have requests.
pub fn is_blocking() -> bool {
    REQUESTS.with_borrow(Option::is_some)
}

/// Counts as a request of the future that this thread is blocking on, until the result is dropped. A simulation has
/// no other thread, and makes no transfers, so nothing counts there.
pub(crate) fn begin_request() -> Option<Arc<()>> {
    REQUESTS
        .with_borrow(Clone::clone)
        .filter(|_| Ring::was_wanted())
}

/// Whether the future that this thread is blocking on has requests on its ring, or in the queue for a range.
fn has_requests() -> bool {
    REQUESTS.with_borrow(|it| it.as_ref().is_some_and(|it| Arc::strong_count(it) > 1))
}

/// Whether this process may use io_uring.
pub fn has_io_uring() -> bool {
    io_uring::IoUring::new(1).is_ok()
}

/// Submits this thread's transfers and wakes those that have ended, ahead of the task that would. It
/// makes no system call unless there is something to do.
pub fn poll_ring() {
    if let Some(ring) = Ring::existing() {
        ring.lock().turn();
    }
}

/// Runs `work` to its end on this thread, together with the I/O that it submits.
pub fn block_on<T>(work: impl Future<Output = T>) -> T {
    struct Unpark {
        thread: Thread,
        is_woken: AtomicBool,
    }
    impl Wake for Unpark {
        fn wake(self: Arc<Self>) {
            self.wake_by_ref();
        }

        fn wake_by_ref(self: &Arc<Self>) {
            self.is_woken.store(true, Ordering::Release);
            self.thread.unpark();
        }
    }
    struct Restore(Option<Arc<()>>);
    impl Drop for Restore {
        fn drop(&mut self) {
            REQUESTS.set(self.0.take());
        }
    }

    debug_assert!(
        !has_requests(),
        "nothing blocks a thread that has requests on its ring"
    );
    let _restore = Restore(REQUESTS.replace(Some(Arc::new(()))));
    // The caller may be a task, whose runtime would otherwise make `work` yield to it.
    let mut work = pin!(tokio::task::unconstrained(work));
    let unpark = Arc::new(Unpark {
        thread: std::thread::current(),
        is_woken: false.into(),
    });
    let waker = Waker::from(Arc::clone(&unpark));
    loop {
        if let Poll::Ready(result) = work.as_mut().poll(&mut Context::from_waker(&waker)) {
            // A transfer that `work` gave up on holds its range until its completion is taken.
            if let Some(ring) = Ring::existing().filter(|ring| !ring.lock().has_driver) {
                ring.lock().drain();
            }
            return result;
        }
        while !unpark.is_woken.swap(false, Ordering::Acquire) {
            if !Ring::existing().is_some_and(|ring| ring.lock().wait()) {
                std::thread::park();
            }
        }
    }
}

/// Runs `work`, which may wait for a device, on a thread that is allowed to block.
pub async fn unblock<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    if !is_blocking() {
        join(tidewater_blocking::spawn_blocking(work)).await
    } else if has_requests() {
        on_spare_thread(async { work() }).await
    } else {
        work()
    }
}

/// Runs `work` to its end on a thread that no other work is waiting for.
#[expect(clippy::disallowed_methods, reason = "another thread blocks")]
pub async fn on_spare_thread<Work>(work: Work) -> Work::Output
where
    Work: Future<Output: Send> + Send + 'static,
{
    let span = tracing::Span::current();
    let work = move || span.in_scope(|| block_on(work));
    Helpers::spare().spawn(work).await
}

async fn join<T>(job: JoinHandle<T>) -> T {
    match job.await {
        Ok(result) => result,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is stopping, and is about to drop this future.
        Err(_) => std::future::pending().await,
    }
}

/// Runs `work`, which makes several blocking calls, on one thread that is allowed to block. Once it has
/// begun, it runs to its end there even if this future is dropped.
///
/// Unlike the work of [`unblock`], this may wait for a task of the calling thread, which may in turn
/// need a blocking thread. It therefore never takes the last ones: see [`DEPENDENT_JOBS_MAX`].
#[expect(clippy::disallowed_methods, reason = "another thread blocks")]
pub async fn on_blocking_thread<Work>(work: Work) -> Work::Output
where
    Work: Future<Output: Send> + Send + 'static,
{
    if has_requests() {
        return on_spare_thread(work).await;
    } else if is_blocking() {
        return work.await;
    }
    let place = DEPENDENT_JOBS.with(Arc::clone).acquire_owned().await;
    unblock(move || {
        let _place = place;
        block_on(work)
    })
    .await
}

/// Makes `transfer`, whose range must have been granted, and returns what it has read. Once it has
/// been submitted, it runs to its end and keeps its range locked until then, even if this future is
/// dropped.
pub(crate) async fn run(transfer: Transfer, helpers: Helpers) -> io::Result<Buffer> {
    match try_on_ring(transfer, Attempt::MayWait).await {
        Ok(result) => result,
        Err(transfer) => helpers.run(move || transfer.run_with_plain_calls()).await,
    }
}

/// Like [`run`], but gives the transfer back if this thread's ring could not make all of it.
pub(crate) async fn try_on_ring(
    transfer: Transfer,
    attempt: Attempt,
) -> Result<io::Result<Buffer>, Box<Transfer>> {
    let completed = submit(transfer, attempt)?;
    let _request = begin_request();
    match completed.await {
        Ok((transfer, Some(result))) => Ok(result.map(|()| transfer.into_buffer())),
        Ok((transfer, None)) => Err(Box::new(transfer)),
        Err(error) => Ok(Err(io::Error::other(error))),
    }
}

fn submit(
    transfer: Transfer,
    attempt: Attempt,
) -> Result<oneshot::Receiver<Completed>, Box<Transfer>> {
    let Some(ring) = Ring::of_this_thread() else {
        return Err(Box::new(transfer));
    };
    let mut locked = ring.lock();
    let completed = locked.push(transfer, attempt);
    if !is_blocking() {
        driver::start_or_wake(&ring, locked);
    }
    Ok(completed)
}

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::sync::mpsc;
    use std::time::Duration;

    use futures_util::future::join;

    use super::*;
    use crate::{Directory, LocalDirectory, Operation};

    #[test]
    fn work_that_blocks_may_wait_for_a_request_of_its_own_thread() {
        let directory = tempfile::tempdir().unwrap();
        let directory = LocalDirectory(directory.path().to_owned());
        let file = directory.create(Path::new("file")).unwrap();
        let (ended, has_ended) = mpsc::channel();
        let request = async {
            file.submit(Operation::Read(0..4096)).await.unwrap();
            ended.send(()).ok();
        };
        let waiter = unblock(move || has_ended.recv_timeout(Duration::from_secs(20)));
        block_on(join(request, waiter)).1.unwrap();
    }
}
