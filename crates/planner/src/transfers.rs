//! What an evacuation still has to send, and whose links must carry it.
//!
//! A disk needs up to two *transfers*. One is its move. The other seeds a replacement for its standby,
//! and is sent by whichever host owns the disk after the move.

use std::collections::BTreeMap;

use tidewater_ownership::HostName;

use super::admission::ASSUMED_UPLINK;
use super::model::{Disk, Sites};

/// Data that one host has yet to send for one disk.
#[derive(Clone, Copy, Debug)]
pub(super) struct Transfer<'a> {
    pub from: &'a HostName,
    /// The rack whose capped uplink the data crosses, and that cap.
    pub cap: Option<(&'a str, u64)>,
    pub bytes: u64,
}

impl<'a> Transfer<'a> {
    /// The seeding of a standby whose host is not chosen yet. That host will be in another rack.
    pub(super) fn seeding(sites: &'a Sites, from: &'a HostName, bytes: u64) -> Self {
        let rack = sites.hosts.get(from).map(|site| &site.rack);
        let cap = rack.and_then(|rack| Some((rack.as_str(), *sites.rack_uplinks.get(rack)?)));
        Self { from, cap, bytes }
    }
}

/// The transfers that `disk` still needs.
pub(super) fn transfers<'a>(
    sites: &'a Sites,
    disk: &'a Disk,
) -> impl Iterator<Item = Transfer<'a>> {
    let to = disk.job.as_ref().map(|job| &job.to);
    let moving = (to.is_some() || disk.order.is_some()).then(|| Transfer {
        from: &disk.owner,
        cap: to.and_then(|to| sites.cap_between(&disk.owner, to)),
        bytes: disk.bytes_remaining(),
    });
    let is_replaced = disk.standby_must_leave || disk.leaves_standby_behind();
    let seeding = is_replaced.then(|| {
        let bytes = disk.replacement_lacks.unwrap_or(disk.allocated_bytes);
        Transfer::seeding(sites, to.unwrap_or(&disk.owner), bytes)
    });
    (moving.into_iter().chain(seeding)).filter(|transfer| transfer.bytes > 0)
}

/// How much all hosts together must still send to move `disks` and to replace their standbys.
pub fn bytes_left(sites: &Sites, disks: &[Disk]) -> u64 {
    let all = disks.iter().flat_map(|disk| transfers(sites, disk));
    all.map(|transfer| transfer.bytes)
        .fold(0, u64::saturating_add)
}

/// The bytes that are waiting for each host's link, and for each rack's capped uplink.
#[derive(Debug, Default)]
pub(super) struct Backlogs {
    hosts: BTreeMap<HostName, u64>,
    racks: BTreeMap<String, u64>,
}

impl Backlogs {
    /// Adds the transfers of `disk` or subtracts them, according to `adjust`.
    pub(super) fn count(&mut self, sites: &Sites, disk: &Disk, adjust: fn(u64, u64) -> u64) {
        for Transfer { from, cap, bytes } in transfers(sites, disk) {
            let host = self.hosts.entry(from.clone()).or_default();
            *host = adjust(*host, bytes);
            if let Some((rack, _)) = cap {
                let rack = self.racks.entry(rack.to_owned()).or_default();
                *rack = adjust(*rack, bytes);
            }
        }
    }

    /// How long it would take until `last` is sent, if it came after all that is waiting for its links.
    /// A host whose uplink is not configured is taken to be no slower than `peer`.
    pub(super) fn seconds_until(&self, sites: &Sites, last: Transfer, peer: &HostName) -> f64 {
        let uplink = |host| sites.hosts.get(host)?.uplink;
        let link = uplink(last.from).unwrap_or(uplink(peer).unwrap_or(0).max(ASSUMED_UPLINK));
        let seconds = |waiting: Option<&u64>, rate: u64| {
            last.bytes.saturating_add(*waiting.unwrap_or(&0)) as f64 / rate.max(1) as f64
        };
        let for_rack = (last.cap).map_or(0.0, |(rack, cap)| seconds(self.racks.get(rack), cap));
        seconds(self.hosts.get(last.from), link).max(for_rack)
    }
}
