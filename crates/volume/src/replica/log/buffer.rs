//! The log buffer, where a sync standby's newest frames wait for their file.
//!
//! Like an owner's write buffer it lies in shared memory, so it survives a crash of the agent. That is all that an
//! unflushed write is promised, so such a write does not wait for the standby's drive, and a flush takes one durable write.
//!
//! Invariant: a frame stays listed until the file has it and all earlier ones. Suppose that a guest writes 1 MiB three times. Each is copied
//! here and acknowledged, and another thread *writes behind*. The next sync waits for that thread, writes what is left, and
//! empties the buffer. After a kill all three are written again, to the same places.
//!
//! ```text
//! first page: length of the frames: u32 | the complement of that: u32 | their offset in the file: u64
//! then:       the frames, as the file will have them
//! ```

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use tidewater_device::Buffer;

use crate::log::frame::Head;
use crate::storage::{Directory, Limits, Mapping, Piece, checked_word};
use crate::units::{BLOCK_BYTES, ByteRange, in_memory};

const OFFSET_PLACE: u64 = 8;
/// The buffer gets this many pages at a time, which is all that a guest's commits need.
const STEP_BYTES: u64 = 64 << 10;
/// Recovery treats more as damage. It is far above [`Limits::unsynced_bytes`].
const BYTES_MAX: u32 = 64 << 20;
/// The buffers of a process grow beyond what commits need until they take this much. The constants are judgements.
const ALL_BYTES_MAX: u64 = 128 << 20;
/// A buffer gives such room back after this many calls of [`LogBuffer::shrink_if_unused`], which take about 2 s.
const UNUSED_LOOKS_MAX: u32 = 10;

/// The memory of all the buffers in this process.
static ALL_BYTES: AtomicU64 = AtomicU64::new(0);

/// The place of consecutive frames in their file, and their parts.
pub(super) type Frames = (ByteRange, Vec<Bytes>);

/// The buffer of a log that takes records. It is empty whenever the log has just been synced.
#[derive(Debug)]
pub(super) struct LogBuffer {
    /// It is `None` if the host has no shared memory to spare.
    mapping: Option<Box<dyn Mapping>>,
    limits: Limits,
    allocated_bytes: u64,
    unused_looks: u32,
    /// Where the frames that it holds belong in the file.
    place: ByteRange,
    unwritten: Arc<Unwritten>,
}

/// Those of a buffer's frames that the file may lack, which are its newest.
///
/// A buffer that has been drained begins a new one. So whoever still has this never gets the frames of a later segment.
#[derive(Debug, Default)]
pub(super) struct Unwritten {
    /// Held while any of them are being written. It is taken first.
    writing: Mutex<()>,
    /// This lock is never held over I/O.
    frames: Mutex<Frames>,
}

impl Unwritten {
    fn bytes(&self) -> u64 {
        let (place, _) = &*self.frames.lock();
        place.end - place.start
    }

    /// Has `write` put the frames into the file, if there are any, and then forgets them. More may be added meanwhile.
    pub(super) fn write_with(
        &self,
        write: impl FnOnce(Option<Frames>) -> io::Result<()>,
    ) -> io::Result<()> {
        let _writing = self.writing.lock();
        let (place, parts) = self.frames.lock().clone();
        let (end, count) = (place.end, parts.len());
        if place.is_empty() {
            return write(None);
        }
        write(Some((place, parts)))?;
        let (place, parts) = &mut *self.frames.lock();
        place.start = end;
        parts.drain(..count);
        Ok(())
    }

    /// Whether there are so many that they should be written before anybody waits for them.
    pub(super) fn is_due(&self, limits: Limits) -> bool {
        self.bytes() > limits.commit_bytes / 4
    }
}

/// The frames that an earlier writer has left in a buffer.
pub(super) struct Remains {
    pub offset: u64,
    pub frames: Bytes,
}

impl LogBuffer {
    /// Makes an empty buffer, in place of any that the copy has.
    pub(super) fn create(directory: &dyn Directory) -> Self {
        let limits = directory.limits();
        let capacity_bytes = Self::capacity_bytes(limits);
        let empty = checked_word(0).to_le_bytes();
        let mapping = (directory.memory())
            .create(Piece::Frames, BLOCK_BYTES + capacity_bytes, &empty)
            .inspect_err(|error| tracing::debug!(%error, "a standby's log has no buffer"));
        Self {
            mapping: mapping.ok(),
            limits,
            allocated_bytes: 0,
            unused_looks: 0,
            place: 0..0,
            unwritten: Arc::default(),
        }
    }

