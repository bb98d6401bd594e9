//! The ledger of a disk's writes: from when each must be visible, and which faults may have lost
//! it.
//!
//! Requests that overlap in time may land in either order. A write that failed or got no response
//! may land at any later time, or never. A sector's content is therefore wrong only if the reader
//! must see some write that was sent after the content's own write had been acknowledged.

use std::{collections::HashMap, fmt};

use super::ownership::Owners;
use crate::history::{
    Action, Answer, Connection, Content, DiskHistory, Fault, FaultKind, NEVER, Request, SECTORS,
    Span, Time,
};

/// What NBD calls a refusal, as opposed to an I/O error.
pub(super) const EPERM: u32 = 1;
/// NBD's I/O error, which does not say whether a write landed.
pub(super) const EIO: u32 = 5;

/// One write or trim, with the times that decide who must see it. Each time is `NEVER` if its event
/// did not happen.
pub(super) struct Write<'a> {
    pub(super) connection: &'a Connection,
    request: &'a Request,
    pub(super) sent: Time,
    pub(super) acknowledged: Time,
    /// When it was known to be covered by FUA or a flush.
    flushed: Time,
    /// The start of the first power cut, or failure of syncs, that found it unflushed.
    at_risk_since: Time,
    /// When a flush succeeded on a connection that would have been dropped if the write had been
    /// lost.
    confirmed: Time,
    /// Whether the write was refused, so that it must never land.
    pub(super) is_refused: bool,
}

impl Write<'_> {
    /// The time after which the write cannot land any more. A write that a power cut put at risk
    /// may be replayed until it is confirmed or its connection ends.
    fn lands_by(&self) -> Time {
        match self.at_risk_since {
            NEVER => self.acknowledged,
            _ => self
                .confirmed
                .min(self.connection.span.end)
                .max(self.acknowledged),
        }
    }

    pub(super) fn is_ever_at_risk(&self) -> bool {
        self.at_risk_since != NEVER
    }

    pub(super) fn is_at_risk_by(&self, time: Time) -> bool {
        self.at_risk_since <= time
    }
}

impl fmt::Display for Write<'_> {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Request {
            span,
            action,
            answer,
        } = self.request;
        let Connection { host, export, .. } = self.connection;
        write!(
            out,
            "[{action:?} by {export:?} on {host}, {}..{}, {answer:?}",
            span.start, span.end
        )?;
        let times = [
            ("flushed", self.flushed),
            ("power cut", self.at_risk_since),
            ("confirmed", self.confirmed),
        ];
        for (what, time) in times.into_iter().filter(|(_, time)| *time != NEVER) {
            write!(out, ", {what} {time}")?;
        }
        write!(out, "]")
    }
}

/// Selects the writes that a reader must see.
#[derive(Clone, Copy)]
pub(super) struct Expectation<'a> {
    /// The reader must see the writes that were acknowledged before this time.
    pub(super) before: Time,
    /// Whether it must see only those that were also flushed by then.
    pub(super) only_flushed: bool,
    /// When the reader had its response.
    pub(super) answered: Time,
    /// The reader's connection, if that must not hide a loss.
    pub(super) observer: Option<Observer<'a>>,
}

/// A connection on which a loss must not be hidden. If a write that it answers for is lost, the
/// server must replay the write or drop the connection.
#[derive(Clone, Copy)]
pub(super) struct Observer<'a> {
    pub(super) connection: &'a Connection,
    since: Time,
}

impl<'a> Observer<'a> {
    pub(super) fn new(connection: &'a Connection) -> Self {
        Self {
            connection,
            since: connection.first_success(),
        }
    }

    /// Whether the write was sent on this connection, or after this connection had begun to follow
    /// the disk.
    fn answers_for(self, write: &Write) -> bool {
        std::ptr::eq(self.connection, write.connection)
            || (self.connection.export.follows_the_disk() && self.since < write.sent)
    }
}

/// One read of the live disk, and the connection that sent it.
#[derive(Clone, Copy)]
pub(super) struct Sighting<'a> {
    pub(super) connection: &'a Connection,
    pub(super) span: Span,
}

impl Sighting<'_> {
    /// Whether the server may have dropped this connection before it served `later`. A guest that is
    /// idle notices that only at its next request.
    fn had_ended_before(self, later: Self) -> bool {
        let mut requests = self.connection.requests.iter();
        !std::ptr::eq(self.connection, later.connection)
            && !requests.any(|request| {
                request.answer == Answer::Done && request.span.start > later.span.end
            })
    }
}

/// The times of the write that a sector's content came from. Zeroes may come from several trims,
/// and then these are the latest times of any.
#[derive(Clone, Copy, Default)]
pub(super) struct Origin {
    pub(super) acknowledged: Time,
    pub(super) lands_by: Time,
}

