//! Where the copies go when an intent empties one drive.
//!
//! A copy is *relocated* to another drive of its host if it fits there. Its agent does that alone, and the disk's
//! record does not change. Any other copy leaves the host as in an evacuation. It takes the rest of its VM's
//! owners along, or of its unit's standbys, so that those stay together.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tidewater_api::agent::CopyReport;
use tidewater_api::drives::DriveOrders;
use tidewater_cluster::store::{Avoid, Group, Intent};
use tidewater_cluster::{Cluster, may_be_on_missing_drive};
use tidewater_ownership::{CopyLocation, DiskRecord, DriveId, HostName, Role};
use tidewater_planner::{Holding, Ledger, Need};
use tidewater_space::copy_bytes;

use super::accounts::{ledger_without_relocations, live_copy_on};

/// A live copy on a drive that is being emptied.
#[derive(Debug)]
pub(crate) struct Departure<'a> {
    pub record: &'a DiskRecord,
    pub role: Role,
    copy: &'a CopyReport,
    way: Way,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Way {
    /// To this drive of the same host. Once that has begun, it has this much there.
    Relocation(DriveId, Option<u64>),
    OtherHost,
    /// A move must end first.
    Undecided,
}

impl Departure<'_> {
    /// How much has yet to be copied.
    pub(crate) fn bytes_remaining(&self) -> u64 {
        let done_bytes = match self.way {
            Way::Relocation(_, Some(bytes)) => bytes,
            _ => 0,
        };
        self.copy.space_bytes().saturating_sub(done_bytes)
    }

    /// What keeps its agent from relocating the copy, if anything is known to.
    pub(crate) fn obstacle(&self, cluster: &Cluster, host: &HostName) -> Option<String> {
        if !cluster.is_up(host) {
            Some(format!("{host} is down"))
        } else if let Some(job) = self
            .record
            .moving
            .as_ref()
            .filter(|_| self.way == Way::Undecided)
        {
            Some(format!("it waits for move {} to {}", job.id, job.to.host))
        } else if self.copy.is_in_doubt
            || (self.role == Role::Owner && !cluster.is_serving(self.record))
        {
            Some(format!(
                "its copy on {host} is not known to be current. `tidewater alerts` says why"
            ))
        } else {
            (self.copy.holds_instant == Some(true))
                .then(|| "it waits for a backup or a clone that reads it".to_owned())
        }
    }

    /// Whether this copy and that of `other`, in this `role` on the same host, must be on one host.
    fn goes_with(&self, other: &DiskRecord, role: Role) -> bool {
        let is_bound = match role {
            Role::Owner => other.vm.is_some() && other.vm == self.record.vm,
            _ => other.protected_with.contains(&self.record.id),
        };
        role == self.role && (other.id == self.record.id || is_bound)
    }
}

fn drive_of(intent: &Intent) -> Option<DriveId> {
    intent.avoid().filter(|_| intent.is_active())?.drive
}

/// The intent that is emptying that drive of `host`.
pub fn emptying<'a>(cluster: &Cluster<'a>, host: &HostName, drive: DriveId) -> Option<&'a Intent> {
    let mut intents = cluster.catalog.intents.avoiding(host);
    Some(&intents.find(|it| drive_of(it) == Some(drive))?.value)
}

