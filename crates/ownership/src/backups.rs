//! A disk's backups, and the rules by which its record lists them.
//!
//! ```text
//! Beginning ──Export──▶ Open ──End──▶ Ended
//!                         └──GiveUp──▶ GivenUp
//! ```
//!
//! While a backup is open, one copy exports one instant of the disk. For as long as the record lists
//! the backup and does not distrust it, the owner also keeps a *change record* of the blocks that have been written
//! since that instant. A later backup names it as its *base*, and so is incremental.
//!
//! Only a backup that has ended well can be a base. Until then its operator has no copy of it, and may mean an
//! earlier backup by its name.
//!
//! The list only says what is wanted. A change record may be lost, and every block then counts as changed.

use serde::{Deserialize, Serialize};

use crate::ids::{BackupId, BackupName, CopyId, Epoch};
use crate::record::{CopyLocation, DiskRecord};
use crate::refusal::{Refusal, require};

/// The most backups that a record lists. Each costs the owner up to a bit for each block of the disk,
/// and lengthens a handoff. Four allow for a full backup, the latest two, and the one that is open.
pub const BACKUPS_MAX: usize = 4;

/// One backup of a disk.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Backup {
    /// Tells this backup from others that have had its name.
    pub id: BackupId,
    /// The name that the operator gave it.
    pub name: BackupName,
    /// The name of the earlier backup whose changes the export is to offer.
    pub since: Option<BackupName>,
    /// The backup that had that name when this one began, if the record listed one.
    pub base: Option<BackupId>,
    /// Unused. Earlier builds stored it, and their records must still be understood.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub reuses_name: bool,
    /// Whether a verification has found two copies of the disk to differ since this backup began. It may
    /// have been read from the damaged one, and no change record lists the damaged blocks.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_be_damaged: bool,
    /// Whether the registry has gone back since this backup ended. Its name may then have been given to a later
    /// backup, which the record has forgotten.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_be_replaced: bool,
    /// The record's epoch when the backup began.
    pub epoch: Epoch,
    /// The export is given up once it would have to keep more overwritten data than this.
    pub pinned_bytes_max: u64,
    /// How far the backup has got.
    pub state: BackupState,
    /// Set if the backup is of a whole VM.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub of_vm: Option<VmBackup>,
}

/// The VM of a backup, as it was when the backup began. The backup has the same id on all of its disks.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VmBackup {
    /// The VM's name.
    pub vm: String,
    /// How many disks it had.
    pub disks: u64,
}

/// How far a backup has got.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum BackupState {
    /// The owner has been asked to take the instant. No operator has been told of an export yet.
    Beginning,
    /// This copy exports the instant, unless it has given it up.
    Open(CopyLocation),
    /// Only the change record is left.
    Ended,
    /// It was found to have lost an export when it was ended, on this disk or on another of its VM.
    GivenUp,
}

/// A change to a record's backups.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum BackupChange {
    /// Lists a new backup, in place of any with its name that is not open. A full list forgets its
    /// oldest backup that is neither open nor the base.
    Begin {
        /// See [`Backup::id`].
        id: BackupId,
        /// See [`Backup::name`].
        name: BackupName,
        /// See [`Backup::since`].
        since: Option<BackupName>,
        /// See [`Backup::pinned_bytes_max`].
        pinned_bytes_max: u64,
    },
    /// Records that this copy exports a backup which was beginning.
    Export(BackupId, CopyLocation),
    /// Closes an open backup's export, and keeps its change record.
    End(BackupId),
    /// Closes a backup's export if it has one, and drops its change record.
    Forget(BackupId),
    /// Closes an open backup's export, and records that the backup has failed.
    GiveUp(BackupId),
    /// Records that a backup is of a whole VM.
    SetVm(BackupId, VmBackup),
}

impl BackupId {
    /// Returns the id under which an owner's tracker keeps this backup's change record. The tracker
    /// treats the backup as a replica to which nothing is ever sent.
    pub fn as_peer(self) -> CopyId {
        CopyId(self.0)
    }
}

