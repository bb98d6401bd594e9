//! Words the commands that bring a disk back without its owner. Every alert and refusal takes them from here, so
//! that none passes over a newer copy, or tears a protected VM without saying so.

use std::path::PathBuf;

use tidewater_api::CopyRole;
use tidewater_api::agent::{CopyReport, CopyState, IMAGE_FILE, copy_directory};
use tidewater_cluster::{Cluster, reported_copies};
use tidewater_ownership::{Answer, CopyLocation, DiskRecord, Epoch, HostName};

use super::remains::{Condition, SurvivingCopy, default_source, remains, source_on};
use crate::facts::units;

/// Keeps a message to a few lines. `disk show` lists every copy.
const WAYS_MAX: usize = 4;

/// How to make a new disk from what is left of this one, as a clause that begins with a verb. The best way comes
/// first, and a copy is left out if a better one has all that it may hold.
pub fn recovery_advice(cluster: &Cluster, record: &DiskRecord) -> String {
    let mut listed = Vec::<SurvivingCopy>::new();
    for surviving in remains(cluster, record) {
        if !listed.iter().any(|it| it.covers(cluster, &surviving)) {
            listed.push(surviving);
        }
    }
    let ways = listed.iter().take(WAYS_MAX);
    let ways = Vec::from_iter(ways.map(|it| way(cluster, record, it))).join(", or ");
    match units::vm_recovery_command(cluster, record) {
        _ if ways.is_empty() => "restore a backup, because no other copy of it is known".to_owned(),
        Some(_) if has_last_writes(cluster, record) => format!(
            "make a new disk {ways}. Its VM's common point may lack flushed writes that the sync standbys have"
        ),
        Some(command) => format!(
            "make new disks from the standbys' common point with `{command}`. A disk that is recovered \
             alone may not fit its VM's others, but one can be made {ways}"
        ),
        None => format!("make a new disk, which may be older, {ways}"),
    }
}

/// The way to recover the best copy that may be newer than all `candidates` for a forced start, and that cannot serve itself.
pub(super) fn way_to_newer_copy(
    cluster: &Cluster,
    record: &DiskRecord,
    candidates: &[&Answer],
) -> Option<String> {
    let newest = candidates.first()?.position;
    let is_passed_over = |it: &SurvivingCopy| {
        it.may_exceed(newest)
            && candidates
                .iter()
                .all(|other| other.location != *it.location)
    };
    let newer = remains(cluster, record).into_iter().find(is_passed_over)?;
    Some(way(cluster, record, &newer))
}

/// Names a copy and the command that reads it, in words that can follow "make a disk".
pub(crate) fn way(cluster: &Cluster, record: &DiskRecord, surviving: &SurvivingCopy) -> String {
    let (disk, host) = (
        super::kept::kept_name(cluster, record),
        &surviving.location.host,
    );
    let copy = match (surviving.role, surviving.condition) {
        _ if surviving.is_kept => "the copy that is kept",
        (CopyRole::Owner, _) => "the owner's copy",
        (CopyRole::Incoming, _) | (_, Condition::Unfinished) => "the unfinished copy",
        (CopyRole::Standby, _) => "the standby's point",
        (CopyRole::Stale, _) => "the stale copy",
    };
    let mut way = format!("from {copy} on {host}");
    if !surviving.is_reachable {
        way += ", once that host is back,";
    }
    let recover = format!(" with `tidewater disk recover {disk} --as NEW");
    let default = default_source(cluster, record, !cluster.is_serving(record));
    let is_named_by_host = source_on(cluster, record, host) == Some(*surviving);
    if surviving.is_kept && surviving.condition == Condition::Unopened && is_named_by_host {
        way += &format!("{recover} --from {host}` once it opens, or else");
    }
    way += &if surviving.role == CopyRole::Standby && default == Some(*surviving) {
        format!("{recover}`")
    } else if surviving.is_recoverable() && is_named_by_host {
        format!("{recover} --from {host}`")
    } else {
        match path(cluster, record, surviving.location).to_str() {
            None | Some("") => " by importing a copy of its image".to_owned(),
            Some(path) => format!(" by importing a copy of {path}"),
        }
    };
    way += match surviving.condition {
        Condition::Unopened => " (its agent cannot open it, so check the file system)",
        Condition::Unfinished => {
            " (it may hold flushed writes that no other copy has, but it may be incomplete, so check the file system)"
        }
        Condition::Overtaken => " (it may match no point of the disk, so check the file system)",
        Condition::Doubtful => " (nothing confirms that it is sound)",
        Condition::Whole => "",
    };
    way
}

