//! Asks the rule of placement, and the ledgers, about layouts that the scheduler is only considering.

use tidewater_planner::{Candidate, Compute, Member, Seat, keeps_rules, may_take};
use tidewater_schedule::{Layout, Rules, Slot, Stage, Way};
use tidewater_space::copy_bytes;

use super::survey::Survey;

impl Rules for Survey {
    fn refusal(&self, layout: &Layout, slot: Slot, host: usize) -> Option<String> {
        let (facts, group) = (&self.hosts[host], &self.groups[slot.group]);
        if let Some((_, why)) = group.shunned.iter().find(|(it, _)| *it == host) {
            return Some((*why).to_owned());
        }
        let has_standby = |host: usize| {
            group
                .scattered
                .iter()
                .any(|it| self.hosts[*it].rack == self.hosts[host].rack)
        };
        if slot.is_owner() && has_standby(host) && !has_standby(layout.place(slot).host) {
            return Some("is in the rack of one of its standbys".to_owned());
        }
        // The libvirt service of a host that is being patched is silent. It is asked again once the host is back.
        let is_unknown =
            facts.compute.is_none() && matches!(self.fleet.hosts[host].stage, Stage::Down { .. });
        let seat = match slot.is_owner() {
            true if is_unknown || group.needs.machine.is_none() => Seat::Disks,
            true => Seat::Owner,
            false => Seat::Standby,
        };
        let compute = (seat == Seat::Owner)
            .then(|| self.compute(layout, slot.group, host))
            .flatten();
        let candidate = Candidate {
            name: &facts.name,
            rack: &facts.rack,
            up: true,
            is_closed: false,
            is_insisted_on: false,
            has_room: self.fits_drives(layout, slot, host),
            traits: &facts.traits,
            compute: compute.as_ref(),
        };
        let others = self.members(slot.group, host, |peer| layout.hosts_of(peer));
        may_take(&candidate, &group.needs, seat, &others)
            .err()
            .map(|why| why.to_string())
    }

    fn is_misplaced(&self, layout: &Layout, slot: Slot) -> bool {
        let host = layout.place(slot).host;
        let (facts, needs) = (&self.hosts[host], &self.groups[slot.group].needs);
        let seat = if slot.is_owner() {
            Seat::Disks
        } else {
            Seat::Standby
        };
        let others = self.members(slot.group, host, |peer| [layout.next_host_of(peer)]);
        keeps_rules(
            &facts.name,
            &facts.rack,
            &facts.traits.labels,
            needs,
            seat,
            &others,
        )
        .is_err()
    }
}

impl Survey {
    /// The VMs that `group` must stay away from, as far as they are in the rack of `host`.
    fn members<I: IntoIterator<Item = usize>>(
        &self,
        group: usize,
        host: usize,
        hosts_of: impl Fn(usize) -> I,
    ) -> Vec<Member> {
        let peers = self.groups[group]
            .needs
            .apart
            .iter()
            .flat_map(|it| &self.apart[&it.group]);
        let places = peers
            .filter(|peer| **peer != group)
            .flat_map(|&peer| hosts_of(peer).into_iter().map(move |it| (peer, it)));
        let near =
            places.filter(|(_, it)| self.fleet.hosts[*it].rack == self.fleet.hosts[host].rack);
        let members = near.map(|(peer, host)| Member {
            vm: self.groups[peer].name.clone(),
            host: self.name(host),
            rack: self.hosts[host].rack.clone(),
        });
        members.collect()
    }

    /// What `host` would have for the machine of `group`.
    fn compute(&self, layout: &Layout, group: usize, host: usize) -> Option<Compute> {
        let mut compute = self.hosts[host].compute.clone()?;
        for other in layout
            .running_on(host)
            .filter(|other| *other != group)
            .map(|it| &self.groups[it])
        {
            if let Some(machine) = &other.needs.machine {
                compute.withdraw(&other.name);
                compute.free = compute.free.less(machine.share);
            }
        }
        Some(compute)
    }

    /// Whether the disks of `slot` can be shared out among the drives of `host`. The ledger knows that only for
    /// the host as it is now. For later, it is enough that each disk is smaller than some drive.
    fn fits_drives(&self, layout: &Layout, slot: Slot, host: usize) -> bool {
        let Some(ledger) = &self.hosts[host].drives else {
            return true;
        };
        let is_copied =
            |it: &Slot| layout.fleet().groups[it.group].way(it.place, host) != Way::Handover;
        let needs = |slot: Slot| {
            let disks = self.groups[slot.group]
                .disks
                .iter()
                .filter(move |(.., has_standby)| slot.is_owner() || *has_standby);
            disks.map(|(disk, need, _)| (*disk, *need))
        };
        if !is_copied(&slot) {
            true
        } else if self.fleet.hosts[host].freeing_bytes > 0 || layout.has_departures(host) {
            let largest = ledger
                .drives
                .values()
                .map(|it| it.limit_bytes(ledger.fill_max))
                .max();
            needs(slot).all(|(_, need)| Some(copy_bytes(need.data_bytes)) <= largest)
        } else {
            let coming = Vec::from_iter(
                layout
                    .coming_to(host)
                    .filter(is_copied)
                    .chain([slot])
                    .flat_map(needs),
            );
            ledger.can_take(coming.into_iter())
        }
    }
}
