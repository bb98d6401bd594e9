//! How often an agent reports, and how it keeps its reports small.
//!
//! Invariant: nothing is lost. A leader that has applied a run of reports has each copy just as the last one measured it.
//!
//! Suppose that a host has 20 disks whose guests write. Its first report lists each copy whole, in 15 KB. A second later
//! only their positions, sizes and rates have changed, so the next has 20 rows of [`Figures`], in 1 KB. When one copy
//! fails, it is listed whole again. A leader that has missed a report asks for every copy. While nothing but numbers changes,
//! the host sends a [`Pulse`] in place of each report. `journal/small-reports.md` has the measurements.

use std::collections::HashMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_ownership::{CopyId, MoveId, Sequence};

use crate::agent::{CopyReport, CopyState, Phase, Report, StandbyReport};
use crate::pulse::{Heartbeat, Pulse};

/// The time between the reports of a host with no moves and no standbys to report on.
pub const INTERVAL: Duration = Duration::from_secs(1);
/// The interval while all standbys are idle. A standby's lag includes the age of the last report.
const QUIET_INTERVAL: Duration = Duration::from_millis(500);
/// The interval while a move or a standby is making progress.
pub const BUSY_INTERVAL: Duration = Duration::from_millis(250);
/// In a large fleet, an owner hurries only once its standby lags by this much. The leader then has four seconds of
/// frequent reports before the lag's alert is due.
const CALM_LAG_SECONDS: f64 = 1.0;
/// What a standby's own host knows of that lag is older by two intervals, and by the time between the two hosts' reports.
const CALM_LAG_BOUND_SECONDS: f64 = 3.0;
/// One report in this many lists every copy, because the leader ignores a copy that is reported
/// before it has the disk's record. The number is a judgement.
const REPORTS_PER_FULL_REPORT: u64 = 32;
/// The same in a large fleet, where a full report costs the leader as much as ten pulses.
const REPORTS_PER_FULL_REPORT_IF_LARGE: u64 = 128;

/// What every write changes of a copy. Its parts are the [`CopyReport`]'s `copy`, the sequences of `durable` and
/// `furthest`, `allocated_bytes`, the rates of bytes, writes and flushes, and the times of the point and the common point.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Figures(pub CopyId, [Sequence; 2], u64, [u64; 3], [u64; 2]);

/// The same, with nothing but numbers.
pub(crate) type FiguresRow = (u64, [Sequence; 2], u64, [u64; 3], [u64; 2]);

impl Figures {
    pub(crate) fn row(self) -> FiguresRow {
        (self.0.0, self.1, self.2, self.3, self.4)
    }

    pub(crate) fn from_row(row: FiguresRow) -> Self {
        Self(CopyId(row.0), row.1, row.2, row.3, row.4)
    }

    fn of(copy: &CopyReport) -> Self {
        Self(
            copy.copy,
            [copy.durable.sequence, copy.furthest.sequence],
            copy.allocated_bytes,
            [
                copy.write_bytes_per_second,
                copy.writes_per_second,
                copy.flushes_per_second,
            ],
            [copy.point_taken_at, copy.common_point_taken_at].map(Option::unwrap_or_default),
        )
    }

    /// Brings an earlier report of the same copy up to date.
    pub fn apply_to(self, copy: &mut CopyReport) {
        let Self(_, sequences, allocated_bytes, rates, [point, common_point]) = self;
        [copy.durable.sequence, copy.furthest.sequence] = sequences;
        copy.allocated_bytes = allocated_bytes;
        [
            copy.write_bytes_per_second,
            copy.writes_per_second,
            copy.flushes_per_second,
        ] = rates;
        copy.point_taken_at = copy.point_taken_at.and(Some(point));
        copy.common_point_taken_at = copy.common_point_taken_at.and(Some(common_point));
    }
}

/// Remembers what the leader has been told of a host.
#[derive(Debug, Default)]
pub struct Abridger {
    copies: Option<HashMap<CopyId, CopyReport>>,
    /// The last report, without its copies and all that a pulse has.
    rest: Option<Report>,
    /// The newest handoff in the last report.
    newest_handoff: Option<MoveId>,
    /// The last receipt's `wants_fewer_reports`.
    pub is_fleet_large: bool,
}

