//! Moves as operators see them. The registry says whether a move has ended, and how; only the
//! states in between come from its source's report.

use std::time::Duration;

use tidewater_api::agent::{MoveReport, Phase};
use tidewater_api::{Move, MoveState};
use tidewater_ownership::{self as ownership, DiskRecord, MoveId, MoveStats};

use super::Cluster;
use crate::failure::{ApiError, ApiResult};
use crate::fleet::{FRESH_SECONDS, MoveProgress, Seconds};
use crate::store::{Ending, MoveEntry, RegistryUpdate, Versioned};

/// A shorter silence is not shown. A new stream that waits for the link counts as silent for its
/// first 1.5 s, so this must be longer than that.
const NO_CONTACT_SECONDS: Seconds = 2.0;
/// How long a completed move is held back for its source's last report, which has the pause. The
/// source sends that report as soon as it learns of the handoff.
pub(crate) const LAST_REPORT_TIMEOUT: Duration = Duration::from_millis(300);

impl Cluster {
    pub(crate) fn move_entry(&self, id: MoveId) -> ApiResult<&Versioned<MoveEntry>> {
        self.catalog.moves.get(&id).ok_or_else(|| {
            ApiError::not_found(format!(
                "there is no move {id}. `tidewater move list` shows them all"
            ))
        })
    }

    /// The record and its move, unless that has ended.
    pub(crate) fn under_way(
        &self,
        entry: &MoveEntry,
    ) -> Option<(&Versioned<DiskRecord>, &ownership::Move)> {
        let record = self.catalog.disks.get(&entry.disk)?;
        Some((
            record,
            record
                .moving
                .as_ref()
                .filter(|job| job.id == entry.job.id)?,
        ))
    }

    pub(crate) fn moves_under_way(
        &self,
    ) -> impl Iterator<Item = (&Versioned<DiskRecord>, &ownership::Move)> {
        let records = self.catalog.records(&self.catalog.index.moving);
        records.filter_map(|record| Some((record, record.moving.as_ref()?)))
    }

    /// The source's latest word on this try of the move, if it is up.
    pub(crate) fn move_report(
        &self,
        record: &DiskRecord,
        job: &ownership::Move,
    ) -> Option<&MoveReport> {
        let report = self.presence(&record.owner.host)?.moves.get(&job.id)?;
        (job.admitted && report.to == job.to.copy && self.is_up(&record.owner.host))
            .then_some(report)
    }

    /// Whether this leader admitted the record's move, or has been told of it by its source. One that
    /// has just restarted says nothing of it.
    pub(crate) fn has_heard_of_move(&self, record: &DiskRecord) -> bool {
        record
            .moving
            .as_ref()
            .filter(|job| job.admitted)
            .is_none_or(|job| {
                self.fleet
                    .progress
                    .get(&job.id)
                    .is_some_and(|progress| progress.is_heard)
            })
    }

    pub(crate) fn move_state(&self, record: &DiskRecord, job: &ownership::Move) -> MoveState {
        if !job.admitted {
            return MoveState::Queued;
        }
        // A new epoch means that the source has started over since it reported.
        let is_current = self
            .presence(&record.owner.host)
            .is_some_and(|it| it.is_fresh(self.fleet.now()))
            && self
                .copy_report(&record.owner)
                .is_some_and(|copy| copy.epochs.won == record.epoch);
        match self
            .move_report(record, job)
            .filter(|_| is_current)
            .map(|report| report.phase)
        {
            None | Some(Phase::Copying) => MoveState::Copying,
            Some(Phase::Mirroring) => MoveState::Mirroring,
            Some(Phase::Ready) => MoveState::Ready,
            Some(Phase::Switching | Phase::HandedOver) => MoveState::Switching,
        }
    }

