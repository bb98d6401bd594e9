//! Builds registry transactions that keep a disk's record, its name and its moves' history
//! consistent with each other.

use std::time::Duration;

use jiff::Timestamp;
use tidewater_api::MoveState;
use tidewater_ownership::{
    Applied, Change, CopyLocation, DiskRecord, Move, MoveId, MoveStats, Origin, Outcome, Refusal,
};
use tidewater_registry::{Revision, Transaction};
use tidewater_version::{Addition, Version, additions};

use super::catalog::Catalog;
use super::entries::{
    Ending, Entry, Generation, HEAD, LostStandby, MoveEntry, NameEntry, Tombstone, Versioned,
};
use crate::clock;
use crate::failure::{ApiError, ApiResult};

/// A registry transaction under construction. Its writes take effect only if the entries that they
/// were decided from are unchanged.
///
/// Callers name those entries with [`Self::expect`] or [`Self::replace`], and then commit the
/// update with `Store::commit`. Every update also expects the generation and writes
/// [`HEAD`].
#[must_use]
#[derive(Clone, Debug)]
pub struct RegistryUpdate {
    transaction: Transaction,
    /// The run of the store that the update was decided in, unless the update begins a generation.
    pub run: Option<String>,
    /// The lines to log once the transaction is committed.
    notes: Vec<Note>,
    /// What must be known before this may be committed. See [`Self::held_back`].
    awaited: Option<String>,
    /// See [`Self::takes_room`].
    takes_room: bool,
    /// Whether the previous release may still have to read the registry.
    is_upgrading: bool,
    /// See [`Self::addition`].
    addition: Option<Addition>,
}

/// A log line that describes one change, with the disk and the move that it concerns.
#[derive(Clone, Debug)]
pub struct Note {
    pub text: String,
    pub disk: Option<String>,
    pub move_id: Option<String>,
    /// Who asked for the change, if that is not whoever commits it.
    pub by: Option<&'static str>,
}

/// Whether the disk is larger or thicker `after` a change than `before`, or is to have a copy on a further host.
fn needs_more_room(before: &DiskRecord, after: &DiskRecord) -> bool {
    fn places(record: &DiskRecord) -> impl Iterator<Item = &CopyLocation> {
        let destination = record.moving.iter().map(|job| &job.to);
        (record.standby_locations().chain(destination)).chain([&record.owner])
    }
    after.size_bytes > before.size_bytes
        || (after.provisioning.is_thick() && !before.provisioning.is_thick())
        || places(after).any(|new| places(before).all(|old| old.host != new.host))
}

impl RegistryUpdate {
    /// Starts an update that expects `generation` to be current, so that nothing which was decided
    /// before a cold start can take effect afterwards.
    pub fn new(generation: Option<&Versioned<Generation>>) -> Self {
        let edit = Self {
            transaction: Transaction::new().put(HEAD, ""),
            run: generation.map(|generation| generation.identity.clone()),
            notes: Vec::new(),
            awaited: None,
            takes_room: false,
            is_upgrading: generation.is_some_and(|it| it.cluster_version < Version::ADDITIONS),
            addition: None,
        };
        edit.expect(Generation::ID, generation)
    }

    /// Requires an entry to be as it was read, or still absent.
    pub fn expect<T: Entry>(self, id: &T::Id, read: Option<&Versioned<T>>) -> Self {
        self.expect_version::<T>(id, read.map(|entry| entry.version))
    }

    /// Requires an entry to have this version, or to be absent.
    pub fn expect_version<T: Entry>(mut self, id: &T::Id, version: Option<Revision>) -> Self {
        self.transaction = self.transaction.if_unchanged(T::key(id), version);
        self
    }

    /// Writes an entry, whatever its present value is.
    pub fn put<T: Entry>(mut self, id: &T::Id, value: &T) -> Self {
        if self.is_upgrading && self.addition.is_none() {
            self.addition =
                Addition::of_member(additions::KEYS, T::PREFIX).or_else(|| Addition::find(value));
        }
        let json = serde_json::to_vec(value).expect("entries came from JSON, and have text keys");
        self.transaction = self.transaction.put(T::key(id), json);
        self
    }

    /// Writes an entry, provided that it is still as it was read.
    pub fn replace<T: Entry>(self, id: &T::Id, read: Option<&Versioned<T>>, new: &T) -> Self {
        self.expect(id, read).put(id, new)
    }

