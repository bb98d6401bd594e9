//! The exchange in which an owner has its standby export a backup. Both ends are here.
//!
//! ```text
//! owner                                              standby
//!   │ the hello names the backup and an instant ───────▶│ waits for a point that is so far on
//!   │◀─────────────────────────────── what its frozen view holds
//!   │ confirms the change record
//!   │ the changed blocks ──────────────────────────────▶│ opens the export
//!   │◀─────────────────────────────── the size of the changed blocks
//! ```
//!
//! Each disk of a VM has an exchange of its own. The first opens the VM's common point on all the standbys,
//! and holds it until the others have taken their readers from it.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};
use tidewater_ownership::{Backup, CopyLocation, CutId, DiskId, Position};
use tidewater_transport::Connection;
use tidewater_volume::{
    ChangedBlocks, CommonPoint, FrozenView, PackedBlocks, Terms, block_count, unblock,
};
use tokio::time::timeout_at;

use super::BackupError;
use super::exchange::{Exchange, await_point};
use super::owner::Begun;
use crate::context::Holder;
use crate::copy::handle::LocalCopy;
use crate::peer::handshake::{BackupInstant, PeerRequest};

/// How long after it last heard from the standby the owner waits for a broken stream. It is a judgement that
/// allows several reconnections.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// How many common points are tried. An idle VM gets one every two seconds, and the second that follows a
/// request is sure to be late enough.
const COMMON_POINTS_MAX: usize = 4;

/// What the standby says about the frozen view that it has opened.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Opened {
    /// The frozen view has every write up to here, and may have later ones of the same epoch.
    position: Position,
    size_bytes: u64,
    /// The common point that the frozen view is a part of, if one was asked for.
    cut: Option<CutId>,
}

/// The owner's handle on a frozen view that its standby has opened, and does not export yet.
pub(super) struct StandbyView {
    pub standby: CopyLocation,
    exchange: Exchange,
    opened: Opened,
}

impl StandbyView {
    /// Has the standbys of `disks` open frozen views of one instant, and returns them in the same order.
    pub(super) async fn open_all(disks: &[Begun]) -> Result<Vec<Self>, BackupError> {
        let (first, others) = disks.split_first().ok_or(BackupError::Gone)?;
        if others.is_empty() {
            return Ok(vec![
                Self::open(first, BackupInstant::Own(first.position)).await?,
            ]);
        }
        let positions = disks.iter().map(|disk| (disk.record.id, disk.position));
        let first = Self::open(first, BackupInstant::Common(positions.collect())).await?;
        let cut = (first.opened.cut).ok_or(BackupError::Standby("has no common point"))?;
        let others = (others.iter()).map(|disk| Self::open(disk, BackupInstant::Held(cut)));
        let others = try_join_all(others).await?;
        Ok([first].into_iter().chain(others).collect())
    }

    async fn open(disk: &Begun, instant: BackupInstant) -> Result<Self, BackupError> {
        let copy = &disk.copy;
        let unreachable = || BackupError::Standby("is out of reach");
        let standby = disk.standby().ok_or_else(unreachable)?.clone();
        let mirror = copy.mirror(standby.copy).ok_or_else(unreachable)?;
        let mut status = mirror.status();
        let connected = async { status.wait_for(|status| status.is_connected).await.is_ok() };
        let deadline = mirror.stats().heard_at + CONNECT_TIMEOUT;
        (timeout_at(deadline.into(), connected).await).map_err(|_| unreachable())?;

        let (from, id) = (copy.id(), disk.backup.id);
        let request = PeerRequest::Backup { from, id, instant };
        let mut exchange = Exchange::dial(copy, &standby, request).await?;
        let opened: Opened = exchange.receive().await?;
        // This copy has owned every epoch from the position's up to its own, so it has a record of every
        // write in such a point.
        let is_ours = opened.position >= disk.position
            && opened.position.epoch <= copy.volume.epochs().won
            && opened.size_bytes == copy.volume.size_bytes();
        match is_ours {
            true => Ok(Self {
                standby,
                exchange,
                opened,
            }),
            false => Err(BackupError::Standby("holds another state of the disk")),
        }
    }

