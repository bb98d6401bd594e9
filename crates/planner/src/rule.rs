//! The one rule that says whether a host may take a VM or a lone disk, and why not.
//!
//! It works on plain data, so it can be asked about a layout that is only planned. `journal/placement-rule.md`
//! has the reasons.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_api::libvirt::PrerequisiteId;
use tidewater_api::units::show_size;
use tidewater_api::{Apart, ApartScope, Labels};
use tidewater_ownership::HostName;

/// What a host is asked to take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Seat {
    /// The disks' owners, and the machine if there is one.
    Owner,
    /// The disks' owners alone. The machine is there already, or is not Tidewater's to move.
    Disks,
    /// The disks' standbys. These may be beside another member of the VM's group, because they run nothing.
    Standby,
}

/// A host, as the rule sees it.
#[derive(Clone, Copy, Debug)]
pub struct Candidate<'a> {
    /// The host's name.
    pub name: &'a HostName,
    /// The rack that it is in.
    pub rack: &'a str,
    /// Whether it has reported recently.
    pub up: bool,
    /// Whether it is being emptied, or has a cordon that binds this placement.
    pub is_closed: bool,
    /// Whether an operator wants this host and no other, so that it will do even if it is slow.
    pub is_insisted_on: bool,
    /// Whether the ledger of its space has room for the copies.
    pub has_room: bool,
    /// What it is like, whatever is placed on it.
    pub traits: &'a Traits,
    /// What it has for machines, if its libvirt service reports.
    pub compute: Option<&'a Compute>,
}

/// The facts about a host that no placement changes.
#[derive(Clone, Debug, Default)]
pub struct Traits {
    /// The labels that operators have given it.
    pub labels: Labels,
    /// The largest file that any of its drives can hold, if it has said so.
    pub file_bytes_max: Option<u64>,
    /// What would slow any new copy there.
    pub ailment: Option<Ailment>,
    /// Whether it may be slow, although that is not proved. That only makes it a worse choice.
    pub is_suspect: bool,
}

/// What is far slower than its peers. Each message follows the host's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Ailment {
    /// The drive that the copy is on, or each that it could go to.
    #[error("has a slow drive")]
    Drive,
    /// The host's paths to several others.
    #[error("has a slow network")]
    Network,
    /// Its path to one other host.
    #[error("has a slow path to the disk's owner")]
    Path,
    /// Whatever holds back one move to it.
    #[error("takes the disk in far more slowly than other hosts would")]
    Intake,
}

/// An amount of what machines use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Share {
    /// The memory.
    pub memory_bytes: u64,
    /// The virtual processors.
    pub vcpus: u32,
}

/// What one host has for machines.
#[derive(Clone, Debug, Default)]
pub struct Compute {
    /// Whether Nova runs the host's machines, and not the libvirt service.
    pub is_novas: bool,
    /// What no active domain uses.
    pub free: Share,
    /// What is promised to each VM that is yet to come.
    pub promised: BTreeMap<String, Share>,
    /// How many logical processors the host has. If that is not known, no processors are counted.
    pub processors: Option<u32>,
    /// The VMs that cannot come, because another domain here has their name.
    pub namesakes: BTreeSet<String>,
    /// What the host has been asked for, and lacks.
    pub unmet: BTreeSet<PrerequisiteId>,
}

/// What a VM or a lone disk asks of a host, apart from space.
#[derive(Clone, Debug, Default)]
pub struct Needs {
    /// The VM's name.
    pub vm: Option<String>,
    /// The group whose other members it must stay away from.
    pub apart: Option<Apart>,
    /// The labels that the hosts of its owners and of its standbys must have.
    pub require: Labels,
    /// The size of its largest disk, however little that holds.
    pub largest_disk_bytes: u64,
    /// The host of its machine or, without one, of all its disks. `apart` and `require` do not keep its disks
    /// from joining it there, because that would mend nothing.
    pub resides_on: Option<HostName>,
    /// What its machine needs, if libvirt has one.
    pub machine: Option<MachineNeeds>,
    /// The hosts that its guest cannot reach, each with the guest's host.
    pub unreached: Vec<(HostName, HostName)>,
    /// The hosts that are slow only for this disk. The rule lets it go there, because the fault may lie with its owner.
    pub avoided: Vec<HostName>,
}

/// What a machine asks of its next host.
#[derive(Clone, Debug, Default)]
pub struct MachineNeeds {
    /// Whether Nova runs it, and not the libvirt service.
    pub is_novas: bool,
    /// The hosts that Nova would refuse, each with a clause that follows the host's name.
    pub barred: BTreeMap<String, String>,
    /// What it uses, which is nothing while it is shut off.
    pub share: Share,
    /// How many logical processors the host must have.
    pub processors: u32,
    /// The files and the kind of processor that the host must have, each with its description.
    pub prerequisites: Vec<(PrerequisiteId, String)>,
    /// Why it cannot migrate to any host.
    pub obstacle: Option<String>,
}

