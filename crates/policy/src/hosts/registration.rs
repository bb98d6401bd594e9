//! Decides which agent has a host's name, and what the registry stores of it.

use tidewater_api::agent::{Registration, Report};
use tidewater_api::drives::DriveList;
use tidewater_cluster::store::{HostEntry, RegistryUpdate, Waiver};
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_ownership::HostName;
use tidewater_transport::Identity;

use super::revoke_predecessor;
use crate::facts::proofs;
use crate::{reminders, roll_call};

/// Bounds the text that a host can have stored in the registry.
const REGISTRATION_BYTES_MAX: usize = 4096;
/// Bounds its list of drives likewise. A longer list would not fit in a drive's label either.
const DRIVE_LIST_BYTES_MAX: usize = 8192;
/// Bounds the network cards that are stored for it. A server has a handful.
const CARDS_MAX: usize = 64;

/// Decides the update that registers `host`, or changes its registration. A different agent may
/// take the name only once the previous one is known to be down.
pub fn register(
    cluster: &Cluster,
    host: &HostName,
    report: &Report,
    certificate: Option<&Identity>,
) -> ApiResult<RegistryUpdate> {
    if let Some(forgotten) = reminders::recall(cluster, host, report) {
        return Ok(forgotten);
    }
    let new = &report.registration;
    let texts = [&new.rack, &new.peer_address, &new.nbd_address];
    let bytes =
        texts.iter().map(|text| text.len()).sum::<usize>() + new.data_directory.as_os_str().len();
    if bytes > REGISTRATION_BYTES_MAX || texts.iter().any(|text| text.is_empty()) {
        return Err(ApiError::invalid(
            "a host's rack or address is empty, or far too long",
        ));
    }
    let known = cluster.catalog.hosts.get(host);
    let proven = reminders::proven_standing(cluster.catalog, host, report).map(|it| it.tenure);
    let registered = known.map(|entry| entry.tenure.unwrap_or(0));
    // The registry has forgotten that this agent has replaced the one that it knows.
    let is_successor = proven > registered;
    if let Some(old) = known.filter(|it| !is_successor && !is_same_agent(cluster, host, it, report))
    {
        expect_succession(cluster, host, old, report, proven.is_some())?;
    }
    let mut drives = new.drives.clone();
    if let Some(known) = known {
        drives.merge(&known.drives);
    }
    if drive_list_bytes(&drives).max(drive_list_bytes(&new.drives)) > DRIVE_LIST_BYTES_MAX {
        return Err(ApiError::invalid("a host's list of drives is far too long"));
    }
    let directory = report.agent.as_ref().map(|agent| agent.directory);
    // Whoever joins after a removal outranks the machine that was removed, but not one that a restore has forgotten.
    let earned = proven.max(cluster.catalog.removed_tenure(host).map(|it| it + 1));
    let tenure = match known {
        _ if is_successor && !was_just_removed(cluster, host) => earned,
        Some(known)
            if known.directory == directory
                || (known.directory.is_none() && is_same_place(&known.registration, new)) =>
        {
            known.tenure
        }
        _ => Some(next_tenure(cluster, host, registered.max(earned))),
    };
    let entry = HostEntry {
        tenure: directory.and(tenure),
        drives,
        registration: new.clone(),
        directory,
        machine: report.agent.as_ref().and_then(|agent| agent.machine),
        cards: (directory.and(report.agent.as_ref()).into_iter())
            .flat_map(|agent| agent.cards.iter().copied().take(CARDS_MAX))
            .collect(),
        boot: directory.and(known_boot(report)),
        lock: HostEntry::lock_of(report),
        has_owned: known.is_some_and(|it| it.has_owned && it.directory == directory),
        former_directories: known.map_or_else(Vec::new, |it| it.directories_before(directory)),
        protocol_version: report.protocol_version,
        cordoned: known.is_some_and(|entry| entry.cordoned),
        is_cordoned_for_patch: known.is_some_and(|entry| entry.is_cordoned_for_patch),
        is_patch_over: known.is_some_and(|entry| entry.is_patch_over),
        before_patch: known.and_then(|entry| entry.before_patch.clone()),
        cordoned_drives: known
            .map(|it| it.cordoned_drives.clone())
            .unwrap_or_default(),
        labels: known.map(|it| it.labels.clone()).unwrap_or_default(),
        called_safe: known.and_then(|it| it.called_safe),
        has_guests: known.is_some_and(|entry| entry.has_guests),
        has_nova: known.is_some_and(|entry| entry.has_nova),
        has_libvirt: known.is_some_and(|entry| entry.has_libvirt),
        needs_proofs: known.is_some_and(|entry| entry.needs_proofs)
            || proofs::comes_to_need_proofs(cluster, host, report),
    };
    let edit = cluster
        .new_update()
        .replace(host, known, &entry)
        .delete::<Waiver>(host)
        .note(format!(
            "{host} joins with version {} as {new:?}",
            report.protocol_version
        ));
    let replaced = (known.map(|it| &it.value))
        .filter(|it| it.directory.is_some() && it.directory != directory);
    let edit = revoke_predecessor(cluster, edit, host, replaced, report, certificate);
    Ok(roll_call::store_arrivals(
        cluster.catalog,
        edit,
        host,
        report,
    ))
}

