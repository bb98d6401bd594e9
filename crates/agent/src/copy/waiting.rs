//! An owner's wait for another host, which is reported and which an operator can overrule.
//!
//! Some owners cannot tell by themselves that it is safe to serve. Such an owner waits through
//! [`LocalCopy::wait_for_peers`]. The controller then raises the `owner_waiting` alert, and
//! `tidewater disk force-start` ends the wait through [`LocalCopy::overrule_wait`].

use tidewater_api::OwnerWait;
use tokio_util::sync::CancellationToken;

use super::handle::LocalCopy;

/// The wait that is under way. A copy has at most one at a time.
#[derive(Clone, Debug)]
pub(super) struct PeerWait {
    shown: OwnerWait,
    overruled: CancellationToken,
}

/// An operator has told the owner to serve without the hosts that it waited for.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Overruled;

/// Withdraws the report of a wait, also when the waiting task is cancelled.
struct EndWaitOnDrop<'a>(&'a LocalCopy);

impl Drop for EndWaitOnDrop<'_> {
    fn drop(&mut self) {
        self.0.status.send_modify(|status| status.waiting = None);
        self.0.context.report_due.notify_one();
    }
}

impl LocalCopy {
    /// Runs `until`, and reports `shown` to the controller for as long as that takes.
    ///
    /// An operator's command ends only this wait. A later wait may have another reason, so it must
    /// be overruled separately.
    pub(crate) async fn wait_for_peers<T>(
        &self,
        shown: OwnerWait,
        until: impl Future<Output = T>,
    ) -> Result<T, Overruled> {
        tracing::warn!("not serving yet: waiting {shown}");
        let overruled = CancellationToken::new();
        let wait = PeerWait {
            shown,
            overruled: overruled.clone(),
        };
        self.status
            .send_modify(|status| status.waiting = Some(wait));
        let _end = EndWaitOnDrop(self);
        self.context.report_due.notify_one();
        overruled.run_until_cancelled(until).await.ok_or(Overruled)
    }

    /// What this copy is waiting for, if anything.
    pub(super) fn current_wait(&self) -> Option<OwnerWait> {
        self.status
            .borrow()
            .waiting
            .as_ref()
            .map(|wait| wait.shown.clone())
    }

    /// Ends the wait that is under way, as an operator has ordered. Returns whether there was one.
    pub(crate) fn overrule_wait(&self) -> bool {
        let Some(wait) = self.status.borrow().waiting.clone() else {
            return false;
        };
        let _span = self.span().entered();
        tracing::warn!("an operator has overruled the wait {}", wait.shown);
        wait.overruled.cancel();
        true
    }
}
