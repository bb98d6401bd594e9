//! What plain fio gets from the same drives, for the I/O that an evacuation cannot avoid.
//!
//! The drives are equally fast everywhere, so a small file on each and a few seconds are enough.
//! The copy overwrites its file, and guests' writes are not repeated on the destinations. Both
//! make this a lower bound on the time.

use std::{collections::BTreeSet, path::Path};

use anyhow::Result;
use tidewater_rig::Sandbox;

use super::plain_copy::PlainCopy;
use crate::{
    content::Content,
    direct,
    drives::Drive,
    guest::{Attachment, Guest, Job},
    units::{MIB, highest, lowest, sleep},
    workload::{DiskPlan, Workload},
};

const FILE_MIB_MAX: u64 = 2048;
const SECONDS: u64 = 2;

/// The figures of plain fio, and of a plain copy.
#[derive(Debug)]
pub(super) struct Bare {
    /// The time to read the data from the sources and write it to the destinations, beside the
    /// guests.
    pub(super) copy_seconds: f64,
    /// For each disk, the bytes a second that its guest gets with no copy. NaN if it has none.
    pub(super) guest_rates: Vec<f64>,
    pub(super) plain_copy: PlainCopy,
    /// The worst guest's rate beside that copy, over its rate alone.
    pub(super) guest_share_beside_plain_copy: f64,
}

impl Bare {
    pub(super) fn measure(
        dir: &Path,
        workload: &Workload,
        plan: &[DiskPlan],
        drives: &[Drive],
    ) -> Result<Self> {
        let sandbox = Sandbox::new(dir)?;
        let source_drives = workload.sources * workload.drives_per_host();
        let moving = || plan.iter().filter(|disk| !disk.stays);
        let bytes_on = |drive| match drive < source_drives {
            true => (moving().filter(|disk| disk.drive == drive))
                .map(data_bytes)
                .sum(),
            false => moving().map(data_bytes).sum::<u64>() / (drives.len() - source_drives) as u64,
        };
        let file = |drive: usize| drives[drive].directory().join("bare");
        direct::in_parallel(0..drives.len(), |drive| {
            Content::full((bytes_on(drive) / MIB).clamp(16, FILE_MIB_MAX), 0).write(&file(drive))
        })?;
        let rate = |(drive, job): (usize, Option<Job>)| {
            let at = Attachment::to_file(file(drive));
            let speed = job.map(|job| Guest::measure(&sandbox, &at, &job, SECONDS));
            Ok(speed
                .transpose()?
                .map_or(f64::NAN, |speed| speed.bytes_per_second()))
        };
        // fio can trim only a block device.
        let guests = plan.iter().map(|disk| {
            let job = disk.guest.clone().filter(|job| !job.trims());
            (disk.drive, job.map(Job::on_whole_file))
        });
        let copies = (0..drives.len()).map(|drive| {
            let direction = if drive < source_drives {
                "read"
            } else {
                "write"
            };
            (drive, Some(Job::new(direction, "1m", 4)))
        });
        let guest_rates = sandbox.explain(direct::in_parallel(guests.clone(), rate))?;
        let rates = sandbox.explain(direct::in_parallel(copies.chain(guests.clone()), rate))?;

        let (_network, places) = workload.network()?;
        let end = |drive| (&places[drive / workload.drives_per_host()], file(drive));
        let pairs = BTreeSet::from_iter(moving().map(|disk| [disk.drive, disk.target_drive]));
        let pairs = Vec::from_iter(pairs.into_iter().map(|pair| pair.map(end)));
        let (plain_copy, beside) = PlainCopy::measure(&pairs, workload.link_mbit, || {
            sleep(1.0);
            sandbox.explain(direct::in_parallel(guests, rate))
        })?;
        let shares = (beside?.into_iter().zip(&guest_rates)).map(|(beside, alone)| beside / alone);
        Ok(Self {
            guest_share_beside_plain_copy: lowest(shares),
            copy_seconds: highest(
                (0..drives.len()).map(|drive| bytes_on(drive) as f64 / rates[drive]),
            ),
            guest_rates,
            plain_copy,
        })
    }
}

fn data_bytes(disk: &DiskPlan) -> u64 {
    disk.content.allocated_bytes()
}
