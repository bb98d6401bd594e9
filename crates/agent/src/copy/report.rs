//! Describes a copy, its outgoing move and its standbys for the host's report.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_api::agent::{
    CopyReport, CopyState, DifferingReplica, MoveReport, Phase, Report, StandbyReport,
};
use tidewater_api::{BottleneckKind, suspension};
use tidewater_mirror::{MirrorStats, Status};
use tidewater_ownership::{CopyId, DiskRecord, Epoch, HandoffAbort, Validity};

use super::handle::{LocalCopy, LocalRole, OutgoingMove};
use super::verify;
use crate::meter::Meter;

/// How long a completed move's statistics stay in the reports. It is a judgement, meant to outlast
/// a change of leader.
const FINAL_STATS_RETENTION: Duration = Duration::from_secs(60);
/// A standby that a queued promotion goes to counts as out of contact once it has taken nothing for this long. Its
/// stream stays open while it says that it is busy. The value is a judgement.
const STANDBY_SILENT_AFTER: Duration = Duration::from_secs(5);
/// An owner that works sends its standby something well within this time, even if its guest is idle.
const OWNER_SILENT_AFTER: Duration = Duration::from_secs(2);
/// How many slices a move's map of dirty blocks has. The map is only displayed.
const MAP_SLICES: u64 = 128;

/// The meters from which one copy's rates are computed, kept from report to report.
#[derive(Debug, Default)]
pub(crate) struct Meters {
    writes: Meter,
    written: Meter,
    flushes: Meter,
    held: Meter,
    sent: HashMap<CopyId, Meter>,
}

