//! Chooses the host for a new copy.
//!
//! Hosts that are down, cordoned or full, or that have a conflicting copy, are ruled out. Each
//! other candidate gets a [`Cost`], and the lowest cost wins.

use std::collections::BTreeMap;
use std::fmt;

use tidewater_ownership::HostName;

use super::model::{Disk, Site, Sites};

/// The search ends once this many faultless hosts have been compared, so that its cost does not
/// grow with the fleet. The number is a judgement.
const CANDIDATES_MAX: usize = 64;

/// What a new copy is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// The copy is the destination of a move.
    Move,
    /// The copy is a standby, or the replacement for one.
    Standby,
}

/// No host can take the copy. Each host is counted under the first reason that ruled it out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct NoPlace {
    /// The hosts that are down.
    pub down: usize,
    /// The hosts that are cordoned or being evacuated.
    pub cordoned: usize,
    /// The hosts that lack the space.
    pub full: usize,
    /// The hosts that already have a copy which rules out another.
    pub occupied: usize,
    /// The hosts that cannot run the disk's VM, for lack of memory or of a libvirt service.
    pub unfit: usize,
    /// Whether only one host was considered, because the copy is returning to it or was sent there.
    pub is_home: bool,
}

impl fmt::Display for NoPlace {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self {
            down,
            cordoned,
            full,
            occupied,
            unfit,
            is_home,
        } = *self;
        if !is_home {
            let unfit = match unfit {
                0 => String::new(),
                count => format!("{count} lack the memory or the libvirt service for its VM, "),
            };
            return write!(
                formatter,
                "of the other hosts, {down} are down, {cordoned} cordoned, {full} without room, {unfit}and \
                 {occupied} hold a copy already. Add a host, free some space, or `tidewater host uncordon` one"
            );
        }
        let problem = match (down, cordoned, full) {
            (1, ..) => "is down",
            (_, 1, _) => "is cordoned",
            (.., 1) => "has no room",
            _ if unfit == 1 => "lacks the memory or the libvirt service for its VM",
            _ => "has another copy of the disk",
        };
        write!(formatter, "the host that it must go to {problem}")
    }
}

/// The drawbacks of one host. Costs are compared field by field, so an earlier field outweighs all
/// later ones, and lower is better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Cost {
    /// A move to the standby's host exchanges roles, which would leave the standby on the host that
    /// is to be emptied.
    displaces_standby: bool,
    unreachable: bool,
    /// An evacuation is being prepared for the host, so the copy would soon have to move again.
    is_to_be_emptied: bool,
    apart_from_siblings: bool,
    shares_rack_with_other_copy: bool,
    lacks_seed: bool,
    crosses_capped_uplink: bool,
    other_senders: usize,
    departs_from_plan: bool,
    incoming_bytes: u64,
    tenths_full: u64,
    copies: u64,
    /// A random tie-breaker, so that simultaneous placements do not all choose the same host.
    scatter: u64,
}

impl Cost {
    /// Whether the host has no serious drawback. A later candidate can then be better only by being
    /// emptier.
    fn is_faultless(self) -> bool {
        let is_risky =
            self.displaces_standby || self.unreachable || self.shares_rack_with_other_copy;
        let is_costly = self.is_to_be_emptied || self.crosses_capped_uplink;
        !is_risky && !is_costly && self.other_senders == 0
    }
}

/// What is known about the network at this moment.
pub(super) trait Traffic {
    fn is_silent(&self, destination: &HostName) -> bool;
    fn other_senders(&self, source: &HostName, destination: &HostName) -> usize;
}

/// The [`Traffic`] of a network in which nothing is under way.
pub(super) struct Quiet;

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

