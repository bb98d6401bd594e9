//! Asks the rule of `rule` about the planner's hosts and disks, and sums up its refusals.

use std::fmt;

use tidewater_ownership::HostName;

use super::model::{Disk, Site, Sites, Wait};
use super::placement::Purpose;
use crate::rule::{Candidate, Member, Needs, Seat, Unfit, may_take};

/// What a disk or a machine asks of a host, and where its VM's group was when the planner's input was taken.
#[derive(Clone, Debug, Default)]
pub struct Wants {
    /// See [`may_take`].
    pub needs: Needs,
    /// The places of the members of the group.
    pub members: Vec<Member>,
}

/// No host can take the copy. Each host is counted under the first reason that ruled it out.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NoPlace {
    /// The hosts that are down.
    pub down: usize,
    /// The hosts that are cordoned or being evacuated.
    pub cordoned: usize,
    /// The hosts that lack the space.
    pub full: usize,
    /// The hosts that already have a copy which rules out another.
    pub occupied: usize,
    /// The hosts that cannot run the disk's VM, for lack of memory, of processors or of a libvirt service.
    pub unfit: usize,
    /// The hosts that are ruled out for any other reason.
    pub barred: usize,
    /// One of those hosts, with its reason. If only one host was considered, it is that one.
    pub example: Option<Box<(HostName, Unfit)>>,
    /// Whether only one host was considered, because the copy is returning to it or was sent there.
    pub is_home: bool,
    /// Whether an operator has listed the hosts that were considered.
    pub is_listed: bool,
    /// Whether some host was ruled out by a [tie](Unfit::is_tie). That holds up one VM, and refuses no evacuation.
    pub is_tied: bool,
}

impl NoPlace {
    pub(super) fn count(&mut self, host: &HostName, why: Unfit) {
        let barred = self.barred;
        self.is_tied |= why.is_tie();
        *match why {
            Unfit::Down => &mut self.down,
            Unfit::Closed => &mut self.cordoned,
            Unfit::Full => &mut self.full,
            Unfit::NoLibvirt | Unfit::Memory(_) | Unfit::Processors(_) => &mut self.unfit,
            _ => &mut self.barred,
        } += 1;
        if self.is_home || (barred, self.barred) == (0, 1) {
            self.example = Some(Box::new((host.clone(), why)));
        }
    }
}

impl From<NoPlace> for Wait {
    fn from(why: NoPlace) -> Self {
        match why.is_tied {
            true => Self::Tied(why.to_string()),
            false => Self::NoDestination(why.to_string()),
        }
    }
}

impl fmt::Display for NoPlace {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let only = "the host that it must go to";
        let barred = match self.example.as_deref() {
            Some((_, Unfit::Immobile(why))) => return formatter.write_str(why),
            Some((_, why)) if self.is_home => return write!(formatter, "{only} {why}"),
            None if self.is_home => {
                return write!(formatter, "{only} has another copy of the disk");
            }
            Some((host, why)) => format!("{} unsuitable ({host} {why}), ", self.barred),
            None => String::new(),
        };
        let unfit = match self.unfit {
            0 => String::new(),
            count => {
                format!(
                    "{count} lack the memory, the processors or the libvirt service for its VM, "
                )
            }
        };
        let (which, advice) = match self.is_listed {
            true => ("hosts in --to", "Name more hosts, or free some space"),
            false => (
                "other hosts",
                "Add a host, free some space, or `tidewater host uncordon` one",
            ),
        };
        let or_insist = match self.example.as_deref() {
            Some((host, Unfit::Slow(_))) => format!(". To use {host} all the same, name it alone"),
            _ => String::new(),
        };
        write!(
            formatter,
            "of the {which}, {} are down, {} cordoned, {} without room, {unfit}{barred}and {} hold a copy \
             already. {advice}{or_insist}",
            self.down, self.cordoned, self.full, self.occupied
        )
    }
}

impl Site {
    /// This host, whose name is `name`, as the rule sees it if its space is not in question. Neither a cordon
    /// nor slowness rules out a host that an operator `is_named`.
    pub fn candidate<'a>(&'a self, name: &'a HostName, is_named: bool) -> Candidate<'a> {
        Candidate {
            name,
            rack: &self.rack,
            up: self.up,
            is_closed: self.evacuating || (self.cordoned && !is_named),
            is_insisted_on: is_named,
            has_room: true,
            traits: &self.traits,
            compute: self.compute.as_ref(),
        }
    }
}

impl Disk {
    pub(super) fn seat(&self, purpose: Purpose) -> Seat {
        match purpose {
            Purpose::Standby => Seat::Standby,
            Purpose::Move if self.takes_machine => Seat::Owner,
            Purpose::Move => Seat::Disks,
        }
    }
}

