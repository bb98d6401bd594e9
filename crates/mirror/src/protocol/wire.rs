//! Checksummed frames between agents.
//!
//! ```text
//! value length: u32 | payload length: u32 | body crc: u32 | header crc: u32 | value | payload
//! ```
//!
//! The header's checksum covers the frame's number too, so a frame that is lost, repeated or out of
//! order is detected. The lengths are checked before anything is allocated for them.
//!
//! On a lane under TLS the body's checksum covers only the value, because TLS authenticates the payload.

use std::io::{self, IoSlice};

use bytes::{Buf, BufMut, Bytes};
use crc_fast::{CrcAlgorithm, Digest, crc32_iscsi};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewater_version::Version;
use tidewater_volume::Buffer;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::protocol::error::ProtocolError;

const MAGIC: u32 = u32::from_le_bytes(*b"TIDE");
const HEADER_BYTES: usize = 16;

/// The limit on a mirror stream's frames. It applies to the value and to the payload separately.
pub const FRAME_BYTES_MAX: usize = 8 << 20;

/// Sends this agent's version, reads the other agent's, and returns the version that both then speak.
/// Both ends call this first. Its eight bytes must keep their layout in every version.
pub async fn exchange_versions(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
) -> io::Result<Version> {
    stream
        .write_u64_le(u64::from(Version::CURRENT.0) << 32 | u64::from(MAGIC))
        .await?;
    stream.flush().await?;
    let magic = stream.read_u32_le().await?;
    let theirs = Version(stream.read_u32_le().await?);
    if magic != MAGIC {
        return Err(ProtocolError::NotTidewater.into());
    }
    let agreed = Version::CURRENT.agree(theirs);
    Ok(agreed.map_err(|why| ProtocolError::VersionMismatch { theirs, why })?)
}

fn header_crc(fields: &[u8], number: u64) -> u32 {
    crc32_iscsi(fields) ^ crc32_iscsi(&number.to_le_bytes())
}

fn body_crc<'a>(parts: impl IntoIterator<Item = &'a [u8]>) -> u64 {
    let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
    parts.into_iter().for_each(|part| digest.update(part));
    digest.finalize()
}

/// Writes numbered, checksummed frames to a connection.
#[derive(Debug)]
pub struct FrameWriter<W> {
    stream: W,
    number: u64,
    /// Frames that will go out with the next write.
    held: Vec<u8>,
    checks_payloads: bool,
}

/// Reads the frames of a [`FrameWriter`]. It never returns a frame that is damaged or out of order.
#[derive(Debug)]
pub struct FrameReader<R> {
    stream: R,
    number: u64,
    bytes_max: usize,
    bytes_read: u64,
    checks_payloads: bool,
}

impl<W: AsyncWrite + Unpin> FrameWriter<W> {
    /// Starts with frame number zero.
    pub fn new(stream: W) -> Self {
        Self {
            stream,
            number: 0,
            held: Vec::new(),
            checks_payloads: true,
        }
    }

    /// Leaves payloads out of the checksums if the connection `is_tls`. The reader must do the same.
    pub(crate) fn leaving_payloads_to_tls(mut self, is_tls: bool) -> Self {
        self.checks_payloads = !is_tls;
        self
    }

