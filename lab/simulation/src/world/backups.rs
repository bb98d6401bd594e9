//! Takes backups one step at a time, as an agent does, and checks their change records.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidewater_device::SECTOR_BYTES;
use tidewater_ownership::{BackupChange, BackupId, Change, Event, Position};
use tidewater_volume::{BLOCK_BYTES, BlockRange, StandbyChanges, Volume};

use super::{Peer, SavedState, World};
use crate::disk::index;
use crate::guest::{Stamps, expect_equal};
use crate::kept_backups::any_terms;
use crate::random::any;
use crate::tolerate;

/// The backups of a history.
#[derive(Debug, Default)]
pub(crate) struct Backups {
    taken: Vec<Taken>,
    under_way: Option<UnderWay>,
    sharing: Option<Sharing>,
}

/// A backup that an operator has been given.
#[derive(Debug)]
struct Taken {
    id: BackupId,
    content: Stamps,
    /// The blocks of the writes that have been acknowledged since, unless a power cut may have undone them.
    written: BTreeSet<u64>,
    /// Those of the blocks that no flush has covered yet.
    unflushed: BTreeSet<u64>,
}

/// A backup whose change record has been begun, and is not confirmed yet.
#[derive(Debug)]
struct UnderWay {
    id: BackupId,
    /// The owner's process that began it.
    agent: u64,
    position: Position,
    /// What its frozen view holds, once that is open.
    content: Option<Stamps>,
}

/// A change record that the standby has begun, and has not confirmed yet.
#[derive(Debug)]
struct Sharing {
    id: BackupId,
    /// The processes of the owner and of the standby.
    agents: [u64; 2],
    record: Arc<StandbyChanges>,
    has_owners_blocks: bool,
}

impl Backups {
    /// Records an acknowledged write.
    pub(super) fn note_write(&mut self, blocks: BlockRange) {
        for backup in &mut self.taken {
            let new = blocks
                .numbers()
                .filter(|block| backup.written.insert(*block));
            backup.unflushed.extend(new);
        }
    }

    /// Records an acknowledged flush.
    pub(super) fn note_flush(&mut self) {
        (self.taken.iter_mut()).for_each(|backup| backup.unflushed.clear());
    }

    /// Records that the unflushed writes may be gone without a trace.
    pub(super) fn note_loss(&mut self) {
        for backup in &mut self.taken {
            backup.written = &backup.written - &std::mem::take(&mut backup.unflushed);
        }
    }
}

impl Taken {
    /// Checks that the change record on `volume`, if that has one, covers every difference from `content`.
    /// Returns the blocks that the record lists.
    fn expect_differences_listed(
        &self,
        volume: &Volume,
        content: &Stamps,
    ) -> Option<BTreeSet<u64>> {
        let parts = volume.changes_since(self.id)?;
        let runs = parts.iter().flat_map(|part| part.runs());
        let listed = BTreeSet::from_iter(runs.flat_map(BlockRange::numbers));
        let restored = (0..).zip(content).map(|(sector, stamp)| {
            match listed.contains(&(sector * SECTOR_BYTES / BLOCK_BYTES)) {
                true => *stamp,
                false => self.content.get(index(sector)).map_or(0, |old| *old),
            }
        });
        let restored = Vec::from_iter(restored);
        expect_equal(
            &restored,
            content,
            "an incremental backup restores the disk",
        );
        Some(listed)
    }
}

impl World {
    /// Takes a whole backup, from the standby if `is_from_standby`. The devices must be sound.
    pub fn back_up(&mut self, is_from_standby: bool) {
        self.backups.under_way = self.begin_backup();
        if is_from_standby {
            self.converge(Peer::Standby);
            self.exchange(Peer::Standby);
        }
        let taken = self.backups.taken.len();
        (0..2).for_each(|_| self.step_backup(is_from_standby));
        assert_eq!(self.backups.taken.len(), taken + 1, "a backup is taken");
    }

    /// Returns the blocks that a backup would mark as changed since the latest, if they are known.
    pub fn changes_since_backup(&mut self) -> Option<Vec<u64>> {
        self.owner.volume.apply_staged().expect("the disk is sound");
        let latest = self.backups.taken.last()?;
        let listed = latest.expect_differences_listed(&self.owner.volume, &self.guest.current)?;
        Some(Vec::from_iter(listed))
    }

    /// Takes the next step of a backup. Any other step of the history may come between two of these.
    pub(crate) fn step_backup(&mut self, is_from_standby: bool) {
        self.owner.check_readers();
        if self.is_guest_paused() || self.owner.has_failed() {
            return;
        }
        let under_way = self.backups.under_way.take();
        self.backups.under_way = match under_way.filter(|it| it.agent == self.owner.agent.id) {
            None => self.begin_backup(),
            Some(UnderWay {
                id,
                content: Some(content),
                ..
            }) => return self.confirm_backup(id, content),
            Some(begun) => Some(UnderWay {
                content: self.open_backup_view(begun.position, is_from_standby),
                ..begun
            }),
        };
    }

