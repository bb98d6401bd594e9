//! The task that drives the ring of a thread which runs other tasks too.
//!
//! The task never polls. A server that does keeps the whole thread awake, and the runtime then sees
//! the ring's completions at once (see [`tidewater_device::Polling`]).

use std::future::poll_fn;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::task::Poll;

use parking_lot::{Mutex, MutexGuard};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::ring::Ring;

/// Makes sure that a task of this thread's runtime will submit what has been pushed to `ring`.
pub(super) fn start_or_wake(ring: &Arc<Mutex<Ring>>, mut locked: MutexGuard<'_, Ring>) {
    if let Some(driver) = locked.driver.take() {
        driver.wake();
    }
    let has_driver = std::mem::replace(&mut locked.has_driver, true);
    drop(locked);
    if !has_driver {
        tokio::spawn(Driver(Arc::clone(ring)).run());
    }
}

fn watch(descriptor: OwnedFd) -> io::Result<AsyncFd<OwnedFd>> {
    // SAFETY: an `OwnedFd` keeps the same descriptor open for as long as it lives.
    Ok(unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?)
}

struct Driver(Arc<Mutex<Ring>>);

impl Driver {
    async fn run(self) {
        let descriptor = self.0.lock().descriptor();
        let readiness = descriptor
            .and_then(watch)
            .inspect_err(|error| tracing::warn!(%error, "cannot watch an io_uring"));
        loop {
            let is_idle = {
                let mut ring = self.0.lock();
                ring.turn();
                ring.is_idle()
            };
            match &readiness {
                _ if is_idle => self.sleep(None).await,
                Ok(readiness) => self.sleep(Some(readiness)).await,
                Err(_) => tokio::task::yield_now().await,
            }
        }
    }

    /// Waits until a transfer is pushed, or until the ring's descriptor shows a completion.
    async fn sleep(&self, readiness: Option<&AsyncFd<OwnedFd>>) {
        let mut has_slept = false;
        poll_fn(|context| {
            let ready = readiness.map(|readiness| readiness.poll_read_ready(context));
            if let Some(Poll::Ready(ready)) = ready {
                if let Ok(mut ready) = ready {
                    ready.clear_ready();
                }
                return Poll::Ready(());
            }
            let mut ring = self.0.lock();
            // On a runtime with several threads, a transfer may have been pushed since the last turn.
            if std::mem::replace(&mut has_slept, true) || ring.has_unsubmitted() {
                ring.driver = None;
                return Poll::Ready(());
            }
            if readiness.is_none() && !ring.is_idle() {
                return Poll::Ready(());
            }
            ring.driver = Some(context.waker().clone());
            Poll::Pending
        })
        .await;
    }
}

impl Drop for Driver {
    /// The runtime is stopping. Other threads may be waiting for the ranges that its transfers hold.
    fn drop(&mut self) {
        let mut ring = self.0.lock();
        ring.drain();
        ring.has_driver = false;
        ring.driver = None;
    }
}
