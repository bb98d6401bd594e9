//! Works out which alerts are firing. Each message says what needs an operator's attention, and
//! what to do about it.
//!
//! The alerts are computed afresh in each check. `alerting` runs the checks, and
//! `events` compares the result with the previous one.

use std::collections::BTreeMap;

use jiff::Timestamp;
use tidewater_api::agent::{CopyReport, CopyState};
use tidewater_api::{AlertKind, Revocation, Waiting};
use tidewater_cluster::fleet::{HEARING_SECONDS, LAG_SECONDS_MAX, LAG_SECONDS_RESOLVED};
use tidewater_cluster::{Cluster, clock, disputes, has_found_no_copy, may_be_on_missing_drive};
use tidewater_ownership::{
    CopyLocation, Difference, DiskId, DiskRecord, HostName, Mode, Move, Role,
};

use super::guest_alerts::{check_guests, check_machines};
use super::planned;
use super::silence::Silences;
use crate::checks::explain_wait;
use crate::facts::standbys::{
    awaits_confirmation, awaits_successor, is_caught_up, is_lag_reported, is_limping, is_seeding,
    measured_lag, standby_error, standby_report,
};
use crate::facts::units;
use crate::firing::Firing;
use crate::intents::stalls;
use crate::moves::{self, STUCK_SECONDS};
use crate::standbys::{self, mending};
use crate::views::{drive_alert, explain, held_back_alert, lag_seconds};
use crate::{capacity, disks};

/// No common name in a certificate is longer than this.
const NAME_CHARACTERS_MAX: usize = 64;

/// Keeps the message about a host that is down to a few lines.
const DISKS_NAMED_MAX: usize = 10;
/// If more disks than this wait for the same command, they share one alert. It is a judgement.
const WAITING_DISKS_LISTED_MAX: usize = 100;

/// Tells the operator how to get the disk back when its owner's copy cannot serve.
fn advice_for_lost_owner(cluster: &Cluster, record: &DiskRecord) -> String {
    let disk = &record.name;
    if let Some(standby) = record.in_sync().filter(|_| record.rebuilding.is_some()) {
        return format!(
            "It is being rebuilt from the standby on {}. To serve from there at once instead, run \
             `tidewater standby promote {disk}`",
            standby.host
        );
    }
    if has_found_no_copy(cluster, record) {
        return format!(
            "No host has reported any data of it. Its creation was cut short, or the registry has \
             forgotten what became of it. Unless a host that is down may have it, run `tidewater \
             disk delete {disk}`"
        );
    }
    let mut advice = format!(
        "Unless its data can be put back, {}",
        disks::recovery_advice(cluster, record)
    );
    if let Some(job) = copying_move(record) {
        advice += &format!(
            ". `tidewater move abort {}` ends its move, and keeps what that has copied",
            job.id
        );
    }
    advice
}

/// The disk's move, if that has a destination of its own.
fn copying_move(record: &DiskRecord) -> Option<&Move> {
    (record.moving.as_ref()).filter(|job| job.admitted && !record.is_promotion(job))
}

/// Alerts on each waiting disk. Many disks that one command would start share one alert.
fn check_waiting_disks(cluster: &Cluster, firing: &mut Firing) {
    let mut by_command = BTreeMap::<_, Vec<_>>::new();
    for record in cluster
        .catalog
        .records(cluster.fleet.roll_calls.open.keys())
    {
        if let Some(waiting) = cluster.waiting(record) {
            by_command
                .entry(&waiting.command)
                .or_default()
                .push((record, waiting));
        }
    }
    // While a large fleet's first reports still pour in, most of the hosts that are waited for are about to answer.
    let is_early = cluster.fleet.is_still_gathering(cluster.now);
    let mut fire = |disk, host, subject: &str, waiting: &Waiting| {
        let key = (AlertKind::DiskWaiting, disk, host);
        if is_early && !cluster.fleet.alerts.contains_key(&key) {
            return;
        }
        firing.commands.insert(key.clone(), waiting.command.clone());
        firing.messages.insert(key, explain_wait(subject, waiting));
    };
    for disks in by_command.into_values() {
        if disks.len() > WAITING_DISKS_LISTED_MAX {
            let (_, waiting) = disks
                .iter()
                .min_by_key(|(record, _)| record.id)
                .expect("it is not empty");
            let subject = format!("each of {} disks", disks.len());
            fire(None, waiting.hosts.first().cloned(), &subject, waiting);
            continue;
        }
        for (record, waiting) in disks {
            let (disk, host) = (record.name.clone(), record.owner.host.clone());
            fire(Some(disk), Some(host), record.name.as_str(), waiting);
        }
    }
}

