//! Bounds what the readers of a host's standbys hold together.
//!
//! A tenant can open many readers, and each keeps its own record of all that the guest overwrites. The
//! limits are judgements.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tidewater_ownership::DiskId;

use super::FrozenView;

/// The memory of all of a host's readers. One reader of a disk of 2 TiB needs 64 MiB for its bitmap at
/// most. The allocator may hold on to half as much again.
const MEMORY_BYTES_MAX: u64 = 192 << 20;
/// The readers of one disk may keep as much old data as this many copies of it, within these bounds.
const COPIES_MAX: u64 = 2;
const DISK_BYTES_MIN: u64 = 64 << 20;
/// The most old data that the readers of one disk may keep.
pub const READERS_BYTES_MAX: u64 = 4 << 30;

/// The readers that tenants have opened on one host. Beyond a limit, the largest are disconnected.
#[derive(Debug)]
pub struct ReaderBudget {
    memory_bytes_max: u64,
    readers: Mutex<BTreeMap<DiskId, Vec<Weak<FrozenView>>>>,
}

type Readers = Vec<Arc<FrozenView>>;

impl Default for ReaderBudget {
    fn default() -> Self {
        Self::with_memory(MEMORY_BYTES_MAX)
    }
}

impl ReaderBudget {
    /// Returns a budget whose readers may use `memory_bytes_max` in all.
    pub fn with_memory(memory_bytes_max: u64) -> Self {
        Self {
            memory_bytes_max,
            readers: Mutex::default(),
        }
    }

    /// Counts `reader`, which is one of `disk`, for as long as it is connected.
    pub fn admit(self: &Arc<Self>, disk: DiskId, reader: &Arc<FrozenView>) {
        // This forgets the readers that have gone.
        self.connected();
        (self.readers.lock().entry(disk).or_default()).push(Arc::downgrade(reader));
        reader.count_against(Arc::clone(self), disk);
    }

    /// Disconnects readers until the limits hold again, after one of `disk` has grown. It blocks.
    pub(super) fn enforce(&self, disk: DiskId) {
        let mut connected = self.connected();
        let own = connected.entry(disk).or_default();
        let size_bytes = own.iter().map(|reader| reader.size_bytes()).max();
        let copies_bytes = COPIES_MAX.saturating_mul(size_bytes.unwrap_or(0));
        let bytes_max = copies_bytes.clamp(DISK_BYTES_MIN, READERS_BYTES_MAX);
        while total(own, FrozenView::pinned_bytes) > bytes_max {
            take_largest(own, FrozenView::pinned_bytes)
                .disconnect("the readers of its disk keep too much old data together");
        }

        let memory = |readers: &Readers| total(readers, FrozenView::memory_bytes);
        while connected.values().map(memory).sum::<u64>() > self.memory_bytes_max {
            // The disk whose readers use most pays, so that many small readers cannot oust another's.
            let largest = connected.iter_mut().max_by_key(|(_, it)| memory(it));
            let (largest, readers) = largest.expect("memory is in use");
            if readers.is_empty() {
                return;
            }
            let reader = take_largest(readers, FrozenView::memory_bytes);
            let why = "the readers on its host use too much memory together";
            match *largest == disk {
                true => reader.disconnect(why),
                false => reader.disconnect_without_waiting(why),
            }
        }
    }

    fn connected(&self) -> BTreeMap<DiskId, Readers> {
        let mut readers = self.readers.lock();
        let upgrade = |(disk, readers): (&DiskId, &mut Vec<Weak<FrozenView>>)| {
            readers.retain(|reader| reader.strong_count() > 0);
            (
                *disk,
                Vec::from_iter(readers.iter().filter_map(Weak::upgrade)),
            )
        };
        let mut connected = BTreeMap::from_iter(readers.iter_mut().map(upgrade));
        readers.retain(|_, readers| !readers.is_empty());
        drop(readers);
        (connected.values_mut()).for_each(|it| it.retain(|reader| reader.failure().is_none()));
        connected
    }
}

fn total(readers: &Readers, bytes: fn(&FrozenView) -> u64) -> u64 {
    readers.iter().map(|reader| bytes(reader)).sum()
}

fn take_largest(readers: &mut Readers, bytes: fn(&FrozenView) -> u64) -> Arc<FrozenView> {
    let largest = (0..readers.len()).max_by_key(|index| bytes(&readers[*index]));
    readers.swap_remove(largest.expect("some reader holds something"))
}
