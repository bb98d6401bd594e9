//! What guests have lately asked of their disks, and what they have waited for.
//!
//! A guest's host knows how long its requests took. The owner knows what they waited for while it had them. The
//! rest of the time was spent between the two. Only operators' requests and scrapes run this code.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_api::activity::{DiskActivity, GuestRequests, PERIOD};
use tidewater_api::{Cause, DiskLoad, TopOrder};
use tidewater_cluster::Cluster;
use tidewater_cluster::fleet::shown_period;
use tidewater_ownership::{DiskId, DiskRecord, HostName};

/// Up to this much of a local request is the agent's own work on the way to the owner's copy. It is a judgement.
const OWN_WORK_MICROS: f64 = 100.0;

/// The figures that hosts have reported for one disk.
type Parts<'a> = Vec<(&'a HostName, &'a DiskActivity)>;

/// The disks that had requests.
#[derive(Debug)]
pub struct Busiest {
    pub count: u64,
    pub requests_per_second: f64,
    pub bytes_per_second: u64,
    pub first: Vec<DiskLoad>,
}

/// The hosts on which a guest is connected to the disk, or has just had requests.
pub fn guest_hosts<'a>(
    cluster: &'a Cluster,
    record: &DiskRecord,
) -> impl Iterator<Item = &'a HostName> {
    let period = shown_period(cluster.now);
    let hosts = cluster.fleet.hosts.iter().filter(move |(_, status)| {
        let part = (status.activities.of(period)).and_then(|it| it.disks.get(&record.id));
        part.is_some_and(|it| it.guests.is_some())
            || (status.guests.contains_key(&record.name) && !status.means_namesake(record))
    });
    hosts.map(|(host, _)| host)
}

/// Whether the figures of `host` are missing for the period that is shown.
pub fn is_unheard(cluster: &Cluster, host: &HostName) -> bool {
    (cluster.host_status(host)).is_none_or(|it| !it.activities.cover(shown_period(cluster.now)))
}

/// One disk's load.
pub fn of_disk(cluster: &Cluster, record: &DiskRecord) -> DiskLoad {
    with_guests_on(cluster, record, guest_hosts(cluster, record))
}

fn with_guests_on<'a>(
    cluster: &'a Cluster,
    record: &'a DiskRecord,
    guest_hosts: impl Iterator<Item = &'a HostName>,
) -> DiskLoad {
    let period = shown_period(cluster.now);
    let mut hosts = BTreeSet::from_iter(guest_hosts.chain([&record.owner.host]));
    let unheard = hosts.iter().copied().filter(|it| is_unheard(cluster, it));
    let unheard = Vec::from_iter(unheard.cloned());
    // The disk may have had another owner then.
    hosts.extend(record.retired.iter().map(|it| &it.location.host));
    let part = |host| {
        let activity = cluster.host_status(host)?.activities.of(period)?;
        Some((host, activity.disks.get(&record.id)?))
    };
    let parts = Parts::from_iter(hosts.into_iter().filter_map(part));
    let guests = || (parts.iter()).filter_map(|(host, it)| Some((*host, it.guests.as_ref()?)));
    let all = guests().map(|(_, it)| *it).reduce(merge);
    let requests = all.unwrap_or_default();

    let owner = &record.owner.host;
    let rest = if cluster.is_known_down(owner) {
        Some(Cause::Owner)
    } else if unheard.contains(owner) {
        Some(Cause::Unknown)
    } else if !cluster.is_serving(record) && done(&requests) == 0.0 {
        Some(Cause::Owner)
    } else {
        was_forwarded(&parts, owner).then_some(Cause::Path)
    };
    let rates = requests
        .counts
        .map(|count| count as f64 / PERIOD.as_secs_f64());
    DiskLoad {
        disk: record.name.clone(),
        owner: owner.clone(),
        guest_hosts: guests().map(|(host, _)| host.clone()).collect(),
        unheard,
        period,
        reads_per_second: rates[0],
        writes_per_second: rates[1],
        flushes_per_second: rates[2],
        bytes_per_second: requests.bytes / PERIOD.as_secs(),
        waiting: requests.waiting,
        mean_seconds: all.map(|it| it.mean_micros as f64 / 1e6),
        longest_seconds: all.map(|it| it.longest_micros as f64 / 1e6),
        causes: shares(&requests, parts.iter().flat_map(|(_, it)| &it.causes), rest),
    }
}