/// Alerts on each disk that waits for an operator to say whether it has its name.
fn check_disputed_names(cluster: &Cluster, firing: &mut Firing) {
    for (name, records) in disputes(cluster) {
        for record in records {
            let (disk, host) = (&record.name, &record.owner.host);
            let command = format!("tidewater disk restore-name {disk}");
            let message = format!(
                "{disk} on {host} and another disk have both been called {name}, and the registry has \
                 forgotten which came later. Their guests go on, but that name opens neither. Look at \
                 both, and if this is the one that you mean, run `{command}`. Neither is deleted"
            );
            let key = (AlertKind::DiskWaiting, Some(disk.clone()), None);
            firing.commands.insert(key.clone(), command);
            firing.messages.insert(key, message);
        }
    }
}

/// Checks every alert except those of [`check_hosts`] and [`check_standbys`]. `own_expiry` is when this
/// controller's certificate expires.
pub fn firing(cluster: &Cluster, own_expiry: Option<Timestamp>) -> Firing {
    let mut firing = Firing {
        silences: Silences::find(cluster),
        ..Firing::default()
    };
    firing.about_certificate(None, "the leading controller", own_expiry);
    firing.about_registry(
        cluster
            .fleet
            .registry_troubles
            .as_deref()
            .unwrap_or_default(),
    );
    for (record, job) in cluster.streaming_moves() {
        if let Some(message) = moves::why_stuck(cluster, record, job) {
            firing.about_disk(AlertKind::MoveStuck, record, &job.to.host, message);
        }
    }
    check_blocked_disks(cluster, &mut firing);
    stalls::check(cluster, &mut firing);
    crate::health::check(cluster, &mut firing);
    check_kept_copies(cluster, &mut firing);
    check_written_off_disks(cluster, &mut firing);
    check_lost_standbys(cluster, &mut firing);
    check_differences(cluster, &mut firing);
    check_waiting_disks(cluster, &mut firing);
    check_disputed_names(cluster, &mut firing);
    crate::schedules::check(cluster, &mut firing);
    crate::rollout::check_rollouts(cluster, &mut firing);
    if let Some(message) = held_back_alert(cluster) {
        firing.about_host(AlertKind::FailoverHeldBack, None, message);
    }
    firing
}

/// Alerts on disks that have been blocked for long. The disks of one host share an alert, because one cause
/// can block thousands.
fn check_blocked_disks(cluster: &Cluster, firing: &mut Firing) {
    let mut by_host = BTreeMap::<_, BTreeMap<_, _>>::new();
    for (disk, (reason, since)) in &cluster.fleet.obstacles.blocked {
        if let Some(record) = cluster.catalog.disks.get(disk)
            && cluster.now - since >= STUCK_SECONDS
        {
            let disks = by_host.entry(&record.owner.host).or_default();
            disks.insert(&record.name, reason);
        }
    }
    for (host, disks) in by_host {
        let key = (AlertKind::MoveStuck, None, Some(host.clone()));
        if !cluster.fleet.alerts.contains_key(&key)
            && firing.silences.stand_in(cluster, key.0, &[host])
        {
            continue;
        }
        let (disk, reason) = disks.first_key_value().expect("it is not empty");
        let others = match disks.len() - 1 {
            0 => String::new(),
            count => format!(", like {count} more of that host's disks"),
        };
        let message = format!(
            "{disk} on {host} has been blocked for over a minute{others}: {reason}. \
             `tidewater evacuation list` shows what waits for it"
        );
        firing.about_host(AlertKind::MoveStuck, Some(host), message);
    }
}

