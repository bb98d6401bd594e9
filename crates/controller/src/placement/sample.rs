//! Gives a single placement a few hosts to choose from, so that it holds the lock only briefly in a large fleet.

use tidewater_ownership::HostName;

use super::rule::{Seat, keeps_rules};
use crate::cluster::Cluster;
use crate::planner::{Disk, NoPlace, Sites, Wants};
use crate::reconciler::sites;
use crate::store::HostEntry;

/// A fleet of up to this many hosts is looked at whole. The best of so many is nearly always among the best 5%.
const SAMPLE_HOSTS: usize = 64;
/// A sample in which no host fits is followed by one this many times as large.
const GROWTH: usize = 8;

/// Has `place` choose among a sample of the hosts. Only a refusal needs all of them. `disks` are those that are
/// being placed, and a new disk has only its `wants`.
pub(crate) fn among_sample(
    cluster: &Cluster,
    wants: &Wants,
    disks: &[&Disk],
    place: impl Fn(Sites) -> Result<HostName, NoPlace>,
) -> Result<HostName, NoPlace> {
    let catalog = cluster.catalog;
    let mut hosts = Vec::from_iter(&catalog.hosts);
    fastrand::shuffle(&mut hosts);
    let related = Vec::from_iter(disks.iter().flat_map(|disk| disk.related_hosts()));
    let racks = Vec::from_iter(related.iter().filter_map(|host| catalog.rack_of(host)));
    let owners_rack = disks.first().and_then(|disk| catalog.rack_of(&disk.owner));
    let capped_rack = owners_rack.filter(|rack| catalog.racks.contains_key(*rack));
    let is_likely = |host: &HostName, entry: &HostEntry| {
        let (rack, labels) = (&entry.registration.rack, &entry.labels);
        !entry.cordoned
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
    let draw = |count: usize, is_wanted: &dyn Fn(&str) -> bool| {
        let likely = (hosts.iter())
            .filter(|(host, it)| is_wanted(&it.registration.rack) && is_likely(host, it));
        Vec::from_iter(likely.take(count).map(|(host, _)| *host))
    };
    let mut count = SAMPLE_HOSTS;
    while count < hosts.len() {
        // The planner prefers another rack for safety, and the same rack under a cap. Either may be rare.
        let mut sample = [related.clone(), draw(count, &|_| true)].concat();
        sample.extend(draw(count / GROWTH, &|rack| !racks.contains(&rack)));
        sample.extend((capped_rack.iter()).flat_map(|own| draw(count, &|rack| rack == *own)));
        if let Ok(host) = place(sites(cluster, sample.into_iter())) {
            return Ok(host);
        }
        count *= GROWTH;
    }
    place(sites(cluster, catalog.hosts.keys()))
}
