//! A file of checksummed records, written in order.
//!
//! ```text
//! salt: u64 | durable: u64 | length: u32 | body crc: u32 | header crc: u32 | body
//! ```
//!
//! A body is a serialised value, then any raw payload. The salt is different each time a file is
//! started over, so old records, and guest data that imitates one, never pass for new. `durable`
//! is how much of the file had been synced when the record was written. It tells a tail that a
//! power cut tore, which is normal, from damage to what was safely stored, which is an error.

use std::io;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use crc_fast::crc32_iscsi as crc;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewater_device::Buffer;

use super::bad_sectors::{padding_after, write_over};
use super::{File, Reserve, is_out_of_space, read_around};
use crate::error::{Corruption, VolumeError};
use crate::units::{BLOCK_BYTES, in_memory, pieces};

const HEADER_BYTES: usize = 28;
/// Bounds what a reader allocates for one record. `journal/volume-bounds.md` shows that every kind
/// of record stays below it.
const BODY_BYTES_MAX: usize = 64 << 20;
/// A file grows out of the reserve in steps of this size. On ext4 each step waits for the file
/// system's journal, so it should hold many small writes. But with steps of a megabyte, a process
/// that was filling a tmpfs took the freed space faster than it could be used.
const RESERVE_STEP_BYTES: u64 = 128 << 10;

/// Appends records to a file.
#[derive(Debug)]
pub struct Writer {
    file: Arc<dyn File>,
    salt: u64,
    end: u64,
    durable: u64,
    /// How far the file has been filled with zeroes.
    prepared: u64,
    /// Where the file may take space from when the file system is full.
    reserve: Option<Arc<Reserve>>,
    twin: Option<Arc<dyn File>>,
}

/// Reads a file's records in order, up to the first one that is not valid.
#[derive(Debug)]
pub struct Reader {
    file: Arc<dyn File>,
    salt: u64,
    offset: u64,
}

struct Header {
    durable: u64,
    length: usize,
    body_crc: u32,
}

/// Includes the offset in the checksum, so that a record is valid only where it was written.
fn header_crc(fields: &[u8], offset: u64) -> u32 {
    crc(fields) ^ crc(&offset.to_le_bytes())
}

/// The value and the payload are checksummed apart, so that neither has to be copied.
fn body_crc(value: &[u8], payload: &[u8]) -> u32 {
    crc(value) ^ crc(payload).rotate_left(1)
}

impl Writer {
    /// Starts `file` over. `salt` must differ from that of any records which the file still holds.
    pub fn new(file: Arc<dyn File>, salt: u64) -> Self {
        Self {
            file,
            salt,
            end: 0,
            durable: 0,
            prepared: 0,
            reserve: None,
            twin: None,
        }
    }

    /// Lets the file grow out of `reserve` when the file system is full, or with `None` forbids it.
    pub fn set_reserve(&mut self, reserve: Option<Arc<Reserve>>) {
        self.reserve = reserve;
    }

    /// Has each further record written to the same place in `twin` too, until that fails. It is never synced.
    pub fn set_twin(&mut self, twin: Option<Arc<dyn File>>) {
        self.twin = twin;
    }

    /// Returns the file of [`Writer::set_twin`], unless a write to it has failed.
    pub fn twin(&self) -> Option<&Arc<dyn File>> {
        self.twin.as_ref()
    }

    /// Returns the offset at which the next record will start.
    pub fn length(&self) -> u64 {
        self.end
    }

    /// Appends a record without syncing it. After an error, the next record takes this one's place.
    pub fn append(&mut self, value: &impl Serialize, payload: &[u8]) -> io::Result<()> {
        self.append_encoded(
            &postcard::to_stdvec(value).map_err(VolumeError::Encoding)?,
            payload,
        )
    }

    fn append_encoded(&mut self, value: &[u8], payload: &[u8]) -> io::Result<()> {
        let end = self.end_after(value, payload)?;
        let header = self.header(self.end, self.durable, value, payload);
        self.write_at(&[&header, value, payload], self.end)?;
        self.end_record(&[&header, value, payload], end);
        Ok(())
    }

    /// Follows the write of a record that consists of `parts`.
    fn end_record(&mut self, parts: &[&[u8]], end: u64) {
        let start = std::mem::replace(&mut self.end, end);
        (self.twin).take_if(|twin| twin.write_at(parts, start).is_err());
    }