/// Checks `hosts`, with their copies and their guests.
pub fn check_hosts(cluster: &Cluster, hosts: &[HostName], firing: &mut Firing) {
    let is_registered = |host: &&HostName| cluster.catalog.hosts.contains_key(*host);
    for host in hosts.iter().filter(is_registered) {
        let count = firing.messages.len();
        check_host(cluster, host, firing);
        check_guests(cluster, host, firing);
        check_machines(cluster, host, firing);
        super::snapshot_alerts::check_snapshots(cluster, host, firing);
        if firing.messages.len() > count {
            firing.raised_by.push(host.clone());
        }
    }
}

/// Checks the standbys of `disks`.
pub fn check_standbys(cluster: &Cluster, disks: &[DiskId], firing: &mut Firing) {
    // In a cluster of one rack there is no better place for a standby.
    let has_several_racks = cluster.catalog.has_several_racks();
    for record in cluster.catalog.records(disks) {
        if let Some(standby) = &record.standby {
            check_standby(cluster, record, &standby.location, firing);
            if has_several_racks {
                check_standby_rack(cluster, record, &standby.location, firing);
            }
        }
    }
}

fn check_standby_rack(
    cluster: &Cluster,
    record: &DiskRecord,
    standby: &CopyLocation,
    firing: &mut Firing,
) {
    let disk = &record.name;
    let owner = &record.owner.host;
    let host = &standby.host;
    let owners_rack = cluster.catalog.rack_of(owner);
    if let Some(rack) = cluster
        .catalog
        .rack_of(host)
        .filter(|rack| owners_rack == Some(rack))
    {
        let message = format!(
            "{disk} on {owner} and its standby on {host} are both in rack {rack}, so one \
             failure could take both. Move the disk to another rack, or {}",
            renewing_standby(record)
        );
        firing.about_disk(AlertKind::StandbySharesRack, record, host, message);
    }
}

/// The command that gives the disk a standby like the one that it had, which was in `mode` if that is known.
fn adding_standby(record: &DiskRecord, mode: Option<Mode>) -> String {
    let add = format!("tidewater standby add {}", record.name);
    match mode {
        Some(Mode::Sync) => format!("`{add} --sync`"),
        Some(Mode::Async) => format!("`{add}`"),
        None => format!("`{add} --sync`, without `--sync` if the disk need not fail over"),
    }
}

/// The advice to replace the disk's standby.
fn renewing_standby(record: &DiskRecord) -> String {
    let mode = record.standby.as_ref().map(|standby| standby.mode);
    format!(
        "remove the standby and run {}",
        adding_standby(record, mode)
    )
}

fn check_lost_standbys(cluster: &Cluster, firing: &mut Firing) {
    for (id, lost) in &cluster.catalog.lost_standbys {
        let Some(record) = cluster.catalog.disks.get(id) else {
            continue;
        };
        let disk = &record.name;
        let host = &lost.host;
        let message = format!(
            "{disk} has lost its standby on {host}. Run {}, or `tidewater standby remove {disk}` \
             if it needs none",
            adding_standby(record, lost.mode)
        );
        firing.about_disk(AlertKind::StandbyLost, record, host, message);
    }
    for (id, unprotected) in &cluster.fleet.unprotected {
        let lost = cluster.catalog.lost_standbys.get(id).map(|lost| &lost.host);
        if let Some(why) = &unprotected.obstacle
            && let Some(record) = cluster.catalog.disks.get(id)
            && mending::slow_standby(cluster, record).is_none()
            && let Some(host) = lost.or(record.standby.as_ref().map(|it| &it.location.host))
        {
            let disk = &record.name;
            let message =
                format!("{disk} needs a new standby in place of that on {host}, but {why}");
            firing.about_disk(AlertKind::StandbyLost, record, host, message);
        }
    }
}