impl Backup {
    /// Returns the copy that exports this backup, while it is open.
    pub fn exporter(&self) -> Option<&CopyLocation> {
        match &self.state {
            BackupState::Open(exporter) => Some(exporter),
            BackupState::Beginning | BackupState::Ended | BackupState::GivenUp => None,
        }
    }

    /// Returns whether `copy` should keep an instant that it has taken for this backup.
    pub fn is_wanted_from(&self, copy: CopyId) -> bool {
        self.state == BackupState::Beginning || self.exporter().is_some_and(|at| at.copy == copy)
    }
}

impl DiskRecord {
    /// Returns the backup with this id, if the record lists it.
    pub fn backup(&self, id: BackupId) -> Option<&Backup> {
        self.backups.iter().find(|backup| backup.id == id)
    }

    /// Returns whether `copy` should keep an instant that it has for the backup `id`, be it only for its successor.
    pub fn wants_backup_from(&self, id: BackupId, copy: CopyId) -> bool {
        let successor = self.retired_copy(copy).and_then(|it| it.successor);
        let mut keepers = successor.into_iter().chain([copy]);
        (self.backup(id)).is_some_and(|backup| keepers.any(|it| backup.is_wanted_from(it)))
    }

    /// Has `successor` export what `former` does. It takes over that copy's files, on the same host.
    pub(crate) fn pass_exports_on(&mut self, former: CopyId, successor: CopyId) {
        for backup in &mut self.backups {
            if let BackupState::Open(exporter) = &mut backup.state
                && exporter.copy == former
            {
                exporter.copy = successor;
            }
        }
    }

    /// Returns the backup with this name, if the record lists one.
    pub fn backup_named(&self, name: &BackupName) -> Option<&Backup> {
        self.backups.iter().find(|backup| backup.name == *name)
    }

    /// Returns the backup whose change record says what `backup` must mark as changed. There is none if
    /// an operator has let an owner go on since then that may have been rolled back, or if the earlier
    /// backup may have been read from a damaged copy.
    pub fn trusted_base(&self, backup: &Backup) -> Option<BackupId> {
        let base = self.backup(backup.base?)?;
        (!base.may_be_damaged && !self.gaps.has_overruled_since(base.epoch)).then_some(base.id)
    }

    /// Returns the backups whose change records are wanted, oldest first.
    ///
    /// That of a backup which may be damaged is dropped once the backup has begun. It is never used, and
    /// without it the next backup is a full one even if a restored registry has forgotten the damage.
    pub fn tracked_backups(&self) -> impl DoubleEndedIterator<Item = &Backup> {
        (self.backups.iter())
            .filter(|backup| !backup.may_be_damaged || backup.state == BackupState::Beginning)
    }

    /// Makes the next backup a full one, because two copies have been found to differ.
    pub(crate) fn distrust_backups(&mut self) {
        (self.backups.iter_mut()).for_each(|backup| backup.may_be_damaged = true);
    }

    /// Notes that this record has lost later changes, which may have used the names of its backups again.
    pub(crate) fn doubt_backup_names(&mut self) {
        for backup in &mut self.backups {
            backup.may_be_replaced |= backup.state == BackupState::Ended;
        }
    }

