//! Estimates how long an evacuation will take.

use std::collections::BTreeMap;

use super::model::{Disk, Job, MoveStage, Sites};
use super::transfers::{Transfer, transfers};

/// A guest that writes more than this share of the link is assumed to be slowed to this share. The
/// value is a judgement, which keeps the estimate finite.
const WRITE_SHARE_MAX: f64 = 0.9;

/// The seconds that the busiest host or rack uplink needs to move `disks` and to replace their
/// standbys, or that a move's limit allows. Returns `None` if a sender's rate is neither configured nor measured.
///
/// Suppose that a guest writes uniformly at the rate `w`, and that the link's rate is `b`. Once the
/// share `x` of the disk is copied, the writes take `w x` of the link. Integrating over `x`, the
/// copy takes `-ln(1 - w/b) / (w/b)` times as long as that of an idle disk.
pub fn seconds_left(sites: &Sites, disks: &[Disk]) -> Option<f64> {
    let mut measured = BTreeMap::new();
    for disk in disks {
        *measured.entry(&disk.owner).or_insert(0.0) += disk.measured_bytes_per_second;
    }
    let mut by_source = BTreeMap::new();
    let mut by_rack = BTreeMap::new();
    let mut in_order = Vec::from_iter(disks);
    in_order.sort_by_key(|disk| disk.job.as_ref().map(|job| job.rank));
    for disk in in_order {
        for Transfer { from, cap, bytes } in transfers(sites, disk) {
            let site = sites.hosts.get(from)?;
            let link = (site.uplink.map(|uplink| uplink as f64))
                .or(measured.get(from).copied())
                .filter(|link| *link > 0.0)?;
            let share = (disk.write_bytes_per_second as f64 / link).clamp(1e-9, WRITE_SHARE_MAX);
            let waited_seconds = by_source.get(from).copied().unwrap_or(0.0);
            let bytes = bytes as f64 + dirtied_while_waiting(disk, waited_seconds);
            let bytes = bytes * -(-share).ln_1p() / share;
            *by_source.entry(from).or_insert(0.0) += bytes / link;
            if let Some((rack, cap)) = cap {
                *by_rack.entry(rack).or_insert(0.0) += bytes / cap.max(1) as f64;
            }
        }
    }
    let limited = disks.iter().filter_map(|disk| {
        let job = disk.job.as_ref()?;
        Some(job.bytes_remaining as f64 / job.limit_bytes_per_second?.max(1) as f64)
    });
    Some(
        by_source
            .into_values()
            .chain(limited)
            .chain(by_rack.into_values())
            .fold(0.0, f64::max),
    )
}

/// How much more a prepared move has to send after it has waited for `seconds` behind others, if its
/// guest writes uniformly. A move that is mirroring has no such wait.
fn dirtied_while_waiting(disk: &Disk, seconds: f64) -> f64 {
    let waits = |job: &&Job| job.background && job.is_copied && job.stage == MoveStage::Copying;
    disk.job.as_ref().filter(waits).map_or(0.0, |job| {
        let clean_bytes = disk.allocated_bytes.saturating_sub(job.bytes_remaining) as f64;
        let written_bytes = disk.write_bytes_per_second as f64 * seconds;
        clean_bytes * -(-written_bytes / disk.allocated_bytes.max(1) as f64).exp_m1()
    })
}
