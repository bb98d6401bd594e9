//! Each end of a stream, facing a peer that says anything in well-formed frames.

use std::hint::black_box;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use serde::Deserialize;
use tidewater_mirror::wire::FrameWriter;
use tidewater_mirror::{
    Codec, Content, CpuShare, Cutover, DriveShare, Error, HandoffTarget, LaneTable, Message,
    OtherCopies, Outbound, ReceiverHello, Span, VerifyMode, receive,
};
use tidewater_ownership::{Attempt, Epoch, MoveId, MoveStats};
use tidewater_volume::{BLOCK_BYTES, ByteRange, Runs, WriteOp};

use crate::copies::{Copy, PACE, PEER, SIZE_BYTES, data, send};
use crate::{block_on, may_fail, script};

#[derive(Deserialize)]
enum SenderStep {
    /// A frame with the payload that its message calls for, less some bytes.
    Say(Message, u8),
    Reconnect,
    RestartReceiver,
    SayWithPayload(Message, Vec<u8>),
    /// A valid step, which random input would take long to find.
    Start {
        resumes: bool,
    },
    /// A block that is properly compressed, with zstd or LZ4, and that is said to be for these bytes.
    SayCompressed {
        is_zstd: bool,
        offset: u64,
        length: u16,
    },
}

#[derive(Deserialize)]
enum ReceiverStep {
    Applied(Runs),
    Saved(u64),
    /// The rest is what the owner does meanwhile.
    Turn {
        millis: u16,
    },
    Write {
        sector: u8,
    },
    Trim {
        sector: u8,
    },
    Verify,
    Prepare,
    Go,
}

struct Unreachable;

impl HandoffTarget for Unreachable {
    async fn prepare(&self, _from: Epoch) -> io::Result<()> {
        Ok(())
    }

    fn heard(&self, _bytes_received: u64) {}

    fn drive(&self) -> Arc<DriveShare> {
        Arc::default()
    }

    fn cpu(&self) -> Arc<CpuShare> {
        Arc::new(CpuShare::new(Some(0)))
    }

    fn bytes_received(&self) -> u64 {
        0
    }
}

fn start(resumes: bool) -> Message {
    Message::Start {
        lineage: 1,
        resumes,
        key: [0; 32],
        bytes_sent: 0,
        size_bytes: SIZE_BYTES,
    }
}

fn compressed_block(is_zstd: bool, bytes: ByteRange) -> (Bytes, Message) {
    let codec = if is_zstd { Codec::Zstd(1) } else { Codec::Lz4 };
    let (content, payload) = codec.compress(&[7; 4096]).expect("it is compressible");
    (payload, Message::Blocks(vec![Span { bytes, content }]))
}

fn payload(message: &Message, shortfall: u8) -> Bytes {
    let Message::Blocks(spans) = message else {
        return Bytes::new();
    };
    let bytes_of = |Span { bytes, content }: &Span| {
        let length = bytes.end.saturating_sub(bytes.start).min(128 << 10);
        match content {
            Content::Data | Content::Compressed(_) | Content::Zstd(_) => length,
            Content::Hashes => length.div_ceil(BLOCK_BYTES) * 16,
            Content::Zeroes | Content::ExpectZeroes | Content::Sums(_) => 0,
        }
    };
    let bytes: u64 = spans.iter().take(8).map(bytes_of).sum();
    (0..bytes.saturating_sub(shortfall.into()))
        .map(|_| 7)
        .collect()
}

/// `input` is what an owner sends to a replica. Whatever that comes to, the replica opens again
/// and can take over.
pub fn inbound(input: &[u8]) {
    let mut copy = Copy::new().expect("the disk is sound");
    let mut steps = script(input).peekable();
    while steps.peek().is_some() {
        let mut stream = Vec::new();
        let mut restarts = false;
        block_on(async {
            let mut writer = FrameWriter::new(&mut stream);
            for step in &mut steps {
                let (payload, message) = match step {
                    SenderStep::Say(message, shortfall) => (payload(&message, shortfall), message),
                    SenderStep::SayWithPayload(message, payload) => (payload.into(), message),
                    SenderStep::Start { resumes } => (Bytes::new(), start(resumes)),
                    SenderStep::SayCompressed {
                        is_zstd,
                        offset,
                        length,
                    } => compressed_block(is_zstd, offset..offset.saturating_add(length.into())),
                    SenderStep::Reconnect | SenderStep::RestartReceiver => {
                        restarts = matches!(step, SenderStep::RestartReceiver);
                        break;
                    }
                };
                writer.write(&message, &[payload]).await.expect("in memory");
            }
            let connection = tokio::io::join(&stream[..], tokio::io::sink());
            may_fail(
                receive(
                    connection,
                    &LaneTable::default(),
                    &copy.volume,
                    &Unreachable,
                    std::future::pending(),
                )
                .await,
            );
        });
        if restarts {
            copy = copy
                .restart()
                .expect("no stream leaves a copy that cannot be opened");
        }
    }
    may_fail(copy.put_to_use());
}

/// `input` is a receiver's hello and its replies. Whatever they are, the owner's copy must open
/// again.
pub fn outbound(input: &[u8]) {
    let Ok(((is_standby, hello), steps)) = postcard::take_from_bytes(input) else {
        return;
    };
    let copy = Copy::owner().expect("the disk is sound");
    may_fail(hear_replies(&copy, is_standby, &hello, steps));
    may_fail(
        copy.restart()
            .expect("no reply leaves a copy that cannot be opened")
            .put_to_use(),
    );
}

fn hear_replies(
    copy: &Copy,
    is_standby: bool,
    hello: &ReceiverHello,
    steps: &[u8],
) -> Result<(), Error> {
    let volume = &copy.volume;
    let mut now = Instant::now();
    let mut outbound = Outbound::open(volume, PEER, is_standby, hello, now)?;
    for step in script(steps) {
        match step {
            ReceiverStep::Applied(differing) => outbound.applied(&differing, now)?,
            ReceiverStep::Saved(number) => {
                outbound.saved(number);
                outbound
                    .tracker()
                    .complete_checkpoint(outbound.peer_tracker(), number)?;
            }
            ReceiverStep::Turn { millis } => {
                now += Duration::from_millis(millis.into());
                volume.apply_staged()?;
                outbound.plan_frames(now, 0, &PACE)?;
            }
            ReceiverStep::Write { sector } => volume.write_blocking(&data(sector))?,
            ReceiverStep::Trim { sector } => {
                volume.write_blocking(&WriteOp::zero(data(sector).bytes()))?
            }
            ReceiverStep::Verify => drop(outbound.verify(VerifyMode::Repair, now, 0, &PACE)?),
            ReceiverStep::Prepare => outbound.prepare(Epoch(1), &OtherCopies::default()),
            ReceiverStep::Go => {
                volume.apply_staged()?;
                let cutover = Cutover {
                    attempt: Attempt {
                        id: MoveId(1),
                        to: outbound.peer_tracker().peer(),
                        from: volume.epochs().won,
                    },
                    move_stats: MoveStats::default(),
                    others: OtherCopies::default(),
                    seed: None,
                };
                outbound.send_cutover(now, 0, &PACE, cutover)?;
            }
        }
        send(&mut outbound, now)?;
        black_box(outbound.backpressure_limit(now, &PACE));
        black_box(outbound.lag_bytes());
        black_box(outbound.bytes_remaining());
    }
    Ok(())
}
