//! Finds the host of each controller and member of etcd, and asks each whether it works.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::join_all;
use tidewater_api::wire::{base_url, http_client_with};
use tidewater_ownership::HostName;
use tokio::time::{sleep, timeout};

use super::place::{Evidence, Place, boot_of, find_place};
use super::{ControlPlane, Seat, Service, could_go, rank};
use crate::cluster::Cluster;
use crate::controller::Controller;
use crate::reading::Reader;

/// The time between two surveys, and that while a rollout has a host with a seat out. Both are judgements.
const INTERVAL: Duration = Duration::from_secs(1);
const BUSY_INTERVAL: Duration = Duration::from_millis(200);
/// A seat that takes longer than this to answer does not work. The election's probes allow as long.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// Runs for as long as this controller leads.
pub(crate) async fn run(controller: &Controller) {
    // Locating the seats takes a look at every host, so it is repeated only once some address has changed.
    let (mut located_for, mut seats) = (None, Vec::new());
    // An open connection outlasts an expired certificate or a closed port, and no client could use such a controller.
    let client = http_client_with(&controller.security, |it| it.pool_max_idle_per_host(0));
    let mut places = BTreeMap::new();
    loop {
        let changes = controller
            .read_briefly(|it| (it.fleet.stamp().clock, it.fleet.attention.address_changes));
        let services = services(controller);
        let found = services.iter().map(|(_, address)| async {
            let place = find_place(address, *address == controller.address, places.get(address));
            (address.clone(), place.await)
        });
        places = BTreeMap::from_iter(join_all(found).await);
        if located_for.replace((changes, services.clone(), places.clone())) != located_for {
            seats = locate(controller, services, &places);
        }
        let mut plane = ControlPlane {
            seats: seats.clone(),
            is_located: true,
            ..ControlPlane::default()
        };
        if !plane.hosts().is_empty() {
            // A host that has turned out to have a seat must not pass for safe during the probe.
            if controller
                .read_briefly(|it| !plane.hosts().is_subset(&it.fleet.control_plane.hosts()))
            {
                publish(controller, &plane);
            }
            plane.probed = Some(controller.read_briefly(|it| (it.now, it.catalog.revision)));
            join_all(
                plane
                    .seats
                    .iter_mut()
                    .map(|seat| probe(controller, &client, seat)),
            )
            .await;
            plane.line = controller.read(|cluster| line(cluster, &plane));
        }
        publish(controller, &plane);
        let is_busy = controller.read_briefly(|cluster| {
            let is_out = |host| cluster.catalog.rollouts.holding(host).is_some();
            !cluster.fleet.has_long_listened() || plane.hosts().into_iter().any(is_out)
        });
        sleep(if is_busy { BUSY_INTERVAL } else { INTERVAL }).await;
    }
}

fn publish(controller: &Controller, plane: &ControlPlane) {
    if controller.read_briefly(|cluster| cluster.fleet.control_plane != *plane) {
        controller.state.write().fleet.control_plane = plane.clone();
    }
}

/// The service and the address of every seat.
fn services(controller: &Controller) -> Vec<(Service, String)> {
    let members = controller.store.registry.members().into_iter();
    let controllers = controller
        .followers
        .versions()
        .into_keys()
        .chain([controller.address.clone()]);
    (members.map(|it| (Service::Etcd, it)))
        .chain(controllers.map(|it| (Service::Controller, it)))
        .collect()
}

/// Every seat, with the hosts whose agents listen at its address, or whose machines have that address too.
fn locate(
    controller: &Controller,
    services: Vec<(Service, String)>,
    places: &BTreeMap<String, Place>,
) -> Vec<Seat> {
    let seats = services.into_iter();
    let mut seats = Vec::from_iter(seats.map(|seat| (seat, [BTreeSet::new(), BTreeSet::new()])));
    controller.read_in_slices(&controller.host_names(), |cluster, hosts| {
        for ((_, address), [listening, having]) in &mut seats {
            for host in hosts {
                match places[address].evidence(cluster, host) {
                    Some(Evidence::Listens) => listening.insert(host.clone()),
                    Some(Evidence::MayHave) => having.insert(host.clone()),
                    None => false,
                };
            }
        }
    });
    let seat = |((service, address), candidates): (_, [BTreeSet<HostName>; 2])| {
        let considered = candidates.iter().flatten().cloned().collect();
        Seat {
            considered,
            service,
            place: places[&address].clone(),
            address,
            hosts: controller.read_briefly(|cluster| one_for_each_machine(cluster, candidates)),
            is_working: false,
        }
    };
    seats.into_iter().map(seat).collect()
}

/// Chooses the hosts that stand for a seat. Where several agents share a machine, only one that alone listens at the
/// seat's address does. Any host can report any address, so none counts against a host on another machine. Only those
/// on one machine know the id of its boot.
fn one_for_each_machine(
    cluster: &Cluster,
    candidates: [BTreeSet<HostName>; 2],
) -> BTreeSet<HostName> {
    let mut machines = BTreeMap::<_, [Vec<_>; 2]>::new();
    for (rank, hosts) in candidates.iter().enumerate() {
        for host in hosts {
            let machine = boot_of(cluster, host).ok_or(host);
            machines.entry(machine).or_default()[rank].push(host);
        }
    }
    let best =
        (machines.into_values()).filter_map(|it| it.into_iter().find(|hosts| !hosts.is_empty()));
    best.filter(|hosts| hosts.len() == 1)
        .flatten()
        .cloned()
        .collect()
}

/// Whether `host` has the address of a seat, and the last survey did not know that. A new leader makes its first
/// survey before any host has reported.
pub(super) fn has_overlooked(cluster: &Cluster, host: &HostName) -> bool {
    let mut seats = cluster.fleet.control_plane.seats.iter();
    seats
        .any(|seat| seat.place.evidence(cluster, host).is_some() && !seat.considered.contains(host))
}

async fn probe(controller: &Controller, client: &reqwest::Client, seat: &mut Seat) {
    let answers = async {
        match seat.service {
            Service::Etcd => {
                controller
                    .store
                    .registry
                    .is_member_working(&seat.address)
                    .await
            }
            Service::Controller if seat.address == controller.address => true,
            Service::Controller => {
                let url = format!("{}/healthz", base_url(&seat.address, &controller.security));
                client
                    .get(url)
                    .send()
                    .await
                    .is_ok_and(|it| it.status().is_success())
            }
        }
    };
    seat.is_working = timeout(PROBE_TIMEOUT, answers).await.unwrap_or(false);
}

/// A host whose claim has grown goes behind those that already had such a claim, because one of them may have been
/// called safe.
fn line(cluster: &Cluster, plane: &ControlPlane) -> Vec<(HostName, u64)> {
    let clear = plane
        .hosts()
        .into_iter()
        .filter(|host| could_go(cluster, host));
    let runs =
        clear.filter_map(|host| Some((host.clone(), cluster.host_status(host)?.incarnation)));
    let (mut line, earlier) = (Vec::from_iter(runs), &cluster.fleet.control_plane.line);
    line.sort_by_key(|run| {
        let place = earlier.iter().position(|it| it == run);
        (rank(cluster, &run.0).0, place.unwrap_or(usize::MAX))
    });
    line
}
