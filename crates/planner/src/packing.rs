//! Packs the queued moves tightly, when spreading them has left no gap for some disk.
//!
//! Each goes to the fullest host that can take it, the largest first. A move chooses again as it is admitted, but the
//! others keep their room meanwhile, so all still fit.

use std::cmp::Reverse;

use tidewater_ownership::HostName;

use super::evacuation::{Group, Round};
use super::model::{Disk, MoveStage};
use super::placement::{Purpose, place_tightly};

/// Packing looks at every host for each group, so it is not tried with more pairs of the two than this. That many hosts
/// have gaps of every size. The number is a judgement.
const PAIRS_MAX: usize = 100_000;

impl Round {
    /// A destination for each of `groups` that has yet to begin, if some have none now and all would then have one.
    pub(super) fn pack<'a>(&self, groups: &'a [Group]) -> Option<Vec<(&'a Group, HostName)>> {
        let is_loose = |disk: &Disk| {
            !disk.is_promoted()
                && disk.home.is_none()
                && (disk.job.as_ref()).is_none_or(|job| job.stage == MoveStage::Queued)
        };
        let mut loose = Vec::from_iter(groups.iter().filter(|it| self.members(it).all(is_loose)));
        let is_homeless = |group: &&Group| self.jobs(group).next().is_none();
        if !loose.iter().any(is_homeless) || loose.len() * self.sites.hosts.len() > PAIRS_MAX {
            return None;
        }
        let mut sites = self.sites.clone();
        for disk in loose.iter().flat_map(|group| self.members(group)) {
            sites.release(disk);
            sites.withdraw_vm_of(disk);
        }
        let bytes = |disk: &Disk| disk.allocated_bytes.max(disk.thick_bytes);
        loose.sort_by_cached_key(|it| {
            Reverse(self.members(it).map(bytes).fold(0, u64::saturating_add))
        });
        let packed = loose.into_iter().map(|group| {
            let disks = Vec::from_iter(self.members(group));
            let to = place_tightly(&sites, &disks)?;
            for disk in disks {
                sites.hosts.get_mut(&to)?.promise(&to, disk);
                sites.expect_vm(&disk.wants.needs, disk.seat(Purpose::Move), &to);
            }
            Some((group, to))
        });
        packed.collect()
    }
}
