//! Decides on the schedules of snapshots. [`SnapshotSchedule`] says when one is due, and which expire.
//!
//! Invariant: a schedule deletes snapshots only in the transaction that confirms a new one.
//!
//! Say that a standby which takes them is cut off from its owner. It would take the same instant again and again, and those would
//! displace all earlier ones. So none is taken while it lags. Nothing is then deleted either, and the schedule becomes overdue.

use std::hash::{DefaultHasher, Hash, Hasher};

use tidewater_api::units::show_seconds;
use tidewater_api::{BackupSubject, ScheduleSnapshots, SnapshotSchedule as Shown};
use tidewater_cluster::fleet::LAG_SECONDS_MAX;
use tidewater_cluster::store::{RegistryUpdate, Versioned};
use tidewater_cluster::{ApiError, ApiResult, Cluster, clock};
use tidewater_ownership::{
    Change, CopyLocation, DiskId, DiskRecord, Epoch, SNAPSHOTS_MAX, Snapshot, SnapshotChange,
    SnapshotId, SnapshotSchedule, Taker, UnixSeconds, Whereabouts,
};

use crate::checks;
use crate::disks::revise_within;
use crate::facts::snapshots::whereabouts;
use crate::facts::standbys::measured_lag;
use crate::snapshots::{self, VM_BYTES_MAX, clone_of, pruning};

/// The most that a record says of one scheduled snapshot.
const SNAPSHOT_BYTES: u64 = 200;
/// A standby takes a snapshot if it lags by less than this part of a period, or raises no alert. It is a judgement.
const LAG_SHARE_MAX: f64 = 0.1;

/// The disks that one schedule takes together.
#[derive(Debug)]
pub struct Unit<'a> {
    pub schedule: SnapshotSchedule,
    /// They are in the order of their ids, and there is at least one.
    pub records: Vec<&'a Versioned<DiskRecord>>,
}

/// The schedule that the disk has from its VM, unless it has left that since.
fn of_its_vm(record: &DiskRecord) -> Option<&SnapshotSchedule> {
    (record.snapshot_schedule.as_ref()).filter(|it| it.vm.is_some() && it.vm == record.vm)
}

impl<'a> Unit<'a> {
    /// The unit of a disk that has a schedule. A disk that joins a VM joins its schedule, unless it has its own. One that leaves
    /// goes on by itself.
    pub fn of(cluster: &Cluster<'a>, disk: DiskId) -> Option<Self> {
        let record = cluster.catalog.disks.get(&disk)?;
        let schedule = record.snapshot_schedule.clone()?;
        let Some(vm) = of_its_vm(record).and(record.vm.as_ref()) else {
            let schedule = SnapshotSchedule {
                vm: None,
                ..schedule
            };
            let records = vec![record];
            return Some(Self { schedule, records });
        };
        let is_member = |it: &&Versioned<DiskRecord>| match it.snapshot_schedule {
            Some(_) => of_its_vm(it).is_some(),
            None => it.epoch != Epoch::UNINITIALIZED,
        };
        let mut records = Vec::from_iter(cluster.catalog.of_vm(vm).filter(is_member));
        records.sort_by_key(|it| it.id);
        let schedules = records.iter().filter_map(|it| of_its_vm(it));
        let schedule = schedules.max_by_key(|it| it.since)?.clone();
        Some(Self { schedule, records })
    }

    /// The first disk that has the schedule in its record. It stands for the unit.
    pub fn id(&self) -> DiskId {
        let mut scheduled = self.records.iter();
        let first = scheduled.find(|it| it.snapshot_schedule.is_some());
        first.expect("the schedule has come from one").id
    }

    pub fn is_due(&self, now: UnixSeconds) -> bool {
        let mut phase = DefaultHasher::new();
        self.id().hash(&mut phase);
        (self.records.iter())
            .any(|it| (self.schedule).is_due(&it.snapshots.taken, phase.finish(), now))
    }

