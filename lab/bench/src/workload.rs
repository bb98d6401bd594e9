//! The files in `lab/workloads`.

use std::{fs, num::NonZeroUsize, path::Path};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use tidewater_rig::{Network, Place};

use crate::{
    content::{Content, Layout},
    generated,
    guest::Job,
    images::Image,
    setup::Setup,
};

/// One file of `lab/workloads`, which describes an evacuation's hosts, disks and guests.
#[derive(Debug, Deserialize)]
pub(crate) struct Workload {
    pub(crate) name: String,
    pub(crate) link_mbit: u64,
    /// The size of the drive that each host has to itself. Without it hosts share `--dir`.
    pub(crate) device_gib: Option<f64>,
    /// How many such drives each host has. Without it, one.
    drives_per_host: Option<NonZeroUsize>,
    /// The memory that is left to all hosts together.
    pub(crate) cache_mib: Option<u64>,
    /// How long guests run before they are measured.
    warm_up_s: Option<f64>,
    /// How long they are then measured before the order.
    baseline_s: Option<f64>,
    /// If set, the evacuation is prepared first, and is started this long after it has copied everything.
    pub(crate) prepared_s: Option<f64>,
    pub(crate) sources: usize,
    pub(crate) destinations: usize,
    /// How many racks the hosts are in. The sources are in the first, and the destinations are spread
    /// over all. Without it there is one.
    pub(crate) racks: Option<usize>,
    /// Whether guests follow their disks, and are measured until the whole evacuation has ended.
    #[serde(default)]
    pub(crate) guests_stay: bool,
    disks: Vec<Group>,
    #[serde(default)]
    pub(crate) qemu: QemuTuning,
}

#[derive(Debug, Deserialize)]
struct Group {
    count: usize,
    size_gib: f64,
    allocated_mib: f64,
    layout: Layout,
    /// The size of the pieces of a scattered layout. Without it, 1 MiB.
    piece_kib: Option<u64>,
    compressible_percent: u8,
    /// The realistic image that the disks hold, in place of random bytes.
    image: Option<Image>,
    standby: bool,
    #[serde(default)]
    stays: bool,
    /// How many snapshots each disk has. All its data is written again after each.
    #[serde(default)]
    snapshots: u64,
    guest: Option<Job>,
}

/// The settings at which QEMU was found to do best on this workload.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct QemuTuning {
    pub(crate) forceful_buffer_mib: u64,
    pub(crate) gentle_buffer_mib: u64,
    pub(crate) gentle_at_once: usize,
}

impl Default for QemuTuning {
    fn default() -> Self {
        Self {
            forceful_buffer_mib: 2,
            gentle_buffer_mib: 2,
            gentle_at_once: 1,
        }
    }
}

/// One disk of a workload, and where it starts.
#[derive(Debug)]
pub(crate) struct DiskPlan {
    pub(crate) name: String,
    /// The position of its first host, where the sources come before the destinations.
    pub(crate) host: usize,
    /// The position of its first drive among all drives, which are in the order of their hosts.
    pub(crate) drive: usize,
    /// The drive to which it is copied by contenders that cannot choose one.
    pub(crate) target_drive: usize,
    /// Whether it is on a destination from the start, and never moves.
    pub(crate) stays: bool,
    pub(crate) content: Content,
    pub(crate) standby: bool,
    pub(crate) snapshots: u64,
    pub(crate) guest: Option<Job>,
}

impl DiskPlan {
    /// Its data, and the old blocks of its snapshots.
    pub(crate) fn bytes_to_send(&self) -> u64 {
        self.content.allocated_bytes() * (1 + self.snapshots)
    }
}

impl Workload {
    pub(crate) fn read(path: &Path) -> Result<Self> {
        let parse = || -> Result<Self> {
            Ok(
                match path.to_str().and_then(|it| it.strip_prefix("host:")) {
                    Some(seed) => serde_json::from_value(generated::host(seed.parse()?))?,
                    None => serde_json::from_str(&fs::read_to_string(path)?)?,
                },
            )
        };
        let workload = parse().with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(
            workload.sources * workload.destinations > 0,
            "both ends need a host"
        );
        Ok(workload)
    }