/// Every write to one disk, indexed by sector, for the checks of reads to consult.
pub(super) struct Ledger<'a> {
    /// The writes in the order in which they were sent, which is also the order of the lists below.
    writes: Vec<Write<'a>>,
    by_stamp: HashMap<u32, usize>,
    /// For each sector, when each of its acknowledged writes was sent, and that write's index in
    /// `writes`.
    acknowledged: Vec<Vec<(Time, usize)>>,
    /// For each sector: when a trim was sent, and the origin of zeroes from then on.
    zeroes: Vec<Vec<(Time, Origin)>>,
    flushes: Vec<(Span, Observer<'a>)>,
    /// When a write that was visible, but not acknowledged or not flushed, may have vanished.
    pub(super) possible_losses: Vec<Span>,
    /// When a device failed the writes that syncs sent to it.
    failing_syncs: Vec<Span>,
}

impl<'a> Ledger<'a> {
    pub(super) fn new(disk: &'a DiskHistory, faults: &[Fault], owners: &Owners) -> Self {
        let spans = |wanted: fn(FaultKind) -> bool| {
            faults
                .iter()
                .filter(move |fault| wanted(fault.kind))
                .map(|fault| Span {
                    end: fault.off_since,
                    ..fault.span
                })
        };
        let cuts: Vec<_> = spans(FaultKind::may_lose_unflushed_writes).collect();
        let possible_losses = spans(FaultKind::destroys_storage).chain(disk.promotions());
        let mut ledger = Self {
            writes: Vec::new(),
            by_stamp: HashMap::new(),
            acknowledged: vec![Vec::new(); SECTORS as usize],
            zeroes: vec![Vec::new(); SECTORS as usize],
            flushes: Vec::new(),
            possible_losses: possible_losses.chain(cuts.iter().copied()).collect(),
            failing_syncs: spans(|kind| {
                matches!(kind, FaultKind::FailingSyncs | FaultKind::DroppedCache)
            })
            .collect(),
        };
        let mut writes = Vec::new();
        for connection in &disk.connections {
            let observer = Observer::new(connection);
            for request in &connection.requests {
                match (&request.action, request.answer) {
                    (Action::Write { .. }, _) => writes.push((connection, request)),
                    (Action::Flush, Answer::Done) if connection.export.is_live() => {
                        ledger.flushes.push((request.span, observer));
                    }
                    _ => {}
                }
            }
        }
        ledger.flushes.sort_by_key(|(span, _)| span.start);
        writes.sort_by_key(|(_, request)| request.span.start);
        for (connection, request) in writes {
            ledger.enter(connection, request, &cuts, owners);
        }
        ledger
    }

    fn enter(
        &mut self,
        connection: &'a Connection,
        request: &'a Request,
        cuts: &[Span],
        owners: &Owners,
    ) {
        let Request {
            span,
            action:
                Action::Write {
                    sectors,
                    content,
                    fua,
                },
            answer,
        } = request
        else {
            return;
        };
        let is_refused = match answer {
            Answer::Error(EPERM) => true,
            Answer::Done => false,
            _ => !connection.export.follows_the_disk() && !owners.may_be(&connection.host, *span),
        };
        let sent = span.start;
        let index = self.writes.len();
        let mut write = Write {
            connection,
            request,
            sent,
            acknowledged: NEVER,
            flushed: NEVER,
            at_risk_since: NEVER,
            confirmed: NEVER,
            is_refused,
        };
        if *answer == Answer::Done {
            write.acknowledged = span.end;
            write.flushed = if *fua {
                span.end
            } else {
                self.first_flush(span.end, |_| true)
            };
            let at_risk = Span {
                start: sent,
                end: write.flushed,
            };
            let cuts = cuts.iter().filter(|cut| !fua && cut.overlaps(at_risk));
            if let Some(start) = cuts.map(|cut| cut.start).min() {
                write.at_risk_since = start;
                write.confirmed =
                    self.first_flush(span.end, |observer| observer.answers_for(&write));
            }
        }
        if let Content::Stamp(stamp) = content {
            self.by_stamp.insert(*stamp, index);
        }
        for sector in sectors.clone().map(|sector| sector as usize) {
            if write.acknowledged != NEVER {
                self.acknowledged[sector].push((sent, index));
            }
            if *content == Content::Zero && !is_refused {
                let before = self.zeroes[sector]
                    .last()
                    .map(|last| last.1)
                    .unwrap_or_default();
                let acknowledged = before.acknowledged.max(write.acknowledged);
                let lands_by = before.lands_by.max(write.lands_by());
                self.zeroes[sector].push((
                    sent,
                    Origin {
                        acknowledged,
                        lands_by,
                    },
                ));
            }
        }
        self.writes.push(write);
    }