/// A host that a member of a group is on, or is on its way to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    /// The member's name.
    pub vm: String,
    /// The host.
    pub host: HostName,
    /// The host's rack.
    pub rack: String,
}

/// Where the members of each group are. A VM that is moving belongs at both ends.
#[derive(Clone, Debug, Default)]
pub struct Presence(BTreeMap<String, Vec<Member>>);

/// Why a host may not take something. Each message follows the host's name.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unfit {
    /// The text is the machine's [`MachineNeeds::obstacle`].
    #[error("cannot take it, because {0}")]
    Immobile(String),
    /// The host does not report.
    #[error("is down")]
    Down,
    /// The host is cordoned, or is being emptied.
    #[error("is cordoned")]
    Closed,
    /// `tidewater alerts` has the figures.
    #[error("{0}")]
    Slow(Ailment),
    /// The disk's guest is on this other host.
    #[error("cannot be reached by the disk's guest on {0}")]
    Unreached(HostName),
    /// The VM requires this label.
    #[error("lacks the label {0}={1}")]
    Label(String, String),
    /// This member of the VM's group is in the way.
    #[error("is {} {vm} of the group {} is or is going", place_of(apart.scope), apart.group)]
    Beside {
        /// The other member.
        vm: String,
        /// The group.
        apart: Apart,
    },
    /// A disk is larger than this, which is the host's largest file.
    #[error("cannot hold a file of more than {}", show_size(*.0))]
    FileSize(u64),
    /// The ledger has no room.
    #[error("has no room")]
    Full,
    /// No machine can go to the host.
    #[error("has no libvirt service that reports")]
    NoLibvirt,
    /// No server of Nova can go to the host.
    #[error("is not a compute host that Nova has up and enabled")]
    NoNova,
    /// The text is from the machine's [`MachineNeeds::barred`].
    #[error("{0}")]
    Barred(String),
    /// libvirt would take another domain for this VM.
    #[error("has another domain that is named {0}")]
    Namesake(String),
    /// The machine needs this much memory.
    #[error("does not have {} of memory free", show_size(*.0))]
    Memory(u64),
    /// The machine has this many virtual processors.
    #[error("does not have the processors for {0} more vCPUs")]
    Processors(u32),
    /// The text describes one of the machine's [`MachineNeeds::prerequisites`].
    #[error("lacks {0}")]
    Lacks(String),
}

impl Unfit {
    /// Whether the reason lies in how one machine is set up, and not in the cluster's room or an operator's rule.
    pub fn is_tie(&self) -> bool {
        matches!(
            self,
            Self::Immobile(_) | Self::Barred(_) | Self::Lacks(_) | Self::Processors(_)
        )
    }
}

fn place_of(scope: ApartScope) -> &'static str {
    match scope {
        ApartScope::Host => "where",
        ApartScope::Rack => "in the rack where",
    }
}

/// Says whether `host` may take the `seat` of what has these `needs`. `others` has the places of the members of
/// its group, and may include its own.
pub fn may_take<'a>(
    host: &Candidate,
    needs: &Needs,
    seat: Seat,
    others: impl IntoIterator<Item = &'a Member>,
) -> Result<(), Unfit> {
    let is_there = seat != Seat::Standby && needs.resides_on.as_ref() == Some(host.name);
    let machine = needs.machine_for(host.name, seat);
    if let Some(obstacle) = machine.and_then(|(_, it)| it.obstacle.as_ref()) {
        return Err(Unfit::Immobile(obstacle.clone()));
    } else if !host.up {
        return Err(Unfit::Down);
    } else if host.is_closed {
        return Err(Unfit::Closed);
    } else if let Some(why) = machine.and_then(|(_, it)| it.barred.get(host.name.as_str())) {
        return Err(Unfit::Barred(why.clone()));
    } else if !is_there {
        keeps_rules(
            host.name,
            host.rack,
            &host.traits.labels,
            needs,
            seat,
            others,
        )?;
    }
    if !is_there && !host.is_insisted_on {
        is_well(host, needs, seat)?;
    }
    if let Some(limit) = (host.traits.file_bytes_max).filter(|it| *it < needs.largest_disk_bytes) {
        return Err(Unfit::FileSize(limit));
    } else if !host.has_room {
        return Err(Unfit::Full);
    }
    machine.map_or(Ok(()), |(vm, machine)| {
        host.compute
            .ok_or(machine.lack_of_manager())?
            .can_run(vm, machine)
    })
}

/// The part of [`may_take`] that follows from measurements.
fn is_well(host: &Candidate, needs: &Needs, seat: Seat) -> Result<(), Unfit> {
    // A guest that comes with its disks needs no path to them.
    let mut unreached = needs.unreached.iter().filter(|_| seat == Seat::Disks);
    match (host.traits.ailment, unreached.find(|it| it.0 == *host.name)) {
        (Some(ailment), _) => Err(Unfit::Slow(ailment)),
        (None, Some((_, guests_host))) => Err(Unfit::Unreached(guests_host.clone())),
        (None, None) => Ok(()),
    }
}

