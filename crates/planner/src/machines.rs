//! Decides which machines of VMs migrate now, and where to.
//!
//! A machine whose disks are moving goes where they go, once all of them are ready to hand over. If its
//! migration fails, the whole VM is then still where it was. Any other machine goes to its disks if it
//! can. journal/machines.md has the reasons.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use tidewater_ownership::HostName;

use super::fitness::{NoPlace, Wants};
use super::model::{Disk, MoveStage, Order, Site, Sites};
use super::placement::is_allowed;
use crate::rule::{Seat, Unfit};

/// How many migrations a host sends at once, and how many it receives. With two, the link stays busy
/// while one is being set up or finished. The value is a judgement.
const MIGRATIONS_PER_HOST: usize = 2;
/// A migration gets this many tenths of a link. The disks that wait for it go on mirroring their guests'
/// writes, so they must keep a part.
const TENTHS_PER_MIGRATION: u64 = 4;
/// All migrations together get at most this many tenths of a rack's capped uplink.
const TENTHS_PER_RACK: u64 = 8;

/// A machine that an evacuation wants on another host, and that is not migrating yet.
#[derive(Clone, Debug)]
pub struct Machine {
    /// The VM's name.
    pub vm: String,
    /// Where the machine is.
    pub host: HostName,
    /// The memory that it needs at its destination, which is none while it is shut off.
    pub memory_bytes: u64,
    /// The options of its evacuation.
    pub order: Order,
    /// The only host that it may go to, if its evacuation is a return.
    pub home: Option<HostName>,
    /// The hosts that it may be evacuated to. If there are none, any host will do.
    pub only_to: Arc<BTreeSet<HostName>>,
    /// What it asks of a host.
    pub wants: Wants,
    /// The host that owns most of its data.
    pub disks_host: Option<HostName>,
    /// The host that its last migration failed to reach.
    pub failed_host: Option<HostName>,
    /// Why it cannot migrate now, wherever to.
    pub obstacle: Option<String>,
}

/// A migration that is under way.
#[derive(Clone, Debug)]
pub struct Transit {
    /// The source.
    pub from: HostName,
    /// The destination.
    pub to: HostName,
    /// The part of the links that is set aside for it.
    pub bytes_per_second: Option<u64>,
}

/// What a round has decided for one machine.
pub type Departure = Result<Transit, MachineWait>;

/// Why a machine does not migrate now. The message is shown to the operator.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MachineWait {
    /// The evacuation is paused, or only being prepared.
    #[error("its evacuation is paused, or has not been started")]
    NotStarted,
    /// The text is the machine's [`Machine::obstacle`].
    #[error("{0}")]
    Obstacle(String),
    /// Some of its disks have yet to be copied.
    #[error("its disks are being copied")]
    Disks,
    /// Some of its disks have nowhere to go, and say why.
    #[error("its disks are blocked")]
    BlockedDisks,
    /// Other migrations fill a link that it needs.
    #[error("other migrations go first")]
    Link,
    /// The only host that it may go to cannot take it.
    #[error("{0} {1}")]
    Unfit(HostName, Unfit),
    /// No host can take it.
    #[error("no host can take it: {0}")]
    NoDestination(NoPlace),
}

/// Decides for each of `machines`, in order. `sites` and `disks` are as a round of [`super::plan`] has
/// left them, and `under_way` has every migration that has not ended.
pub fn plan_migrations(
    sites: &mut Sites,
    disks: &[Disk],
    machines: &[Machine],
    mut under_way: Vec<Transit>,
) -> Vec<Departure> {
    let mut companions = HashMap::<_, Vec<_>>::new();
    for disk in disks {
        if let Some(vm) = disk.vm.as_deref().filter(|_| disk.takes_machine) {
            companions.entry(vm).or_default().push(disk);
        }
    }
    let decide = |machine: &Machine| {
        let disks = companions.get(machine.vm.as_str());
        let to = destination(sites, machine, disks.map_or(&[], Vec::as_slice))?;
        // The memory is promised even if the machine must wait, so that a dry run finds a lack of it.
        sites.expect_vm(&machine.wants.needs, Seat::Owner, &to);
        if machine.order.paused || machine.order.is_preparing {
            return Err(MachineWait::NotStarted);
        }
        if let Some(obstacle) = &machine.obstacle {
            return Err(MachineWait::Obstacle(obstacle.clone()));
        }
        let transit = admit(sites, machine, to, &under_way)?;
        under_way.push(transit.clone());
        Ok(transit)
    };
    machines.iter().map(decide).collect()
}

