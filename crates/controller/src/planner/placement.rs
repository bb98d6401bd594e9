//! The best host for a new copy.

use std::collections::BTreeMap;

use tidewater_ownership::HostName;

use super::model::{Disk, Site, Sites};

/// The best of this many faultless hosts is good enough, whatever the size of the fleet.
const CHOICES: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    Move,
    Standby,
}

/// What ruled each host out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, thiserror::Error)]
#[error(
    "of the other hosts, {down} are down, {cordoned} cordoned, {full} without room, and \
     {occupied} hold a copy already. Add a host, free some space, or `tidewater host uncordon` one"
)]
pub struct NoPlace {
    pub down: usize,
    pub cordoned: usize,
    pub full: usize,
    pub occupied: usize,
}

/// Lower is better, and earlier fields count for more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Cost {
    /// Moving onto the standby leaves the new standby on the host that was to be left.
    displaces_standby: bool,
    unreachable: bool,
    apart_from_siblings: bool,
    shares_rack_with_other_copy: bool,
    lacks_seed: bool,
    crosses_capped_uplink: bool,
    other_senders: usize,
    departs_from_plan: bool,
    incoming_bytes: u64,
    tenths_full: u64,
    copies: u64,
    /// So that placements made side by side do not all choose the same host.
    scatter: u64,
}

impl Cost {
    /// No host that comes later among the candidates can be better, except by being emptier.
    fn is_faultless(self) -> bool {
        let is_risky =
            self.displaces_standby || self.unreachable || self.shares_rack_with_other_copy;
        !is_risky && !self.crosses_capped_uplink && self.other_senders == 0
    }
}

/// What is known about the network at this moment.
pub(super) trait Traffic {
    fn is_silent(&self, destination: &HostName) -> bool;
    fn other_senders(&self, source: &HostName, destination: &HostName) -> usize;
}

struct Quiet;

impl Traffic for Quiet {
    fn is_silent(&self, _: &HostName) -> bool {
        false
    }

    fn other_senders(&self, _: &HostName, _: &HostName) -> usize {
        0
    }
}

/// Chooses a host for an operator's own move or standby.
pub fn place(sites: &Sites, disk: &Disk, purpose: Purpose) -> Result<HostName, NoPlace> {
    place_together(sites, &[disk], purpose, &Quiet)
}

/// Chooses one host for all of `disks`. What they have reserved must not count as incoming.
pub(super) fn place_together(
    sites: &Sites,
    disks: &[&Disk],
    purpose: Purpose,
    traffic: &impl Traffic,
) -> Result<HostName, NoPlace> {
    let mut no_place = NoPlace::default();
    let mut best: Option<(Cost, &HostName)> = None;
    let wishes: Vec<_> = disks
        .iter()
        .map(|disk| Constraints::new(sites, disk, purpose))
        .collect();
    let mut faultless = 0;
    for (number, (host, site)) in (0..).zip(candidates(sites, disks)) {
        if faultless == CHOICES {
            break;
        }
        let needed = disks.iter().map(|disk| disk.bytes_needed_on(host));
        if disks.iter().any(|disk| disk.owner == *host) {
            continue;
        } else if !site.up {
            no_place.down += 1;
        } else if !site.is_open() {
            no_place.cordoned += 1;
        } else if disks.iter().any(|disk| is_occupied(disk, host, purpose)) {
            no_place.occupied += 1;
        } else if needed.fold(0, u64::saturating_add) > site.room_bytes() {
            no_place.full += 1;
        } else {
            let costs = wishes
                .iter()
                .map(|wish| wish.cost(number, host, site, traffic));
            let candidate = costs.max().map(|cost| (cost, host));
            faultless += usize::from(candidate.is_some_and(|(cost, _)| cost.is_faultless()));
            best = best.into_iter().chain(candidate).min();
        }
    }
    best.map(|(_, host)| host.clone()).ok_or(no_place)
}