    pub(super) fn size_bytes(&self) -> u64 {
        self.opened.size_bytes
    }

    /// Has the standby export its frozen view with these changed blocks, and returns their size.
    pub(super) async fn export(&mut self, changes: &[PackedBlocks]) -> io::Result<u64> {
        self.exchange.send_blocks(changes).await?;
        self.exchange.receive().await
    }
}

/// Runs the standby's end of the exchange.
pub(crate) async fn export_for_owner(
    copy: Arc<LocalCopy>,
    backup: &Backup,
    instant: BackupInstant,
    connection: Connection,
) -> io::Result<()> {
    let mut exchange = Exchange::accept(connection).await?;
    // The owner then takes the frozen view itself.
    if copy.volume.replica().has_unproven_point() {
        return Err(io::Error::other("the standby has yet to be compared"));
    }
    let (disk, common_points) = (copy.volume.identity().disk, &copy.context.common_points);
    let (holder, mut held) = (Holder::Backup(backup.id), None);
    let terms = copy.backup_terms(backup.pinned_bytes_max);
    let frozen_view = match instant {
        BackupInstant::Own(position) => open_own(&copy, position, terms).await?,
        BackupInstant::Common(positions) => {
            let point = open_common(&copy, positions, terms).await?;
            common_points.hold(holder, &point);
            held.insert(point).readers.get(&disk).cloned()
        }
        BackupInstant::Held(cut) => common_points.held_reader(holder, disk, cut),
    };
    let frozen_view =
        frozen_view.ok_or_else(|| io::Error::other("the standby has no such point"))?;
    let size_bytes = frozen_view.size_bytes();
    let opened = Opened {
        position: frozen_view.point().position,
        size_bytes,
        cut: held.as_ref().map(|point| point.cut.id),
    };
    exchange.send(&opened).await?;

    let changes = ChangedBlocks::new(size_bytes);
    let received = exchange.receive_blocks(block_count(size_bytes), |part| changes.add(part));
    received.await?;
    let changed_bytes = changes.len_bytes();
    copy.export_backup(backup, frozen_view, changes).await?;
    exchange.send(&changed_bytes).await
}

async fn open_own(
    copy: &LocalCopy,
    position: Position,
    terms: Terms,
) -> io::Result<Option<Arc<FrozenView>>> {
    let newest = || copy.volume.replica().point().map(|point| point.position);
    await_point(|| newest() >= Some(position)).await?;
    let volume = Arc::clone(&copy.volume);
    unblock(move || volume.replica().open_frozen_view(terms)).await
}

/// Opens the first common point in which each disk has reached its position.
async fn open_common(
    copy: &LocalCopy,
    positions: Vec<(DiskId, Position)>,
    terms: Terms,
) -> io::Result<Arc<CommonPoint>> {
    let no_point = || io::Error::other("the standbys have no recent point in common");
    let group = copy.standby_group().ok_or_else(no_point)?;
    let mut too_old = None;
    for _ in 0..COMMON_POINTS_MAX {
        await_point(|| {
            group
                .common_point()
                .is_some_and(|cut| Some(cut.id) != too_old)
        })
        .await?;
        let group = group.clone();
        let point = unblock(move || group.open(|_| true, terms)).await?;
        let point = point.ok_or_else(no_point)?;
        let has_reached = |(disk, position): &(DiskId, Position)| {
            (point.readers.get(disk)).is_some_and(|reader| reader.point().position >= *position)
        };
        if positions.iter().all(has_reached) {
            return Ok(Arc::new(point));
        }
        too_old = Some(point.cut.id);
    }
    Err(no_point())
}
