//! Checks promises 3 and 4 as an operator sees them: what commands say about moves and promotions
//! is what happened.

use std::collections::HashMap;

use tidewater_rig::{CopyRole, Move, MoveState, StandbyMode, StandbyState};

use super::{
    evacuations::{has_given_way, is_only_prepared},
    handoffs::{Handoffs, decision},
    ownership::Owners,
    restores::Restores,
    verdict::{Breach, Findings},
};
use crate::history::{
    Command, DiskHistory, Fault, FaultKind, History, NEVER, Order, Outcome, SECOND, Seen, Span,
};

pub(super) fn check(
    disk: &DiskHistory,
    history: &History,
    owners: &Owners,
    handoffs: &Handoffs,
    findings: &mut Findings,
) {
    let faults = &history.faults;
    check_endings(disk, faults, handoffs.restores, findings);
    for sightings in &handoffs.move_sightings {
        if let Some((seen, contradiction)) =
            find_contradiction(sightings, disk, history, owners, handoffs)
        {
            let evidence = || {
                format!(
                    "{contradiction}: {:?}; {}",
                    seen.value,
                    owners.describe(seen.span)
                )
            };
            findings.add(Breach::MoveFaked, seen.span.end, evidence);
        }
    }
    for view in &owners.by_start {
        let Some(last) = owners.before(view.span) else {
            continue;
        };
        let between = Span {
            start: last.span.start,
            end: view.span.end,
        };
        let goes_there = |job: &Move| job.to.as_ref() == Some(&view.value.owner);
        if last.value.owner != view.value.owner
            // A restore erases the history of moves.
            && !handoffs.restores.overlap(between)
            && !handoffs.may_have_promoted(between)
            && !handoffs.may_have_moved(between, goes_there)
        {
            let evidence = || format!("from {:?} to {:?}", last.value, view.value);
            findings.add(Breach::OwnerChanged, view.span.end, evidence);
        }
    }
    for command in &disk.commands {
        let breach = match (&command.order, &command.outcome) {
            // Exit 1 also means that there was nothing to compare, or nobody to ask.
            (Order::Verify, Outcome::Refused(why))
                if why.contains("differ")
                    && !is_owner_unreadable(command.span, why, faults, owners)
                    && unreadable_replicas(command.span, faults, owners).is_empty() =>
            {
                Breach::VerifyFailed
            }
            (Order::Promote, Outcome::Refused(why))
                if must_promote(command.span, history, owners)
                    && !is_left_unverified(command.span, why, disk, faults, owners) =>
            {
                Breach::PromotionRefused
            }
            _ => continue,
        };
        findings.add(breach, command.span.end, || format!("{command:?}"));
    }
}

/// Whether `why` says that the owner could not read some blocks and that no other differs, and its reads were made to fail.
fn is_owner_unreadable(span: Span, why: &str, faults: &[Fault], owners: &Owners) -> bool {
    why.contains("the owner's drive cannot read")
        && why.contains("no other block differs")
        && faults.iter().any(|fault| {
            matches!(
                fault.kind,
                FaultKind::FailingReads | FaultKind::FailingDevice
            ) && fault.span.overlaps(span)
                && (fault.node.as_ref()).is_some_and(|node| owners.may_be(node, span))
        })
}

/// Returns the hosts that had one of the disk's replicas, and whose reads were made to fail during
/// `span`. A block that a replica cannot read counts as different.
fn unreadable_replicas<'a>(span: Span, faults: &[Fault], owners: &Owners<'a>) -> Vec<&'a str> {
    let copies = owners.before(span).map(|view| &view.value.copies);
    (copies.into_iter().flatten())
        .filter(|copy| matches!(copy.role, CopyRole::Standby | CopyRole::Incoming))
        .filter(|replica| {
            faults.iter().any(|fault| {
                fault.kind == FaultKind::FailingReads
                    && fault.span.overlaps(span)
                    && fault.node.as_ref() == Some(&replica.host)
            })
        })
        .map(|replica| replica.host.as_str())
        .collect()
}

/// When a comparison may have found that `host` cannot read its standby, which then counts as different. The
/// finding may take a while to be stored.
fn times_of_findings(host: &str, faults: &[Fault]) -> impl Iterator<Item = Span> {
    let failures = faults.iter().filter(move |it| it.may_fail_reads_on(host));
    failures.map(|fault| fault.span.extended(30 * SECOND))
}

/// Whether `job` failed `within` this time because its destination differs, and reads had just been made to fail
/// there. A standby is compared before a move to it.
fn is_unreadable_destination(job: &Move, within: Span, faults: &[Fault]) -> bool {
    job.to.as_ref().is_some_and(|to| {
        job.error == Some(format!("its copy on {to} was found to differ"))
            && times_of_findings(to, faults).any(|found| found.overlaps(within))
    })
}