impl Sites {
    /// Says whether `host`, which an operator has named, may take all of `disks`.
    pub fn check_named(
        &self,
        host: &HostName,
        disks: &[&Disk],
        purpose: Purpose,
    ) -> Result<(), Unfit> {
        let site = self.hosts.get(host).ok_or(Unfit::Down)?;
        self.check_site(site, site.candidate(host, true), disks, purpose)
    }

    /// Like [`Sites::check_named`], for a new disk or for a machine alone. Space is not looked at.
    pub fn check_seat(&self, host: &HostName, wants: &Wants, seat: Seat) -> Result<(), Unfit> {
        let site = self.hosts.get(host).ok_or(Unfit::Down)?;
        self.ask(&site.candidate(host, true), wants, seat)
    }

    /// Says whether the planner may choose `host` for all of `disks`.
    pub fn check(&self, host: &HostName, disks: &[&Disk], purpose: Purpose) -> Result<(), Unfit> {
        let site = self.hosts.get(host).ok_or(Unfit::Down)?;
        self.check_site(site, site.candidate(host, false), disks, purpose)
    }

    pub(super) fn check_site(
        &self,
        site: &Site,
        mut host: Candidate,
        disks: &[&Disk],
        purpose: Purpose,
    ) -> Result<(), Unfit> {
        host.has_room = host.up && !host.is_closed && site.can_take(host.name, disks);
        (disks.iter()).try_for_each(|disk| self.ask(&host, &disk.wants, disk.seat(purpose)))
    }

    /// Asks the rule, with the VMs that this round has placed.
    pub fn ask(&self, host: &Candidate, wants: &Wants, seat: Seat) -> Result<(), Unfit> {
        let others = wants.members.iter().chain(self.arrivals.of(&wants.needs));
        may_take(host, &wants.needs, seat, others)
    }

    /// Like [`Sites::check`] for the move of one disk, but whatever the host's space and health.
    pub(super) fn check_suitable(&self, host: &HostName, disk: &Disk) -> Result<(), Unfit> {
        let candidate = Candidate {
            up: true,
            is_closed: false,
            ..self
                .hosts
                .get(host)
                .ok_or(Unfit::Down)?
                .candidate(host, true)
        };
        self.ask(&candidate, &disk.wants, disk.seat(Purpose::Move))
    }

    /// Whether the move of `disk` should avoid `host`, because that is slow or out of its guest's reach.
    pub(super) fn is_ailing(&self, host: &HostName, disk: &Disk) -> bool {
        let needs = &disk.wants.needs;
        let is_refused = |site: &Site| {
            let candidate = Candidate {
                is_insisted_on: false,
                ..site.candidate(host, true)
            };
            let verdict = self.ask(&candidate, &disk.wants, disk.seat(Purpose::Move));
            matches!(verdict, Err(Unfit::Slow(_) | Unfit::Unreached(_)))
        };
        (needs.avoided.contains(host) && needs.resides_on.as_ref() != Some(host))
            || self.hosts.get(host).is_some_and(is_refused)
    }

    /// Whether a copy of `disk` should go to `new` in place of `slow`. Speed is not bought with safety, so it does not
    /// join the rack of the copy on `other`.
    pub fn is_better(
        &self,
        disk: &Disk,
        [slow, new]: [&HostName; 2],
        other: Option<&HostName>,
    ) -> bool {
        let rack = |host| self.hosts.get(host).map(|site| &site.rack);
        let is_unreached = disk.wants.needs.unreached.iter().any(|it| it.0 == *slow);
        !disk.shuns(new)
            && self
                .hosts
                .get(new)
                .is_some_and(|it| it.traits.ailment.is_none())
            && (is_unreached || rack(new) == rack(slow) || rack(new) != other.and_then(rack))
    }

    /// Notes that a VM is going to `host`, for the rest of the round.
    pub(super) fn expect_vm(&mut self, needs: &Needs, seat: Seat, host: &HostName) {
        if let Some(site) = self.hosts.get_mut(host) {
            self.arrivals.enter(needs, host, &site.rack);
            let machine = needs.machine_for(host, seat);
            if let Some((compute, (vm, machine))) = site.compute.as_mut().zip(machine) {
                compute.promise(vm, machine.share);
            }
        }
    }

    /// Notes that the VM of `disk` is going where the disk's move does.
    pub(super) fn expect_vm_of(&mut self, disk: &Disk) {
        if let Some(job) = &disk.job {
            self.expect_vm(&disk.wants.needs, disk.seat(Purpose::Move), &job.to);
        }
    }

    /// Undoes [`Sites::expect_vm_of`].
    pub(super) fn withdraw_vm_of(&mut self, disk: &Disk) {
        let (Some(job), needs) = (&disk.job, &disk.wants.needs) else {
            return;
        };
        self.arrivals.leave(needs, &job.to);
        let compute = (self.hosts.get_mut(&job.to)).and_then(|site| site.compute.as_mut());
        let machine = needs.machine_for(&job.to, disk.seat(Purpose::Move));
        if let Some((compute, (vm, _))) = compute.zip(machine) {
            compute.withdraw(vm);
        }
    }
}