/// Alerts on each copy that a verification found to differ, for as long as the disk relies on it.
fn check_differences(cluster: &Cluster, firing: &mut Firing) {
    for record in cluster.catalog.records(&cluster.catalog.index.differing) {
        let is_in_use = |found: &&Difference| record.role(found.replica.copy).is_some();
        for found in record.differences.iter().filter(is_in_use) {
            let (disk, owner, host) = (&record.name, &found.owner, &found.replica.host);
            let advice = if found.repaired_in.is_some() {
                format!(
                    "A repair was started. Run `tidewater disk verify {disk}` to confirm it. If the \
                     owner is lost, `tidewater disk recover {disk} --as NEW` makes a disk of a \
                     standby, which may still be damaged"
                )
            } else {
                format!(
                    "Either may be the wrong one, so check the storage of both hosts. If the \
                     owner's is right, run `tidewater disk verify {disk} --repair`. If a standby's \
                     is, make a disk of it with `tidewater disk recover {disk} --as NEW`"
                )
            };
            let message = format!("the copies of {disk} on {owner} and {host} differ. {advice}");
            firing.about_disk(AlertKind::CopyDiffers, record, host, message);
        }
    }
}

fn check_kept_copies(cluster: &Cluster, firing: &mut Firing) {
    for (record, retired, reason) in disks::kept_copies(cluster) {
        if !disks::has_kept_copy(cluster, &retired.location) {
            continue;
        }
        let disk = disks::kept_name(cluster, record);
        let host = &retired.location.host;
        let remains = disks::remains(cluster, record);
        let Some(surviving) = remains.iter().find(|it| *it.location == retired.location) else {
            continue;
        };
        let mut message = format!(
            "the copy of {disk} on {host} may hold flushed writes that no other copy has, \
             because {}. Make a new disk {}. It is kept until you run `tidewater disk discard-copy \
             {disk} --host {host} --kept`",
            explain(reason),
            disks::way(cluster, record, surviving)
        );
        let unopened = (cluster.copy_report(&retired.location)).filter(|it| it.cannot_open);
        if let Some(error) = unopened.and_then(|it| it.error.as_ref()) {
            message += &format!(". It cannot be opened: {error}");
        }
        (firing.messages).insert(
            (AlertKind::CopyKept, Some(disk), Some(host.clone())),
            message,
        );
    }
}

/// Alerts on each disk that was written off, until it is served again or deleted. No host reports such a disk's owner
/// as missing, unless the removed host has returned.
fn check_written_off_disks(cluster: &Cluster, firing: &mut Firing) {
    let ownerless = cluster.catalog.records(&cluster.catalog.index.ownerless);
    for record in ownerless.filter(|record| record.is_written_off() && !record.deleted) {
        let is_untold = !cluster.catalog.hosts.contains_key(&record.owner.host)
            && cluster.catalog.is_settled(record)
            && cluster.waiting(record).is_none();
        if is_untold || copying_move(record).is_some() {
            let advice = advice_for_lost_owner(cluster, record);
            let host = &record.owner.host;
            let message = format!("{} was written off with {host}. {advice}", record.name);
            firing.about_disk(AlertKind::CopyMissing, record, host, message);
        }
    }
}

