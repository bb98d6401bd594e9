//! Keeps the notes from which a restored registry learns who else may own the disk.
//!
//! The notes are a small file in the copy's directory. A replica can take the disk only from an
//! owner that has streamed to it. So an owner notes each replica durably before it sends the first
//! byte, and forgets the replica only when the registry no longer lists it.

use std::io;
use std::sync::Arc;

use tidewater_ownership::{CopyLocation, Epoch, Role, Validity};
use tidewater_volume::{Notes, unblock};

use super::error::CopyError;
use super::handle::LocalCopy;
use crate::context::CachedRecord;

impl LocalCopy {
    /// Notes durably that `replica` could take the disk from this copy.
    pub(super) async fn note_replica(&self, replica: &CopyLocation) -> io::Result<()> {
        let Some(CachedRecord {
            generation, record, ..
        }) = self.record_cache.cached_record()
        else {
            return Err(CopyError::RecordUnknown.into());
        };
        let replica = replica.clone();
        self.update_notes(move |notes| {
            if !notes.replicas.contains(&replica) {
                notes.replicas.push(replica.clone());
                notes.generation = generation;
                notes.record_version = record.version;
            }
        })
        .await
    }

    /// Brings the notes into line with a new record. An owner forgets the replicas that the record
    /// rules out, a replica notes the owners before it, and any copy notes that it is being kept.
    /// After a failure the old notes stay, and the next record leads to another try.
    pub(super) async fn reconcile_notes(&self, cached_record: &CachedRecord) {
        let record = Arc::clone(&cached_record.record);
        let kept = record.keep_reason(self.id());
        // A restored registry sends this host orders only after it has read the host's report, and
        // with it these notes. A record that came in any other way may know nothing of them.
        let is_conclusive = cached_record.came_in_orders()
            && self.has_opened()
            && record.owner.copy == self.id()
            && record.epoch == self.volume.epochs().won;
        let is_replica = matches!(record.role(self.id()), Some(Role::Standby | Role::Incoming))
            && self.volume.epochs().won == Epoch::UNINITIALIZED;
        let updated = self.update_notes(move |notes| {
            if is_replica {
                notes.predecessors = record.predecessors_of_next_owner();
            }
            notes.kept = notes.kept.or(kept);
            if is_conclusive {
                notes.replicas.retain(|noted| {
                    record
                        .replicas()
                        .chain(&record.possible_owners)
                        .any(|listed| listed == noted)
                });
            }
        });
        if let Err(error) = updated.await {
            tracing::warn!(%error, "cannot store the copy's notes");
        }
    }

    /// The replicas that could have taken the disk from this copy without its knowledge.
    pub(super) fn possible_owners(&self) -> Vec<CopyLocation> {
        if self.volume.epochs().validity != Validity::Live {
            return Vec::new();
        }
        let mut replicas = self.volume.notes().get().replicas;
        // An open gate means that no handoff is undecided. That leaves a failover, which only the
        // sync standby that guests wait for can make.
        if self.volume.gate().is_open() {
            let sync_standby = self.volume.sync_acks().standby();
            replicas.retain(|replica| Some(replica.copy) == sync_standby);
        }
        replicas
    }

    /// Whether this copy, which is about to become stale, may have admitted writes after its
    /// standby took the disk. It acknowledged none of them, but they are in its image.
    pub(super) fn may_have_been_overtaken(&self) -> bool {
        let epochs = self.volume.epochs();
        if epochs.won == Epoch::UNINITIALIZED || epochs.validity != Validity::Live {
            return false;
        }
        let Some(cached_record) = self.record_cache.cached_record() else {
            return false;
        };
        if cached_record.record.keep_reason(self.id()).is_some() {
            return false;
        }
        if self.volume.gate().is_open() {
            return self.volume.sync_acks().standby().is_some();
        }
        // A handoff closes the gate before any other copy can win.
        if self.has_opened() {
            return false;
        }
        // A restarted copy does not know how it lost the disk. The registry that saw it happen
        // does, and discards an overtaken copy, so only another generation leaves any doubt.
        let notes = self.volume.notes().get();
        !notes.replicas.is_empty() && notes.generation != cached_record.generation
    }

    /// Notes durably that this copy's image may match no state that the disk was ever in.
    pub(super) async fn note_overtaken(&self) -> io::Result<()> {
        self.update_notes(|notes| notes.was_overtaken = true).await
    }

    /// Applies `change` to the notes, and stores them if they changed. `change` may be called
    /// twice.
    pub(super) async fn update_notes(
        &self,
        change: impl Fn(&mut Notes) + Send + 'static,
    ) -> io::Result<()> {
        let before = self.volume.notes().get();
        let mut after = before.clone();
        change(&mut after);
        // Nearly every call changes nothing, and those need no thread.
        if after == before {
            return Ok(());
        }
        let volume = Arc::clone(&self.volume);
        unblock(move || volume.notes().update(change)).await
    }
}
