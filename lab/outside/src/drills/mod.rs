//! The drills, and the running of one on a cluster of its own.
//!
//! A drill repeats one round, which aims faults at a few claims. Between rounds the cluster must recover,
//! and every disk is read whole.

mod backups;
mod copies;
mod evacuations;
mod moves;
mod promotions;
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

/// What a run aims its faults at.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Drill {
    /// Plain, held and aborted moves over a slow link, with compression.
    Moves,
    /// Promotions of a sync standby over a failed owner.
    Promotions,
    /// `failover --host` of a VM with two disks and an attached guest.
    Failovers,
    /// Prepared evacuations of plain and protected disks, `host wait --safe`, and returns.
    Evacuations,
    /// Incremental backups of a disk, across moves and promotions.
    Backups,
    /// Incremental backups of a protected VM.
    VmBackups,
    /// `vm recover` of a protected VM, and its standbys' lag.
    VmPoints,
    /// `disk create --from` of a disk that is in use.
    Templates,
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

type Round<'a> = Box<dyn FnMut() -> Result<()> + 'a>;

impl Drill {
    /// Runs the drill on a new cluster, and returns the cluster too, for the sake of its logs.
    pub fn run(self, plan: &Plan) -> Result<(Record, Cluster)> {
        // Bitmaps show nothing unless most blocks stay unwritten between two backups.
        let guest_pause_ms = match self {
            Self::Backups | Self::VmBackups => 60,
            _ => pick(&[4, 20]),
        };
        let trial = Trial::new(
            self.start_cluster(plan)?,
            guest_pause_ms,
            plan.recovery_limit,
        );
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
        let record = mem::take(&mut *trial.record());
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

    /// The disks that guests use. All begin on ash, and those whose names begin with `web` are one VM.
    fn disks(self) -> &'static [&'static str] {
        match self {
            Self::Moves | Self::Promotions | Self::Backups | Self::Templates => &["db"],
            Self::Failovers | Self::VmBackups | Self::VmPoints => &["web-data", "web-log"],
            Self::Evacuations => &["plain", "async", "sync"],
            Self::OldDevices => &["async", "sync"],
        }
    }

    /// The commands that give the disks their standbys.
    fn protection(self) -> Vec<&'static str> {
        let any = |choices: &[&'static str]| pick(choices);
        let either_mode = any(&["standby add db", "standby add db --sync"]);
        match self {
            Self::Promotions => vec!["standby add db --sync"],
            Self::Moves | Self::Templates => {
                Vec::from_iter(fastrand::bool().then_some(either_mode))
            }
            Self::Backups => vec![either_mode],
            Self::Failovers => vec![any(&["vm protect web --sync"])],
            Self::VmBackups | Self::VmPoints => {
                vec![any(&[
                    "vm protect web",
                    "vm protect web",
                    "vm protect web --sync",
                ])]
            }
            Self::Evacuations | Self::OldDevices => {
                vec!["standby add async", "standby add sync --sync"]
            }
        }
    }

    fn round(self, trial: &Trial) -> Round<'_> {
        let disks = self.disks();
        let mut chain = backups::Chain::new(disks);
        Box::new(move || match self {
            Self::Moves => moves::round(trial),
            Self::Promotions => promotions::promote(trial),
            Self::Failovers => promotions::fail_over(trial, disks),
            Self::Evacuations => evacuations::round(trial, disks),
            Self::Backups | Self::VmBackups => chain.round(trial),
            Self::VmPoints => copies::recover_vm(trial, disks),
            Self::Templates => copies::copy_template(trial),
            Self::OldDevices => storage::round(trial, disks),
        })
    }

    fn make_disks(self, trial: &Trial) -> Result<()> {
        let size_bytes = DISK_SECTORS * SECTOR_BYTES;
        for disk in self.disks() {
            let label = if disk.starts_with("web") {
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
            let mut round = self.round(trial);
            trial.await_recovery(self.disks())?;
            let end = trial.now() + duration.as_secs_f64();
            loop {
                round()?;
                trial.await_recovery(self.disks())?;
                trial.count(&format!("rounds of {self:?}"));
                if trial.now() > end {
                    return Ok(());
                }
            }
        };
        thread::scope(|scope| {
            scope.spawn(|| observer::watch_controllers(trial));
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
