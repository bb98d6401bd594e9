//! Admission control: decides whether one more move would help to fill a link.
//!
//! A guest dirties the part of its disk that has been copied, so every move under way adds to the
//! bytes that must be sent. Few moves at a time are therefore best. An agent gives its link to its
//! moves strictly by rank, so a second move costs almost nothing, and keeps the link busy during
//! the first one's handoff. Any further move needs measured evidence that the link has room.
//!
//! The thresholds here are judgements. The model in journal/admission.md, which has no devices and
//! no latency, cannot test them.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use tidewater_ownership::{DriveId, HostName};

use super::model::{Disk, Job, MoveStage, Order, Sites, Wait};
use super::placement::Traffic;

/// The moves that each drive of a source always gets: the one that copies, and the one that is next.
const MOVES_PER_SOURCE: usize = 2;
/// The moves that a source gets while its link is measured to have room. If this many cannot fill
/// the link, the devices are the limit.
const MOVES_PER_SLACK_SOURCE: usize = 4;
/// The moves that a source gets if its disks are so small that they would all be copied before the
/// planner's next round.
const SMALL_MOVES_PER_SOURCE: usize = 16;
/// A source gets this many [scattered](is_scattered) moves beside its others.
const SCATTERED_MOVES_PER_SOURCE: usize = 4;
/// What a file system needs for each piece of an image, one after another (journal/scattered-disks.md).
const PIECE_SECONDS: f64 = 50e-6;
/// A source gets no more moves once this many linger (see [`Load::lingering`]). Each one keeps two
/// devices busy with its guest's writes, which may be what holds them all up.
const LINGERING_PER_SOURCE: usize = 3;
/// Enough moves are admitted to keep a link busy for this long.
const LOOKAHEAD_SECONDS: f64 = 0.5;
/// A prepared move that would take no longer than this to finish is started without admission. A
/// host's twenty such moves together take a second.
const NEARLY_DONE_SECONDS: f64 = 0.05;
/// A disk of this size is compared in about that time.
const BRIEF_RETURN_BYTES: u64 = 64 << 20;
/// A move's rate means nothing until it has run for this long.
const WARM_UP_SECONDS: f64 = 1.5;
/// A link counts as full once this share of its rate is used.
const FULL_SHARE: f64 = 0.8;
/// Room on a link admits more moves only while the load of the moving disks' guests is at most this
/// share of the copy rate.
const GUESTS_SHARE_MAX: f64 = 0.5;
/// A move without its peer for this long no longer counts as using the link.
pub(super) const SILENT_SECONDS: f64 = 1.0;
/// The bytes per second that the lookahead assumes for a host with no configured uplink.
pub const ASSUMED_UPLINK: u64 = 1_000_000_000;
/// A destination takes no new source once this many of its senders are measured not to fill their
/// links.
const STARVED_SENDERS_MAX: usize = 2;
/// A destination also takes no new source once this many of its senders are not known to fill their
/// links.
const UNPROVEN_SENDERS_MAX: usize = 4;

/// The totals of the moves that share one link.
#[derive(Clone, Copy, Debug, Default)]
struct Load {
    /// How many moves would take the whole link if they could: they are copying, are in contact
    /// with their destinations, and have no low rate limit.
    unlimited: usize,
    /// How many more are copying, but are too [scattered](is_scattered) for that.
    scattered: usize,
    bytes_remaining: u64,
    bytes_per_second: u64,
    /// How many of those have not yet run for [`WARM_UP_SECONDS`].
    warming_up: usize,
    /// How many moves are silent, or have almost finished copying and yet do not hand over.
    lingering: usize,
    /// The sum of [`Disk::load`] over the unlimited moves.
    guest_load: f64,
}

/// The use of the links, counted apart for ordinary moves and for background moves. An agent serves
/// ordinary moves first, so each kind is admitted as if the other were not there.
#[derive(Debug, Default)]
pub(super) struct AllLinks {
    ordinary: Links,
    background: Links,
}

