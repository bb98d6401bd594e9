//! A slot for one piece of work that runs beside a copy's task.

use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;

/// Holds at most one running future. Starting another cancels it, and so does dropping the slot.
///
/// The result of a cancelled future is never delivered. The state machines rely on that, so their
/// events need no identifiers. The future is spawned, so it makes progress even while the copy's
/// task is waiting for a sync.
#[derive(Debug)]
pub(super) struct Operation<T>(Option<AbortOnDropHandle<T>>);

impl<T> Default for Operation<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T: Send + 'static> Operation<T> {
    pub(super) fn start(&mut self, work: impl Future<Output = T> + Send + 'static) {
        self.0 = Some(AbortOnDropHandle::new(tokio::spawn(work.in_current_span())));
    }

    pub(super) fn cancel(&mut self) {
        self.0 = None;
    }

    pub(super) fn is_running(&self) -> bool {
        self.0.is_some()
    }

    /// Waits for the result and empties the slot. It never ends while the slot is empty. Dropping
    /// the returned future loses nothing.
    pub(super) async fn finished(&mut self) -> T {
        let Some(running) = &mut self.0 else {
            return std::future::pending().await;
        };
        let joined = running.await;
        self.0 = None;
        match joined {
            Ok(result) => result,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is stopping, and is about to drop this future.
            Err(_) => std::future::pending().await,
        }
    }
}
