//! Finds the moves that would end far sooner if they began again on another host.
//!
//! This needs no diagnosis. A destination may be short of processors, be busy with its own guests, or have a drive that
//! cannot be measured. So it raises no alert and replaces no standby. Each move is given one second chance.

use tidewater_api::BottleneckKind;
use tidewater_api::agent::MoveReport;
use tidewater_ownership::{DiskRecord, HostName, Move};

use super::Fleet;
use super::host_status::{HostStatus, Seconds};
use crate::store::Catalog;

/// A move is watched for this long at a time.
const PERIOD_SECONDS: Seconds = 4.0;
/// It must lag in this many periods in a row, which is about as long as a verdict on a drive takes.
const PERIODS: u8 = 2;
/// A destination lags if it takes in this many times less than a usual source sends, and its own link could carry.
const FACTOR: f64 = 5.0;
/// Beginning again must promise to halve the time, and to save this much besides.
const SAVING_SECONDS_MIN: Seconds = 20.0;
/// For this long afterwards, other hosts are preferred to the destination of a move that has lagged.
const DISFAVOUR_SECONDS: Seconds = 120.0;
/// The usual rate is the median among the sources of this many moves.
const SAMPLE_MOVES: usize = 32;

/// What one move has done in the present period.
#[derive(Clone, Copy, Debug, Default)]
pub struct Watch {
    /// When the period began, and what had been sent and was left then.
    began: Option<(Seconds, u64, u64)>,
    /// Rises by one with each report that blames the far end, and falls by two with each other.
    blame: i32,
    lagging_periods: u8,
}

/// The figures that say whether a move lags. Rates are in bytes a second.
#[derive(Clone, Copy, Debug)]
struct Prospects {
    /// How fast the move advances, and how fast the other moves to its destination do.
    own_rate: f64,
    others_rate: f64,
    usual_rate: f64,
    bytes_remaining: f64,
    bytes_whole: f64,
}

impl Prospects {
    fn lags(self) -> bool {
        let seconds_anew = self.bytes_whole / self.usual_rate;
        (self.own_rate + self.others_rate) * FACTOR < self.usual_rate
            && self.bytes_remaining / self.own_rate > 2.0 * seconds_anew + SAVING_SECONDS_MIN
    }
}

impl Watch {
    pub fn is_lagging(&self) -> bool {
        self.lagging_periods >= PERIODS
    }

    /// Takes in a report. If that ends a period in which the far end has held the move back, `lags` is asked
    /// about the move's rate.
    fn observe(&mut self, now: Seconds, report: &MoveReport, lags: impl FnOnce(f64) -> bool) {
        let present = (now, report.move_stats.bytes_sent, report.bytes_remaining);
        let (began, sent, remaining) = *self.began.get_or_insert(present);
        self.blame += match report.waits_for {
            Some(BottleneckKind::Path | BottleneckKind::DestinationDrive) => 1,
            _ => -2,
        };
        if now - began >= PERIOD_SECONDS {
            // A move that finds most blocks at its destination advances by more than it sends.
            let bytes = (present.1.saturating_sub(sent)).max(remaining.saturating_sub(present.2));
            let has_lagged = self.blame > 0 && lags(bytes as f64 / (now - began));
            *self = Self {
                began: Some(present),
                blame: 0,
                lagging_periods: u8::from(has_lagged) * self.lagging_periods.saturating_add(1),
            };
        }
    }
}

fn may_begin_again(record: &DiskRecord, job: &Move) -> bool {
    !record.is_promotion(job) && !record.retired.iter().any(|it| it.is_abandoned())
}

impl Fleet {
    /// Whether a move to `host` has lately lagged.
    pub fn has_lagged(&self, host: &HostName, now: Seconds) -> bool {
        self.lagged_at
            .get(host)
            .is_some_and(|at| now - at < DISFAVOUR_SECONDS)
    }

    /// Whether the disk's move has hardly begun, and another has lagged at its destination. It may be waiting for its
    /// turn on the link, and would otherwise find that out only when the others have ended.
    pub fn is_bound_to_lag(&self, record: &DiskRecord, now: Seconds) -> bool {
        record.foreground_move().is_some_and(|job| {
            let has_hardly_begun = |source: &HostStatus| {
                let whole = source
                    .copies
                    .get(&record.owner.copy)
                    .map_or(0, |it| it.allocated_bytes);
                (source.moves.get(&job.id)).is_some_and(|it| it.bytes_remaining > whole / 4 * 3)
            };
            self.has_lagged(&job.to.host, now)
                && may_begin_again(record, job)
                && self
                    .hosts
                    .get(&record.owner.host)
                    .is_some_and(has_hardly_begun)
        })
    }

