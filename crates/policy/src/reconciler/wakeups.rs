//! Says which subjects a change in the registry or a report affects.
//!
//! A subject that waits has a deadline, so a wake-up only makes its step prompt. One that is at rest depends on it.

use tidewater_api::agent::{CopyReport, Report, StandbyReport};
use tidewater_api::nova::NovaReport;
use tidewater_api::pulse::Pulse;
use tidewater_cluster::Cluster;
use tidewater_cluster::store::{Catalog, CatalogChange, Group};
use tidewater_ownership::{DiskRecord, HostName};

use super::Subject;
use super::step::groups_on;
use crate::intents;

/// The subjects that `change` affects. The catalog already contains it.
pub fn of_change(cluster: &Cluster, change: &CatalogChange) -> Vec<Subject> {
    let catalog = cluster.catalog;
    let mut subjects = Vec::new();
    match change {
        CatalogChange::Disk { id, before } => {
            let after = catalog.disks.get(id).map(|it| &it.value);
            for record in before.as_deref().into_iter().chain(after) {
                subjects.push(Subject::Group(Group::of(record)));
                let removed = record.hosts().filter(|it| !catalog.hosts.contains_key(*it));
                subjects.extend(removed.cloned().map(Subject::Host));
            }
        }
        CatalogChange::Host { name, .. } => subjects.extend(all_on(cluster, name)),
        CatalogChange::Machine { vm, .. } => {
            subjects.push(Subject::Group(Group::Vm(vm.clone())));
            subjects.extend((catalog.machines.get(vm)).map(|it| Subject::Host(it.host.clone())));
        }
        CatalogChange::Intent { id, before } => {
            subjects.push(Subject::Intent(id.clone()));
            let after = catalog.intents.get(id).map(|it| &it.value);
            let groups = before
                .as_deref()
                .or(after)
                .map(|it| intents::scope(cluster, it));
            subjects.extend(groups.into_iter().flatten().map(Subject::Group));
        }
        CatalogChange::Homes { intent } => subjects.push(Subject::Intent(intent.clone())),
        _ => {}
    }
    subjects
}

/// The subjects about which `report` has news. The fleet does not contain it yet.
pub fn of_report(cluster: &Cluster, host: &HostName, report: &Report) -> Vec<Subject> {
    let catalog = cluster.catalog;
    let previous = cluster.host_status(host).filter(|previous| {
        let has_as_many =
            report.changed_since.is_some() || previous.copies.len() == report.copies.len();
        let has_same_copies =
            has_as_many && (report.copies.iter()).all(|it| previous.copies.contains_key(&it.copy));
        previous.is_up(cluster.now) && has_same_copies
    });
    let Some(previous) = previous else {
        return vec![Subject::AllOn(host.clone())];
    };
    let moves = report.moves.iter().filter(|now| {
        (previous.moves.get(&now.id)).is_none_or(|before| {
            before.phase != now.phase || before.unreached_by != now.unreached_by
        })
    });
    // A replacement takes over in several steps, each of which follows from another part of a report.
    let is_rehoming = |disk| catalog.index.rehoming.contains(disk);
    let copies = report.copies.iter().filter(|now| {
        is_rehoming(&now.disk)
            || previous
                .copies
                .get(&now.copy)
                .is_none_or(|it| differs(it, now))
    });
    let standbys = report.standbys.iter().filter(|it| is_news(cluster, it));
    let disks = (moves.filter_map(|it| Some(&catalog.moves.get(&it.id)?.disk)))
        .chain(copies.map(|it| &it.disk))
        .chain(standbys.map(|it| &it.disk));
    let has_own_news = !report.differing.is_empty()
        || (report.copies.iter()).any(|it| !it.snapshots.forgotten.is_empty())
        || !report.host_tasks.is_empty()
        || (&report.guests, &report.tools) != (&previous.guests, &previous.tools);
    let groups = catalog
        .records(disks)
        .map(|it| Subject::Group(Group::of(it)));
    groups
        .chain(has_own_news.then(|| Subject::Host(host.clone())))
        .collect()
}

