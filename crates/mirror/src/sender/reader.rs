//! Reads copy batches from the image, and turns them into frames.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use tidewater_volume::{CopyBatch, CopyQueue, PeerTracker, WriteOp, block_on, crash};

use crate::pacing::token_bucket::MemberCount;
use crate::protocol::message::{Blocks, Frame, Key};
use crate::sender::compressor::Compressor;

/// Reads the copy batches of one stream. Several threads may use it at once.
#[derive(Debug)]
pub struct Reader {
    pub(crate) peer_tracker: Arc<PeerTracker>,
    pub(crate) key: Key,
    pub(crate) compressor: Compressor,
    /// Once this is set, comparisons by hash are sent as this repair, so that the peer keeps what differs.
    pub(crate) repair_id: OnceLock<u64>,
    /// The copy batches that are waiting for the drive, and those that a processor is working on.
    pub(crate) reading: MemberCount,
    pub(crate) encoding: MemberCount,
    /// How many copy batches have been planned, and have yet to be read.
    pub(crate) unread: AtomicU64,
}

impl Reader {
    /// Reads `copy_batch`, and returns its frame. Blocks of zeroes are sent without a payload, and
    /// data is hashed or compressed where that applies.
    ///
    /// This blocks. Copy batches may be read in any order, but must be sent in the planned order.
    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    pub fn read(&self, copy_batch: &CopyBatch) -> io::Result<Frame> {
        block_on(self.read_in_turns(copy_batch, &CopyQueue::default()))
    }

    /// Like [`Reader::read`], on a drive that is shared. One thread may run several of these.
    pub(crate) async fn read_in_turns(
        &self,
        copy_batch: &CopyBatch,
        turns: &CopyQueue,
    ) -> io::Result<Frame> {
        Ok(self.encode(copy_batch, self.read_writes(copy_batch, turns).await?))
    }

    /// The part of [`Reader::read_in_turns`] that waits for the drive.
    pub(crate) async fn read_writes(
        &self,
        copy_batch: &CopyBatch,
        turns: &CopyQueue,
    ) -> io::Result<Vec<WriteOp>> {
        crash::point("claim-before-read");
        let _reading = self.reading.join();
        let writes = self.peer_tracker.read(copy_batch, turns).await;
        self.unread.fetch_sub(1, Relaxed);
        writes
    }

    /// Returns the frame for the `writes` that were read for `copy_batch`.
    pub(crate) fn encode(&self, copy_batch: &CopyBatch, writes: Vec<WriteOp>) -> Frame {
        let _encoding = self.encoding.join();
        let mut parts = Vec::new();
        for write in writes {
            match &write {
                WriteOp::Data { offset, data } => parts.extend(WriteOp::sparse(*offset, data)),
                WriteOp::Zero { .. } => parts.push(write),
            }
        }
        if !copy_batch.compare {
            return self.compressor.encode(parts).into();
        }
        let mut blocks = Blocks::default();
        for part in &parts {
            match part {
                WriteOp::Data { offset, data } => blocks.push_hashes(&self.key, *offset, data),
                // Damage can leave zeroes too, and the peer keeps only what it has compared.
                WriteOp::Zero { .. } => blocks.expect_zeroes(part.bytes()),
            }
        }
        if let Some(id) = self.repair_id.get() {
            return blocks.into_repair(*id);
        }
        // This also frees the peer's blocks that hold nothing but zeroes.
        parts.retain(|part| matches!(part, WriteOp::Zero { .. }));
        parts.into_iter().for_each(|zeroes| blocks.push(zeroes));
        blocks.into()
    }
}
