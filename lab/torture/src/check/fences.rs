//! The rule "One guest at a time": who may write to a disk that is attached, and who may attach it.

use super::{
    attachments::Attachments,
    ledger::{EPERM, Expectation, Ledger, Observer, Write},
    restores::Restores,
    verdict::{Breach, Findings},
};
use crate::{
    attachment::AttachmentOrder,
    history::{Action, Answer, Connection, DiskHistory, Outcome, Request, Span},
};

pub(super) fn check(
    disk: &DiskHistory,
    attachments: &Attachments,
    restores: &Restores,
    ledger: &Ledger,
    findings: &mut Findings,
) {
    if attachments.all.is_empty() {
        return;
    }
    check_commands(disk, attachments, restores, findings);
    for connection in &disk.connections {
        let observer = Observer::new(connection);
        for request in &connection.requests {
            check_answer(connection, request, attachments, findings);
            if request.is_good_read() {
                check_contents(observer, request, attachments, ledger, findings);
            }
        }
    }
}

/// A controller may not know of an attachment until the hosts have corrected a restored registry.
fn check_commands(
    disk: &DiskHistory,
    attachments: &Attachments,
    restores: &Restores,
    findings: &mut Findings,
) {
    let is_attached = |span| attachments.attached_around(span).is_some() && !restores.overlap(span);
    for command in &disk.attachment_commands {
        let is_deleted =
            command.order == AttachmentOrder::Delete && command.outcome == Outcome::Done;
        if is_deleted && is_attached(command.span) {
            findings.add(Breach::DeletedWhileAttached, command.span.end, || {
                format!("{command:?}")
            });
        }
    }
    for (position, attachment) in attachments.all.iter().enumerate() {
        let command = attachment.first_command;
        if !attachment.is_made_exclusively() {
            continue;
        }
        let mut earlier = attachments.all[..position].iter();
        if earlier.any(|other| other.host == attachment.host && other.is_live(command.span)) {
            let evidence =
                || format!("the host's attachment was live, yet {command:?} made another");
            findings.add(Breach::WronglyFenced, command.span.end, evidence);
        } else if is_attached(command.span) {
            findings.add(Breach::SecondAttachment, command.span.end, || {
                format!("{command:?}")
            });
        }
    }
}

fn check_answer(
    connection: &Connection,
    request: &Request,
    attachments: &Attachments,
    findings: &mut Findings,
) {
    let Request {
        span,
        action,
        answer,
    } = request;
    let describe = || {
        format!(
            "{:?} on {}: {request:?}",
            connection.export, connection.host
        )
    };
    let Some(attachment) = attachments.of(connection) else {
        if *answer == Answer::Done
            && matches!(action, Action::Write { .. })
            && let Some(attached) = attachments.attached_around(*span)
        {
            let evidence = || format!("{}, while attached {attached:?}", describe());
            findings.add(Breach::PlainWriteWhileAttached, span.end, evidence);
        }
        return;
    };
    if *answer == Answer::Done
        && let Some(fence) = attachment.fence.filter(|fence| fence.since < span.start)
    {
        let evidence = || format!("{}, after {fence:?} of {}", describe(), attachment.name);
        findings.add(Breach::FencedGuestServed, span.end, evidence);
    }
    if *answer == Answer::Done && request.needs_the_holder() && span.end < attachment.may_hold_from
    {
        findings.add(Breach::SuccessorServed, span.end, describe);
    }
    if *answer == Answer::Error(EPERM) && attachment.is_live(*span) {
        findings.add(Breach::WronglyFenced, span.end, describe);
    }
}

/// Looks for writes that landed when they no longer could, whatever their guests were told.
fn check_contents(
    observer: Observer,
    read: &Request,
    attachments: &Attachments,
    ledger: &Ledger,
    findings: &mut Findings,
) {
    let Span { start, end } = read.span;
    let expectation = Expectation {
        before: start,
        only_flushed: false,
        answered: end,
        observer: Some(observer),
    };
    let is_live = observer.connection.export.is_live();
    let attached = attachments.attached_around(read.span);
    for (sector, content) in read.found() {
        let Some(write) = ledger.write_of(content) else {
            continue;
        };
        let found = || format!("sector {sector} read {start}..{end} held {write}");
        // An earlier point of the disk may lack any later write.
        let hidden_write = |since, is_later: &dyn Fn(&Write) -> bool| {
            is_live
                .then(|| ledger.missing_among(sector, since, expectation, is_later))
                .flatten()
        };
        if let Some(attachment) = attachments.of(write.connection) {
            if end < attachment.may_hold_from {
                findings.add(Breach::SuccessorServed, end, found);
            }
            let Some(fence) = attachment.fence else {
                continue;
            };
            if write.sent > fence.since {
                let evidence = || format!("{}, sent after {fence:?}", found());
                findings.add(Breach::FencedWriteLanded, end, evidence);
                continue;
            }
            // Every write of a later holder lands after the fence, even the one that proves the fence.
            let is_after_fence = |other: &Write| {
                let writer = attachments.position_of(other.connection);
                other.sent > fence.since
                    || writer.is_some_and(|writer| attachment.later_holders.contains(&writer))
            };
            let since = attachment.first_command.span.start;
            if let Some(hidden) = hidden_write(since, &is_after_fence) {
                let evidence = || format!("{}, over {hidden}", found());
                findings.add(Breach::FencedWriteLanded, end, evidence);
            }
        } else if let Some(attached) = attached {
            // A plain write that got no answer may land once the disk has been detached again.
            let is_by_attachment = |other: &Write| attachments.of(other.connection).is_some();
            if write.sent > attached.start {
                let evidence = || format!("{}, while attached {attached:?}", found());
                findings.add(Breach::PlainWriteWhileAttached, end, evidence);
            } else if let Some(hidden) = hidden_write(attached.start, &is_by_attachment) {
                let evidence = || format!("{}, over {hidden}", found());
                findings.add(Breach::PlainWriteWhileAttached, end, evidence);
            }
        }
    }
}
