//! The steps of a round of planning that only prepared evacuations need.
//!
//! While an evacuation is preparing, its moves are background moves, and are queued and admitted as any
//! others are. Once it is started, each must be *activated*. The moves that have little left are all
//! activated in the first round. The others go through admission, as queued moves do, because many
//! moves with busy guests would never finish if they shared a link. `journal/preparation.md` has the
//! reasons.

use super::admission::is_nearly_done;
use super::evacuation::{Group, Round};
use super::model::{Job, MoveStage, Step};

impl Round {
    /// Whether the group's evacuation has been started, and some of its moves are still background moves.
    pub(super) fn awaits_activation(&self, group: &Group) -> bool {
        !self.order(group).is_preparing && self.jobs(group).any(|job| job.background)
    }

    /// Activates a group without admission, if all its disks are nearly copied.
    pub(super) fn activate_if_nearly_done(&mut self, group: &Group) {
        let is_near = |index: &usize| {
            let disk = &self.disks[*index];
            (disk.job.as_ref()).is_some_and(|job| is_nearly_done(&self.sites, &disk.owner, job))
        };
        if !self.order(group).paused && group.iter().all(is_near) {
            self.activate(group);
        }
    }

    /// Turns the group's background moves into ordinary ones, if their evacuation has been started.
    pub(super) fn activate(&mut self, group: &Group) {
        if !self.awaits_activation(group) {
            return;
        }
        for &index in group {
            if (self.disks[index].job.as_ref()).is_some_and(|job| job.background) {
                self.apply(index, Step::Activate);
                if !self.is_held(group) {
                    self.apply(index, Step::ReleaseHold);
                }
            }
        }
    }

    /// Takes a preparing group away from a destination that is to be emptied too.
    ///
    /// If that host is only being prepared, the group leaves it for one that is not, if there is any. If
    /// the host is being emptied already, and the group could not be redirected, its moves are withdrawn.
    /// They would otherwise hold up that evacuation until their own was started.
    pub(super) fn leave_unfit_destination(&mut self, group: &Group) {
        let prepared = self.jobs(group).find(|job| job.background);
        let Some(to) = prepared.map(|job| job.to.clone()) else {
            return;
        };
        if self.sites.hosts.get(&to).is_some_and(|it| it.evacuating) {
            match self.choose(group) {
                Ok(other) => self.redirect(group, &other),
                Err(_) => self.withdraw(group, &format!("{to} is being evacuated")),
            }
        } else if self.order(group).is_preparing
            && self.sites.is_preparing(&to)
            && let Ok(other) = self.choose(group)
            && !self.sites.is_preparing(&other)
        {
            self.redirect(group, &other);
        }
    }

    /// Withdraws each queued or prepared move that keeps its disk's standby from returning.
    pub(super) fn make_way_for_returning_standbys(&mut self) {
        for index in 0..self.disks.len() {
            let disk = &self.disks[index];
            if let Some((job, home)) = disk.job.as_ref().zip(disk.standby_home.as_ref())
                && disk.would_hold_up_returning_standby(&job.to)
            {
                let reason = format!("the disk's standby is returning to {home}");
                self.withdraw(&vec![index], &reason);
            }
        }
    }

    fn withdraw(&mut self, group: &Group, reason: &str) {
        let gives_way = |job: &Job| {
            let is_queued = matches!(job.stage, MoveStage::Queued | MoveStage::Comparing);
            job.background || (job.planned && is_queued)
        };
        for &index in group {
            if self.disks[index].job.as_ref().is_some_and(gives_way) {
                self.apply(index, Step::Withdraw(reason.to_owned()));
            }
        }
    }

    /// Drops each prepared replacement that is on a host which is being emptied, or to which its disk must go
    /// now. Activates those whose own evacuation has been started.
    pub(super) fn settle_background_replacements(&mut self) {
        for index in 0..self.disks.len() {
            let disk = &self.disks[index];
            let is_emptying = |host: &Option<_>| {
                let site = host.as_ref().and_then(|host| self.sites.hosts.get(host));
                disk.background_replacement && site.is_some_and(|site| site.evacuating)
            };
            // No other is prepared while the disk moves first.
            let is_in_the_way = disk.background_replacement
                && disk.home.is_some()
                && disk.home == disk.replacement
                && self.moves_first(disk);
            if is_emptying(&disk.replacement) || is_in_the_way {
                self.apply(index, Step::DropReplacement);
            } else if is_emptying(&disk.standby) && disk.standby_must_leave {
                self.apply(index, Step::ActivateReplacement);
            }
        }
    }
}
