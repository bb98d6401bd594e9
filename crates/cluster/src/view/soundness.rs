//! Says whether a copy can be relied on, so that another may be given up.
//!
//! A copy is *sound* if its host has examined it since the question arose, and nothing is known against it. Only
//! [`soundness`] gives that answer. [`flaws`] lists what is known against a copy, and an empty list proves nothing,
//! because a host that has just died still counts as up.

use std::ops::Range;

use tidewater_api::agent::{CopyReport, CopyState, FaultKind};
use tidewater_ownership::{CopyId, CopyLocation, DiskRecord, KeepReason};

use super::{Cluster, drives};
use crate::fleet::{HEARING_SECONDS, Seconds, UP_SECONDS};

/// A copy that has not been shown to be sound within this time is not relied on. Its host is given as long before
/// one of its drives counts as hung.
pub const ANSWER_SECONDS: Seconds = 2.0 * UP_SECONDS;

/// Whether a copy can be relied on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Soundness<'a> {
    Sound,
    Unsound(Flaw<'a>),
    /// The copy's host has been asked. This lasts for no longer than [`ANSWER_SECONDS`].
    Unknown,
}

/// One reason not to rely on a copy. The text continues a sentence about that copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Flaw<'a> {
    #[error("is missing, or older than it was")]
    Lost,
    #[error("has been given up for lost")]
    WrittenOff,
    #[error("is on a host that is down")]
    Down,
    #[error("lacks a part of the disk")]
    Unfinished,
    #[error("may be outdated, because its host has rebooted")]
    InDoubt,
    #[error("waits for a roll call")]
    Unconfirmed,
    #[error("is stale")]
    Stale,
    #[error("has a fault ({text})")]
    Faulty { kind: FaultKind, text: &'a str },
    #[error("is on a drive that cannot be used ({0})")]
    Drive(&'a str),
    #[error("was found to differ from another copy")]
    Differs,
    #[error("has lost blocks that the other may have")]
    LacksBlocks,
    #[error("has taken blocks unchecked, and has not been compared with the other since")]
    Uncompared,
    #[error("has not been shown to work within {ANSWER_SECONDS} s")]
    Unproven,
}

impl Flaw<'_> {
    /// Whether any other copy may hold flushed writes that an owner with this flaw has never had, or has lost.
    pub fn may_have_lost_writes(self) -> bool {
        matches!(self, Self::Lost | Self::WrittenOff | Self::InDoubt)
    }

    /// Whether the copy's image is damaged, which waiting does not mend.
    pub fn is_damage(self) -> bool {
        matches!(self, Self::Faulty { kind, .. } if kind.is_damage())
    }
}

/// Whether `survivor`, which is the disk's owner or one of its replicas, is sound, so that the copy `given_up` may go.
///
/// The first call puts the question to the survivor's host. The caller must ask again until it has an answer.
pub fn soundness<'a>(
    cluster: &'a Cluster,
    record: &DiskRecord,
    survivor: &CopyLocation,
    given_up: CopyId,
) -> Soundness<'a> {
    let question = cluster.questions.ask(cluster, survivor, given_up);
    let (host, report) = (&survivor.host, cluster.copy_report(survivor));
    let has_reported = cluster.has_reported_since(host, question.asked_at);
    let is_examined = question.is_examined(cluster, survivor);
    let is_at_work = |copy: &CopyReport| match *survivor == record.owner {
        true => copy.state == CopyState::Serving && copy.epochs.won == record.epoch,
        false => copy.state == CopyState::Replica,
    };
    let is_proven = is_examined
        && report.is_some_and(is_at_work)
        && cluster.has_reported_since(host, cluster.now - HEARING_SECONDS);
    let is_overdue = cluster.now - question.asked_at >= ANSWER_SECONDS;
    // A flaw in an earlier report may have ended, as a replica's doubt does when it takes the disk.
    let is_current = is_examined || has_reported || is_overdue || cluster.is_known_down(host);
    match flaw_beside(cluster, record, survivor, given_up) {
        Some(flaw) if is_current => Soundness::Unsound(flaw),
        None if is_proven => Soundness::Sound,
        None if is_overdue => Soundness::Unsound(Flaw::Unproven),
        Some(_) | None => Soundness::Unknown,
    }
}

/// Whether the latest report of the copy `at` has the findings of an examination, or else how long that has been awaited.
///
/// The first call puts the question to its host. Unlike [`soundness`], this leaves the judgement to the caller.
pub fn examination(cluster: &Cluster, at: &CopyLocation) -> Result<(), Seconds> {
    let question = cluster.questions.ask(cluster, at, at.copy);
    (question.is_examined(cluster, at).then_some(())).ok_or(cluster.now - question.asked_at)
}