    /// The copy of each disk that is to take the snapshot. They are on one host, unless they are owners.
    pub fn takers(&self) -> ApiResult<Vec<CopyLocation>> {
        if self.schedule.taker == Taker::Owner {
            return Ok(Vec::from_iter(
                self.records.iter().map(|it| it.owner.clone()),
            ));
        }
        let standby = |record: &&Versioned<DiskRecord>| {
            let disk = &record.name;
            let standby = record.standby.as_ref().ok_or_else(|| {
                ApiError::conflict(format!(
                    "{disk} has no standby to take snapshots. Give it one with `tidewater standby add` or `tidewater vm protect`"
                ))
            })?;
            Ok(standby.location.clone())
        };
        let standbys: Vec<_> = self.records.iter().map(standby).collect::<ApiResult<_>>()?;
        let shares_points = |one: &&Versioned<DiskRecord>| {
            (self.records.iter()).all(|other| one.protected_with.contains(&other.id))
        };
        let are_together = self.records.iter().all(shares_points)
            && standbys.iter().all(|at| at.host == standbys[0].host);
        match standbys.len() == 1 || are_together {
            true => Ok(standbys),
            false => Err(ApiError::conflict(
                "the VM's standbys have no instant in common. Run `tidewater vm protect`",
            )),
        }
    }

    /// Refuses unless each of the `standbys` is a recent instant of its disk.
    pub fn expect_recent(&self, cluster: &Cluster, standbys: &[CopyLocation]) -> ApiResult<()> {
        let limit = (self.schedule.every_seconds as f64 * LAG_SHARE_MAX).max(LAG_SECONDS_MAX);
        for (record, at) in self.records.iter().zip(standbys) {
            let why = match measured_lag(cluster, record, at) {
                _ if record.differs(at.copy) => "differs from it".to_owned(),
                Some(lag) if lag <= limit => continue,
                Some(lag) => format!("is {} behind", show_seconds(lag)),
                None => "has no recent recovery point".to_owned(),
            };
            let (disk, host) = (&record.name, &at.host);
            return Err(ApiError::conflict(format!(
                "the standby of {disk} on {host} {why}"
            )));
        }
        Ok(())
    }

    /// Refuses a schedule whose snapshots would not fit beside those that operators have taken.
    fn expect_fit(&self) -> ApiResult<()> {
        // A new one is taken before the oldest goes.
        let (needed, mut total) = (self.schedule.count().saturating_add(1), 0);
        for record in &self.records {
            let taken = record.snapshots.taken.iter();
            let others = taken.filter(|it| it.scheduled_on().is_none()).count() as u64;
            if needed.saturating_add(others) > SNAPSHOTS_MAX as u64 {
                return Err(ApiError::conflict(format!(
                    "this schedule needs room for {needed} snapshots, but a disk may have {SNAPSHOTS_MAX}, and {} has \
                     {others} others. Take them less often, or keep them for less time",
                    record.name
                )));
            }
            total += needed + others;
        }
        let limit = VM_BYTES_MAX as u64 / SNAPSHOT_BYTES;
        match total <= limit {
            true => Ok(()),
            false => Err(ApiError::conflict(format!(
                "the VM's disks would have {total} snapshots together, and the registry can store {limit} for one VM. \
                 Take them less often, or keep them for less time"
            ))),
        }
    }

    /// The update that lists the snapshot `id` as pending, in place of any attempt that an earlier leader has left.
    pub fn begin(
        &self,
        cluster: &Cluster,
        id: SnapshotId,
        now: UnixSeconds,
    ) -> ApiResult<RegistryUpdate> {
        snapshots::expect_room_in(cluster, self.records[0].vm.as_deref(), None)?;
        let time = clock::from_unix_seconds(now).strftime("%Y%m%d-%H%M%S");
        let begin = SnapshotChange::Begin {
            id,
            name: self.schedule.taker.name(id, &time.to_string()),
            disks: self.records.len().try_into().unwrap_or(u32::MAX),
        };
        (self.records.iter()).try_fold(cluster.new_update(), |update, record| {
            let schedule = Some(self.schedule.clone());
            let joining = (record.snapshot_schedule != schedule)
                .then_some(SnapshotChange::Schedule(schedule));
            let own = joining.into_iter().chain([begin.clone()]);
            let changes = Vec::from_iter(call_off(record).chain(own.map(Change::Snapshot)));
            revise_within(cluster, update, record, &changes, None)
        })
    }
}

/// The changes that drop the snapshot which the disk's schedule is taking.
pub(crate) fn call_off(record: &DiskRecord) -> impl Iterator<Item = Change> {
    let own = (record.snapshots.pending.iter()).filter(|it| it.scheduled_on().is_some());
    own.map(|it| Change::Snapshot(SnapshotChange::Delete(it.id)))
}

