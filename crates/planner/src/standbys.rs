//! The standbys' part in a round of planning: handing disks over to them, and replacing them.
//!
//! A protected disk can leave its host in two ways. An ordinary move copies it over the source's link.
//! A *promotion* hands it to its standby, which has the data already. The source's image is then the
//! standby, and is replaced like any other that must leave. Both ways copy the disk once, but a
//! promotion has the standby's host send it. So each disk takes the way whose links are free sooner.
//! journal/protected-disks.md has the reasoning.

use std::collections::BTreeMap;

use tidewater_ownership::HostName;

use super::admission::ASSUMED_UPLINK;
use super::evacuation::{Group, REDIRECT_SECONDS_MIN, Round};
use super::fitness::NoPlace;
use super::model::{Disk, MoveStage, Site, Step, Wait};
use super::placement::{Purpose, is_allowed, place_standbys_on, place_together};
use super::transfers::{Backlogs, Transfer};

/// A promotion is chosen even if it would end this many times later than a copy, because the disk
/// itself leaves at once. The value is a judgement, which mainly settles ties.
const PROMOTION_PREFERENCE: f64 = 1.1;

/// A queued group that could go to the host of its standbys.
struct Candidate<'a> {
    group: &'a Group,
    host: HostName,
    /// The data of the disks whose standbys are there, which that host would then have to send.
    promoted_bytes: u64,
}

impl Round {
    /// Turns queued moves into promotions and admits them, wherever that ends the evacuation sooner.
    ///
    /// Every queued move starts out on its source's link. The groups whose standbys' hosts would finish
    /// first are taken off that link first, so the source keeps those whose hosts are busiest.
    pub(super) fn promote_standbys(&mut self, groups: &[Group]) {
        let candidates = groups.iter().filter_map(|group| self.candidate(group));
        let candidates = Vec::from_iter(candidates);
        if candidates.is_empty() {
            return;
        }
        let mut backlogs = Backlogs::default();
        for disk in &self.disks {
            backlogs.count(&self.sites, disk, u64::saturating_add);
        }
        let mut totals = BTreeMap::<_, u64>::new();
        let mut ranked = Vec::new();
        for candidate in &candidates {
            let total = totals.entry(&candidate.host).or_default();
            *total = total.saturating_add(candidate.promoted_bytes);
            let seeding = Transfer::seeding(&self.sites, &candidate.host, *total);
            let source = &self.disks[candidate.group[0]].owner;
            ranked.push((
                backlogs.seconds_until(&self.sites, seeding, source),
                candidate,
            ));
        }
        ranked.sort_by(|(one, _), (other, _)| one.total_cmp(other));
        for (_, candidate) in ranked {
            let Candidate { group, host, .. } = candidate;
            self.count(&mut backlogs, group, u64::saturating_sub);
            let is_free = self.order(group).keeps_standbys;
            let is_better = self.cannot_be_copied(group) || self.ends_sooner(candidate, &backlogs);
            if (is_free || is_better) && self.may_admit(candidate) {
                self.redirect(group, host);
                self.activate(group);
                self.admit_queued(group);
            }
            self.count(&mut backlogs, group, u64::saturating_add);
        }
    }

    /// Whether the group has a disk with a bad sector, which is not on its way to its standby.
    fn cannot_be_copied(&self, group: &Group) -> bool {
        (self.members(group))
            .any(|it| it.has_bad_sector && it.standby_lacks.is_some() && !it.is_promoted())
    }

    fn count(&self, backlogs: &mut Backlogs, group: &Group, adjust: fn(u64, u64) -> u64) {
        self.members(group)
            .for_each(|disk| backlogs.count(&self.sites, disk, adjust));
    }

    pub(super) fn members(&self, group: &Group) -> impl Iterator<Item = &Disk> {
        group.iter().map(|index| &self.disks[*index])
    }