    pub fn delete<T: Entry>(mut self, id: &T::Id) -> Self {
        self.transaction = self.transaction.delete(T::key(id));
        self
    }

    /// Joins this update with one that was decided in the same generation, about other entries. It fails if the two
    /// do not fit into one transaction.
    pub fn and(mut self, other: Self) -> ApiResult<Self> {
        self.transaction = self.transaction.and(other.transaction);
        if !self.has_room_for(0, 0) {
            return Err(ApiError::conflict(
                "the change is too large for one transaction of the registry, and must be split. Make it for fewer disks at a time, or \
                 delete some of their snapshots",
            ));
        }
        self.notes.extend(other.notes);
        self.awaited = self.awaited.or(other.awaited);
        self.takes_room |= other.takes_room;
        self.addition = self.addition.or(other.addition);
        Ok(self)
    }

    /// Whether the update would fit into a transaction if it had so many more `operations` and `bytes`.
    pub fn has_room_for(&self, operations: usize, bytes: usize) -> bool {
        self.transaction.has_room_for(operations, bytes)
    }

    /// Keeps the update from being committed, because a report has yet to arrive. It is dropped as if it had
    /// conflicted, and so decided again.
    pub fn held_back(mut self, why: String) -> Self {
        self.awaited.get_or_insert(why);
        self
    }

    /// What the update waits for, if it is held back.
    pub fn why_held_back(&self) -> Option<&str> {
        self.awaited.as_deref()
    }

    /// What the update would store that the previous release cannot read, before the upgrade is finished. Such an update
    /// is refused.
    pub fn addition(&self) -> Option<&Addition> {
        self.addition.as_ref()
    }

    /// Whether the update makes or grows a copy. Two such updates need not conflict, although they count on the same
    /// room. So each must be decided and committed under `Controller::planning`.
    pub fn takes_room(&self) -> bool {
        self.takes_room
    }

    /// Has [`Self::takes_room`] hold if the update `is_scarce` in a way that its records do not show.
    pub fn taking_room_if(mut self, is_scarce: bool) -> Self {
        self.takes_room |= is_scarce;
        self
    }

    /// Whether the two updates are independent, and fit into one transaction.
    pub fn can_join(&self, other: &Self) -> bool {
        let is_refused = self.addition.is_some() || other.addition.is_some();
        !is_refused && self.run == other.run && self.transaction.can_join(&other.transaction)
    }

    /// Adds a line to log once the update is committed.
    pub fn note(mut self, text: String) -> Self {
        self.notes.push(Note {
            text,
            disk: None,
            move_id: None,
            by: None,
        });
        self
    }

    /// Names `by` as the author of the changes so far.
    pub fn asked_for_by(mut self, by: &'static str) -> Self {
        self.notes.iter_mut().for_each(|note| note.by = Some(by));
        self
    }

    fn note_about(mut self, record: &DiskRecord, job: Option<MoveId>, text: String) -> Self {
        let disk = Some(record.name.to_string());
        let move_id = job.map(|id| id.to_string());
        self.notes.push(Note {
            text,
            disk,
            move_id,
            by: None,
        });
        self
    }

    /// Adds a new disk record, provided that its name is free.
    pub fn create(self, record: &DiskRecord) -> Self {
        self.taking_room_if(record.origin != Origin::Zeroes || record.provisioning.is_thick())
            .replace(&record.id, None, record)
            .replace(&record.name, None, &NameEntry(record.id))
            .note_about(record, None, format!("created on {}", record.owner.host))
    }

    /// Gives the name of a disk that has no copy to a new one, and forgets the first. That leaves no tombstone,
    /// so a copy which turns up after all is recovered, and not deleted.
    pub fn supersede(self, old: &Versioned<DiskRecord>, new: &DiskRecord) -> Self {
        assert_eq!(old.name, new.name, "no name is left without its disk");
        self.expect(&old.id, Some(old))
            .delete::<DiskRecord>(&old.id)
            .replace(&new.id, None, new)
            .put(&new.name, &NameEntry(new.id))
            .note_about(new, None, format!("created anew on {}", new.owner.host))
    }

