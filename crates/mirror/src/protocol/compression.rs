//! Compresses copied blocks with LZ4, but only while a shared link limits the stream and the data
//! is compressible. At other times compression would cost CPU and save no time.
//!
//! The constants are judgements, and were not tuned by measurement.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};

use bytes::Bytes;
use tidewater_volume::Buffer;

use crate::protocol::error::ProtocolError;

/// Shorter data would gain too little to be worth an attempt.
const BYTES_MIN: usize = 16 << 10;
/// The most that one span may decompress to. It bounds what a peer can make this host allocate.
const BYTES_MAX: u64 = 1 << 20;
/// After incompressible data, this many pieces are sent without an attempt.
const SKIPPED_PIECES: u32 = 31;

/// Decides whether to compress each piece of one stream. The threads that read copy batches share
/// it. A race between them costs only one attempt more or less, so its atomics are relaxed.
#[derive(Debug, Default)]
pub(crate) struct Compressor {
    is_wanted: AtomicBool,
    pieces_to_skip: AtomicU32,
}

impl Compressor {
    /// Turns compression on or off.
    pub(crate) fn set_wanted(&self, is_wanted: bool) {
        self.is_wanted.store(is_wanted, Relaxed);
    }

    /// Returns whether compression is on, and the last attempt has worked.
    pub(crate) fn is_compressing(&self) -> bool {
        self.is_wanted.load(Relaxed) && self.pieces_to_skip.load(Relaxed) == 0
    }

    /// Returns `data` compressed, if compression is on and saves at least an eighth.
    pub(crate) fn compress(&self, data: &[u8]) -> Option<Bytes> {
        if !self.is_wanted.load(Relaxed) || data.len() < BYTES_MIN || data.len() as u64 > BYTES_MAX
        {
            return None;
        }
        if self
            .pieces_to_skip
            .fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1))
            .is_ok()
        {
            return None;
        }
        let mut compressed = Buffer::new(lz4_flex::block::get_maximum_output_size(data.len()));
        let length = lz4_flex::block::compress_into(data, &mut compressed).ok()?;
        if length > data.len() - data.len() / 8 {
            self.pieces_to_skip.store(SKIPPED_PIECES, Relaxed);
            return None;
        }
        Some(compressed.freeze().slice(..length))
    }
}

/// Decompresses a span of `length` bytes. Data that expands to any other length is refused, so the
/// output never shows what its buffer held before.
pub(crate) fn decompress(compressed: &[u8], length: u64) -> Result<Bytes, ProtocolError> {
    let length = usize::try_from(length)
        .ok()
        .filter(|_| length <= BYTES_MAX)
        .ok_or(ProtocolError::WrongDecompressedSize)?;
    let mut data = Buffer::new(length);
    match lz4_flex::block::decompress_into(compressed, &mut data) {
        Ok(written) if written == length => Ok(data.freeze()),
        Ok(_) => Err(ProtocolError::WrongDecompressedSize),
        Err(error) => Err(ProtocolError::Decompression(error)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn eager() -> Compressor {
        Compressor {
            is_wanted: true.into(),
            ..Compressor::default()
        }
    }

    #[test]
    fn data_is_compressed_only_while_the_link_is_the_limit() {
        let data = vec![7; 64 << 10];
        assert_eq!(Compressor::default().compress(&data), None);
        assert_eq!(
            decompress(&eager().compress(&data).unwrap(), 64 << 10).unwrap(),
            data
        );
    }

    #[test]
    fn incompressible_data_pauses_compression() {
        let compressor = eager();
        let noise: Vec<u8> = (0..64 << 10).map(|_| fastrand::u8(..)).collect();
        assert_eq!(compressor.compress(&noise), None);
        let tries = (1..).find(|_| compressor.compress(&[7; 64 << 10]).is_some());
        assert_eq!(tries, Some(SKIPPED_PIECES + 1));
    }

    #[test]
    fn data_that_expands_to_another_size_is_refused() {
        let bomb = lz4_flex::block::compress(&vec![0; 8 << 20]);
        assert!(decompress(&bomb, 8 << 20).is_err());
        assert!(decompress(&bomb, 4096).is_err());
        assert!(decompress(&lz4_flex::block::compress(&[0; 512]), 4096).is_err());
    }

    /// The buffer may have held another disk's bytes.
    #[test]
    fn a_match_that_would_copy_what_the_buffer_held_is_refused() {
        let with_distance = |distance| decompress(&[0x1e, 7, distance, 0, 0x50, 7, 7, 7, 7, 7], 24);
        assert_eq!(with_distance(1).unwrap(), [7; 24][..]);
        assert!(with_distance(0).is_err() && with_distance(2).is_err());
    }
}