    /// For how long the move has been without one of its ends.
    pub(crate) fn silent_seconds(&self, record: &DiskRecord, job: &ownership::Move) -> Seconds {
        let Some(progress) = self.fleet.progress.get(&job.id).filter(|_| job.admitted) else {
            return 0.0;
        };
        let now = self.fleet.now();
        let heard = self
            .presence(&record.owner.host)
            .map_or(0.0, |source| source.received);
        let (reported, last_word) = match self.move_report(record, job) {
            Some(report) => (report.peer_silent_seconds, heard),
            None => (0.0, progress.contact),
        };
        if now - last_word.max(self.fleet.listening_since) < FRESH_SECONDS {
            reported
        } else {
            now - progress.contact.max(self.fleet.listening_since)
        }
    }

    /// The highest figures that are known of a move, unless its figures are final.
    fn move_stats(&self, entry: &MoveEntry) -> MoveStats {
        let progress = self.fleet.progress.get(&entry.job.id);
        let heard = progress
            .map(|progress| progress.move_stats)
            .unwrap_or_default();
        match &entry.ending {
            None => heard,
            Some(ending) if ending.are_stats_final => ending.move_stats,
            Some(ending) => ending.move_stats.higher(heard),
        }
    }

    /// Whether this leader has had a report from the source of every current or recent move.
    pub(crate) fn has_heard_sources(&self) -> bool {
        let mut entries = self
            .fleet
            .progress
            .keys()
            .filter_map(|id| self.catalog.moves.get(id));
        entries.all(|entry| self.presence(&entry.from).is_some())
    }

    fn is_unheard(&self, entry: &MoveEntry) -> bool {
        match self.under_way(entry) {
            Some((record, _)) => !self.has_heard_of_move(record),
            None => entry
                .ending
                .as_ref()
                .is_some_and(|ending| ending.is_unheard),
        }
    }

    /// The ended moves whose figures a host's report could still raise.
    fn unsettled_moves(&self) -> impl Iterator<Item = (&Versioned<MoveEntry>, &Ending)> {
        self.fleet.progress.keys().filter_map(|id| {
            let entry = self.catalog.moves.get(id)?;
            Some((
                entry,
                entry
                    .ending
                    .as_ref()
                    .filter(|ending| !ending.are_stats_final)?,
            ))
        })
    }

    fn store_tally(
        &self,
        entry: &Versioned<MoveEntry>,
        ending: &Ending,
        is_final: bool,
    ) -> RegistryUpdate {
        let ending = Ending {
            move_stats: self.move_stats(entry),
            are_stats_final: is_final,
            ..ending.clone()
        };
        let changed = MoveEntry {
            ending: Some(ending),
            ..entry.value.clone()
        };
        self.edit().replace(&entry.job.id, Some(entry), &changed)
    }

    /// Stores what has been heard of moves since they ended: only the source knows the pause.
    pub(crate) fn late_tallies(&self) -> Vec<RegistryUpdate> {
        let raised = self
            .unsettled_moves()
            .filter(|(entry, end)| self.move_stats(entry) != end.move_stats);
        raised
            .map(|(entry, ending)| self.store_tally(entry, ending, false))
            .collect()
    }

    /// Fixes the figures of the ended moves for good, or only those of the move `only`.
    pub(crate) fn final_tallies(&self, only: Option<MoveId>) -> Vec<RegistryUpdate> {
        let moves = self.unsettled_moves();
        let wanted = moves.filter(|(entry, _)| only.is_none_or(|id| id == entry.job.id));
        wanted
            .map(|(entry, ending)| self.store_tally(entry, ending, true))
            .collect()
    }

    /// Whether any move, or the move `only`, has just completed and its source has yet to report.
    pub(crate) fn awaits_last_report(&self, only: Option<MoveId>) -> bool {
        let is_awaited = |progress: &MoveProgress| {
            let deadline = progress
                .ended
                .map(|ended| ended + LAST_REPORT_TIMEOUT.as_secs_f64());
            !progress.handed_over && deadline.is_some_and(|deadline| self.fleet.now() < deadline)
        };
        self.unsettled_moves().any(|(entry, ending)| {
            only.is_none_or(|id| id == entry.job.id)
                && ending.state == MoveState::Completed
                && self
                    .fleet
                    .progress
                    .get(&entry.job.id)
                    .is_some_and(is_awaited)
        })
    }