    pub(crate) fn hosts(&self) -> usize {
        self.sources + self.destinations
    }

    pub(crate) fn drives_per_host(&self) -> usize {
        self.drives_per_host.map_or(1, NonZeroUsize::get)
    }

    pub(crate) fn drives(&self) -> usize {
        self.hosts() * self.drives_per_host()
    }

    /// Returns a network with a place for each host, for contenders that do not bring their own.
    pub(crate) fn network(&self) -> Result<(Network, Vec<Place>)> {
        let network = Network::bridged()?;
        let mut places = Vec::new();
        for _ in 0..self.hosts() {
            let place = network.add(self.link_mbit)?;
            network.limit_ingress(&place, self.ingress_mbit())?;
            places.push(place);
        }
        Ok((network, places))
    }

    /// The limit on what a host receives, or zero for none. Only hosts that have a drive of their
    /// own have one, so that the other workloads stay comparable with earlier results.
    pub(crate) fn ingress_mbit(&self) -> u64 {
        self.device_gib.map_or(0, |_| self.link_mbit)
    }

    /// How long guests run before the order: first unmeasured, and then measured.
    pub(crate) fn lead_seconds(&self, setup: &Setup) -> [f64; 2] {
        let shortened = |seconds: f64, least| (seconds * setup.scale.min(1.0)).max(least);
        [
            self.warm_up_s.map_or(1.0, |given| shortened(given, 1.0)),
            self.baseline_s.map_or(4.0, |given| shortened(given, 2.0)),
        ]
    }

    /// The disks, spread round-robin over the sources, or over the destinations if they stay.
    pub(crate) fn plan(&self, setup: &Setup) -> Result<Vec<DiskPlan>> {
        let groups = self
            .disks
            .iter()
            .flat_map(|group| std::iter::repeat_n(group, group.count));
        let plan = |(number, group): (usize, &Group)| {
            let size_mib = setup.scaled_mib(group.size_gib * 1024.0);
            let allocated_mib = setup.scaled_mib(group.allocated_mib);
            let piece_bytes = group.piece_kib.unwrap_or(1024) << 10;
            let content = Content::in_pieces(
                size_mib,
                allocated_mib,
                group.layout,
                piece_bytes,
                number as u64,
            );
            let per_host = self.drives_per_host();
            let drive_among =
                |first, hosts| (first + number % hosts) * per_host + number / hosts % per_host;
            let target_drive = drive_among(self.sources, self.destinations);
            let drive = match group.stays {
                true => target_drive,
                false => drive_among(0, self.sources),
            };
            Ok(DiskPlan {
                name: format!("disk-{number}"),
                host: drive / per_host,
                drive,
                target_drive,
                stays: group.stays,
                content: Content {
                    compressible_percent: group.compressible_percent,
                    image: group.image.map(Image::load).transpose()?,
                    ..content
                },
                standby: group.standby,
                snapshots: group.snapshots,
                guest: group.guest.clone(),
            })
        };
        groups.enumerate().map(plan).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seed_always_gives_the_same_host_and_that_can_be_read() {
        for seed in 0..50 {
            assert_eq!(generated::host(seed), generated::host(seed));
            assert_ne!(
                generated::host(seed)["disks"],
                generated::host(seed + 1)["disks"]
            );
            Workload::read(format!("host:{seed}").as_ref()).unwrap();
        }
    }

    #[test]
    fn every_shipped_workload_can_be_read() {
        for entry in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../workloads")).unwrap() {
            let entry = entry.unwrap();
            // The fleets are for `tidewater-fleet rollout`.
            if !entry.file_name().to_string_lossy().contains("fleet") {
                Workload::read(&entry.path()).unwrap();
            }
        }
    }
}
