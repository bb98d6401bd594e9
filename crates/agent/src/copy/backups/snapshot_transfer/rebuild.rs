//! Has a standby send its snapshots to an owner that is being rebuilt from it. Both ends are here.
//!
//! Invariant: the new copy's image is the standby's recovery point, and stays so until it has asked for the disk. So it is an
//! anchor, and the two go through the usual exchange with the standby in the owner's place.

use std::io;
use std::sync::Arc;

use tidewater_ownership::{CopyLocation, Epoch};
use tidewater_transport::Connection;
use tidewater_volume::{Differences, SnapshotSender, unblock};

use super::owner::{make_offer, next_reply};
use super::replica::{answer, drop_unfinished, receive};
use super::{Reply, Request, STEP_BYTES, on_thread};
use crate::copy::backups::exchange::Exchange;
use crate::copy::handle::LocalCopy;
use crate::peer::forwarding::Pacer;
use crate::peer::handshake::PeerRequest;
use crate::threads;

/// A frame has about this much data, so that it passes a slow link in time.
const FRAME_BYTES: u64 = STEP_BYTES / 16;

/// On the copy that is being rebuilt: takes every snapshot that `standby` can vouch for.
pub(in crate::copy) async fn fetch_snapshots(
    copy: &Arc<LocalCopy>,
    standby: &CopyLocation,
    epoch: Epoch,
) -> io::Result<()> {
    let fetched = async {
        let from = copy.id();
        let dialled = Exchange::dial(copy, standby, PeerRequest::FetchSnapshots { from, epoch });
        let mut exchange = dialled.await.map_err(io::Error::other)?;
        loop {
            match exchange.receive_with().await?.0 {
                Request::Ask { holds, .. } if copy.holds_all(&holds) => return Ok(()),
                Request::Ask { holds, .. } => {
                    let copy = Arc::clone(copy);
                    let reply = unblock(move || answer(&copy, &holds)).await?;
                    exchange.send(&reply).await?;
                }
                Request::Offer(offer) => receive(copy, &mut exchange, *offer).await?,
                Request::Blocks(_) | Request::Finish(_) => {
                    return Err(io::ErrorKind::InvalidData.into());
                }
            }
        }
    };
    let (fetched, copy) = (fetched.await, Arc::clone(copy));
    unblock(move || drop_unfinished(&copy)).await.and(fetched)
}

impl LocalCopy {
    fn holds_all(&self, ids: &[tidewater_ownership::SnapshotId]) -> bool {
        let held = self.volume.snapshots();
        ids.iter().all(|id| held.iter().any(|it| it.id == *id))
    }
}

/// On the standby: sends its snapshots, until the other end has them all and hangs up.
pub(crate) async fn lend_snapshots(copy: Arc<LocalCopy>, connection: Connection) -> io::Result<()> {
    let (exchange, stopped) = (Exchange::accept(connection).await?, copy.stopped.clone());
    let group = copy.thread_group;
    let lent = on_thread(&threads::LEND, group, Box::pin(send_all(copy, exchange)));
    match stopped.run_until_cancelled(lent).await {
        Some(Err(error)) if error.kind() != io::ErrorKind::UnexpectedEof => Err(error),
        _ => Ok(()),
    }
}

async fn send_all(copy: Arc<LocalCopy>, mut exchange: Exchange) -> io::Result<()> {
    let volume = Arc::clone(&copy.volume);
    unblock(move || volume.restore_snapshots()).await?;
    let record = copy.record_cache.record();
    let owner = &record.ok_or(io::ErrorKind::NotConnected)?.owner.host;
    let pacer = Pacer::new(&copy.context, owner, exchange.overhead);
    loop {
        // A snapshot that may have wrong blocks would pass for sound on the new copy.
        let (mut sound, doubted) = (copy.wanted_snapshots(), copy.volume.doubted_snapshots());
        sound.retain(|id| !doubted.contains(id));
        let (holds, wants_check) = (sound.clone(), false);
        exchange.send(&Request::Ask { holds, wants_check }).await?;
        let Reply::Holds { holds, .. } = next_reply(&mut exchange).await? else {
            return Err(io::ErrorKind::InvalidData.into());
        };
        let volume = Arc::clone(&copy.volume);
        let begin =
            move || SnapshotSender::begin_on_standby(&volume, &holds, |it| sound.contains(&it.id));
        let Some(sender) = unblock(begin).await? else {
            return Ok(());
        };
        let differences = make_offer(&copy, &mut exchange, &sender.into()).await?;
        send_blocks(&mut exchange, &pacer, differences).await?;
    }
}

async fn send_blocks(
    exchange: &mut Exchange,
    pacer: &Pacer,
    mut differences: Differences,
) -> io::Result<()> {
    loop {
        let runs;
        (runs, differences) = unblock(move || (differences.read(FRAME_BYTES), differences)).await;
        let Some(runs) = runs? else {
            return exchange.send(&Request::Finish(differences.count())).await;
        };
        let list = runs.iter().map(|it| (it.blocks, !it.data.is_empty()));
        let (list, payload) = (
            Vec::from_iter(list),
            Vec::from_iter(runs.into_iter().map(|it| it.data)),
        );
        (pacer.pay_for_write(payload.iter().map(|it| it.len() as u64).sum())).await;
        exchange.send_with(&Request::Blocks(list), &payload).await?;
    }
}
