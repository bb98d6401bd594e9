//! Decides which machines of VMs migrate now, and where to.
//!
//! A machine whose disks are moving goes where they go, once all of them are ready to hand over. If its
//! migration fails, the whole VM is then still where it was. Any other machine goes to its disks if it
//! can. journal/machines.md has the reasons.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use tidewater_ownership::HostName;

use super::model::{Disk, MoveStage, Order, Site, Sites};

/// How many migrations a host sends at once, and how many it receives. With two, the link stays busy
/// while one is being set up or finished. The value is a judgement.
const MIGRATIONS_PER_HOST: usize = 2;
/// A migration gets this many tenths of a link. The disks that wait for it go on mirroring their guests'
/// writes, so they must keep a part.
const TENTHS_PER_MIGRATION: u64 = 4;
/// All migrations together get at most this many tenths of a rack's capped uplink.
const TENTHS_PER_RACK: u64 = 8;

/// The memory that one host has for VMs.
#[derive(Clone, Debug, Default)]
pub struct Memory {
    /// What no domain uses.
    pub free_bytes: u64,
    /// What is promised to each VM that is yet to come.
    pub promised: BTreeMap<String, u64>,
    /// The VMs that cannot come, because another domain here has their name.
    pub namesakes: BTreeSet<String>,
}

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
    /// Other migrations fill a link that it needs.
    #[error("other migrations go first")]
    Link,
    /// The only host that it may go to cannot take it.
    #[error(
        "{0} is down or closed, has another domain of its name, or lacks the memory or the libvirt service for it"
    )]
    Unfit(HostName),
    /// No host can take it.
    #[error(
        "no open host has the memory and the libvirt service for it, and no other domain of its name"
    )]
    NoDestination,
}

impl Memory {
    /// Whether `vm` can be given `bytes`, beside what is promised to other VMs.
    pub fn fits(&self, vm: &str, bytes: u64) -> bool {
        bytes <= self.room_for(vm) && !self.namesakes.contains(vm)
    }

    /// The memory that `vm` can be given, beside what is promised to other VMs.
    pub fn room_for(&self, vm: &str) -> u64 {
        let others = self.promised.iter().filter(|(other, _)| *other != vm);
        others.fold(self.free_bytes, |room, (_, bytes)| {
            room.saturating_sub(*bytes)
        })
    }
}

impl Sites {
    fn memory_at_destination(&mut self, disk: &Disk) -> Option<&mut Memory> {
        self.hosts.get_mut(&disk.job.as_ref()?.to)?.memory.as_mut()
    }

    /// Promises the machine that goes with `disk` its memory at the destination of the disk's move.
    pub(super) fn promise_memory(&mut self, disk: &Disk) {
        if let Some((vm, bytes)) = disk.machine()
            && let Some(memory) = self.memory_at_destination(disk)
        {
            memory.promised.insert(vm.to_owned(), bytes);
        }
    }

    /// Undoes [`Sites::promise_memory`].
    pub(super) fn withdraw_memory(&mut self, disk: &Disk) {
        if let Some((vm, _)) = disk.machine()
            && let Some(memory) = self.memory_at_destination(disk)
        {
            memory.promised.remove(vm);
        }
    }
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
        if let Some((vm, _)) = disk.machine() {
            companions.entry(vm).or_default().push(disk);
        }
    }
    let decide = |machine: &Machine| {
        let disks = companions.get(machine.vm.as_str());
        let to = destination(sites, machine, disks.map_or(&[], Vec::as_slice))?;
        // The memory is promised even if the machine must wait, so that a dry run finds a lack of it.
        if let Some(memory) = sites.hosts.get_mut(&to).and_then(|it| it.memory.as_mut()) {
            (memory.promised).insert(machine.vm.clone(), machine.memory_bytes);
        }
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
    let room = |site: &Site| Some(site.memory.as_ref()?.room_for(&machine.vm));
    let can_take = |host: &HostName, site: &Site| {
        let is_closed = site.evacuating || (site.cordoned && !machine.order.ignores_cordon);
        let fits =
            (site.memory.as_ref()).is_some_and(|it| it.fits(&machine.vm, machine.memory_bytes));
        *host != machine.host && site.up && !is_closed && fits
    };
    let mut fixed = machine.home.as_ref();
    for disk in disks {
        let job = disk.job.as_ref();
        let ready = job.filter(|job| job.stage == MoveStage::Ready && !job.background);
        fixed = Some(&ready.ok_or(MachineWait::Disks)?.to);
    }
    if let Some(host) = fixed {
        let site = sites.hosts.get(host).filter(|site| can_take(host, site));
        return (site.map(|_| host.clone())).ok_or_else(|| MachineWait::Unfit(host.clone()));
    }
    let candidates = sites
        .hosts
        .iter()
        .filter(|(host, site)| can_take(host, site));
    let best = candidates.max_by_key(|(host, site)| {
        (
            machine.failed_host.as_ref() != Some(host),
            site.preparation.is_none(),
            machine.disks_host.as_ref() == Some(host),
            room(site),
        )
    });
    (best.map(|(host, _)| host.clone())).ok_or(MachineWait::NoDestination)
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