/// Chooses the host for a new disk that will have `data_bytes` from the start.
///
/// A thin disk takes no space yet, so the number of copies decides among hosts that are about equally
/// full. Otherwise all new disks would go to one host.
pub fn place_new(sites: &Sites, data_bytes: u64) -> Result<HostName, NoPlace> {
    let mut no_place = NoPlace::default();
    let is_candidate = |(_, site): &(&HostName, &Site)| {
        let ruled_out = match site {
            Site { up: false, .. } => &mut no_place.down,
            _ if !site.is_open() => &mut no_place.cordoned,
            _ if !site.has_room_for(data_bytes) => &mut no_place.full,
            _ => return true,
        };
        *ruled_out += 1;
        false
    };
    let cost = |(_, site): &(&HostName, &Site)| {
        let taken_bytes = site.capacity_bytes.saturating_sub(site.room_bytes());
        let tenths_full = taken_bytes / (site.capacity_bytes / 10).max(1);
        (site.preparation.is_some(), tenths_full, site.copies)
    };
    let best = sites.hosts.iter().filter(is_candidate).min_by_key(cost);
    best.map(|(host, _)| host.clone()).ok_or(no_place)
}

/// Chooses a host for an operator's move of all of `disks`, and of the machine that goes with them.
pub fn place_vm(sites: &Sites, disks: &[&Disk]) -> Result<HostName, NoPlace> {
    place_together(sites, disks, Purpose::Move, &Quiet)
}

/// Chooses one host for the standbys of all of a VM's `disks`.
pub fn place_standbys(sites: &Sites, disks: &[&Disk]) -> Result<HostName, NoPlace> {
    place_together(sites, disks, Purpose::Standby, &Quiet)
}

/// Checks that `host` can take the standbys of all `disks`.
pub(super) fn place_standbys_on(
    sites: &Sites,
    disks: &[&Disk],
    host: &HostName,
) -> Result<HostName, NoPlace> {
    let sent_there = |disk: &&Disk| Disk {
        standby_home: Some(host.clone()),
        ..(*disk).clone()
    };
    let disks = Vec::from_iter(disks.iter().map(sent_there));
    place_standbys(sites, &Vec::from_iter(&disks))
}

/// Chooses one host for all of `disks`. The caller must first subtract the space that these disks
/// have reserved from [`Site::incoming_bytes`].
pub(super) fn place_together(
    sites: &Sites,
    disks: &[&Disk],
    purpose: Purpose,
    traffic: &impl Traffic,
) -> Result<HostName, NoPlace> {
    let mut no_place = NoPlace::default();
    let mut best: Option<(Cost, &HostName)> = None;
    let constraints: Vec<_> = disks
        .iter()
        .map(|disk| Constraints::new(sites, disk, purpose))
        .collect();
    let mut faultless = 0;
    let home = disks.first().and_then(|disk| match purpose {
        Purpose::Move => disk.home.as_ref(),
        Purpose::Standby => disk.standby_home.as_ref(),
    });
    no_place.is_home = home.is_some();
    let order = disks.first().and_then(|disk| disk.order);
    let ignores_cordon = home.is_some() && order.is_some_and(|order| order.ignores_cordon);
    let at_home = home.and_then(|host| sites.hosts.get_key_value(host));
    let anywhere = home.is_none().then(|| candidates(sites, disks));
    for (number, (host, site)) in
        (0..).zip(at_home.into_iter().chain(anywhere.into_iter().flatten()))
    {
        if faultless == CANDIDATES_MAX {
            break;
        }
        if disks.iter().any(|disk| disk.owner == *host) {
            continue;
        } else if !site.up {
            no_place.down += 1;
        } else if site.evacuating
            || (site.cordoned && !ignores_cordon)
            || constraints.iter().any(|it| it.is_leaving(site))
        {
            no_place.cordoned += 1;
        } else if disks.iter().any(|disk| is_occupied(disk, host, purpose)) {
            no_place.occupied += 1;
        } else if !site.can_take(host, disks) {
            no_place.full += 1;
        } else if purpose == Purpose::Move && !site.can_run(disks) {
            no_place.unfit += 1;
        } else {
            let costs = constraints
                .iter()
                .map(|constraint| constraint.cost(number, host, site, traffic));
            let candidate = costs.max().map(|cost| (cost, host));
            faultless += usize::from(candidate.is_some_and(|(cost, _)| cost.is_faultless()));
            best = best.into_iter().chain(candidate).min();
        }
    }
    best.map(|(_, host)| host.clone()).ok_or(no_place)
}