/// Whether any guest's requests were served on another host. The present `owner` may have got the disk only since.
fn was_forwarded(parts: &Parts, owner: &HostName) -> bool {
    let servers = parts
        .iter()
        .filter(|(_, it)| it.causes.contains_key(&Cause::Drive));
    let mut servers = Vec::from_iter(servers.map(|(host, _)| *host));
    if servers.is_empty() {
        servers.push(owner);
    }
    (parts.iter()).any(|(host, it)| it.guests.is_some() && servers != [*host])
}

fn done(requests: &GuestRequests) -> f64 {
    requests.counts.iter().map(|count| *count as f64).sum()
}

/// Joins the requests of two hosts. The mean is that of the slower host, whose guest is the one to look at.
fn merge(one: GuestRequests, other: GuestRequests) -> GuestRequests {
    GuestRequests {
        counts: std::array::from_fn(|at| one.counts[at].saturating_add(other.counts[at])),
        bytes: one.bytes.saturating_add(other.bytes),
        waiting: one.waiting.saturating_add(other.waiting),
        mean_micros: one.mean_micros.max(other.mean_micros),
        longest_micros: one.longest_micros.max(other.longest_micros),
        waited_micros: one.waited_micros.saturating_add(other.waited_micros),
    }
}

/// Shares the time that `requests` have waited among its causes. What the hosts have not `explained` goes to `rest`,
/// which is `None` if the guests are on the owner's host.
fn shares<'a>(
    requests: &GuestRequests,
    explained: impl Iterator<Item = (&'a Cause, &'a u64)>,
    rest: Option<Cause>,
) -> BTreeMap<Cause, f64> {
    let mut times = BTreeMap::<Cause, f64>::new();
    for (cause, micros) in explained.filter(|_| requests.waited_micros > 0) {
        *times.entry(*cause).or_default() += *micros as f64;
    }
    let unexplained = (requests.waited_micros as f64 - times.values().sum::<f64>()).max(0.0);
    let rest = rest.unwrap_or(match unexplained <= OWN_WORK_MICROS * done(requests) {
        true => Cause::Drive,
        false => Cause::Unknown,
    });
    *times.entry(rest).or_default() += unexplained;
    times.retain(|_, time| *time > 0.0);
    let whole: f64 = times.values().sum();
    times.values_mut().for_each(|time| *time /= whole);
    times
}

/// The disks that `host` has just used or served, and those that it owns, whose requests may not even reach it.
fn disks_of(cluster: &Cluster, host: &HostName) -> BTreeSet<DiskId> {
    let Some(status) = cluster.host_status(host) else {
        return BTreeSet::new();
    };
    let is_owned =
        |disk: &DiskId| (cluster.catalog.disks.get(disk)).is_some_and(|it| it.owner.host == *host);
    let owned = status.copies.values().map(|it| it.disk).filter(is_owned);
    let activity = status.activities.of(shown_period(cluster.now));
    let active = activity.into_iter().flat_map(|it| it.disks.keys().copied());
    owned.chain(active).collect()
}