/// The part of [`may_take`] that operators set. It can also be asked about a host that the VM is on already.
pub fn keeps_rules<'a>(
    host: &HostName,
    rack: &str,
    labels: &Labels,
    needs: &Needs,
    seat: Seat,
    others: impl IntoIterator<Item = &'a Member>,
) -> Result<(), Unfit> {
    let mut required = needs.require.iter();
    if let Some((key, value)) = required.find(|(key, value)| labels.get(*key) != Some(value)) {
        return Err(Unfit::Label(key.clone(), value.clone()));
    }
    let Some(apart) = needs.apart.as_ref().filter(|_| seat != Seat::Standby) else {
        return Ok(());
    };
    let is_near = |other: &&Member| match apart.scope {
        ApartScope::Host => other.host == *host,
        ApartScope::Rack => other.rack == rack,
    };
    let mut near = others.into_iter().filter(is_near);
    match near.find(|other| Some(&other.vm) != needs.vm.as_ref()) {
        Some(other) => Err(Unfit::Beside {
            vm: other.vm.clone(),
            apart: apart.clone(),
        }),
        None => Ok(()),
    }
}

impl Needs {
    /// The VM's name and its machine, if that would come to `host` with this `seat`.
    pub fn machine_for(&self, host: &HostName, seat: Seat) -> Option<(&str, &MachineNeeds)> {
        let comes = seat == Seat::Owner && self.resides_on.as_ref() != Some(host);
        (self.vm.as_deref().zip(self.machine.as_ref())).filter(|_| comes)
    }
}

impl MachineNeeds {
    /// Why a host will not do on which nothing could run this machine.
    fn lack_of_manager(&self) -> Unfit {
        match self.is_novas {
            true => Unfit::NoNova,
            false => Unfit::NoLibvirt,
        }
    }
}

impl Share {
    /// What is left of this after `other` has been taken from it.
    #[must_use]
    pub fn less(self, other: Self) -> Self {
        Self {
            memory_bytes: self.memory_bytes.saturating_sub(other.memory_bytes),
            vcpus: self.vcpus.saturating_sub(other.vcpus),
        }
    }
}

impl Compute {
    /// Sets `share` aside for `vm`, in place of what it had.
    pub fn promise(&mut self, vm: &str, share: Share) {
        self.promised.insert(vm.to_owned(), share);
    }

    /// Undoes [`Compute::promise`].
    pub fn withdraw(&mut self, vm: &str) {
        self.promised.remove(vm);
    }

    /// What `vm` can be given, beside what is promised to other VMs.
    pub fn room_for(&self, vm: &str) -> Share {
        let others = self.promised.iter().filter(|(other, _)| *other != vm);
        others.fold(self.free, |room, (_, share)| room.less(*share))
    }

    /// The part of [`may_take`] without which the machine of `vm` cannot run here at all.
    pub fn can_run(&self, vm: &str, machine: &MachineNeeds) -> Result<(), Unfit> {
        let (room, wanted) = (self.room_for(vm), machine.share);
        let is_short = |count| count < machine.processors || room.vcpus < wanted.vcpus;
        let mut prerequisites = machine.prerequisites.iter();
        if self.is_novas != machine.is_novas {
            Err(machine.lack_of_manager())
        } else if self.namesakes.contains(vm) {
            Err(Unfit::Namesake(vm.to_owned()))
        } else if let Some((_, what)) = prerequisites.find(|(id, _)| self.unmet.contains(id)) {
            Err(Unfit::Lacks(what.clone()))
        } else if room.memory_bytes < wanted.memory_bytes {
            Err(Unfit::Memory(wanted.memory_bytes))
        } else if self.processors.is_some_and(is_short) {
            Err(Unfit::Processors(wanted.vcpus))
        } else {
            Ok(())
        }
    }
}

impl Presence {
    /// Notes that the VM which has these `needs` is on `host`, or is going there.
    pub fn enter(&mut self, needs: &Needs, host: &HostName, rack: &str) {
        self.leave(needs, host);
        if let Some((vm, apart)) = needs.vm.as_ref().zip(needs.apart.as_ref()) {
            self.0.entry(apart.group.clone()).or_default().push(Member {
                vm: vm.clone(),
                host: host.clone(),
                rack: rack.to_owned(),
            });
        }
    }

    /// Undoes [`Presence::enter`].
    pub fn leave(&mut self, needs: &Needs, host: &HostName) {
        if let Some(members) = (needs.apart.as_ref()).and_then(|it| self.0.get_mut(&it.group)) {
            members.retain(|it| Some(&it.vm) != needs.vm.as_ref() || it.host != *host);
        }
    }

    /// The places of the members of the group in `needs`.
    pub fn of(&self, needs: &Needs) -> &[Member] {
        let members = needs.apart.as_ref().and_then(|it| self.0.get(&it.group));
        members.map_or(&[], Vec::as_slice)
    }
}

#[cfg(test)]
mod tests;
