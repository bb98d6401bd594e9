//! The exchange in which an owner has its standby export a backup. Both ends are here.
//!
//! ```text
//! owner                                              standby
//!   │ the hello names the backup and a position ───────▶│ waits for a recovery point that is so far on
//!   │◀─────────────────────────────── its snapshot's point and size
//!   │ confirms the change record
//!   │ the changed blocks, in parts, and then `None` ───▶│ opens the export
//!   │◀─────────────────────────────── the size of the changed blocks
//! ```
//!
//! The standby closes the connection if it cannot take part.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_mirror::wire::{FRAME_BYTES_MAX, FrameReader, FrameWriter};
use tidewater_ownership::{Backup, CopyLocation, Position};
use tidewater_transport::Connection;
use tidewater_volume::{ChangedBlocks, PackedBlocks, SnapshotReader, block_count, unblock};
use tokio::io::{ReadHalf, WriteHalf};
use tokio::time::{sleep, timeout};

use super::BackupError;
use super::owner::Begun;
use crate::copy::handle::LocalCopy;
use crate::peer::handshake::{PeerRequest, PeerResponse, dial, send_response};

/// How long the owner waits for a broken stream to the standby. It is a judgement that allows several
/// reconnections.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// How long the standby may take to reach the owner's position. A standby that is further behind than this
/// has raised an alert.
const POINT_TIMEOUT: Duration = Duration::from_secs(5);
/// How often the standby looks at its recovery point meanwhile. It is a judgement.
const POINT_CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// How long either end waits for a frame. The first may have to wait for a long fold. It is a judgement.
const FRAME_TIMEOUT: Duration = Duration::from_secs(15);

/// What the standby says about the snapshot that it has opened.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Opened {
    position: Position,
    size_bytes: u64,
}

/// One end of the exchange.
struct Exchange {
    reader: FrameReader<ReadHalf<Connection>>,
    writer: FrameWriter<WriteHalf<Connection>>,
}

impl Exchange {
    fn over(connection: Connection) -> Self {
        let (reader, writer) = tokio::io::split(connection);
        Self {
            reader: FrameReader::new(reader, FRAME_BYTES_MAX),
            writer: FrameWriter::new(writer),
        }
    }

    async fn send(&mut self, value: &impl Serialize) -> io::Result<()> {
        let sent = timeout(FRAME_TIMEOUT, self.writer.write(value, &[]));
        sent.await?.map(drop)
    }

    async fn receive<T: serde::de::DeserializeOwned>(&mut self) -> io::Result<T> {
        Ok(timeout(FRAME_TIMEOUT, self.reader.read()).await??.0)
    }
}

/// The owner's handle on a snapshot that its standby has opened, and does not export yet.
pub(super) struct StandbySnapshot {
    exchange: Exchange,
    opened: Opened,
}

impl StandbySnapshot {
    /// Has `standby` open a snapshot for the backup that `disk` has begun.
    pub(super) async fn open(disk: &Begun, standby: &CopyLocation) -> Result<Self, BackupError> {
        let copy = &disk.copy;
        let unreachable = || BackupError::Standby("is out of reach");
        let mirror = copy.mirror(standby.copy).ok_or_else(unreachable)?;
        let mut status = mirror.status();
        let connected = async { status.wait_for(|status| status.is_connected).await.is_ok() };
        (timeout(CONNECT_TIMEOUT, connected).await).map_err(|_| unreachable())?;

        let request = PeerRequest::Backup {
            from: copy.id(),
            id: disk.backup.id,
            position: disk.position,
        };
        let dialled = dial(&copy.context, standby, &copy.hello(standby, request)).await;
        let (connection, PeerResponse::Backup) = dialled.map_err(io::Error::other)? else {
            return Err(BackupError::Standby("knows of a later owner"));
        };
        let mut exchange = Exchange::over(connection);
        let opened: Opened = exchange.receive().await?;
        // This copy has owned every epoch from the position's up to its own, so it has a record of every
        // write in such a point.
        let is_ours = opened.position >= disk.position
            && opened.position.epoch <= copy.volume.epochs().won
            && opened.size_bytes == copy.volume.size_bytes();
        match is_ours {
            true => Ok(Self { exchange, opened }),
            false => Err(BackupError::Standby("holds another state of the disk")),
        }
    }

    pub(super) fn size_bytes(&self) -> u64 {
        self.opened.size_bytes
    }

    /// Has the standby export its snapshot with these changed blocks, and returns their size.
    pub(super) async fn export(mut self, changes: &[PackedBlocks]) -> io::Result<u64> {
        for part in changes {
            self.exchange.send(&Some(part)).await?;
        }
        self.exchange.send(&None::<PackedBlocks>).await?;
        self.exchange.receive().await
    }
}

/// Runs the standby's end of the exchange, for a snapshot at `position` or later.
pub(crate) async fn export_for_owner(
    copy: Arc<LocalCopy>,
    backup: &Backup,
    position: Position,
    mut connection: Connection,
) -> io::Result<()> {
    send_response(&mut connection, &PeerResponse::Backup).await?;
    let mut exchange = Exchange::over(connection);
    let snapshot = open_snapshot(&copy, position, backup.pinned_bytes_max).await?;
    let size_bytes = snapshot.size_bytes();
    let opened = Opened {
        position: snapshot.point().position,
        size_bytes,
    };
    exchange.send(&opened).await?;

    let changes = ChangedBlocks::new(size_bytes);
    while let Some(part) = exchange.receive::<Option<PackedBlocks>>().await? {
        if !part.fits(block_count(size_bytes)) {
            return Err(io::ErrorKind::InvalidData.into());
        }
        changes.add(&part);
    }
    let changed_bytes = changes.len_bytes();
    copy.export_backup(backup, snapshot, changes);
    exchange.send(&changed_bytes).await
}

async fn open_snapshot(
    copy: &LocalCopy,
    position: Position,
    pinned_bytes_max: u64,
) -> io::Result<Arc<SnapshotReader>> {
    let reached = async {
        while copy.volume.replica().point().map(|point| point.position) < Some(position) {
            sleep(POINT_CHECK_INTERVAL).await;
        }
    };
    timeout(POINT_TIMEOUT, reached).await?;
    let volume = Arc::clone(&copy.volume);
    let snapshot = unblock(move || volume.replica().open_snapshot(pinned_bytes_max)).await?;
    snapshot.ok_or_else(|| io::Error::other("the standby has no recovery point"))
}