fn known_boot(report: &Report) -> Option<u64> {
    Some(report.agent.as_ref()?.boot).filter(|boot| *boot != 0)
}

/// Whether `host` was removed in this generation. Nobody can then have had its name since.
fn was_just_removed(cluster: &Cluster, host: &HostName) -> bool {
    let catalog = cluster.catalog;
    let began = catalog.generation.as_ref().map(|it| it.version);
    catalog.is_removed(host) && catalog.waivers.get(host).map(|it| it.version) > began
}

/// Returns the tenure for a directory that is given the name of `host` now. The clock helps to find one above
/// those that a rollback or a removal has lost.
fn next_tenure(cluster: &Cluster, host: &HostName, last: Option<u64>) -> u64 {
    let now = jiff::Timestamp::now().as_millisecond().unsigned_abs();
    let arrived = cluster.catalog.arrivals.get(host).map(|arrival| arrival.0);
    now.max(last.max(arrived).map_or(0, |earlier| earlier + 1))
}

/// Refuses `report`, unless its agent may take the name of `host` from the agent that `entry` has, which has
/// another data directory, address or machine. `has_had_name` says whether it has proved a tenure.
fn expect_succession(
    cluster: &Cluster,
    host: &HostName,
    entry: &HostEntry,
    report: &Report,
    has_had_name: bool,
) -> ApiResult<()> {
    let (old, new) = (&entry.registration, &report.registration);
    let at = &old.peer_address;
    // An agent that has just started at the registered address may have followed the other on one machine,
    // unless the other has been running since this one was first refused.
    let is_outlived = cluster.fleet.refused.get(host).is_some_and(|refused| {
        refused.incarnation == report.incarnation && cluster.has_reported_since(host, refused.since)
    });
    let is_rival =
        cluster.is_up(host) && (*at != new.peer_address || report.echo.is_some() || is_outlived);
    let agent = report.agent.as_ref();
    let directory = agent.map(|agent| agent.directory);
    let is_same_directory = (entry.directory.zip(directory)).map(|(one, other)| one == other);
    // A machine that has been replaced must not get the name back whenever its successor is silent. But a
    // directory may return to the registered machine, as it does when its drive is mounted again.
    let is_former = is_same_directory == Some(false)
        && (has_had_name || directory.is_some_and(|it| entry.former_directories.contains(&it)));
    // A machine that replaces another often gets its address too, so only its id tells the two apart.
    let machine = agent.and_then(|agent| agent.machine);
    let is_other_machine = (entry.machine.zip(machine)).is_some_and(|(one, other)| one != other);
    // Clones share that id too. So once the successor has data or guests to lose, only a boot's id is proof enough.
    let is_in_use = entry.has_owned || entry.has_guests;
    let is_same_boot = entry.boot.is_some() && entry.boot == known_boot(report);
    let is_registered_machine =
        is_same_place(old, new) && !is_other_machine && (is_same_boot || !is_in_use);
    let was_accepted = is_former || (report.agent.is_some() && report.echo.is_some());
    // The original of a clone may be cut off and still serve. Only the hardware tells a clone from a reboot.
    let is_same_hardware =
        agent.is_some_and(|agent| !agent.cards.is_empty() && agent.machine == entry.machine);
    if is_same_directory == Some(true) && !is_same_hardware {
        Err(ApiError::superseded(format!(
            "{host} is registered with this data directory at {at}, and this may be a copy of it on \
             another machine. If the original is off for good, delete the file `id` in this one's --data"
        )))
    } else if (is_former && !is_registered_machine) || (is_rival && was_accepted) {
        Err(ApiError::superseded(format!(
            "the name {host} has been given to the agent at {at}. To give it back to this one, stop \
             the other, and delete the file `id` in this one's --data"
        )))
    } else if is_rival {
        Err(ApiError::conflict(format!(
            "another agent is running as {host}, at {at}. Give this one another --name, or stop the \
             other and wait 5 seconds"
        )))
    } else if !cluster.is_known_down(host) {
        Err(ApiError::unavailable(format!(
            "the agent at {at} may still be {host}"
        )))
    } else {
        Ok(())
    }
}

