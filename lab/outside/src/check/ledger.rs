//! The writes to each sector of a disk, and when each of them became durable.

use std::collections::{BTreeMap, HashMap};

use crate::{
    Record,
    record::{Action, Answer, Connection, Request, Span, Time},
    sector::{DISK_SECTORS, Stamp},
};

const NEVER: Time = Time::MAX;

#[derive(Clone, Copy, Debug)]
pub(super) struct Write {
    pub(super) stamp: Stamp,
    pub(super) span: Span,
    pub(super) answer: Answer,
    /// The index of its connection in the record.
    pub(super) connection: usize,
    pub(super) flushed: Time,
    /// The start of the first power cut that can have dropped the write, had it not been flushed.
    endangered: Time,
}

impl Write {
    /// Whether the write was acknowledged before `time`, and no power cut before `until` can have lost it.
    pub(super) fn is_kept(&self, time: Time, until: Time) -> bool {
        self.flushed < time || self.is_acknowledged(time) && self.endangered > until
    }

    pub(super) fn is_acknowledged(&self, time: Time) -> bool {
        self.answer == Answer::Done && self.span.end < time
    }
}

/// Why a sector cannot hold what was read from it.
#[derive(Debug)]
pub(super) enum Mismatch<'a> {
    /// The sector is older than this write, which it must have.
    Lacks(&'a Write),
    /// No write that may have landed by then has put this there.
    NeverWritten,
}

#[derive(Default)]
pub(super) struct Ledger {
    writes: Vec<Write>,
    /// For each sector, the indices of its writes in the order in which they were sent.
    by_sector: Vec<Vec<usize>>,
    by_stamp: HashMap<Stamp, usize>,
}

/// Each disk's ledger.
pub(super) type Ledgers<'a> = BTreeMap<&'a str, Ledger>;

pub(super) fn ledgers(record: &Record) -> Ledgers<'_> {
    let mut ledgers = Ledgers::new();
    for Connection { disk, .. } in &record.connections {
        ledgers
            .entry(disk)
            .or_insert_with(|| Ledger::new(record, disk));
    }
    ledgers
}

impl Ledger {
    fn new(record: &Record, disk: &str) -> Self {
        let connections = record.connections.iter().enumerate();
        let connections = Vec::from_iter(connections.filter(|(_, it)| it.disk == disk));
        let mut all_flushes = Vec::from_iter(connections.iter().flat_map(|(_, it)| flushes(it)));
        all_flushes.sort_by(|a, b| a.start.total_cmp(&b.start));

        let mut writes = Vec::new();
        for (index, connection) in connections {
            let own_flushes = flushes(connection);
            for request in &connection.requests {
                let write = describe(record, request, index, &own_flushes, &all_flushes);
                writes.extend(write.map(|write| (write, request.sectors.clone())));
            }
        }
        writes.sort_by(|a, b| a.0.span.start.total_cmp(&b.0.span.start));

        let mut ledger = Self::default();
        ledger.by_sector.resize(DISK_SECTORS, Vec::new());
        for (index, (write, sectors)) in writes.into_iter().enumerate() {
            sectors.for_each(|sector| ledger.by_sector[sector].push(index));
            ledger.by_stamp.insert(write.stamp, index);
            ledger.writes.push(write);
        }
        ledger.by_stamp.remove(&Stamp::ZERO);
        ledger
    }

    pub(super) fn write_with(&self, stamp: Stamp) -> Option<&Write> {
        self.by_stamp.get(&stamp).map(|&index| &self.writes[index])
    }

    /// The writes to `sector` that were sent before `ceiling`, the newest first.
    pub(super) fn history(&self, sector: usize, ceiling: Time) -> impl Iterator<Item = &Write> {
        let indices = &self.by_sector[sector];
        let count = indices.partition_point(|&index| self.writes[index].span.start < ceiling);
        indices[..count]
            .iter()
            .rev()
            .map(|&index| &self.writes[index])
    }

    /// Says why `sector` cannot hold `found` at an instant before `ceiling` that follows all due writes.
    pub(super) fn mismatch(
        &self,
        (sector, found): (usize, Stamp),
        ceiling: Time,
        is_due: impl Fn(&Write) -> bool,
    ) -> Option<Mismatch<'_>> {
        let (mut newest_due, mut was_written) = (None, found == Stamp::ZERO);
        for write in self.history(sector, ceiling) {
            if write.stamp == found && write.answer != Answer::Refused {
                // A write that got no answer may have landed after later ones.
                let may_be_last = |due: &Write| {
                    write.answer == Answer::Unknown || write.span.end > due.span.start
                };
                if newest_due.is_none_or(may_be_last) {
                    return None;
                }
                was_written = true;
            }
            newest_due = newest_due.or(is_due(write).then_some(write));
        }
        match was_written {
            true => newest_due.map(Mismatch::Lacks),
            false => Some(Mismatch::NeverWritten),
        }
    }
}

fn flushes(connection: &Connection) -> Vec<Span> {
    let requests = connection.requests.iter();
    let done = requests.filter(|it| it.action == Action::Flush && it.answer == Answer::Done);
    done.map(|request| request.span).collect()
}

/// A flush on the write's own connection always covers it, since that connection must be dropped if the
/// write is lost. A flush on another connection covers it unless a power cut came between the two.
fn describe(
    record: &Record,
    request: &Request,
    connection: usize,
    own_flushes: &[Span],
    all_flushes: &[Span],
) -> Option<Write> {
    let Action::Write { stamp, is_fua } = request.action else {
        return None;
    };
    let Request { span, answer, .. } = *request;
    let later_cuts = record.power_cuts.iter().filter(|cut| cut.end > span.start);
    let endangered = later_cuts.map(|cut| cut.start).fold(NEVER, Time::min);
    let next = |flushes: &[Span]| {
        let flush = flushes.get(flushes.partition_point(|flush| flush.start < span.end));
        flush.map_or(NEVER, |flush| flush.end)
    };
    let flushed = match answer {
        Answer::Done if is_fua => span.end,
        Answer::Done if next(all_flushes) < endangered => next(all_flushes).min(next(own_flushes)),
        Answer::Done => next(own_flushes),
        Answer::Refused | Answer::Unknown => NEVER,
    };
    Some(Write {
        stamp,
        span,
        answer,
        connection,
        flushed,
        endangered,
    })
}