impl LocalCopy {
    /// Adds this copy to `report`, with its outgoing move and its standbys.
    pub(crate) fn report(self: &Arc<Self>, report: &mut Report, meters: &mut Meters, now: Instant) {
        let volume = &self.volume;
        let identity = self.volume.identity();
        let status = self.status.borrow().clone();
        let mut epochs = volume.epochs();
        epochs.won = status.grant.map_or(epochs.won, |grant| grant.epoch);
        let mut notes = volume.notes().get();
        // An owner in doubt says only what it had stored, which shows how far back it may have gone.
        // And a record that has yet to hear of this copy's epoch is no part of this copy's history.
        let is_fit = |record: &Arc<DiskRecord>| match record.owner.copy == self.id() {
            true => self.doubt().is_none(),
            false => record.epoch >= epochs.won,
        };
        let cached = (self.record_cache.record().filter(is_fit)).map(|record| record.mark());
        notes.replicas.seen = notes.replicas.seen.max(cached.unwrap_or_default());
        let state = match epochs.validity {
            Validity::Stale => CopyState::Stale,
            Validity::Quarantined => CopyState::Quarantined,
            Validity::Live if volume.gate().is_open() => CopyState::Serving,
            Validity::Live if self.may_own() || epochs.won > Epoch::UNINITIALIZED => {
                CopyState::Closed
            }
            Validity::Live => CopyState::Replica,
        };
        self.watch_for_faults(state, now);
        let examined_for = Some(self.examined_for());
        let (fault_kind, error) = self.fault(state).unzip();
        let activity = volume.activity();
        let write_bytes_per_second = meters.written.rate(activity.written_bytes, now);
        let point = volume
            .replica()
            .point()
            .filter(|_| epochs.won == Epoch::UNINITIALIZED);
        let attachments = volume.gate().enforced_attachments();
        // Each borrow of `received` must end before the next, or a stream's update between them would wait for ever.
        let bytes_received = point.map_or(self.received.borrow().bytes, |_| 0);
        let is_owner_silent = self.is_owner_silent();
        report.copies.push(CopyReport {
            disk: identity.disk,
            name: identity.name.clone(),
            copy: identity.copy,
            size_bytes: volume.size_bytes(),
            imported_path: identity.is_in_place().then(|| identity.image.clone()),
            in_place_problem: None,
            drive: self.drive.id(),
            provisioning: notes.provisioning,
            state,
            epochs,
            durable: volume.vouched_position(),
            open_id: self.open_id(),
            allocated_bytes: volume.image().allocated_bytes(),
            data_bytes: self.counted_data_bytes(),
            pieces: self.counted_pieces(),
            write_bytes_per_second,
            writes_per_second: meters.writes.rate(activity.writes, now),
            flushes_per_second: meters.flushes.rate(activity.flushes, now),
            bytes_received,
            point_taken_at: point.map(|point| point.taken_at),
            common_point_taken_at: self.common_point_taken_at(),
            awaited_standby: status.awaited_standby,
            no_loss_since: match status.local_role {
                LocalRole::Owner { no_loss_since } => Some(no_loss_since),
                _ => None,
            },
            plain_writer: self.plain_writer(),
            awaits_handover: self.volume.gate().awaits_handover(),
            standby_lacks_attachments: super::attachments::uninformed_standby(self, &attachments)
                .is_some(),
            unenforced_attachments: Some(volume.gate().known_attachments())
                .filter(|known| *known != attachments),
            attachments,
            may_be_incomplete: epochs.won == Epoch::UNINITIALIZED
                && volume.replica().may_be_incomplete(),
            is_retiring: status.is_retiring,
            is_on_probation: self.probation.get().is_some(),
            is_owner_silent,
            apply_error: self.apply_error(),
            was_retired_whole: volume.was_retired_whole(),
            forgoes_blocks: volume.image().forgoes_blocks(),
            snapshots: self.snapshot_report(),
            holds_instant: Some(self.holds_instant()),
            cannot_open: false,
            is_unreadable: false,
            furthest: (self.record_cache.record()).map_or(volume.highest_known_position(), |it| {
                volume.furthest_position(&it)
            }),
            is_in_doubt: self.doubt().is_some(),
            notes: notes.replicas,
            proof: status.grant.map(|grant| grant.proof).or(notes.proof),
            kept: notes.kept,
            error,
            fault_kind,
            unreadable_blocks: Vec::from_iter(
                volume.unreadable().get().iter().map(|it| it.numbers()),
            ),
            uncompared: volume.uncompared().get(),
            unchecked_bytes: Some(volume.image().unchecked_bytes()),
            examined_for,
        });

        let differing = (status.outgoing.iter()).filter(|(_, it)| it.mirror.findings() > 0);
        let mut differing = BTreeSet::from_iter(differing.map(|(replica, _)| *replica));
        // A roll call must hear of it too, and gives out no record before it has ended.
        let generation = *self.context.reports_to.lock();
        let is_replica = (self.record_cache.record()).is_none_or(|record| {
            record
                .replica_locations()
                .any(|at| at.copy == identity.copy)
        });
        if is_replica && verify::must_tell_own_difference(self, generation) {
            differing.insert(identity.copy);
        }
        if let Some(record) = self.record_cache.record() {
            let stored = volume.differences().get().into_iter();
            differing.extend(stored.filter(|replica| verify::is_forgotten(&record, *replica)));
        }
        report
            .differing
            .extend(differing.into_iter().map(|replica| DifferingReplica {
                disk: identity.disk,
                owner: identity.copy,
                replica,
            }));

        let held_micros =
            u64::try_from(volume.backpressure().held().as_micros()).unwrap_or(u64::MAX);
        let throttled = (meters.held.rate(held_micros, now) as f64 / 1e6).min(1.0);
        if let Some(mut moving) = status
            .outgoing_move
            .and_then(|outgoing_move| self.report_move(&outgoing_move, meters, now))
        {
            moving.dirty_bytes_per_second = write_bytes_per_second;
            moving.throttled = throttled;
            report.moves.push(moving);
        }
        let record = self
            .record_cache
            .record()
            .filter(|_| epochs.validity == Validity::Live);
        let standbys = record.iter().flat_map(|record| record.standby_locations());
        report
            .standbys
            .extend(standbys.filter_map(|standby| self.report_standby(standby.copy, meters, now)));
        meters.sent.retain(|peer, _| self.mirror(*peer).is_some());
    }

    /// Whether this is a standby with a recovery point, to which its owner sends nothing.
    pub(super) fn is_owner_silent(&self) -> bool {
        let last_frame_at = self.received.borrow().last_frame_at;
        self.volume.epochs().won == Epoch::UNINITIALIZED
            && self.volume.replica().point().is_some()
            && last_frame_at.is_none_or(|at| at.elapsed() >= OWNER_SILENT_AFTER)
    }