    /// Returns the open host whose standbys hold most of a queued group's data, if the whole group can
    /// go there.
    fn candidate<'a>(&self, group: &'a Group) -> Option<Candidate<'a>> {
        let order = self.order(group);
        let has_no_other_way = self.cannot_be_copied(group)
            && !order.is_preparing
            && self.members(group).all(|disk| disk.home.is_none());
        // A prepared move may have barely begun when its evacuation is started.
        let may_change = |disk: &Disk| {
            let job = disk.job.as_ref().filter(|_| disk.is_served);
            job.is_some_and(|job| {
                job.stage == MoveStage::Queued || job.background || has_no_other_way
            })
        };
        if !(order.use_standbys || has_no_other_way)
            || order.paused
            || !self.members(group).all(may_change)
        {
            return None;
        }
        let mut hosts = BTreeMap::<_, u64>::new();
        for disk in self.members(group).filter(|it| it.standby_lacks.is_some()) {
            let bytes = hosts.entry(disk.standby.as_ref()?).or_default();
            *bytes = bytes.saturating_add(disk.allocated_bytes);
        }
        let (host, promoted_bytes) = hosts
            .into_iter()
            .filter(|(host, _)| self.members(group).all(|disk| self.may_go_to(disk, host)))
            .max_by_key(|(_, bytes)| *bytes)?;
        Some(Candidate {
            group,
            host: host.clone(),
            promoted_bytes,
        })
    }

    /// Whether `disk` may go to `host`, either by a promotion or beside a disk of the same VM. In the
    /// second case its standby stays where it is, which must not be in that host's rack.
    fn may_go_to(&self, disk: &Disk, host: &HostName) -> bool {
        let site = |host| self.sites.hosts.get(host);
        let is_open = |site: &&Site| {
            let there = site.candidate(host, disk.only_to.contains(host));
            there.up && !there.is_closed && is_allowed(&disk.only_to, host)
        };
        let Some(there) = site(host).filter(is_open) else {
            return false;
        };
        let is_suitable = match &disk.standby {
            Some(standby) if standby == host => disk.standby_lacks.is_some(),
            Some(_) if disk.has_bad_sector && disk.standby_lacks.is_some() => false,
            Some(standby) => site(standby).is_none_or(|site| site.rack != there.rack),
            None => true,
        };
        is_suitable
            && self.sites.check_suitable(host, disk).is_ok()
            && !self.sites.is_ailing(host, disk)
            && disk.replacement.is_none()
            && !self.sites.is_preparing(host)
            && disk.siblings.as_ref().is_none_or(|other| other == host)
    }

    /// Compares the two ways for a group whose own transfers are not in `backlogs`.
    fn ends_sooner(&self, candidate: &Candidate, backlogs: &Backlogs) -> bool {
        let Candidate { group, host, .. } = candidate;
        let first = &self.disks[group[0]];
        let planned = first.job.as_ref().map_or(host, |job| &job.to);
        let sizes = self.members(group).map(Disk::bytes_remaining);
        let copy = Transfer {
            from: &first.owner,
            cap: self.sites.cap_between(&first.owner, planned),
            bytes: sizes.fold(0, u64::saturating_add),
        };
        let seeding = Transfer::seeding(&self.sites, host, candidate.promoted_bytes);
        backlogs.seconds_until(&self.sites, seeding, &first.owner)
            <= backlogs.seconds_until(&self.sites, copy, host) * PROMOTION_PREFERENCE
    }

    /// Whether some other host could take the standbys that the promotions will leave behind, and
    /// there is room for the disks of the group that must be copied all the same.
    fn may_admit(&mut self, Candidate { group, host, .. }: &Candidate) -> bool {
        if !self.order(group).keeps_standbys
            && !self.cannot_be_copied(group)
            && !self.choose(group).is_ok_and(|other| other != *host)
        {
            return false;
        }
        let copied = (self.members(group)).filter(|disk| disk.standby.as_ref() != Some(host));
        let copied = Vec::from_iter(copied);
        let Some(first) = copied.first() else {
            return true;
        };
        let (sites, source) = (&self.sites, &first.owner);
        let links = self.links.of(self.order(group));
        let have_links_room = || {
            links.check_source(sites, source, first.drive).is_ok()
                && links.check_rack(sites, source, host).is_ok()
                && links.check_destination(sites, source, host).is_ok()
        };
        sites.hosts[host].can_take(host, &copied)
            && (self.order(group).all_at_once || have_links_room())
    }

    /// Finds a new host for each standby that must leave. If the disk itself must move too, that
    /// happens first, because both would be sent over the owner's link. The standbys of a VM that is
    /// protected as a unit all go to a host that has room for all of them.
    pub(super) fn rehome_standbys(&mut self) {
        let mut hosts_of_vms = BTreeMap::new();
        let mut groups = BTreeMap::<_, Group>::new();
        for (index, disk) in self.disks.iter().enumerate() {
            let replacement = disk.replacement.clone().filter(|_| !self.is_failing(disk));
            hosts_of_vms.extend(disk.vm.clone().zip(replacement));
            if disk.standby_must_leave {
                let unit = disk.vm.clone().filter(|_| disk.is_in_unit);
                let key = (unit.ok_or(index), disk.standby_home.clone());
                groups.entry(key).or_default().push(index);
            }
        }
        for group in groups.values() {
            let due = group
                .iter()
                .filter(|it| !self.moves_first(&self.disks[**it]));
            let due = Vec::from_iter(due.copied());
            let vm = self.disks[group[0]].vm.clone();
            let beside = vm.as_ref().and_then(|vm| hosts_of_vms.get(vm));
            if due.is_empty() {
                continue;
            }
            match self.choose_for_standbys(group, beside) {
                Ok(to) => {
                    for index in due {
                        let disk = &self.disks[index];
                        if self.seeds_on(disk) != Some(&to) {
                            let step = match self.prepares_standby(disk) {
                                true => Step::PrepareReplacement(to.clone()),
                                false => Step::RehomeStandby(to.clone()),
                            };
                            hosts_of_vms.extend(vm.clone().map(|vm| (vm, to.clone())));
                            self.apply(index, step);
                        }
                    }
                }
                Err(why) => {
                    let wait = Wait::NoStandbyHost(why.to_string());
                    let ids = due.iter().map(|index| self.disks[*index].id);
                    self.waiting.extend(ids.map(|id| (id, wait.clone())));
                }
            }
        }
    }

    /// Chooses the one host for the next standbys of `group`, which is a unit or a single disk. That is a
    /// host on which some are being seeded already, unless it cannot take the others or cannot be reached.
    fn choose_for_standbys(
        &self,
        group: &Group,
        beside: Option<&HostName>,
    ) -> Result<HostName, NoPlace> {
        let disks = Vec::from_iter(self.members(group));
        let first = disks[0];
        let seeding = Vec::from_iter(disks.iter().filter_map(|disk| self.seeds_on(disk)));
        let is_sound = |host: &&HostName| {
            !(disks.iter()).any(|it| it.replacement.as_ref() == Some(*host) && self.is_failing(it))
        };
        let takes_the_rest = |host: &&HostName| {
            let rest = disks.iter().filter(|it| self.seeds_on(it) != Some(*host));
            let rest = Vec::from_iter(rest.copied());
            rest.is_empty()
                || (first.standby_home.as_ref().is_none_or(|home| home == *host)
                    && place_standbys_on(&self.sites, &rest, host).is_ok())
        };
        let usable = Vec::from_iter(seeding.into_iter().filter(takes_the_rest));
        let suits = |host: &&HostName| {
            !first.is_in_unit
                && first.standby_home.is_none()
                && first.replacement.as_ref() != Some(*host)
                && !first.abandoned.contains(host)
                && self.suits_standby(first, host)
        };
        if let Some(host) = (usable.iter().copied().find(is_sound)).or(beside.filter(suits)) {
            return Ok(host.clone());
        }
        let choice = place_together(
            &self.sites,
            &disks,
            Purpose::Standby,
            &self.links,
            self.sample_size,
        );
        // Replacements that are failing stay, unless there is a host that has not failed them too.
        let has_failed = |host: &HostName| {
            disks.iter().any(|disk| {
                let slow =
                    (disk.replacement.as_ref()).filter(|it| disk.wants.needs.avoided.contains(it));
                disk.abandoned.contains(host)
                    || slow.is_some_and(|it| {
                        !self.sites.is_better(disk, [it, host], Some(&disk.owner))
                    })
            })
        };
        match usable.first() {
            Some(host) if choice.as_ref().ok().is_none_or(has_failed) => Ok((*host).clone()),
            _ => choice,
        }
    }

    /// The host of the disk's replacement, if that may become the standby. A return does not wait for a
    /// replacement that is only prepared.
    fn seeds_on<'a>(&self, disk: &'a Disk) -> Option<&'a HostName> {
        let host = disk.replacement.as_ref()?;
        let site = self.sites.hosts.get(host)?;
        let is_superseded = match disk.standby_home {
            Some(_) => disk.background_replacement,
            None => !is_allowed(&disk.standby_only_to, host),
        };
        (site.up && !site.evacuating && !is_superseded).then_some(host)
    }

    /// Whether the disk's replacement is slow, or waiting for it has cost as much time as starting over would.
    fn is_failing(&self, disk: &Disk) -> bool {
        let lacks = disk.replacement_lacks.unwrap_or(disk.allocated_bytes);
        let uplink = self.sites.hosts.get(&disk.owner).and_then(|it| it.uplink);
        let redo_seconds = disk.allocated_bytes.saturating_sub(lacks) as f64
            / uplink.unwrap_or(ASSUMED_UPLINK).max(1) as f64;
        disk.replacement_failing_seconds >= redo_seconds.max(REDIRECT_SECONDS_MIN)
            || (disk.replacement.iter()).any(|host| disk.wants.needs.avoided.contains(host))
    }

    /// Whether only a preparation wants the disk's standby elsewhere.
    fn prepares_standby(&self, disk: &Disk) -> bool {
        disk.standby_home.is_none()
            && (disk.standby.as_ref()).is_some_and(|host| self.sites.is_preparing(host))
    }

    /// Whether the disk moves before its standby does. A move may not start for hours if it is only prepared,
    /// is paused, or must go to a host that is down.
    pub(super) fn moves_first(&self, disk: &Disk) -> bool {
        let is_up = |host| self.sites.hosts.get(host).is_some_and(|site| site.up);
        disk.home.as_ref().is_none_or(is_up)
            && (disk.order)
                .is_some_and(|it| !it.paused && (!it.is_preparing || self.prepares_standby(disk)))
    }

    /// Whether `host` has no drawback for the next standby of `disk`. A VM's standbys stay together if
    /// they can, because only then can its next evacuation promote them all.
    fn suits_standby(&self, disk: &Disk, host: &HostName) -> bool {
        let site = |host| self.sites.hosts.get(host);
        let owners_rack = site(&disk.owner).map(|site| &site.rack);
        disk.job.is_none()
            && site(host).is_some_and(|site| Some(&site.rack) != owners_rack)
            && self.sites.check(host, &[disk], Purpose::Standby).is_ok()
            && is_allowed(&disk.standby_only_to, host)
            && !self.sites.is_preparing(host)
    }
}
