//! Chooses the host for a new copy.
//!
//! Hosts that the rule of placement refuses, or that have a conflicting copy, are ruled out. Each
//! other candidate gets a [`Cost`], and the lowest cost wins.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_ownership::HostName;

use super::fitness::{NoPlace, Wants};
use super::model::{Disk, Site, Sites};
use crate::rule::{Candidate, Seat, Unfit};

/// The search ends once this many faultless hosts have been compared, so that its cost does not
/// grow with the fleet. The number is a judgement.
const CANDIDATES_MAX: usize = 64;
/// The search also ends after this many times as many hosts whose only fault is that others send to them. In a large
/// evacuation that is true of all, and each placement would compare the whole fleet (`journal/controller-cost.md`).
const BUSY_PER_FAULTLESS: usize = 4;
/// A search walks the hosts in strides of one of these. Each is a prime above any fleet's size, so it meets every host.
const STRIDES: [usize; 8] = [
    1_000_003, 1_299_709, 2_750_159, 4_256_233, 5_800_079, 7_368_787, 8_960_453, 15_485_863,
];

/// How many faultless hosts each of this many `placements` in one round compares. Thousands of choices spread about
/// as evenly with the best of eight (`journal/reconciler.md`).
pub(super) fn sample_size(placements: usize) -> usize {
    if placements < 1000 { CANDIDATES_MAX } else { 8 }
}

/// What a new copy is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// The copy is the destination of a move.
    Move,
    /// The copy is a standby, or the replacement for one.
    Standby,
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
    is_slow: bool,
    /// A standby of a moving disk would share a rack with the other end of that move.
    shares_rack_with_third_copy: bool,
    /// A standby could take over only by breaking its VM's rule.
    is_beside_its_group: bool,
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
    /// Whether the host has no serious drawback. A later candidate can then be better only by having fewer senders, or
    /// by being emptier. A sound host with no other sender is *faultless*.
    fn is_sound(self) -> bool {
        let is_risky =
            self.displaces_standby || self.unreachable || self.shares_rack_with_other_copy;
        let is_costly = self.is_slow || self.is_to_be_emptied || self.is_beside_its_group;
        !is_risky && !is_costly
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
    place_together(sites, &[disk], purpose, &Quiet, CANDIDATES_MAX)
}

/// Chooses the host for a new disk that will have `data_bytes` from the start.
///
/// A thin disk takes no space yet, so the number of copies decides among hosts that are about equally
/// full. Otherwise all new disks would go to one host.
pub fn place_new(sites: &Sites, wants: &Wants, data_bytes: u64) -> Result<HostName, NoPlace> {
    let mut no_place = NoPlace::default();
    let is_candidate = |(host, site): &(&HostName, &Site)| {
        let candidate = Candidate {
            has_room: site.has_room_for(data_bytes),
            ..site.candidate(host, false)
        };
        let verdict = sites.ask(&candidate, wants, Seat::Disks);
        verdict.map_err(|why| no_place.count(host, why)).is_ok()
    };
    let cost = |(_, site): &(&HostName, &Site)| {
        (
            site.preparation.is_some(),
            site.space.tenths_full(),
            site.copies,
        )
    };
    let best = sites.hosts.iter().filter(is_candidate).min_by_key(cost);
    best.map(|(host, _)| host.clone()).ok_or(no_place)
}

/// Chooses a host for an operator's move of all of `disks`, and of the machine that goes with them.
pub fn place_vm(sites: &Sites, disks: &[&Disk]) -> Result<HostName, NoPlace> {
    place_together(sites, disks, Purpose::Move, &Quiet, CANDIDATES_MAX)
}

/// Chooses the host with the least room that can take all of `disks`. It keeps them out of their standbys' racks if
/// it can.
pub(super) fn place_tightly(sites: &Sites, disks: &[&Disk]) -> Option<HostName> {
    let purpose = Purpose::Move;
    let all = Vec::from_iter(disks.iter().map(|it| Constraints::new(sites, it, purpose)));
    let suits = |(host, site): &(&HostName, &Site)| {
        let is_free = |it: &Constraints| {
            it.disk.owner != **host
                && it.disk.standby.as_ref() != Some(host)
                && is_allowed(&it.disk.only_to, host)
                && !it.is_leaving(site)
                && !is_occupied(it.disk, host, purpose)
        };
        let candidate = site.candidate(host, disks.iter().any(|it| !it.only_to.is_empty()));
        all.iter().all(is_free) && sites.check_site(site, candidate, disks, purpose).is_ok()
    };
    let cost = |(_, site): &(&HostName, &Site)| {
        let shares_rack = all.iter().any(|it| it.other_copys_rack == Some(&site.rack));
        (shares_rack, site.space.room_bytes())
    };
    let (host, _) = sites.hosts.iter().filter(suits).min_by_key(cost)?;
    Some(host.clone())
}