/// The worst that is known against the disk's owner. While there is anything, any other copy may be the best that is left.
pub fn owner_flaw<'a>(cluster: &'a Cluster, record: &DiskRecord) -> Option<Flaw<'a>> {
    flaws(cluster, record, &record.owner).next()
}

/// Like [`owner_flaw`], for a decision about the copy `other`, which may have blocks that the owner has lost.
pub fn owner_flaw_beside<'a>(
    cluster: &'a Cluster,
    record: &DiskRecord,
    other: CopyId,
) -> Option<Flaw<'a>> {
    flaw_beside(cluster, record, &record.owner, other)
}

fn flaw_beside<'a>(
    cluster: &'a Cluster,
    record: &DiskRecord,
    at: &CopyLocation,
    other: CopyId,
) -> Option<Flaw<'a>> {
    let unreadable = |at| (cluster.copy_report(at)).map_or(&[][..], |it| &it.unreadable_blocks);
    let may_have_more = |other| {
        let lacks = |run: &Range<u64>| {
            (unreadable(other).iter()).any(|it| it.start <= run.start && run.end <= it.end)
        };
        !unreadable(at).iter().all(lacks) && may_hold_data(cluster, other)
    };
    flaws(cluster, record, at).next().or_else(|| {
        let (other, _) = record.copies().find(|(it, _)| it.copy == other)?;
        // A standby that still has its role will be compared, and is not given up before it has been retired.
        let is_uncompared = record
            .retired_copy(other.copy)
            .is_some_and(|it| it.is_expendable())
            && (cluster.copy_report(at)).is_some_and(|it| it.uncompared.contains(&other.copy))
            && may_hold_data(cluster, other);
        (may_have_more(other).then_some(Flaw::LacksBlocks))
            .or(is_uncompared.then_some(Flaw::Uncompared))
    })
}

/// All that the record and the latest reports have against the owner or the replica `at`, the worst first.
pub fn flaws<'a>(
    cluster: &'a Cluster,
    record: &DiskRecord,
    at: &CopyLocation,
) -> impl Iterator<Item = Flaw<'a>> + use<'a> {
    let (is_owner, report) = (*at == record.owner, cluster.copy_report(at));
    let state = report.map(|copy| copy.state);
    let is_unfinished = record.rebuilding.is_some() || cluster.is_owner_unfinished(record);
    let is_in_doubt =
        report.is_some_and(|it| !record.approves_owner(it.is_in_doubt.then_some(it.open_id)));
    let is_unconfirmed = !cluster.catalog.is_settled(record)
        || record.provisional.is_some()
        || cluster.waiting(record).is_some();
    let fault = report.and_then(CopyReport::fault);
    let all = [
        matches!(state, Some(CopyState::Missing | CopyState::Quarantined)).then_some(Flaw::Lost),
        (is_owner && record.is_written_off()).then_some(Flaw::WrittenOff),
        cluster.is_known_down(&at.host).then_some(Flaw::Down),
        (is_owner && is_unfinished).then_some(Flaw::Unfinished),
        (is_owner && is_in_doubt).then_some(Flaw::InDoubt),
        (is_owner && is_unconfirmed).then_some(Flaw::Unconfirmed),
        (state == Some(CopyState::Stale)).then_some(Flaw::Stale),
        fault.map(|(kind, text)| Flaw::Faulty { kind, text }),
        drives::drive_problem(cluster, at).map(Flaw::Drive),
        differs(cluster, record, at).then_some(Flaw::Differs),
    ];
    all.into_iter().flatten()
}

fn differs(cluster: &Cluster, record: &DiskRecord, at: &CopyLocation) -> bool {
    if *at != record.owner {
        return record.expect_equal_after_handoff(at).is_err();
    }
    // A replica that differs is kept once it loses its role, and the owner may still be the wrong one.
    let mut reported = (cluster.host_status(&at.host).into_iter()).flat_map(|it| &it.differing);
    !record.differences.is_empty()
        || (record.kept_copies()).any(|(_, reason)| reason == KeepReason::Differs)
        || reported.any(|it| it.disk == record.id)
}

/// Whether the replica has been reported with any data, or its host cannot tell.
pub fn may_hold_data(cluster: &Cluster, replica: &CopyLocation) -> bool {
    let has_data = |copy: &CopyReport| copy.allocated_bytes > 0 || copy.is_unreadable;
    !cluster.is_up(&replica.host)
        || drives::may_be_on_missing_drive(cluster, replica)
        || cluster.copy_report(replica).is_some_and(has_data)
}
