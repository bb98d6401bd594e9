//! Ranks what is left of a disk without its owner.
//!
//! [`remains`] is the only answer to "which copy is the best?". `disk recover` chooses from it, the alerts and the
//! refusals of a failover list it, and `disk delete` keeps from it whatever would otherwise be lost.

use std::cmp::Reverse;

use tidewater_api::CopyRole;
use tidewater_api::agent::CopyState;
use tidewater_cluster::{Cluster, may_be_on_missing_drive};
use tidewater_ownership::{
    CopyLocation, DiskRecord, Epoch, HostName, KeepReason, Position, Role, Sequence,
};

use super::kept::{forgotten_standby, has_unproven_point, is_unfinished};
use crate::facts::proofs::is_genuine;
use crate::facts::standbys;

/// A copy that may hold data of its disk, and that is not about to serve it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SurvivingCopy<'a> {
    pub location: &'a CopyLocation,
    pub role: CopyRole,
    pub condition: Condition,
    pub is_kept: bool,
    /// Whether its host is up.
    pub is_reachable: bool,
    /// The position that the copy is taken to have.
    position: Position,
    /// The copy holds no write from after this position.
    limit: Position,
}

/// How far a copy's image can be trusted, from the worst to the best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Condition {
    /// Its agent cannot open it.
    Unopened,
    /// It has never owned the disk and has no recovery point, so it may be incomplete.
    Unfinished,
    /// It is a former owner that may have taken writes after its standby was promoted.
    Overtaken,
    /// It is complete, but it was found to differ, may have been changed from outside, or has only its host's word.
    Doubtful,
    /// It equals the disk at some point.
    Whole,
}

impl SurvivingCopy<'_> {
    /// Whether `disk recover` makes a disk of this copy. An overtaken one may match no point of the disk, so it is
    /// used only once it is known to be needed.
    pub fn is_recoverable(&self) -> bool {
        match self.condition {
            Condition::Unopened => false,
            Condition::Overtaken => self.is_kept,
            Condition::Unfinished | Condition::Doubtful | Condition::Whole => true,
        }
    }

    /// Whether this copy may hold a write from after `position`.
    pub(crate) fn may_exceed(&self, position: Position) -> bool {
        self.limit > position
    }

    /// Whether this copy is at hand, and has all that `other` may hold.
    pub fn covers(&self, cluster: &Cluster, other: &Self) -> bool {
        let is_faultless = (cluster.copy_report(self.location))
            .is_some_and(|copy| copy.error.is_none() && !copy.may_be_incomplete);
        self.condition == Condition::Whole
            && self.is_reachable
            && is_faultless
            && !other.may_exceed(self.position)
    }
}

/// The disk's surviving copies, the best first. That is by their condition, and then by their position. Of equals, the
/// standby comes first.
pub(crate) fn remains<'a>(cluster: &'a Cluster, record: &'a DiskRecord) -> Vec<SurvivingCopy<'a>> {
    ranked(cluster, record, None)
}

fn ranked<'a>(
    cluster: &'a Cluster,
    record: &'a DiskRecord,
    host: Option<&HostName>,
) -> Vec<SurvivingCopy<'a>> {
    let forgotten = forgotten_standby(cluster, record, host).map(|at| (at, Role::Standby));
    let unheard = (record.unheard_destination.iter())
        .filter(|at| record.role(at.copy).is_none())
        .filter(|at| cluster.copy_report(at).is_none() || is_unfinished(cluster, at));
    let copies = (record.copies().chain(forgotten))
        .chain(unheard.map(|at| (at, Role::Incoming)))
        .filter(|(at, _)| host.is_none_or(|host| at.host == *host));
    let mut all =
        Vec::from_iter(copies.filter_map(|(at, role)| surviving_copy(cluster, record, at, role)));
    all.sort_by_key(|it| Reverse((it.condition, it.position)));
    all
}

