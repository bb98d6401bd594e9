//! Decides who owns a disk after its owner or the registry has rebooted.
//!
//! # The problem
//!
//! Any one machine may come back with older storage, or with none. From the inside that looks
//! exactly like a reboot, and evidence of it can always arrive too late. So nothing here looks for
//! evidence. Whatever has rebooted is *in doubt*, until those who could contradict it have answered.
//! Asking them is a *roll call*.
//!
//! # The rules
//!
//! 1. **A copy whose file system was mounted anew, or whose files were replaced, is in doubt.** An
//!    owner in doubt claims no epoch until a roll call of its replicas has approved it. A standby in
//!    doubt takes over from nobody, until its owner has brought it up to date.
//! 2. **A registry that has started cold is in doubt.** It begins a new *generation*, and neither
//!    changes a record nor shows it to an agent until a roll call has settled it in that generation.
//!    The roll call is the owner and its possible successors if none of them is in doubt, and
//!    otherwise every host. Any replica may have succeeded an owner that is not serving.
//! 3. **[`DiskRecord::settle`] decides from the whole roll call.** The live owner with the highest
//!    epoch has the disk, unless another copy or the record is ahead of it. If there is no such
//!    owner, a sync standby that is not in doubt refills it. Otherwise an operator must choose.
//! 4. **Only an operator ends a wait,** by waiving silent hosts or with
//!    [`DiskRecord::force_start`]. Every copy that may then hold writes which the owner lacks is
//!    kept, also if it turns up later.
//!
//! # Whose word counts
//!
//! Any host can report a copy of any disk. So a copy that the record does not name as the owner
//! takes the disk only with the registry's proof of its epoch, on the word of the owner that handed
//! it over, or by an operator's choice. The one exception is a disk from before the registry, whose
//! key was lost with the old one. And if the owner is certainly the latest, a copy that nobody
//! vouches for is only listed.
//!
//! # A roll call that confirms no owner
//!
//! If the recorded owner is lost, and no other copy says that it owns the disk, the record becomes
//! *provisional*. Operators can then promote its standby or delete the disk, but its owner gets no
//! epoch and starts no stream. The roll call stays open, in case the true owner turns up.
//!
//! [`verdict`] decides who may serve, [`outcome`] changes the record to say so, and
//! [`other_copies`] decides which of the remaining copies are kept. `journal/rollback.md` has the
//! alternatives, and the faults that these rules do not cover. `tests/roll_call_model` checks them.

mod other_copies;
mod outcome;
mod verdict;

use serde::{Deserialize, Serialize};

use crate::attachments::Attachments;
use crate::gaps::Gaps;
use crate::ids::{CopyId, Epoch, HostName, Position, Sequence};
use crate::machine::ownership::{DurableEpochs, Validity};
use crate::record::{CopyLocation, DiskRecord, KeepReason, Origin, UnixSeconds};

/// One version of a disk's record. Later versions compare as greater.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct RecordMark {
    /// The registry's generation in which the record was last settled.
    pub generation: u64,
    /// The record's own version number.
    pub version: u64,
}

/// What an owner stores about its replicas, because the registry may forget it.
///
/// A replica can take the disk only by a handoff or by a failover. So the owner notes each replica
/// before it sends that replica anything, and notes a sync standby before it has it marked as in
/// sync.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReplicaNotes {
    /// The replicas that the owner has streamed to, and that no record has dropped since.
    pub replicas: Vec<CopyLocation>,
    /// The last standby that the owner asked to have marked as in sync, and the epoch in which it
    /// did. The mark ends with that epoch.
    pub in_sync: Option<(CopyId, Epoch)>,
    /// A version of the record that the copy has seen, and that is no older than these notes.
    pub seen: RecordMark,
    /// The gaps that operators have caused. A replica that holds skipped writes is recognized by
    /// these, even if the registry forgets the command that skipped them.
    pub gaps: Gaps,
}

