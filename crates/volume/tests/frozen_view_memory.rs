//! The memory of a frozen view. This test has a process to itself, because it counts every allocation.

mod common;

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use tidewater_volume::storage::LocalDirectory;
use tidewater_volume::{Volume, WriteOp};

/// The size of all live allocations that are smaller than a block, which leaves the buffers of data out.
static SMALL_BYTES: AtomicUsize = AtomicUsize::new(0);

struct Counting;

// SAFETY: every call is passed on to the system's allocator as it is.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        SMALL_BYTES.fetch_add(counted(layout), Ordering::Relaxed);
        // SAFETY: the caller's promises hold for this call too.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        SMALL_BYTES.fetch_sub(counted(layout), Ordering::Relaxed);
        // SAFETY: the caller's promises hold for this call too.
        unsafe { System.dealloc(pointer, layout) }
    }
}

fn counted(layout: Layout) -> usize {
    if layout.size() < 4096 {
        layout.size()
    } else {
        0
    }
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

#[test]
fn a_frozen_view_stops_growing_in_memory_and_stays_one_instant() {
    const BLOCKS: u64 = 1 << 16;
    const SIZE_BYTES: u64 = (BLOCKS + 1) * 4096;
    let folder = tempfile::tempdir_in("/dev/shm").unwrap();
    let directory = Arc::new(LocalDirectory(folder.path().into()));
    let volume = Arc::new(Volume::create(directory, &common::identity(), SIZE_BYTES).unwrap());
    let old = |block: u64| WriteOp::Data {
        offset: block * 4096,
        data: block.to_le_bytes().repeat(512).into(),
    };
    // No two of these blocks are adjacent, so each is saved as a piece of its own.
    let written = || (1..BLOCKS).step_by(2);
    written().for_each(|block| volume.write_blocking(&old(block)).unwrap());
    let frozen_view = volume.open_owner_view(u64::MAX).unwrap();
    let erase = |blocks: std::ops::Range<u64>| {
        let bytes = blocks.start * 4096..blocks.end * 4096;
        volume.write_blocking(&WriteOp::zero(bytes)).unwrap();
        volume.apply_staged().unwrap();
        SMALL_BYTES.load(Ordering::Relaxed)
    };
    let before = erase(0..BLOCKS * 5 / 8);
    let growth = erase(BLOCKS * 5 / 8..BLOCKS + 1).saturating_sub(before);
    assert!(growth < 100_000, "{growth} bytes for 12,288 more pieces");

    for block in written() {
        let both = frozen_view
            .read((block - 1) * 4096..(block + 1) * 4096)
            .unwrap();
        assert!(both[..4096] == [0; 4096] && both[4096..] == *old(block).payload());
    }
    let extents = frozen_view.extents(old(BLOCKS - 1).bytes()).unwrap();
    assert!(!extents[0].hole);
}