/// Every host once: those that the disks have a reason to like, then the rest from anywhere on.
fn candidates<'a>(
    sites: &'a Sites,
    disks: &[&'a Disk],
) -> impl Iterator<Item = (&'a HostName, &'a Site)> {
    let liked = disks.iter().flat_map(|disk| {
        let seeds = disk.seeds.iter().map(|(host, _)| host);
        seeds
            .chain(&disk.siblings)
            .chain(disk.job.iter().map(|job| &job.to))
    });
    let liked: BTreeMap<_, _> = liked
        .filter_map(|host| sites.hosts.get_key_value(host))
        .collect();
    let seed = disks.first().map_or(0, |disk| disk.id.as_u64_pair().1);
    let start = fastrand::Rng::with_seed(seed).usize(..=sites.hosts.len());
    let all = sites
        .hosts
        .iter()
        .skip(start)
        .chain(sites.hosts.iter().take(start));
    liked
        .clone()
        .into_iter()
        .chain(all.filter(move |(host, _)| !liked.contains_key(host)))
}

fn is_occupied(disk: &Disk, host: &HostName, purpose: Purpose) -> bool {
    let is_standby = disk.standby.as_ref() == Some(host);
    let is_destination = disk.job.as_ref().is_some_and(|job| job.to == *host);
    disk.replacement.as_ref() == Some(host)
        || match purpose {
            Purpose::Standby => is_standby || is_destination,
            // A move can start toward the standby, but cannot turn to it.
            Purpose::Move => is_standby && disk.job.is_some() && !is_destination,
        }
}

/// All that a cost depends on besides the candidate, looked up once for the whole fleet.
struct Constraints<'a> {
    disk: &'a Disk,
    planned: Option<&'a HostName>,
    siblings: Option<&'a HostName>,
    other_copys_rack: Option<&'a String>,
    /// The owner's rack, if leaving it crosses a cap and there is a choice.
    capped_rack: Option<&'a String>,
}

impl<'a> Constraints<'a> {
    fn new(sites: &'a Sites, disk: &'a Disk, purpose: Purpose) -> Self {
        let is_move = purpose == Purpose::Move;
        let rack = |host| sites.hosts.get(host).map(|site| &site.rack);
        let has_open_host = |rack: &String| {
            sites
                .hosts
                .values()
                .any(|site| site.rack == *rack && site.is_open())
        };
        let destination = disk.job.as_ref().map(|job| &job.to);
        let other_copy = if is_move {
            disk.standby.as_ref()
        } else {
            destination.or(Some(&disk.owner))
        };
        Self {
            disk,
            planned: destination.filter(|_| is_move),
            siblings: disk.siblings.as_ref().filter(|_| is_move),
            other_copys_rack: other_copy.and_then(rack),
            capped_rack: rack(&disk.owner)
                .filter(|rack| sites.rack_uplinks.contains_key(*rack) && has_open_host(rack)),
        }
    }

    fn cost(&self, number: u64, host: &HostName, site: &Site, traffic: &impl Traffic) -> Cost {
        let disk = self.disk;
        let (high, low) = disk.id.as_u64_pair();
        Cost {
            displaces_standby: disk.standby.as_ref() == Some(host),
            unreachable: traffic.is_silent(host) || disk.abandoned.contains(host),
            apart_from_siblings: self.siblings.is_some_and(|there| there != host),
            shares_rack_with_other_copy: self.other_copys_rack == Some(&site.rack),
            lacks_seed: disk.seeds.iter().all(|(holder, _)| holder != host),
            crosses_capped_uplink: self.capped_rack.is_some_and(|rack| *rack != site.rack),
            other_senders: traffic.other_senders(&disk.owner, host),
            departs_from_plan: self.planned != Some(host),
            incoming_bytes: site.incoming_bytes,
            tenths_full: site.capacity_bytes.saturating_sub(site.free_bytes)
                / (site.capacity_bytes / 10).max(1),
            copies: site.copies,
            scatter: fastrand::Rng::with_seed(high ^ low ^ number).u64(..),
        }
    }
}