impl Abridger {
    /// Makes the next report a full one.
    pub fn forget(&mut self) {
        self.copies = None;
    }

    /// Returns the least that tells the leader all of a full `report`.
    pub fn heartbeat(&mut self, mut report: Report) -> Heartbeat {
        // The leader waits only a minute for a handoff's pause, and a large fleet's full reports are rarer than that.
        let newest = report.handoffs.first().map(|(id, _)| *id);
        let told = std::mem::replace(&mut self.newest_handoff, newest);
        let untold = (report.handoffs.iter()).take_while(|(id, _)| Some(*id) != told);
        let untold = Vec::from_iter(untold.copied());
        self.abridge(&mut report);
        if report.changed_since.is_some() {
            report.handoffs = untold;
        }
        // The leader acts on each report that has any of these, and not only when they change.
        let is_calm = report.changed_since.is_some()
            && report.copies.is_empty()
            && report.moves.is_empty()
            && report.handoffs.is_empty()
            && report.host_tasks.is_empty()
            && report.differing.is_empty()
            && report.lost_revocation.is_none();
        let copies = std::mem::take(&mut report.copies);
        let mut rest = Report {
            changed_since: None,
            ..report.clone()
        };
        leave_out_lists(&mut rest);
        let pulse = Pulse::take_from(&mut rest);
        let former = self.rest.replace(rest);
        match is_calm && former == self.rest {
            true => Heartbeat::Pulse(Box::new(pulse)),
            false => Heartbeat::Report(Box::new(Report { copies, ..report })),
        }
    }

    /// Leaves out of a full `report` what the last one has said, unless a copy has come or gone, or a full report is due.
    fn abridge(&mut self, report: &mut Report) {
        let turn = report.number.wrapping_add(report.incarnation);
        let period = match self.is_fleet_large {
            true => REPORTS_PER_FULL_REPORT_IF_LARGE,
            false => REPORTS_PER_FULL_REPORT,
        };
        let known = self.copies.as_mut().filter(|known| {
            known.len() == report.copies.len()
                && report.copies.iter().all(|it| known.contains_key(&it.copy))
                && !turn.is_multiple_of(period)
        });
        let Some(known) = known else {
            self.copies = Some((report.copies.iter().map(|it| (it.copy, it.clone()))).collect());
            return;
        };
        report.copies.retain(|copy| {
            let Some(before) = known.get_mut(&copy.copy).filter(|it| *it != copy) else {
                return false;
            };
            Figures::of(copy).apply_to(before);
            let has_only_figures = before == copy;
            match has_only_figures {
                true => report.figures.push(Figures::of(copy)),
                false => before.clone_from(copy),
            }
            !has_only_figures
        });
        report.changed_since = Some(report.number - 1);
        report.health.abridge();
        leave_out_lists(report);
    }
}

/// Leaves out the lists that only a full report has.
fn leave_out_lists(report: &mut Report) {
    report.arrivals.truncate(1);
    report.addresses.clear();
    report.deletions.clear();
    report.handoffs.clear();
}