/// Yields every host once. First come the hosts with a stale copy, a disk of the same VM or the
/// planned move. The rest follow from a starting point that depends on the disk's id.
fn candidates<'a>(
    sites: &'a Sites,
    disks: &[&'a Disk],
) -> impl Iterator<Item = (&'a HostName, &'a Site)> {
    let preferred = disks.iter().flat_map(|disk| {
        let seeds = disk.seeds.iter().map(|(host, _)| host);
        seeds
            .chain(&disk.siblings)
            .chain(disk.job.iter().map(|job| &job.to))
    });
    let preferred: BTreeMap<_, _> = preferred
        .filter_map(|host| sites.hosts.get_key_value(host))
        .collect();
    let seed = disks.first().map_or(0, |disk| disk.id.as_u64_pair().1);
    let start = fastrand::Rng::with_seed(seed).usize(..=sites.hosts.len());
    let all = sites
        .hosts
        .iter()
        .skip(start)
        .chain(sites.hosts.iter().take(start));
    preferred
        .clone()
        .into_iter()
        .chain(all.filter(move |(host, _)| !preferred.contains_key(host)))
}

/// Whether `host` already has a copy of `disk` that rules out a new one for `purpose`.
fn is_occupied(disk: &Disk, host: &HostName, purpose: Purpose) -> bool {
    let is_standby = disk.standby.as_ref() == Some(host);
    let is_destination = disk.job.as_ref().is_some_and(|job| job.to == *host);
    // A standby that returns supersedes any replacement that was prepared for it.
    let is_returning = purpose == Purpose::Standby && disk.standby_home.is_some();
    (disk.replacement.as_ref() == Some(host) && !is_returning)
        || match purpose {
            Purpose::Standby => is_standby || is_destination,
            Purpose::Move if disk.would_hold_up_returning_standby(host) => true,
            Purpose::Move if disk.standby_differs => is_standby,
            // A new move may go to the standby's host, but an existing move cannot be redirected
            // there.
            Purpose::Move => is_standby && disk.job.is_some() && !is_destination,
        }
}

/// The facts about one disk that its costs depend on, looked up once for all candidates.
struct Constraints<'a> {
    disk: &'a Disk,
    planned: Option<&'a HostName>,
    siblings: Option<&'a HostName>,
    other_copys_rack: Option<&'a String>,
    /// The owner's rack, if leaving it crosses a cap and there is a choice.
    capped_rack: Option<&'a String>,
    /// The id of the preparation that wants the copy, if one does.
    preparation: Option<&'a String>,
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
        let leaves = match purpose {
            Purpose::Move => disk.order.map(|_| &disk.owner),
            Purpose::Standby => disk.standby.as_ref(),
        };
        Self {
            disk,
            preparation: leaves.and_then(|host| sites.hosts.get(host)?.preparation.as_ref()),
            planned: destination.filter(|_| is_move),
            siblings: disk.siblings.as_ref().filter(|_| is_move),
            other_copys_rack: other_copy.and_then(rack),
            capped_rack: rack(&disk.owner)
                .filter(|rack| sites.rack_uplinks.contains_key(*rack) && has_open_host(rack)),
        }
    }

    /// Whether `site` is among the hosts that the copy is being prepared to leave.
    fn is_leaving(&self, site: &Site) -> bool {
        self.preparation.is_some() && site.preparation.as_ref() == self.preparation
    }

    fn cost(&self, number: u64, host: &HostName, site: &Site, traffic: &impl Traffic) -> Cost {
        let disk = self.disk;
        let (high, low) = disk.id.as_u64_pair();
        Cost {
            displaces_standby: disk.standby.as_ref() == Some(host),
            unreachable: traffic.is_silent(host) || disk.abandoned.contains(host),
            is_to_be_emptied: site.preparation.is_some(),
            apart_from_siblings: self.siblings.is_some_and(|there| there != host),
            shares_rack_with_other_copy: self.other_copys_rack == Some(&site.rack),
            lacks_seed: disk.seeds.iter().all(|(seed_host, _)| seed_host != host),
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