/// The copy that `disk recover` reads without `--from`. That is the standby, unless the owner is lost and a whole copy
/// is newer. A disk that has no standby with a point has none, since its other copies may be of any age.
pub fn default_source<'a>(
    cluster: &'a Cluster,
    record: &'a DiskRecord,
    is_owner_lost: bool,
) -> Option<SurvivingCopy<'a>> {
    let all = remains(cluster, record);
    let mut standbys = (all.iter().copied())
        .filter(|it| it.role == CopyRole::Standby && it.condition >= Condition::Doubtful);
    let is_recorded = |it: &SurvivingCopy| record.standby_locations().next() == Some(it.location);
    let recorded = standbys.clone().find(is_recorded);
    if !is_owner_lost {
        return recorded;
    }
    let standby = recorded.or_else(|| standbys.next())?;
    // A standby that is out of reach may have gone on, unless the registry has forgotten one that came after it.
    let is_newer = |it: &SurvivingCopy| {
        let is_known = standby.is_reachable || record.role(it.location.copy).is_none();
        let is_ahead = match it.role == CopyRole::Stale && !it.is_reachable {
            true => it.may_exceed(standby.position),
            false => it.position > standby.position,
        };
        it.condition == Condition::Whole && is_ahead && is_known
    };
    Some(all.into_iter().find(is_newer).unwrap_or(standby))
}

/// The copy that `disk recover --from host` reads.
///
/// A kept copy comes first, because an operator must be able to look at it before discarding it. It gives way if it
/// is in a worse condition than [`Condition::Overtaken`], or to a newer stale copy while the owner does not serve.
/// `disk discard-copy` deletes such a stale copy first, so the kept one does not go unseen.
pub fn source_on<'a>(
    cluster: &'a Cluster,
    record: &'a DiskRecord,
    host: &HostName,
) -> Option<SurvivingCopy<'a>> {
    let here = ranked(cluster, record, Some(host));
    let is_complete = |it: &SurvivingCopy| it.condition >= Condition::Overtaken;
    let kept = (here.iter().copied().filter(|it| it.is_kept))
        .max_by_key(|it| (it.condition.min(Condition::Overtaken), it.position));
    let mut others = here.iter().copied().filter(|it| !it.is_kept);
    let other = others.clone().find(SurvivingCopy::is_recoverable);
    let Some((kept, other)) = kept.zip(other) else {
        return kept.or(other).or_else(|| others.next());
    };
    let is_superseded = other.role == CopyRole::Stale
        && other.position > kept.position
        && !cluster.is_serving(record);
    let gives_way = is_complete(&other) && (is_superseded || !is_complete(&kept));
    Some(if gives_way { other } else { kept })
}

/// Whether a former owner may have put writes in its image after its sync standby had taken the disk.
fn may_be_overtaken(cluster: &Cluster, record: &DiskRecord, location: &CopyLocation) -> bool {
    let could_fail_over = cluster.copy_report(location).is_none_or(|copy| {
        (copy.notes.in_sync).is_some_and(|(_, epoch)| epoch == copy.epochs.won)
            && copy.state != CopyState::Quarantined
    });
    could_fail_over && !(record.retired_copy(location.copy)).is_some_and(|old| old.stopped_first)
}

