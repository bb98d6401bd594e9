//! Whether one more move would help to fill a link.
//!
//! A guest dirties what has been copied of its disk, so every move under way adds to the bytes
//! that must cross. An agent gives its link to its moves strictly by rank, so the second costs
//! next to nothing and hides the first one's handoff. More than that needs measured evidence.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_ownership::HostName;

use super::model::{Disk, Job, MoveStage, Sites, Wait};
use super::placement::Traffic;

/// The one that copies, and the one that is next.
const MOVES_PER_SOURCE: usize = 2;
/// When the link is measured to have room. Past this it is the disks that are the limit.
const MOVES_PER_SLACK_SOURCE: usize = 4;
/// When the disks are so small that they are gone before the planner hears of it.
const SMALL_MOVES_PER_SOURCE: usize = 16;
/// Each of these keeps two devices following its guest, which may be what holds them all up.
const LINGERING_PER_SOURCE: usize = 3;
/// Work for this long is kept admitted.
const LOOKAHEAD_SECONDS: f64 = 0.5;
/// A move's rate means nothing until it has run for this long.
const SETTLE_SECONDS: f64 = 1.5;
/// A link is full from this share of its rate.
const FULL_SHARE: f64 = 0.8;
/// Room on a link admits more moves only while their guests cost this share of what is copied.
const GUESTS_SHARE_MAX: f64 = 0.5;
/// A move without its peer for this long no longer counts as using the link.
pub(super) const SILENT_SECONDS: f64 = 1.0;
/// Only for the lookahead, when a host has not said what its link carries.
const ASSUMED_UPLINK: u64 = 1_000_000_000;
/// A destination takes no new source once this many are measured to be starved,
const STARVED_SENDERS_MAX: usize = 2;
/// or this many are not known to be filling their links.
const UNPROVEN_SENDERS_MAX: usize = 4;

/// The moves that share one link.
#[derive(Clone, Copy, Debug, Default)]
struct Load {
    /// Those that would take the whole link if they could.
    hungry: usize,
    bytes_remaining: u64,
    bytes_per_second: u64,
    unsettled: usize,
    /// Those that are silent, or have all but finished copying and yet don't hand over.
    lingering: usize,
    /// [`Disk::load`], of the hungry ones.
    guests: f64,
}

#[derive(Debug, Default)]
pub(super) struct Links {
    sources: BTreeMap<HostName, Load>,
    racks: BTreeMap<String, Load>,
    /// For each destination, the hosts that send to it.
    senders: BTreeMap<HostName, BTreeSet<HostName>>,
    silent: BTreeSet<HostName>,
    /// The destinations at which a move is waiting for space.
    full: BTreeSet<HostName>,
}

impl Load {
    fn add(&mut self, disk: &Disk, job: &Job, link: Option<u64>) {
        self.bytes_per_second = self.bytes_per_second.saturating_add(job.bytes_per_second);
        let is_limited = job
            .limit_bytes_per_second
            .is_some_and(|limit| link.is_none_or(|link| (limit as f64) < link as f64 * FULL_SHARE));
        if job.stage != MoveStage::Copying || is_limited {
            return;
        }
        let is_settled = job.seconds_admitted >= SETTLE_SECONDS;
        let is_silent = job.silent_seconds >= SILENT_SECONDS;
        let is_copied = job.bytes_remaining <= disk.allocated_bytes / 100;
        self.lingering += usize::from(is_settled && (is_silent || is_copied));
        if !is_silent {
            self.hungry += 1;
            self.guests += disk.load();
            self.bytes_remaining = self.bytes_remaining.saturating_add(job.bytes_remaining);
            self.unsettled += usize::from(!is_settled);
        }
    }

    fn fills(&self, link: u64) -> bool {
        self.bytes_per_second as f64 >= link as f64 * FULL_SHARE
    }

    fn is_starved(&self, link: u64) -> bool {
        self.unsettled == 0 && !self.fills(link)
    }

    /// `shares` is how many sources it takes to fill the link.
    fn wants_more(&self, link: Option<u64>, enough: usize, shares: usize) -> bool {
        let lookahead_bytes = link.unwrap_or(ASSUMED_UPLINK) as f64 * LOOKAHEAD_SECONDS;
        let runs_dry = (self.bytes_remaining as f64) < lookahead_bytes;
        // A move makes both devices follow its guest. If that is already much of what they get
        // through, it may be why the link has room, and one more would only add to it.
        let is_light = self.guests <= self.bytes_per_second as f64 * GUESTS_SHARE_MAX;
        let has_slack = is_light && link.is_some_and(|link| self.is_starved(link));
        let has_room = self.hungry < enough
            || (runs_dry && self.hungry < SMALL_MOVES_PER_SOURCE * shares)
            || (has_slack && self.hungry < MOVES_PER_SLACK_SOURCE * shares);
        has_room && self.lingering < LINGERING_PER_SOURCE * shares
    }
}

