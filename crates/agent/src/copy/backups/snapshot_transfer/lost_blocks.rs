//! Gets the blocks that an owner's snapshot has lost from the disk's other copies, while it sends that snapshot or goes back to it.
//!
//! Invariant: a replica is sent a block as lost only if no standby has it. Suppose that a bit has flipped in the owner's layer,
//! and that its standby is being replaced. The old standby goes once the new one holds the snapshot, so it is asked first.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_ownership::{CopyId, CopyLocation, Role, SnapshotId};
use tidewater_version::Version;
use tidewater_volume::{BLOCK_BYTES, BlockRange, OldRun, unblock};
use tokio::sync::{mpsc, oneshot};

use crate::copy::handle::LocalCopy;
use crate::copy::mending::LENT_BLOCKS_MAX;
use crate::peer::handshake::{PeerRequest, PeerResponse, dial};

/// Some runs that are about to be sent, and the blocks that they lack, each with its checksum if that is known.
pub(super) struct Incomplete {
    pub runs: Vec<OldRun>,
    pub lost: Vec<(u64, Option<u32>)>,
    pub reply: oneshot::Sender<Vec<OldRun>>,
}

impl LocalCopy {
    /// Completes each of `requests`, which are parts of `snapshot` for the replica `to`, as far as other copies can.
    pub(super) async fn complete_snapshot(
        &self,
        snapshot: SnapshotId,
        to: CopyId,
        mut requests: mpsc::Receiver<Incomplete>,
    ) -> io::Result<()> {
        let mut silent = Vec::new();
        while let Some(mut request) = requests.recv().await {
            let volume = Arc::clone(&self.volume);
            unblock(move || volume.note_damaged_snapshot(snapshot)).await?;
            let record = self
                .record_cache
                .record()
                .ok_or(io::ErrorKind::NotConnected)?;
            let mut awaited = None;
            for (other, role) in record.copies() {
                if other.copy == self.id() || silent.contains(&other.copy) {
                    continue;
                }
                match self.borrow_blocks(other, snapshot, &mut request).await {
                    Err(error) if role == Role::Standby && other.copy != to => {
                        awaited = Some((other, error))
                    }
                    Err(_) => silent.push(other.copy),
                    Ok(()) => {}
                }
            }
            if let Some((other, error)) = awaited.filter(|_| !request.lost.is_empty()) {
                return Err(io::Error::other(format!(
                    "a snapshot has lost a block here, which the standby on {} may have: {error}. Bring that back, \
                     remove it, or delete the snapshot that the alert `snapshot_lost` names",
                    other.host
                )));
            }
            request.reply.send(request.runs).ok();
        }
        Ok(())
    }

    /// Returns each of the `blocks` that this copy's `snapshot` has lost, if another copy has it and answers.
    pub(in crate::copy) async fn fetch_lost_blocks(
        &self,
        snapshot: SnapshotId,
        blocks: &[u64],
    ) -> Vec<Option<Bytes>> {
        if blocks.is_empty() {
            return Vec::new();
        }
        let blank = |block: &u64| OldRun {
            blocks: BlockRange::single(*block),
            data: Bytes::from_iter((0..BLOCK_BYTES).map(|_| 0)),
        };
        let mut request = Incomplete {
            runs: blocks.iter().map(blank).collect(),
            lost: blocks.iter().map(|it| (*it, None)).collect(),
            reply: oneshot::channel().0,
        };
        let record = self.record_cache.record();
        let others = record.iter().flat_map(|it| it.copies());
        for other in Vec::from_iter(others.map(|(at, _)| at).filter(|it| it.copy != self.id())) {
            if let Err(error) = self.borrow_blocks(other, snapshot, &mut request).await {
                tracing::debug!(%error, host = %other.host, "cannot ask for a snapshot's lost blocks");
            }
        }
        let is_found = |run: &OldRun| !request.lost.contains(&(run.blocks.start, None));
        (request
            .runs
            .iter()
            .map(|it| is_found(it).then(|| it.data.clone())))
        .collect()
    }

    /// Takes from `other` what it has of the lost blocks of `request`.
    async fn borrow_blocks(
        &self,
        other: &CopyLocation,
        snapshot: SnapshotId,
        request: &mut Incomplete,
    ) -> io::Result<()> {
        let differs = self.volume.differences().get().contains(&other.copy);
        let mut wanted = request.lost.clone();
        wanted.retain(|(_, sum)| sum.is_some() || !differs);
        for part in wanted.chunks(LENT_BLOCKS_MAX) {
            if !self.context.has_version(Version::ADDITIONS) {
                return Err(io::Error::other(
                    "asking for it needs `tidewater upgrade finish`",
                ));
            }
            let (from, blocks) = (self.id(), part.to_vec());
            let hello = self.hello(
                other,
                PeerRequest::SnapshotBlocks {
                    from,
                    snapshot,
                    blocks,
                },
            );
            let dialled = dial(&self.context, other, &hello).await;
            let (_, PeerResponse::Blocks(found)) = dialled.map_err(io::Error::other)? else {
                return Err(io::Error::other("it cannot read its snapshots"));
            };
            for ((block, _), data) in part.iter().zip(found) {
                if data.len() as u64 == BLOCK_BYTES {
                    request
                        .runs
                        .iter_mut()
                        .for_each(|run| run.replace(*block, &data));
                    request.lost.retain(|(lost, _)| lost != block);
                }
            }
        }
        Ok(())
    }
}
