//! Checks who may write, and what the controllers have said about that.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_rig::{Disk, Move, MoveState, StandbyState};

use crate::{
    Claim, Record, Verdict,
    record::{Command, Request, Span},
};

fn views_by_disk(record: &Record) -> BTreeMap<&str, Vec<(Span, &Disk)>> {
    let mut views = BTreeMap::<_, Vec<_>>::new();
    for (span, disk) in &record.views {
        views
            .entry(disk.name.as_str())
            .or_default()
            .push((*span, disk));
    }
    views
}

pub(super) fn check_epochs(record: &Record, verdict: &mut Verdict) {
    for (name, views) in views_by_disk(record) {
        for (span, view) in &views {
            let contradiction = views.iter().find(|(earlier, other)| {
                other.epoch == view.epoch && other.owner != view.owner
                    || other.epoch > view.epoch && earlier.end < span.start
            });
            verdict.test(Claim::EpochsOnlyRise, contradiction.is_none(), || {
                let other = contradiction.map(|(span, it)| (span, it.epoch, &it.owner));
                let (epoch, owner) = (view.epoch, &view.owner);
                format!("{name} had epoch {epoch} on {owner} at {span:?}, against {other:?}")
            });
        }
        let changes = views.windows(2).filter(|it| it[0].1.owner != it[1].1.owner);
        let epochs = BTreeSet::from_iter(changes.map(|it| it[0].1.epoch.max(it[1].1.epoch)));
        verdict.count("changes of owner", epochs.len());
    }
}

/// Checks that no copy took a write between two views of one epoch that had another owner.
pub(super) fn check_writers(record: &Record, verdict: &mut Verdict) {
    let views = views_by_disk(record);
    for connection in record.connections.iter().filter(|it| it.is_own_copy) {
        let views = views[connection.disk.as_str()].iter();
        for Request { span, .. } in connection.acknowledged_writes() {
            let before = views.clone().filter(|(seen, _)| seen.end < span.start);
            let after = views.clone().filter(|(seen, _)| seen.start > span.end);
            if let Some((_, before)) = before.max_by_key(|(_, view)| view.epoch)
                && after.map(|(_, view)| view.epoch).min() == Some(before.epoch)
            {
                let owner = &before.owner;
                verdict.test(Claim::OnlyTheOwnerWrites, *owner == connection.host, || {
                    format!("{} took a write at {span:?}, under {owner}", connection.uri)
                });
            }
        }
    }
}

/// Checks that a disk whose standby has had a point is never shown without one. There are two exceptions.
/// An owner that a promotion has just replaced may be seeded until it has its first point, and a VM has no
/// common point while a failover takes its disks.
pub(super) fn check_protection(record: &Record, verdict: &mut Verdict) {
    let has_point =
        |disk: &Disk| (disk.standby.as_ref()).is_some_and(|it| it.state != StandbyState::Seeding);
    for (name, views) in views_by_disk(record)
        .iter()
        .filter(|_| !record.destroys_standbys)
    {
        let mut protected = Vec::from_iter(views.iter().filter(|(_, view)| has_point(view)));
        protected.sort_by(|a, b| a.0.end.total_cmp(&b.0.end));
        // A slow reply may show an older epoch than one that came before it.
        protected.dedup_by(|later, earlier| later.1.epoch < earlier.1.epoch);
        for (span, view) in views {
            let earlier = protected.partition_point(|(it, _)| it.end < span.start);
            let Some((_, last_protected)) = protected[..earlier].last() else {
                continue;
            };
            let former_owner = &last_protected.owner;
            let is_former_owner = view.owner != *former_owner
                && (view.standby.as_ref()).is_some_and(|it| it.host == *former_owner);
            let was_promoted = || {
                let calm = record.last_recovery(span.start);
                (record.promotions()).any(|it| it.start < span.end && it.end > calm)
            };
            verdict.test(
                Claim::StandbyKeepsItsPoint,
                has_point(view)
                    || (is_former_owner && was_promoted())
                    || is_failing_over_with_its_vm(record, *span, view),
                || format!("{name} had {:?} at {span:?}", view.standby),
            );
        }
    }
}

/// Returns whether `view` shows the standby of a VM that is protected as a unit, while a failover that went
/// on to succeed had already given another of the VM's disks to that standby's host.
fn is_failing_over_with_its_vm(record: &Record, span: Span, view: &Disk) -> bool {
    let succeeded = |words: [&str; 3]| {
        let commands = record.commands.iter().filter(|it| it.is_done());
        Vec::from_iter(commands.filter(|it| it.line.split(' ').take(3).eq(words)))
    };
    let vm = view.other.get("vm").and_then(|vm| vm.as_str());
    let (Some(vm), Some(standby)) = (vm, &view.standby) else {
        return false;
    };
    let is_promoted_sibling = |other: &Disk| {
        other.name != view.name
            && other.other.get("vm").is_some_and(|it| it == vm)
            && other.owner == standby.host
    };
    let has_begun = |failover: &&Command| {
        let mut views = record.views.iter();
        span.start < failover.span.end
            && views.any(|(seen, other)| {
                failover.span.start < seen.end && seen.end <= span.end && is_promoted_sibling(other)
            })
    };
    (succeeded(["vm", "protect", vm]).iter()).any(|it| it.span.end < span.start)
        && (succeeded(["failover", "--host", &view.owner]).iter()).any(has_begun)
}

/// Checks that no move has failed, and that none has changed after it had ended.
pub(super) fn check_moves(record: &Record, verdict: &mut Verdict) {
    let ending = |job: &Move| (job.state, job.to.clone(), job.bytes_sent, job.passes);
    let mut endings = BTreeMap::new();
    for (span, job) in record.moves.iter().filter(|(_, job)| job.state.is_final()) {
        endings.entry(&job.id).or_insert((span.end, job));
    }
    for (id, (ended, job)) in endings {
        let mut later =
            (record.moves.iter()).filter(|(span, it)| it.id == *id && span.start > ended);
        let changed = later.find(|(_, other)| ending(other) != ending(job));
        let is_honest = changed.is_none() && job.state != MoveState::Failed;
        verdict.test(Claim::MovesAreHonest, is_honest, || {
            format!("{job:?} at {ended:.3}, and then {changed:?}")
        });
        verdict.count(&format!("moves {:?}", job.state).to_lowercase(), 1);
    }
}
