//! Starts a disk from a copy that may lack flushed writes, for `disk force-start` and for an accepted loss alike.
//!
//! Invariant: no copy is given a disk in this way before it has shown that it can serve.
//!
//! A standby reports a recovery point as soon as that is in its log. If the log later turns out to be damaged, or its drive to be
//! full, the image matches no moment of the disk. So the copy is first examined, for which it applies its log.

use tidewater_cluster::fleet::Seconds;
use tidewater_cluster::store::{RegistryUpdate, Versioned};
use tidewater_cluster::{ApiError, ApiResult, Cluster, examination};
use tidewater_ownership::{CopyLocation, DiskRecord, HostName};

use crate::checks::expect_no_patch;
use crate::disks::why_start_tears;
use crate::facts::units;
use crate::roll_call::{self, Absentees};

/// How long a copy is given to apply its log, before the operator is told to come back. It is a judgement.
const APPLYING_SECONDS_MAX: Seconds = 60.0;

/// Whether a copy may be started. That of several copies is the greatest.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Fitness {
    Fit,
    /// Its host has been asked, and the caller must ask again.
    Unknown(String),
    Unfit(String),
}

/// Whether the copy `at` may be started. The first call has it examined.
pub(super) fn fitness(cluster: &Cluster, record: &DiskRecord, at: &CopyLocation) -> Fitness {
    let (disk, host) = (&record.name, &at.host);
    if *at == record.owner {
        return Fitness::Fit;
    } else if let Err(why) = expect_no_patch(cluster, host) {
        return Fitness::Unfit(why.to_string());
    }
    let Some(copy) = cluster
        .copy_report(at)
        .filter(|it| it.point_taken_at.is_some())
    else {
        return Fitness::Fit;
    };
    let applying = format!("the copy of {disk} on {host} is still applying its log");
    match (examination(cluster, at), &copy.apply_error) {
        (Err(seconds), _) if seconds > APPLYING_SECONDS_MAX => Fitness::Unfit(applying),
        (Err(_), _) => Fitness::Unknown(applying),
        (Ok(()), Some(error)) => Fitness::Unfit(format!(
            "the copy of {disk} on {host} cannot apply its log: {error}. Remove that cause, or bring its owner back"
        )),
        (Ok(()), None) => Fitness::Fit,
    }
}

/// Decides the update that makes the copy on `host` the owner of a waiting disk. It must have `own_point` to tear a protected VM.
pub fn force_start(
    cluster: &Cluster,
    record: &Versioned<DiskRecord>,
    host: &HostName,
    own_point: bool,
) -> ApiResult<RegistryUpdate> {
    let disk = &record.name;
    let refuse = |why: &str| ApiError::conflict(format!("cannot force {disk} to start: {why}"));
    let open = cluster.fleet.roll_calls.open.get(&record.id);
    let Some(open) = open.filter(|open| open.waiting.is_some()) else {
        return Err(refuse(
            "it is not waiting. `tidewater alerts` says what else may be wrong",
        ));
    };
    if open.question.record != record.version {
        return Err(ApiError::unavailable(format!("{disk} has just changed")));
    }
    let absentees = Absentees::of(cluster);
    let note = format!("an operator has started {disk} from the copy on {host}");
    let started = roll_call::hold(cluster, record, &absentees, open.since, |call| {
        let mut candidates = record.candidates(call).into_iter();
        let chosen = candidates.find(|it| it.location.host == *host && cluster.is_up(host))?;
        let (next, update) = (
            record.force_start(chosen, call),
            cluster.new_update().note(note),
        );
        let update = roll_call::store_settlement(cluster, update, record, next, call);
        Some((chosen.location.clone(), update))
    });
    let (chosen, update) = started.ok_or_else(|| {
        refuse(&format!(
            "{host} has offered no copy that can serve. `tidewater disk show {disk}` lists the \
             candidates for --use"
        ))
    })?;
    if let Some(why) = why_start_tears(cluster, record, host).filter(|_| !own_point) {
        let recovery = units::vm_recovery_command(cluster, record);
        let recovery = recovery.map(|it| format!("`{it}` makes new disks from one instant. "));
        let recovery = recovery.unwrap_or_default();
        return Err(refuse(&format!(
            "{why}. {recovery}To start it all the same, add --own-point"
        )));
    }
    match fitness(cluster, record, &chosen) {
        Fitness::Fit => Ok(update),
        Fitness::Unknown(why) => Ok(update.held_back(why)),
        Fitness::Unfit(why) => Err(refuse(&why)),
    }
}
