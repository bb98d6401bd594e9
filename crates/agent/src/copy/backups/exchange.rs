//! A connection over which an owner and its standby take turns to send values.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewater_mirror::wire::{FRAME_BYTES_MAX, FrameReader, FrameWriter};
use tidewater_ownership::CopyLocation;
use tidewater_transport::Connection;
use tidewater_volume::PackedBlocks;
use tokio::io::{ReadHalf, WriteHalf};
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use super::BackupError;
use crate::copy::handle::LocalCopy;
use crate::peer::handshake::{PeerRequest, PeerResponse, dial, send_response};

/// How long either end waits for a frame. The first may have to wait for a long fold. It is a judgement.
const FRAME_TIMEOUT: Duration = Duration::from_secs(15);
/// The same for a frame that may have to wait for a busy link, or for a large image to be synced.
const LONG_TIMEOUT: Duration = Duration::from_secs(120);
/// How long the standby may take to reach the owner's position. A standby that is further behind than this
/// has raised an alert.
const POINT_TIMEOUT: Duration = Duration::from_secs(5);
/// How often the standby looks at its recovery point meanwhile. It is a judgement.
const POINT_CHECK_INTERVAL: Duration = Duration::from_millis(10);

/// One end of the connection. An end that cannot go on closes it, by dropping all its clones.
#[derive(Clone, Debug)]
pub(super) struct Exchange {
    /// The bytes that a link carries for each byte that is sent.
    pub overhead: f64,
    reader: Arc<Mutex<FrameReader<ReadHalf<Connection>>>>,
    writer: Arc<Mutex<FrameWriter<WriteHalf<Connection>>>>,
}

impl Exchange {
    /// Makes `request` of the owner's standby.
    pub(super) async fn dial(
        owner: &LocalCopy,
        standby: &CopyLocation,
        request: PeerRequest,
    ) -> Result<Self, BackupError> {
        let dialled = dial(&owner.context, standby, &owner.hello(standby, request)).await;
        match dialled.map_err(io::Error::other)? {
            (connection, PeerResponse::Backup) => Ok(Self::over(connection)),
            _ => Err(BackupError::Standby("knows of a later owner")),
        }
    }

    /// Accepts an owner's request, which has been authorized.
    pub(super) async fn accept(mut connection: Connection) -> io::Result<Self> {
        send_response(&mut connection, &PeerResponse::Backup).await?;
        Ok(Self::over(connection))
    }

    fn over(connection: Connection) -> Self {
        let overhead = crate::peer::socket_route::overhead(&connection);
        let (reader, writer) = tokio::io::split(connection);
        Self {
            overhead,
            reader: Arc::new(FrameReader::new(reader, FRAME_BYTES_MAX).into()),
            writer: Arc::new(FrameWriter::new(writer).into()),
        }
    }

    pub(super) async fn send(&mut self, value: &impl Serialize) -> io::Result<()> {
        self.send_with(value, &[]).await
    }

    pub(super) async fn send_with(
        &mut self,
        value: &impl Serialize,
        payload: &[Bytes],
    ) -> io::Result<()> {
        let mut writer = self.writer.lock().await;
        let sent = timeout(FRAME_TIMEOUT, writer.write(value, payload));
        sent.await?.map(drop)
    }

    pub(super) async fn receive_with<T: DeserializeOwned>(&mut self) -> io::Result<(T, Bytes)> {
        timeout(LONG_TIMEOUT, self.reader.lock().await.read()).await?
    }

    pub(super) async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        Ok(timeout(FRAME_TIMEOUT, self.reader.lock().await.read())
            .await??
            .0)
    }

    /// Sends a set of blocks, with a frame for each part and one to end it.
    pub(super) async fn send_blocks(&mut self, parts: &[PackedBlocks]) -> io::Result<()> {
        for part in parts {
            self.send(&Some(part)).await?;
        }
        self.send(&None::<PackedBlocks>).await
    }

    /// Receives a set of blocks of a disk that has `blocks` blocks, and passes each part to `add`.
    pub(super) async fn receive_blocks(
        &mut self,
        blocks: u64,
        add: impl Fn(&PackedBlocks),
    ) -> io::Result<()> {
        while let Some(part) = self.receive::<Option<PackedBlocks>>().await? {
            if !part.fits(blocks) {
                return Err(io::ErrorKind::InvalidData.into());
            }
            add(&part);
        }
        Ok(())
    }
}

/// Waits a few seconds until `has_point` holds.
pub(super) async fn await_point(has_point: impl Fn() -> bool) -> io::Result<()> {
    let reached = async {
        while !has_point() {
            sleep(POINT_CHECK_INTERVAL).await;
        }
    };
    Ok(timeout(POINT_TIMEOUT, reached).await?)
}