/// The way of each live copy on the drives of `host` that are being emptied, or that `also` would empty.
fn departures<'a>(
    cluster: &'a Cluster,
    host: &HostName,
    also: Option<&Avoid>,
) -> Vec<Departure<'a>> {
    let intents = cluster.catalog.intents.avoiding(host);
    let avoids = intents
        .filter(|it| it.is_active())
        .filter_map(|it| it.avoid())
        .chain(also);
    let drives = BTreeMap::from_iter(avoids.filter_map(|it| Some((it.drive?, it))));
    if drives.is_empty() {
        return Vec::new();
    }
    let mut ledger = ledger_without_relocations(cluster, host);
    let (mut decided, mut open) = (Vec::new(), Vec::new());
    for record in cluster.catalog.on_host(host) {
        let live = live_copy_on(record, host)
            .and_then(|(at, role)| Some((cluster.copy_report(at)?, role)));
        let Some((copy, role)) =
            live.filter(|(it, _)| it.drive.is_some_and(|id| drives.contains_key(&id)))
        else {
            continue;
        };
        let way = settled_way(cluster, host, record, role, copy)
            .filter(|way| !matches!(way, Way::Relocation(to, _) if drives.contains_key(to)));
        // A drive that has failed cannot commit a relocation, and an operator may have named other hosts.
        let must_leave = !ledger.drives.contains_key(&copy.drive)
            || copy.drive.is_some_and(|id| !drives[&id].to.is_empty());
        let way = way.or(must_leave.then_some(Way::OtherHost));
        let list = if way.is_some() {
            &mut decided
        } else {
            &mut open
        };
        list.push(Departure {
            record,
            role,
            copy,
            way: way.unwrap_or(Way::OtherHost),
        });
    }
    decided
        .iter()
        .for_each(|departure| promise(&mut ledger, departure));
    let mut rooms = Vec::from_iter(
        ledger
            .accounts()
            .into_iter()
            .filter_map(|(drive, account)| {
                Some((
                    drive.filter(|id| !drives.contains_key(id))?,
                    account.room_bytes(ledger.fill_max),
                ))
            }),
    );
    // Each copy takes the fullest drive that it fits on, the largest copy first.
    open.sort_by_key(|departure| Reverse(departure.copy.space_bytes()));
    for mut departure in open {
        let bytes = copy_bytes(departure.copy.space_bytes());
        let can_hold = |drive| {
            (ledger.file_bytes_max.get(&Some(drive)))
                .is_none_or(|it| *it >= departure.record.size_bytes)
        };
        let fitting = rooms
            .iter_mut()
            .filter(|(drive, room)| *room >= bytes && can_hold(*drive));
        if let Some((drive, room)) = fitting.min_by_key(|(_, room)| *room)
            && !is_taken_along(&decided, departure.record, departure.role)
        {
            *room -= bytes;
            departure.way = Way::Relocation(*drive, None);
        }
        decided.push(departure);
    }
    for index in 0..decided.len() {
        if is_taken_along(&decided, decided[index].record, decided[index].role) {
            decided[index].way = Way::OtherHost;
        }
    }
    decided
}

fn is_taken_along(departures: &[Departure], record: &DiskRecord, role: Role) -> bool {
    (departures.iter()).any(|it| it.way == Way::OtherHost && it.goes_with(record, role))
}

/// The copy's way, if that does not depend on the room that is left. What has begun goes on.
fn settled_way(
    cluster: &Cluster,
    host: &HostName,
    record: &DiskRecord,
    role: Role,
    copy: &CopyReport,
) -> Option<Way> {
    let mut spaces = cluster.host_status(host)?.space.iter();
    let begun = spaces.find_map(|it| Some((it.drive?, it.arriving.get(&copy.copy)?)));
    let is_replaced = (record.standby.as_ref())
        .is_some_and(|it| it.location.copy == copy.copy && record.active_replacement().is_some());
    if is_replaced || (role == Role::Owner && is_leaving(cluster, record)) {
        return Some(Way::OtherHost);
    } else if role == Role::Incoming || record.foreground_move().is_some() {
        return Some(Way::Undecided);
    }
    match begun {
        Some((drive, Ok(bytes))) => Some(Way::Relocation(drive, Some(*bytes))),
        Some((_, Err(_))) => Some(Way::OtherHost),
        None => copy.imported_path.is_some().then_some(Way::OtherHost),
    }
}

/// Whether the disk has a move of an intent that empties a drive.
fn is_leaving(cluster: &Cluster, record: &DiskRecord) -> bool {
    let intent = (record.moving.as_ref())
        .and_then(|job| cluster.catalog.intents.get(job.evacuation.as_ref()?));
    intent.is_some_and(|it| drive_of(it).is_some())
}

fn promise(ledger: &mut Ledger, departure: &Departure) {
    if let Way::Relocation(drive, done_bytes) = departure.way {
        let (record, data_bytes) = (departure.record, departure.copy.space_bytes());
        ledger.release(record.id);
        let holding = Holding {
            drive: Some(drive),
            bytes: done_bytes.unwrap_or(0),
            is_fixed: true,
        };
        ledger.holdings.insert(record.id, holding);
        ledger.promise(
            record.id,
            Need {
                data_bytes,
                size_bytes: record.size_bytes,
                is_active: done_bytes.is_some(),
            },
        );
    }
}

