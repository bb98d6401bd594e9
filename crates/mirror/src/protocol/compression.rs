//! Compresses the spans of a frame, and restores them.
//!
//! Each span is compressed alone, so that any thread can work on any frame and a stream keeps no
//! dictionary. `sender/compressor` decides whether to compress, and how.

use std::cell::RefCell;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_volume::{BLOCK_BYTES, Buffer};
use zstd_safe::{CCtx, DCtx};

use crate::protocol::error::ProtocolError;
use crate::protocol::message::{Content, HASH_BYTES, Span};
use crate::protocol::wire::FRAME_BYTES_MAX;

/// The most that one span may decompress to.
const SPAN_BYTES_MAX: usize = 1 << 20;

/// The zstd encoders that are not in use. Each takes up to 4 MiB, so threads share them. There are
/// never more than the host lets compress at once.
static SPARE_ENCODERS: Mutex<Vec<CCtx<'static>>> = Mutex::new(Vec::new());

thread_local! {
    static DECODER: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

/// A way to compress. The later variant and the higher level compress more, and take longer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Codec {
    /// LZ4's block format, which every version of the protocol has.
    Lz4,
    /// A zstd frame, made at this level.
    Zstd(i32),
}

impl Codec {
    /// Returns `data` compressed, and the content that announces it, if that saves at least an eighth.
    pub fn compress(self, data: &[u8]) -> Option<(Content, Bytes)> {
        if data.len() > SPAN_BYTES_MAX {
            return None;
        }
        let useful_bytes_max = data.len() - data.len() / 8;
        let (output, length, content): (_, _, fn(u64) -> Content) = match self {
            Self::Lz4 => {
                let mut output = Buffer::new(lz4_flex::block::get_maximum_output_size(data.len()));
                let length = lz4_flex::block::compress_into(data, &mut output).ok()?;
                (output, length, Content::Compressed)
            }
            Self::Zstd(level) => {
                let mut output = Buffer::new(useful_bytes_max);
                let spare = SPARE_ENCODERS.lock().pop();
                let mut encoder = spare.or_else(CCtx::try_create)?;
                // This fails if the output does not fit, and the data is then sent as it is.
                let length = encoder.compress(&mut *output, data, level);
                SPARE_ENCODERS.lock().push(encoder);
                (output, length.ok()?, Content::Zstd)
            }
        };
        (length <= useful_bytes_max)
            .then(|| (content(length as u64), output.freeze().slice(..length)))
    }
}

/// Frees the encoders that are not in use, so that an idle agent stays small.
pub(crate) fn free_spare_encoders() {
    drop(std::mem::take(&mut *SPARE_ENCODERS.lock()));
}

/// Returns whether any of `spans` is compressed.
pub(crate) fn has_compressed(spans: &[Span]) -> bool {
    let is_compressed =
        |span: &Span| matches!(span.content, Content::Compressed(_) | Content::Zstd(_));
    spans.iter().any(is_compressed)
}

/// Returns the spans and the payload that a frame would have had without compression.
///
/// The frame is not trusted. Its payload may grow only to the limit for any frame, and that is checked
/// before anything is allocated.
pub fn decompress_frame(
    mut spans: Vec<Span>,
    payload: Bytes,
) -> Result<(Vec<Span>, Bytes), ProtocolError> {
    if !has_compressed(&spans) {
        return Ok((spans, payload));
    }
    let total_bytes = (spans.iter().map(plain_payload_bytes)).fold(0, usize::saturating_add);
    if total_bytes > FRAME_BYTES_MAX {
        return Err(ProtocolError::WrongDecompressedSize);
    }
    let mut plain = Buffer::new(total_bytes);
    let (mut unread, mut unwritten) = (&payload[..], &mut plain[..]);
    for span in &mut spans {
        let output = unwritten
            .split_off_mut(..plain_payload_bytes(span))
            .expect("the buffer is as long as all spans");
        if let Content::Compressed(length) | Content::Zstd(length) = span.content {
            let length = usize::try_from(length).unwrap_or(usize::MAX);
            let input = unread.split_off(..length);
            decompress(
                span.content,
                input.ok_or(ProtocolError::ShortPayload)?,
                output,
            )?;
            span.content = Content::Data;
        } else {
            let input = unread.split_off(..output.len());
            output.copy_from_slice(input.ok_or(ProtocolError::ShortPayload)?);
        }
    }
    Ok((spans, plain.freeze()))
}

/// Returns how much of the payload belongs to `span` once nothing is compressed.
fn plain_payload_bytes(Span { bytes, content }: &Span) -> usize {
    let length = bytes.end.saturating_sub(bytes.start);
    let payload_bytes = match content {
        Content::Data | Content::Compressed(_) | Content::Zstd(_) => length,
        Content::Hashes => length.div_ceil(BLOCK_BYTES) * HASH_BYTES as u64,
        Content::Zeroes | Content::ExpectZeroes | Content::Sums(_) => 0,
    };
    usize::try_from(payload_bytes).unwrap_or(usize::MAX)
}

