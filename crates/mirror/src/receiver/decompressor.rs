//! Decompresses a stream's frames on other threads, while earlier frames are being written.
//!
//! One thread decompresses about 1.3 GB a second, which a link of 2.5 Gb/s can nearly bring. If that
//! thread also had to wait for the drive, it would be the stream's limit.

use std::cell::Cell;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use bytes::Bytes;
use tokio::sync::Semaphore;
use tokio::task::{JoinHandle, spawn_blocking};

use crate::pacing::cpu::CpuShare;
use crate::protocol::compression::{decompress_frame, has_compressed};
use crate::protocol::message::{Content, Message};

/// How many frames of one stream are decompressed at once. That is half of its thread's helpers, and
/// keeps up with all the threads that a sender may compress with.
const FRAMES_AT_ONCE: usize = 4;

/// A frame's message and its payload.
pub(super) type Arrival = (Message, Bytes);

/// A frame that has been read, or the error that ended the reading.
pub(super) enum PendingArrival {
    Ready(io::Result<Arrival>),
    Decompressing(JoinHandle<io::Result<Arrival>>),
}

impl PendingArrival {
    /// Returns the frame once none of its spans is compressed.
    pub(super) async fn finish(self) -> io::Result<Arrival> {
        match self {
            Self::Ready(arrival) => arrival,
            Self::Decompressing(job) => job.await?,
        }
    }
}

/// The decompression of one stream.
pub(super) struct Decompressor {
    cpu: Arc<CpuShare>,
    permits: Arc<Semaphore>,
    has_overspent: Arc<AtomicBool>,
    has_seen_zstd: Cell<bool>,
}

impl Decompressor {
    pub(super) fn new(cpu: Arc<CpuShare>) -> Self {
        Self {
            cpu,
            permits: Arc::new(Semaphore::new(FRAMES_AT_ONCE)),
            has_overspent: Arc::default(),
            has_seen_zstd: false.into(),
        }
    }

    /// Starts to decompress a frame, if it needs that. It waits while too many others are under way.
    pub(super) async fn start(&self, arrival: io::Result<Arrival>) -> PendingArrival {
        let (spans, payload) = match arrival {
            Ok((Message::Blocks(spans), payload)) if has_compressed(&spans) => (spans, payload),
            other => return PendingArrival::Ready(other),
        };
        if (spans.iter()).any(|span| matches!(span.content, Content::Zstd(_))) {
            self.has_seen_zstd.set(true);
        }
        let permit = Arc::clone(&self.permits).acquire_owned().await;
        let (cpu, has_overspent) = (Arc::clone(&self.cpu), Arc::clone(&self.has_overspent));
        PendingArrival::Decompressing(spawn_blocking(move || {
            let began = Instant::now();
            let frame = decompress_frame(spans, payload);
            has_overspent.fetch_or(!cpu.pay_since(began), Relaxed);
            drop(permit);
            let (spans, payload) = frame?;
            Ok((Message::Blocks(spans), payload))
        }))
    }

    /// Returns whether the sender should be told that this host is short of CPU time, because it has
    /// been since the previous call. Only a sender that has used zstd is known to understand that.
    pub(super) fn take_shortage(&self) -> bool {
        self.has_overspent.swap(false, Relaxed) && self.has_seen_zstd.get()
    }
}