/// Names the disks whose owner is on `host`, which is down, and says which can be promoted. The
/// result is sentences to append to a message, and is empty if the host owns no disk.
fn advice_for_owned_disks(cluster: &Cluster, host: &HostName) -> String {
    let (promotable, others): (Vec<_>, Vec<_>) = (cluster.catalog.on_host(host))
        .filter(|record| record.owner.host == *host && !record.deleted)
        .partition(|record| standbys::check_failover(cluster, record).is_ok());
    let (forgotten, others): (Vec<_>, Vec<_>) = (others.into_iter())
        .partition(|record| disks::forgotten_standby(cluster, record, None).is_some());
    let (protected, forgotten): (Vec<_>, Vec<_>) = (forgotten.into_iter())
        .partition(|record| units::vm_recovery_command(cluster, record).is_some());
    let groups = [
        (
            promotable,
            &*format!(
                "`tidewater failover --host {host}` or `tidewater standby promote DISK` brings \
                 these of its disks back"
            ),
        ),
        (
            protected,
            "These of its disks have a common point that the registry has forgotten, from which \
             `tidewater vm recover VM --as NEW` makes new disks",
        ),
        (
            forgotten,
            "These of its disks have a standby that the registry has forgotten, from which \
             `tidewater disk recover DISK --as NEW` makes a new disk",
        ),
        (
            others,
            &*format!(
                "`tidewater failover --host {host} --wait` says what is left of these of its disks, which have no \
                 standby that can be promoted"
            ),
        ),
    ];
    let mut advice = String::new();
    for (records, what) in groups.iter().filter(|(records, _)| !records.is_empty()) {
        let names = records.iter().take(DISKS_NAMED_MAX);
        let names: Vec<_> = names.map(|record| record.name.as_str()).collect();
        advice += &format!(". {what}: {}", names.join(", "));
        if let more @ 1.. = records.len() - names.len() {
            advice += &format!(" and {more} more (`tidewater disk list --host {host}`)");
        }
    }
    advice
}

fn check_host(cluster: &Cluster, host: &HostName, firing: &mut Firing) {
    // The cordon of a failed patch is nobody's wish that the host be off.
    let has_failed =
        || (cluster.catalog.hosts.get(host)).is_some_and(|it| it.is_cordoned_for_patch);
    let is_expected = || {
        cluster.is_off_on_purpose(host)
            && (!has_failed() || cluster.catalog.rollouts.explain_silence(host))
    };
    if cluster.is_known_down(host)
        && !is_expected()
        && !(firing.silences).stand_in(cluster, AlertKind::HostDown, &[host])
    {
        let mut message = format!(
            "{host} has stopped reporting. Check its agent and its network{}",
            advice_for_owned_disks(cluster, host)
        );
        if cluster.catalog.live_copies_on(host).next().is_none()
            && !cluster.may_have_died_with_guests(host)
        {
            message +=
                &format!(". If it is to stay off, `tidewater host cordon {host}` ends this alert");
        }
        firing.about_host(AlertKind::HostDown, Some(host), message);
    }
    for (kind, message) in capacity::alerts(cluster, host) {
        firing.about_host(kind, Some(host), message);
    }
    if let Some(message) = drive_alert(cluster, host) {
        firing.about_host(AlertKind::DriveUnavailable, Some(host), message);
    }
    let Some(status) = cluster.host_status(host) else {
        return;
    };
    let expires_at = status.certificate_expires_at.map(clock::from_unix_seconds);
    firing.about_certificate(Some(host), host.as_str(), expires_at);
    if let Some(lost) = &status.lost_revocation {
        check_revocation(cluster, host, lost, firing);
    }
    for copy in status
        .troubled
        .iter()
        .filter_map(|copy| status.copies.get(copy))
    {
        check_copy(cluster, host, copy, firing);
    }
}

/// Adds the one alert for lost revocations, if the registry lacks the one that `host` enforces.
fn check_revocation(cluster: &Cluster, host: &HostName, lost: &Revocation, firing: &mut Firing) {
    let mut stored = cluster.catalog.revocations.values();
    if firing
        .messages
        .contains_key(&(AlertKind::RevocationLost, None, None))
        || stored.any(|stored| stored.includes(lost))
    {
        return;
    }
    // A host chooses this name, so it is cut short and quoted.
    let name = String::from_iter(lost.name.chars().take(NAME_CHARACTERS_MAX));
    let message = format!(
        "the registry has lost a revocation of {} {name:?}, which {host} still enforces but cannot prove. The \
         controllers accept that certificate until you revoke it again. That host's \
         revocations.json has the details",
        lost.role
    );
    firing.about_host(AlertKind::RevocationLost, None, message);
}

