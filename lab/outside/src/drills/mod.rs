//! The drills, and the running of one on a cluster of its own.
//!
//! A drill repeats one round, which aims faults at a few claims. Between rounds the cluster must recover,
//! and every disk is read whole. Meanwhile other clients take backups and make new disks, so that those
//! meet every fault too.

mod backups;
mod copies;
mod evacuations;
mod fences;
mod moves;
mod promotions;
mod standbys;
mod storage;

use std::{mem, path::PathBuf, thread, time::Duration};

use anyhow::Result;
use tidewater_rig::{Cluster, FileSystem, Role, Store};

use crate::{
    Claim, Record, guest, observer,
    sector::{DISK_SECTORS, SECTOR_BYTES},
    trial::{HOSTS, Trial, pick},
};

const DEVICE_BYTES: u64 = 2 << 30;
/// The disks of the VM `web`.
const VM_DISKS: &[&str] = &["web-data", "web-log"];

/// What a run aims its faults at.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Drill {
    /// Plain, held and aborted moves over a slow link, with compression.
    Moves,
    /// Promotions of a sync standby over a failed owner.
    Promotions,
    /// `failover --host` of a VM with two disks and an attached guest.
    Failovers,
    /// `disk attach --force` while the old guest's host hears no controller.
    Fences,
    /// Prepared evacuations of plain and protected disks, `host wait --safe`, and returns.
    Evacuations,
    /// The same for a protected VM.
    VmEvacuations,
    /// A disk's stream to its standby, through moves and promotions.
    Standbys,
    /// A protected VM's streams, while it or its standbys move.
    VmStandbys,
    /// Hosts that return with an old or an empty device.
    OldDevices,
}

/// How a drill is run.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The `tidewater` binary.
    pub binary: PathBuf,
    /// Rounds are begun for this long. There is always at least one.
    pub duration: Duration,
    /// How long the cluster may take to recover after the last fault.
    pub recovery_limit: Duration,
}

impl Drill {
    /// Runs the drill on a new cluster, and returns the cluster too, for the sake of its logs.
    pub fn run(self, plan: &Plan) -> Result<(Record, Cluster)> {
        let trial = Trial::new(self.start_cluster(plan)?, plan.recovery_limit);
        trial.cluster.client().within(|| {
            self.make_disks(&trial)?;
            let outcome = self.run_under_load(&trial, plan.duration);
            let outcome = outcome.and_then(|()| self.compare_copies(&trial));
            let crash = trial.cluster.ensure_no_crash();
            for (claim, result) in [
                (Claim::ClusterRecovers, outcome),
                (Claim::ProgramsBehave, crash),
            ] {
                let error = result
                    .err()
                    .map(|it| format!("at {:.3}: {it:#}", trial.now()));
                trial.test(claim, error.is_none(), || error.clone().unwrap_or_default());
            }
            Ok(())
        })?;
        let mut record = mem::take(&mut *trial.record());
        record.destroys_standbys = self == Self::OldDevices;
        Ok((record, trial.cluster))
    }

    fn start_cluster(self, plan: &Plan) -> Result<Cluster> {
        // Streams are compressed only while their link is full.
        let uplink = if self == Self::Moves {
            "150Mbit"
        } else {
            "1Gbit"
        };
        let builder = Cluster::builder(&plan.binary);
        (HOSTS.iter())
            .fold(builder, |builder, host| {
                builder.host(*host, format!("rack-{host}"))
            })
            .controllers(2)
            .store(Store::Etcd { members: 3 })
            .tls(true)
            .file_systems(pick(&[FileSystem::Ext4, FileSystem::Xfs]), DEVICE_BYTES)
            .faulty_devices()
            .args(
                Role::Agent,
                &["--uplink", uplink, "--compression-cpus", "2"],
            )
            .start()
    }

