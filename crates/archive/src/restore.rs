//! Streams a point into new disks.
//!
//! A new disk is not served until its host has been sent every byte, and so never half. For example, this process is
//! killed in the middle. The disk stays listed as being filled, and no guest can open it.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use jiff::Timestamp;
use tidewater_api::{BackupSubject, BeginUpload, CreateDisk, Disk, Upload};
use tidewater_device::Request;
use tidewater_nbd::Client;
use tidewater_ownership::HostName;
use tokio::time::{Instant, sleep, timeout};

use crate::map::{Chunk, Map, REGION_BYTES};
use crate::point::StoredDisk;
use crate::runs::Series;
use crate::{Archive, CHUNKS_IN_FLIGHT, Cluster, Progress};

/// How long a host may take to begin a disk, to restart, or to answer. It is a judgement.
const HOST_TIMEOUT: Duration = Duration::from_secs(60);
/// How often a disk is sent from its start, because its host has restarted or has been cut off.
const TRIES_MAX: u32 = 3;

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
    fn request_for(&self, disk: &StoredDisk) -> Result<BeginUpload> {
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
                host: self.host.clone(),
                vm,
                from: None,
                snapshot: None,
                provisioning: disk.provisioning,
            },
        })
    }
}

impl Archive {
    /// Makes the disks of a point, and returns that point's time too. If that fails or is `stopped`, none of them is left.
    pub async fn restore(
        &self,
        cluster: &Cluster,
        restore: &Restore,
        progress: &Progress,
        stopped: impl Future<Output = ()>,
    ) -> Result<(Timestamp, Vec<Disk>)> {
        let (series, point) = self.find(&restore.of, restore.at).await?;
        let mut uploads = Vec::new();
        let fill = async {
            for disk in &point.disks {
                uploads.push(
                    cluster
                        .client
                        .begin_upload(&restore.request_for(disk)?)
                        .await?,
                );
            }
            let send =
                |(disk, upload)| self.send_with_retries(cluster, &series, disk, upload, progress);
            try_join_all(point.disks.iter().zip(&uploads).map(send)).await
        };
        let filled = tokio::select! {
            filled = fill => filled,
            () = stopped => Err(anyhow!("the restore has been interrupted")),
        };
        let connections = match filled {
            Ok(connections) => connections,
            Err(error) => {
                for upload in &uploads {
                    // The error that is shown is the first. A disk that is left says that it is being filled.
                    if cluster
                        .client
                        .disk(&upload.disk)
                        .await
                        .is_ok_and(|it| it.id == upload.id)
                    {
                        _ = cluster.client.force_delete_disk(&upload.disk).await;
                    }
                }
                return Err(error);
            }
        };
        // No disk of a VM is served before all of them have been read from the archive.
        let mut disks = Vec::new();
        for (connection, upload) in connections.iter().zip(&uploads) {
            let advice = || {
                format!(
                    "cannot finish {}. Unless it is served, delete the new disks and restore again",
                    upload.disk
                )
            };
            disks.push(
                finish(cluster, connection, upload)
                    .await
                    .with_context(advice)?,
            );
        }
        Ok((point.at, disks))
    }

    /// Sends all of `disk`, and returns the connection on which a flush ends its filling.
    async fn send_with_retries(
        &self,
        cluster: &Cluster,
        series: &Series,
        disk: &StoredDisk,
        upload: &Upload,
        progress: &Progress,
    ) -> Result<Client> {
        let mut tries = 0;
        loop {
            tries += 1;
            progress.expect(disk.data_bytes());
            let connection = connect(cluster, upload).await?;
            match self.send(&connection, series, disk, progress).await {
                Ok(()) => return Ok(connection),
                Err(error)
                    if error.downcast_ref() == Some(&tidewater_nbd::ClientError::Disconnected)
                        && tries < TRIES_MAX => {}
                Err(error) => return Err(error.context(format!("cannot restore {}", disk.name))),
            }
        }
    }

    async fn send(
        &self,
        connection: &Client,
        series: &Series,
        disk: &StoredDisk,
        progress: &Progress,
    ) -> Result<()> {
        let maps = stream::iter(&disk.regions).map(async |(number, region)| {
            let map = Map::read(&self.bucket, series, &region.map).await?;
            let start = number * REGION_BYTES;
            anyhow::Ok(stream::iter(map.chunks).map(move |chunk| Ok((start, chunk))))
        });
        let send = async |(start, chunk): (u64, Chunk)| {
            let _room = self.chunks.acquire().await?;
            let contents = self.bucket.get(&series.data(&chunk.name)).await?;
            let writes = chunk.pieces.iter().map(|piece| {
                let data =
                    contents.slice(piece.offset as usize..piece.offset as usize + piece.span.len());
                connection.execute(Request::Write {
                    offset: start + u64::from(piece.span.start),
                    data,
                    fua: false,
                })
            });
            (timeout(HOST_TIMEOUT, try_join_all(writes)).await)
                .context("its host has gone silent")??;
            progress.advance(chunk.used_bytes());
            Ok(())
        };
        (maps.buffered(2).try_flatten())
            .try_for_each_concurrent(CHUNKS_IN_FLIGHT, send)
            .await
    }
}

/// Waits for the host to hear of the new disk. Each connection begins with an empty image.
async fn connect(cluster: &Cluster, upload: &Upload) -> Result<Client> {
    let deadline = Instant::now() + HOST_TIMEOUT;
    loop {
        match Client::connect(&upload.uri, &cluster.security).await {
            Err(error)
                if error.kind() != std::io::ErrorKind::PermissionDenied
                    && Instant::now() < deadline =>
            {
                sleep(Duration::from_millis(50)).await;
            }
            connected => return Ok(connected?),
        }
    }
}

/// Ends the upload, and waits until the disk is served.
async fn finish(cluster: &Cluster, connection: &Client, upload: &Upload) -> Result<Disk> {
    connection.execute(Request::Flush).await?;
    let deadline = Instant::now() + HOST_TIMEOUT;
    loop {
        let disk = cluster.client.disk(&upload.disk).await?;
        ensure!(disk.id == upload.id, "another disk has taken its name");
        if disk.serving {
            return Ok(disk);
        }
        ensure!(Instant::now() < deadline, "its host does not serve it");
        sleep(Duration::from_millis(50)).await;
    }
}
