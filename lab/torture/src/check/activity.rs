//! The requests of one attachment's guests that decide who is fenced.

use super::ledger::EPERM;
use crate::history::{Action, Answer, Connection, HEADER_SECTORS, NEVER, SECOND, Span, Time};

/// A host that has had no guest for this long is taken to have been left, however its last connection ended.
const VACANCY: Time = 15 * SECOND;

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
    /// When its first connection began.
    pub(super) first_connection: Time,
    /// For each connection, the time in which the agent certainly had it: from its first answer to its last request.
    connected: Vec<Span>,
    /// When each connection was closed that the agent had not dropped.
    goodbyes: Vec<Time>,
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
            first_connection: NEVER,
            connected: Vec::new(),
            goodbyes: Vec::new(),
        }
    }
}

impl Activity {
    pub(super) fn add(&mut self, connection: &Connection) {
        self.first_connection = self.first_connection.min(connection.span.start);
        let requests = || connection.requests.iter();
        let served = || requests().filter(|it| it.answer == Answer::Done);
        let first_answer = served().map(|it| it.span.end).min();
        let last_request = served().map(|it| it.span.start).max();
        if let Some((start, end)) = first_answer.zip(last_request) {
            let end = end.max(start);
            self.connected.push(Span { start, end });
        }
        if requests().all(|it| it.answer != Answer::Dropped) {
            self.goodbyes.push(connection.span.end);
        }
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

    /// The times since `made` in which the attachment may have had no connection.
    fn gaps(&self, made: Time) -> Vec<Span> {
        let mut connected = self.connected.clone();
        connected.sort_by_key(|span| span.start);
        let mut gaps = Vec::new();
        let mut start = made;
        for span in connected {
            if span.start > start {
                let end = span.start;
                gaps.push(Span { start, end });
            }
            start = start.max(span.end);
        }
        gaps.push(Span { start, end: NEVER });
        gaps
    }

    /// The first moment after which the next guest of this attachment, which exists since `made`, may count as a new boot at
    /// `since` or later. That takes a goodbye or a long vacancy. A guest that merely reconnects is none.
    pub(super) fn earliest_departure(&self, made: Time, since: Time) -> Time {
        let departures = self.gaps(made).into_iter().filter_map(|gap| {
            let goodbyes = self.goodbyes.iter().copied();
            let left = (goodbyes.filter(|goodbye| *goodbye >= gap.start))
                .fold(gap.start + VACANCY, Time::min);
            (left.max(since) <= gap.end).then_some(left)
        });
        departures.min().unwrap_or(NEVER)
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