    /// Has the operator abandon the oldest backup that has been taken.
    pub fn forget_backup(&mut self) {
        if !self.backups.taken.is_empty() {
            let id = self.backups.taken.remove(0).id;
            // A full list may have forgotten it already.
            self.registry
                .compare_and_swap(&Change::Backup(BackupChange::Forget(id)));
            self.send(None, Event::RecordReceived(self.registry.record().clone()));
        }
    }

    fn begin_backup(&mut self) -> Option<UnderWay> {
        let id = BackupId(fastrand::u64(..));
        self.registry.order(&Change::Backup(BackupChange::Begin {
            id,
            name: id.to_string().parse().expect("the name is valid"),
            since: None,
            pinned_bytes_max: u64::MAX,
        }));
        self.raise(None, Event::RecordReceived(self.registry.record().clone()));
        let position = self.owner.volume.begin_change_record(id);
        self.note_position();
        Some(UnderWay {
            id,
            agent: self.owner.agent.id,
            position: position.ok()?,
            content: None,
        })
    }

    /// Opens a frozen view at `position` or later, if that can be done now, and returns what it holds.
    fn open_backup_view(&mut self, position: Position, is_from_standby: bool) -> Option<Stamps> {
        if is_from_standby {
            let standby = &mut self.peers[Peer::Standby as usize];
            let readers = standby.readers.len();
            standby.open_frozen_view(&self.guest, u64::MAX);
            let (reader, content) = standby.readers.get(readers)?;
            let is_fit = reader.point().position >= position
                && reader.size_bytes() == self.owner.volume.size_bytes();
            return is_fit.then(|| content.clone());
        }
        self.owner.readers.retain(|_| fastrand::bool());
        let pinned_bytes_max = any(&[16 << 10, u64::MAX]);
        let opened = self
            .owner
            .volume
            .open_owner_view(any_terms(pinned_bytes_max));
        // This may have started tracking, at a position that untracked writes have not raised.
        self.note_position();
        let reader = opened.ok()?;
        let content = self.owner.read(&reader)?;
        self.guest
            .expect_acknowledged(content.clone(), "a backup has every acknowledged write");
        self.owner.add_reader(reader, content.clone());
        Some(content)
    }

    fn confirm_backup(&mut self, id: BackupId, content: Stamps) {
        let volume = Arc::clone(&self.owner.volume);
        if volume.confirm_change_record(id).is_err() || self.owner.has_failed() {
            return;
        }
        trace!("  backup {id} is taken");
        for earlier in &self.backups.taken {
            if let Some(listed) = earlier.expect_differences_listed(&volume, &content) {
                assert!(
                    listed.is_superset(&earlier.written),
                    "an incremental backup marks every written block, but {} lacks {:?}",
                    earlier.id,
                    &earlier.written - &listed
                );
            }
        }
        self.backups.taken.push(Taken {
            id,
            content,
            written: BTreeSet::new(),
            unflushed: BTreeSet::new(),
        });
    }

    /// Takes the next step in giving the standby a change record for one of the latest backups.
    pub fn step_sharing(&mut self) {
        let (owner, standby) = (&self.owner, &self.peers[Peer::Standby as usize]);
        let agents = [owner.agent.id, standby.agent.id];
        let replica = standby.volume.replica();
        let sharing = self.backups.sharing.take();
        self.backups.sharing = match sharing.filter(|it| it.agents == agents) {
            _ if owner.has_failed() || standby.has_failed() => None,
            None => {
                let latest = self.backups.taken.iter().rev().take(3).map(|it| it.id);
                let id = fastrand::choice(Vec::from_iter(latest));
                id.filter(|id| owner.volume.has_change_record(*id))
                    .and_then(|id| {
                        let begun = replica.begin_change_record(id, owner.volume.sent_position());
                        Some(Sharing {
                            id,
                            agents,
                            record: begun.ok()??,
                            has_owners_blocks: false,
                        })
                    })
            }
            Some(sharing) if sharing.has_owners_blocks => {
                return tolerate(replica.confirm_change_record(&sharing.record));
            }
            Some(sharing) => {
                let changes = owner.volume.changes_to_share(sharing.id, standby.copy());
                changes.ok().flatten().map(|parts| {
                    parts.iter().for_each(|part| sharing.record.add(part));
                    Sharing {
                        has_owners_blocks: true,
                        ..sharing
                    }
                })
            }
        };
    }

    /// Has the standby take the disk alone, from whichever point it has, and checks its change records.
    /// Returns the blocks that it would mark since the latest backup. This ends the history.
    pub fn changes_after_failover(&mut self) -> Option<Vec<u64>> {
        self.fail_over();
        let standby = &self.peers[Peer::Standby as usize];
        let content = standby.image();
        let listed = (self.backups.taken.iter())
            .map(|backup| backup.expect_differences_listed(&standby.volume, &content));
        Some(Vec::from_iter(Vec::from_iter(listed).pop()??))
    }

    /// Reverts the owner's device to `frozen_view`, and checks that any change record which it then offers
    /// is right, even if nobody notices the rollback. This ends the history.
    pub(crate) fn expect_backups_to_survive_rollback(&mut self, saved_state: &SavedState) {
        if self.revert_owner(saved_state) {
            let content = self.owner.image();
            for backup in &self.backups.taken {
                backup.expect_differences_listed(&self.owner.volume, &content);
            }
        }
    }
}
