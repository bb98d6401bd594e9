//! Holds one instant of a disk, for a new disk that is being copied from it.
//!
//! The disk's guests carry on. What they overwrite is saved until the instant is dropped. Nothing about
//! it is stored, so a copy starts again if this owner crashes or hands the disk over.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tidewater_device::{BlockDevice, Reply, Request};
use tidewater_mirror::Class;
use tidewater_ownership::{DiskRecord, Epoch, Origin};
use tidewater_transport::Connection;
use tidewater_volume::{FrozenView, unblock};
use tokio::time::sleep;

use super::handle::LocalCopy;
use crate::context::Context;
use crate::peer::forwarding::{PacedReads, Pacer};
use crate::peer::handshake::{PeerResponse, send_response};
use crate::peer::socket_route::overhead;
use crate::threads;

/// How often a lender checks that the new disk is still being made. Its host may have gone without
/// closing the connection. The value is a judgement.
const WANTED_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// Why a copy has no instant of its disk to offer.
#[derive(Debug, thiserror::Error)]
pub(crate) enum FreezeError {
    #[error("its owner is not serving it")]
    NotServing,
    #[error("it is being reverted to a snapshot")]
    Reverting,
    #[error(transparent)]
    Device(#[from] tidewater_device::Error),
    #[error(transparent)]
    Snapshot(#[from] super::SnapshotError),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// One instant of a disk that this host owns. Dropping it frees what was saved for it.
#[derive(Debug)]
pub(crate) struct FrozenTemplate {
    copy: Arc<LocalCopy>,
    _lent: Arc<()>,
    pub frozen_view: Arc<FrozenView>,
}

impl FrozenTemplate {
    /// Opens the snapshot that the disk of `new` is to be made from. If it names none, this takes an instant that has every
    /// write which was acknowledged before the call.
    pub(crate) async fn take(copy: Arc<LocalCopy>, new: &DiskRecord) -> Result<Self, FreezeError> {
        if let Origin::Template {
            snapshot: Some(id), ..
        } = new.origin
        {
            return Ok(Self {
                frozen_view: copy.open_snapshot(id).await?,
                _lent: Arc::clone(&copy.lent),
                copy,
            });
        }
        let before = copy.volume.gate().known_attachments();
        // The saved blocks are bounded by the disk's size, and by the free space.
        let open = move || {
            let frozen_view = copy.volume.open_view_if_serving(u64::MAX)?;
            io::Result::Ok(frozen_view.map(|frozen_view| Self {
                _lent: Arc::clone(&copy.lent),
                copy,
                frozen_view,
            }))
        };
        let frozen = unblock(open).await?.ok_or(FreezeError::NotServing)?;
        let after = frozen.copy.volume.gate().known_attachments();
        if after.reverting().is_some() || after.revert() != before.revert() {
            return Err(FreezeError::Reverting);
        }
        // An owner whose sync standby has replaced it may hold writes that the disk never had.
        frozen.copy.volume.wait_for_standby(false).await?;
        Ok(frozen)
    }
}

impl BlockDevice for FrozenTemplate {
    fn size_bytes(&self) -> u64 {
        self.frozen_view.size_bytes()
    }

    fn is_read_only(&self) -> bool {
        true
    }

    async fn execute(&self, request: Request) -> Result<Reply, tidewater_device::Error> {
        self.copy.execute_on(&self.frozen_view, request).await
    }
}

impl Drop for FrozenTemplate {
    fn drop(&mut self) {
        let (volume, frozen_view) = (Arc::clone(&self.copy.volume), Arc::clone(&self.frozen_view));
        self.copy
            .context
            .runtime
            .spawn(tidewater_volume::unblock(move || {
                frozen_view.disconnect("the copy of the template has ended");
                if let Err(error) = volume.stop_tracking_if_unused() {
                    tracing::debug!(%error, "cannot stop tracking a template's writes");
                }
            }));
    }
}

/// Serves one instant of `copy` as NBD, to the host that is making the disk of `new`. The data shares
/// the link with moves, and gives way to guests and standbys.
pub(crate) async fn lend_template(
    copy: Arc<LocalCopy>,
    new: Arc<DiskRecord>,
    mut connection: Connection,
) -> io::Result<()> {
    let (context, drive) = (Arc::clone(&copy.context), copy.thread_group);
    let frozen = match FrozenTemplate::take(copy, &new).await {
        Ok(frozen) => frozen,
        Err(error) => {
            let refusal = PeerResponse::Refused(error.to_string());
            return send_response(&mut connection, &refusal).await;
        }
    };
    let rank = (0, new.owner.copy.0);
    let pacer = Pacer::new(&context, &new.owner.host, overhead(&connection));
    let size_bytes = frozen.size_bytes();
    let device = PacedReads::new(frozen, pacer.in_class(Class::Bulk { rank }));
    let revoked = context.security.revoked(connection.peer());
    let serve = async move |mut connection| {
        send_response(&mut connection, &PeerResponse::Template { size_bytes }).await?;
        tokio::select! {
            served = tidewater_nbd::transmit(connection, &device, revoked) => served,
            () = until_unwanted(&context, &new) => Ok(()),
        }
    };
    threads::LEND.serve(drive, connection, serve).await?
}

/// Waits until the registry says that the disk of `new` is no longer being made.
async fn until_unwanted(context: &Arc<Context>, new: &DiskRecord) {
    loop {
        sleep(WANTED_CHECK_INTERVAL).await;
        match context.locate(new.id, &new.name).await {
            Ok(now) if now.record.epoch > Epoch::UNINITIALIZED => return,
            Err(error) if error.is_not_found() => return,
            _ => {}
        }
    }
}