/// What one copy says about itself in a roll call.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Answer {
    /// The copy, and the host that has answered for it.
    pub location: CopyLocation,
    /// The epochs that the copy has won and asked for.
    pub epochs: DurableEpochs,
    /// The position from which the copy would serve.
    pub position: Position,
    /// The highest position of which the copy holds any data. A replica that is catching up is
    /// further on than its `position`.
    pub furthest: Position,
    /// Set while the copy is in doubt, to a random number that changes each time it is opened.
    pub doubt: Option<u64>,
    /// Whether the copy's gate is open.
    pub is_serving: bool,
    /// Whether the copy holds a standby's recovery point.
    pub has_point: bool,
    /// Whether the copy is a replica that has taken data since any cutover, and has no proven recovery point.
    pub may_be_incomplete: bool,
    /// Whether the copy can prove that the registry granted it the epoch that it says it has won.
    pub has_proof: bool,
    /// Whether the copy's host may have brought it from an earlier registry, whose proofs this one
    /// cannot check.
    pub may_predate_registry: bool,
    /// What the copy has noted about its replicas.
    pub notes: ReplicaNotes,
    /// Why a record has kept this copy, if one has.
    pub kept: Option<KeepReason>,
    /// The epoch since which no write was lost, if the copy has served since it was opened.
    pub no_loss_since: Option<Epoch>,
    /// The size of the copy.
    pub size_bytes: u64,
    /// The attachments that the copy has stored.
    pub attachments: Attachments,
}

/// Whether a host has taken part in a roll call. Of several hosts, the greatest value counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Attendance {
    /// The host has listed all its copies, after the roll call began.
    Answered,
    /// The host has not answered, and an operator has said not to wait for it.
    Waived,
    /// The host has not answered.
    Silent,
}

/// All that the hosts have said about one disk.
pub struct RollCall<'a> {
    /// The registry's present generation.
    pub generation: u64,
    /// The disk's copies, on whichever hosts they are.
    pub answers: &'a [Answer],
    /// The copies that exist, but that their hosts cannot open.
    pub unreadable: &'a [CopyLocation],
    /// Says whether one host has answered.
    pub attendance: &'a dyn Fn(&HostName) -> Attendance,
    /// The attendance of all known hosts together.
    pub everyone: Attendance,
    /// The highest position at which a controller has seen the recorded owner or its standbys.
    pub high_water_mark: Position,
    /// Whether the history of moves lacks the record's move. That is how a restore from a backup says
    /// that the move may have ended since.
    pub is_move_forgotten: bool,
    /// Whether the owner's host is still at work on the disk's first copy, and has heard of no epoch.
    pub is_being_created: bool,
    /// A host that can prove that the disk was deleted, and the generation in which it was told so.
    pub deletion: Option<(&'a HostName, u64)>,
    /// Returns an id that no copy has had.
    pub new_copy_id: &'a dyn Fn() -> CopyId,
    /// The time at which any copies are retired.
    pub now: UnixSeconds,
}

/// What a roll call has found.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Settlement {
    /// The record to store with a compare-and-swap, if it must change.
    pub record: Option<DiskRecord>,
    /// What the disk must wait for, if anything.
    pub wait: Option<Wait>,
}

/// Why a disk is not safe to serve yet.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Wait {
    /// The registry has started cold, and any host may have the disk.
    EveryHost,
    /// The replicas on these hosts may hold writes that the owner lacks.
    Replicas(Vec<HostName>),
    /// No further answer is likely to help, so an operator must choose a copy.
    Operator(Obstacle),
}

/// Why a roll call cannot choose an owner by itself.
#[derive(Clone, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum Obstacle {
    /// The owner has been rolled back, or is not the last owner.
    #[error("the copy on {0} is older than the disk is known to have been")]
    Behind(HostName),
    /// Nothing confirms a host's word that it owns the disk.
    #[error("{0} says that it owns the disk, and cannot prove it")]
    Unproven(HostName),
    /// The registry was lost, and an operator had once let the owner go on without another copy.
    #[error(
        "the disk was once started without one of its copies, and the registry that knew whether {0} was its last owner is lost"
    )]
    Forced(HostName),
    /// A possible successor of the owner has been deleted or lost.
    #[error("the replica on {0} is gone, and may have taken the disk over first")]
    SuccessorGone(HostName),
    /// A copy that could contradict the owner cannot be opened.
    #[error("the copy on {0} cannot be opened, and may be the newest")]
    Unreadable(HostName),
    /// The recorded owner cannot serve, and no other copy is known to have all its writes.
    #[error("the owner's copy is lost, and any other may lack flushed writes")]
    OwnerLost,
    /// The record lists the standby as in sync, but the standby may have been rolled back.
    #[error("the standby on {0} has rebooted since it last heard from the owner")]
    StandbyInDoubt(HostName),
    /// The registry has gone back to before the disk's deletion.
    #[error("{0} was told that the disk had been deleted, and the registry has forgotten that")]
    Deleted(HostName),
}