/// What a host's link has left for moves. Bulk copy is never left with nothing.
fn link(sites: &Sites, host: &HostName) -> Option<u64> {
    let site = sites.hosts.get(host)?;
    site.uplink.map(|uplink| {
        uplink
            .saturating_sub(site.other_traffic)
            .max(uplink / 10)
            .max(1)
    })
}

impl Links {
    pub(super) fn count(&mut self, sites: &Sites, disk: &Disk) {
        let Some(job) = disk
            .job
            .as_ref()
            .filter(|job| job.stage != MoveStage::Queued)
        else {
            return;
        };
        if job.waits_for_space {
            // It uses no link and may wait for long, so moves to other hosts go ahead of it.
            self.full.insert(job.to.clone());
            return;
        }
        let link = link(sites, &disk.owner);
        self.sources
            .entry(disk.owner.clone())
            .or_default()
            .add(disk, job, link);
        if let Some((rack, _)) = sites.cap_between(&disk.owner, &job.to) {
            self.racks
                .entry(rack.to_owned())
                .or_default()
                .add(disk, job, link);
        }
        if job.silent_seconds >= SILENT_SECONDS {
            // A source that is down says nothing about its destination.
            if sites.hosts.get(&disk.owner).is_some_and(|source| source.up) {
                self.silent.insert(job.to.clone());
            }
        } else if job.stage == MoveStage::Copying {
            self.senders
                .entry(job.to.clone())
                .or_default()
                .insert(disk.owner.clone());
        }
    }

    fn source(&self, host: &HostName) -> Load {
        self.sources.get(host).copied().unwrap_or_default()
    }

    pub(super) fn moves_from(&self, host: &HostName) -> usize {
        self.source(host).hungry
    }

    pub(super) fn check_source(&self, sites: &Sites, from: &HostName) -> Result<(), Wait> {
        let wants_more = self
            .source(from)
            .wants_more(link(sites, from), MOVES_PER_SOURCE, 1);
        wants_more
            .then_some(())
            .ok_or_else(|| Wait::SourceLink(from.clone()))
    }

    pub(super) fn check_rack(
        &self,
        sites: &Sites,
        from: &HostName,
        to: &HostName,
    ) -> Result<(), Wait> {
        let Some((rack, cap)) = sites.cap_between(from, to) else {
            return Ok(());
        };
        let shares = cap.div_ceil(link(sites, from).unwrap_or(cap).max(1));
        let shares = usize::try_from(shares.min(u32::MAX.into())).unwrap_or(usize::MAX);
        let load = self.racks.get(rack).copied().unwrap_or_default();
        let wants_more = load.wants_more(Some(cap), shares + 1, shares);
        wants_more
            .then_some(())
            .ok_or_else(|| Wait::RackUplink(rack.to_owned()))
    }

    /// What a host can take in is not configured, so it is judged by how its senders fare.
    pub(super) fn check_destination(
        &self,
        sites: &Sites,
        from: &HostName,
        to: &HostName,
    ) -> Result<(), Wait> {
        if self.full.contains(to) {
            return Err(Wait::DestinationFull(to.clone()));
        }
        let mut starved = 0;
        let mut unproven = 0;
        for sender in self
            .senders
            .get(to)
            .into_iter()
            .flatten()
            .filter(|sender| *sender != from)
        {
            let load = self.source(sender);
            let link = link(sites, sender);
            if sites.cap_between(sender, to).is_none() {
                starved += usize::from(link.is_some_and(|link| load.is_starved(link)));
                unproven += usize::from(link.is_none_or(|link| !load.fills(link)));
            }
        }
        let has_room = starved < STARVED_SENDERS_MAX && unproven < UNPROVEN_SENDERS_MAX;
        has_room
            .then_some(())
            .ok_or_else(|| Wait::DestinationLink(to.clone()))
    }
}

impl Traffic for Links {
    fn is_silent(&self, destination: &HostName) -> bool {
        self.silent.contains(destination) || self.full.contains(destination)
    }

    fn other_senders(&self, source: &HostName, destination: &HostName) -> usize {
        self.senders
            .get(destination)
            .map_or(0, |all| all.len() - usize::from(all.contains(source)))
    }
}