/// Like [`of_report`], for a pulse.
pub fn of_pulse(cluster: &Cluster, host: &HostName, pulse: &Pulse) -> Vec<Subject> {
    if !cluster.is_up(host) {
        return vec![Subject::AllOn(host.clone())];
    }
    let standbys = pulse.standbys.iter().filter(|it| is_news(cluster, it));
    let records = cluster.catalog.records(standbys.map(|it| &it.disk));
    records.map(|it| Subject::Group(Group::of(it))).collect()
}

/// The subjects that news from the libvirt service on `host` affects.
pub fn of_libvirt_report(cluster: &Cluster, host: &HostName) -> Vec<Subject> {
    let machines = cluster.catalog.machines.concerning(host);
    let groups = machines.map(|(vm, _)| Subject::Group(Group::Vm(vm.clone())));
    groups.chain([Subject::Host(host.clone())]).collect()
}

/// The subjects that a report of the bridge to Nova affects.
pub fn of_nova_report(cluster: &Cluster, report: &NovaReport) -> Vec<Subject> {
    let listed = report
        .hosts
        .values()
        .flatten()
        .flat_map(|it| it.servers.keys());
    let ended = cluster.catalog.machines.busy().filter_map(|(vm, entry)| {
        report
            .ended
            .contains_key(&entry.migration.as_ref()?.id)
            .then_some(vm)
    });
    let may_note = cluster.catalog.cluster_version() >= tidewater_version::Version::ADDITIONS;
    let unnoted = cluster.catalog.hosts.iter().filter(|(host, entry)| {
        let reported = report.hosts.get(host.as_str()).map(Option::is_some);
        may_note && entry.has_nova != reported.unwrap_or(cluster.nova_host(host).is_some())
    });
    listed
        .chain(ended)
        .map(|vm| Subject::Group(Group::Vm(vm.clone())))
        .chain(unnoted.map(|(host, _)| Subject::Host(host.clone())))
        .collect()
}

/// The subjects that are affected when a drive or a path of `host` has been found slow, or well again.
pub fn of_verdict(catalog: &Catalog, host: &HostName) -> Vec<Subject> {
    let groups = catalog.on_host(host).map(|record| Group::of(record));
    groups.map(Subject::Group).collect()
}

pub(super) fn all_on(cluster: &Cluster, host: &HostName) -> impl Iterator<Item = Subject> {
    groups_on(cluster, host).chain([Subject::Host(host.clone())])
}

/// Whether a copy has changed in more than its figures.
fn differs(before: &CopyReport, now: &CopyReport) -> bool {
    let condition = |it: &CopyReport| {
        let flags = [
            it.error.is_some(),
            it.imported_path.is_some(),
            it.is_retiring,
        ];
        let health = (it.fault_kind, it.examined_for);
        (it.state, it.drive, it.epochs.won, flags, health)
    };
    condition(before) != condition(now)
}

/// Whether an owner's `report` of a standby may call for a step.
fn is_news(cluster: &Cluster, report: &StandbyReport) -> bool {
    let record = || cluster.catalog.disks.get(&report.disk);
    cluster.catalog.index.rehoming.contains(&report.disk)
        || (!report.caught_up && record().is_some_and(|it| may_be_failing(cluster, it, report)))
}

/// Whether the owner's `report` may leave a standby of `record` out of service.
fn may_be_failing(cluster: &Cluster, record: &DiskRecord, report: &StandbyReport) -> bool {
    let mut standbys = record.standby_locations();
    report.error.is_some()
        || standbys.any(|at| {
            !cluster.is_up(&at.host)
                || cluster.copy_report(at).is_some_and(|it| it.error.is_some())
                || cluster.is_missing(at)
        })
}
