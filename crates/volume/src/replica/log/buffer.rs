//! The log buffer, where a sync standby's newest frames wait for their file.
//!
//! Like an owner's write buffer it lies in shared memory, so it survives a crash of the agent. That is all that an
//! unflushed write is promised, so such a write does not wait for the standby's drive, and a flush takes one durable write.
//!
//! ```text
//! first page: length of the frames: u32 | the complement of that: u32 | their offset in the file: u64
//! then:       the frames, as the file will have them
//! ```

use std::io;

use bytes::{Buf, Bytes};
use tidewater_device::Buffer;

use crate::log::frame::Head;
use crate::storage::{Directory, Mapping, Piece, checked_word};
use crate::units::{BLOCK_BYTES, ByteRange, in_memory};

const OFFSET_PLACE: u64 = 8;
/// The buffer gets this many pages at a time, which is all that a guest's commits need.
const STEP_BYTES: u64 = 64 << 10;
/// Recovery treats more as damage. It is far above [`crate::storage::Limits::commit_bytes`].
const BYTES_MAX: u32 = 64 << 20;

/// The place of consecutive frames in their file, and their parts.
pub(super) type Frames = (ByteRange, Vec<Bytes>);

/// The buffer of a log that takes records. It is empty whenever the log has just been synced.
#[derive(Debug)]
pub(super) struct LogBuffer {
    /// It is `None` if the host has no shared memory to spare.
    mapping: Option<Box<dyn Mapping>>,
    capacity_bytes: u64,
    allocated_bytes: u64,
    /// The parts of the frames that it holds, and where those belong in the file.
    parts: Vec<Bytes>,
    place: ByteRange,
}

/// The frames that an earlier writer has left in a buffer.
pub(super) struct Remains {
    pub offset: u64,
    pub frames: Bytes,
}

impl LogBuffer {
    /// Makes an empty buffer, in place of any that the copy has.
    pub(super) fn create(directory: &dyn Directory) -> Self {
        let capacity_bytes = directory.limits().commit_bytes.next_multiple_of(STEP_BYTES);
        let empty = checked_word(0).to_le_bytes();
        let mapping = (directory.memory())
            .create(Piece::Frames, BLOCK_BYTES + capacity_bytes, &empty)
            .inspect_err(|error| tracing::debug!(%error, "a standby's log has no buffer"));
        Self {
            mapping: mapping.ok(),
            capacity_bytes,
            allocated_bytes: 0,
            parts: Vec::new(),
            place: 0..0,
        }
    }

    /// Returns where the first of its frames belongs, if it has any.
    pub(super) fn start(&self) -> Option<u64> {
        (!self.place.is_empty()).then_some(self.place.start)
    }

    /// Takes the `parts` of the log's next frame, which belongs at `frame`. Returns `false` if there is no room for it.
    pub(super) fn hold(&mut self, frame: &ByteRange, parts: &[Bytes]) -> bool {
        let start = self.start().unwrap_or(frame.start);
        let bytes = frame.end - start;
        let Some(mapping) = self.mapping.as_ref().filter(|_| bytes <= self.capacity_bytes) else {
            return false;
        };
        if self.allocated_bytes < bytes {
            let wanted_bytes = bytes.next_multiple_of(STEP_BYTES);
            let pages = BLOCK_BYTES + self.allocated_bytes..BLOCK_BYTES + wanted_bytes;
            if mapping.allocate(pages).is_err() {
                return false;
            }
            self.allocated_bytes = wanted_bytes;
        }
        if self.place.is_empty() {
            mapping.publish(start, OFFSET_PLACE);
        } else {
            assert_eq!(self.place.end, frame.start, "no frame is skipped");
        }
        let mut at = BLOCK_BYTES + frame.start - start;
        for part in parts {
            mapping.write(part, at);
            at += part.len() as u64;
        }
        mapping.publish(checked_word(bytes), 0);
        self.parts.extend_from_slice(parts);
        self.place = start..frame.end;
        true
    }

    /// Has `write` put the frames into the file, if there are any, and then forgets them.
    pub(super) fn drain(
        &mut self,
        write: impl FnOnce(Option<Frames>) -> io::Result<()>,
    ) -> io::Result<()> {
        let Some(mapping) = self.mapping.as_ref().filter(|_| !self.place.is_empty()) else {
            return write(None);
        };
        write(Some((self.place.clone(), self.parts.clone())))?;
        mapping.publish(checked_word(0), 0);
        self.parts.clear();
        self.place = 0..0;
        Ok(())
    }
}

impl Remains {
    /// Reads the buffer of the copy in `directory`. Returns `None` if that is gone, or its length is damaged.
    pub(super) fn read(directory: &dyn Directory) -> io::Result<Option<Self>> {
        let Some(mapping) = directory.memory().open(Piece::Frames)? else {
            return Ok(None);
        };
        let mut words = [0; 16];
        mapping.read(&mut words, 0)?;
        let (bytes, mut fields) = ((&words[..]).get_u32_le(), &words[..]);
        let is_sound = fields.get_u64_le() == checked_word(bytes.into()) || mapping.is_blank()?;
        if !is_sound || bytes > BYTES_MAX {
            return Ok(None);
        }
        let mut frames = Buffer::new(bytes as usize);
        mapping.read(&mut frames, BLOCK_BYTES)?;
        Ok(Some(Self {
            offset: fields.get_u64_le(),
            frames: frames.freeze(),
        }))
    }

    /// Whether all of the frames are whole, and belong to the segment that has this `salt`.
    pub(super) fn belong_to(&self, salt: u64) -> bool {
        let (mut offset, mut rest) = (self.offset, self.frames.clone());
        while !rest.is_empty() {
            let is_whole = |head: &Head| {
                head.link.offset == offset
                    && head.end - offset <= rest.len() as u64
                    && head.record(&rest).is_some()
            };
            let Some(head) = Head::parse(&rest, offset, salt).filter(is_whole) else {
                return false;
            };
            rest.advance(in_memory(head.end - offset));
            offset = head.end;
        }
        true
    }
}