    fn report_move(
        &self,
        outgoing_move: &OutgoingMove,
        meters: &mut Meters,
        now: Instant,
    ) -> Option<MoveReport> {
        let OutgoingMove {
            id,
            to,
            mirror,
            handed_over,
            last_abort,
            ..
        } = outgoing_move;
        let stats = mirror.stats();
        let status = *mirror.status().borrow();
        // A move that is only prepared makes no write wait.
        let is_ready = (self.record_cache.record()?.moving.as_ref()).is_some_and(|job| {
            job.held && (status.is_ready || (job.background && status.is_caught_up))
        });
        let mut move_stats = outgoing_move.move_stats(Duration::ZERO);
        let phase = match handed_over {
            Some((at, _)) if now.saturating_duration_since(*at) > FINAL_STATS_RETENTION => {
                return None;
            }
            Some((_, last)) => {
                move_stats = *last;
                Phase::HandedOver
            }
            None if outgoing_move.switching_since.is_some() => Phase::Switching,
            None if self.volume.gate().is_refusing() => return None,
            None if is_ready && self.has_sent_snapshots(to.copy) => Phase::Ready,
            None if status.is_mirroring => Phase::Mirroring,
            None => Phase::Copying,
        };
        let peer_tracker = self
            .volume
            .tracker()
            .and_then(|tracker| tracker.peer_tracker(to.copy));
        Some(MoveReport {
            disk: self.volume.identity().disk,
            id: *id,
            to: to.copy,
            phase,
            move_stats,
            // A thin disk grows while its move waits.
            bytes_remaining: if stats.is_waiting {
                let counted = self.counted_data_bytes();
                counted.unwrap_or_else(|| self.volume.image().allocated_bytes())
            } else {
                stats.bytes_remaining
            } + self.unsent_snapshot_bytes(to.copy),
            copy_bytes_per_second: meters
                .sent
                .entry(to.copy)
                .or_default()
                .rate(stats.bytes_sent, now),
            dirty_bytes_per_second: 0,
            throttled: 0.0,
            is_comparing: stats.is_comparing,
            is_copied: stats.is_copied,
            is_yielding: stats.is_yielding,
            waits_for: (stats.is_waiting.then_some(BottleneckKind::Turn)).or(stats.waits_for),
            is_destination_slow: stats.is_destination_slow,
            cannot_converge: stats.cannot_converge,
            unreached_by: match last_abort {
                Some(HandoffAbort::Unreached(host)) => Some(host.clone()),
                _ => None,
            },
            peer_silent_seconds: now.saturating_duration_since(stats.heard_at).as_secs_f64(),
            dirty_map: peer_tracker
                .map(|peer_tracker| peer_tracker.map(MAP_SLICES))
                .unwrap_or_default(),
            error: self
                .stream_error(to.copy, &stats, status)
                .or_else(|| self.snapshots_obstacle(to.copy))
                .or_else(|| {
                    let reason = last_abort.as_ref()?;
                    Some(format!("the last handoff was given up, because {reason}"))
                }),
        })
    }

    fn report_standby(
        &self,
        copy: CopyId,
        meters: &mut Meters,
        now: Instant,
    ) -> Option<StandbyReport> {
        let mirror = self.mirror(copy)?;
        let stats = mirror.stats();
        let status = *mirror.status().borrow();
        let mut as_of = stats.as_of;
        let record = self.record_cache.record()?;
        if record.needs_common_point() {
            as_of = as_of.min(self.context.common_points.as_of(copy, now));
        }
        // A queued promotion has no report of its own, from which the leader could tell its silence.
        let is_wanted = (record.queued_promotion()).is_some_and(|job| job.to.copy == copy);
        let is_silent = now.saturating_duration_since(stats.heard_at) >= STANDBY_SILENT_AFTER;
        let silence = (is_wanted && is_silent && status.is_connected)
            .then(|| "the standby takes nothing, and its drive may have hung".to_owned());
        Some(StandbyReport {
            disk: self.volume.identity().disk,
            copy,
            epoch: self.volume.epochs().won,
            seeded: stats.has_point,
            caught_up: status.is_caught_up
                && !status.is_lost
                && !stats.is_limping
                && !stats.is_sync_overdue,
            lag_seconds: as_of.map(|as_of| suspension::time_between(as_of, now).as_secs_f64()),
            durable: stats.durable,
            open_id: stats.open_id,
            bytes_per_second: meters
                .sent
                .entry(copy)
                .or_default()
                .rate(stats.bytes_sent, now),
            bytes_sent: Some(stats.bytes_sent),
            bytes_remaining: stats.bytes_remaining,
            waits_for: stats.waits_for,
            is_limping: stats.is_limping,
            error: (self.stream_error(copy, &stats, status).or(silence)).or(stats.obstacle),
        })
    }

    /// Returns why the last stream to `peer` ended, unless a later stream has had a reply from it, or else
    /// what the running stream is stuck on.
    fn stream_error(&self, peer: CopyId, stats: &MirrorStats, status: Status) -> Option<String> {
        let trouble = if stats.is_sync_overdue {
            Some("the replica's drive has not finished a sync or a read, and may have hung")
        } else if stats.is_limping {
            Some(StandbyReport::LIMPS)
        } else if stats.cannot_converge {
            Some("the destination is too slow to catch up with the guest")
        } else {
            None
        };
        if let Some(trouble) = trouble.filter(|_| status.is_connected) {
            return Some(trouble.to_owned());
        }
        let (failed_at, error) = self.status.borrow().outgoing.get(&peer)?.error.clone()?;
        // A new stream's replies do not count as contact at first, but a new recovery point is proof enough.
        let has_recovered =
            status.is_connected && (stats.heard_at > failed_at || stats.as_of > Some(failed_at));
        (!has_recovered).then_some(error)
    }
}