/// Chooses the host for `machine`. `disks` are those that wait for it before they hand over.
fn destination(sites: &Sites, machine: &Machine, disks: &[&Disk]) -> Result<HostName, MachineWait> {
    let room = |site: &Site| Some(site.compute.as_ref()?.room_for(&machine.vm).memory_bytes);
    let check = |host: &HostName, site: &Site| {
        let is_named = machine.order.ignores_cordon || machine.only_to.contains(host);
        let mut candidate = site.candidate(host, is_named);
        // Disks that are ready there have found no better host.
        candidate.is_insisted_on |= !disks.is_empty();
        candidate.is_closed |= *host == machine.host;
        sites.ask(&candidate, &machine.wants, Seat::Owner)
    };
    let mut fixed = machine.home.as_ref();
    for disk in disks {
        let job = disk.job.as_ref().ok_or(MachineWait::BlockedDisks)?;
        let ready = Some(job).filter(|job| job.stage == MoveStage::Ready && !job.background);
        fixed = Some(&ready.ok_or(MachineWait::Disks)?.to);
    }
    if let Some(host) = fixed {
        let site = sites.hosts.get(host).ok_or(Unfit::Down);
        let verdict = site.and_then(|site| check(host, site));
        return (verdict.map(|()| host.clone()))
            .map_err(|why| MachineWait::Unfit(host.clone(), why));
    }
    let mut no_place = NoPlace {
        is_listed: !machine.only_to.is_empty(),
        ..NoPlace::default()
    };
    let candidates = (sites.hosts.iter())
        .filter(|(host, _)| **host != machine.host && is_allowed(&machine.only_to, host))
        .filter(|(host, site)| {
            (check(host, site).map_err(|why| no_place.count(host, why))).is_ok()
        });
    let best = candidates.max_by_key(|(host, site)| {
        (
            machine.failed_host.as_ref() != Some(host),
            site.preparation.is_none(),
            machine.disks_host.as_ref() == Some(host),
            room(site),
        )
    });
    (best.map(|(host, _)| host.clone())).ok_or(MachineWait::NoDestination(no_place))
}

/// Gives a migration its share of the links, unless those `under_way` leave none.
fn admit(sites: &Sites, machine: &Machine, to: HostName, under_way: &[Transit]) -> Departure {
    let from = &machine.host;
    let leaving = under_way.iter().filter(|other| other.from == *from);
    let arriving = under_way.iter().filter(|other| other.to == to);
    if leaving.count().max(arriving.count()) >= MIGRATIONS_PER_HOST {
        return Err(MachineWait::Link);
    }
    let cap = sites.cap_between(from, &to);
    let uplink = sites.hosts.get(from).and_then(|site| site.uplink);
    let narrowest = uplink.into_iter().chain(cap.map(|(_, cap)| cap)).min();
    // Of a machine that is shut off, only the definition is sent.
    let share = narrowest.filter(|_| machine.memory_bytes > 0);
    let bytes_per_second = share.map(|link| (link / 10 * TENTHS_PER_MIGRATION).max(1));
    if let Some(((rack, cap), wanted)) = cap.zip(bytes_per_second) {
        let crosses =
            |other: &&Transit| sites.cap_between(&other.from, &other.to) == Some((rack, cap));
        let taken: u64 = (under_way.iter().filter(crosses))
            .filter_map(|other| other.bytes_per_second)
            .sum();
        if taken > 0 && taken + wanted > cap / 10 * TENTHS_PER_RACK {
            return Err(MachineWait::Link);
        }
    }
    Ok(Transit {
        from: from.clone(),
        to,
        bytes_per_second,
    })
}