    pub(crate) fn change_backups(&mut self, change: &BackupChange) -> Result<(), Refusal> {
        match change {
            BackupChange::Begin {
                id,
                name,
                since,
                pinned_bytes_max,
            } => {
                let base = since.as_ref().and_then(|since| self.backup_named(since));
                let base = base.filter(|base| base.state == BackupState::Ended);
                self.begin_backup(Backup {
                    id: *id,
                    name: name.clone(),
                    since: since.clone(),
                    base: base.map(|base| base.id),
                    reuses_name: false,
                    may_be_damaged: false,
                    may_be_replaced: false,
                    epoch: self.epoch,
                    pinned_bytes_max: *pinned_bytes_max,
                    state: BackupState::Beginning,
                    of_vm: None,
                })
            }
            BackupChange::Export(id, exporter) => {
                let backup = self.backup_mut(*id)?;
                require(backup.state == BackupState::Beginning, Refusal::NoBackup)?;
                backup.state = BackupState::Open(exporter.clone());
                Ok(())
            }
            BackupChange::SetVm(id, vm) => {
                self.backup_mut(*id)?.of_vm = Some(vm.clone());
                Ok(())
            }
            BackupChange::End(id) => self.close_backup(*id, BackupState::Ended),
            BackupChange::GiveUp(id) => self.close_backup(*id, BackupState::GivenUp),
            BackupChange::Forget(id) => {
                self.backups.retain(|backup| backup.id != *id);
                Ok(())
            }
        }
    }

    fn begin_backup(&mut self, new: Backup) -> Result<(), Refusal> {
        self.expect_initialized()?;
        let is_open = |backup: &Backup| backup.exporter().is_some();
        require(
            !self.backup_named(&new.name).is_some_and(is_open),
            Refusal::BackupOpen(new.name.clone()),
        )?;
        self.backups.retain(|old| old.name != new.name);
        if self.backups.len() >= BACKUPS_MAX {
            let is_spare = |old: &Backup| !is_open(old) && Some(old.id) != new.base;
            let oldest = self.backups.iter().position(is_spare);
            self.backups.remove(oldest.ok_or(Refusal::Backups)?);
        }
        self.backups.push(new);
        Ok(())
    }

    /// Gives an open backup its outcome. One that has an outcome keeps it.
    fn close_backup(&mut self, id: BackupId, outcome: BackupState) -> Result<(), Refusal> {
        let backup = self.backup_mut(id)?;
        require(backup.state != BackupState::Beginning, Refusal::NoBackup)?;
        if backup.exporter().is_some() {
            backup.state = outcome;
        }
        Ok(())
    }

