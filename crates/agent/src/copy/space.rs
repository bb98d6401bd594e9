//! What a copy does about its drive's space: it keeps a thick image thick, offers a stale one, and lets its
//! guests wait for room.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::OptionFuture;
use tidewater_device::{Error, Reply, Request};
use tidewater_ownership::{DiskRecord, Requester, Validity};
use tidewater_volume::Staging;

use super::handle::LocalCopy;
use crate::drives::Patience;

/// The pause before a thick copy that found no room tries again. It is a judgement.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Gives a thick copy its blocks whenever it lacks some, for as long as it is open.
pub(super) async fn keep_provisioned(copy: &LocalCopy) {
    const WORK: &str = "take the space of a thick disk";
    loop {
        // Few disks are thick, so this future is kept out of that of every copy.
        let failure = Box::pin(copy.provision()).await.err();
        match &failure {
            Some(error) => copy.set_error(WORK, error),
            None => copy.clear_error(WORK),
        }
        tokio::select! {
            () = copy.provisioning_due.notified() => {}
            Some(()) = OptionFuture::from(failure.map(|_| tokio::time::sleep(RETRY_INTERVAL))) => {}
        }
    }
}

impl LocalCopy {
    /// Takes in what `record` says about the copy's space. This must precede the opening of the gate, so that
    /// no trim frees a thick disk's blocks.
    pub(super) fn reconcile_space(&self, record: &DiskRecord) {
        let is_own = !self.volume.identity().is_in_place();
        let is_live =
            record.is_in_use(self.id()) && self.volume.epochs().validity == Validity::Live;
        (self.volume.image()).set_thick(record.provisioning.is_thick() && is_live);
        self.provisioning_due.notify_one();
        let retired = record.retired_copy(self.id());
        let may_go = retired.is_some_and(|retired| retired.discard || retired.is_expendable());
        self.drive.pressure.set_stale(self.id(), may_go && is_own);
    }

    /// Gives the image the blocks that it lacks, if it is thick.
    pub(super) async fn provision(&self) -> io::Result<()> {
        if self.volume.image().awaits_blocks() {
            let volume = Arc::clone(&self.volume);
            (self
                .drive
                .with_room(&self.context, Patience::Shared, move || volume.provision()))
            .await?;
            self.context.report_due.notify_one();
        }
        Ok(())
    }

    /// Frees the space of this closed copy's image, once that has been deleted. It blocks.
    pub(crate) fn free_deleted_image(&self) {
        if !self.holds_instant()
            && let Err(error) = self.volume.free_deleted_image()
        {
            tracing::warn!(%error, "a deleted image keeps its space until its last connection has ended");
        }
    }

    /// Serves a write. If that finds no room, it is tried again for as long as a stale copy may give way. It
    /// waits outside the gate, so it never delays a handoff.
    pub(super) async fn write_with_room(
        &self,
        staging: Staging,
        requester: Requester,
        request: Request,
        mut hung_up: Pin<&mut impl Future<Output = ()>>,
    ) -> Result<Reply, Error> {
        let mut has_failed = false;
        loop {
            let may_get_room = self.drive.pressure.has_stale_copies();
            let write =
                (self.volume).execute_with(staging, requester, request.clone(), &mut hung_up);
            match write.await {
                Err(Error::NoSpace) if may_get_room => has_failed = true,
                // A refusal says that nothing has landed, and a part of an earlier try may have.
                Err(Error::NotOwner | Error::ReadOnly | Error::Fenced) if has_failed => {
                    return Err(Error::NoSpace);
                }
                reply => return reply,
            }
            self.drive.want_room(&self.context, request.data_bytes());
            tokio::select! {
                biased;
                () = &mut hung_up => return Err(Error::MustDisconnect("the guest has gone".into())),
                is_hopeful = self.drive.await_room() => is_hopeful.then_some(()).ok_or(Error::NoSpace)?,
            }
        }
    }
}
