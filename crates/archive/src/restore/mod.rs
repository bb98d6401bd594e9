//! Streams a point into new disks.
//!
//! A new disk is not served until its host has been sent every byte, and so never half. For example, this process is
//! killed in the middle. The disk stays listed as being filled, and no guest can open it.

mod fill;

use std::cmp::Reverse;
use std::time::Duration;

use anyhow::{Result, anyhow};
use futures_util::future::{join_all, try_join_all};
use jiff::Timestamp;
use tidewater_api::{BackupSubject, BeginUpload, CreateDisk, Disk, HostFilter, Upload};
use tidewater_ownership::{Epoch, HostName};
use tokio::time::timeout;

use self::fill::Fill;
use crate::point::StoredDisk;
use crate::{Archive, Cluster, Progress};

/// How long a restore that has failed tries to delete its disks. These are judgements.
const DELETE_TIMEOUT: Duration = Duration::from_secs(10);
/// How many other hosts are tried for a VM that does not fit on the controller's choice.
const HOSTS_TRIED_MAX: usize = 3;

/// What to restore, and where.
#[derive(Debug)]
pub struct Restore {
    /// The disk or the VM.
    pub of: BackupSubject,
    /// The newest point that is no later than this is taken.
    pub at: Option<Timestamp>,
    /// Another name for the disk, or for the VM, whose disks are then called `NEW-DISK`.
    pub new_name: Option<String>,
    /// The host for the new disks.
    pub host: Option<HostName>,
}

impl Restore {
    /// A disk under another name may stand beside its original, so it takes neither that one's VM nor its serial number.
    fn request_for(&self, disk: &StoredDisk, host: Option<&HostName>) -> Result<BeginUpload> {
        let (name, vm) = match (&self.new_name, &self.of) {
            (None, _) => (disk.name.clone(), disk.vm.clone()),
            (Some(new), BackupSubject::Disk(_)) => (new.parse()?, None),
            (Some(new), BackupSubject::Vm(_)) => {
                (format!("{new}-{}", disk.name).parse()?, Some(new.clone()))
            }
        };
        Ok(BeginUpload {
            serial: (name == disk.name).then(|| disk.serial.clone()),
            data_bytes: disk.data_bytes(),
            limits: disk.limits,
            disk: CreateDisk {
                name,
                size_bytes: Some(disk.size_bytes),
                host: host.cloned(),
                vm,
                from: None,
                snapshot: None,
                provisioning: disk.provisioning,
            },
        })
    }
}

impl Archive {
    /// Makes the disks of a point, and returns that point's time too. If that fails or is `stopped`, they are deleted again, and
    /// the error names any that is left.
    pub async fn restore(
        &self,
        cluster: &Cluster,
        restore: &Restore,
        progress: &Progress,
        stopped: impl Future<Output = ()>,
    ) -> Result<(Timestamp, Vec<Disk>)> {
        let mut uploads = Vec::new();
        let restored = async {
            let (series, mut point) = self.find(&restore.of, restore.at).await?;
            if restore.at != Some(point.at) {
                self.expect_no_namesake(&restore.of, &point).await?;
            }
            point.disks.sort_by_key(|it| Reverse(it.data_bytes()));
            place(cluster, restore, &point.disks, &mut uploads).await?;
            let fills =
                Vec::from_iter(point.disks.iter().zip(&uploads).map(|(disk, upload)| Fill {
                    archive: self,
                    cluster,
                    series: &series,
                    disk,
                    upload,
                    progress,
                }));
            // No disk of a VM is served before all of them have been read from the archive.
            let connections = try_join_all(fills.iter().map(Fill::send)).await?;
            let finished = fills
                .iter()
                .zip(connections)
                .map(|(fill, it)| fill.finish(it));
            let mut disks = try_join_all(finished).await?;
            disks.sort_by(|one, other| one.name.cmp(&other.name));
            Ok((point.at, disks))
        };
        let restored = tokio::select! {
            restored = restored => restored,
            () = stopped => Err(anyhow!("the restore has been interrupted")),
        };
        let error = match restored {
            Ok(restored) => return Ok(restored),
            Err(error) => error,
        };
        let left = delete(cluster, &uploads).await;
        Err(match left.is_empty() {
            true => error,
            false => anyhow!(
                "{error:#}. Delete {} before you restore again",
                left.join(", ")
            ),
        })
    }
}

/// Begins an upload for each of `disks`, which have the largest first. The controller chooses a VM's host for its first disk. If
/// that refuses another, the hosts with room for them all are tried.
async fn place(
    cluster: &Cluster,
    restore: &Restore,
    disks: &[StoredDisk],
    uploads: &mut Vec<Upload>,
) -> Result<()> {
    let begin = async |host: Option<&HostName>, uploads: &mut Vec<Upload>| {
        for disk in disks {
            uploads.push(
                (cluster
                    .client
                    .begin_upload(&restore.request_for(disk, host)?))
                .await?,
            );
        }
        anyhow::Ok(())
    };
    let refusal = match begin(restore.host.as_ref(), uploads).await {
        Err(refusal) if restore.host.is_none() && !uploads.is_empty() => refusal,
        begun => return begun,
    };
    let bytes: u64 = disks.iter().map(StoredDisk::data_bytes).sum();
    let mut hosts = cluster.client.hosts(&HostFilter::default()).await?;
    hosts.retain(|it| it.up && !it.cordoned && !it.soaking && it.free_bytes >= bytes);
    hosts.sort_by_key(|it| Reverse(it.free_bytes));
    for host in hosts.iter().take(HOSTS_TRIED_MAX) {
        if !delete(cluster, uploads).await.is_empty() {
            break;
        }
        uploads.clear();
        if begin(Some(&host.name), uploads).await.is_ok() {
            return Ok(());
        }
    }
    Err(refusal)
}

/// Deletes the disks of `uploads`, and returns the names of those that are left. One that a guest has taken meanwhile stays.
async fn delete(cluster: &Cluster, uploads: &[Upload]) -> Vec<String> {
    let client = &cluster.client;
    let delete = async |upload: &Upload| match client.disk(&upload.disk).await {
        Ok(disk) if disk.id != upload.id => true,
        Ok(disk) if disk.filling.is_some() || disk.epoch == Epoch::UNINITIALIZED => {
            client.force_delete_disk(&upload.disk).await.is_ok()
        }
        Ok(_) => client.delete_disk(&upload.disk).await.is_ok(),
        Err(error) => error.is_not_found(),
    };
    let left = uploads.iter().map(async |upload| {
        let is_gone = timeout(DELETE_TIMEOUT, delete(upload)).await;
        (is_gone != Ok(true)).then(|| upload.disk.to_string())
    });
    join_all(left).await.into_iter().flatten().collect()
}
