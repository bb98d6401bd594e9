//! Has an owner that is in doubt take its last writes back from its move's destination. Both ends are here.
//!
//! [`super::interrupted`] says why. A destination has no recovery point, so the owner takes only data that has the
//! checksum which its log lists.

use std::io;
use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use tidewater_device::{BlockDevice, Error, Reply, Request};
use tidewater_nbd::{Client, ClientError};
use tidewater_ownership::CopyLocation;
use tidewater_transport::Connection;
use tidewater_volume::{ByteRange, Volume};
use tokio::time::timeout;

use super::handle::LocalCopy;
use super::interrupted::dial_replica;
use super::point_reader::{
    PIECES_IN_FLIGHT, REPLY_TIMEOUT, ReadError, on_blocking_thread, read_bytes,
};
use crate::peer::forwarding::{PacedReads, Pacer};
use crate::peer::handshake::{PeerRequest, PeerResponse, send_response};
use crate::peer::socket_route::overhead;
use crate::threads;

/// On the owner: takes what the image lacks and `destination` has. It dials only if anything is missing.
pub(super) async fn read_back(
    copy: &LocalCopy,
    destination: &CopyLocation,
    may_skip: bool,
) -> Result<(), ReadError> {
    let missing = Arc::new(on_blocking_thread(&copy.volume, Volume::find_missing_writes).await?);
    let pieces = missing.pieces();
    if pieces.is_empty() {
        return Ok(());
    }
    let request = PeerRequest::Image { from: copy.id() };
    let client = &match dial_replica(copy, destination, request, may_skip).await? {
        Some((connection, PeerResponse::Done)) => Client::over(connection),
        Some(_) => return Err(ReadError::UnexpectedResponse),
        None => return Ok(()),
    };
    let read = |piece: ByteRange| async move {
        match read_bytes(client, piece.clone()).await {
            // What the destination cannot read, it does not have.
            Err(ReadError::Nbd(ClientError::Device(_))) => Ok(Default::default()),
            read => read.map(|data| (piece.start, data)),
        }
    };
    let mut reads = stream::iter(pieces)
        .map(read)
        .buffer_unordered(PIECES_IN_FLIGHT);
    while let Some((offset, data)) = timeout(REPLY_TIMEOUT, reads.try_next()).await?? {
        let missing = Arc::clone(&missing);
        on_blocking_thread(&copy.volume, move |it| {
            it.put_back_missing(&missing, offset, &data)
        })
        .await?;
    }
    Ok(())
}

/// On the destination: serves the image to the disk's owner, as NBD.
pub(crate) async fn lend_image(copy: Arc<LocalCopy>, connection: Connection) -> io::Result<()> {
    let revoked = copy.context.security.revoked(connection.peer());
    let record = copy.record_cache.record();
    let owner = (record.as_ref()).map_or(copy.context.name(), |record| &record.owner.host);
    let pacer = Pacer::new(&copy.context, owner, overhead(&connection));
    let (image, stopped) = (ImageDevice(Arc::clone(&copy.volume)), copy.stopped.clone());
    let serve = async move |mut connection| {
        send_response(&mut connection, &PeerResponse::Done).await?;
        let device = PacedReads::new(image, pacer);
        let served = tidewater_nbd::transmit(connection, &device, revoked);
        stopped.run_until_cancelled(served).await.unwrap_or(Ok(()))
    };
    threads::LEND
        .serve(copy.drive.device, connection, serve)
        .await?
}

struct ImageDevice(Arc<Volume>);

impl BlockDevice for ImageDevice {
    fn size_bytes(&self) -> u64 {
        self.0.size_bytes()
    }

    fn is_read_only(&self) -> bool {
        true
    }

    async fn execute(&self, request: Request) -> Result<Reply, Error> {
        let Request::Read { offset, length } = request else {
            return Err(Error::ReadOnly);
        };
        let bytes = offset..offset + u64::from(length);
        Ok(Reply::Data(
            on_blocking_thread(&self.0, |it| it.replica().read(bytes)).await?,
        ))
    }
}