/// Why starting the disk from the copy on `host` would tear its protected VM, if it would.
///
/// Such a start serves the standby's own point, and ends the VM's common point. That does no harm if every disk of the
/// VM is served or has a standby in sync, because they all have their last writes then.
pub fn why_start_tears(cluster: &Cluster, record: &DiskRecord, host: &HostName) -> Option<String> {
    let vm = record.vm.as_deref().unwrap_or("its VM");
    let known = (record.standby_locations()).filter(|_| record.needs_common_point());
    let mut holders = known.chain(units::forgotten_holders(cluster, record));
    let tears = holders.any(|at| at.host == *host && *at != record.owner)
        && !has_last_writes(cluster, record);
    tears.then(|| {
        format!(
            "the standby on {host} would start from its own point, which may not fit the other disks of \
             {vm}, and {vm} would lose any common point"
        )
    })
}

/// Whether the disk has a standby in sync, and each other disk of its VM has one or is served.
fn has_last_writes(cluster: &Cluster, record: &DiskRecord) -> bool {
    let of_vm = record.vm.iter().flat_map(|vm| cluster.catalog.of_vm(vm));
    let forgotten = of_vm.filter(|it| units::forgotten_holders(cluster, it).next().is_some());
    let mut members = units::unit(cluster, record).chain(forgotten);
    record.in_sync().is_some() && members.all(|it| it.in_sync().is_some() || cluster.is_serving(it))
}

/// The command to give in order to go on with the copy on `host`. It recovers the whole VM if a forced start would tear that.
pub fn start_command(cluster: &Cluster, record: &DiskRecord, host: &HostName) -> String {
    let start = format!("tidewater disk force-start {} --use {host}", record.name);
    match why_start_tears(cluster, record, host) {
        Some(_) => units::vm_recovery_command(cluster, record).unwrap_or(start + " --own-point"),
        None => start,
    }
}

/// The path of a copy's image on its host. It is empty if that is not known.
pub(crate) fn path(cluster: &Cluster, record: &DiskRecord, location: &CopyLocation) -> PathBuf {
    let mut location = location;
    // Such an owner does not exist. It stands for the newest copy on its host that has owned the disk and has no other role.
    if *location == record.owner && record.is_written_off() {
        let owners = reported_copies(cluster, record.id).filter(|(at, copy)| {
            let has_owned = copy.epochs.won > Epoch::UNINITIALIZED;
            at.host == location.host && has_owned && record.role(at.copy).is_none()
        });
        match owners.max_by_key(|(_, copy)| copy.epochs.won) {
            Some((found, _)) => location = found,
            None => return PathBuf::new(),
        }
    }
    // A copy that was offered an imported file may have made an image of its own instead.
    let imported = match cluster.copy_report(location) {
        Some(CopyReport {
            imported_path: Some(reported),
            ..
        }) => record.imported_path(location.copy).or(Some(reported)),
        Some(copy) if !matches!(copy.state, CopyState::Missing | CopyState::Closed) => None,
        _ => record.imported_path(location.copy),
    };
    let known = imported.cloned().or_else(|| {
        let entry = cluster.catalog.hosts.get(&location.host)?;
        let drive = match cluster
            .copy_report(location)
            .map(|copy| (copy.drive, copy.state))
        {
            Some((Some(drive), _)) => entry.drives.in_use.get(&drive)?,
            // Only its host can say which of several drives has a copy.
            None | Some((None, CopyState::Missing | CopyState::Closed))
                if !entry.drives.in_use.is_empty() =>
            {
                return None;
            }
            _ => &entry.registration.data_directory,
        };
        Some(copy_directory(drive, location.copy).join(IMAGE_FILE))
    });
    known.unwrap_or_default()
}
