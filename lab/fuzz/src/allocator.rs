//! Ends the process at an allocation that nothing should ask for. A limit on resident memory would
//! miss one whose pages are never touched.

use std::alloc::{GlobalAlloc, Layout, System};

/// The largest record of a log, and a little more.
const BYTES_MAX: usize = 65 << 20;

struct Bounded;

#[global_allocator]
static ALLOCATOR: Bounded = Bounded;

// SAFETY: it either reports a failure, as any allocator may, or leaves all to the system's.
unsafe impl GlobalAlloc for Bounded {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if layout.size() > BYTES_MAX {
            return std::ptr::null_mut();
        }
        // SAFETY: the caller makes the same promises to both.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: every pointer came from the system's allocator.
        unsafe { System.dealloc(pointer, layout) }
    }
}
