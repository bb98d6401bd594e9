//! A socket without TLS, whose bytes can be put into records with checksums.
//!
//! TCP's own checksum is weak, and a proxy or a network card computes it anew over whatever it has damaged.
//!
//! ```text
//! length: u32 | body crc: u32 | header crc: u32 | body
//! ```
//!
//! The header's checksum also covers the record's number, which is not sent. No byte of a record is passed on
//! before all of it has been checked.

use std::io::{self, IoSlice};
use std::ops::Range;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use crc_fast::crc32_iscsi;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::socket::Socket;

const HEADER_BYTES: usize = 12;
/// A record stays in the processor's second-level cache. The value is a judgement.
const BODY_BYTES_MAX: usize = 128 << 10;
/// A request for one block arrives in one read, and a quiet connection keeps no larger buffer.
const BUFFER_BYTES_MIN: usize = 8 << 10;

/// Like TLS, it buffers what is written once it has records, so a writer must flush.
#[derive(Debug)]
pub(crate) struct Plain {
    pub socket: Socket,
    records: Option<Box<(Incoming, Outgoing)>>,
}

#[derive(Debug, Default)]
struct Incoming {
    buffer: Vec<u8>,
    /// The part of `buffer` that has been checked, and not yet passed on.
    checked: Range<usize>,
    /// The part that follows it. It begins with a header.
    unchecked: Range<usize>,
    number: u64,
}

#[derive(Debug, Default)]
struct Outgoing {
    record: Vec<u8>,
    sent_bytes: usize,
    number: u64,
}

impl Plain {
    pub(crate) fn new(socket: Socket) -> Self {
        let records = None;
        Self { socket, records }
    }

    pub(crate) fn add_checksums(&mut self) {
        self.records.get_or_insert_default();
    }
}

fn header(length: u32, body_crc: u32, number: u64) -> [[u8; 4]; 3] {
    let fields = [length, body_crc].map(u32::to_le_bytes);
    let crc = crc32_iscsi(fields.as_flattened()) ^ crc32_iscsi(&number.to_le_bytes());
    [fields[0], fields[1], crc.to_le_bytes()]
}

impl Incoming {
    /// Checks the next record if all of it has arrived. Otherwise returns how many bytes it is known to have.
    fn check_record(&mut self) -> io::Result<Option<usize>> {
        let damaged = || io::Error::new(io::ErrorKind::InvalidData, "data was damaged on its way");
        let bytes = &self.buffer[self.unchecked.clone()];
        let Some(fields) = bytes.as_chunks().0.first_chunk() else {
            return Ok(Some(HEADER_BYTES));
        };
        let [length, body_crc, _] = fields.map(u32::from_le_bytes);
        if *fields != header(length, body_crc, self.number) || length as usize > BODY_BYTES_MAX {
            return Err(damaged());
        }
        let end = HEADER_BYTES + length as usize;
        match bytes.get(HEADER_BYTES..end) {
            None => return Ok(Some(end)),
            Some(body) if crc32_iscsi(body) != body_crc => return Err(damaged()),
            Some(_) => {}
        }
        self.checked = self.unchecked.start + HEADER_BYTES..self.unchecked.start + end;
        self.unchecked.start += end;
        self.number += 1;
        Ok(None)
    }

    fn poll_read(
        &mut self,
        socket: &mut Socket,
        context: &mut Context<'_>,
        wanted: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        while self.checked.is_empty() {
            let Some(record_bytes) = self.check_record()? else {
                continue;
            };
            if self.unchecked.start > 0 {
                self.buffer.copy_within(self.unchecked.clone(), 0);
                self.unchecked = 0..self.unchecked.len();
            }
            let room = (record_bytes + HEADER_BYTES).max(BUFFER_BYTES_MIN);
            self.buffer.resize(room.max(self.buffer.len()), 0);
            let mut free = ReadBuf::new(&mut self.buffer[self.unchecked.end..room]);
            if Pin::new(&mut *socket)
                .poll_read(context, &mut free)?
                .is_pending()
            {
                self.buffer.truncate(room);
                self.buffer.shrink_to_fit();
                return Poll::Pending;
            }
            match free.filled().len() {
                0 if self.unchecked.is_empty() => return Poll::Ready(Ok(())),
                0 => return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into())),
                length => self.unchecked.end += length,
            }
        }
        let length = self.checked.len().min(wanted.remaining());
        wanted.put_slice(&self.buffer[self.checked.start..][..length]);
        self.checked.start += length;
        Poll::Ready(Ok(()))
    }
}

