//! Makes a point: begins a backup in the cluster, stores what has changed, ends the backup, and commits.
//!
//! A point is made only of a backup that has ended well, so it is one whole instant. For example, the disk's host runs out of space
//! halfway. Its export is given up, what was stored is deleted, and the next try begins a new backup from the same base.

mod blocks;
mod connection;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::TryStreamExt;
use jiff::Timestamp;
use serde::Serialize;
use tidewater_api::{
    ArchivedBackup, BackupDisk, BackupSubject, BeginBackup, Disk, DiskFilter, EndBackup,
};
use tidewater_ownership::{BackupName, DiskName};

use self::blocks::{Copier, Source};
use crate::bucket::Damage;
use crate::point::{Point, StoredDisk};
use crate::runs::{Runs, Series};
use crate::turn::{Busy, Turn};
use crate::{Archive, Cluster, Progress};

/// The pauses before further tries at a backup whose export has failed. They outlast a handoff or an agent's restart.
const RETRY_PAUSES: [Duration; 3] = [
    Duration::from_secs(1),
    Duration::from_secs(3),
    Duration::from_secs(9),
];

/// A point that has been made.
#[derive(Debug, Serialize)]
pub struct Pushed {
    /// Its disks.
    pub disks: Vec<DiskName>,
    /// Its instant is no later than this.
    pub at: Timestamp,
    /// What was read from the disks.
    pub bytes_read: u64,
    /// The size of the objects that were stored.
    pub bytes_sent: u64,
    /// What had to be sent again, and why earlier tries have failed.
    pub remarks: Vec<String>,
}

/// An export has ended before it had been read, so that another try may succeed.
#[derive(Debug, thiserror::Error)]
#[error("cannot read the backup of {0}")]
struct ExportFailed(DiskName);

/// One try.
struct Push<'a> {
    archive: &'a Archive,
    cluster: &'a Cluster,
    subject: &'a BackupSubject,
    turn: &'a Turn<'a>,
    base: Option<&'a Point>,
    name: BackupName,
    progress: &'a Progress,
}

impl Archive {
    /// Backs `subject` up, unless it has a point that is later than `fresh_since`.
    pub async fn push(
        &self,
        cluster: &Cluster,
        subject: &BackupSubject,
        fresh_since: Option<Timestamp>,
        progress: &Progress,
    ) -> Result<Option<Pushed>> {
        let (series, mut pauses) = (Series::of(subject)?, RETRY_PAUSES.into_iter());
        let (mut has_lost_export, mut trusts_base, mut remarks) = (false, true, Vec::new());
        loop {
            let turn = Turn::take(&self.bucket, &series).await?;
            let pushed = self
                .try_push(cluster, subject, &turn, trusts_base, fresh_since, progress)
                .await;
            let error = match pushed {
                Ok(mut pushed) => {
                    pushed
                        .iter_mut()
                        .for_each(|it| it.remarks.append(&mut remarks));
                    return Ok(pushed);
                }
                Err(error) => error,
            };
            if error.is::<Damage>() && std::mem::take(&mut trusts_base) {
                remarks.push(format!(
                    "The backup of {subject} is a full one, because {error:#}."
                ));
                continue;
            }
            // A host that has lost an export may refuse the next backup for a while too.
            has_lost_export |= error.is::<ExportFailed>();
            let Some(pause) = pauses.next().filter(|_| has_lost_export) else {
                return Err(error);
            };
            remarks.push(format!(
                "The backup of {subject} was begun again: {error:#}."
            ));
            tokio::time::sleep(pause).await;
        }
    }