/// Ranks the disks that had requests, or those of them that are of `host`, and shows `limit` of them.
pub fn busiest(
    cluster: &Cluster,
    order: TopOrder,
    limit: usize,
    host: Option<&HostName>,
) -> Busiest {
    let period = shown_period(cluster.now);
    let chosen = host.map(|host| disks_of(cluster, host));
    let is_chosen = |disk| chosen.as_ref().is_none_or(|it| it.contains(disk));
    // The cluster's lock is held, so the fleet is walked only once, and nothing is hashed.
    let (mut guests, mut requests, mut bytes) = (Vec::new(), 0.0, 0_u64);
    for (host, status) in cluster.fleet.hosts.iter() {
        for (disk, part) in status
            .activities
            .of(period)
            .into_iter()
            .flat_map(|it| &it.disks)
        {
            if let Some(guest) = part.guests.as_ref().filter(|_| is_chosen(disk)) {
                let score = match order {
                    TopOrder::Latency => guest.mean_micros as f64,
                    TopOrder::Iops => done(guest),
                    TopOrder::Bandwidth => guest.bytes as f64,
                };
                guests.push((disk.as_u128(), host, score));
                requests += done(guest);
                bytes = bytes.saturating_add(guest.bytes);
            }
        }
    }
    guests.sort_unstable_by_key(|(disk, ..)| *disk);
    let disks = Vec::from_iter(
        guests
            .chunk_by(|one, other| one.0 == other.0)
            .map(|guests| {
                let scores = guests.iter().map(|(.., score)| *score);
                match order {
                    TopOrder::Latency => (scores.fold(0.0, f64::max), guests),
                    TopOrder::Iops | TopOrder::Bandwidth => (scores.sum(), guests),
                }
            }),
    );
    let count = disks.len() as u64;
    let ranked = first_of(disks, limit, |one, other| other.0.total_cmp(&one.0));
    let first = ranked.into_iter().filter_map(|(_, guests)| {
        let record = cluster.catalog.disks.get(&DiskId::from_u128(guests[0].0))?;
        Some(with_guests_on(
            cluster,
            record,
            guests.iter().map(|(_, host, _)| *host),
        ))
    });
    Busiest {
        count,
        requests_per_second: requests / PERIOD.as_secs_f64(),
        bytes_per_second: bytes / PERIOD.as_secs(),
        first: first.collect(),
    }
}

/// Returns the first `limit` of `all` in `order`, without sorting the rest.
fn first_of<T>(
    mut all: Vec<T>,
    limit: usize,
    order: impl Fn(&T, &T) -> std::cmp::Ordering,
) -> Vec<T> {
    if all.len() > limit {
        all.select_nth_unstable_by(limit, &order);
        all.truncate(limit);
    }
    all.sort_by(order);
    all
}

#[cfg(test)]
mod tests {
    use super::*;

    fn split(waited_micros: u64, at_drive: u64, rest: Option<Cause>) -> Vec<(Cause, f64)> {
        let requests = GuestRequests {
            counts: [10, 0, 0],
            waited_micros,
            ..GuestRequests::default()
        };
        Vec::from_iter(shares(
            &requests,
            [(&Cause::Drive, &at_drive)].into_iter(),
            rest,
        ))
    }

    #[test]
    fn the_path_has_what_the_owner_does_not_explain_and_never_less_than_nothing() {
        let path = Some(Cause::Path);
        assert_eq!(
            split(4000, 1000, path),
            [(Cause::Drive, 0.25), (Cause::Path, 0.75)]
        );
        assert_eq!(split(1000, 1010, path), [(Cause::Drive, 1.0)]);
        assert_eq!(split(0, 1000, path), []);
    }

    #[test]
    fn the_path_is_blamed_by_where_requests_were_served_and_not_by_where_the_disk_is_now() {
        let [ash, birch] = ["ash", "birch"].map(|name| name.parse::<HostName>().unwrap());
        let part = |has_guest: bool, serves: bool| DiskActivity {
            guests: has_guest.then(GuestRequests::default),
            causes: serves.then_some((Cause::Drive, 1)).into_iter().collect(),
        };
        let (both, guest, server) = (part(true, true), part(true, false), part(false, true));
        assert!(!was_forwarded(&vec![(&ash, &both)], &birch));
        assert!(was_forwarded(
            &vec![(&ash, &guest), (&birch, &server)],
            &ash
        ));
        assert!(was_forwarded(&vec![(&ash, &guest)], &birch));
    }

    #[test]
    fn a_long_wait_that_a_local_owner_has_not_seen_is_not_blamed_on_its_drive() {
        assert_eq!(split(1050, 1000, None), [(Cause::Drive, 1.0)]);
        assert_eq!(
            split(4000, 1000, None),
            [(Cause::Drive, 0.25), (Cause::Unknown, 0.75)]
        );
    }
}
