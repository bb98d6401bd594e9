//! Holds the roll calls that settle disks after their owners or the registry have rebooted.
//!
//! [`DiskRecord::settle`] makes every decision, and its module explains the rules. This module only
//! connects it to the cluster. No host is asked anything: its ordinary report is its answer, if that
//! report was made after the roll call began. `updates` turns the result into a registry update, and
//! `disks/settling.rs` says which roll calls are due.

mod arrivals;
mod names;
mod updates;

use std::collections::BTreeSet;

use tidewater_api::agent::{CopyReport, CopyState};
use tidewater_cluster::fleet::{Seconds, UP_SECONDS};
use tidewater_cluster::{Cluster, clock, lacks_index, may_be_on_missing_drive, reported_copies};
use tidewater_ownership::{
    Answer, Attendance, CopyId, CopyLocation, DiskId, DiskRecord, Epoch, HostName, RollCall,
};

use self::arrivals::forgotten_hosts;
pub use self::arrivals::{arrivals_for, forgotten_arrivals, store_arrivals};
pub use self::names::rename;
pub use self::updates::store_settlement;
pub(crate) use self::updates::{UnprovenRecords, record_unknown_disk};
use crate::changes;
use crate::facts::proofs::{has_proof, may_predate_registry};

/// No copy has really won an epoch above this. A host that says so could use up the numbers.
const EPOCH_MAX: Epoch = Epoch(1 << 52);

/// How long a disk waits for a host to open a copy before the operator is told. It is a judgement,
/// which leaves a host time to open all its copies after a reboot.
const OPENING_SECONDS: Seconds = 30.0;

/// The registered hosts that have not reported in the registry's present generation.
#[derive(Debug)]
pub struct Absentees {
    /// Those that no operator has waived.
    pub silent: Vec<HostName>,
    /// The attendance of all hosts together.
    pub everyone: Attendance,
}

impl Absentees {
    /// Finds the absentees. One result serves many disks.
    pub fn of(cluster: &Cluster) -> Self {
        let attention = &cluster.fleet.attention;
        let unheard = attention.unheard_since(cluster.fleet.generation_since);
        // Only a leader keeps track of the hosts, and a request may outlast its term.
        let untracked = cluster
            .catalog
            .hosts
            .keys()
            .take_while(|_| !cluster.leading);
        let hosts = BTreeSet::from_iter(unheard.chain(&attention.troubled).chain(untracked));
        let hosts = hosts.into_iter().chain(forgotten_hosts(cluster));
        let (waived, silent): (Vec<_>, Vec<_>) = hosts
            .filter(|host| {
                !cluster.has_reported_since(host, cluster.fleet.generation_since)
                    || lacks_index(cluster, host)
            })
            .cloned()
            .partition(|host| cluster.is_waived(host));
        // A registry that was rolled back has forgotten the hosts that joined later. If no other host
        // remembers them, they cannot be waited for by name, but those that are up get time to report.
        let everyone = if !silent.is_empty() || cluster.seconds_in_generation() < UP_SECONDS {
            Attendance::Silent
        } else if !waived.is_empty() {
            Attendance::Waived
        } else {
            Attendance::Answered
        };
        Self { silent, everyone }
    }
}

/// Returns whether this is a disk's first copy, which has asked for the first epoch and has not got it.
pub(crate) fn is_unborn(copy: &CopyReport) -> bool {
    copy.epochs.won == Epoch::UNINITIALIZED && copy.epochs.asked == Epoch::UNINITIALIZED.next()
}

/// Returns the hosts that `record` names, that have a copy of the disk, or that some copy has noted.
pub(crate) fn hosts_concerned<'a>(
    cluster: &'a Cluster,
    record: &'a DiskRecord,
) -> BTreeSet<&'a HostName> {
    let named = std::iter::once(&record.owner).chain(record.replica_locations());
    let reported = reported_copies(cluster, record.id)
        .flat_map(|(location, copy)| std::iter::once(location).chain(&copy.notes.replicas));
    named.chain(reported).map(|copy| &copy.host).collect()
}

