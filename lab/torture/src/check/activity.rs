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
    /// When its last connection ended.
    last_close: Time,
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
            last_close: 0,
        }
    }
}

impl Activity {
    pub(super) fn add(&mut self, connection: &Connection) {
        self.first_connection = self.first_connection.min(connection.span.start);
        self.last_close = self.last_close.max(connection.span.end);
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

    /// The first goodbye after which a new boot may have connected, and have found there a newcomer that first connected at
    /// `since`. The attachment exists since `made`. A guest that reconnects after a broken connection is no new boot.
    pub(super) fn earliest_goodbye_before_boot(&self, made: Time, since: Time) -> Option<Time> {
        let gaps = self.gaps(made).into_iter().filter(|gap| since <= gap.end);
        let goodbyes = gaps.flat_map(|gap| {
            let in_gap = move |goodbye: &Time| (gap.start..=gap.end).contains(goodbye);
            self.goodbyes.iter().copied().filter(in_gap)
        });
        goodbyes.filter(|it| *it < self.last_close).min()
    }

    /// The first moment at which the attachment, which exists since `made`, may have been vacant for long enough, in a
    /// vacancy that lasted until `since` or later.
    pub(super) fn earliest_vacancy(&self, made: Time, since: Time) -> Option<Time> {
        let mut gaps = self.gaps(made).into_iter();
        let gap = gaps.find(|gap| (gap.start + VACANCY).max(since) <= gap.end)?;
        Some(gap.start + VACANCY)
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
