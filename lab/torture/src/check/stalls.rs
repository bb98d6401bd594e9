//! Checks that a guest never hangs on a host that it does not need.
//!
//! A guest needs the host that it is connected to, the disk's owner, the network and the registry.
//! Once one of those has had a fault, only the limit on recovery applies until the next calm. A
//! move's destination, a standby and a bystander may fail in any way and for any time.

use super::{
    attachments::{Attachment, Attachments},
    ownership::Owners,
    verdict::{Breach, Findings},
};
use crate::history::{
    Connection, DiskHistory, Fault, FaultKind, GUEST_WAIT_MAX, History, NEVER, Span, Time,
};

pub(super) fn check(
    history: &History,
    disk: &DiskHistory,
    owners: &Owners,
    attachments: &Attachments,
    findings: &mut Findings,
) {
    for connection in disk.connections.iter().filter(|one| one.export.is_live()) {
        // A successor must wait for its handover.
        let attachment = attachments.of(connection);
        let since = attachment.map_or(0, Attachment::waits_until);
        for wait in long_waits(connection, since) {
            let Some(calm) = history.calms.iter().rfind(|calm| calm.start <= wait.start) else {
                continue;
            };
            let since_calm = Span {
                start: calm.start,
                end: wait.start + GUEST_WAIT_MAX,
            };
            let is_needed = |node: &String, fault: &Fault| {
                let since_fault = Span {
                    start: fault.span.start.min(wait.start),
                    ..since_calm
                };
                *node == connection.host
                    || history.registry_hosts.contains(node)
                    || owners.may_be(node, since_fault)
            };
            let is_excuse = |fault: &Fault| match fault.kind {
                FaultKind::ClockJump => false,
                FaultKind::Partition => true,
                _ => fault
                    .node
                    .as_ref()
                    .is_none_or(|node| is_needed(node, fault)),
            };
            let mut faults = history
                .faults
                .iter()
                .filter(|fault| fault.span.overlaps(since_calm));
            if since_calm.end < disk.written_off.unwrap_or(NEVER) && !faults.clone().any(is_excuse)
            {
                findings.add(Breach::GuestStalled, since_calm.end, || {
                    let Connection { export, host, .. } = connection;
                    let fault = faults.rfind(|fault| fault.kind != FaultKind::ClockJump);
                    format!("{export:?} on {host} had no answer during {wait:?}; the last fault was {fault:?}")
                });
            }
        }
    }
}

/// The periods after `since`, and longer than [`GUEST_WAIT_MAX`], in which a request was open and none
/// was answered. A deep queue may take longer than that in all, as long as it keeps moving.
fn long_waits(connection: &Connection, since: Time) -> Vec<Span> {
    let is_long = |span: &Span| span.end.saturating_sub(span.start) > GUEST_WAIT_MAX;
    let spans = || connection.requests.iter().map(|request| request.span);
    let mut waits: Vec<_> = spans()
        .filter(is_long)
        .map(|span| {
            let earlier_answers = spans().map(|other| other.end).filter(|end| *end < span.end);
            Span {
                start: earlier_answers.fold(span.start.max(since), u64::max),
                ..span
            }
        })
        .filter(is_long)
        .collect();
    waits.dedup();
    waits
}