/// How admitted moves use the links of sources, racks and destinations. A round of planning counts
/// every move into this, and then checks each queued move against it.
#[derive(Debug, Default)]
pub(super) struct Links {
    sources: HashMap<HostName, Load>,
    /// The same for each drive of the sources that have several.
    drives: BTreeMap<(HostName, DriveId), Load>,
    racks: BTreeMap<String, Load>,
    /// For each capped rack, the hosts that copy out of it.
    rack_senders: BTreeMap<String, BTreeSet<HostName>>,
    /// For each destination, the hosts that send to it.
    senders: HashMap<HostName, BTreeSet<HostName>>,
    /// For each host, the owners that seed replacements for their standbys there.
    seeders: HashMap<HostName, BTreeSet<HostName>>,
    /// The destinations that a source which is up cannot reach.
    silent: BTreeSet<HostName>,
    /// The destinations at which a move is waiting for space.
    full: BTreeSet<HostName>,
}

impl Load {
    fn add(&mut self, disk: &Disk, job: &Job, link: Option<u64>, is_scattered: bool) {
        self.bytes_per_second = self.bytes_per_second.saturating_add(job.bytes_per_second);
        let is_limited = job
            .limit_bytes_per_second
            .is_some_and(|limit| link.is_none_or(|link| (limit as f64) < link as f64 * FULL_SHARE));
        if !job.is_copying() || is_limited {
            return;
        }
        let is_warmed_up = job.seconds_admitted >= WARM_UP_SECONDS;
        let is_silent = job.silent_seconds >= SILENT_SECONDS;
        let is_copied = job.bytes_remaining <= disk.allocated_bytes / 100;
        self.lingering += usize::from(is_warmed_up && (is_silent || is_copied));
        if !is_silent {
            self.guest_load += disk.load();
            self.warming_up += usize::from(!is_warmed_up);
            if is_scattered {
                self.scattered += 1;
            } else {
                self.unlimited += 1;
                self.bytes_remaining = self.bytes_remaining.saturating_add(job.bytes_remaining);
            }
        }
    }

    fn fills(&self, link: u64) -> bool {
        self.bytes_per_second as f64 >= link as f64 * FULL_SHARE
    }

    /// Whether the moves have had time to speed up, and still do not fill the link.
    fn is_starved(&self, link: u64) -> bool {
        self.warming_up == 0 && !self.fills(link)
    }

    /// Whether another move should be admitted to a link with the rate `link`. The link always gets
    /// `moves_min` moves, unless too many linger. The other limits are per source, so they are
    /// multiplied by `sources_to_fill`, the number of sources that it takes to fill the link.
    fn wants_more(&self, link: Option<u64>, moves_min: usize, sources_to_fill: usize) -> bool {
        let lookahead_bytes = link.unwrap_or(ASSUMED_UPLINK) as f64 * LOOKAHEAD_SECONDS;
        let runs_dry = (self.bytes_remaining as f64) < lookahead_bytes;
        // A move makes both devices apply its guest's writes. If those writes are already much of
        // what the devices get through, that may be why the link has room, and one more move would
        // only add to it.
        let is_light = self.guest_load <= self.bytes_per_second as f64 * GUESTS_SHARE_MAX;
        let has_slack = is_light && link.is_some_and(|link| self.is_starved(link));
        // Moves that should end before their rate can be judged may still turn out to be slow. The agent
        // finds that out sooner, and starts a further move only then (journal/crowded-drives.md).
        let is_brief =
            link.is_some_and(|link| (self.bytes_remaining as f64) < link as f64 * WARM_UP_SECONDS);
        let has_room = self.unlimited < moves_min
            || (runs_dry && self.unlimited < SMALL_MOVES_PER_SOURCE * sources_to_fill)
            || ((has_slack || is_brief)
                && self.unlimited < MOVES_PER_SLACK_SOURCE * sources_to_fill);
        has_room && self.lingering < LINGERING_PER_SOURCE * sources_to_fill
    }
}