fn check_copy(cluster: &Cluster, host: &HostName, copy: &CopyReport, firing: &mut Firing) {
    let Some(record) = cluster.catalog.disks.get(&copy.disk) else {
        return;
    };
    let disk = &record.name;
    if let Some((path, why)) = copy
        .imported_path
        .as_ref()
        .zip(copy.in_place_problem.as_ref())
    {
        let message = format!(
            "the copy of {disk} on {host} is still in {}, and has no image of its own: {why}. Leave that file \
             alone. An agent of this release serves the copy only once it has one, so do not upgrade an older agent \
             until then",
            path.display()
        );
        firing.about_disk(AlertKind::ImageInPlace, record, host, message);
    }
    let advice = match record.role(copy.copy) {
        Some(Role::Owner) => advice_for_lost_owner(cluster, record),
        Some(Role::Standby) => {
            format!("If it does not catch up, {}", renewing_standby(record))
        }
        Some(Role::Incoming) => {
            "If it does not catch up, abort the move and start it again".to_owned()
        }
        _ => return,
    };
    let state = match record.owner.copy == copy.copy && cluster.is_owner_placeholder(record) {
        true => CopyState::Quarantined,
        false => copy.state,
    };
    let (kind, what) = match (state, &copy.error) {
        (CopyState::Quarantined, _) => (
            AlertKind::CopyQuarantined,
            "came back older than it was".to_owned(),
        ),
        _ if record.owner.copy == copy.copy && cluster.is_owner_unfinished(record) => (
            AlertKind::CopyQuarantined,
            "came back as it was before it had received the whole disk".to_owned(),
        ),
        (CopyState::Missing, Some(error)) if copy.cannot_open => {
            let mut message = format!(
                "the copy of {disk} on {host} cannot be opened: {error}. Its agent tries \
                 again every few seconds, so "
            );
            let location = CopyLocation {
                host: host.clone(),
                copy: copy.copy,
            };
            if !may_be_on_missing_drive(cluster, &location)
                && capacity::is_short_of_space(cluster, &location)
            {
                message += &format!("first free some space on {host}");
            } else {
                message += &format!("first try to remove the cause. {advice}");
            }
            return firing.about_disk(AlertKind::CopyError, record, host, message);
        }
        (CopyState::Missing, _) => (AlertKind::CopyMissing, "is missing".to_owned()),
        // A stale owner that reports no error has just handed over, and the catalog is a moment
        // behind.
        (CopyState::Stale, Some(_)) if record.owner.copy == copy.copy => {
            // The copy that took over may yet answer the roll call.
            if !cluster.catalog.is_settled(record) {
                return;
            }
            let what = "is stale, and no host has reported the copy that took over from it";
            (AlertKind::CopyStale, what.to_owned())
        }
        (_, Some(error)) if record.role(copy.copy) != Some(Role::Standby) => {
            let message = format!("the copy of {disk} on {host} has failed: {error}");
            return firing.about_disk(AlertKind::CopyError, record, host, message);
        }
        _ if record.owner.copy == copy.copy
            && let Some(loss) = copy.describe_unreadable() =>
        {
            let message = format!(
                "{disk} has lost {loss}, which an earlier drive could not read. They are errors until its \
                 guest writes them again. A backup may have them, or another copy that `tidewater disk show {disk}` lists"
            );
            return firing.about_disk(AlertKind::CopyError, record, host, message);
        }
        _ => return,
    };
    let message = format!("the copy of {disk} on {host} {what}. {advice}");
    firing.about_disk(kind, record, host, message);
}

