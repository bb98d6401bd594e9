//! Reads the recovery point that a standby on another host serves as NBD.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewater_device::{Reply, Request};
use tidewater_nbd::{Client, ClientError};
use tidewater_volume::{ByteRange, Volume, unblock};
use tokio::time::error::Elapsed;
use tokio::time::timeout;

use crate::peer::handshake::DialError;

/// The size of one read from the standby. The constants are judgements, and were not
/// tuned.
pub(super) const PIECE_BYTES: u64 = 1 << 20;
/// How much of the disk one request for extents covers.
pub(super) const EXTENTS_SPAN_BYTES: u64 = 1 << 30;
/// How many reads are outstanding at once, which bounds a rebuild's memory at 16 MiB.
pub(super) const PIECES_IN_FLIGHT: usize = 16;
/// How long the standby may give no reply before the attempt starts over. It delays each read by up to 4 s
/// for its link.
pub(super) const REPLY_TIMEOUT: Duration = Duration::from_secs(15);

/// Why one attempt to read from the standby's recovery point failed.
#[derive(Debug, thiserror::Error)]
pub(super) enum ReadError {
    #[error(transparent)]
    Dial(#[from] DialError),
    #[error("the standby's response does not fit the request")]
    UnexpectedResponse,
    #[error("the standby's recovery point is of another size or epoch")]
    WrongPoint,
    #[error("the standby did not reply in time")]
    TimedOut(#[from] Elapsed),
    #[error(transparent)]
    Nbd(#[from] ClientError),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// What one reply of the standby says about a span of the disk.
#[derive(Debug, Default)]
pub(super) struct Layout {
    pub data: Vec<ByteRange>,
    pub holes: Vec<ByteRange>,
    /// The end of the span, of which the reply says nothing. It is never the whole span.
    pub rest: ByteRange,
}

/// Asks where the holes are in a `span` of at most [`EXTENTS_SPAN_BYTES`].
pub(super) async fn layout(client: &Client, span: ByteRange) -> Result<Layout, ReadError> {
    let request = Request::Extents {
        offset: span.start,
        length: span.end - span.start,
    };
    let Reply::Extents(extents) = execute(client, request).await? else {
        return Err(ReadError::UnexpectedResponse);
    };
    let (mut data, mut holes, mut rest) = (Vec::new(), Vec::new(), span.clone());
    for extent in extents {
        let end = rest.start.saturating_add(extent.length).min(rest.end);
        let list = if extent.hole { &mut holes } else { &mut data };
        list.push(rest.start..end);
        rest.start = end;
    }
    match rest == span {
        true => Err(ReadError::UnexpectedResponse),
        false => Ok(Layout { data, holes, rest }),
    }
}

/// Reads a piece of at most [`PIECE_BYTES`].
pub(super) async fn read_bytes(client: &Client, bytes: ByteRange) -> Result<Bytes, ReadError> {
    let offset = bytes.start;
    let length = bytes.end - bytes.start;
    let request = Request::Read {
        offset,
        length: length
            .try_into()
            .expect("a piece is at most PIECE_BYTES long"),
    };
    match client.execute(request).await? {
        Reply::Data(data) if data.len() as u64 == length => Ok(data),
        _ => Err(ReadError::UnexpectedResponse),
    }
}

async fn execute(client: &Client, request: Request) -> Result<Reply, ReadError> {
    Ok(timeout(REPLY_TIMEOUT, client.execute(request)).await??)
}

pub(super) async fn on_blocking_thread<T: Send + 'static>(
    volume: &Arc<Volume>,
    work: impl FnOnce(&Volume) -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let volume = Arc::clone(volume);
    unblock(move || work(&volume)).await
}
