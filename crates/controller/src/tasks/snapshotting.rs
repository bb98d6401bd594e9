//! Takes the snapshots that schedules ask for. [`tidewater_policy::snapshot_schedules`] decides on each step.
//!
//! The records say all that is due, so a new leader carries on. This loop sets its own pace, and schedules that ask for more
//! than that all fall behind alike.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_api::agent::HostTask;
use tidewater_cluster::turns::Cursor;
use tidewater_cluster::{ApiError, ApiResult, Cluster, clock};
use tidewater_ownership::{CopyLocation, DiskId, DiskRecord, HostName, SnapshotId, Taker};
use tidewater_policy::facts::snapshots::holders;
use tidewater_policy::snapshot_schedules::{self, Unit};
use tidewater_policy::{changes, snapshots};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::controller::{Caller, Controller};
use crate::http::instants;

/// The pause between two looks at some of the schedules. The loop is through 40,000 in five seconds, if none is due.
const ROUND_INTERVAL: Duration = Duration::from_millis(250);
/// The least time between two attempts, each of which is two transactions. See `journal/snapshot-schedules.md`.
const START_INTERVAL: Duration = Duration::from_millis(20);
/// How many attempts may be under way, in all and on one host. The pace therefore falls when the leader or the hosts are slow. These and the times below are judgements.
const RUNNING_MAX: usize = 128;
const RUNNING_PER_HOST_MAX: usize = 4;
/// An attempt may have to wait for a large image to be synced.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(240);
/// How long a host may take to report a snapshot that it has taken.
const REPORT_TIMEOUT: Duration = Duration::from_secs(10);
/// A schedule whose attempt has failed waits for a quarter of its period, within these bounds.
const RETRY_SECONDS: (u64, u64) = (1, 60);

/// The schedules that must not be tried now, each by the id of its unit.
#[derive(Default)]
struct Busy {
    running: HashMap<DiskId, HostName>,
    postponed: HashMap<DiskId, Instant>,
}

/// Runs for as long as this controller leads.
pub(crate) async fn run(controller: &Arc<Controller>) {
    let (mut cursor, mut attempts) = (Cursor::default(), JoinSet::new());
    let busy = Arc::new(Mutex::new(Busy::default()));
    loop {
        sleep(ROUND_INTERVAL).await;
        (busy.lock().postponed).retain(|_, until| *until > Instant::now());
        let disks = controller.read(|it| cursor.next(&it.catalog.index.snapshot_schedules));
        let mut due = Vec::new();
        controller.scan(|cluster| due.extend(disks.iter().filter_map(|it| if_due(cluster, *it))));
        for (disk, host, pause) in due {
            while attempts.try_join_next().is_some() {}
            if attempts.len() >= RUNNING_MAX {
                attempts.join_next().await;
            }
            if !busy.lock().admit(disk, host) {
                continue;
            }
            let (controller, busy) = (Arc::clone(controller), Arc::clone(&busy));
            attempts.spawn(async move {
                let failure = attempt(&controller, disk).await.err();
                let until = failure.as_ref().map(|_| (disk, Instant::now() + pause));
                note_failure(&controller, disk, failure);
                let mut busy = busy.lock();
                busy.running.remove(&disk);
                busy.postponed.extend(until);
            });
            sleep(START_INTERVAL).await;
        }
    }
}

impl Busy {
    fn admit(&mut self, disk: DiskId, host: HostName) -> bool {
        let is_free = !self.running.contains_key(&disk)
            && !self.postponed.contains_key(&disk)
            && self.running.values().filter(|it| **it == host).count() < RUNNING_PER_HOST_MAX;
        is_free && self.running.insert(disk, host).is_none()
    }
}

