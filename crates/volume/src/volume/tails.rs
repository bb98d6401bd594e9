//! A copy's part in the rules for a sync standby's tail, to which [`tidewater_ownership::TailTrust`] leads.

use std::io;

use tidewater_bitmap::RangeSet;
use tidewater_ownership::{CopyId, DiskRecord, Epoch, Position, Sequence};

use super::Volume;
use crate::state::Cache;
use crate::units::{BlockSet, ByteRange};

impl Volume {
    /// Lets later flushes rest on the standbys' tails. The owner must have noted a standby as in sync in `epoch`.
    pub fn trust_tails(&self, epoch: Epoch) {
        (self.sync_acks)
            .trust_tails(|| (self.epochs().won == epoch).then(|| self.newest_sequence()));
    }

    /// Stops waiting for one of several standbys. The disk record must have retired it.
    pub fn stop_awaiting(&self, standby: CopyId) {
        self.sync_acks.disengage(standby, self.newest_sequence());
    }

    pub(crate) fn newest_sequence(&self) -> Sequence {
        self.tracker().map_or(self.state.get().sequence, |tracker| {
            tracker.newest_sequence()
        })
    }

    /// Like [`Volume::highest_known_position`], but counts a doubtful tail that no owner will take over.
    pub fn furthest_position(&self, record: &DiskRecord) -> Position {
        record.furthest(
            self.identity.copy,
            self.highest_known_position(),
            self.replica.doubtful_tail(),
        )
    }

    /// Whether this copy, which has yet to win an epoch again, cannot have made a write after its files were last changed.
    pub fn was_closed_in_order(&self) -> bool {
        self.state.get().cache == Cache::Empty
    }

    /// Gets ready to take over a standby's tail, and returns the bytes for [`Volume::put_back`]. The position stays
    /// as it is, so an owner that crashes meanwhile starts over. It blocks.
    pub fn adopt_tail(&self, tail: &[ByteRange]) -> io::Result<RangeSet> {
        let mut bytes = self.interrupted_bytes_in(self.durable_position());
        bytes.extend(tail.iter().filter(|it| !it.is_empty()).cloned());
        bytes.remove(self.size_bytes()..u64::MAX);
        if let Some(tracker) = self.tracker() {
            (tail.iter()).for_each(|it| tracker.interrupted.lock().unsure.remove(it.clone()));
            tracker.withdraw_samples()?;
            tracker.record_changes(&BlockSet::covering(&bytes).iter().collect())?;
        }
        Ok(bytes)
    }
}