/// Whether a move to `standby` may have had it compared while its reads failed, `within` this time. The finding
/// is stored even if that move is held, or has just been aborted.
fn may_have_compared(disk: &DiskHistory, standby: &str, within: Span, faults: &[Fault]) -> bool {
    let mut ends = HashMap::new();
    for seen in (disk.moves.iter()).filter(|seen| seen.value.to.as_deref() == Some(standby)) {
        let end = ends.entry(&seen.value.id).or_insert(NEVER);
        if seen.value.state.is_final() {
            *end = seen.span.extended(SECOND).end.min(*end);
        }
    }
    times_of_findings(standby, faults)
        .any(|found| found.overlaps(within) && ends.values().any(|end| found.start < *end))
}

/// Whether the promotion during `span` was refused because its standby differs, failing reads
/// explain that finding, and no verification has succeeded since. `why` is the refusal's message.
fn is_left_unverified(
    span: Span,
    why: &str,
    disk: &DiskHistory,
    faults: &[Fault],
    owners: &Owners,
) -> bool {
    let standby = owners
        .before(span)
        .and_then(|view| view.value.standby.as_ref());
    let Some(standby) = standby.map(|standby| standby.host.as_str()) else {
        return false;
    };
    if !why.contains(&format!("found that the copy on {standby} differs")) {
        return false;
    }
    // If the replica becomes the owner meanwhile, the finding passes to the former owner's copy.
    let blames_standby = |replica: &str, verification: Span| {
        replica == standby
            || owners.may_be(standby, verification) && owners.may_be(replica, verification)
    };
    let verifications = || {
        (disk.commands.iter()).filter(|command| {
            matches!(command.order, Order::Verify) && command.span.start < span.end
        })
    };
    let last_success = verifications()
        .filter(|command| matches!(command.outcome, Outcome::Done) && command.span.end < span.start)
        .map(|command| command.span.start)
        .max();
    let since_success = Span {
        start: last_success.unwrap_or(0),
        end: span.end,
    };
    may_have_compared(disk, standby, since_success, faults)
        || verifications().any(|command| {
            let may_have_differed = match &command.outcome {
                Outcome::Done => false,
                Outcome::Refused(why) => why.contains("differ"),
                _ => true,
            };
            may_have_differed
                && last_success < Some(command.span.end)
                && (unreadable_replicas(command.span, faults, owners).iter())
                    .any(|replica| blames_standby(replica, command.span))
        })
}

/// Checks that a move which was shown to have ended is never shown otherwise, by any registry. One
/// that has gone back may show the move as unfinished, but only until the hosts have corrected it.
fn check_endings(
    disk: &DiskHistory,
    faults: &[Fault],
    restores: &Restores,
    findings: &mut Findings,
) {
    let mut endings: HashMap<&str, &Seen<Move>> = HashMap::new();
    for seen in &disk.moves {
        let Move { id, state, .. } = &seen.value;
        let end = endings.get(id.as_str()).copied();
        let Some(end) = end.filter(|end| !has_come_back(disk, end, seen, faults, restores)) else {
            if state.is_final() {
                endings.insert(id, seen);
            }
            continue;
        };
        let is_current = seen.span.start > end.span.end && !restores.overlap(seen.span);
        if *state != end.value.state && (state.is_final() || is_current) {
            let ending = end.value.state;
            let evidence = || {
                format!(
                    "it was {ending:?} at {:?}, and then: {:?}",
                    end.span, seen.value
                )
            };
            findings.add(Breach::MoveFaked, seen.span.end, evidence);
        }
    }
}

/// Whether the move's disk had been deleted, and both the registry and the move's source went back
/// between `end` and `seen`. No device is then left that knows how the move ended, so the rollback
/// has no witness. The move's next ending is final again.
fn has_come_back(
    disk: &DiskHistory,
    end: &Seen<Move>,
    seen: &Seen<Move>,
    faults: &[Fault],
    restores: &Restores,
) -> bool {
    let deletion = Order::Other(format!("disk delete {}", seen.value.disk));
    disk.commands.iter().any(|command| {
        let both_known = command.span.end.max(end.span.start);
        let brings_source_back = |fault: &Fault| {
            use FaultKind::{DeviceRolledBack, MachineRolledBack, RolledBack};
            matches!(
                fault.kind,
                RolledBack | DeviceRolledBack | MachineRolledBack
            ) && fault.node.as_ref() == Some(&seen.value.from)
                && both_known < fault.span.end
                && fault.span.start < seen.span.end
        };
        command.order == deletion
            && command.outcome == Outcome::Done
            && faults.iter().any(brings_source_back)
            && restores.count_before(both_known) < restores.count_before(seen.span.start)
    })
}