    /// Sends and flushes one frame, and returns its size in bytes. If this is cancelled, the
    /// connection must not be used again.
    pub async fn write(&mut self, value: &impl Serialize, payload: &[Bytes]) -> io::Result<u64> {
        let mut head = std::mem::take(&mut self.held);
        let held_bytes = head.len();
        self.append_head(&mut head, value, payload)?;
        let payload_bytes: usize = payload.iter().map(Bytes::len).sum();
        let parts = [&head[..]]
            .into_iter()
            .chain(payload.iter().map(|part| &part[..]));
        let mut slices: Vec<_> = parts
            .filter(|part| !part.is_empty())
            .map(IoSlice::new)
            .collect();
        let mut left = &mut slices[..];
        while !left.is_empty() {
            match self.stream.write_vectored(left).await? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                written => IoSlice::advance_slices(&mut left, written),
            }
        }
        self.stream.flush().await?;
        Ok((head.len() - held_bytes + payload_bytes) as u64)
    }

    /// Like [`FrameWriter::write`], but copies the frame and leaves it for the next write, so that the
    /// two share a packet.
    pub(crate) fn hold(&mut self, value: &impl Serialize, payload: &[Bytes]) -> io::Result<u64> {
        let mut held = std::mem::take(&mut self.held);
        let held_bytes = held.len();
        self.append_head(&mut held, value, payload)?;
        payload.iter().for_each(|part| held.extend_from_slice(part));
        self.held = held;
        Ok((self.held.len() - held_bytes) as u64)
    }

    pub(crate) fn held_bytes(&self) -> u64 {
        self.held.len() as u64
    }

    /// Sends and flushes the frames that have been held.
    pub(crate) async fn write_held(&mut self) -> io::Result<()> {
        let frames = std::mem::take(&mut self.held);
        self.stream.write_all(&frames).await?;
        self.stream.flush().await
    }

    /// Appends the next frame's header and value to `buffer`.
    fn append_head(
        &mut self,
        buffer: &mut Vec<u8>,
        value: &impl Serialize,
        payload: &[Bytes],
    ) -> io::Result<()> {
        let start = buffer.len();
        buffer.resize(start + HEADER_BYTES, 0);
        *buffer = postcard::to_extend(value, std::mem::take(buffer)).map_err(io::Error::other)?;
        let payload_bytes: usize = payload.iter().map(Bytes::len).sum();
        let (header, value) = buffer[start..].split_at_mut(HEADER_BYTES);
        let (fields, mut check) = header.split_at_mut(HEADER_BYTES - 4);
        let mut cursor = &mut *fields;
        cursor.put_uint_le(value.len() as u64, 4);
        cursor.put_uint_le(payload_bytes as u64, 4);
        let checked = payload.iter().filter(|_| self.checks_payloads);
        let body = [&*value].into_iter().chain(checked.map(|part| &part[..]));
        cursor.put_uint_le(body_crc(body), 4);
        check.put_u32_le(header_crc(fields, self.number));
        self.number += 1;
        Ok(())
    }
}

impl<R: AsyncRead + Unpin> FrameReader<R> {
    /// Creates a reader that refuses a value or a payload of more than `bytes_max`. It never reads
    /// ahead, so the connection can be put to another use after any frame.
    pub fn new(stream: R, bytes_max: usize) -> Self {
        Self {
            stream,
            number: 0,
            bytes_max,
            bytes_read: 0,
            checks_payloads: true,
        }
    }

    /// See [`FrameWriter::leaving_payloads_to_tls`].
    pub(crate) fn leaving_payloads_to_tls(mut self, is_tls: bool) -> Self {
        self.checks_payloads = !is_tls;
        self
    }

    /// Returns the total size of the frames that have been read, including their headers.
    pub fn bytes_read(&self) -> u64 {
        self.bytes_read
    }

    /// Returns the next frame's value and payload. If this is cancelled, the connection must not be
    /// used again.
    pub async fn read<T: DeserializeOwned>(&mut self) -> io::Result<(T, Bytes)> {
        let mut header = [0; HEADER_BYTES];
        self.stream.read_exact(&mut header).await?;
        let (mut fields, mut check) = header.split_at(HEADER_BYTES - 4);
        if check.get_u32_le() != header_crc(fields, self.number) {
            return Err(ProtocolError::HeaderChecksum(self.number).into());
        }
        let value_bytes = fields.get_u32_le() as usize;
        let payload_bytes = fields.get_u32_le() as usize;
        if value_bytes.max(payload_bytes) > self.bytes_max {
            return Err(ProtocolError::FrameTooLarge {
                value_bytes,
                payload_bytes,
            }
            .into());
        }
        let value = self.read_part(value_bytes).await?;
        let payload = self.read_part(payload_bytes).await?;
        let checked = if self.checks_payloads {
            &payload[..]
        } else {
            &[]
        };
        if fields.get_uint_le(4) != body_crc([&value[..], checked]) {
            return Err(ProtocolError::BodyChecksum(self.number).into());
        }
        self.number += 1;
        self.bytes_read += (HEADER_BYTES + value_bytes + payload_bytes) as u64;
        Ok((
            postcard::from_bytes(&value).map_err(ProtocolError::Undecodable)?,
            payload,
        ))
    }

    async fn read_part(&mut self, length: usize) -> io::Result<Bytes> {
        let mut part = Buffer::new(length);
        self.stream.read_exact(&mut part).await?;
        Ok(part.freeze())
    }
}
