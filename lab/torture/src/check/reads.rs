//! Checks promises 1, 3 and 4: every read shows the writes that it must see, and nothing else.

use super::{
    ledger::{Expectation, Ledger, Observer, Sighting, Write},
    verdict::{Breach, Findings},
};
use crate::history::{Connection, Content, DiskHistory, Request, SECTORS, Span};

/// A read, of the disk as it was at some time within `span`.
#[derive(Clone, Copy)]
pub(super) struct Reading<'a> {
    pub(super) span: Span,
    pub(super) observer: Observer<'a>,
    pub(super) request: &'a Request,
}

impl Reading<'_> {
    fn describe(&self, sector: u32, content: Content, ledger: &Ledger) -> String {
        let Connection {
            host,
            export,
            span: open,
            ..
        } = self.observer.connection;
        let Span { start, end } = self.request.span;
        let found = ledger.describe(content);
        let opened = open.start;
        format!(
            "sector {sector} read {start}..{end} by {export:?} on {host} (opened {opened}) held {found}"
        )
    }
}

/// Checks the reads of the live disk together with `readings`, which are reads of earlier recovery
/// points. The module `standby` checks which writes those points lack.
pub(super) fn check<'a>(
    disk: &'a DiskHistory,
    ledger: &Ledger,
    mut readings: Vec<Reading<'a>>,
    findings: &mut Findings,
) {
    for connection in disk.connections.iter().filter(|one| one.export.is_live()) {
        let observer = Observer::new(connection);
        let reads = connection
            .requests
            .iter()
            .filter(|request| request.is_good_read());
        readings.extend(reads.map(|request| Reading {
            span: request.span,
            observer,
            request,
        }));
    }
    readings.sort_by_key(|reading| reading.span.start);

    let mut previous: Vec<Option<(&Reading, Content)>> = vec![None; SECTORS as usize];
    // For each sector, the reads that saw its previous content, if a fault may have lost that.
    let mut readers: Vec<Vec<Sighting>> = vec![Vec::new(); SECTORS as usize];
    for reading in &readings {
        let Span { start, end } = reading.span;
        let is_live = reading.observer.connection.export.is_live();
        let observer = Some(reading.observer);
        let expectation = Expectation {
            before: start,
            only_flushed: false,
            answered: end,
            observer,
        };
        let sighting = Sighting {
            connection: reading.observer.connection,
            span: reading.span,
        };
        for (sector, content) in reading.request.found() {
            let found = || reading.describe(sector, content, ledger);
            let Some(origin) = ledger.origin(sector, content, end) else {
                findings.add(Breach::Corruption, end, found);
                continue;
            };
            let write = ledger.write_of(content);
            if write.is_some_and(|write| write.is_refused) {
                findings.add(Breach::RefusedWriteLanded, end, found);
            }
            if is_live && let Some(write) = ledger.missing(sector, origin, expectation) {
                let is_hidden = write.is_at_risk_by(end);
                let breach = if is_hidden {
                    Breach::HiddenLoss
                } else {
                    Breach::LostWrite
                };
                findings.add(breach, end, || format!("{}, not {write}", found()));
                continue;
            }
            let readers = &mut readers[sector as usize];
            // This content could no longer land by the time that another was seen in its place.
            if let Some((earlier, other)) = previous[sector as usize]
                && other != content
                && origin.lands_by < earlier.span.start
                && earlier.span.end < start
            {
                let change = || {
                    format!(
                        "{}, but {}",
                        found(),
                        earlier.describe(sector, other, ledger)
                    )
                };
                let between = Span {
                    start: earlier.span.start,
                    end,
                };
                if is_live && let Some(reader) = ledger.reader_that_flushed(other, readers) {
                    let Connection { host, span, .. } = reader;
                    let evidence = || {
                        format!(
                            "{}; a reader on {host} ({span:?}) flushed afterwards",
                            change()
                        )
                    };
                    findings.add(Breach::HiddenLoss, end, evidence);
                } else if !ledger.may_be_lost_on_reopening(other, readers, earlier.span, sighting)
                    && !ledger
                        .possible_losses
                        .iter()
                        .any(|loss| loss.overlaps(between))
                {
                    findings.add(Breach::Diverged, end, change);
                }
            }
            if is_live {
                if previous[sector as usize].is_some_and(|(_, other)| other != content) {
                    readers.clear();
                }
                if write.is_some_and(Write::is_ever_at_risk) {
                    readers.push(sighting);
                }
                previous[sector as usize] = Some((reading, content));
            }
        }
    }
}
