//! Sends one disk of a point to its new host, and from the start again whenever that host has restarted.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use tidewater_api::{Disk, Upload};
use tidewater_device::Request;
use tidewater_nbd::{Client, ClientError};
use tokio::time::{Instant, sleep, timeout};

use crate::map::{Chunk, Map, REGION_BYTES};
use crate::point::StoredDisk;
use crate::runs::Series;
use crate::silence::{SILENCE_MAX, Silence};
use crate::{Archive, CHUNKS_IN_FLIGHT, Cluster, Progress};

/// How often a disk is sent from its start, because its host has restarted or has been cut off. These are judgements.
const TRIES_MAX: u32 = 3;
/// The last flush may take this many times [`SILENCE_MAX`], while its host is up.
const FLUSH_WAITS_MAX: u32 = 10;
const LOOK_INTERVAL: Duration = Duration::from_millis(50);

pub(super) struct Fill<'a> {
    pub(super) archive: &'a Archive,
    pub(super) cluster: &'a Cluster,
    pub(super) series: &'a Series,
    pub(super) disk: &'a StoredDisk,
    pub(super) upload: &'a Upload,
    pub(super) progress: &'a Progress,
}

fn is_disconnection(error: &anyhow::Error) -> bool {
    error.downcast_ref() == Some(&ClientError::Disconnected)
}

impl Fill<'_> {
    /// Sends all of the disk, and returns the connection on which a flush ends its filling. It returns `None` if an earlier
    /// flush turns out to have done so.
    pub(super) async fn send(&self) -> Result<Option<Client>> {
        let send = async || {
            let connection = self.connect().await?;
            if let Some(connection) = &connection {
                self.send_chunks(connection).await?;
            }
            Ok(connection)
        };
        for _ in 1..TRIES_MAX {
            match send().await {
                Err(error) if is_disconnection(&error) => {}
                sent => return sent.with_context(|| self.cannot()),
            }
        }
        send().await.with_context(|| self.cannot())
    }

    /// Ends the upload on the `connection` that [`Fill::send`] has returned, and waits until the disk is served.
    pub(super) async fn finish(&self, mut connection: Option<Client>) -> Result<Disk> {
        let mut tries = 1..TRIES_MAX;
        while let Some(client) = &connection {
            connection = match self.flush(client).await {
                Err(error) if is_disconnection(&error) && tries.next().is_some() => {
                    self.send().await?
                }
                flushed => flushed.map(|()| None).with_context(|| self.cannot())?,
            };
        }
        let deadline = Instant::now() + SILENCE_MAX;
        loop {
            let disk = self.look().await.with_context(|| self.cannot())?;
            if disk.serving {
                return Ok(disk);
            }
            ensure!(
                Instant::now() < deadline,
                "{}: its host does not serve it",
                self.cannot()
            );
            sleep(LOOK_INTERVAL).await;
        }
    }

    fn cannot(&self) -> String {
        format!("cannot restore {}", self.disk.name)
    }

    async fn look(&self) -> Result<Disk> {
        let disk = self.cluster.client.disk(&self.upload.disk).await?;
        ensure!(disk.id == self.upload.id, "another disk has taken its name");
        Ok(disk)
    }

    /// Waits for the host to hear of the new disk, unless that is served. Each connection begins with an empty image.
    async fn connect(&self) -> Result<Option<Client>> {
        let deadline = Instant::now() + SILENCE_MAX;
        loop {
            let connected = Client::connect(&self.upload.uri, &self.cluster.security);
            let error = match Silence::default().bound(connected).await? {
                Ok(connection) => return Ok(Some(connection)),
                Err(error) => error,
            };
            if self.look().await?.serving {
                return Ok(None);
            } else if error.kind() == std::io::ErrorKind::PermissionDenied
                || Instant::now() > deadline
            {
                return Err(error.into());
            }
            sleep(LOOK_INTERVAL).await;
        }
    }

    async fn send_chunks(&self, connection: &Client) -> Result<()> {
        let (bucket, silence) = (&self.archive.bucket, Silence::default());
        self.progress.expect(self.disk.data_bytes());
        let maps = stream::iter(&self.disk.regions).map(async |(number, region)| {
            let map = Map::read(bucket, self.series, &region.map).await?;
            let start = number * REGION_BYTES;
            anyhow::Ok(stream::iter(map.chunks).map(move |chunk| Ok((start, chunk))))
        });
        let send = async |(start, chunk): (u64, Chunk)| {
            let _room = self.archive.chunks.acquire().await?;
            let contents = bucket.get(&self.series.data(&chunk.name)).await?;
            let writes = chunk.pieces.iter().map(async |piece| {
                let write = Request::Write {
                    offset: start + u64::from(piece.span.start),
                    data: contents
                        .slice(piece.offset as usize..piece.offset as usize + piece.span.len()),
                    fua: false,
                };
                anyhow::Ok(silence.bound(connection.execute(write)).await??)
            });
            try_join_all(writes).await?;
            self.progress.advance(chunk.used_bytes());
            Ok(())
        };
        (maps.buffered(2).try_flatten())
            .try_for_each_concurrent(CHUNKS_IN_FLIGHT, send)
            .await
    }

    async fn flush(&self, connection: &Client) -> Result<()> {
        let mut flush = std::pin::pin!(connection.execute(Request::Flush));
        for _ in 0..FLUSH_WAITS_MAX {
            if let Ok(flushed) = timeout(SILENCE_MAX, &mut flush).await {
                return Ok(flushed.map(drop)?);
            }
            let host = self.look().await?.owner;
            ensure!(
                self.cluster.client.host(&host).await?.up,
                "its host has gone silent"
            );
        }
        bail!("its host does not end the last flush")
    }
}
