//! The size limits of a volume's batches, queues and logs.

use std::time::Duration;

/// The size limits of one volume.
///
/// The defaults are judgements for real devices, and were not tuned one by one. Simulated storage
/// shrinks them, so that a few kilobytes of writes take every path that gigabytes would.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// A batch takes no more writes from this size on, and twice as much may wait for the image.
    pub batch_bytes: u64,
    /// The log takes at most this much data for one flush. The image alone gets any more, so that bulk is
    /// written only once.
    pub commit_bytes: u64,
    /// The size of a new log.
    pub log_bytes_min: u64,
    /// The size to which a log may grow. The default is settled every 500 commits, at the cost of two syncs.
    pub log_bytes: u64,
    /// A mirror queue that outgrows this turns into dirty blocks, so a slow peer never fills
    /// memory.
    pub mirror_queue_bytes: u64,
    /// The change index grows by this much at least. Growing waits for the file system's journal.
    pub log_step_bytes: u64,
    /// The change index is compacted once this much follows its summary, unless the summary is huge.
    pub log_slack_bytes: u64,
    /// Summaries and checkpoints go into the change index in slices of this many blocks. A record ends
    /// once it has a quarter as many bytes.
    pub slice_blocks: u64,
    /// A standby's log is synced once this much of it is unsynced.
    pub unsynced_bytes: u64,
    /// A standby's log starts a new segment from this size on, or sooner if its disk is small or its drive is full.
    pub segment_bytes: u64,
    /// A standby reads back this much of what it has staged at a time, to write it to its image.
    pub fold_bytes: u64,
    /// A standby's stream waits once it has got this much further ahead of the image.
    pub unfolded_bytes: u64,
    /// A catch-up moves from the log to the spill once it takes this much more than twice the
    /// size of the blocks that it has written.
    pub catch_up_slack_bytes: u64,
    /// A standby gives up its recovery point or its pins for a block that has been unreadable for this long. The
    /// default is as long as an owner tries a write that its drive refuses.
    pub unreadable_time: Duration,
    /// A guest's trim waits this long for its old data to be saved for an owner's frozen view, which is then given
    /// up. The default is well below the 30 s after which a Linux guest calls its disk hung.
    pub trim_wait: Duration,
    /// Whether images can have checksums. Only the simulation does without, to take steps in the middle of a write.
    pub keeps_checksums: bool,
    /// A single write to an image with checksums opens at least this much around it.
    pub open_region_bytes: u64,
    /// This many new checksums may wait in memory for their table. The default takes 8 to 20 MiB.
    pub pending_sums: usize,
    /// This many damaged blocks are listed one by one. The others are kept as at most this many runs.
    pub damaged_blocks: usize,
}

impl Limits {
    /// With this much free space, the staged writes of a few disks are likely to find room.
    pub fn plenty_bytes(&self) -> u64 {
        8 * self.batch_bytes
    }

    /// Shortens the logs on a drive so small that one of them would take more than its `headroom_bytes`.
    pub fn within(self, headroom_bytes: u64) -> Self {
        if headroom_bytes >= 2 << 20 {
            return self;
        }
        Self {
            log_bytes_min: self.log_bytes_min / 2,
            log_bytes: 0,
            log_step_bytes: self.log_step_bytes / 32,
            log_slack_bytes: self.log_slack_bytes / 256,
            segment_bytes: self.segment_bytes / 256,
            ..self
        }
    }

    /// A guest's other requests wait for about this much old data to be saved for one of its trims. It is what
    /// its writes can overwrite at a time.
    pub fn saved_bytes(&self) -> u64 {
        (2 * self.batch_bytes).next_multiple_of(crate::units::BLOCK_BYTES)
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            batch_bytes: 4 << 20,
            commit_bytes: 1 << 20,
            log_bytes_min: 128 << 10,
            log_bytes: 16 << 20,
            log_step_bytes: 256 << 10,
            mirror_queue_bytes: 64 << 20,
            log_slack_bytes: 8 << 20,
            slice_blocks: 1 << 17,
            unsynced_bytes: 8 << 20,
            segment_bytes: 16 << 20,
            fold_bytes: 4 << 20,
            unfolded_bytes: 256 << 20,
            catch_up_slack_bytes: 1 << 30,
            unreadable_time: Duration::from_secs(25),
            trim_wait: Duration::from_secs(5),
            keeps_checksums: true,
            open_region_bytes: 16 << 20,
            pending_sums: 1 << 20,
            damaged_blocks: 4096,
        }
    }
}
