//! Whole evacuations in virtual time, with the real planner.
//!
//! Guests write uniformly, and leave with their disks. A write behind the copy's cursor must cross
//! the link, so must every write to a disk with a standby, and one into a hole makes the disk grow.
//! Links are shared as an agent shares them. Disks, latency and headers are left out.

use std::collections::BTreeMap;

use tidewater_ownership::HostName;
use tidewater_planner::{Disk, MoveStage, Sites, plan};

use crate::{disks, sites};

/// Planning rounds in an evacuation that runs at its wire limit.
const STEPS: f64 = 1500.0;
/// Guests are slowed rather than leave bulk copy less than this share of a link.
const BULK_SHARE_MIN: f64 = 0.125;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Policy {
    Planner,
    AllAtOnce,
    /// Each source starts a move when its last has ended.
    OneAtATime,
}

#[derive(Clone, Debug)]
pub(crate) struct Guest {
    pub bytes_per_second: f64,
    pub size_bytes: f64,
    allocated_bytes: f64,
    copied_bytes: f64,
}

/// `guests[n]` belongs to the disk with id `n`.
#[derive(Clone, Debug)]
pub(crate) struct Fleet {
    pub sites: Sites,
    pub disks: Vec<Disk>,
    pub guests: Vec<Guest>,
    link: f64,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Outcome {
    pub seconds: f64,
    pub over_wire_limit: f64,
    /// The least that any guest could write, over what it wanted to.
    pub guest_share: f64,
}

#[expect(
    clippy::cast_possible_truncation,
    clippy::cast_sign_loss,
    reason = "bytes, to the nearest"
)]
fn whole(bytes: f64) -> u64 {
    bytes as u64
}

fn index(disk: &Disk) -> usize {
    disk.id.as_u128().try_into().unwrap()
}

impl Fleet {
    /// Each source has 20 full disks, of `sizes` in turn. Rates are in bytes per second.
    pub(crate) fn new(
        sources: u128,
        destinations: usize,
        sizes: &[u64],
        link: u64,
        guest: u64,
    ) -> Self {
        let names = (0..sources).map(|n| format!("s{n}"));
        let mut all: Vec<_> = names
            .clone()
            .zip(0..)
            .flat_map(|(name, n)| disks(&name, n * 20..n * 20 + 20))
            .collect();
        let guests = all
            .iter_mut()
            .zip(sizes.iter().cycle())
            .map(|(disk, &bytes)| {
                disk.allocated_bytes = bytes;
                disk.write_bytes_per_second = guest;
                let size_bytes = bytes as f64;
                let bytes_per_second = guest as f64;
                Guest {
                    bytes_per_second,
                    size_bytes,
                    allocated_bytes: size_bytes,
                    copied_bytes: 0.0,
                }
            });
        let guests = guests.collect();
        let mut sites = sites(names.chain((0..destinations).map(|n| format!("d{n}"))));
        sites
            .hosts
            .values_mut()
            .for_each(|site| site.uplink = Some(link));
        Self {
            sites,
            disks: all,
            guests,
            link: link as f64,
        }
    }

    pub(crate) fn behind_uplink(mut self, links: u64) -> Self {
        self.sites
            .rack_uplinks
            .insert("s".to_owned(), links * whole(self.link));
        self
    }

