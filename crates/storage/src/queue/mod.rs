//! Runs reads and writes without a thread for each, so that a device can work on many at once.
//!
//! Each thread has an io_uring of its own, which is made when the thread first needs it. A thread
//! that runs tasks has one more task, which submits to the ring and takes its completions. Any other
//! thread does that itself, inside [`block_on`]. Where io_uring is not available, the same
//! transfers are made with plain system calls.

mod driver;
mod helpers;
mod ring;
mod transfer;
mod worker;

use std::cell::Cell;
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
    static IS_BLOCKING: Cell<bool> = const { Cell::new(false) };
}

/// Whether this thread is inside [`block_on`], and so may wait for a device.
pub fn is_blocking() -> bool {
    IS_BLOCKING.get()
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
    struct Restore(bool);
    impl Drop for Restore {
        fn drop(&mut self) {
            IS_BLOCKING.set(self.0);
        }
    }

    let _restore = Restore(IS_BLOCKING.replace(true));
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
    if is_blocking() {
        return work();
    }
    join(tidewater_blocking::spawn_blocking(work)).await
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
pub async fn on_blocking_thread<Work>(work: Work) -> Work::Output
where
    Work: Future<Output: Send> + Send + 'static,
{
    if is_blocking() {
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
    match submit(transfer, attempt)?.await {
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