/// Returns whether `host` has answered the roll call of `disk` that began at `since`.
pub(crate) fn attendance(
    cluster: &Cluster,
    disk: DiskId,
    since: Seconds,
    host: &HostName,
) -> Attendance {
    let is_opening = is_opening(cluster, disk, host);
    if cluster.is_up(host) && cluster.has_reported_since(host, since) && !is_opening {
        Attendance::Answered
    } else if cluster.is_waived(host) {
        Attendance::Waived
    } else {
        Attendance::Silent
    }
}

/// Returns whether the roll call of `disk` is put off, because the registry has just restarted and one of these
/// has yet to answer:
///
/// - a replica of an attached disk, which may have stored a fence that the owner never heard of;
/// - a recorded owner that another copy has succeeded, which is kept unless it says that it has handed the disk on.
///
/// Neither decides who owns the disk, so they get only the time that a host which is up needs.
pub(crate) fn awaits_late_answers(cluster: &Cluster, disk: DiskId) -> bool {
    let since = cluster.fleet.generation_since;
    let is_silent =
        |at: &CopyLocation| attendance(cluster, disk, since, &at.host) == Attendance::Silent;
    let may_lack_fence = |record: &DiskRecord| {
        !record.attachments.is_unused() && record.replica_locations().any(is_silent)
    };
    let may_keep_owner = |record: &DiskRecord| {
        reported_copies(cluster, disk)
            .any(|(at, copy)| *at != record.owner && copy.epochs.won > record.epoch)
            && is_silent(&record.owner)
    };
    cluster.seconds_in_generation() < UP_SECONDS
        && cluster.catalog.disks.get(&disk).is_some_and(|record| {
            !cluster.catalog.is_settled(record)
                && (may_lack_fence(record) || may_keep_owner(record))
        })
}

/// Returns whether `host` is still opening a copy of `disk`, and so cannot answer for it yet.
fn is_opening(cluster: &Cluster, disk: DiskId, host: &HostName) -> bool {
    reported_copies(cluster, disk).any(|(location, copy)| {
        location.host == *host && copy.is_unreadable && copy.state != CopyState::Missing
    })
}

/// Returns whether an answer that `host` still owes is unlikely to come without an operator's help.
/// This decides only what the operator is told.
pub(crate) fn is_overdue(cluster: &Cluster, disk: DiskId, since: Seconds, host: &HostName) -> bool {
    cluster.is_out_of_touch(host)
        || lacks_index(cluster, host)
        || (cluster.now - since >= OPENING_SECONDS && is_opening(cluster, disk, host))
}

/// An epoch that a copy can prove it was granted.
pub(crate) type Grant = (DiskId, CopyId, Epoch);

/// Returns the grants that copies have reported, and that their records lack.
pub fn unrecorded_grants(cluster: &Cluster) -> Vec<Grant> {
    let disks = cluster.fleet.roll_calls.unaccounted.iter();
    disks
        .flat_map(|disk| reported_copies(cluster, *disk))
        .map(|(location, copy)| (location, copy, (copy.disk, copy.copy, copy.epochs.won)))
        .filter(|(at, copy, grant)| lacks_grant(cluster, *grant) && has_proof(cluster, at, copy))
        .map(|(.., grant)| grant)
        .collect()
}

/// Returns whether some copy of `disk` can prove that it has won an epoch.
pub(crate) fn has_been_granted(cluster: &Cluster, disk: DiskId) -> bool {
    reported_copies(cluster, disk).any(|(at, copy)| has_proof(cluster, at, copy))
}

/// Returns whether a record that is in no doubt has neither reached this epoch nor kept its copy.
pub fn lacks_grant(cluster: &Cluster, (disk, copy, won): Grant) -> bool {
    cluster.catalog.disks.get(&disk).is_some_and(|record| {
        let is_confirmed = cluster.catalog.is_settled(record) && record.provisional.is_none();
        is_confirmed && !record.deleted && record.epoch < won && record.keep_reason(copy).is_none()
    })
}