/// The bytes per second that a host's link has left for moves. Moves are always counted on to get a
/// tenth of it.
fn link(sites: &Sites, host: &HostName) -> Option<u64> {
    let site = sites.hosts.get(host)?;
    site.uplink.map(|uplink| {
        uplink
            .saturating_sub(site.other_traffic)
            .max(uplink / 10)
            .max(1)
    })
}

/// Whether the disk's data lies in so many pieces that those, and not a link, set the time of its move. Such a move
/// would leave the link idle if it came last, so it begins first, and others fill the link beside it.
pub(super) fn is_scattered(sites: &Sites, disk: &Disk) -> bool {
    let cap = (disk.job.as_ref()).and_then(|job| sites.cap_between(&disk.owner, &job.to));
    let link = link(sites, &disk.owner).unwrap_or(ASSUMED_UPLINK);
    cap.is_none() && disk.pieces as f64 * PIECE_SECONDS * link as f64 > disk.allocated_bytes as f64
}

/// Whether so little is left of a move from `source` that it could not get in the way of another.
pub(super) fn is_nearly_done(sites: &Sites, source: &HostName, job: &Job) -> bool {
    let link = link(sites, source).unwrap_or(ASSUMED_UPLINK);
    let is_little = job.bytes_remaining as f64 <= link as f64 * NEARLY_DONE_SECONDS;
    job.stage == MoveStage::Ready || (job.is_copied && is_little)
}

/// Whether `disk` goes back to a stale copy, and is compared with that sooner than it could wait for a turn.
pub(super) fn is_brief_return(disk: &Disk) -> bool {
    let mut seeds = disk
        .seeds
        .iter()
        .filter(|(host, _)| Some(host) == disk.home.as_ref());
    disk.allocated_bytes <= BRIEF_RETURN_BYTES
        && seeds.any(|(_, bytes)| *bytes >= disk.allocated_bytes / 2)
}

impl AllLinks {
    /// Notes that the owner of `disk` seeds a standby on `to`, so that other copies go to other hosts
    /// if they can.
    pub(super) fn count_seeding(&mut self, disk: &Disk, to: &HostName) {
        let links = match disk.background_replacement {
            true => &mut self.background,
            false => &mut self.ordinary,
        };
        let seeders = links.seeders.entry(to.clone()).or_default();
        seeders.insert(disk.owner.clone());
    }

    /// Adds a disk's move to the links that it uses, if it has been admitted.
    pub(super) fn count(&mut self, sites: &Sites, disk: &Disk) {
        match disk.job.as_ref().is_some_and(|job| job.background) {
            true => self.background.count(sites, disk),
            false => self.ordinary.count(sites, disk),
        }
    }

    /// The links as the moves of an evacuation with these options compete for them.
    pub(super) fn of(&self, order: Order) -> &Links {
        match order.is_preparing {
            true => &self.background,
            false => &self.ordinary,
        }
    }
}

impl Traffic for AllLinks {
    fn is_silent(&self, destination: &HostName) -> bool {
        self.ordinary.is_silent(destination) || self.background.is_silent(destination)
    }

    fn other_senders(&self, source: &HostName, destination: &HostName) -> usize {
        self.ordinary.other_senders(source, destination)
            + self.background.other_senders(source, destination)
    }
}