    async fn try_push(
        &self,
        cluster: &Cluster,
        subject: &BackupSubject,
        turn: &Turn<'_>,
        trusts_base: bool,
        fresh_since: Option<Timestamp>,
        progress: &Progress,
    ) -> Result<Option<Pushed>> {
        let base = match turn.base.as_ref().filter(|_| trusts_base) {
            Some(run) => Point::read(self, turn.series, run).await.map(Some),
            None => Ok(None),
        };
        let is_fresh = async |base: &Point| {
            let is_young =
                fresh_since.is_some_and(|since| (since..Timestamp::now()).contains(&base.at));
            // The point may be of other disks with these names, or lack one that the VM has gained.
            let ids = BTreeSet::from_iter(base.disks.iter().map(|it| it.id));
            is_young
                && (disks_of(cluster, subject).await)
                    .is_ok_and(|disks| ids == disks.iter().map(|it| it.id).collect())
        };
        let base = match base {
            Ok(Some(base)) if !is_fresh(&base).await => Some(base),
            Ok(None) => None,
            needless => {
                turn.give_up().await;
                return needless.map(|_| None);
            }
        };
        let name = ArchivedBackup::new(self.id, subject, Timestamp::now()).name(fastrand::u32(..));
        let push = Push {
            archive: self,
            cluster,
            subject,
            turn,
            base: base.as_ref(),
            name,
            progress,
        };
        push.run().await.map(Some)
    }
}