/// Chooses one host for the standbys of all of a VM's `disks`.
pub fn place_standbys(sites: &Sites, disks: &[&Disk]) -> Result<HostName, NoPlace> {
    place_together(sites, disks, Purpose::Standby, &Quiet, CANDIDATES_MAX)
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

/// Chooses one host for all of `disks`. The caller must first release the space that is promised to them.
pub(super) fn place_together(
    sites: &Sites,
    disks: &[&Disk],
    purpose: Purpose,
    traffic: &impl Traffic,
    sample_size: usize,
) -> Result<HostName, NoPlace> {
    let mut no_place = NoPlace::default();
    let mut best: Option<(Cost, &HostName)> = None;
    let mut slow_but_apart = None;
    let constraints: Vec<_> = disks
        .iter()
        .map(|disk| Constraints::new(sites, disk, purpose))
        .collect();
    let (mut sound, mut faultless) = (0, 0);
    let home = disks.first().and_then(|disk| match purpose {
        Purpose::Move => disk.home.as_ref(),
        Purpose::Standby => disk.standby_home.as_ref(),
    });
    no_place.is_home = home.is_some();
    let order = disks.first().and_then(|disk| disk.order);
    let lists = || {
        let all = disks.iter().map(|disk| match purpose {
            Purpose::Move => &*disk.only_to,
            Purpose::Standby => &*disk.standby_only_to,
        });
        all.filter(|list| !list.is_empty())
    };
    let listed = lists().next().filter(|_| home.is_none());
    no_place.is_listed = listed.is_some();
    let is_named =
        listed.is_some() || (home.is_some() && order.is_some_and(|it| it.ignores_cordon));
    let on_every_list =
        (listed.into_iter().flatten()).filter(|it| lists().all(|list| list.contains(*it)));
    let fixed =
        (home.into_iter().chain(on_every_list)).filter_map(|it| sites.hosts.get_key_value(it));
    let capped_rack = constraints.first().and_then(|it| it.capped_rack);
    let anywhere =
        (home.is_none() && listed.is_none()).then(|| candidates(sites, disks, capped_rack));
    for (number, (host, site)) in (0..).zip(fixed.chain(anywhere.into_iter().flatten())) {
        if faultless == sample_size || sound == BUSY_PER_FAULTLESS * sample_size {
            break;
        }
        if disks.iter().any(|disk| disk.owner == *host) {
            no_place.occupied += usize::from(no_place.is_listed);
            continue;
        }
        let mut candidate = site.candidate(host, is_named);
        candidate.is_insisted_on &= listed.is_none_or(|list| list.len() == 1);
        candidate.is_closed |= constraints.iter().any(|it| it.is_leaving(site));
        match sites.check_site(site, candidate, disks, purpose) {
            Err(why @ Unfit::Immobile(_)) => {
                no_place.count(host, why);
                break;
            }
            Err(why @ (Unfit::Down | Unfit::Closed)) => no_place.count(host, why),
            _ if disks.iter().any(|it| is_occupied(it, host, purpose)) => no_place.occupied += 1,
            Err(why @ Unfit::Slow(_)) if purpose == Purpose::Standby => {
                candidate.is_insisted_on = true;
                if sites.check_site(site, candidate, disks, purpose).is_ok()
                    && constraints
                        .iter()
                        .all(|it| it.other_copys_rack != Some(&site.rack))
                {
                    slow_but_apart = Some(host);
                }
                no_place.count(host, why);
            }
            Err(why) => no_place.count(host, why),
            Ok(()) => {
                let cost = |it: &Constraints| Cost {
                    is_beside_its_group: purpose == Purpose::Standby
                        && sites.ask(&candidate, &it.disk.wants, Seat::Disks).is_err(),
                    ..it.cost(number, host, site, traffic)
                };
                let cost = constraints.iter().map(cost).max();
                if let Some(cost) = cost.filter(|it| it.is_sound()) {
                    sound += 1;
                    faultless += usize::from(cost.other_senders == 0);
                }
                best = best.into_iter().chain(cost.map(|it| (it, host))).min();
            }
        }
    }
    // A slow standby protects a disk better than one in its owner's rack does.
    let choose = |(cost, host): (Cost, _)| {
        slow_but_apart
            .filter(|_| cost.shares_rack_with_other_copy)
            .unwrap_or(host)
    };
    best.map(choose).cloned().ok_or(no_place)
}

/// Whether `host` is among those that an evacuation is limited to, or there is no such limit.
pub(super) fn is_allowed(only_to: &BTreeSet<HostName>, host: &HostName) -> bool {
    only_to.is_empty() || only_to.contains(host)
}

/// Yields every host once. First come those that the disks prefer, and those in `capped_rack`. The rest follow
/// in an order that depends on the disk's id.
fn candidates<'a>(
    sites: &'a Sites,
    disks: &[&'a Disk],
    capped_rack: Option<&'a String>,
) -> impl Iterator<Item = (&'a HostName, &'a Site)> {
    let preferred: BTreeMap<_, _> = (disks.iter().flat_map(|disk| disk.preferred_hosts()))
        .filter_map(|host| sites.hosts.get_key_value(host))
        .collect();
    let seed = disks.first().map_or(0, |disk| disk.id.as_u64_pair().1);
    let mut random = fastrand::Rng::with_seed(seed);
    // Hosts that are emptied together, or share a rack, have adjacent names. Every search that began among them and went
    // by name would choose among the same few that follow.
    let (count, stride) = (sites.hosts.len(), STRIDES[random.usize(..STRIDES.len())]);
    let start = random.usize(..=count);
    let all =
        (0..count).filter_map(move |step| sites.hosts.get_index((start + step * stride) % count));
    let is_near = move |(_, site): &(_, &Site)| capped_rack == Some(&site.rack);
    let near = capped_rack.map(|_| all.clone().filter(is_near));
    let all = (near.into_iter().flatten()).chain(all.filter(move |it| !is_near(it)));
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
    third_copys_rack: Option<&'a String>,
    /// The owner's rack, if leaving it crosses a cap and there is a choice.
    capped_rack: Option<&'a String>,
    /// The id of the preparation that wants the copy, if one does.
    preparation: Option<&'a String>,
}

impl<'a> Constraints<'a> {
    fn new(sites: &'a Sites, disk: &'a Disk, purpose: Purpose) -> Self {
        let is_move = purpose == Purpose::Move;
        let rack = |host| sites.hosts.get(host).map(|site| &site.rack);
        let destination = disk.job.as_ref().map(|job| &job.to);
        // A disk whose move is only prepared may stay with its owner for days. But a standby that is
        // evacuated too takes over only after that move.
        let (other_copy, third_copy) = match &disk.job {
            _ if is_move => (disk.standby.as_ref(), None),
            Some(job) if !job.background || disk.standby_must_leave => {
                (destination, Some(&disk.owner))
            }
            _ => (Some(&disk.owner), destination),
        };
        let leaves = match purpose {
            Purpose::Move => disk.order.map(|_| &disk.owner),
            Purpose::Standby => disk.standby.as_ref(),
        };
        Self {
            disk,
            preparation: leaves.and_then(|host| sites.hosts.get(host)?.preparation.as_ref()),
            planned: destination.filter(|_| is_move),
            // Siblings that are only on their way to a slow host leave it too.
            siblings: (disk.siblings.as_ref()).filter(|host| {
                is_move && !(destination == Some(*host) && sites.is_ailing(host, disk))
            }),
            other_copys_rack: other_copy.and_then(rack),
            third_copys_rack: third_copy.and_then(rack),
            capped_rack: rack(&disk.owner).filter(|rack| {
                sites.rack_uplinks.contains_key(*rack) && !sites.closed_racks.contains(*rack)
            }),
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
            is_slow: site.traits.is_suspect || disk.wants.needs.avoided.contains(host),
            shares_rack_with_third_copy: self.third_copys_rack == Some(&site.rack),
            is_beside_its_group: false,
            lacks_seed: disk.seeds.iter().all(|(seed_host, _)| seed_host != host),
            crosses_capped_uplink: self.capped_rack.is_some_and(|rack| *rack != site.rack),
            other_senders: traffic.other_senders(&disk.owner, host),
            departs_from_plan: self.planned != Some(host),
            incoming_bytes: site.space.total().promised_bytes,
            tenths_full: site.space.tenths_full(),
            copies: site.copies,
            scatter: fastrand::Rng::with_seed(high ^ low ^ number).u64(..),
        }
    }
}
