//! Keeps the notes from which a roll call learns what the registry may have forgotten.
//!
//! The notes are a small file in the copy's directory. [`tidewater_ownership::ReplicaNotes`] says
//! when an owner must note a replica.

use std::io;
use std::sync::Arc;

use tidewater_ownership::{BackupState, CopyId, CopyLocation, DiskRecord, Epoch, RecordMark};
use tidewater_volume::{Notes, unblock};

use super::error::CopyError;
use super::handle::LocalCopy;

impl LocalCopy {
    /// Notes durably that `replica` could take the disk from this copy.
    pub(super) async fn note_replica(&self, replica: &CopyLocation) -> io::Result<()> {
        let record = self.record_cache.record().ok_or(CopyError::RecordUnknown)?;
        let replica = replica.clone();
        self.update_notes(move |Notes { replicas, .. }| {
            if !replicas.replicas.contains(&replica) {
                replicas.replicas.push(replica.clone());
                replicas.seen = record.mark();
            }
        })
        .await
    }

    /// Notes durably that `standby` may be marked as in sync in `epoch`, and so could fail over.
    pub(super) async fn note_in_sync(&self, standby: CopyId, epoch: Epoch) -> io::Result<()> {
        self.update_notes(move |notes| notes.replicas.in_sync = Some((standby, epoch)))
            .await
    }

    /// Notes durably the proof of the epoch that the copy has just won. After a failure the next record leads to another try.
    pub(super) async fn note_proof(&self) {
        let proof = self.status.borrow().grant.map(|grant| grant.proof);
        let noted = self.update_notes(move |notes| notes.proof = proof.or(notes.proof));
        if let Err(error) = noted.await {
            tracing::warn!(%error, "cannot store the proof of the copy's epoch");
        }
    }

    /// Brings the notes into line with a new record. An owner forgets the replicas that the record
    /// has dropped, and stores the proof of its epoch. A replica stores its own proof. Any copy notes the gaps that operators have
    /// caused, and whether it is being kept. After a failure the old notes stay, and the next record
    /// leads to another try.
    ///
    /// `has_move_ended` says that `record` lacks the move of the record before it. An owner then
    /// notes the record's version, so that a restored registry cannot give that move another ending.
    /// It does the same when a backup begins, which may have taken the name of an earlier one.
    pub(super) async fn reconcile_notes(&self, record: &Arc<DiskRecord>, has_move_ended: bool) {
        let record = Arc::clone(record);
        let kept = record.keep_reason(self.id());
        let grant = self.status.borrow().grant;
        let as_replica = self.context.replica_proofs.lock().get(&self.id()).copied();
        let is_owner = self.has_opened()
            && record.owner.copy == self.id()
            && record.epoch == self.volume.epochs().won;
        let updated = self.update_notes(move |notes| {
            notes.kept = notes.kept.or(kept);
            notes.provisioning = record.provisioning;
            notes.proof = grant
                .map(|grant| grant.proof)
                .or(notes.proof)
                .or(as_replica);
            let noted = &mut notes.replicas;
            if record.provisional.is_none() {
                noted.gaps = record.gaps.overruled();
            }
            let is_listed =
                |noted: &CopyLocation| record.replica_locations().any(|listed| listed == noted);
            let has_news = has_move_ended
                || (record.backups.iter()).any(|it| it.state == BackupState::Beginning)
                || record.abandoned_replicas().next().is_some()
                || !noted.replicas.iter().all(is_listed);
            if is_owner && record.mark() >= noted.seen && has_news {
                noted.replicas.retain(is_listed);
                noted.seen = record.mark();
            } else if is_owner && noted.seen == RecordMark::default() {
                // A registry that forgets the disk can then tell which namesakes it has made since.
                noted.seen.generation = record.mark().generation;
            }
        });
        if let Err(error) = updated.await {
            tracing::warn!(%error, "cannot store the copy's notes");
        }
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