    /// There is room for all that a log takes between two syncs.
    fn capacity_bytes(limits: Limits) -> u64 {
        let bytes = limits.unsynced_bytes + 2 * limits.commit_bytes;
        bytes.min(BYTES_MAX.into()).next_multiple_of(STEP_BYTES)
    }

    fn bytes_for_commits(&self) -> u64 {
        self.limits.commit_bytes.next_multiple_of(STEP_BYTES)
    }

    /// Returns the frames that the file may lack, if they should be written now.
    pub(super) fn due(&self) -> Option<Arc<Unwritten>> {
        (self.unwritten.is_due(self.limits)).then(|| Arc::clone(&self.unwritten))
    }

    /// Whether the buffer may hold `bytes` in all, of which `new_bytes` are a new frame's.
    fn has_room(&self, bytes: u64, new_bytes: u64) -> bool {
        let is_affordable =
            bytes <= self.allocated_bytes || ALL_BYTES.load(Relaxed) < ALL_BYTES_MAX;
        // A flush waits for all that is unwritten, so a drive that falls behind must slow the guest.
        let is_near = self.unwritten.bytes() + new_bytes <= self.limits.fold_bytes;
        bytes <= Self::capacity_bytes(self.limits)
            && (bytes <= self.bytes_for_commits() || (is_affordable && is_near))
    }

    /// Takes the `parts` of the log's next frame, which belongs at `frame`. Returns `false` if there is no room for it.
    pub(super) fn hold(&mut self, frame: &ByteRange, parts: &[Bytes]) -> bool {
        let start = match self.place.is_empty() {
            true => frame.start,
            false => self.place.start,
        };
        let bytes = frame.end - start;
        let has_room = self.has_room(bytes, frame.end - frame.start);
        let Some(mapping) = self.mapping.as_ref().filter(|_| has_room) else {
            return false;
        };
        if bytes > self.bytes_for_commits() {
            self.unused_looks = 0;
        }
        if self.allocated_bytes < bytes {
            let wanted_bytes = bytes.next_multiple_of(STEP_BYTES);
            let pages = BLOCK_BYTES + self.allocated_bytes..BLOCK_BYTES + wanted_bytes;
            if mapping.allocate(pages).is_err() {
                return false;
            }
            ALL_BYTES.fetch_add(wanted_bytes - self.allocated_bytes, Relaxed);
            self.allocated_bytes = wanted_bytes;
        }
        if self.place.is_empty() {
            mapping.publish(start, OFFSET_PLACE);
            self.unwritten = Arc::default();
            self.unwritten.frames.lock().0 = start..start;
        } else {
            assert_eq!(self.place.end, frame.start, "no frame is skipped");
        }
        let mut at = BLOCK_BYTES + frame.start - start;
        for part in parts {
            mapping.write(part, at);
            at += part.len() as u64;
        }
        mapping.publish(checked_word(bytes), 0);
        self.place = start..frame.end;
        let (place, unwritten) = &mut *self.unwritten.frames.lock();
        place.end = frame.end;
        unwritten.extend_from_slice(parts);
        true
    }

    /// Has `write` put those frames into the file that it still lacks, if any, and then forgets them all.
    pub(super) fn drain(
        &mut self,
        write: impl FnOnce(Option<Frames>) -> io::Result<()>,
    ) -> io::Result<()> {
        self.unwritten.write_with(write)?;
        if let Some(mapping) = self.mapping.as_ref().filter(|_| !self.place.is_empty()) {
            mapping.publish(checked_word(0), 0);
        }
        self.place = 0..0;
        Ok(())
    }

    /// Gives back the room that only bulk needs, once there has been none for a while. Call this regularly.
    pub(super) fn shrink_if_unused(&mut self) {
        self.unused_looks = self.unused_looks.saturating_add(1);
        let kept_bytes = self.bytes_for_commits();
        if let Some(mapping) = self.mapping.as_ref().filter(|_| self.place.is_empty())
            && self.unused_looks > UNUSED_LOOKS_MAX
            && self.allocated_bytes > kept_bytes
        {
            mapping.free(BLOCK_BYTES + kept_bytes..BLOCK_BYTES + self.allocated_bytes);
            ALL_BYTES.fetch_sub(self.allocated_bytes - kept_bytes, Relaxed);
            self.allocated_bytes = kept_bytes;
        }
    }
}

impl Drop for LogBuffer {
    /// The next log may put other frames in these places, so none of these may be written later.
    fn drop(&mut self) {
        let _writing = self.unwritten.writing.lock();
        *self.unwritten.frames.lock() = Frames::default();
        ALL_BYTES.fetch_sub(self.allocated_bytes, Relaxed);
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
