//! The contenders that Tidewater is compared with: QEMU's `blockdev-mirror`, with a daemon for each
//! disk at each end.

use std::{fs::File, path::PathBuf};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tidewater_rig::{Network, Place, Sandbox, Usage};

use super::mover::Mover;
use crate::{
    drives::Drive,
    guest::{Attachment, Protocol},
    qemu::Daemon,
    units::{MIB, sleep},
    workload::{DiskPlan, QemuTuning, Workload},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Variant {
    /// Background mode at 64 KiB, all disks at once.
    Usual,
    /// Write-blocking from the start at 64 KiB, all disks at once.
    Forceful,
    /// One background pass at 4 KiB and then write-blocking, a few disks at a time.
    Gentle,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Queued,
    FirstPass,
    Converging,
    Completing,
    Done,
}

#[derive(Debug)]
struct Pair {
    source: Daemon,
    /// A disk that stays has none.
    destination: Option<Daemon>,
    /// Positions in `Mirror::places`.
    hosts: [usize; 2],
    images: (PathBuf, PathBuf),
    allocated_bytes: u64,
    stage: Stage,
}

#[derive(Debug)]
pub(super) struct Mirror<'a> {
    pairs: Vec<Pair>,
    variant: Variant,
    tuning: QemuTuning,
    /// The sources, then the destinations.
    places: Vec<Place>,
    _network: Network,
    sandbox: &'a Sandbox,
}

impl<'a> Mirror<'a> {
    pub(super) fn prepare(
        sandbox: &'a Sandbox,
        workload: &Workload,
        plan: &[DiskPlan],
        drives: &[Drive],
        guests: Protocol,
        variant: Variant,
    ) -> Result<Self> {
        let (network, places) = workload.network()?;
        let path = |drive: usize, name: &str| {
            let on_drive = drives.get(drive).map(|drive| drive.directory().join(name));
            on_drive.unwrap_or_else(|| sandbox.path(name))
        };
        let pair = |(number, disk): (usize, &DiskPlan)| {
            let hosts = [disk.host, disk.target_drive / workload.drives_per_host()];
            let images = (
                path(disk.drive, &disk.name),
                path(disk.target_drive, &format!("{}-copy", disk.name)),
            );
            disk.content.write(&images.0)?;
            File::create(&images.1)?.set_len(disk.content.size_bytes)?;
            Ok(Pair {
                source: Daemon::start(sandbox, &places[hosts[0]], number, &images.0, guests)?,
                destination: (!disk.stays)
                    .then(|| Daemon::start(sandbox, &places[hosts[1]], number, &images.1, guests))
                    .transpose()?,
                hosts,
                images,
                allocated_bytes: disk.content.allocated_bytes(),
                stage: if disk.stays {
                    Stage::Done
                } else {
                    Stage::Queued
                },
            })
        };
        let pairs = plan.iter().enumerate().map(pair).collect::<Result<_>>()?;
        Ok(Self {
            pairs,
            variant,
            tuning: workload.qemu,
            places,
            _network: network,
            sandbox,
        })
    }

    fn admit(&mut self) -> Result<()> {
        let gentle = self.variant == Variant::Gentle;
        let at_once = if gentle {
            self.tuning.gentle_at_once
        } else {
            usize::MAX
        };
        for host in 0..self.places.len() {
            let pairs = self.pairs.iter_mut();
            let unfinished =
                pairs.filter(|pair| pair.hosts[0] == host && pair.stage != Stage::Done);
            for pair in unfinished
                .take(at_once)
                .filter(|pair| pair.stage == Stage::Queued)
            {
                pair.start(self.variant, self.tuning)?;
            }
        }
        Ok(())
    }
}

impl Pair {
    fn start(&mut self, variant: Variant, tuning: QemuTuning) -> Result<()> {
        let (mode, granularity, buffer_mib, stage) = match variant {
            Variant::Usual => ("background", 64 << 10, 16, Stage::Converging),
            Variant::Forceful => (
                "write-blocking",
                64 << 10,
                tuning.forceful_buffer_mib,
                Stage::Converging,
            ),
            Variant::Gentle => (
                "background",
                4 << 10,
                tuning.gentle_buffer_mib,
                Stage::FirstPass,
            ),
        };
        let destination = self.destination.as_ref().context("the disk stays")?;
        self.source
            .execute("blockdev-add", destination.as_blockdev("target"))?;
        let job = json!({
            "job-id": "job", "device": "disk", "target": "target", "sync": "full",
            "copy-mode": mode, "granularity": granularity, "buf-size": buffer_mib * MIB,
            "auto-dismiss": false,
        });
        self.source.execute("blockdev-mirror", job)?;
        self.stage = stage;
        Ok(())
    }

    fn advance(&mut self) -> Result<()> {
        if matches!(self.stage, Stage::Queued | Stage::Done) {
            return Ok(());
        }
        let job = self.source.execute("query-jobs", json!({}))?[0].take();
        ensure!(job["error"].is_null(), "QEMU's mirror failed: {job}");
        let ready = job["status"] == "ready";
        let passed_once = job["current-progress"].as_u64() >= Some(self.allocated_bytes);
        self.stage = match self.stage {
            Stage::FirstPass if ready || passed_once => {
                let change = json!({"id": "job", "type": "mirror", "copy-mode": "write-blocking"});
                self.source.execute("block-job-change", change)?;
                Stage::Converging
            }
            Stage::Converging if ready => {
                self.source.execute("job-complete", json!({"id": "job"}))?;
                Stage::Completing
            }
            Stage::Completing if job["status"] == "concluded" => Stage::Done,
            stage => stage,
        };
        Ok(())
    }
}

impl Mover for Mirror<'_> {
    fn sandbox(&self) -> &Sandbox {
        self.sandbox
    }

    fn attachment(&self, disk: usize) -> Result<Attachment> {
        Ok(self.pairs[disk].source.attachment())
    }

    fn guests_follow(&self) -> bool {
        true
    }

    fn order(&mut self) -> Result<()> {
        self.admit()
    }

    fn poll(&mut self) -> Result<Vec<usize>> {
        sleep(0.01);
        self.pairs.iter_mut().try_for_each(Pair::advance)?;
        self.admit()?;
        Ok((0..self.pairs.len())
            .filter(|disk| self.pairs[*disk].stage == Stage::Done)
            .collect())
    }

    fn hosts(&self) -> Result<Vec<(Place, Vec<Usage>)>> {
        let mut hosts: Vec<_> = self
            .places
            .iter()
            .map(|place| (place.clone(), vec![]))
            .collect();
        for pair in &self.pairs {
            hosts[pair.hosts[0]].1.push(pair.source.process.usage()?);
            if let Some(destination) = &pair.destination {
                hosts[pair.hosts[1]].1.push(destination.process.usage()?);
            }
        }
        Ok(hosts)
    }

    fn images(&self, disk: usize) -> Result<(PathBuf, PathBuf)> {
        Ok(self.pairs[disk].images.clone())
    }
}