    /// Applies `changes` in order to the record that was `read`, and returns the resulting record.
    ///
    /// This also updates the entries that depend on the record: the history of a move that starts
    /// or ends, and the name and tombstone of a disk that is deleted. A move that the changes abort
    /// is given `reason` as its error. `reported` supplies the figures of a move that ends.
    pub fn change(
        mut self,
        catalog: &Catalog,
        read: &Versioned<DiskRecord>,
        changes: &[Change],
        reason: Option<&str>,
        reported: impl Fn(MoveId) -> ReportedFigures,
    ) -> Result<(Self, DiskRecord), Refusal> {
        let mut record = read.value.clone();
        for change in changes {
            let Applied {
                record: next,
                ended,
            } = record.apply(change, clock::unix_seconds())?;
            if let Some(ended) = ended {
                let reported = reported(ended.0.id);
                self = self.end_move(catalog, &record, ended, reason, reported);
            }
            if let Change::StartMove(job) = change {
                let mut entry = MoveEntry::new(&record, job.clone(), None);
                // An evacuation tells a disk's latest move by this time, so the time must rise
                // even if the wall clock has been set back.
                let evacuation = job.evacuation.as_ref();
                if let Some(latest) = evacuation.and_then(|id| catalog.latest_start(id, record.id))
                {
                    entry.started_at = entry.started_at.max(latest + Duration::from_micros(1));
                }
                self = self.replace(&job.id, None, &entry);
            }
            let job = record
                .moving
                .as_ref()
                .or(next.moving.as_ref())
                .map(|job| job.id);
            self = self.note_about(&record, job, format!("{change:?}"));
            record = next;
        }
        if record.deleted && !read.deleted {
            self = self.delete::<NameEntry>(&record.name);
        }
        if let Some(vm) = read
            .vm
            .as_ref()
            .filter(|vm| catalog.rules.of_vm(vm).is_some())
            && (record.deleted || record.vm != read.vm)
            && catalog.of_vm(vm).all(|other| other.id == record.id)
        {
            self = super::rules::forget_rules(catalog, self, vm);
        }
        let needs_no_standby = record.standby.is_some() || record.deleted;
        if needs_no_standby && catalog.lost_standbys.contains_key(&record.id) {
            self = self.delete::<LostStandby>(&record.id);
        }
        self = (self.expect(&record.id, Some(read))).taking_room_if(needs_more_room(read, &record));
        let edit = match record.is_gone() {
            true => self
                .delete::<DiskRecord>(&record.id)
                .put(&record.id, &Tombstone::of(&record)),
            false => self.put(&record.id, &record),
        };
        Ok((edit, record))
    }

    /// Stores how a move of `record` has ended. An aborted move is given `reason` as its error.
    pub fn end_move(
        self,
        catalog: &Catalog,
        record: &DiskRecord,
        (job, outcome): (Move, Outcome),
        reason: Option<&str>,
        reported: ReportedFigures,
    ) -> Self {
        let mut entry = MoveEntry::new(record, job, Some(ending(outcome, reason, reported)));
        entry.started_at = match catalog.moves.get(&entry.job.id) {
            Some(started) => started.started_at,
            None => clock::from_unix_seconds(entry.job.started_at),
        };
        self.put(&entry.job.id, &entry)
    }

    pub fn finish(self) -> (Transaction, Vec<Note>) {
        (self.transaction, self.notes)
    }
}

/// Describes how a move ended, for its history entry.
fn ending(outcome: Outcome, reason: Option<&str>, reported: ReportedFigures) -> Ending {
    let has_stats_from_source =
        matches!(outcome, Outcome::Completed(move_stats) if move_stats != MoveStats::default());
    let is_unheard = !reported.is_from_source && !has_stats_from_source;
    let is_withdrawn = matches!(outcome, Outcome::Withdrawn(_));
    let reported = reported.move_stats;
    let (state, error, move_stats) = match outcome {
        Outcome::Completed(move_stats) => (MoveState::Completed, None, move_stats.higher(reported)),
        Outcome::Aborted(cause) => (
            MoveState::Aborted,
            cause.or(reason.map(str::to_owned)),
            reported,
        ),
        Outcome::Failed(reason) => (MoveState::Failed, Some(reason), reported),
        Outcome::Withdrawn(reason) => (MoveState::Aborted, Some(reason), reported),
    };
    Ending {
        state,
        error,
        move_stats,
        are_stats_final: state != MoveState::Completed,
        is_unheard,
        is_withdrawn,
        at: Timestamp::now(),
    }
}

/// What the leader knows of a move's figures when the move ends.
#[derive(Clone, Copy, Debug)]
pub struct ReportedFigures {
    pub move_stats: MoveStats,
    /// False if the move began under an earlier leader, and its source has not reported since.
    pub is_from_source: bool,
}
