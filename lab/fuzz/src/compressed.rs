//! The decoders of compressed spans, facing damaged and made-up input.

use bytes::Bytes;
use serde::Deserialize;
use tidewater_mirror::{Codec, Content, Span, decompress_frame};
use tidewater_volume::Buffer;

use crate::script;

/// A frame of at least this size is decompressed into a buffer that has been used before.
const REUSED_BUFFER_BYTES: usize = 64 << 10;

#[derive(Deserialize)]
enum Step {
    /// A frame with any spans and any payload.
    Anything(Vec<Span>, Vec<u8>),
    /// A span that is compressed properly and then damaged. Random bytes would seldom get past a zstd
    /// frame's header, and the fuzzer cannot see into that library to find a way.
    Damaged {
        /// zstd's level, or `None` for LZ4.
        level: Option<i8>,
        /// The data is this text over and over, with one more byte changed in each repetition.
        text: Vec<u8>,
        repetitions: u8,
        /// The places in the compressed bytes to change, and the bits to flip there.
        flips: Vec<(u16, u8)>,
    },
}

/// `input` describes frames. Each must be refused, or restored to bytes that depend on the frame alone.
pub fn compressed(input: &[u8]) {
    for step in script(input).take(4) {
        match step {
            Step::Anything(spans, payload) => drop(restore(spans, &payload)),
            Step::Damaged {
                level,
                text,
                repetitions,
                flips,
            } => {
                let codec = level.map_or(Codec::Lz4, |level| Codec::Zstd((level % 10).into()));
                damage(codec, &repeat_with_changes(text, repetitions), &flips);
            }
        }
    }
}

fn repeat_with_changes(mut text: Vec<u8>, repetitions: u8) -> Vec<u8> {
    let mut random = fastrand::Rng::with_seed(0);
    text.push(0);
    let repetition = |_| {
        let place = random.usize(..text.len());
        text[place] = random.u8(..);
        text.clone()
    };
    (0..=repetitions).flat_map(repetition).collect()
}

fn damage(codec: Codec, data: &[u8], flips: &[(u16, u8)]) {
    let Some((content, compressed)) = codec.compress(data) else {
        return;
    };
    let mut payload = compressed.to_vec();
    for (place, bits) in flips {
        payload[usize::from(*place) % compressed.len()] ^= bits;
    }
    let bytes = 0..data.len() as u64;
    let restored = restore(vec![Span { bytes, content }], &payload);
    if payload == compressed {
        assert_eq!(restored.as_deref(), Some(data), "{codec:?} lost data");
    }
}

/// Decompresses a frame twice, into buffers that held different bytes, as they might from another disk.
fn restore(mut spans: Vec<Span>, payload: &[u8]) -> Option<Vec<u8>> {
    spans.push(Span {
        bytes: 0..REUSED_BUFFER_BYTES as u64,
        content: Content::Data,
    });
    let payload = Bytes::from([payload, &[0; REUSED_BUFFER_BYTES]].concat());
    let decompress = || {
        Some(
            decompress_frame(spans.clone(), payload.clone())
                .ok()?
                .1
                .to_vec(),
        )
    };
    let length = decompress()?.len();
    let [one, other] = [0x55, 0xaa].map(|earlier_byte| {
        Buffer::new(length).fill(earlier_byte);
        decompress()
    });
    assert!(one == other, "the output shows what its buffer held before");
    one.map(|mut plain| {
        plain.truncate(length - REUSED_BUFFER_BYTES);
        plain
    })
}