impl Links {
    fn count(&mut self, sites: &Sites, disk: &Disk) {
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
        let is_silent = job.silent_seconds >= SILENT_SECONDS;
        // A source that is down says nothing about its destination.
        if is_silent && sites.hosts.get(&disk.owner).is_some_and(|source| source.up) {
            self.silent.insert(job.to.clone());
        }
        if disk.is_promoted() {
            // The standby's stream is part of the source's other traffic.
            return;
        }
        if job.is_comparing && disk.allocated_bytes <= BRIEF_RETURN_BYTES {
            // It has needed no turn, and leaves the link to a copy.
            return;
        }
        let (link, is_scattered) = (link(sites, &disk.owner), is_scattered(sites, disk));
        self.sources
            .entry(disk.owner.clone())
            .or_default()
            .add(disk, job, link, is_scattered);
        if let Some(drive) = disk.drive {
            let load = self.drives.entry((disk.owner.clone(), drive)).or_default();
            load.add(disk, job, link, is_scattered);
        }
        if let Some((rack, _)) = sites.cap_between(&disk.owner, &job.to) {
            self.racks
                .entry(rack.to_owned())
                .or_default()
                .add(disk, job, link, is_scattered);
            let senders = self.rack_senders.entry(rack.to_owned()).or_default();
            senders.extend(job.is_copying().then(|| disk.owner.clone()));
        }
        if !is_silent && job.is_copying() {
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
        self.source(host).unlimited + self.source(host).scattered
    }

    /// Refuses another [scattered](is_scattered) move from `from` if it has enough of those.
    pub(super) fn check_scattered(&self, from: &HostName) -> Result<(), Wait> {
        let load = self.source(from);
        (load.scattered < SCATTERED_MOVES_PER_SOURCE && load.lingering < LINGERING_PER_SOURCE)
            .then_some(())
            .ok_or_else(|| Wait::SourceLink(from.clone()))
    }

    /// Refuses another move from `from` if its link has enough, and so has the `drive` that the disk is
    /// on. The agent finds out whether the link has room for several drives, and a move that it makes
    /// wait costs nothing.
    pub(super) fn check_source(
        &self,
        sites: &Sites,
        from: &HostName,
        drive: Option<DriveId>,
    ) -> Result<(), Wait> {
        let lacks_moves = |drive| {
            let load = self.drives.get(&(from.clone(), drive));
            load.is_none_or(|load| {
                load.unlimited < MOVES_PER_SOURCE && load.lingering < LINGERING_PER_SOURCE
            })
        };
        let wants_more = (self.source(from)).wants_more(link(sites, from), MOVES_PER_SOURCE, 1);
        (wants_more || drive.is_some_and(lacks_moves))
            .then_some(())
            .ok_or_else(|| Wait::SourceLink(from.clone()))
    }

    /// Refuses another move across a rack's capped uplink if that uplink has enough.
    pub(super) fn check_rack(
        &self,
        sites: &Sites,
        from: &HostName,
        to: &HostName,
    ) -> Result<(), Wait> {
        let Some((rack, cap)) = sites.cap_between(from, to) else {
            return Ok(());
        };
        let sources_to_fill = cap.div_ceil(link(sites, from).unwrap_or(cap).max(1));
        let sources_to_fill =
            usize::try_from(sources_to_fill.min(u32::MAX.into())).unwrap_or(usize::MAX);
        let load = self.racks.get(rack).copied().unwrap_or_default();
        // However many moves a source has, they use only its one link.
        let senders = self.rack_senders.get(rack).into_iter().flatten();
        let lacks_sources = senders.filter(|sender| *sender != from).count() < sources_to_fill;
        let wants_more = (lacks_sources && self.moves_from(from) < MOVES_PER_SOURCE)
            || load.wants_more(Some(cap), sources_to_fill + 1, sources_to_fill);
        wants_more
            .then_some(())
            .ok_or_else(|| Wait::RackUplink(rack.to_owned()))
    }

    /// Refuses a new sender to a destination that seems saturated. What a host can receive is not
    /// configured, so it is judged by whether its present senders fill their own links.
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
        [&self.senders, &self.seeders]
            .into_iter()
            .filter_map(|senders| senders.get(destination))
            .map(|all| all.len() - usize::from(all.contains(source)))
            .sum()
    }
}