/// How long after a full `report` the next one is due. `is_fleet_large` is the last receipt's `wants_fewer_reports`.
pub fn interval(report: &Report, is_fleet_large: bool) -> Duration {
    let is_written =
        |disk| (report.copies.iter()).any(|copy| copy.disk == disk && copy.writes_per_second > 0);
    let is_calm = |standby: &StandbyReport| {
        let keeps_up = standby.lag_seconds.is_some_and(|it| it < CALM_LAG_SECONDS);
        standby.caught_up && ((is_fleet_large && keeps_up) || !is_written(standby.disk))
    };
    let is_moving = report.moves.iter().any(|it| it.phase != Phase::HandedOver);
    // Receipts tell a host that the copies which it receives are making one of its standbys late.
    let has_replica = |has_point| {
        let mut replicas = (report.copies.iter()).filter(|it| it.state == CopyState::Replica);
        replicas.any(|it| it.point_taken_at.is_some() == has_point)
    };
    let may_be_late = !is_fleet_large
        || (report.lag_bounds.values()).any(|it| it.seconds > CALM_LAG_BOUND_SECONDS);
    let may_starve_standby = may_be_late && has_replica(true) && has_replica(false);
    if is_moving || may_starve_standby || !report.standbys.iter().all(is_calm) {
        BUSY_INTERVAL
    } else if report.standbys.is_empty() || is_fleet_large {
        INTERVAL
    } else {
        QUIET_INTERVAL
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn report(number: u64) -> Report {
        let at = json!({"epoch": 1, "sequence": 1});
        let copy = |id: u64| {
            json!({"disk": uuid::Uuid::nil(), "name": "db", "copy": CopyId(id), "size_bytes": 1, "state": "Serving",
            "epochs": tidewater_ownership::DurableEpochs::default(), "durable": at, "furthest": at,
            "notes": tidewater_ownership::ReplicaNotes::default(), "open_id": 1, "allocated_bytes": 0,
            "write_bytes_per_second": 0, "writes_per_second": 0, "flushes_per_second": 0, "bytes_received": 0})
        };
        let registration = json!({"rack": "r", "peer_address": "a:1", "nbd_address": "a:2", "data_directory": "/data"});
        let report = json!({"registration": registration, "protocol_version": 12, "incarnation": 0, "number": number,
            "standing": {"cluster_version": 12, "tenure": 0, "proof": 0},
            "seen": {"generation": 0, "revision": 0}, "guests": {}, "sockets": {}, "capacity_bytes": 1, "free_bytes": 1,
            "forwarded_bytes_per_second": 0, "copies": Vec::from_iter((0..4).map(copy)), "moves": [], "standbys": [],
            "host_tasks": []});
        serde_json::from_value(report).unwrap()
    }

    /// Changes the copies at random, and checks after each report that the leader has them exactly. Returns how many
    /// rows of figures were sent.
    fn follow() -> usize {
        let (mut abridger, mut random) = (Abridger::default(), fastrand::Rng::with_seed(1));
        let (mut copies, mut known, mut rows) = (report(0).copies, Vec::new(), 0);
        for number in 1..2000 {
            for copy in &mut copies {
                match random.u8(..12) {
                    0 => copy.durable.sequence.0 += 1,
                    1 => copy.furthest.sequence.0 += 1,
                    2 => copy.durable.epoch = copy.durable.epoch.next(),
                    3 => copy.allocated_bytes += 1,
                    4 => copy.writes_per_second = random.u64(..3),
                    5 => copy.point_taken_at = random.u64(..4).checked_sub(1),
                    6 => copy.common_point_taken_at = random.u64(..4).checked_sub(1),
                    7 => copy.open_id += 1,
                    _ => {}
                }
            }
            let mut sent = Report {
                copies: copies.clone(),
                ..report(number)
            };
            abridger.abridge(&mut sent);
            if sent.changed_since.is_none() {
                known.clone_from(&sent.copies);
            }
            for copy in &mut known {
                let listed = sent.copies.iter().find(|it| it.copy == copy.copy);
                listed.inspect(|listed| copy.clone_from(listed));
                let figures = sent.figures.iter().find(|it| it.0 == copy.copy);
                figures.inspect(|figures| figures.apply_to(copy));
            }
            assert_eq!(known, copies, "after report {number}");
            rows += sent.figures.len();
        }
        rows
    }

    #[test]
    fn abridged_reports_lose_nothing() {
        assert!(follow() > 1000);
    }

    #[test]
    fn each_handoff_is_told_in_the_next_heartbeat_and_then_left_out() {
        let mut abridger = Abridger::default();
        let mut told = |number, handoffs: &[u64]| {
            let handoffs = handoffs.iter().map(|id| (MoveId(*id), Default::default()));
            let full = Report {
                handoffs: handoffs.collect(),
                ..report(number)
            };
            match abridger.heartbeat(full) {
                Heartbeat::Report(it) => Some(Vec::from_iter(it.handoffs.iter().map(|it| it.0.0))),
                Heartbeat::Pulse(_) => None,
            }
        };
        assert_eq!(told(1, &[1]), Some(vec![1]));
        assert_eq!(told(2, &[1]), None);
        assert_eq!(told(3, &[3, 2, 1]), Some(vec![3, 2]));
        assert_eq!(told(4, &[3, 2, 1]), None);
    }
}
