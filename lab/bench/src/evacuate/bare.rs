//! What plain fio gets from the same drives, for the I/O that an evacuation cannot avoid.
//!
//! The drives are equally fast everywhere, so a small file on each and a few seconds are enough.
//! The copy overwrites its file, and guests' writes are not repeated on the destinations. Both
//! make this a lower bound on the time.

use std::path::Path;

use anyhow::Result;
use tidewater_rig::Sandbox;

use crate::{
    content::Content,
    direct,
    drives::Drive,
    guest::{Attachment, Guest, Job},
    units::{MIB, highest},
    workload::{DiskPlan, Workload},
};

const FILE_MIB_MAX: u64 = 2048;
const SECONDS: u64 = 2;

/// The figures of plain fio.
#[derive(Debug)]
pub(super) struct Bare {
    /// The time to read the data from the sources and write it to the destinations, beside the
    /// guests.
    pub(super) copy_seconds: f64,
    /// For each disk, the bytes a second that its guest gets with no copy. NaN if it has none.
    pub(super) guest_rates: Vec<f64>,
}

impl Bare {
    pub(super) fn measure(
        dir: &Path,
        workload: &Workload,
        plan: &[DiskPlan],
        drives: &[Drive],
    ) -> Result<Self> {
        let sandbox = Sandbox::new(dir)?;
        let bytes_on = |host| {
            let moving = plan.iter().filter(|disk| !disk.stays);
            match host < workload.sources {
                true => moving
                    .filter(|disk| disk.host == host)
                    .map(data_bytes)
                    .sum(),
                false => moving.map(data_bytes).sum::<u64>() / workload.destinations as u64,
            }
        };
        let file = |host: usize| drives[host].directory().join("bare");
        direct::in_parallel(0..drives.len(), |host| {
            Content::full((bytes_on(host) / MIB).clamp(16, FILE_MIB_MAX), 0).write(&file(host))
        })?;
        let rate = |(host, job): (usize, Option<Job>)| {
            let at = Attachment::to_file(file(host));
            let speed = job.map(|job| Guest::measure(&sandbox, &at, &job, SECONDS));
            Ok(speed
                .transpose()?
                .map_or(f64::NAN, |speed| speed.bytes_per_second()))
        };
        // fio can trim only a block device.
        let guests = plan
            .iter()
            .map(|disk| (disk.host, disk.guest.clone().filter(|job| !job.trims())));
        let copies = (0..drives.len()).map(|host| {
            let direction = if host < workload.sources {
                "read"
            } else {
                "write"
            };
            (host, Some(Job::new(direction, "1m", 4)))
        });
        let guest_rates = sandbox.explain(direct::in_parallel(guests.clone(), rate))?;
        let rates = sandbox.explain(direct::in_parallel(copies.chain(guests), rate))?;
        Ok(Self {
            copy_seconds: highest(
                (0..drives.len()).map(|host| bytes_on(host) as f64 / rates[host]),
            ),
            guest_rates,
        })
    }
}

fn data_bytes(disk: &DiskPlan) -> u64 {
    disk.content.allocated_bytes()
}