    pub(crate) fn evacuate(mut self, case: &str, policy: Policy) -> Outcome {
        let sources = self
            .sites
            .hosts
            .values()
            .filter(|site| site.evacuating)
            .count();
        let links = sources.min(self.sites.hosts.len() - sources) as f64 * self.link;
        let bytes: f64 = self.guests.iter().map(|guest| guest.allocated_bytes).sum();
        let wire_limit = bytes / links.min(self.rack_uplink());
        // All at once takes several times as long, and leaves the planner nothing to time.
        let step_seconds = wire_limit / STEPS
            * if policy == Policy::AllAtOnce {
                20.0
            } else {
                1.0
            };
        let mut seconds = 0.0;
        let mut guest_share = 1.0;
        for order in self.disks.iter_mut().flat_map(|disk| &mut disk.order) {
            order.all_at_once = policy == Policy::AllAtOnce;
        }
        while !self.disks.is_empty() {
            self.disks = plan(self.sites.clone(), self.disks).disks;
            guest_share = self.advance(step_seconds, policy).min(guest_share);
            self.disks.retain(|disk| disk.bytes_remaining() > 0);
            seconds += step_seconds;
        }
        let outcome = Outcome {
            seconds,
            over_wire_limit: seconds / wire_limit,
            guest_share,
        };
        println!("{case}, {policy:?}: {outcome:.3?}");
        outcome
    }

    fn rack_uplink(&self) -> f64 {
        self.sites
            .rack_uplinks
            .get("s")
            .map_or(f64::MAX, |cap| *cap as f64)
    }

    /// Lets `seconds` pass, and returns the worst guest's share in them.
    fn advance(&mut self, seconds: f64, policy: Policy) -> f64 {
        let rack_uplink = self.rack_uplink();
        self.disks
            .sort_by_key(|disk| disk.job.as_ref().map(|job| job.rank));
        let mut by_source = BTreeMap::<HostName, Vec<&mut Disk>>::new();
        for disk in &mut self.disks {
            by_source.entry(disk.owner.clone()).or_default().push(disk);
        }
        let senders = by_source
            .values()
            .filter(|all| all.iter().any(|disk| is_admitted(disk)))
            .count();
        let link_bytes = self.link.min(rack_uplink / senders as f64) * seconds;
        let mut inbound = BTreeMap::new();
        let mut worst_share = 1.0;
        for disks in by_source.into_values() {
            let urgent = disks
                .iter()
                .map(|disk| self.guests[index(disk)].urgent_rate(disk));
            let urgent = urgent.sum::<f64>() * seconds;
            let share = (link_bytes * (1.0 - BULK_SHARE_MIN) / urgent).min(1.0);
            worst_share = share.min(worst_share);
            let mut bulk = link_bytes - urgent * share;
            let mut sharers = disks.len();
            for (place, disk) in disks.into_iter().enumerate() {
                let guest = &mut self.guests[index(disk)];
                let written = guest.bytes_per_second * share * seconds;
                let mirrored = written * guest.copied_bytes / guest.size_bytes;
                guest.allocated_bytes += written * (1.0 - guest.allocated_bytes / guest.size_bytes);
                let offered = match policy {
                    _ if !is_admitted(disk) => 0.0,
                    Policy::AllAtOnce => bulk / sharers as f64,
                    Policy::OneAtATime if place > 0 => 0.0,
                    Policy::OneAtATime | Policy::Planner => bulk,
                };
                let job = disk.job.as_mut().unwrap();
                let room = inbound.entry(job.to.clone()).or_insert(self.link * seconds);
                *room = (*room - mirrored).max(0.0);
                let sent = (guest.allocated_bytes - guest.copied_bytes)
                    .min(offered)
                    .min(*room);
                bulk -= sent;
                *room -= sent;
                sharers -= 1;
                guest.copied_bytes += sent;
                job.bytes_per_second = whole((sent + mirrored) / seconds);
                job.seconds_admitted += if job.stage == MoveStage::Queued {
                    0.0
                } else {
                    seconds
                };
                job.bytes_remaining = whole(guest.allocated_bytes - guest.copied_bytes);
            }
        }
        worst_share
    }
}

fn is_admitted(disk: &Disk) -> bool {
    disk.job
        .as_ref()
        .is_some_and(|job| job.stage != MoveStage::Queued)
}

impl Guest {
    /// What its writes take of the link, ahead of bulk copy.
    fn urgent_rate(&self, disk: &Disk) -> f64 {
        let copies = self.copied_bytes / self.size_bytes + f64::from(disk.standby.is_some());
        self.bytes_per_second * copies
    }
}
