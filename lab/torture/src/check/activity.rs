//! The requests of one attachment's guests that decide who is fenced.

use super::ledger::EPERM;
use crate::history::{Action, Answer, Connection, HEADER_SECTORS, NEVER, Span, Time};

/// What was sent through one attachment, on all of its connections.
pub(super) struct Activity {
    /// For each write, from when it was sent until it can no longer have reached the owner.
    pub(super) writes: Vec<Span>,
    /// When each successful write was sent and acknowledged.
    pub(super) acknowledged_writes: Vec<Span>,
    /// When each write that the owner refused was sent and answered.
    pub(super) refused_writes: Vec<Span>,
    /// From when a read beyond the disk's first 4 KiB was first sent, until one first succeeded.
    pub(super) first_full_read: Span,
}

impl Default for Activity {
    fn default() -> Self {
        Self {
            writes: Vec::new(),
            acknowledged_writes: Vec::new(),
            refused_writes: Vec::new(),
            first_full_read: Span {
                start: NEVER,
                end: NEVER,
            },
        }
    }
}

impl Activity {
    pub(super) fn add(&mut self, connection: &Connection) {
        for request in &connection.requests {
            let span = request.span;
            match (&request.action, request.answer) {
                (Action::Write { .. }, Answer::Done) => {
                    self.writes.push(span);
                    self.acknowledged_writes.push(span);
                }
                (Action::Write { .. }, Answer::Error(EPERM)) => {
                    self.writes.push(span);
                    self.refused_writes.push(span);
                }
                (Action::Write { .. }, _) => self.writes.push(span.extended(NEVER)),
                (Action::Read { sectors, .. }, answer) if sectors.end > HEADER_SECTORS => {
                    let first = &mut self.first_full_read;
                    first.start = first.start.min(span.start);
                    if answer == Answer::Done {
                        first.end = first.end.min(span.end);
                    }
                }
                (Action::Read { .. } | Action::Flush, _) => {}
            }
        }
    }

    /// The first moment after `time` at which a write, whatever its answer, may have been on its way.
    pub(super) fn first_write_sent_after(&self, time: Time) -> Time {
        let later = self.writes.iter().filter(|write| write.end > time);
        later
            .map(|write| write.start.max(time))
            .min()
            .unwrap_or(NEVER)
    }
}