impl std::fmt::Debug for RollCall<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let mut call = formatter.debug_struct("RollCall");
        call.field("answers", &self.answers).finish_non_exhaustive()
    }
}

impl RollCall<'_> {
    fn answer(&self, location: &CopyLocation) -> Option<&Answer> {
        let mut answers = self.answers.iter();
        answers.find(|answer| answer.location == *location)
    }

    /// Returns whether a copy on another host can prove that the id in `location` is its own.
    fn is_impostor(&self, location: &CopyLocation) -> bool {
        let mut proven = self.answers.iter().filter(|answer| answer.has_proof);
        proven.any(|it| it.location.copy == location.copy && it.location.host != location.host)
    }

    /// Returns whether the copy has answered, and can show that it has never owned the disk.
    fn has_never_won(&self, location: &CopyLocation) -> bool {
        self.has_answered(&location.host)
            && (self.answer(location)).is_some_and(|it| it.doubt.is_none() && !it.has_owned())
    }

    fn has_answered(&self, host: &HostName) -> bool {
        (self.attendance)(host) == Attendance::Answered
    }
}

impl Answer {
    fn is_live(&self) -> bool {
        self.epochs.validity == Validity::Live
    }

    fn is_stale(&self) -> bool {
        self.epochs.validity == Validity::Stale
    }

    fn has_owned(&self) -> bool {
        self.epochs.won > Epoch::UNINITIALIZED
    }

    /// An owner whose image was put back from a backup claims no write of its epoch, although its other files know of
    /// some. That counts even if nobody else remembers them.
    fn distrusts_its_image(&self) -> bool {
        let (claimed, known) = (self.position, self.furthest);
        self.has_owned()
            && (claimed.epoch, claimed.sequence) == (known.epoch, Sequence::ZERO)
            && known > claimed
    }

    /// A source opens its gate again only once its handoff cannot succeed.
    fn may_have_handed_over(&self) -> bool {
        self.epochs.may_have_sent_cutover() && !self.is_serving
    }

    /// Returns the replicas that could have taken the disk from this owner without its knowledge. Two
    /// are in sync while a standby is being replaced, and the notes then name only the newer.
    fn possible_successors(&self, record: &DiskRecord) -> impl Iterator<Item = &CopyLocation> {
        let may_be_any = self.may_have_handed_over() || record.has_other_standby_noted(self);
        self.notes.replicas.iter().filter(move |noted| {
            may_be_any || self.notes.in_sync == Some((noted.copy, self.epochs.won))
        })
    }
}

impl DiskRecord {
    /// Returns the last version of this record that a roll call has confirmed, or that followed from
    /// such a version.
    pub fn mark(&self) -> RecordMark {
        self.provisional.unwrap_or(RecordMark {
            generation: self.generation,
            version: self.version,
        })
    }

    /// Returns whether the owner's copy may act on this record, and so claim an epoch. `doubt` is
    /// as in [`Answer::doubt`].
    pub fn approves_owner(&self, doubt: Option<u64>) -> bool {
        self.provisional.is_none()
            && (self.epoch == Epoch::UNINITIALIZED || !self.has_yet_to_approve(doubt))
    }

    /// Returns whether `copy` may hold flushed writes that the owner lacks, although this record
    /// does not keep it. Its host must then neither delete it nor overwrite it. `won`, `furthest`
    /// and `kept` are as in the copy's [`Answer`].
    pub fn overlooks(
        &self,
        copy: CopyId,
        won: Epoch,
        furthest: Position,
        kept: Option<KeepReason>,
    ) -> bool {
        let retired = self.retired_copy(copy);
        copy != self.owner.copy
            && retired.is_none_or(|retired| retired.kept.is_none())
            && (kept.is_some() || won > self.last_epoch_of(copy) || self.gaps.contain(furthest))
    }

    /// Returns whether this record was made from hosts' reports, and no owner has been found for it
    /// yet. Only an owner can give such a record its size.
    pub fn is_hearsay(&self) -> bool {
        self.is_written_off() && self.size_bytes == 0 && self.origin == Origin::Zeroes
    }

    /// Returns the retired replicas that may hold writes which a rollback has taken from the owner.
    /// While there are any, an owner notes each version of the record that it sees, so that an
    /// ordinary reboot need not wait for them.
    pub fn abandoned_replicas(&self) -> impl Iterator<Item = &CopyLocation> {
        let retired = self.retired.iter();
        retired
            .filter(|old| old.is_abandoned() && old.is_expendable() && !old.was_found)
            .map(|old| &old.location)
    }