/// Fills `output` from one compressed span. Input that expands to any other length is refused, so the
/// output never shows what its buffer held before.
fn decompress(content: Content, input: &[u8], output: &mut [u8]) -> Result<(), ProtocolError> {
    if output.len() > SPAN_BYTES_MAX {
        return Err(ProtocolError::WrongDecompressedSize);
    }
    let written = match content {
        // This call decodes in one step, with `output` as its only window. It allocates nothing,
        // whatever window the frame's header asks for.
        Content::Zstd(_) => DECODER
            .with_borrow_mut(|decoder| decoder.decompress(output, input))
            .map_err(|code| zstd_safe::get_error_name(code).to_owned()),
        _ => lz4_flex::block::decompress_into(input, output).map_err(|error| error.to_string()),
    };
    if written.map_err(ProtocolError::Decompression)? != output.len() {
        return Err(ProtocolError::WrongDecompressedSize);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const CODECS: [Codec; 3] = [Codec::Lz4, Codec::Zstd(-1), Codec::Zstd(6)];

    fn span(length: u64, content: Content) -> Span {
        Span {
            bytes: 0..length,
            content,
        }
    }

    fn restore(content: fn(u64) -> Content, input: &[u8], length: u64) -> Option<Bytes> {
        let spans = vec![span(length, content(input.len() as u64))];
        Some(decompress_frame(spans, input.to_vec().into()).ok()?.1)
    }

    /// Returns a zstd frame that asks for a window of 2 to the power of `window_log` bytes, and has
    /// one block of `length` sevens.
    fn zstd_run(window_log: u8, length: u32) -> Vec<u8> {
        let header = [0x28, 0xb5, 0x2f, 0xfd, 0, (window_log - 10) << 3];
        [&header[..], &(length << 3 | 3).to_le_bytes()[..3], &[7]].concat()
    }

    #[test]
    fn a_frame_with_every_kind_of_span_is_restored() {
        let mut spans = vec![span(512, Content::Data), span(8192, Content::Hashes)];
        let mut plain = [vec![1; 512], vec![2; 2 * HASH_BYTES]].concat();
        let mut payload = plain.clone();
        for (codec, byte) in CODECS.into_iter().zip(3..) {
            let (content, compressed) = codec.compress(&[byte; 4096]).unwrap();
            spans.extend([span(4096, content), span(1 << 40, Content::Zeroes)]);
            payload.extend(compressed);
            plain.extend([byte; 4096]);
        }
        let (spans, restored) = decompress_frame(spans, payload.into()).unwrap();
        assert!(!has_compressed(&spans));
        assert_eq!(restored, plain);
    }

    #[test]
    fn incompressible_data_is_left_alone() {
        let noise: Vec<u8> = (0..64 << 10).map(|_| fastrand::u8(..)).collect();
        assert!(CODECS.iter().all(|codec| codec.compress(&noise).is_none()));
    }

    #[test]
    fn data_that_expands_to_another_size_is_refused() {
        for codec in CODECS {
            let (content, compressed) = codec.compress(&[7; 8192]).unwrap();
            for length in [0, 8191, 8193, u64::MAX] {
                assert!(decompress_frame(vec![span(length, content)], compressed.clone()).is_err());
            }
        }
    }

    #[test]
    fn neither_a_span_nor_a_frame_may_expand_without_limit() {
        let bomb = lz4_flex::block::compress(&vec![0; 2 << 20]);
        assert_eq!(restore(Content::Compressed, &bomb, 2 << 20), None);
        let (content, compressed) = Codec::Zstd(1).compress(&vec![0; 1 << 20]).unwrap();
        let frame = |count| {
            let spans = vec![span(1 << 20, content); count];
            decompress_frame(spans, compressed.repeat(count).into())
        };
        assert!(frame(8).is_ok() && frame(9).is_err());
    }

    #[test]
    fn a_huge_window_takes_no_memory() {
        let decoder_bytes = || DECODER.with_borrow(DCtx::sizeof);
        let bytes_before = decoder_bytes();
        let restored = restore(Content::Zstd, &zstd_run(31, 4096), 4096);
        assert_eq!(restored.unwrap(), [7; 4096][..]);
        assert_eq!(restore(Content::Zstd, &zstd_run(41, 4096), 4096), None);
        assert_eq!(decoder_bytes(), bytes_before);
    }

    /// The buffer may have held another disk's bytes.
    #[test]
    fn a_match_that_would_copy_what_the_buffer_held_is_refused() {
        let with_distance = |distance| {
            let input = [0x1e, 7, distance, 0, 0x50, 7, 7, 7, 7, 7];
            restore(Content::Compressed, &input, 24)
        };
        assert_eq!(with_distance(1).unwrap(), [7; 24][..]);
        assert!(with_distance(0).is_none() && with_distance(2).is_none());
    }
}