/// Calls `decide` with all that the hosts have said about `record` since `since`.
pub fn hold<T>(
    cluster: &Cluster,
    record: &DiskRecord,
    absentees: &Absentees,
    since: Seconds,
    decide: impl FnOnce(&RollCall) -> T,
) -> T {
    let attendance = |host: &HostName| attendance(cluster, record.id, since, host);
    // No epoch is won under an unsettled record, so any report of this generation still holds then.
    let is_evidence = |host: &HostName| {
        attendance(host) == Attendance::Answered
            || (!cluster.catalog.is_settled(record)
                && cluster.has_reported_since(host, cluster.fleet.generation_since))
    };
    let mut everyone = absentees.everyone;
    let mut answers = Vec::new();
    let mut unreadable = Vec::new();
    // A disk whose first copy is still being filled has no other, whatever any host says. And a claim
    // that nothing supports must not hold a disk up after its host has been waived.
    let is_being_created = record.epoch == Epoch::UNINITIALIZED
        && is_evidence(&record.owner.host)
        && (cluster.host_status(&record.owner.host))
            .is_some_and(|status| status.fillings.contains_key(&record.id));
    let copies = reported_copies(cluster, record.id).filter(|(at, copy)| {
        let is_doubted = is_being_created
            || (copy.epochs.won > Epoch::UNINITIALIZED
                && !may_predate_registry(cluster, &at.host)
                && attendance(&at.host) == Attendance::Waived);
        !is_doubted
            || record.copies().any(|(named, _)| named == *at)
            || has_proof(cluster, at, copy)
    });
    for (location, copy) in copies {
        everyone = everyone.max(attendance(&location.host));
        // A grant stays true however old its report is. Without it the recorded owner would be
        // confirmed again, and the next report of that grant would begin yet another generation.
        let contradicts = || {
            !cluster.catalog.is_settled(record)
                && copy.epochs.won > record.epoch
                && has_proof(cluster, location, copy)
        };
        if !is_evidence(&location.host) && !contradicts() {
            continue;
        }
        if copy.is_unreadable {
            unreadable.push(location.clone());
        } else if copy.state != CopyState::Missing && copy.epochs.won <= EPOCH_MAX {
            answers.push(answer(cluster, location, copy));
        }
    }
    // A host that has lost its index too does not know what its missing drive holds.
    let unreported = record.copies().map(|(location, _)| location).filter(|at| {
        cluster.copy_report(at).is_none()
            && is_evidence(&at.host)
            && may_be_on_missing_drive(cluster, at)
    });
    unreadable.extend(unreported.cloned());
    let watched = record.standby_locations().chain([&record.owner]);
    let high_water_marks = watched.filter_map(|copy| cluster.high_water_mark(copy));
    decide(&RollCall {
        generation: cluster.catalog.mark().generation,
        answers: &answers,
        unreadable: &unreadable,
        attendance: &attendance,
        everyone,
        high_water_mark: high_water_marks.max().unwrap_or_default(),
        is_move_forgotten: (record.moving.as_ref())
            .is_some_and(|job| !cluster.catalog.moves.contains_key(&job.id)),
        is_being_created,
        deletion: (cluster.fleet.roll_calls.deletions.get(&record.id))
            .map(|(witness, generation)| (witness, *generation)),
        new_copy_id: &changes::new_copy_id,
        now: clock::unix_seconds(),
    })
}

fn answer(cluster: &Cluster, location: &CopyLocation, copy: &CopyReport) -> Answer {
    Answer {
        location: location.clone(),
        epochs: copy.epochs,
        position: copy.durable,
        furthest: copy.furthest,
        doubt: copy.is_in_doubt.then_some(copy.open_id),
        is_serving: copy.state == CopyState::Serving,
        has_point: copy.point_taken_at.is_some(),
        may_be_incomplete: copy.may_be_incomplete,
        has_proof: has_proof(cluster, location, copy),
        may_predate_registry: may_predate_registry(cluster, &location.host),
        notes: copy.notes.clone(),
        kept: copy.kept,
        no_loss_since: copy.no_loss_since,
        size_bytes: copy.size_bytes,
        attachments: (copy.unenforced_attachments.as_ref())
            .unwrap_or(&copy.attachments)
            .clone(),
    }
}