/// Describes a copy, unless it is known to hold nothing, is being deleted, or may yet serve as the owner.
fn surviving_copy<'a>(
    cluster: &Cluster,
    record: &DiskRecord,
    location: &'a CopyLocation,
    role: Role,
) -> Option<SurvivingCopy<'a>> {
    let report = cluster.copy_report(location);
    let is_unopened = cluster.is_missing(location)
        || (report.is_none() && may_be_on_missing_drive(cluster, location));
    let has_stopped =
        report.is_some_and(|it| matches!(it.state, CopyState::Quarantined | CopyState::Stale));
    let role = match role {
        Role::Owner if has_stopped || (is_unopened && !record.is_written_off()) => CopyRole::Owner,
        Role::Incoming if !record.is_rebuilding(location.copy) => CopyRole::Incoming,
        Role::Standby => CopyRole::Standby,
        Role::Retired => CopyRole::Stale,
        Role::Owner | Role::Incoming | Role::Discarded => return None,
    };
    let condition = match is_unopened {
        true => Condition::Unopened,
        false => condition(cluster, record, location),
    };
    let is_reachable = cluster.is_up(&location.host);
    let is_kept = record.keep_reason(location.copy).is_some();
    // A standby that has just got its point may not have been reported yet.
    let is_absent = report.is_none()
        && !is_unopened
        && (role != CopyRole::Standby || condition == Condition::Unfinished);
    let is_empty = condition == Condition::Unfinished
        && !is_kept
        && report.is_some_and(|it| it.allocated_bytes == 0 && !it.is_unreadable);
    if cluster.is_gone(location) || (is_reachable && (is_absent || is_empty)) {
        return None;
    }
    let (position, limit) = positions(cluster, record, location, condition);
    Some(SurvivingCopy {
        location,
        role,
        condition,
        is_kept,
        is_reachable,
        position,
        limit,
    })
}

fn condition(cluster: &Cluster, record: &DiskRecord, location: &CopyLocation) -> Condition {
    let retired = record.retired_copy(location.copy);
    let report = cluster.copy_report(location);
    let is_standby = record.role(location.copy) == Some(Role::Standby);
    let is_complete = match report {
        _ if is_standby => standbys::is_seeded(cluster, record, location),
        Some(copy) if !copy.is_unreadable => !is_unfinished(cluster, location),
        _ => retired.is_some_and(|old| !old.is_abandoned()),
    };
    let may_have_owned = *location == record.owner || retired.is_some_and(|it| it.owned.is_some());
    let is_doubtful = record.differs(location.copy)
        || retired.is_some_and(|old| old.was_found || old.kept == Some(KeepReason::Differs))
        || (!is_standby && has_unproven_point(cluster, location))
        || (!is_standby && report.is_some_and(|copy| copy.imported_path.is_some()))
        || report.is_some_and(|copy| copy.state == CopyState::Quarantined)
        || !is_genuine(cluster, record, location);
    if !is_complete {
        Condition::Unfinished
    } else if may_have_owned && may_be_overtaken(cluster, record, location) {
        Condition::Overtaken
    } else if is_doubtful {
        Condition::Doubtful
    } else {
        Condition::Whole
    }
}

/// A copy's [`SurvivingCopy::position`] and [`SurvivingCopy::limit`].
fn positions(
    cluster: &Cluster,
    record: &DiskRecord,
    location: &CopyLocation,
    condition: Condition,
) -> (Position, Position) {
    let at = |epoch: Epoch, sequence| Position {
        epoch,
        sequence: Sequence(sequence),
    };
    let retired = record.retired_copy(location.copy);
    let owned = retired.and_then(|old| old.owned);
    let end_of_its_time = at(owned.unwrap_or(record.epoch), u64::MAX);
    let report = (cluster.copy_report(location)).filter(|copy| !copy.is_unreadable);
    match report {
        _ if condition == Condition::Unopened => (Position::default(), end_of_its_time),
        // A replica that is being filled holds data for which it has yet to store a position.
        Some(copy) if condition == Condition::Unfinished => {
            let is_dated = retired.is_some() && copy.furthest > Position::default();
            let limit = is_dated.then(|| at(copy.furthest.epoch, u64::MAX));
            (copy.furthest, limit.unwrap_or(end_of_its_time))
        }
        Some(copy) if retired.is_some() || cluster.is_up(&location.host) => {
            (copy.durable, copy.furthest.max(copy.durable))
        }
        // A replica may have gone on after its host's last report.
        _ => {
            let known = (report.map(|copy| copy.durable))
                .max(cluster.high_water_mark(location))
                .max(owned.map(|epoch| at(epoch, 0)));
            (known.unwrap_or_default(), end_of_its_time)
        }
    }
}