/// Promises each relocation on `host` its space.
pub(super) fn enter_relocations(cluster: &Cluster, host: &HostName, ledger: &mut Ledger) {
    if ledger.drives.len() > 1 {
        (departures(cluster, host, None).iter()).for_each(|departure| promise(ledger, departure));
    }
}

/// What the agent of `host` is to do about its drives. A paused intent begins no relocation.
pub(crate) fn drive_orders(cluster: &Cluster, host: &HostName) -> DriveOrders {
    let relocations = departures(cluster, host, None)
        .into_iter()
        .filter_map(|departure| {
            let Way::Relocation(to, done_bytes) = departure.way else {
                return None;
            };
            let intent = emptying(cluster, host, departure.copy.drive?)?;
            (done_bytes.is_some() || !intent.is_paused()).then_some((departure.copy.copy, to))
        });
    let entry = cluster.catalog.hosts.get(host);
    DriveOrders {
        cordoned: entry
            .map(|it| it.cordoned_drives.clone())
            .unwrap_or_default(),
        relocations: relocations.collect(),
    }
}

/// Whether emptying the drive of `avoid` takes the copy of `record` at `location` off that drive's host.
pub(crate) fn must_leave_host(
    cluster: &Cluster,
    avoid: &Avoid,
    record: &DiskRecord,
    location: &CopyLocation,
) -> bool {
    let (host, role) = (&location.host, record.role(location.copy));
    let is_on_drive = |member: &DiskRecord| {
        live_copy_on(member, host).and_then(|(at, _)| cluster.copy_report(at)?.drive) == avoid.drive
    };
    // A disk that was taken along goes on after the one that had to leave has arrived.
    let has_set_out = role == Some(Role::Owner) && is_leaving(cluster, record);
    has_set_out
        || (Group::of(record)
            .records(cluster.catalog)
            .any(|it| is_on_drive(it))
            && role.is_some_and(|role| {
                is_taken_along(&departures(cluster, host, Some(avoid)), record, role)
            }))
}

/// Whether that takes the disks of `group` off `host`, so that their machine must follow.
pub(crate) fn machine_must_leave(
    cluster: &Cluster,
    host: &HostName,
    avoid: &Avoid,
    group: &Group,
) -> bool {
    (group.records(cluster.catalog))
        .any(|it| it.owner.host == *host && must_leave_host(cluster, avoid, it, &it.owner))
}

/// The copies that `avoid` has yet to get off its drive, and that are not known to leave their host.
pub(crate) fn local_departures<'a>(
    cluster: &'a Cluster,
    avoid: &'a Avoid,
) -> impl Iterator<Item = (&'a HostName, Departure<'a>)> {
    let hosts = avoid.hosts.iter().filter(|_| avoid.drive.is_some());
    hosts.flat_map(move |host| {
        let all = departures(cluster, host, Some(avoid)).into_iter();
        all.filter(|it| it.way != Way::OtherHost && it.copy.drive == avoid.drive)
            .map(move |it| (host, it))
    })
}

/// Whether a copy is on its way to that drive of `host`, by the orders or by its agent's last report.
pub fn awaits_relocation(cluster: &Cluster, host: &HostName, drive: DriveId) -> bool {
    let mut spaces = cluster
        .host_status(host)
        .into_iter()
        .flat_map(|it| &it.space);
    spaces.any(|it| it.drive == Some(drive) && it.arriving.values().any(Result::is_ok))
        || (drive_orders(cluster, host).relocations.values()).any(|to| *to == drive)
}

/// Whether that drive of `host` is known to have no live copy. One that is not open may be on any drive.
pub(crate) fn is_drive_empty(cluster: &Cluster, host: &HostName, drive: DriveId) -> bool {
    let entry = cluster.catalog.hosts.get(host);
    let is_elsewhere = |(at, _)| {
        cluster.copy_report(at).is_some_and(|it| match it.drive {
            Some(own) => own != drive,
            None => {
                !it.is_unreadable && cluster.is_missing(at) && !may_be_on_missing_drive(cluster, at)
            }
        })
    };
    entry.is_none_or(|it| !it.drives.in_use.contains_key(&drive))
        || (cluster.catalog.live_copies_on(host).all(is_elsewhere)
            && !awaits_relocation(cluster, host, drive))
}
