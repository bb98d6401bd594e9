//! Notes where an evacuation finds disks and machines, and says where a return or a put sends them.

use tidewater_cluster::Cluster;
use tidewater_cluster::store::{Hold, Home, HomesEntry, Intent, RegistryUpdate, Wish};
use tidewater_ownership::{DiskRecord, HostName};

use super::demand::groups;
use super::storing::expect;
use crate::hosts;

/// The hosts that `intent` cordons, and whose homes it notes. The cordons outlast it, because an operator is about
/// to power those hosts off. A producer keeps its intent for as long as it needs the hosts.
fn hosts_to_take(intent: &Intent) -> impl Iterator<Item = &HostName> {
    let is_due = intent.is_operators() && intent.is_active() && !intent.is_preparing;
    intent.hosts().take_while(move |_| is_due)
}

fn is_noted(cluster: &Cluster, intent: &Intent, host: &HostName) -> bool {
    cluster.catalog.intents.is_in_old_form(&intent.id)
        || (cluster.catalog.homes).contains(&HomesEntry::id(&intent.id, host))
}

/// Whether `intent` may move anything. Before its homes are stored, a return would not know what has left.
pub(crate) fn has_noted_homes(cluster: &Cluster, intent: &Intent) -> bool {
    hosts_to_take(intent).all(|host| is_noted(cluster, intent, host))
}

/// The updates that cordon the hosts of an evacuation and note their homes, as far as that has not been done.
pub(crate) fn take_hosts(cluster: &Cluster, intent: &Intent) -> Vec<RegistryUpdate> {
    let take = |host| {
        let open = cluster
            .catalog
            .hosts
            .get(host)
            .filter(|it| !it.has(Hold::Operator));
        let is_noted = is_noted(cluster, intent, host);
        (open.is_some() || !is_noted).then_some(())?;
        let mut update = expect(cluster, cluster.new_update(), &intent.id);
        if let Some(entry) = open {
            let cordoned = hosts::cordoned(cluster, host, entry);
            let note = format!("{host} is cordoned");
            update = update.replace(host, Some(entry), &cordoned).note(note);
        }
        if !is_noted {
            let id = HomesEntry::id(&intent.id, host);
            update = update.replace(id.as_str(), None, &found_on(cluster, intent, host));
        }
        Some(update)
    };
    hosts_to_take(intent).filter_map(take).collect()
}

/// Where each disk is now that has its owner or its standby on `host`, and which machines are there.
fn found_on(cluster: &Cluster, evacuation: &Intent, host: &HostName) -> HomesEntry {
    let records = cluster.catalog.on_host(host).filter(|it| !it.deleted);
    let disks = records.filter_map(|record| {
        let home = Home {
            owner: Some(record.owner.host.clone()).filter(|it| avoids(evacuation, it)),
            standby: standbys_host(record).cloned(),
        };
        let is_here = home.hosts().any(|it| it == host);
        is_here.then_some((record.id, home))
    });
    let machines = (cluster.catalog.machines.concerning(host))
        .filter(|(_, it)| !it.is_absent && it.host == *host);
    HomesEntry {
        disks: disks.collect(),
        machines: machines.map(|(vm, _)| (vm.clone(), host.clone())).collect(),
    }
}

fn avoids(intent: &Intent, host: &HostName) -> bool {
    intent.avoid().is_some_and(|it| it.hosts.contains(host))
}

pub(super) fn standbys_host(record: &DiskRecord) -> Option<&HostName> {
    Some(&record.standby_locations().next()?.host)
}

/// The id under which the homes of the return `intent` are stored. One from version 9 has its own.
pub(super) fn source_of_homes<'a>(cluster: &Cluster, intent: &'a Intent) -> &'a str {
    let has_own = (cluster.catalog.homes.of_intent(&intent.id).next()).is_some();
    intent.returns().filter(|_| !has_own).unwrap_or(&intent.id)
}

/// Where `intent` sends the disk and its standby, whether or not they have arrived.
pub(super) fn home(cluster: &Cluster, intent: &Intent, record: &DiskRecord) -> Option<Home> {
    let catalog = cluster.catalog;
    let of = match &intent.wish {
        Wish::Avoid(_) => return None,
        Wish::Put(put) => {
            let (owner, standby) = (put.owner.clone(), put.standby.clone());
            return put
                .disks
                .get(&record.id)
                .cloned()
                .or(Some(Home { owner, standby }));
        }
        Wish::Return { of } => of,
    };
    let source = source_of_homes(cluster, intent);
    let noted = catalog.homes.of_disk(source, record.id).cloned();
    if source != of {
        return noted;
    }
    let Home { owner, standby } = noted.unwrap_or_default();
    // A disk that was on its way to one of the hosts has left it again.
    let owner = owner.or_else(|| Some(catalog.completed_move(of, record.id)?.from.clone()));
    // A standby on any other host has left only if the disk was handed over to it.
    let handed_back = catalog.completed_move(&intent.id, record.id);
    let standby = standby.filter(|host| {
        catalog.intents.get(of).is_some_and(|it| avoids(it, host))
            || (*host == record.owner.host && !cluster.is_closed(host))
            || (standbys_host(record) == Some(host)
                && handed_back.is_some_and(|it| it.from == *host))
    });
    Home { owner, standby }.unless_empty()
}

/// Where `intent` sends the machine of `vm`, whether or not it has arrived.
pub(super) fn machine_home<'a>(
    cluster: &Cluster<'a>,
    intent: &'a Intent,
    vm: &str,
) -> Option<&'a HostName> {
    match &intent.wish {
        Wish::Avoid(_) => None,
        Wish::Put(put) => put.owner.as_ref().filter(|_| !put.leaves_machine),
        Wish::Return { .. } => {
            (cluster.catalog.homes).of_machine(source_of_homes(cluster, intent), vm)
        }
    }
}

/// The homes that version 9 expects in the entry of `intent`.
pub(super) fn all_homes(cluster: &Cluster, intent: &Intent) -> HomesEntry {
    let stored = cluster.catalog.homes.of_intent(&intent.id);
    let stored = HomesEntry::from_iter(stored.map(|(_, part)| part.clone()));
    if !stored.is_empty() {
        return stored;
    }
    let found = hosts_to_take(intent).map(|host| found_on(cluster, intent, host));
    let mut all = HomesEntry::from_iter(found);
    for group in groups(cluster, intent) {
        let records = group.records(cluster.catalog);
        (all.disks).extend(records.filter_map(|it| Some((it.id, home(cluster, intent, it)?))));
        let machine = |vm: &String| Some((vm.clone(), machine_home(cluster, intent, vm)?.clone()));
        all.machines.extend(group.vm().and_then(machine));
    }
    all
}
