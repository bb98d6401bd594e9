//! The rule that a copy of a disk goes only while a sound one survives.
//!
//! The rule compares a record before and after its changes, so it also covers a decision that knows nothing of it.
//! It guards bytes, and does not stop service: where it can, it lets the change go ahead and saves the copy.
//! Only the deletion of a disk and the discard of a kept copy pass unasked, because an operator has ordered just that loss.

use tidewater_cluster::store::RegistryUpdate;
use tidewater_cluster::{
    ApiError, ApiResult, Cluster, Soundness, may_hold_data, owner_flaw, soundness,
};
use tidewater_ownership::{Change, CopyId, CopyLocation, DiskRecord, KeepReason, Retired};

use crate::changes::keep;
use crate::facts::snapshots::may_hold_last_snapshot;

/// Applies the rule to the change from `before` to `after`. `ordered` is the part of it that the caller has asked for.
///
/// Returns `update`, which is held back if an answer is outstanding, and the further changes that save copies.
pub(super) fn expect_survivors(
    cluster: &Cluster,
    mut update: RegistryUpdate,
    before: &DiskRecord,
    after: &DiskRecord,
    ordered: &[Change],
) -> ApiResult<(RegistryUpdate, Vec<Change>)> {
    let is_failing_over = |it: &DiskRecord| it.moving.as_ref().is_some_and(|job| job.may_fail_over);
    let begins_failover = is_failing_over(after) && !is_failing_over(before);
    if let Some((old, new)) = before.standby.as_ref().zip(after.standby.as_ref()) {
        // A standby whose host has been removed protects nothing, so any replacement is better.
        let is_abandoned = (ordered.iter()).any(|it| matches!(it, Change::AbandonStandby { .. }));
        if old.replacement_location() == Some(&new.location) && !is_abandoned {
            update = rely_on(cluster, update, before, &new.location, &old.location)?;
        } else if new.is_excused && !old.is_excused {
            update = rely_on(cluster, update, before, &before.owner, &new.location)?;
        }
        if begins_failover {
            update = expect_fit_heir(cluster, update, before, &new.location)?;
        }
    }
    let mut savings = Vec::new();
    for given_up in discarded(cluster, before, after) {
        let copy = given_up.copy;
        if ordered.contains(&Change::Discard { copy }) {
            update = rely_on(cluster, update, before, &before.owner, given_up)?;
            if update.why_held_back().is_none() {
                crate::snapshots::expect_not_last_holder(cluster, after, given_up)?;
            }
            continue;
        }
        match soundness(cluster, before, &before.owner, copy) {
            Soundness::Sound if may_hold_last_snapshot(cluster, after, given_up) => {
                savings.push(Change::Spare { copy });
            }
            Soundness::Sound => {}
            Soundness::Unknown if !begins_failover => {
                update = await_answer(update, before, &before.owner);
            }
            Soundness::Unknown | Soundness::Unsound(_) => {
                savings.push(save(cluster, before, after, given_up));
            }
        }
    }
    Ok((update, savings))
}

/// Refuses `update` unless `survivor` is sound, and holds it back while that is unknown. A decision that gives a copy
/// up without changing its record must call this itself.
pub fn rely_on(
    cluster: &Cluster,
    update: RegistryUpdate,
    record: &DiskRecord,
    survivor: &CopyLocation,
    given_up: &CopyLocation,
) -> ApiResult<RegistryUpdate> {
    match soundness(cluster, record, survivor, given_up.copy) {
        Soundness::Sound => Ok(update),
        Soundness::Unknown => Ok(await_answer(update, record, survivor)),
        Soundness::Unsound(flaw) => Err(ApiError::conflict(format!(
            "the copy on {} may be all that is left of {}, because the one on {} {flaw}. Try again \
             when that is over",
            given_up.host, record.name, survivor.host
        ))),
    }
}

/// Refuses to promote a standby that is not sound over an owner that is. A failover from any other owner goes ahead,
/// and it waits to learn that only if the standby has a flaw.
fn expect_fit_heir(
    cluster: &Cluster,
    update: RegistryUpdate,
    record: &DiskRecord,
    standby: &CopyLocation,
) -> ApiResult<RegistryUpdate> {
    let owner = &record.owner;
    if owner_flaw(cluster, record).is_some() {
        return Ok(update);
    }
    rely_on(cluster, update.clone(), record, standby, owner).or_else(|refusal| {
        match soundness(cluster, record, owner, standby.copy) {
            Soundness::Sound => Err(refusal),
            Soundness::Unknown => Ok(await_answer(update, record, owner)),
            Soundness::Unsound(_) => Ok(update),
        }
    })
}

fn await_answer(update: RegistryUpdate, record: &DiskRecord, of: &CopyLocation) -> RegistryUpdate {
    let (host, disk) = (&of.host, &record.name);
    update.held_back(format!("{host} has not said whether it still has {disk}"))
}

/// The copies that only `after` lets their hosts delete or overwrite, and that those hosts may still have.
fn discarded<'a>(
    cluster: &'a Cluster,
    before: &'a DiskRecord,
    after: &'a DiskRecord,
) -> impl Iterator<Item = &'a CopyLocation> {
    let was_discarded = |copy: CopyId| before.retired_copy(copy).is_some_and(|it| it.discard);
    let is_gone = |at: &CopyLocation| {
        cluster.is_gone(at) && cluster.copy_report(at).is_some_and(|it| !it.is_unreadable)
    };
    let is_given_up = move |it: &&Retired| {
        it.discard
            && it.kept.is_none()
            && !after.deleted
            && !was_discarded(it.location.copy)
            && !is_gone(&it.location)
    };
    (after.retired.iter().filter(is_given_up)).map(|it| &it.location)
}

/// The change that takes back a copy's discard. A standby that leaves none behind is a whole copy, and is kept for an
/// operator. Any other copy stays until it can expire.
fn save(cluster: &Cluster, before: &DiskRecord, after: &DiskRecord, at: &CopyLocation) -> Change {
    let was_standby = before.standby_locations().any(|standby| standby == at);
    match was_standby && after.standby.is_none() && may_hold_data(cluster, at) {
        true => keep(at, before.epoch, KeepReason::AheadOfOwner),
        false => Change::Spare { copy: at.copy },
    }
}
