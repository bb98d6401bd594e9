//! Compresses one stream's copy batches, as its [`choice`] decides.
//!
//! Mirrored writes are never compressed, because a guest may be waiting for them.

mod choice;

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use tidewater_volume::WriteOp;

use self::choice::{Choice, affordable};
pub(crate) use self::choice::{LinkState, LinkUse, PERIOD};
use crate::pacing::cpu::CpuShare;
use crate::protocol::compression::Codec;
use crate::protocol::message::Blocks;

/// What a host lets its streams compress with.
#[derive(Clone, Debug)]
pub struct Compression {
    /// The host's CPU time for compression.
    pub cpu: Arc<CpuShare>,
    /// Whether zstd may be used for a peer that can decode it. Otherwise only LZ4 is.
    pub allows_zstd: bool,
}

/// The compression of one stream. Its control loop steers it, and the threads that read its copy batches
/// use it. The default compresses nothing.
#[derive(Debug, Default)]
pub(crate) struct Compressor(Mutex<State>);

#[derive(Debug, Default)]
struct State {
    choice: Choice,
    cpu: Option<Arc<CpuShare>>,
}

impl Compressor {
    /// Takes in the host's settings, and the state of the links if any has a known rate.
    pub(crate) fn update(
        &self,
        compression: Option<&Compression>,
        link: Option<LinkState>,
        now: Instant,
    ) {
        let is_allowed =
            |codec| compression.is_some_and(|host| codec == Codec::Lz4 || host.allows_zstd);
        let mut state = self.0.lock();
        (state.choice).update(link, is_allowed, now);
        state.cpu = compression.map(|host| Arc::clone(&host.cpu));
    }

    /// Takes in how the link was used in the last [`PERIOD`].
    pub(crate) fn end_period(&self, link: LinkUse, now: Instant) {
        self.0.lock().choice.end_period(link, now);
    }

    /// Records that the peer has no CPU time to spare for decompressing.
    pub(crate) fn peer_is_short_of_cpu(&self, now: Instant) {
        self.0.lock().choice.peer_is_short_of_cpu(now);
    }

    /// Returns whether the next batches are likely to be compressed.
    pub(crate) fn is_compressing(&self) -> bool {
        self.0.lock().choice.is_compressing()
    }

    /// Returns the spans and the payload for the `writes` of one copy batch.
    pub(crate) fn encode(&self, writes: Vec<WriteOp>) -> Blocks {
        let bytes: usize = writes.iter().map(|write| write.payload().len()).sum();
        let mut blocks = Blocks::default();
        let allowed = (bytes > 0).then(|| self.next_batch()).flatten();
        let turn = (allowed.as_ref()).and_then(|(codec, cpu)| Some((*codec, cpu.try_begin()?)));
        let Some((strongest, turn)) = turn else {
            writes.into_iter().for_each(|write| blocks.push(write));
            return blocks;
        };
        let codec = strongest.min(affordable(turn.fullness));
        let mut saved_bytes = 0;
        for write in writes {
            match write.data().and_then(|data| codec.compress(data)) {
                Some((content, compressed)) => {
                    saved_bytes += write.payload().len() - compressed.len();
                    blocks.push_span(write.bytes(), content, compressed);
                }
                None => blocks.push(write),
            }
        }
        (self.0.lock().choice).attempted(bytes as u64, saved_bytes as u64);
        blocks
    }

    fn next_batch(&self) -> Option<(Codec, Arc<CpuShare>)> {
        let mut state = self.0.lock();
        Some((state.choice.next_batch()?, state.cpu.clone()?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::message::{Content, Frame, Message};

    fn content(cpus: u16, allows_zstd: bool) -> Content {
        let cpu = Arc::new(CpuShare::new(Some(cpus)));
        let compressor = Compressor::default();
        let host = Compression { cpu, allows_zstd };
        let link = LinkState {
            bytes_per_second: 1 << 20,
            wait: PERIOD,
        };
        compressor.update(Some(&host), Some(link), Instant::now());
        let data = vec![7; 4096].into();
        let blocks = compressor.encode(vec![WriteOp::Data { offset: 0, data }]);
        match Frame::from(blocks).message {
            Message::Blocks(spans) => spans[0].content,
            other => panic!("{other:?}"),
        }
    }

    #[test]
    fn zstd_needs_the_operators_consent() {
        assert!(matches!(content(1, true), Content::Zstd(_)));
        assert!(matches!(content(1, false), Content::Compressed(_)));
    }

    #[test]
    fn a_host_without_cpu_time_sends_raw_data() {
        assert_eq!(content(0, true), Content::Data);
    }
}
