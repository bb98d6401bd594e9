//! Lets the hosts remind a registry that was rolled back of the hosts that it must wait for.
//!
//! A host *arrives* when it joins, and when it is heard after a waiver or a removal. From then on it
//! may get any disk. The registry stores each host's last arrival, and tells every host of the latest
//! ones, with a proof. The hosts store those and report them. A registry that lacks one takes it in
//! before it applies that report. It then waits for that host, whatever waiver it has revived. Each host
//! also keeps the arrivals just before its own, so the hosts that are waited for tell of earlier ones.

use std::collections::BTreeSet;

use tidewater_api::agent::{ARRIVALS_MAX, Arrival, EARLIER_ARRIVALS, LATEST_ARRIVALS, Report};
use tidewater_cluster::Cluster;
use tidewater_cluster::store::{ArrivalEntry, Catalog, RegistryUpdate, Waiver};
use tidewater_ownership::HostName;

/// Returns the arrivals in `report` that this registry has issued, and has lost.
pub fn forgotten_arrivals<'a>(
    catalog: &'a Catalog,
    report: &'a Report,
) -> impl Iterator<Item = &'a Arrival> {
    let arrivals = report.arrivals.iter().take(ARRIVALS_MAX);
    arrivals.filter(
        |Arrival {
             host,
             number,
             proof,
         }| {
            (catalog.arrivals.get(host)).is_none_or(|known| known.0 < *number)
                && (catalog.generation.as_ref())
                    .is_some_and(|generation| generation.proof_of_arrival(host, *number) == *proof)
        },
    )
}

/// Adds to `update` the arrival of `host`, if this `report` is one, and those that it has remembered.
pub fn store_arrivals(
    catalog: &Catalog,
    mut update: RegistryUpdate,
    host: &HostName,
    report: &Report,
) -> RegistryUpdate {
    for Arrival { host, number, .. } in forgotten_arrivals(catalog, report) {
        update = update
            .replace(host, catalog.arrivals.get(host), &ArrivalEntry(*number))
            .delete::<Waiver>(host)
            .note(format!(
                "the registry had forgotten that {host} has been heard"
            ));
    }
    let has_arrived = !catalog.hosts.contains_key(host) || catalog.waivers.contains_key(host);
    if has_arrived {
        // The clock helps to find a number above those that a rollback has lost.
        let now = jiff::Timestamp::now().as_millisecond().unsigned_abs();
        let last = catalog.index.arrivals.get_max().map(|(number, _)| *number);
        let remembered = forgotten_arrivals(catalog, report).map(|arrival| arrival.number);
        let next = remembered.chain(last).max().map_or(0, |last| last + 1);
        update = update.put(host, &ArrivalEntry(now.max(next)));
    }
    update
}

/// Returns the arrivals that `host` is to keep, and that are not among those `known` to it. Unless that list
/// `is_complete`, it is told only of newer ones.
pub fn arrivals_for(
    catalog: &Catalog,
    host: &HostName,
    known: &[Arrival],
    is_complete: bool,
) -> Vec<Arrival> {
    let Some(generation) = &catalog.generation else {
        return Vec::new();
    };
    let known = &known[..known.len().min(ARRIVALS_MAX)];
    let newest = known.first().filter(|_| !is_complete);
    let all = &catalog.index.arrivals;
    let last_of = |host: &HostName| all.get(&(catalog.arrivals.get(host)?.0, host.clone()));
    let is_news = |(number, host): &&(u64, HostName)| {
        newest.is_none_or(|newest| (*number, host) > (newest.number, &newest.host))
    };
    let latest = all.iter().rev().take(LATEST_ARRIVALS).take_while(is_news);
    let mut wanted = BTreeSet::from_iter(latest);
    if newest.is_none() {
        let earlier = last_of(host).map(|own| {
            all.range::<_, (u64, HostName)>(..=own)
                .rev()
                .take(1 + EARLIER_ARRIVALS)
        });
        wanted.extend(earlier.into_iter().flatten());
        // An arrival that a later one has replaced must not take the place of one that counts.
        wanted.extend(known.iter().filter_map(|arrival| last_of(&arrival.host)));
    }
    wanted
        .into_iter()
        .filter(|(number, host)| {
            !known
                .iter()
                .any(|it| (it.number, &it.host) == (*number, host))
        })
        .map(|(number, host)| Arrival {
            host: host.clone(),
            number: *number,
            proof: generation.proof_of_arrival(host, *number),
        })
        .collect()
}

/// Returns the hosts that have arrived, and that are neither registered nor removed. An operator
/// cannot remove such a host, so a waiver from an earlier generation counts as its removal.
pub(super) fn forgotten_hosts<'a>(cluster: &Cluster<'a>) -> impl Iterator<Item = &'a HostName> {
    let catalog = cluster.catalog;
    let began = catalog.generation.as_ref().map(|it| it.version);
    catalog.index.unregistered.iter().filter(move |host| {
        let waived = catalog.waivers.get(*host).map(|waiver| waiver.version);
        !catalog.is_removed(host) && (waived.is_none() || waived > began)
    })
}
