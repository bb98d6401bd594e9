//! The rules that every change by a controller keeps to, beyond those of the record itself.

use tidewater_ownership::{
    Change, CopyId, CopyLocation, DiskRecord, HostName, Move, MoveId, Refusal, Role,
};

use super::Cluster;
use crate::clock;
use crate::failure::{ApiError, ApiResult};
use crate::store::{RegistryUpdate, ReportedFigures, Versioned};

pub(crate) const GIVE_UP_SECONDS: u64 = 600;

/// Ids come from the system's generator, since a repeat would confuse two copies.
fn random_id() -> u64 {
    let (high, low) = uuid::Uuid::new_v4().as_u64_pair();
    high ^ low.rotate_left(32)
}

pub(crate) fn new_copy_on(host: &HostName) -> CopyLocation {
    CopyLocation {
        host: host.clone(),
        copy: CopyId(random_id()),
    }
}

/// An admitted move that ranks by its time of arrival. One to the standby's host uses that copy.
pub(crate) fn new_move(record: &DiskRecord, to: &HostName) -> Move {
    let standby = record
        .standby
        .as_ref()
        .map(|it| &it.location)
        .filter(|it| it.host == *to);
    Move {
        id: MoveId(random_id()),
        to: standby.cloned().unwrap_or_else(|| new_copy_on(to)),
        successor: CopyId(random_id()),
        admitted: true,
        held: false,
        may_fail_over: false,
        limit_bytes_per_second: None,
        give_up_seconds: GIVE_UP_SECONDS,
        evacuation: None,
        rank: jiff::Timestamp::now().as_millisecond().unsigned_abs(),
        started_at: clock::unix_seconds(),
    }
}

impl Cluster {
    pub(crate) fn edit(&self) -> RegistryUpdate {
        RegistryUpdate::new(self.catalog.generation.as_ref())
    }

    /// [`RegistryUpdate::change`], with what this controller has heard of the moves.
    pub(crate) fn change(
        &self,
        edit: RegistryUpdate,
        record: &Versioned<DiskRecord>,
        changes: &[Change],
        reason: Option<&str>,
    ) -> Result<(RegistryUpdate, DiskRecord), Refusal> {
        let heard = |id| ReportedFigures {
            move_stats: self
                .fleet
                .progress
                .get(&id)
                .map(|progress| progress.move_stats)
                .unwrap_or_default(),
            is_from_source: self
                .catalog
                .moves
                .get(&id)
                .and_then(|entry| self.under_way(entry))
                .is_none_or(|(record, _)| self.has_heard_of_move(record)),
        };
        edit.change(&self.catalog, record, changes, reason, heard)
    }

    pub(crate) fn revise(
        &self,
        record: &Versioned<DiskRecord>,
        changes: &[Change],
    ) -> ApiResult<RegistryUpdate> {
        self.revise_within(self.edit(), record, changes, None)
    }

    /// Adds `changes` to `edit`. A move that they abort is given `reason`.
    pub(crate) fn revise_within(
        &self,
        mut edit: RegistryUpdate,
        record: &Versioned<DiskRecord>,
        changes: &[Change],
        reason: Option<&str>,
    ) -> ApiResult<RegistryUpdate> {
        self.expect_thawed(record)?;
        let refuse = |why| ApiError::conflict(format!("cannot change disk {}: {why}", record.name));
        let mut changes = changes.to_vec();
        let apply =
            |record: DiskRecord, change| record.apply(change, 0).map(|applied| applied.record);
        let after = changes
            .iter()
            .try_fold(record.value.clone(), apply)
            .map_err(refuse)?;

        changes.extend(self.keep_awaited_replicas(record, &after));

        let is_new = |(location, role): &(&CopyLocation, Role)| {
            matches!(role, Role::Incoming | Role::Standby)
                && record.role(location.copy).is_none()
                && !after.is_rebuilding(location.copy)
        };
        for (new, _) in after.copies().filter(is_new) {
            // A cordon that lands first makes this conflict, so no evacuation overlooks the copy.
            edit = edit.expect(&new.host, Some(self.host_entry(&new.host)?));
            // The new copy takes over these bytes as its seed, unless they may be all that is left.
            let seeds = after.retired.iter().filter(|retired| {
                retired.location.host == new.host
                    && retired.is_expendable()
                    && !self.may_lack_owner(record)
            });
            changes.extend(seeds.map(|seed| Change::Discard {
                copy: seed.location.copy,
            }));
        }
        let (edit, after) = self
            .change(edit, record, &changes, reason)
            .map_err(refuse)?;
        for (location, _) in after.copies().filter(|(_, role)| *role == Role::Discarded) {
            if let Some(recovery) = self.catalog.recovery_from(location.copy) {
                return Err(ApiError::conflict(format!(
                    "disk {} is being recovered from the copy of {} on {}. Wait for that to end",
                    recovery.name, record.name, location.host
                )));
            }
        }
        Ok(edit)
    }

    pub(crate) fn expect_thawed(&self, record: &DiskRecord) -> ApiResult<()> {
        self.catalog.freezing(record).map_or(Ok(()), |host| {
            if !self.catalog.awaits(host) && self.is_up(host) {
                return Err(ApiError::conflict(format!(
                    "disk {0} is frozen: the registry was restored, and although {host} has \
                     reported, the disk may have been passed on from there to another host. Start \
                     every agent that is down. If none is, or no other host took the disk over, \
                     run `tidewater disk force-start {0}`",
                    record.name
                )));
            }
            Err(ApiError::conflict(format!(
                "disk {} is frozen: the registry was restored, and {host} has not reported since. \
                 Start its agent, or if it is gone for good, run `tidewater host remove {host}`",
                record.name
            )))
        })
    }

    /// For a host that an operator named. A cordon only steers placement, so it is no obstacle.
    pub(crate) fn expect_usable(&self, host: &HostName) -> ApiResult<()> {
        self.host_entry(host)?;
        if let Some(evacuation) = self.catalog.evacuation_of(host) {
            return Err(ApiError::conflict(format!(
                "{host} is being evacuated. Choose another host, or cancel evacuation {}",
                evacuation.id
            )));
        }
        self.expect_up(host)
    }

    pub(crate) fn expect_up(&self, host: &HostName) -> ApiResult<()> {
        if self.is_up(host) {
            return Ok(());
        }
        Err(ApiError::conflict(format!(
            "{host} is down. Start its agent, and check that it can reach a controller"
        )))
    }
}