impl Push<'_> {
    async fn run(&self) -> Result<Pushed> {
        let stored = tokio::select! {
            stored = self.store() => stored,
            never = self.turn.beat() => match never {},
        };
        // Each backup that a disk remembers costs its owner memory. One that is left here goes before the next.
        let (committed, spent) = match stored {
            Ok((point, mut pushed)) => match self.turn.commit(&point).await {
                Ok(bytes) => {
                    pushed.bytes_sent += bytes;
                    (Ok(pushed), self.base.map(|it| &it.backup))
                }
                Err(error) if error.is::<Busy>() => (Err(error), Some(&self.name)),
                // Either backup may be the next one's base.
                Err(error) => (
                    Err(error.context("its point may or may not have been made")),
                    None,
                ),
            },
            Err(error) => {
                self.turn.give_up().await;
                (Err(error), Some(&self.name))
            }
        };
        if let Some(name) = spent {
            _ = self
                .cluster
                .client
                .end_backup(&self.ending(name, true))
                .await;
        }
        committed
    }

    async fn store(&self) -> Result<(Point, Pushed)> {
        let client = &self.cluster.client;
        let (bucket, disks) = (
            &self.archive.bucket,
            disks_of(self.cluster, self.subject).await?,
        );
        let names = Vec::from_iter(disks.into_iter().map(|it| it.name));
        self.abandon_leftovers(&names).await?;
        let follows = self.newest_of_other_series(&names).await?;
        let stored = match self.base {
            Some(_) => {
                bucket
                    .list(&self.turn.series.data_folder())
                    .try_collect()
                    .await?
            }
            None => HashSet::new(),
        };
        let begin = BeginBackup {
            of: self.subject.clone(),
            name: self.name.clone(),
            since: self.base.map(|it| it.backup.clone()),
            pinned_bytes_max: None,
        };
        let exports = client.begin_backup(&begin).await?.disks;
        let (at, mut disks) = (Timestamp::now(), Vec::new());
        let copier = Copier {
            archive: self.archive,
            turn: self.turn,
            progress: self.progress,
            stored,
            lost: AtomicU64::new(0),
            objects: AtomicU64::new(0),
            bytes_read: AtomicU64::new(0),
            bytes_sent: AtomicU64::new(0),
        };
        for export in &exports {
            disks.push(self.store_disk(&copier, export).await?);
        }
        let ended = client.end_backup(&self.ending(&self.name, false)).await?;
        if let Some(export) = ended.given_up.into_iter().next() {
            return Err(anyhow::Error::msg(export.reason).context(ExportFailed(export.disk)));
        }
        let backup_id = exports.first().and_then(|it| it.id.clone());
        let lost = copier.lost.into_inner();
        let remark = || {
            format!(
                "The archive has lost {lost} objects of {}, whose data has been sent again. Run `tidewater archive verify`.",
                self.subject
            )
        };
        let pushed = Pushed {
            disks: exports.into_iter().map(|it| it.disk).collect(),
            at,
            bytes_read: copier.bytes_read.into_inner(),
            bytes_sent: copier.bytes_sent.into_inner(),
            remarks: Vec::from_iter((lost > 0).then(remark)),
        };
        Ok((
            Point {
                at,
                backup: self.name.clone(),
                backup_id,
                follows: Some(follows),
                disks,
            },
            pushed,
        ))
    }

    async fn store_disk(&self, copier: &Copier<'_>, export: &BackupDisk) -> Result<StoredDisk> {
        let disk = self.cluster.client.disk(&export.disk).await?;
        // Another backup may have taken the base's name, and its changes are not those since that point.
        let is_base = |it: &&Point| export.base.is_some() && export.base == it.backup_id;
        let earlier = (self
            .base
            .filter(is_base)
            .filter(|_| export.changed_bytes.is_some()))
        .and_then(|base| Some((&base.backup, base.disks.iter().find(|it| it.id == disk.id)?)));
        self.progress.expect(
            earlier
                .and(export.changed_bytes)
                .unwrap_or(disk.allocated_bytes),
        );
        let source = (Source::open(export, earlier.map(|it| it.0), &self.cluster.security).await)
            .with_context(|| ExportFailed(disk.name.clone()))?;
        let regions = copier
            .store(&source, earlier.map(|it| &it.1.regions))
            .await?;
        for mention in self.turn.series.mentions(&disk.name) {
            self.archive.bucket.put(&mention, Vec::new()).await?;
        }
        Ok(StoredDisk {
            name: disk.name,
            id: disk.id,
            size_bytes: source.size_bytes(),
            serial: disk.serial,
            vm: disk.vm,
            limits: disk.limits,
            provisioning: disk.provisioning,
            regions,
        })
    }

    /// Returns what becomes [`Point::follows`]. Call it before the backup begins.
    async fn newest_of_other_series(&self, disks: &[DiskName]) -> Result<BTreeMap<String, String>> {
        let (bucket, mut others) = (&self.archive.bucket, BTreeSet::new());
        for disk in disks {
            others.extend(Series::all_with(bucket, disk).await?);
        }
        others.remove(self.turn.series);
        let mut newest = BTreeMap::new();
        for series in others {
            let runs = Runs::list(bucket, &series).await?;
            newest.extend(
                runs.points()
                    .next_back()
                    .map(|run| (series.0, run.to_string())),
            );
        }
        Ok(newest)
    }

    /// Abandons the backups that earlier runs of this series have left in the cluster, apart from the base.
    async fn abandon_leftovers(&self, disks: &[DiskName]) -> Result<()> {
        let client = &self.cluster.client;
        let own = ArchivedBackup::named(&self.name).map(|it| it.kind());
        for disk in disks {
            for backup in client.backups(disk).await? {
                let is_base = self.base.is_some_and(|it| it.backup == backup.name);
                if !is_base && ArchivedBackup::named(&backup.name).map(|it| it.kind()) == own {
                    // One that stays only takes one of the disk's places.
                    _ = client.end_backup(&self.ending(&backup.name, true)).await;
                }
            }
        }
        Ok(())
    }

    fn ending(&self, name: &BackupName, abandon: bool) -> EndBackup {
        EndBackup {
            of: self.subject.clone(),
            name: name.clone(),
            abandon,
        }
    }
}

async fn disks_of(cluster: &Cluster, subject: &BackupSubject) -> Result<Vec<Disk>> {
    let disks = match subject {
        BackupSubject::Disk(disk) => vec![cluster.client.disk(disk).await?],
        BackupSubject::Vm(vm) => {
            let filter = DiskFilter {
                vm: Some(vm.clone()),
                ..DiskFilter::default()
            };
            cluster.client.disks(&filter).await?
        }
    };
    ensure!(!disks.is_empty(), "no disk has the label of that VM");
    Ok(disks)
}
