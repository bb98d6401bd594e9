//! A light agent's moves. They send nothing, and take as long as their data would need on the host's link.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_api::agent::{MoveReport, Phase};
use tidewater_ownership::{Change, DiskId, DiskRecord, HostName, MoveId, MoveStats};
use tokio::time::Instant;

/// A handoff whose outcome is still unknown after this long is asked for again.
const REPEAT_SECONDS: f64 = 0.5;

/// The moves whose source is one host.
#[derive(Debug, Default)]
pub(super) struct Moves {
    /// By rank, which is the order in which they get the link.
    all: BTreeMap<(u64, MoveId), Move>,
    advanced_at: Option<Instant>,
}

#[derive(Debug)]
struct Move {
    record: DiskRecord,
    bytes_remaining: f64,
    report: MoveReport,
    asked_at: Option<Instant>,
}

impl Moves {
    /// Starts and ends moves as the `records` of `host` say.
    pub(super) fn follow(&mut self, host: &HostName, records: &[DiskRecord], data_bytes: u64) {
        let mut former = std::mem::take(&mut self.all);
        self.advanced_at.take_if(|_| former.is_empty());
        for record in records.iter().filter(|it| it.owner.host == *host) {
            let Some(job) = record.moving.as_ref().filter(|job| job.admitted) else {
                continue;
            };
            let bytes_remaining = data_bytes * u64::from(!record.is_promotion(job));
            let known = former.remove(&(job.rank, job.id));
            let known = known.filter(|it| it.report.to == job.to.copy);
            let mut running = known.unwrap_or_else(|| Move {
                record: record.clone(),
                bytes_remaining: bytes_remaining as f64,
                asked_at: None,
                report: MoveReport {
                    disk: record.id,
                    id: job.id,
                    to: job.to.copy,
                    phase: Phase::Copying,
                    move_stats: MoveStats::default(),
                    bytes_remaining,
                    copy_bytes_per_second: 0,
                    dirty_bytes_per_second: 0,
                    throttled: 0.0,
                    is_yielding: false,
                    peer_silent_seconds: 0.0,
                    dirty_map: vec![0; 128],
                    error: None,
                    is_comparing: false,
                    is_copied: false,
                    waits_for: None,
                    is_destination_slow: false,
                    cannot_converge: false,
                    unreached_by: None,
                },
            });
            running.record.clone_from(record);
            self.all.insert((job.rank, job.id), running);
        }
        former.retain(|_, it| it.report.is_copied);
        (former.values_mut()).for_each(|it| it.report.phase = Phase::HandedOver);
        self.all.extend(former);
    }

    /// Spends the time since the last call on a link of this rate, and returns the seconds until there is more to do.
    #[expect(
        clippy::cast_possible_truncation,
        clippy::cast_sign_loss,
        reason = "what is left is never negative, nor more than it was"
    )]
    pub(super) fn advance(&mut self, link: u64) -> Option<f64> {
        let (now, mut next) = (Instant::now(), None);
        let since = self.advanced_at.replace(now).unwrap_or(now);
        let mut budget = (now - since).as_secs_f64() * link as f64;
        for running in self.all.values_mut().filter(|it| !it.report.is_copied) {
            let sent = budget.min(running.bytes_remaining);
            budget -= sent;
            running.bytes_remaining -= sent;
            let (report, left) = (&mut running.report, running.bytes_remaining as u64);
            report.move_stats.bytes_sent += report.bytes_remaining - left;
            report.bytes_remaining = left;
            report.copy_bytes_per_second = link * u64::from(left > 0 && next.is_none());
            match left {
                0 => (report.phase, report.is_copied) = (Phase::Ready, true),
                _ => next = next.or(Some(left as f64 / link as f64)),
            }
        }
        let is_ending = (self.all.values())
            .any(|it| matches!(it.report.phase, Phase::Ready | Phase::Switching));
        next.or(is_ending.then_some(REPEAT_SECONDS))
    }

    /// The handoffs that are due, each with the host that would ask for it.
    pub(super) fn handoffs(&mut self) -> Vec<(HostName, DiskId, Change)> {
        let ready = self.all.values_mut().filter(|it| {
            matches!(it.report.phase, Phase::Ready | Phase::Switching)
                && (it.asked_at).is_none_or(|at| at.elapsed().as_secs_f64() >= REPEAT_SECONDS)
        });
        let commit = |Move {
                          record,
                          report,
                          asked_at,
                          ..
                      }: &mut Move| {
            let job = record.moving.as_ref().filter(|job| !job.held)?;
            (report.phase, *asked_at) = (Phase::Switching, Some(Instant::now()));
            let change = Change::Commit {
                copy: job.to.copy,
                from: record.epoch,
                id: job.id,
                move_stats: report.move_stats,
            };
            Some((job.to.host.clone(), record.id, change))
        };
        ready.filter_map(commit).collect()
    }

    /// The moves' part of a report. One that has been handed over is reported once. One whose destination has been
    /// `silent` for a second is copying again, as a real one would be.
    pub(super) fn report(
        &mut self,
        silent: impl Fn(&HostName) -> Option<Duration>,
    ) -> Vec<MoveReport> {
        let report = |it: &Move| {
            let job = (it.record.moving.as_ref()).filter(|_| it.report.phase == Phase::Switching);
            match job.and_then(|job| silent(&job.to.host)) {
                Some(time) if time.as_secs() > 0 => MoveReport {
                    phase: Phase::Copying,
                    peer_silent_seconds: time.as_secs_f64(),
                    ..it.report.clone()
                },
                _ => it.report.clone(),
            }
        };
        let reports = self.all.values().map(report).collect();
        (self.all).retain(|_, it| it.report.phase != Phase::HandedOver);
        reports
    }
}
