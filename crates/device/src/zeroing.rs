//! Writes zeroes for a guest that forbids holes, so that a later write to them needs no space.

use std::ops::Range;
use std::sync::LazyLock;

use bytes::Bytes;

use crate::{BlockDevice, Buffer, Error, Extent, Reply, Request};

/// The data of the largest write that is made. All connections share it.
static ZEROES: LazyLock<Bytes> = LazyLock::new(|| {
    let mut buffer = Buffer::new(1 << 20);
    buffer.fill(0);
    buffer.freeze()
});

/// Makes `bytes` read as zeroes, by writing them. Their holes are left alone, unless it `must_fill` those.
///
/// A refusal would tell the client that nothing has changed, so after the first step it closes the connection.
pub async fn zero_in_place(
    device: &impl BlockDevice,
    bytes: Range<u64>,
    fua: bool,
    must_fill: bool,
) -> Result<Reply, Error> {
    let mut has_begun = false;
    let result = zero_in_steps(device, bytes, fua, must_fill, &mut has_begun).await;
    result.map_err(|error| match has_begun && error.is_refusal() {
        true => Error::MustDisconnect(format!("a range was zeroed only in part: {error}")),
        false => error,
    })
}

async fn zero_in_steps(
    device: &impl BlockDevice,
    bytes: Range<u64>,
    fua: bool,
    must_fill: bool,
    has_begun: &mut bool,
) -> Result<Reply, Error> {
    let mut offset = bytes.start;
    while offset < bytes.end {
        let length = bytes.end - offset;
        let Reply::Extents(extents) = device.execute(Request::Extents { offset, length }).await?
        else {
            unreachable!("a request for extents is answered with extents");
        };
        for Extent { length, hole } in extents {
            let end = bytes.end.min(offset + length);
            while offset < end {
                let (mut length, fua) = (end - offset, false);
                // A hole is zeroed too, so that a client that may not write is refused.
                let mut request = Request::Zero {
                    offset,
                    length,
                    fua,
                };
                if must_fill || !hole {
                    let part = usize::try_from(length).unwrap_or(usize::MAX);
                    let data = ZEROES.slice(..part.min(ZEROES.len()));
                    length = data.len() as u64;
                    request = Request::Write { offset, data, fua };
                }
                device.execute(request).await?;
                *has_begun = true;
                offset += length;
            }
        }
    }
    match fua {
        true => device.execute(Request::Flush).await,
        false => Ok(Reply::Done),
    }
}