fn check_standby(
    cluster: &Cluster,
    record: &DiskRecord,
    standby: &CopyLocation,
    firing: &mut Firing,
) {
    let is_own = cluster
        .copy_report(standby)
        .is_some_and(|copy| copy.error.is_some());
    // Nearly every standby is well, and needs none of the many look-ups below.
    let measured = measured_lag(cluster, record, standby);
    let has_error = is_own || is_limping(cluster, record, standby);
    let is_well = |limit| !has_error && measured.is_some_and(|lag| lag <= limit);
    if is_well(LAG_SECONDS_RESOLVED) {
        return;
    }
    let disk = &record.name;
    let owner = &record.owner.host;
    let host = &standby.host;
    let key = (
        AlertKind::StandbyLag,
        Some(disk.clone()),
        Some(host.clone()),
    );
    let is_firing = cluster.fleet.alerts.contains_key(&key);
    let limit = match is_firing && !is_caught_up(cluster, record, standby) {
        true => LAG_SECONDS_RESOLVED,
        false => LAG_SECONDS_MAX,
    };
    if is_well(limit) {
        return;
    }
    let lacks_common_point = units::lacks_common_point(cluster, record, standby);
    // A standby with a measured lag has a point, which grows old while a new disk of its VM is seeded.
    let awaits_siblings =
        lacks_common_point && measured.is_none() && units::is_unit_seeding(cluster, record);
    let is_seeded = !is_seeding(cluster, record, standby) && !awaits_siblings;
    let has_lost_point = crate::facts::standbys::has_lost_point(cluster, record, standby);
    // A copy on a missing drive raises `copy_error`, and has its point again once that is back.
    if has_lost_point && !may_be_on_missing_drive(cluster, standby) {
        let message = format!(
            "the standby of {disk} on {host} has lost its point, and protects nothing until it \
             is seeded again. Find out what happened to that host's storage"
        );
        firing.about_disk(AlertKind::StandbyReseeding, record, host, message);
    }
    // A first seeding is expected to take long, so it raises no alert while both hosts are up.
    let counts =
        is_seeded || has_lost_point || cluster.is_known_down(owner) || cluster.is_known_down(host);
    // An alert that is firing ends only when a lower lag is measured, and not because this leader
    // has yet to receive new reports. Nor does one begin for that reason.
    let could_tell = is_firing
        || (cluster.seconds_listening() >= HEARING_SECONDS
            && !cluster.fleet.is_still_gathering(cluster.now)
            && !awaits_confirmation(cluster, record, standby))
        || is_lag_reported(cluster, record);
    let lag_seconds = lag_seconds(cluster, record, standby);
    let is_late = counts && could_tell && lag_seconds > limit;
    // The lag of a disk that nobody has written to is only the time for which its stream has been silent.
    let is_known = || {
        let report = standby_report(cluster, record, standby);
        let owned = cluster.copy_report(&record.owner);
        report.is_some_and(|it| {
            it.lag_seconds.is_some_and(|lag| lag > limit)
                && (it.bytes_remaining > 0 || owned.is_none_or(|own| own.furthest > it.durable))
        })
    };
    let is_shared = is_late
        && !(is_firing || is_known() || planned::is_planned(cluster, &key))
        && (firing.silences).stand_in(cluster, AlertKind::StandbyLag, &[owner, host]);
    if is_late && !is_shared {
        let also = match record.needs_common_point() {
            true => ", and that the VM's disks are on one host and its standbys on another",
            false => "",
        };
        let how_far = match measured {
            _ if lacks_common_point => "has no point in common with its VM's other standbys".into(),
            Some(seconds) => format!("may be {seconds:.1} s behind {owner}"),
            None if is_seeded => format!("is behind {owner} by an unknown time"),
            None => format!("has no point of the disk on {owner}"),
        };
        let advice = match planned::is_planned(cluster, &key) {
            true => {
                format!("That is planned, because a rollout keeps it through the patch of {host}")
            }
            false => format!("Check both hosts and the link between them{also}"),
        };
        let message = format!("the standby of {disk} on {host} {how_far}. {advice}");
        firing.about_disk(AlertKind::StandbyLag, record, host, message);
    }
    // A connection that breaks for a moment deserves no alert, but an error of the standby itself
    // does.
    let is_lasting = has_error || is_late || !(is_seeded || awaits_successor(cluster, record));
    let key = (AlertKind::StandbyError, key.1, key.2);
    let is_explained = is_shared || (is_late && firing.silences.includes(cluster, host));
    let is_expected = (planned::is_standby_away(cluster, record) || (is_explained && !has_error))
        && !cluster.fleet.alerts.contains_key(&key);
    if let Some(error) = standby_error(cluster, record, standby)
        && is_lasting
        && !is_expected
    {
        let message = format!("the standby of {disk} on {host} cannot advance: {error}");
        firing.about_disk(AlertKind::StandbyError, record, host, message);
    }
}