/// About how much room the list takes.
fn drive_list_bytes(list: &DriveList) -> usize {
    let paths = list.in_use.values().map(|path| path.as_os_str().len());
    paths.sum::<usize>() + (list.in_use.len() + list.retired.len()) * size_of::<u64>()
}

/// Whether `report` is from the agent that `entry` has registered, or from one that has provably taken its
/// place. An address alone proves nothing, because a machine that replaces another often gets its name.
fn is_same_agent(cluster: &Cluster, host: &HostName, entry: &HostEntry, report: &Report) -> bool {
    let (old, new) = (&entry.registration, &report.registration);
    // A successor is registered before its first report is taken, so the last to be heard may have been replaced.
    let last_heard = (cluster
        .host_status(host)
        .and_then(|status| status.agent.as_ref()))
    .filter(|last| !entry.former_directories.contains(&last.directory));
    match entry.directory.zip(report.agent.as_ref()) {
        // In one boot of a machine, no two agents listen at one address. So the data directory has been
        // emptied, or the entry has been rolled back.
        Some((registered, agent)) if registered != agent.directory => {
            last_heard.is_some_and(|last| {
                last == agent
                    || (agent.boot != 0
                        && last.boot == agent.boot
                        && old.peer_address == new.peer_address)
            })
        }
        Some((_, agent)) => {
            // Whoever holds the lock that the last agent held has outlived that agent, at whatever address.
            let has_its_lock = last_heard.is_some_and(|last| {
                last.directory == agent.directory && last.lock.is_some() && last.lock == agent.lock
            }) || (entry.lock.is_some() && entry.lock == agent.lock);
            // A clone has all of a host's files and may have its address. If the host's memory was cloned too,
            // it even seems to have that lock. But it lacks the network cards. One card is enough, because
            // others may be added, fail or be replaced.
            let has_its_card = entry.cards.is_empty() || !entry.cards.is_disjoint(&agent.cards);
            has_its_card && (has_its_lock || is_same_place(old, new))
        }
        None => is_same_place(old, new),
    }
}

/// Whether two registrations have one address or, on one machine, one data directory.
fn is_same_place(old: &Registration, new: &Registration) -> bool {
    let machine = |registration: &'_ Registration| {
        registration
            .peer_address
            .rsplit_once(':')
            .map(|(name, _)| name.to_owned())
    };
    old.peer_address == new.peer_address
        || (old.data_directory == new.data_directory && machine(old) == machine(new))
}