    /// The disks that guests use. All begin on ash.
    fn disks(self) -> &'static [&'static str] {
        match self {
            Self::Moves | Self::Promotions | Self::Fences | Self::Standbys => &["db"],
            Self::Failovers | Self::VmEvacuations | Self::VmStandbys => VM_DISKS,
            Self::Evacuations => &["plain", "async", "sync"],
            Self::OldDevices => &["async", "sync"],
        }
    }

    /// The commands that give the disks their standbys.
    fn protection(self) -> Vec<String> {
        let mode = pick(&["", "--sync"]);
        match self {
            Self::Moves if fastrand::bool() => vec![],
            Self::Moves | Self::Fences | Self::Standbys => vec![format!("standby add db {mode}")],
            Self::Promotions => vec!["standby add db --sync".into()],
            Self::Failovers => vec!["vm protect web --sync".into()],
            Self::VmEvacuations | Self::VmStandbys => vec![format!("vm protect web {mode}")],
            Self::Evacuations | Self::OldDevices => {
                vec!["standby add async".into(), "standby add sync --sync".into()]
            }
        }
    }

    fn round(self, trial: &Trial) -> Result<()> {
        let disks = self.disks();
        match self {
            Self::Moves => moves::round(trial),
            Self::Promotions => promotions::promote(trial),
            Self::Failovers => promotions::fail_over(trial, disks),
            Self::Evacuations | Self::VmEvacuations => evacuations::round(trial, disks),
            Self::Standbys | Self::VmStandbys => standbys::round(trial, disks),
            Self::Fences => fences::round(trial),
            Self::OldDevices => storage::round(trial, disks),
        }
    }

    /// What is backed up. Backups make a disk track its writes, so some disks have none.
    fn backup_subjects(self) -> Vec<&'static str> {
        let mut subjects = match self.disks() {
            VM_DISKS => vec!["--vm web"],
            disks => disks.to_vec(),
        };
        if !matches!(self, Self::Standbys | Self::VmStandbys) {
            subjects.retain(|_| fastrand::u8(..3) > 0);
        }
        subjects
    }

    /// Further disks would get in the way of the drills that empty a whole host.
    fn makes_copies(self) -> bool {
        matches!(
            self,
            Self::Moves | Self::Promotions | Self::Standbys | Self::VmStandbys
        )
    }

    fn make_disks(self, trial: &Trial) -> Result<()> {
        let size_bytes = DISK_SECTORS * SECTOR_BYTES;
        for disk in self.disks() {
            let label = if VM_DISKS.contains(disk) {
                "--vm web"
            } else {
                ""
            };
            trial.require(&format!(
                "disk create {disk} --size {size_bytes} --host ash {label}"
            ))?;
            guest::fill(trial, disk, "ash")?;
        }
        (self.protection().iter()).try_for_each(|line| trial.require(line).map(drop))
    }

    fn run_under_load(self, trial: &Trial, duration: Duration) -> Result<()> {
        let rounds = || {
            trial.await_recovery(self.disks())?;
            let end = trial.now() + duration.as_secs_f64();
            loop {
                self.round(trial)?;
                trial.await_recovery(self.disks())?;
                trial.count(&format!("rounds of {self:?}"));
                if trial.now() > end {
                    return Ok(());
                }
            }
        };
        thread::scope(|scope| {
            scope.spawn(|| observer::watch_controllers(trial));
            for subject in self.backup_subjects() {
                scope.spawn(move || backups::keep_taking(trial, subject));
            }
            if self.makes_copies() {
                scope.spawn(|| copies::keep_making(trial, self.disks()));
            }
            for disk in self.disks() {
                scope.spawn(|| observer::watch_standby(trial, disk));
                for writer in 0..guest::WRITERS {
                    scope.spawn(move || guest::follow(trial, disk, writer));
                }
                for host_index in 0..HOSTS.len() {
                    scope.spawn(move || guest::probe(trial, disk, host_index));
                }
            }
            // The guests must stop even if a round panics.
            let outcome = scope.spawn(rounds).join();
            trial.stop_guests();
            outcome.expect("a round does not panic")
        })
    }

    /// Reads each disk for the last time, and has it compared with its standby.
    fn compare_copies(self, trial: &Trial) -> Result<()> {
        for disk in self.disks() {
            trial.audit(disk)?;
            if trial.view(disk)?.standby.is_some() {
                let verify = trial.command(&format!("disk verify {disk}"));
                trial.test(Claim::CopiesAreEqual, verify.is_done(), || {
                    verify.describe()
                });
            }
        }
        Ok(())
    }
}