    /// Returns the earliest response to a flush that was sent after `time`, on a connection that
    /// `counts`.
    fn first_flush(&self, time: Time, counts: impl Fn(Observer) -> bool) -> Time {
        let mut first = NEVER;
        let later = &self.flushes[self.flushes.partition_point(|(span, _)| span.start <= time)..];
        for (span, observer) in later {
            if span.start > first {
                break;
            } else if counts(*observer) {
                first = first.min(span.end);
            }
        }
        first
    }

    /// Among the flushes that had been answered by `time`, returns when the last was sent.
    pub(super) fn last_flush(&self, time: Time) -> Time {
        let earlier = &self.flushes[..self.flushes.partition_point(|(span, _)| span.start < time)];
        earlier
            .iter()
            .rfind(|(span, _)| span.end < time)
            .map_or(0, |(span, _)| span.start)
    }

    pub(super) fn write_of(&self, content: Content) -> Option<&Write<'a>> {
        let Content::Stamp(stamp) = content else {
            return None;
        };
        Some(&self.writes[*self.by_stamp.get(&stamp)?])
    }

    /// Whether failing syncs may have lost `content` between a read that saw it and a read that did
    /// not. The page cache goes on showing such a write until the agent reopens the copy, which may
    /// be after the device has recovered, but is before any flush succeeds. The write's connection
    /// must have ended, and so must those of all its `readers`, because that is how their guests
    /// learn of the loss.
    pub(super) fn may_be_lost_on_reopening(
        &self,
        content: Content,
        readers: &[Sighting],
        seen: Span,
        gone: Sighting,
    ) -> bool {
        self.write_of(content).is_some_and(|write| {
            let unflushed = Span {
                start: write.sent,
                end: seen.start,
            };
            seen.end < write.flushed
                && write.is_at_risk_by(seen.start)
                && write.connection.span.end < gone.span.end
                && readers.iter().all(|reader| reader.had_ended_before(gone))
                && self
                    .failing_syncs
                    .iter()
                    .any(|fault| fault.overlaps(unflushed))
        })
    }

    /// Finds one of the `readers` of `content` whose connection has had a flush succeed since, which
    /// must have made the write durable.
    pub(super) fn reader_that_flushed<'b>(
        &self,
        content: Content,
        readers: &[Sighting<'b>],
    ) -> Option<&'b Connection> {
        let write = self.write_of(content)?;
        let has_flushed = |reader: &&Sighting| {
            reader.connection.requests.iter().any(|request| {
                matches!(
                    (&request.action, request.answer),
                    (Action::Flush, Answer::Done)
                ) && request.span.start > reader.span.end.max(write.acknowledged)
            })
        };
        readers
            .iter()
            .find(has_flushed)
            .map(|reader| reader.connection)
    }

    pub(super) fn describe(&self, content: Content) -> String {
        self.write_of(content)
            .map_or_else(|| format!("{content:?}"), Write::to_string)
    }

    /// Finds where a sector's content came from. Returns `None` if nobody had sent such content by
    /// the time that it was read.
    pub(super) fn origin(&self, sector: u32, content: Content, read: Time) -> Option<Origin> {
        if content == Content::Zero {
            let trims = &self.zeroes[sector as usize];
            let sent = &trims[..trims.partition_point(|(sent, _)| *sent <= read)];
            return Some(sent.last().map(|last| last.1).unwrap_or_default());
        }
        let write = self.write_of(content).filter(|write| write.sent <= read)?;
        Some(Origin {
            acknowledged: write.acknowledged,
            lands_by: write.lands_by(),
        })
    }

    /// Finds a write that the reader must see, and that must have replaced content of this origin.
    pub(super) fn missing(
        &self,
        sector: u32,
        origin: Origin,
        expectation: Expectation,
    ) -> Option<&Write<'a>> {
        self.missing_among(sector, origin.acknowledged, expectation, |_| true)
    }

    /// Finds a write that the reader must see, among those that were sent after `since` and that
    /// `fits` accepts.
    pub(super) fn missing_among(
        &self,
        sector: u32,
        since: Time,
        expectation: Expectation,
        fits: impl Fn(&Write) -> bool,
    ) -> Option<&Write<'a>> {
        let writes = &self.acknowledged[sector as usize];
        let later = &writes[writes.partition_point(|(sent, _)| *sent <= since)..];
        let in_time = later
            .iter()
            .take_while(|(sent, _)| *sent < expectation.before);
        in_time
            .map(|(_, index)| &self.writes[*index])
            .find(|write| {
                let due = if expectation.only_flushed {
                    write.flushed
                } else {
                    write.acknowledged
                };
                let is_safe = !write.is_at_risk_by(expectation.answered)
                    || write.confirmed < expectation.before
                    || expectation
                        .observer
                        .is_some_and(|observer| observer.answers_for(write));
                due < expectation.before && is_safe && fits(write)
            })
    }
}