/// Looks for a reason why a move cannot have ended as it was shown to. `sightings` holds every
/// sighting of that move.
fn find_contradiction<'a>(
    sightings: &[&'a Seen<Move>],
    disk: &DiskHistory,
    history: &History,
    owners: &Owners,
    handoffs: &Handoffs,
) -> Option<(&'a Seen<Move>, &'static str)> {
    let (faults, restores) = (&history.faults, handoffs.restores);
    let end = *sightings.iter().find(|seen| seen.value.state.is_final())?;
    let Move { id, state, to, .. } = &end.value;
    let orders = |order: Order| {
        disk.commands
            .iter()
            .filter(move |command| command.order == order)
    };
    let is_done = |command: &Command| command.outcome == Outcome::Done;
    let is_remembered = |command: &Command| {
        is_done(command)
            && !restores.overlap(Span {
                start: command.span.start,
                end: end.span.end,
            })
    };
    let life = decision(sightings);
    let contradiction = match state {
        MoveState::Completed if orders(Order::Abort(id.clone())).any(is_remembered) => {
            "it was aborted"
        }
        MoveState::Completed if !to.as_ref().is_some_and(|to| owners.may_be(to, life)) => {
            "its destination did not become the owner"
        }
        MoveState::Completed => {
            let released = orders(Order::Complete(id.clone()))
                .map(|command| command.span.start)
                .min();
            let was_held = orders(Order::Hold(id.clone())).next().is_some()
                || is_only_prepared(end, history, handoffs);
            let is_held = was_held && released.unwrap_or(NEVER) > end.span.end;
            let was_promoted = disk.promotions().any(|promotion| promotion.overlaps(life));
            (is_held && !was_promoted).then_some("it was held")?
        }
        MoveState::Failed if is_unreadable_destination(&end.value, life, faults) => return None,
        MoveState::Failed => "no fault lasts as long as `--give-up`",
        _ if restores.may_have_ended(life, end.span) => return None,
        _ => {
            let destroyed = faults.iter().filter(|fault| fault.kind.destroys_storage());
            let destroyed = destroyed.map(|fault| fault.span.extended(30 * SECOND));
            let mut deletions = orders(Order::Other(format!("disk delete {}", end.value.disk)));
            let blames_deletion = end
                .value
                .error
                .as_ref()
                .is_some_and(|error| error.contains("deleted"));
            let has_cause = orders(Order::Abort(id.clone())).next().is_some()
                || blames_deletion
                    && deletions.any(|deletion| match deletion.outcome {
                        Outcome::Done => deletion.span.overlaps(life),
                        Outcome::Unknown(_) => deletion.span.extended(60 * SECOND).overlaps(life),
                        Outcome::Refused(_) => false,
                    })
                || is_of_a_refused_promotion(sightings, &end.value, disk, owners)
                || has_given_way(sightings, end, life, disk, history, handoffs)
                || super::rollouts::has_given_way(sightings, &end.value, life, disk, history)
                || destroyed
                    .chain(disk.promotions())
                    .any(|cause| cause.overlaps(life));
            (!has_cause).then_some("it should have tried again")?
        }
    };
    Some((end, contradiction))
}

/// A promotion is listed as a move to the standby's host. A refusal aborts it, and quotes its error.
fn is_of_a_refused_promotion(
    sightings: &[&Seen<Move>],
    end: &Move,
    disk: &DiskHistory,
    owners: &Owners,
) -> bool {
    let (MoveState::Aborted, Some(error)) = (end.state, &end.error) else {
        return false;
    };
    let is_its_start = |command: &Command| sightings.iter().any(|seen| seen.span == command.span);
    let is_its_promotion = |command: &Command| {
        // The standby may be replaced while the command waits for it.
        let during = disk
            .views
            .iter()
            .filter(|it| it.span.overlaps(command.span));
        let views = owners.before(command.span).into_iter().chain(during);
        let mut standbys = views.filter_map(|view| view.value.standby.as_ref());
        command.order == Order::Promote
            && matches!(&command.outcome, Outcome::Refused(why) if why.contains(error))
            && standbys.any(|standby| Some(&standby.host) == end.to.as_ref())
            && command
                .span
                .extended(60 * SECOND)
                .overlaps(sightings[0].span)
    };
    !error.is_empty()
        && !disk.commands.iter().any(is_its_start)
        && disk.commands.iter().any(is_its_promotion)
}

/// Whether the standby had just been shown as in sync, with only its owner in any trouble.
fn must_promote(span: Span, history: &History, owners: &Owners) -> bool {
    let Some(Seen {
        span: shown,
        value: view,
    }) = owners.before(span)
    else {
        return false;
    };
    let is_in_sync = view.standby.as_ref().is_some_and(|standby| {
        standby.mode == StandbyMode::Sync && standby.state == StandbyState::Current
    });
    let is_moving = view
        .copies
        .iter()
        .any(|copy| copy.role == CopyRole::Incoming);
    let lately = Span {
        start: span.start.saturating_sub(10 * SECOND),
        end: span.end,
    };
    // No promise rests on a clock, so a clock's jump is no trouble.
    let faults = history
        .faults
        .iter()
        .filter(|fault| fault.kind != FaultKind::ClockJump);
    let faults: Vec<_> = faults.filter(|fault| fault.span.overlaps(lately)).collect();
    // An owner that is only slow, or cut off from some, may still drop its standby.
    let silences_the_owner = |fault: &Fault| {
        let spares_registry = matches!(fault.kind, FaultKind::Kill | FaultKind::Pause)
            || !history.registry_hosts.contains(&view.owner);
        fault.node.as_ref() == Some(&view.owner)
            && spares_registry
            && fault.kind.silences_node()
            && fault.span.contains(Span {
                start: shown.start,
                end: span.end,
            })
    };
    is_in_sync && !is_moving && matches!(faults[..], [only] if silences_the_owner(only))
}