impl Outgoing {
    /// Makes a record of the beginning of `slices`, and returns the length of its body.
    fn seal(&mut self, slices: &[IoSlice<'_>]) -> usize {
        let length = slices
            .iter()
            .map(|it| it.len())
            .sum::<usize>()
            .min(BODY_BYTES_MAX);
        self.record = Vec::with_capacity(HEADER_BYTES + length);
        self.record.resize(HEADER_BYTES, 0);
        for slice in slices {
            let room = HEADER_BYTES + length - self.record.len();
            self.record
                .extend_from_slice(&slice[..slice.len().min(room)]);
        }
        let (head, body) = self.record.split_at_mut(HEADER_BYTES);
        let length_field = length.try_into().expect("a body is short");
        head.copy_from_slice(header(length_field, crc32_iscsi(body), self.number).as_flattened());
        self.number += 1;
        length
    }

    fn poll_send(
        &mut self,
        socket: &mut Socket,
        context: &mut Context<'_>,
    ) -> Poll<io::Result<()>> {
        while self.sent_bytes < self.record.len() {
            let unsent = &self.record[self.sent_bytes..];
            match ready!(Pin::new(&mut *socket).poll_write(context, unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                length => self.sent_bytes += length,
            }
        }
        (self.record, self.sent_bytes) = (Vec::new(), 0);
        Poll::Ready(Ok(()))
    }
}

impl AsyncRead for Plain {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        wanted: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { socket, records } = self.get_mut();
        match records {
            Some(records) => records.0.poll_read(socket, context, wanted),
            None => Pin::new(socket).poll_read(context, wanted),
        }
    }
}

impl AsyncWrite for Plain {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let Self { socket, records } = self.get_mut();
        let Some((_, outgoing)) = records.as_deref_mut() else {
            return Pin::new(socket).poll_write_vectored(context, slices);
        };
        ready!(outgoing.poll_send(socket, context))?;
        Poll::Ready(Ok(outgoing.seal(slices)))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Self { socket, records } = self.get_mut();
        if let Some(records) = records {
            ready!(records.1.poll_send(socket, context))?;
        }
        Pin::new(socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.as_mut().poll_flush(context))?;
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::UnixStream;

    use super::*;

    /// Sends `pieces` from one end to the other. Returns what was read, and whether the stream ended well.
    async fn carry(pieces: &[&[u8]], have_checksums: [bool; 2]) -> (Vec<u8>, bool) {
        let ends = <[_; 2]>::from(UnixStream::pair().unwrap());
        let [mut writer, mut reader] = ends.map(|end| Plain::new(Socket::Unix(end)));
        have_checksums[0].then(|| writer.add_checksums());
        have_checksums[1].then(|| reader.add_checksums());
        let write = async {
            for piece in pieces {
                writer.write_all(piece).await.unwrap();
            }
            writer.shutdown().await.unwrap();
        };
        let mut received = Vec::new();
        let ((), read) = tokio::join!(write, reader.read_to_end(&mut received));
        (received, read.is_ok())
    }

    #[tokio::test]
    async fn pieces_of_any_size_arrive_whole() {
        let bytes = Vec::from_iter((0..=250).cycle().take(3 << 20));
        let pieces =
            [1, 4096, BODY_BYTES_MAX, 7, BODY_BYTES_MAX + 1, 3 << 20].map(|it| &bytes[..it]);
        assert_eq!(carry(&pieces, [true; 2]).await, (pieces.concat(), true));
    }

    #[tokio::test]
    async fn nothing_of_a_damaged_shortened_or_misplaced_record_is_passed_on() {
        let (wire, _) = carry(&[b"first", b"second"], [true, false]).await;
        let (first, second) = wire.split_at(HEADER_BYTES + 5);
        let flipped = (0..second.len() * 8).map(|bit| {
            let mut record = second.to_vec();
            record[bit / 8] ^= 1 << (bit % 8);
            record
        });
        let shortened = (1..second.len()).map(|length| second[..length].to_vec());
        for wrong in flipped.chain(shortened).chain([first.to_vec()]) {
            let received = carry(&[first, &wrong], [false, true]).await;
            assert_eq!(received, (b"first".to_vec(), false), "{wrong:?}");
        }
    }
}
