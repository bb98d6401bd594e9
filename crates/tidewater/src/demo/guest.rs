//! A simulated VM, which writes to its disk over NBD and knows what every block must hold.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tidewater_device::{Reply, Request};
use tidewater_nbd::Client;
use tidewater_transport::Security;
use tokio::sync::watch;
use tokio::time::{Instant, MissedTickBehavior, interval};

pub(super) const DISK_BYTES: u64 = 2 << 40;
/// The data is in pieces of this size, spread over the whole disk.
pub(super) const PIECE_BYTES: u32 = 1 << 20;
const BLOCK_BYTES: usize = 4096;
const PIECE_BLOCKS: usize = PIECE_BYTES as usize / BLOCK_BYTES;
const PIECES_IN_FLIGHT: usize = 4;

/// A guest's workload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Pattern {
    Random,
    Sequential,
    FlushHeavy,
}

impl Pattern {
    pub(super) fn describe(self) -> &'static str {
        match self {
            Self::Random => "random 4 KiB",
            Self::Sequential => "sequential 64 KiB",
            Self::FlushHeavy => "16 KiB, each flushed",
        }
    }

    /// Returns the number of blocks in each write, and the time between writes.
    fn pace(self) -> (usize, Duration) {
        match self {
            Self::Random => (1, Duration::from_millis(1)),
            Self::Sequential => (16, Duration::from_millis(16)),
            Self::FlushHeavy => (4, Duration::from_millis(5)),
        }
    }
}

/// A simulated VM. A block's contents are computed from the seed, the block's number and its
/// version, so the guest can verify the disk without keeping a copy of it.
#[derive(Debug)]
pub(super) struct Guest {
    pattern: Pattern,
    security: Security,
    seed: u64,
    /// For each block of data, the number of the last write to it that was acknowledged.
    versions: Vec<u64>,
    pub(super) writes: u64,
    pub(super) slowest_write: Duration,
}

impl Guest {
    pub(super) fn new(pattern: Pattern, pieces: usize, security: Security) -> Self {
        let seed = fastrand::u64(..);
        let versions = vec![0; pieces * PIECE_BLOCKS];
        Self {
            pattern,
            security,
            seed,
            versions,
            writes: 0,
            slowest_write: Duration::ZERO,
        }
    }

    /// Gives the disk the data that it starts with.
    pub(super) async fn fill(&self, uri: &str) -> Result<()> {
        let disk = Client::connect(uri, &self.security).await?;
        let writes = self
            .pieces()
            .map(|piece| disk.execute(self.write_of(piece)));
        writes
            .buffer_unordered(PIECES_IN_FLIGHT)
            .try_for_each(async |_| Ok(()))
            .await?;
        disk.execute(Request::Flush).await?;
        Ok(())
    }

    /// Writes to the disk at `attach_uri`, and reconnects whenever that URI changes. Returns when
    /// the channel's sender is dropped.
    pub(super) async fn run(&mut self, mut attach_uri: watch::Receiver<String>) -> Result<()> {
        let mut ticks = interval(self.pattern.pace().1);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            let uri = attach_uri.borrow_and_update().clone();
            let disk = Client::connect(&uri, &self.security).await?;
            loop {
                ticks.tick().await;
                self.write(&disk)
                    .await
                    .with_context(|| format!("a guest failed on {uri}"))?;
                match attach_uri.has_changed() {
                    Ok(false) => {}
                    Ok(true) => break,
                    // The demo drops the sender to tell the guest to stop.
                    Err(_) => return Ok(()),
                }
            }
        }
    }

    /// Fails unless every block holds its last acknowledged write.
    pub(super) async fn verify(&self, uri: &str) -> Result<()> {
        let disk = &Client::connect(uri, &self.security).await?;
        let checks = self.pieces().map(|piece| async move {
            let offset = self.offset(piece.start);
            let found = disk
                .execute(Request::Read {
                    offset,
                    length: PIECE_BYTES,
                })
                .await?;
            let is_right = found == Reply::Data(self.contents(piece));
            ensure!(
                is_right,
                "{uri} has wrong data in the MiB at {offset} (seed {})",
                self.seed
            );
            Ok(())
        });
        checks
            .buffer_unordered(PIECES_IN_FLIGHT)
            .try_collect()
            .await
    }

    async fn write(&mut self, disk: &Client) -> Result<()> {
        let (length, _) = self.pattern.pace();
        let places = self.versions.len() / length;
        let place = match self.pattern {
            Pattern::Sequential => usize::try_from(self.writes)? % places,
            Pattern::Random | Pattern::FlushHeavy => fastrand::usize(..places),
        };
        let blocks = place * length..(place + 1) * length;
        // A write that fails ends the demo, so only acknowledged ones are ever verified.
        self.writes += 1;
        self.versions[blocks.clone()].fill(self.writes);
        let request = self.write_of(blocks);
        let sent_at = Instant::now();
        disk.execute(request).await?;
        self.slowest_write = self.slowest_write.max(sent_at.elapsed());
        if self.pattern == Pattern::FlushHeavy {
            disk.execute(Request::Flush).await?;
        }
        Ok(())
    }

    fn pieces(&self) -> impl StreamExt<Item = Range<usize>> + use<> {
        let starts = (0..self.versions.len()).step_by(PIECE_BLOCKS);
        stream::iter(starts.map(|start| start..start + PIECE_BLOCKS))
    }

    fn write_of(&self, blocks: Range<usize>) -> Request {
        Request::Write {
            offset: self.offset(blocks.start),
            data: self.contents(blocks),
            fua: false,
        }
    }

    /// Returns the disk offset of a block of data. The pieces are spread evenly over the disk.
    fn offset(&self, block: usize) -> u64 {
        let slots = DISK_BYTES / u64::from(PIECE_BYTES);
        let stride = slots / (self.versions.len() / PIECE_BLOCKS) as u64 * u64::from(PIECE_BYTES);
        (block / PIECE_BLOCKS) as u64 * stride + (block % PIECE_BLOCKS * BLOCK_BYTES) as u64
    }

    /// Generates the blocks' current contents, which are incompressible and differ for each block
    /// and version.
    fn contents(&self, blocks: Range<usize>) -> Bytes {
        let mut data = vec![0; blocks.len() * BLOCK_BYTES];
        for (block, bytes) in blocks.zip(data.chunks_mut(BLOCK_BYTES)) {
            let seed = self.seed ^ ((block as u64) << 32) ^ self.versions[block];
            fastrand::Rng::with_seed(seed).fill(bytes);
        }
        data.into()
    }
}
