//! Gives placements a sample of the hosts to choose from, so that their cost does not grow with the fleet.

use std::collections::BTreeSet;

use tidewater_cluster::Cluster;
use tidewater_ownership::HostName;
use tidewater_planner::{Disk, NoPlace, Purpose, Seat, Sites, Wants, keeps_rules};

use super::planner_input::sites;

/// A fleet of up to this many hosts is looked at whole. The best of so many is nearly always among the best 5%.
const SAMPLE_HOSTS: usize = 64;
/// A sample in which no host fits is followed by one this many times as large.
const GROWTH: usize = 8;

/// Like [`among_sample`], for the new copies of `disks` that an operator has asked for. A standby on a slow host is
/// better than none.
pub fn for_operator(
    cluster: &Cluster,
    purpose: Purpose,
    disks: &[&Disk],
    place: impl Fn(Sites) -> Result<HostName, NoPlace>,
) -> Result<HostName, NoPlace> {
    let even_if_slow = |mut sites: Sites| {
        (sites.hosts.values_mut()).for_each(|site| site.traits.ailment = None);
        place(sites)
    };
    match among_sample(cluster, &disks[0].wants, disks, &place) {
        Err(why) if purpose == Purpose::Standby && why.barred > 0 => {
            among_sample(cluster, &disks[0].wants, disks, even_if_slow)
        }
        placed => placed,
    }
}

/// Has `place` choose among a sample of the hosts. Only a refusal needs all of them. `disks` are those that are
/// being placed, and a new disk has only its `wants`.
pub(crate) fn among_sample(
    cluster: &Cluster,
    wants: &Wants,
    disks: &[&Disk],
    place: impl Fn(Sites) -> Result<HostName, NoPlace>,
) -> Result<HostName, NoPlace> {
    let catalog = cluster.catalog;
    let hosts = &catalog.index.hosts;
    let related = Vec::from_iter(disks.iter().flat_map(|disk| disk.related_hosts()));
    let racks = Vec::from_iter(related.iter().filter_map(|host| catalog.rack_of(host)));
    let owners_rack = disks.first().and_then(|disk| catalog.rack_of(&disk.owner));
    let capped_rack = owners_rack.filter(|rack| catalog.racks.contains_key(*rack));
    let is_likely = |host: &&HostName| {
        let entry = &catalog.hosts[*host];
        let (rack, labels) = (&entry.registration.rack, &entry.labels);
        !cluster.is_set_aside(host)
            && keeps_rules(
                host,
                rack,
                labels,
                &wants.needs,
                Seat::Disks,
                &wants.members,
            )
            .is_ok()
            && cluster.is_up(host)
    };
    let is_elsewhere =
        |host: &&HostName| catalog.rack_of(host).is_some_and(|it| !racks.contains(&it));
    let mut count = SAMPLE_HOSTS;
    while count < catalog.hosts.len() {
        // The planner prefers another rack for safety, and the same rack under a cap. Either may be rare.
        let mut sample = related.clone();
        sample.extend(hosts.shuffled().filter(is_likely).take(count));
        let lacking =
            (count / GROWTH).saturating_sub(sample.iter().copied().filter(is_elsewhere).count());
        let elsewhere = hosts.shuffled().filter(is_elsewhere);
        sample.extend(elsewhere.filter(is_likely).take(lacking));
        let mut neighbours = Vec::from_iter(capped_rack.iter().flat_map(|it| hosts.in_rack(it)));
        fastrand::shuffle(&mut neighbours);
        sample.extend(neighbours.into_iter().filter(is_likely).take(count));
        if let Ok(host) = place(sites(cluster, sample.into_iter())) {
            return Ok(host);
        }
        count *= GROWTH;
    }
    place(sites(cluster, catalog.hosts.keys()))
}

/// The open hosts among which a round of planning makes this many `placements`, unless it needs every host. They
/// include the neighbours of those `owners` that are in capped racks.
pub fn sample_for_round<'a>(
    cluster: &Cluster,
    placements: usize,
    owners: impl Iterator<Item = &'a HostName>,
) -> Option<Vec<HostName>> {
    let (catalog, count) = (cluster.catalog, 4 * placements.max(SAMPLE_HOSTS));
    (count < catalog.hosts.len()).then_some(())?;
    let is_open = |host: &&HostName| cluster.is_up(host) && !cluster.is_closed(host);
    let mut sample = Vec::from_iter(catalog.index.hosts.shuffled().filter(is_open).take(count));
    // A new copy should avoid the racks of two others.
    let racks = BTreeSet::from_iter(sample.iter().map(|host| catalog.rack_of(host)));
    let capped = owners.filter_map(|host| catalog.rack_of(host));
    let capped = BTreeSet::from_iter(capped.filter(|rack| catalog.racks.contains_key(*rack)));
    sample.extend(
        capped
            .iter()
            .flat_map(|rack| catalog.index.hosts.in_rack(rack)),
    );
    (racks.len() > 2).then(|| sample.into_iter().cloned().collect())
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use serde_json::json;
    use tidewater_registry::Revision;

    use super::*;
    use tidewater_cluster::State;
    use tidewater_planner::place_new;

    /// 10,000 hosts, of which only `h7` has a label, and only `h8` can hold a large file.
    fn fleet() -> State {
        let mut state = State::new(false, None, None, Default::default());
        for number in 0..10_000 {
            let registration = json!({"rack": format!("r{}", number / 40), "peer_address": "a:1",
                "nbd_address": "a:2", "data_directory": "/data"});
            let entry = json!({"registration": registration, "protocol_version": 10, "cordoned": false,
                "labels": {"gpu": (number == 7).to_string()}});
            let report = json!({"registration": registration, "protocol_version": 10, "incarnation": 1,
                "number": 1, "seen": {"generation": 0, "revision": 0}, "guests": {}, "sockets": {},
                "capacity_bytes": 1_u64 << 44, "free_bytes": 1_u64 << 43, "forwarded_bytes_per_second": 0,
                "file_bytes_max": if number == 8 { 100 } else { 10 },
                "copies": [], "moves": [], "standbys": [], "host_tasks": []});
            let (host, entry) = (format!("h{number}"), entry.to_string());
            (state.catalog).apply(&format!("host/{host}"), Some(entry.as_bytes()), Revision(1));
            let report = serde_json::from_value(report).unwrap();
            (state.fleet).apply_report(&state.catalog, &host.parse().unwrap(), report);
        }
        state
    }

    #[test]
    fn few_hosts_are_looked_at_and_the_only_one_that_fits_is_found() {
        let state = fleet();
        let place = |wants: &Wants| {
            let seen = Cell::new(0);
            let host = among_sample(&state.at(0.0), wants, &[], |sites| {
                seen.set(seen.get() + sites.hosts.len());
                place_new(&sites, wants, 0)
            });
            (host.map(|host| host.to_string()), seen.get())
        };
        let mut wants = Wants::default();
        assert!(matches!(place(&wants), (Ok(_), SAMPLE_HOSTS)));
        wants.needs.require.insert("gpu".into(), "true".into());
        assert_eq!(place(&wants), (Ok("h7".into()), 1));
        wants.needs.largest_disk_bytes = 50;
        assert_eq!(place(&wants).0.unwrap_err().barred, 10_000);
        wants.needs.require.clear();
        assert_eq!(place(&wants).0, Ok("h8".into()));
    }
}
