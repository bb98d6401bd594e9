//! An experiment: one ordered byte stream, dealt in turn to several connections with a thread each.
//!
//! Each piece is `length: u32 | bytes`. A lane that fails fails the stream when its turn comes.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::sync::mpsc;
use tokio_util::sync::PollSender;

use crate::{Connection, Gathering, on_own_thread};

const PIECE_BYTES_MAX: usize = 512 << 10;
const WAITING_PIECES_MAX: usize = 2;

type Spare = Arc<Mutex<Vec<Vec<u8>>>>;

/// Dropping it closes the lanes.
#[derive(Debug)]
pub struct Dealer {
    lanes: Vec<PollSender<Vec<u8>>>,
    spare: Spare,
    _open: tokio::sync::watch::Sender<()>,
}

impl Dealer {
    pub fn new(connections: Vec<Connection>) -> Self {
        let (spare, open) = (Spare::default(), tokio::sync::watch::Sender::new(()));
        let start = |connection| {
            let (lane, mut pieces) = mpsc::channel::<Vec<u8>>(WAITING_PIECES_MAX);
            let (spare, mut open) = (Arc::clone(&spare), open.subscribe());
            drop(on_own_thread("lane-out", connection, async move |mut connection| {
                let send = async {
                    while let Some(piece) = pieces.recv().await {
                        connection.write_all(&piece).await?;
                        connection.flush().await?;
                        spare.lock().push(piece);
                    }
                    io::Result::Ok(())
                };
                tokio::select! { _ = send => {}, _ = open.changed() => {} }
            }));
            PollSender::new(lane)
        };
        Self { lanes: connections.into_iter().map(start).collect(), spare, _open: open }
    }
}

impl AsyncWrite for Dealer {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        ready!(self.lanes[0].poll_reserve(context)).map_err(|_| io::ErrorKind::BrokenPipe)?;
        let left: usize = slices.iter().map(|slice| slice.len()).sum();
        let length = left.div_ceil(left.div_ceil(PIECE_BYTES_MAX).max(1));
        let mut piece = self.spare.lock().pop().unwrap_or_default();
        piece.clear();
        piece.extend(u32::try_from(length).expect("a piece is small").to_le_bytes());
        for slice in slices {
            piece.extend_from_slice(&slice[..slice.len().min(4 + length - piece.len())]);
        }
        self.lanes[0].send_item(piece).map_err(|_| io::ErrorKind::BrokenPipe)?;
        self.lanes.rotate_left(1);
        Poll::Ready(Ok(length))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

/// Dropping it closes the lanes.
#[derive(Debug)]
pub struct Collector {
    lanes: Vec<mpsc::Receiver<(Vec<u8>, usize)>>,
    spare: Spare,
    piece: Vec<u8>,
    unread: std::ops::Range<usize>,
}

impl Collector {
    pub fn new(connections: Vec<Connection>) -> Self {
        let spare = Spare::default();
        let start = |connection| {
            let (pieces, lane) = mpsc::channel(WAITING_PIECES_MAX);
            let spare = Arc::clone(&spare);
            drop(on_own_thread("lane-in", connection, async move |connection| {
                let mut connection = Gathering::new(connection);
                let receive = async {
                    loop {
                        let length = connection.read_u32_le().await.ok()? as usize;
                        let mut piece = spare.lock().pop().unwrap_or_default();
                        piece.resize(PIECE_BYTES_MAX, 0);
                        connection.read_exact(piece.get_mut(..length)?).await.ok()?;
                        pieces.send((piece, length)).await.ok()?;
                    }
                };
                tokio::select! { None::<()> = receive => {}, () = pieces.closed() => {} }
            }));
            lane
        };
        let lanes = connections.into_iter().map(start).collect();
        Self { lanes, spare, piece: Vec::new(), unread: 0..0 }
    }
}

impl AsyncRead for Collector {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { lanes, spare, piece, unread } = self.get_mut();
        while unread.start == unread.end {
            let (next, length) =
                ready!(lanes[0].poll_recv(context)).ok_or(io::ErrorKind::BrokenPipe)?;
            spare.lock().push(std::mem::replace(piece, next));
            *unread = 0..length;
            lanes.rotate_left(1);
        }
        let length = unread.len().min(buffer.remaining());
        buffer.put_slice(&piece[unread.start..][..length]);
        unread.start += length;
        Poll::Ready(Ok(()))
    }
}