    /// Returns where the next record would end.
    fn end_after(&self, value: &[u8], payload: &[u8]) -> io::Result<u64> {
        let length = value.len() + payload.len();
        if length > BODY_BYTES_MAX {
            return Err(VolumeError::RecordTooLarge { bytes: length }.into());
        }
        Ok(self.end + (HEADER_BYTES + length) as u64)
    }

    fn header(
        &self,
        offset: u64,
        durable: u64,
        value: &[u8],
        payload: &[u8],
    ) -> [u8; HEADER_BYTES] {
        let length = value.len() + payload.len();
        let mut header = [0; HEADER_BYTES];
        let (fields, mut check) = header.split_at_mut(HEADER_BYTES - 4);
        let mut cursor = &mut *fields;
        cursor.put_u64_le(self.salt);
        cursor.put_u64_le(durable);
        cursor.put_uint_le(length as u64, 4);
        cursor.put_u32_le(body_crc(value, payload));
        check.put_u32_le(header_crc(fields, offset));
        header
    }

    /// Makes all records durable. After an error nothing unsynced can be relied on, and the file
    /// must be started over.
    pub fn sync(&mut self) -> io::Result<()> {
        self.sync_records()?;
        // The empty record says that the last real record is durable, so that damage to that one is
        // detected too.
        self.append_encoded(&[], &[])
    }

    /// Like [`Writer::sync`], and repeats the empty record at the start of the next block, so that no damaged
    /// sector can erase the last real record together with its proof. Later records overwrite that one.
    pub fn sync_and_prove_twice(&mut self) -> io::Result<()> {
        self.sync_records()?;
        let end = self.end_after(&[], &[])?;
        let [near, far] = [self.end, end.next_multiple_of(BLOCK_BYTES)]
            .map(|offset| self.header(offset, self.durable, &[], &[]));
        self.write_at(&[&near, padding_after(end), &far], self.end)?;
        self.end_record(&[&near], end);
        Ok(())
    }

    /// Makes all records durable, the empty one of the last sync too, and adds no other.
    pub fn sync_records(&mut self) -> io::Result<()> {
        self.file.sync()?;
        self.durable = self.end;
        Ok(())
    }

    /// Returns the file, and how much of it is durable.
    pub fn durable_part(&self) -> (Arc<dyn File>, u64) {
        (Arc::clone(&self.file), self.durable)
    }

    /// Keeps zeroes written ahead of the records. Syncing a write into those changes no metadata,
    /// so it doesn't wait for the file system's journal.
    pub fn prepare(&mut self, step_bytes_min: u64) -> io::Result<()> {
        let step = self.end.clamp(step_bytes_min, 1 << 20);
        if self.prepared < self.end + step / 4 {
            let from = self.prepared.max(self.end);
            match self.write_at(&[&vec![0; in_memory(step)]], from) {
                // The records themselves may still fit.
                Err(error) if is_out_of_space(&error) => return Ok(()),
                result => result?,
            }
            self.prepared = from + step;
            if let Some(reserve) = &self.reserve {
                reserve.allocate_ahead(&*self.file, self.prepared);
            }
        }
        Ok(())
    }

    fn write_at(&self, parts: &[&[u8]], offset: u64) -> io::Result<()> {
        match (write_over(&*self.file, parts, offset), &self.reserve) {
            (Err(error), Some(reserve)) if is_out_of_space(&error) && reserve.held_bytes() > 0 => {
                let length: u64 = parts.iter().map(|part| part.len() as u64).sum();
                let start = offset - offset % RESERVE_STEP_BYTES;
                let end = (offset + length).next_multiple_of(RESERVE_STEP_BYTES);
                for piece in pieces(start..end, RESERVE_STEP_BYTES) {
                    match reserve.spend(RESERVE_STEP_BYTES, || self.file.allocate(piece.clone())) {
                        Err(error) if error.kind() == io::ErrorKind::Unsupported => break,
                        result => result?,
                    }
                }
                // Btrfs may still want room, for data that it has kept in the file's inode so far.
                reserve.spend(length, || self.file.write_at(parts, offset))
            }
            (result, _) => result,
        }
    }
}

impl Reader {
    /// Reads the records in `file` that have this `salt`, from the start.
    pub fn new(file: Arc<dyn File>, salt: u64) -> Self {
        Self {
            file,
            salt,
            offset: 0,
        }
    }

