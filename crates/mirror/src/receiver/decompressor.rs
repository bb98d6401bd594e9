//! Decompresses a stream's frames on its lanes or on helpers, while earlier frames are being written.
//!
//! One thread decompresses about 1.3 GB a second, which a link of 2.5 Gb/s can nearly bring. If that
//! thread also had to wait for the drive, it would be the stream's limit.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use bytes::Bytes;
use tidewater_blocking::spawn_blocking;
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;

use crate::pacing::cpu::CpuShare;
use crate::protocol::compression::{decompress_frame, has_compressed};
use crate::protocol::message::{Content, Message};

/// How many frames of one stream are decompressed at once. That is half of its thread's helpers, and
/// keeps up with all the threads that a sender may compress with.
const FRAMES_AT_ONCE: usize = 4;

/// A frame's message and its payload.
pub(super) type Arrival = (Message, Bytes);

/// The decompression of one stream.
#[derive(Debug)]
pub(super) struct Decompressor {
    cpu: Arc<CpuShare>,
    permits: Arc<Semaphore>,
    has_overspent: AtomicBool,
    has_seen_zstd: AtomicBool,
}

impl Decompressor {
    pub(super) fn new(cpu: Arc<CpuShare>) -> Arc<Self> {
        Arc::new(Self {
            cpu,
            permits: Arc::new(Semaphore::new(FRAMES_AT_ONCE)),
            has_overspent: false.into(),
            has_seen_zstd: false.into(),
        })
    }

    pub(super) fn is_needed_for(message: &Message) -> bool {
        matches!(message, Message::Blocks(spans) if has_compressed(spans))
    }

    /// Starts to decompress a frame on a helper. It waits while too many others are under way.
    pub(super) async fn start(self: &Arc<Self>, frame: Arrival) -> JoinHandle<io::Result<Arrival>> {
        let permit = Arc::clone(&self.permits).acquire_owned().await;
        let this = Arc::clone(self);
        spawn_blocking(move || {
            let _permit = permit;
            this.decompress(frame)
        })
    }

    /// Decompresses a frame on this thread, if it needs that.
    pub(super) fn decompress(&self, frame: Arrival) -> io::Result<Arrival> {
        let (spans, payload) = match frame {
            (Message::Blocks(spans), payload) if has_compressed(&spans) => (spans, payload),
            other => return Ok(other),
        };
        if (spans.iter()).any(|span| matches!(span.content, Content::Zstd(_))) {
            self.has_seen_zstd.store(true, Relaxed);
        }
        let began = Instant::now();
        let frame = decompress_frame(spans, payload);
        (self.has_overspent).fetch_or(!self.cpu.pay_since(began), Relaxed);
        let (spans, payload) = frame?;
        Ok((Message::Blocks(spans), payload))
    }

    /// Returns whether the sender should be told that this host is short of CPU time, because it has
    /// been since the previous call. Only a sender that has used zstd is known to understand that.
    pub(super) fn take_shortage(&self) -> bool {
        self.has_overspent.swap(false, Relaxed) && self.has_seen_zstd.load(Relaxed)
    }
}