    fn backup_mut(&mut self, id: BackupId) -> Result<&mut Backup, Refusal> {
        let found = self.backups.iter_mut().find(|backup| backup.id == id);
        found.ok_or(Refusal::NoBackup)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::gaps::Gap;
    use crate::{Change, Difference, DiskId, Mode, Origin, Position};

    fn disk() -> DiskRecord {
        let owner = CopyLocation {
            host: "ash".parse().unwrap(),
            copy: CopyId(1),
        };
        let name = "db".parse().unwrap();
        DiskRecord {
            epoch: Epoch(1),
            ..DiskRecord::new(DiskId::nil(), name, 1 << 20, Origin::Zeroes, owner)
        }
    }

    fn change(record: &mut DiskRecord, change: BackupChange) -> Result<(), Refusal> {
        *record = record.apply(&Change::Backup(change), 0)?.record;
        Ok(())
    }

    fn open(record: &mut DiskRecord, id: u64, name: &str, since: &str) -> Result<(), Refusal> {
        let begin = BackupChange::Begin {
            id: BackupId(id),
            name: name.parse().unwrap(),
            since: since.parse().ok(),
            pinned_bytes_max: 0,
        };
        change(record, begin)?;
        let owner = record.owner.clone();
        change(record, BackupChange::Export(BackupId(id), owner))
    }

    fn take(record: &mut DiskRecord, id: u64, name: &str, since: &str) {
        open(record, id, name, since).unwrap();
        change(record, BackupChange::End(BackupId(id))).unwrap();
    }

    fn base_of(record: &DiskRecord, id: u64) -> Option<BackupId> {
        record.trusted_base(record.backup(BackupId(id)).unwrap())
    }

    #[test]
    fn a_full_list_forgets_its_oldest_backup_but_never_the_base_or_an_open_one() {
        let mut record = disk();
        take(&mut record, 1, "full", "");
        open(&mut record, 2, "slow", "").unwrap();
        for id in 3..10 {
            take(&mut record, id, &format!("day{id}"), "full");
            assert_eq!(base_of(&record, id), Some(BackupId(1)));
        }
        let ids = Vec::from_iter(record.backups.iter().map(|backup| backup.id.0));
        assert_eq!(ids, [1, 2, 8, 9]);

        open(&mut record, 10, "third", "full").unwrap();
        open(&mut record, 11, "fourth", "full").unwrap();
        let refused = open(&mut record, 12, "fifth", "full");
        assert_eq!(refused, Err(Refusal::Backups));
    }

    #[test]
    fn a_name_can_be_used_again_once_its_backup_has_ended() {
        let mut record = disk();
        open(&mut record, 1, "a", "").unwrap();
        let refusal = Refusal::BackupOpen("a".parse().unwrap());
        assert_eq!(open(&mut record, 2, "a", ""), Err(refusal));

        take(&mut record, 3, "b", "a");
        change(&mut record, BackupChange::End(BackupId(1))).unwrap();
        take(&mut record, 4, "a", "b");
        assert_eq!(base_of(&record, 3), None);
        assert_eq!(base_of(&record, 4), Some(BackupId(3)));

        open(&mut record, 5, "a", "").unwrap();
        take(&mut record, 6, "b", "a");
        assert_eq!(base_of(&record, 6), None);
    }

    #[test]
    fn only_a_backup_that_has_ended_well_is_a_base() {
        let mut record = disk();
        take(&mut record, 1, "full", "");
        open(&mut record, 2, "full", "").unwrap();
        change(&mut record, BackupChange::Forget(BackupId(2))).unwrap();
        open(&mut record, 3, "full", "").unwrap();
        take(&mut record, 4, "daily", "full");
        assert_eq!(base_of(&record, 4), None);

        change(&mut record, BackupChange::GiveUp(BackupId(3))).unwrap();
        change(&mut record, BackupChange::End(BackupId(3))).unwrap();
        take(&mut record, 5, "daily", "full");
        assert_eq!(base_of(&record, 5), None);

        take(&mut record, 6, "full", "");
        take(&mut record, 7, "daily", "full");
        assert_eq!(base_of(&record, 7), Some(BackupId(6)));
    }

    #[test]
    fn a_new_difference_ends_the_trust_in_earlier_backups() {
        let mut record = disk();
        let location = CopyLocation {
            host: "birch".parse().unwrap(),
            copy: CopyId(2),
        };
        let verified = Change::Verified {
            equal: Vec::new(),
            found: vec![Difference {
                replica: location.clone(),
                owner: record.owner.host.clone(),
                repaired_in: None,
            }],
        };
        let mode = Mode::Async;
        let added = record.apply(&Change::AddStandby { location, mode }, 0);
        record = added.unwrap().record;
        take(&mut record, 1, "a", "");
        record = record.apply(&verified, 0).unwrap().record;
        take(&mut record, 2, "b", "a");
        assert_eq!(base_of(&record, 2), None);

        // The owner serves the backups for as long as the difference is known.
        record = record.apply(&verified, 0).unwrap().record;
        take(&mut record, 3, "c", "b");
        assert_eq!(base_of(&record, 3), Some(BackupId(2)));
    }

    #[test]
    fn a_forced_start_ends_the_trust_in_earlier_backups_and_a_reboot_does_not() {
        for is_overruled in [false, true] {
            let mut record = disk();
            take(&mut record, 1, "a", "");
            record.epoch = Epoch(2);
            record.gaps.add(Gap {
                after: Position::default(),
                until: Epoch(2),
                is_overruled,
            });
            take(&mut record, 2, "b", "a");
            take(&mut record, 3, "c", "b");
            assert_eq!(base_of(&record, 2).is_none(), is_overruled);
            assert_eq!(base_of(&record, 3), Some(BackupId(2)));
        }
    }
}
