//! Checks a history against the promises.
//!
//! The checker is a pure function, so the same history always gives the same result. It reports
//! only what is certain: where the history allows several orders of events, one order that keeps
//! the promises is enough.

mod attachments;
mod backups;
mod counts;
mod evacuations;
mod fences;
mod handoffs;
mod ledger;
mod moves;
mod ownership;
mod reads;
mod restores;
mod rollouts;
mod snapshots;
mod stalls;
mod standby;
#[cfg(test)]
mod tests;
mod verdict;
mod vms;

pub use counts::Counts;
pub use verdict::{Breach, Violation};

use crate::history::{
    Action, Answer, Connection, DiskHistory, History, RECOVERY, Request, Seen, Span,
};
use attachments::Attachments;
use handoffs::Handoffs;
use ledger::{EIO, EPERM, Ledger};
use ownership::Owners;
use restores::Restores;
use verdict::Findings;

/// Returns the earliest violation of each kind on each disk, in order of time.
pub fn check(history: &History) -> Vec<Violation> {
    let mut findings = Findings::default();
    for surprise in &history.surprises {
        findings.add(Breach::Surprise, surprise.span.end, || {
            surprise.value.clone()
        });
    }
    for recovery in &history.recoveries {
        let is_late = u128::from(recovery.span.end - recovery.span.start) > RECOVERY.as_micros();
        if is_late || recovery.still_wrong.is_some() {
            findings.disk.clone_from(&recovery.disk);
            let what = recovery.still_wrong.as_deref().unwrap_or("it came late");
            let evidence = || format!("after the faults ended at {}: {what}", recovery.span.start);
            findings.add(Breach::NoRecovery, recovery.span.end, evidence);
        }
    }
    findings.disk = None;
    for Seen { span, value } in &history.endings {
        if let Some(what) = value {
            findings.add(Breach::NoEnding, span.end, || what.clone());
        }
    }
    rollouts::check(history, &mut findings);
    snapshots::check_reverts(history, &mut findings);
    let restores = Restores::new(history);
    for (name, disk) in &history.disks {
        findings.disk = Some(name.clone());
        let owners = Owners::new(disk, &restores);
        let handoffs = Handoffs::new(disk, history, &restores);
        let ledger = Ledger::new(disk, &history.faults, &owners);
        ownership::check(disk, &owners, &handoffs, &mut findings);
        moves::check(disk, history, &owners, &handoffs, &mut findings);
        evacuations::check_safe_hosts(history, &owners, &restores, &mut findings);
        standby::check_alerts(disk, &restores, &mut findings);
        let points = standby::check(disk, &history.faults, &restores, &ledger, &mut findings);
        reads::check(disk, &ledger, points, &mut findings);
        backups::check(disk, &mut findings);
        snapshots::check(disk, &ledger, &mut findings);
        let attachments = Attachments::new(disk, history, &restores);
        fences::check(disk, &attachments, &restores, &ledger, &mut findings);
        stalls::check(history, disk, &owners, &attachments, &mut findings);
        check_calms(history, disk, &attachments, &handoffs, &mut findings);
    }
    for (name, vm) in &history.vms {
        findings.disk = Some(name.clone());
        vms::check(vm, &history.faults, &mut findings);
    }
    findings.into_violations()
}

/// Checks that a `follow/` guest sees no error and no reconnect while there is no fault, whatever is
/// moved. The same holds for the guest of a live attachment.
///
/// A plain write may be refused if the disk may have been attached since its connection was opened. The refusal may be an I/O error only
/// if a handoff may have cut off a first try of the write, since that try may have landed.
fn check_calms(
    history: &History,
    disk: &DiskHistory,
    attachments: &Attachments,
    handoffs: &Handoffs,
    findings: &mut Findings,
) {
    for connection in disk
        .connections
        .iter()
        .filter(|one| one.export.follows_the_disk())
    {
        let mut last_success = None;
        for request in &connection.requests {
            let since_opening = Span {
                start: connection.span.start,
                ..request.span
            };
            let is_excused = || match attachments.of(connection) {
                Some(attachment) => !attachment.is_live(request.span),
                None => match (&request.action, request.answer) {
                    (Action::Write { .. }, Answer::Error(EPERM)) => {
                        attachments.may_be_attached(since_opening)
                    }
                    (Action::Write { .. }, Answer::Error(EIO)) => {
                        attachments.may_be_attached(since_opening)
                            && may_have_met_a_handoff(connection, request, handoffs)
                    }
                    _ => false,
                },
            };
            match (request.answer, last_success) {
                (Answer::Done, _) => last_success = Some(request.span),
                _ if is_excused() => {}
                (Answer::Error(_) | Answer::Dropped, Some(success)) => {
                    let mut calms = history.calms.iter();
                    if calms.any(|calm| calm.contains(success) && calm.contains(request.span)) {
                        let evidence = || format!("through {}: {request:?}", connection.host);
                        findings.add(Breach::GuestDisturbed, request.span.end, evidence);
                        break;
                    }
                }
                _ => {}
            }
        }
    }
}

/// Whether `request` may have been sent towards a former owner. That takes a handoff since the last
/// request of the connection that had been answered, because each request finds the owner anew.
fn may_have_met_a_handoff(connection: &Connection, request: &Request, handoffs: &Handoffs) -> bool {
    let previous = connection
        .requests
        .iter()
        .rfind(|earlier| earlier.span.end < request.span.start);
    let since_previous = Span {
        start: previous.map_or(connection.span.start, |previous| previous.span.start),
        end: request.span.end,
    };
    handoffs.may_have_promoted(since_previous) || handoffs.may_have_moved(since_previous, |_| true)
}