    /// Looks at the moves in the latest report of `host`.
    pub(super) fn watch_for_laggards(&mut self, catalog: &Catalog, host: &HostName) {
        let Some(status) = (self.hosts.get(host)).filter(|_| self.health.patience.is_some()) else {
            return;
        };
        for report in status.moves.values() {
            let record = (catalog.disks.get(&report.disk)).filter(|it| it.owner.host == *host);
            let Some((record, progress)) = record.zip(self.progress.get(&report.id)) else {
                continue;
            };
            let mut watch = progress.watch;
            watch.observe(status.received, report, |rate| {
                (self.prospects(catalog, record, report, rate)).is_some_and(Prospects::lags)
            });
            if let Some(job) = record.moving.as_ref().filter(|_| watch.is_lagging()) {
                self.lagged_at
                    .retain(|_, at| status.received - *at < DISFAVOUR_SECONDS);
                self.lagged_at.insert(job.to.host.clone(), status.received);
            }
            (self.progress.entry(report.id)).and_modify(|it| it.watch = watch);
        }
    }

    /// There are none for a move that has begun again already, or whose destination is silent. Another rule
    /// decides how long that is waited for.
    fn prospects(
        &self,
        catalog: &Catalog,
        record: &DiskRecord,
        report: &MoveReport,
        own_rate: f64,
    ) -> Option<Prospects> {
        let job = (record.foreground_move())
            .filter(|it| (it.id, it.to.copy) == (report.id, report.to))?;
        let is_exempt =
            !may_begin_again(record, job) || report.peer_silent_seconds >= PERIOD_SECONDS / 2.0;
        (!is_exempt).then_some(())?;
        let to = &job.to.host;
        let others = catalog.on_host(to).filter_map(|other| {
            let job = (other.moving.as_ref()).filter(|it| it.to.host == *to && it.id != job.id)?;
            let report = self.hosts.get(&other.owner.host)?.moves.get(&job.id)?;
            Some(report.copy_bytes_per_second as f64)
        });
        let uplink = |host| {
            catalog
                .hosts
                .get(host)?
                .registration
                .uplink_bytes_per_second
        };
        let links = [&record.owner.host, to].into_iter().filter_map(uplink);
        let owner = self
            .hosts
            .get(&record.owner.host)?
            .copies
            .get(&record.owner.copy)?;
        Some(Prospects {
            own_rate,
            others_rate: others.sum(),
            usual_rate: links.fold(self.usual_rate(catalog)?, u64::min) as f64,
            bytes_remaining: report.bytes_remaining as f64,
            bytes_whole: owner.allocated_bytes as f64,
        })
    }

    /// How many bytes a second a source usually sends, with all its moves together.
    fn usual_rate(&self, catalog: &Catalog) -> Option<u64> {
        // Disks' ids are random, so the first are a fair sample.
        let moving = catalog.records(&catalog.index.moving).take(SAMPLE_MOVES);
        let sources = moving.filter_map(|record| self.hosts.get(&record.owner.host));
        let mut rates = Vec::from_iter(sources.map(|source| {
            let rates = source.moves.values().map(|it| it.copy_bytes_per_second);
            rates.fold(0, u64::saturating_add)
        }));
        rates.sort_unstable();
        rates.get(rates.len() / 2).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_move_lags_only_if_its_destination_is_far_slower_than_usual_and_much_is_left() {
        let lags = |own_rate, others_rate, usual_rate, bytes_remaining| {
            let prospects = Prospects {
                own_rate,
                others_rate,
                usual_rate,
                bytes_remaining,
                bytes_whole: 1000.0,
            };
            prospects.lags()
        };
        assert!(lags(10.0, 0.0, 100.0, 900.0));
        assert!(!lags(10.0, 0.0, 100.0, 300.0), "it is nearly done");
        assert!(!lags(10.0, 80.0, 100.0, 900.0), "its destination is shared");
        assert!(!lags(10.0, 0.0, 20.0, 900.0), "all moves are slow");
        assert!(!lags(0.0, 0.0, 0.0, 900.0), "nothing moves");
    }
}
