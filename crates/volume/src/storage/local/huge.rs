//! Huge pages for a file that lives in memory.
//!
//! tmpfs gives a write its pages one by one, under the file's lock, and that takes several times as
//! long as copying the data. Unless it is mounted with `huge=`, the only way to ask for a huge
//! page is to have a mapping of the file collapsed.

use std::ops::Range;
use std::os::fd::AsRawFd;
use std::{fs, io};

use memmap2::{MmapMut, MmapRaw};

use crate::buffer::HUGE_PAGE_BYTES;
use crate::edit::pieces;

/// Linux 6.1 has it.
const MADV_COLLAPSE: libc::c_int = 25;

/// The huge pages that lie wholly within `bytes`. Taking any other would fill part of a hole.
pub(super) fn pages_within(bytes: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let size = HUGE_PAGE_BYTES as u64;
    let start = bytes.start.next_multiple_of(size);
    pieces(start..(bytes.end - bytes.end % size).max(start), size)
}

/// Has one huge page hold the file's bytes from `offset`. What they read as does not change.
pub(super) fn allocate(file: &fs::File, offset: u64) -> io::Result<()> {
    let offset = libc::off_t::try_from(offset).map_err(io::Error::other)?;
    let room = MmapRaw::from(MmapMut::map_anon(2 * HUGE_PAGE_BYTES)?);
    let start = room.as_mut_ptr().wrapping_add(room.as_ptr().align_offset(HUGE_PAGE_BYTES)).cast();
    let (flags, file) = (libc::MAP_SHARED | libc::MAP_FIXED, file.as_raw_fd());
    // SAFETY: the mapping replaces only part of `room`, which nothing reads or writes, and which
    // unmaps it when dropped. Neither piece of advice changes a byte.
    let is_done = unsafe {
        libc::mmap(start, HUGE_PAGE_BYTES, libc::PROT_READ, flags, file, offset) == start
            // The kernel won't collapse a range that has no page at all.
            && libc::madvise(start, 1, libc::MADV_POPULATE_READ) == 0
            && libc::madvise(start, HUGE_PAGE_BYTES, MADV_COLLAPSE) == 0
    };
    if is_done { Ok(()) } else { Err(io::Error::last_os_error()) }
}

#[cfg(test)]
mod tests {
    use super::super::file::LocalFile;
    use super::*;
    use crate::storage::{File, data_in};

    const MIB: u64 = 1 << 20;

    #[test]
    fn only_whole_pages_are_taken() {
        let pages = |bytes| pages_within(bytes).map(|page| page.start / MIB).collect::<Vec<_>>();
        assert_eq!(pages(0..4 * MIB), [0, 2]);
        assert_eq!(pages(1..6 * MIB - 1), [2]);
        assert!(pages(MIB..3 * MIB).is_empty() && pages(1..2).is_empty());
    }

    #[test]
    fn a_large_write_in_memory_changes_its_own_bytes_and_fills_no_other_hole() {
        let file = LocalFile::new(tempfile::tempfile_in("/dev/shm").unwrap());
        file.set_length(12 * MIB).unwrap();
        // Before the write, and in one of the huge pages that it covers.
        [0, 5 * MIB].into_iter().for_each(|at| file.write_at(&[&[7; 4096]], at).unwrap());
        let data: Vec<_> = (0..8 * MIB).map(|_| fastrand::u8(..)).collect();
        file.write_once(&[&data[..4096], &data[4096..]], MIB).unwrap();

        let mut found = vec![1; 12 << 20];
        file.read_at(&mut found, 0).unwrap();
        let zeroes = vec![0; 3 << 20];
        assert!(found == [&[7; 4096], &zeroes[4096..1 << 20], &data, &zeroes].concat());
        let extents: Vec<_> = data_in(&file, 0..12 * MIB).map(Result::unwrap).collect();
        // With `huge=`, tmpfs fills holes of its own accord.
        if extents.first() == Some(&(0..4096)) {
            assert_eq!(extents, [0..4096, MIB..9 * MIB]);
        }

        file.punch(3 * MIB..3 * MIB + 4096).unwrap();
        file.read_at(&mut found[..8192], 3 * MIB).unwrap();
        assert!(found[..8192] == [&zeroes[..4096], &data[2 << 20..][4096..8192]].concat());
    }

    #[test]
    fn a_page_past_the_end_is_refused_without_a_signal() {
        let file = tempfile::tempfile_in("/dev/shm").unwrap();
        assert!(allocate(&file, 0).is_err());
        assert_eq!(file.metadata().unwrap().len(), 0);
    }
}
