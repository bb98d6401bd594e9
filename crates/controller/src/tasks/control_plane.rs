//! Finds the host of each controller and member of etcd, and asks each whether it works.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::Duration;

use futures_util::future::join_all;
use tidewater_api::agent::this_boot;
use tidewater_api::wire::{base_url, http_client_with};
use tidewater_cluster::fleet::{ControlPlane, Place, Seat, Service, machine_of};
use tidewater_policy::power_off::control_plane::{line, one_for_each_machine};
use tokio::net::lookup_host;
use tokio::time::{sleep, timeout};

use crate::controller::Controller;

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
        let changes =
            controller.read(|it| (it.fleet.stamp().clock, it.fleet.attention.address_changes));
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
            if controller.read(|it| !plane.hosts().is_subset(&it.fleet.control_plane.hosts())) {
                publish(controller, &plane);
            }
            plane.probed = Some(controller.read(|it| (it.now, it.catalog.revision)));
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
        let is_busy = controller.read(|cluster| {
            let is_out = |host| cluster.catalog.rollouts.holding(host).is_some();
            !cluster.fleet.has_long_listened() || plane.hosts().into_iter().any(is_out)
        });
        sleep(if is_busy { BUSY_INTERVAL } else { INTERVAL }).await;
    }
}

fn publish(controller: &Controller, plane: &ControlPlane) {
    if controller.read(|cluster| *cluster.fleet.control_plane != *plane) {
        controller.state.write().fleet.control_plane = plane.clone().into();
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
    let seat = |(service, address): (Service, String)| {
        let place = places[&address].clone();
        let (considered, hosts) = controller.scan(|cluster| {
            let hosts = cluster.catalog.hosts.keys();
            let candidates = BTreeMap::from_iter(
                hosts.filter_map(|host| Some((host.clone(), place.evidence(cluster, host)?))),
            );
            let hosts = one_for_each_machine(cluster, &candidates);
            (candidates.into_keys().collect(), hosts)
        });
        Seat {
            service,
            address,
            place,
            hosts,
            considered,
            is_working: false,
        }
    };
    services.into_iter().map(seat).collect()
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

/// A name that takes longer than this to look up keeps its last addresses. A probe allows as long.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);
/// Every machine has these addresses, so a cluster that uses them is a trial on one.
const EVERY_MACHINES: [&str; 3] = ["127.0.0.1", "::1", "localhost"];

/// The place of `address`, which `is_own` if it is the leader's. It was the `last` one at the survey before.
pub(super) async fn find_place(address: &str, is_own: bool, last: Option<&Place>) -> Place {
    let name = machine_of(address).to_ascii_lowercase();
    if EVERY_MACHINES.contains(&name.as_str()) {
        return Place::default();
    }
    let addresses = match timeout(LOOKUP_TIMEOUT, lookup_host((name.clone(), 0))).await {
        Ok(Ok(found)) => found.map(|it| it.ip().to_canonical()).collect(),
        _ => last.map(|it| it.addresses.clone()).unwrap_or_default(),
    };
    let is_here = name.parse::<IpAddr>().is_err()
        && (is_own || BTreeSet::iter(&addresses).any(IpAddr::is_loopback));
    Place {
        name,
        addresses,
        boot: is_here.then(this_boot),
    }
}