    pub(crate) fn show_move(&self, entry: &MoveEntry) -> Move {
        let under_way = self.under_way(entry);
        let job = under_way.map_or(&entry.job, |(_, job)| job);
        let move_stats = self.move_stats(entry);
        let ending = entry.ending.as_ref();
        let mut shown = Move {
            id: job.id,
            disk: entry.name.clone(),
            from: entry.from.clone(),
            to: job.to.host.clone(),
            state: ending.map_or(MoveState::Failed, |ending| ending.state),
            passes: move_stats.passes,
            bytes_sent: move_stats.bytes_sent,
            bytes_remaining: 0,
            is_unheard: self.is_unheard(entry),
            pause_ms: move_stats.pause_micros as f64 / 1000.0,
            error: ending.and_then(|ending| ending.error.clone()),
            held: job.held,
            limit_bytes_per_second: job.limit_bytes_per_second,
            copy_bytes_per_second: 0,
            dirty_bytes_per_second: 0,
            throttled: 0.0,
            seconds_left: None,
            waiting: None,
            vm: entry.vm.clone(),
            evacuation: job.evacuation.clone(),
            started_at: entry.started_at,
            ended_at: ending.map(|ending| ending.at),
            dirty_map: Vec::new(),
        };
        let Some((record, job)) = under_way else {
            return shown;
        };
        shown.state = self.move_state(record, job);
        shown.bytes_remaining = self.bytes_remaining(record, job);
        shown.waiting = self.why_waiting(record, job, shown.state);
        if let Some(report) = self.move_report(record, job) {
            let gain = report
                .copy_bytes_per_second
                .saturating_sub(report.dirty_bytes_per_second);
            shown.seconds_left = (gain > 0).then(|| report.bytes_remaining as f64 / gain as f64);
            shown.copy_bytes_per_second = report.copy_bytes_per_second;
            shown.dirty_bytes_per_second = report.dirty_bytes_per_second;
            shown.throttled = report.throttled;
            shown.error.clone_from(&report.error);
        }
        shown
    }

    pub(super) fn bytes_remaining(&self, record: &DiskRecord, job: &ownership::Move) -> u64 {
        // Until it has sent anything, a source may not have counted what there is to send.
        let has_begun = |it: &&MoveReport| it.bytes_remaining > 0 || it.move_stats.bytes_sent > 0;
        let report = self.move_report(record, job).filter(has_begun);
        report.map_or_else(
            || self.allocated_bytes(&record.owner),
            |report| report.bytes_remaining,
        )
    }

    /// An agent gives its link to one move after another, so that each is over sooner.
    fn is_crowded_out(&self, record: &DiskRecord, job: &ownership::Move) -> bool {
        let own = self
            .move_report(record, job)
            .filter(|_| job.limit_bytes_per_second.is_none());
        own.zip(self.presence(&record.owner.host))
            .is_some_and(|(own, source)| {
                source
                    .moves
                    .values()
                    .any(|it| it.copy_bytes_per_second / 10 > own.copy_bytes_per_second)
            })
    }

    fn why_waiting(
        &self,
        record: &DiskRecord,
        job: &ownership::Move,
        state: MoveState,
    ) -> Option<String> {
        let silent_seconds = self.silent_seconds(record, job);
        if self.leading && self.is_known_down(&record.owner.host) {
            Some(format!("{} is down", record.owner.host))
        } else if self.leading && silent_seconds >= NO_CONTACT_SECONDS {
            Some(format!(
                "no contact with {} for {silent_seconds:.0} s",
                job.to.host
            ))
        } else if self
            .move_report(record, job)
            .is_some_and(|report| report.is_yielding)
        {
            let (from, to) = (&record.owner.host, &job.to.host);
            Some(format!(
                "copying is slowed for guests that wait on the disk of {from} or {to}"
            ))
        } else if state == MoveState::Copying && self.is_crowded_out(record, job) {
            Some(format!(
                "other moves have the link of {} first",
                record.owner.host
            ))
        } else {
            let held = (job.held && state == MoveState::Ready)
                .then(|| format!("held until `tidewater move complete {}`", job.id));
            self.fleet.waiting.get(&record.id).cloned().or(held)
        }
    }
}