/// Returns `disk` with the host to be asked and the pause after a failure, if it stands for a unit that is due.
fn if_due(cluster: &Cluster, disk: DiskId) -> Option<(DiskId, HostName, Duration)> {
    let unit = Unit::of(cluster, disk)?;
    let first = unit.records[0];
    // The disks of a rack that is down must not use up the pace.
    (unit.id() == disk && unit.is_due(clock::unix_seconds()) && cluster.is_up(&first.owner.host))
        .then_some(())?;
    let takers = unit.takers().unwrap_or_default();
    let host = takers.first().unwrap_or(&first.owner).host.clone();
    let pause = (unit.schedule.every_seconds / 4).clamp(RETRY_SECONDS.0, RETRY_SECONDS.1);
    Some((disk, host, Duration::from_secs(pause)))
}

/// Keeps the reason for the alert.
fn note_failure(controller: &Controller, disk: DiskId, failure: Option<ApiError>) {
    let why = failure.map(|it| it.to_string());
    if controller.read(|it| it.fleet.snapshot_failures.get(&disk) != why.as_ref()) {
        let failures = &mut controller.state.write().fleet.snapshot_failures;
        match why {
            Some(why) => failures.insert(disk, why),
            None => failures.remove(&disk),
        };
    }
}

/// Takes the snapshot of the unit of `disk`, if that is still due. One that fails is removed from the records.
async fn attempt(controller: &Controller, disk: DiskId) -> ApiResult<()> {
    let (caller, id) = (Caller::named("schedule"), changes::new_snapshot_id());
    let listed = controller.decide(&caller, |cluster| {
        let now = clock::unix_seconds();
        let Some(unit) = Unit::of(cluster, disk).filter(|it| it.is_due(now)) else {
            return Ok((cluster.new_update(), None));
        };
        let records = Vec::from_iter(unit.records.iter().map(|it| it.value.clone()));
        let (taker, takers) = (unit.schedule.taker, unit.takers()?);
        instants::expect_in_use(cluster, &records, "take a snapshot of")?;
        match taker {
            Taker::Owner => instants::expect_one_owner(cluster, &records, "take a snapshot of")?,
            Taker::Standby => unit.expect_recent(cluster, &takers)?,
        }
        Ok((
            unit.begin(cluster, id, now)?,
            Some((records, taker, takers)),
        ))
    });
    let Some((records, taker, takers)) = listed.await? else {
        return Ok(());
    };
    let taken = take(controller, &caller, id, &records, taker, &takers);
    let taken = (timeout(ATTEMPT_TIMEOUT, taken).await)
        .unwrap_or_else(|_| Err(ApiError::conflict("its host has taken too long")));
    if taken.is_err() {
        // If this fails too, the next attempt replaces this one.
        let abandon = |it: &Cluster| Ok((snapshots::abandon(it, &records, id)?, ()));
        let _left = controller.decide(&caller, abandon).await;
    }
    taken
}

async fn take(
    controller: &Controller,
    caller: &Caller,
    id: SnapshotId,
    records: &[DiskRecord],
    taker: Taker,
    takers: &[CopyLocation],
) -> ApiResult<()> {
    let copies = Vec::from_iter(takers.iter().map(|at| at.copy));
    let task = match taker {
        Taker::Owner => HostTask::TakeSnapshot { id, owners: copies },
        Taker::Standby => HostTask::TakeStandbySnapshot {
            id,
            standbys: copies,
        },
    };
    let done = instants::ask(controller, records, takers, task, "take the snapshot").await?;
    snapshots::expect_whole(&takers[0].host, records, id, &done.snapshots)?;
    let are_reported = |cluster: &Cluster| {
        let is_reported = |(record, at)| holders(cluster, record, id).any(|it| it == at);
        records.iter().zip(takers).all(is_reported)
    };
    controller.wait_at_most(REPORT_TIMEOUT, are_reported).await;
    let confirm = |cluster: &Cluster| {
        if instants::have_changed_owner(cluster, records) {
            return Err(ApiError::conflict("the disk changed hands meanwhile"));
        }
        let parts = (records.iter().zip(takers).zip(&done.snapshots))
            .map(|((record, at), stored)| (record.id, at, stored));
        let update = snapshot_schedules::confirm(cluster, parts, clock::unix_seconds())?;
        Ok((update, ()))
    };
    controller.decide(caller, confirm).await
}