    /// Returns the copies that an operator may choose as the owner, the newest first. A stale copy
    /// never serves again, and a move's destination is incomplete unless its last stream has ended
    /// with a cutover.
    pub fn candidates<'a>(&self, call: &RollCall<'a>) -> Vec<&'a Answer> {
        let is_whole = |answer: &Answer| {
            let is_cut_over =
                answer.epochs.asked > answer.position.epoch && !answer.may_be_incomplete;
            answer.has_owned() || answer.has_point || is_cut_over
        };
        let mut candidates: Vec<_> = self
            .copies_in_use(call)
            .filter(|answer| answer.is_live() && is_whole(answer))
            .filter(|answer| self.retired_copy(answer.location.copy).is_none())
            .collect();
        // Answers come in any order, and the first candidate is the one that an alert suggests.
        candidates.sort_by_key(|answer| {
            let is_owner = answer.location == self.owner;
            let is_sure = !answer.distrusts_its_image();
            (answer.position, is_sure, is_owner, &answer.location.host)
        });
        candidates.reverse();
        candidates
    }

    /// Returns whether `owner` has yet to be approved. A disk's first copy has no earlier state to
    /// which it could have gone back, until it has won an epoch. A restored record may not know that.
    fn doubts(&self, owner: &Answer) -> bool {
        self.has_yet_to_approve(owner.doubt)
            && (self.epoch > Epoch::UNINITIALIZED || owner.has_owned())
    }

    fn has_yet_to_approve(&self, doubt: Option<u64>) -> bool {
        doubt.is_some() && doubt != self.approved
    }

    /// Returns whether the last copy that `owner` has had marked as in sync, in its present epoch, is not
    /// this record's standby.
    fn has_other_standby_noted(&self, owner: &Answer) -> bool {
        let standby = self.standby.as_ref().map(|standby| standby.location.copy);
        let noted = owner.notes.in_sync;
        noted.is_some_and(|(copy, epoch)| epoch == owner.epochs.won && Some(copy) != standby)
    }

    /// Returns whether this record may have been rolled back.
    fn is_in_doubt(&self, call: &RollCall) -> bool {
        self.generation != call.generation || self.provisional.is_some()
    }

    /// Returns the answers of the copies that have not been set aside for an operator.
    fn copies_in_use<'a>(&self, call: &RollCall<'a>) -> impl Iterator<Item = &'a Answer> {
        let answers = call.answers.iter();
        answers.filter(|answer| answer.kept.is_none() && !self.disregards(answer))
    }

    /// Returns the copies in use whose word on the record's history counts. A roll call whose owner
    /// is certainly the latest does not wait for other hosts, so it can do without what they say.
    fn credible_copies<'a>(&self, call: &RollCall<'a>) -> impl Iterator<Item = &'a Answer> {
        let owner = self.certain_owner(call);
        self.copies_in_use(call).filter(move |answer| {
            owner.is_none_or(|owner| {
                answer.location == owner.location
                    || self.vouches_for(answer)
                    || owner.notes.replicas.contains(&answer.location)
            })
        })
    }

    /// Returns whether the registry has given this copy a part in the disk.
    fn vouches_for(&self, answer: &Answer) -> bool {
        let retired = self.retired_copy(answer.location.copy);
        let is_named = self.places().any(|place| place == answer.location);
        answer.has_proof || (is_named && retired.is_none_or(|retired| !retired.was_found))
    }

    /// Returns where the record has copies, and where its move is going to make them.
    fn places(&self) -> impl Iterator<Item = CopyLocation> {
        let reserved = self.moving.iter().flat_map(|job| {
            let (host, copy) = (self.owner.host.clone(), job.successor);
            [job.to.clone(), CopyLocation { host, copy }]
        });
        self.copies().map(|(at, _)| at.clone()).chain(reserved)
    }

    /// Returns whether nothing that this copy says can change the record. Either the record keeps
    /// it already, or its id belongs to a copy on another host, or is reserved for one.
    fn disregards(&self, answer: &Answer) -> bool {
        let CopyLocation { host, copy } = &answer.location;
        let is_elsewhere = |at: CopyLocation| at.copy == *copy && at.host != *host;
        let retired = self.retired_copy(*copy);
        retired.is_some_and(|retired| retired.kept.is_some()) || self.places().any(is_elsewhere)
    }
}