/// The update that sets or ends a schedule. That of a VM replaces those of its disks.
pub fn set(
    cluster: &Cluster,
    request: &ScheduleSnapshots,
    now: UnixSeconds,
) -> ApiResult<RegistryUpdate> {
    snapshots::expect_version(cluster)?;
    let named = checks::records_of(cluster, &request.of)?;
    let records = Vec::from_iter(cluster.catalog.records(named.iter().map(|it| &it.id)));
    let vm = match &request.of {
        BackupSubject::Vm(vm) => Some(vm.clone()),
        BackupSubject::Disk(disk) => {
            if let Some(vm) = of_its_vm(&named[0]).and_then(|it| it.vm.as_ref()) {
                return Err(ApiError::conflict(format!(
                    "{disk} has the schedule of its VM. Change that with `tidewater snapshot schedule --vm {vm}`"
                )));
            }
            None
        }
    };
    let schedule = request.times.map(|times| {
        if times.every_seconds == 0 || times.keep_seconds < times.every_seconds {
            return Err(ApiError::invalid(
                "a schedule takes at most one snapshot a second, and keeps each at least until the next",
            ));
        }
        let schedule = SnapshotSchedule {
            every_seconds: times.every_seconds,
            keep_seconds: times.keep_seconds,
            taker: if times.on_standby { Taker::Standby } else { Taker::Owner },
            vm,
            since: now,
        };
        let unit = Unit { schedule, records: records.clone() };
        unit.expect_fit().and(unit.takers())?;
        Ok(unit.schedule)
    });
    let schedule = schedule.transpose()?;
    // A tool that repeats its order must not keep the alert from firing.
    let terms =
        |it: &SnapshotSchedule| (it.every_seconds, it.keep_seconds, it.taker, it.vm.clone());
    let is_new = |it: &&Versioned<DiskRecord>| {
        it.snapshot_schedule.as_ref().map(terms) != schedule.as_ref().map(terms)
    };
    (records.into_iter()).try_fold(cluster.new_update(), |update, record| {
        checks::expect_settled(cluster, record)?;
        if !is_new(&record) {
            return Ok(update);
        }
        let change = Change::Snapshot(SnapshotChange::Schedule(schedule.clone()));
        let changes = Vec::from_iter(call_off(record).chain([change]));
        revise_within(cluster, update, record, &changes, None)
    })
}

/// The disk's schedule, as the API shows it.
pub(crate) fn show(cluster: &Cluster, record: &DiskRecord) -> Option<Shown> {
    record.snapshot_schedule.as_ref()?;
    let unit = Unit::of(cluster, record.id)?;
    let (error, schedule) = (
        cluster.fleet.snapshot_failures.get(&unit.id()),
        unit.schedule,
    );
    Some(Shown {
        every_seconds: schedule.every_seconds,
        keep_seconds: schedule.keep_seconds,
        on_standby: schedule.taker == Taker::Standby,
        vm: schedule.vm,
        error: error.cloned(),
    })
}

/// The update that confirms what each disk's taker has stored, and deletes the snapshots that expire with that.
pub fn confirm<'a>(
    cluster: &Cluster,
    parts: impl IntoIterator<Item = (DiskId, &'a CopyLocation, &'a Snapshot)>,
    now: UnixSeconds,
) -> ApiResult<RegistryUpdate> {
    let mut update = cluster.new_update();
    for (disk, taker, stored) in parts {
        let gone = || ApiError::conflict("the disk or its schedule has been deleted");
        let record = cluster.catalog.disks.get(&disk).ok_or_else(gone)?;
        let schedule = record.snapshot_schedule.as_ref().ok_or_else(gone)?;
        let whereabouts = whereabouts(cluster, record);
        if whereabouts(stored) != Whereabouts::Held {
            let (host, disk) = (&taker.host, &record.name);
            return Err(ApiError::conflict(format!(
                "{host} has not kept the snapshot of {disk}"
            )));
        }
        let confirm = SnapshotChange::Confirm {
            id: stored.id,
            owner: taker.copy,
            size_bytes: stored.size_bytes,
        };
        let taken = [&record.snapshots.taken[..], std::slice::from_ref(stored)].concat();
        let is_free = |id: &SnapshotId| {
            clone_of(cluster, disk, *id).is_none()
                && record.attachments.reverting().is_none_or(|it| it.to != *id)
        };
        let expired = schedule.expired(&taken, now, whereabouts);
        let deletions = expired
            .into_iter()
            .filter(is_free)
            .map(SnapshotChange::Delete);
        let changes = pruning(cluster, record)
            .into_iter()
            .chain([confirm])
            .chain(deletions);
        let changes = Vec::from_iter(changes.map(Change::Snapshot));
        update = revise_within(cluster, update, record, &changes, None)?;
    }
    Ok(update)
}