    /// Goes on from `offset`, which must be where a record starts or where the records end.
    pub fn skip_to(self, offset: u64) -> Self {
        Self { offset, ..self }
    }

    /// Returns the offset of the next record.
    pub fn offset(&self) -> u64 {
        self.offset
    }

    /// The next record's value and payload, or `None` where the valid ones end. A bad sector is never taken
    /// for that end, and is reported as damage.
    pub fn read<T: DeserializeOwned>(&mut self) -> io::Result<Option<(T, Bytes)>> {
        loop {
            let mut header = [0; HEADER_BYTES];
            self.read_at(&mut header, self.offset)?;
            let Some(header) = self.parse(&header, self.offset) else {
                return Ok(None);
            };
            if header.length == 0 {
                self.offset += HEADER_BYTES as u64;
                continue;
            }
            let mut body = Buffer::new(header.length);
            self.read_at(&mut body, self.offset + HEADER_BYTES as u64)?;
            let Ok((value, payload)) = postcard::take_from_bytes(&body) else {
                return Ok(None);
            };
            let payload_at = body.len() - payload.len();
            if body_crc(&body[..payload_at], payload) != header.body_crc {
                return Ok(None);
            }
            self.offset += (HEADER_BYTES + header.length) as u64;
            return Ok(Some((value, body.freeze().slice(payload_at..))));
        }
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let unreadable = read_around(&self.file, buffer, offset)?;
        unreadable.first().map_or(Ok(()), |block| {
            let offset = block * BLOCK_BYTES;
            Err(Corruption::BadSector { offset }.into())
        })
    }

    /// Returns a writer that appends after the last valid record. Call this once [`Reader::read`]
    /// has returned `None`. It fails if a later record shows that more of the file had been
    /// durable.
    pub fn finish(self) -> io::Result<Writer> {
        self.check_torn_tail()?;
        Ok(self.into_writer())
    }

    /// Like [`Reader::finish`], but first erases the records that a power cut has left past a torn one.
    /// They would otherwise become valid again, if a new record happened to end where one starts.
    pub fn finish_and_erase(self, reserve: Arc<Reserve>) -> io::Result<Writer> {
        let headers = self.check_torn_tail()?;
        let mut writer = self.into_writer();
        writer.set_reserve(Some(reserve));
        for offset in &headers {
            writer.write_at(&[&[0; HEADER_BYTES]], *offset)?;
        }
        if !headers.is_empty() {
            writer.file.sync()?;
        }
        Ok(writer)
    }

    fn into_writer(self) -> Writer {
        Writer {
            end: self.offset,
            ..Writer::new(self.file, self.salt)
        }
    }

    /// Returns the offsets of the headers that follow the last valid record, unless one of them shows
    /// that the file is damaged.
    fn check_torn_tail(&self) -> io::Result<Vec<u64>> {
        let mut offsets = Vec::new();
        let salt = self.salt.to_le_bytes();
        let mut window = vec![0; 64 << 10];
        let stride = window.len() - HEADER_BYTES + 1;
        for start in (self.offset..self.file.length()?).step_by(stride) {
            read_around(&self.file, &mut window, start)?;
            let later = memchr::memchr_iter(salt[0], &window[..stride])
                .map(|at| (&window[at..at + HEADER_BYTES], start + at as u64));
            let headers = later
                .filter(|(bytes, _)| bytes.starts_with(&salt))
                .filter_map(|(bytes, offset)| Some((self.parse(bytes, offset)?, offset)));
            for (header, offset) in headers {
                if header.durable > self.offset {
                    let offset = self.offset;
                    return Err(Corruption::DamagedLog { offset }.into());
                }
                offsets.push(offset);
            }
        }
        Ok(offsets)
    }

    fn parse(&self, header: &[u8], offset: u64) -> Option<Header> {
        let (mut fields, mut check) = header.split_at(HEADER_BYTES - 4);
        let intact = check.get_u32_le() == header_crc(fields, offset);
        let ours = fields.get_u64_le() == self.salt;
        let durable = fields.get_u64_le();
        let length = fields.get_u32_le() as usize;
        let header = Header {
            durable,
            length,
            body_crc: fields.get_u32_le(),
        };
        (intact && ours && length <= BODY_BYTES_MAX).then_some(header)
    }
}
