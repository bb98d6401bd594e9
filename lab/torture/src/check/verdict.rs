//! The ways in which a promise can be broken.

use std::{collections::BTreeMap, fmt};

use crate::history::Time;

/// A kind of broken promise. `README.md` gives the promise behind each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Breach {
    /// Promises 1, 3 and 4: a read lacks a write that nothing was allowed to lose.
    LostWrite,
    /// Promise 1: a connection lived through the loss of an unflushed write, and hid it.
    HiddenLoss,
    /// A read returned what nobody had written there.
    Corruption,
    /// Promise 3: a sector changed with no write to change it, as when two copies differ.
    Diverged,
    /// Promise 2: a write that a non-owner refused was read back.
    RefusedWriteLanded,
    /// Promise 2: a copy that was not the owner accepted a write.
    SecondWriter,
    /// Promise 2: a stale or incoming copy served a read.
    StaleCopyRead,
    /// Promise 2: an epoch fell, or had two owners.
    Epoch,
    /// Promise 4: the owner changed, with no move or promotion that could have done it.
    OwnerChanged,
    /// Promises 3 and 4: what was said of a move is not what happened.
    MoveFaked,
    /// Promise 5: an image has a write, but lacks one that was flushed before that was sent.
    InconsistentPoint,
    /// An image of a protected VM has a write, but lacks one to any of its disks that was flushed before.
    InconsistentVm,
    /// A protected VM's common point went back in time, or was gone although its host had space.
    CommonPointLost,
    /// Promise 5: one connection to a standby saw two points.
    PointNotFrozen,
    /// Promise 5: a standby lacks a write that is older than its reported lag.
    LagUnderReported,
    /// Promise 5: lag was past 5 s for 2 s, and no alert fired.
    AlertMissing,
    /// A backup or a snapshot lacks a write that was flushed before it began.
    BackupTooOld,
    /// A sector differs between two backups, and the later one does not mark it as changed.
    UnmarkedChange,
    /// A snapshot has a write from after its command, or differs between two readers.
    SnapshotChanged,
    /// A disk was read with a part of a revert, or without one that had been confirmed.
    HalfReverted,
    /// A current sync standby was not promoted, though only its owner was in trouble.
    PromotionRefused,
    /// `disk verify` found copies that differ.
    VerifyFailed,
    /// `host wait --safe` exited 0 for a host that owned a disk all the while, or a rollout handed out one that
    /// had a guest or a copy in use.
    UnsafeHost,
    /// A rollout had too many hosts out or down, did not wait for its canaries, or handed a host out twice.
    RolloutLimit,
    /// A rollout showed a host as done, failed or skipped, or itself as completed, with no cause.
    RolloutFaked,
    /// `disk attach` with no flag succeeded while the disk was attached to another host.
    SecondAttachment,
    /// A plain export's write was acknowledged, or landed, while the disk was attached.
    PlainWriteWhileAttached,
    /// A request that an attachment sent after it had been fenced succeeded.
    FencedGuestServed,
    /// A fenced attachment's write landed after the fence, or over its successor's data.
    FencedWriteLanded,
    /// Before any handover, a successor's write succeeded or landed, or it read beyond the disk's
    /// first 4 KiB.
    SuccessorServed,
    /// An attachment that nothing can have fenced was refused, or replaced by another.
    WronglyFenced,
    /// `disk delete` without `--force` succeeded while the disk was attached.
    DeletedWhileAttached,
    /// A guest saw an error or lost its connection while there was no fault.
    GuestDisturbed,
    /// A guest waited too long for a host that it does not need.
    GuestStalled,
    /// Something did not work again in time after the last fault.
    NoRecovery,
    /// An evacuation, a return or a replacement neither ended nor was blocked with an alert, or a rollout did not complete.
    NoEnding,
    /// A process ended by itself, or a command or a server did what the interface does not allow.
    Surprise,
}

/// All the breaches of one kind on one disk.
#[derive(Clone, Debug)]
pub struct Violation {
    /// The kind of breach.
    pub breach: Breach,
    /// The disk, or `None` if the breach concerns the cluster.
    pub disk: Option<String>,
    /// When the first such breach happened.
    pub at: Time,
    /// A description of the first such breach.
    pub evidence: String,
    /// The number of such breaches.
    pub occurrences: u64,
}

impl fmt::Display for Violation {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self {
            breach,
            at,
            evidence,
            occurrences,
            ..
        } = self;
        let subject = self.disk.as_deref().unwrap_or("the cluster");
        write!(
            out,
            "{breach:?} on {subject} at {at} µs ({occurrences} in all): {evidence}"
        )
    }
}

/// Collects breaches. It keeps only the earliest of each kind on each disk, because the rest mostly
/// follow from that one.
#[derive(Debug, Default)]
pub(super) struct Findings {
    /// The disk that is being checked.
    pub(super) disk: Option<String>,
    earliest: BTreeMap<(Option<String>, Breach), Violation>,
}

impl Findings {
    pub(super) fn add(&mut self, breach: Breach, at: Time, evidence: impl FnOnce() -> String) {
        let violation = self
            .earliest
            .entry((self.disk.clone(), breach))
            .or_insert_with(|| {
                let disk = self.disk.clone();
                Violation {
                    breach,
                    disk,
                    at,
                    evidence: String::new(),
                    occurrences: 0,
                }
            });
        if violation.occurrences == 0 || at < violation.at {
            violation.at = at;
            violation.evidence = evidence();
        }
        violation.occurrences += 1;
    }

    pub(super) fn into_violations(self) -> Vec<Violation> {
        let mut violations: Vec<_> = self.earliest.into_values().collect();
        // A rig that has failed leaves its faults unrecorded, so earlier breaches may follow from a surprise.
        violations.sort_by_key(|violation| (violation.breach != Breach::Surprise, violation.at));
        violations
    }
}
