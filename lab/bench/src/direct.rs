//! Parallel I/O past the page cache.

use std::{
    cell::RefCell,
    fs::File,
    ops::Range,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
    sync::atomic::{AtomicUsize, Ordering},
    thread,
};

use anyhow::{Context, Result, bail};
use rustix::fs::{FallocateFlags, OFlags, fallocate};

use crate::units::{BLOCK, MIB, index};

const THREADS: usize = 16;
const PIECE_BYTES: u64 = 4 * MIB;

pub(crate) fn open(path: &Path) -> Result<File> {
    let mut options = File::options();
    options
        .read(true)
        .write(true)
        .custom_flags(OFlags::DIRECT.bits().cast_signed());
    options
        .open(path)
        .with_context(|| format!("cannot open {} for direct I/O", path.display()))
}

/// A new, durable, sparse image in which `fill` has written `ranges`.
pub(crate) fn create(
    path: &Path,
    size_bytes: u64,
    ranges: &[Range<u64>],
    fill: impl Fn(u64, &mut [u8]) -> Result<()> + Sync,
) -> Result<()> {
    File::create(path)?.set_len(size_bytes)?;
    let file = open(path)?;
    // Direct writes into holes would take turns at the inode's lock.
    for range in ranges {
        fallocate(
            &file,
            FallocateFlags::empty(),
            range.start,
            range.end - range.start,
        )?;
    }
    for_each_piece(ranges, |offset, buffer| {
        fill(offset, buffer)?;
        Ok(file.write_all_at(buffer, offset)?)
    })?;
    file.sync_all()?;
    Ok(File::open(path.parent().context("an image has a directory")?)?.sync_all()?)
}

/// Fails unless `file` holds `expected` at `offset`, and names the first byte that differs.
pub(crate) fn ensure_holds(file: &File, offset: u64, expected: &[u8]) -> Result<()> {
    thread_local!(static SPACE: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) });
    SPACE.with_borrow_mut(|space| {
        let found = aligned(space, expected.len());
        file.read_exact_at(found, offset)?;
        if found != expected {
            let same = found.iter().zip(expected).take_while(|(a, b)| a == b);
            bail!("at byte {}", offset + same.count() as u64);
        }
        Ok(())
    })
}

/// Returns `length` bytes of `space` that direct I/O accepts, and grows it if necessary.
fn aligned(space: &mut Vec<u8>, length: usize) -> &mut [u8] {
    space.resize(space.len().max(length + index(BLOCK)), 0);
    let start = space.as_ptr().align_offset(index(BLOCK));
    &mut space[start..][..length]
}

/// Cuts `ranges` into pieces, and gives `work` the offset of each and an aligned buffer of its size.
pub(crate) fn for_each_piece(
    ranges: &[Range<u64>],
    work: impl Fn(u64, &mut [u8]) -> Result<()> + Sync,
) -> Result<()> {
    let cut = |range: &Range<u64>| {
        let end = range.end;
        range
            .clone()
            .step_by(index(PIECE_BYTES))
            .map(move |at| (at, PIECE_BYTES.min(end - at)))
    };
    let pieces: Vec<_> = ranges.iter().flat_map(cut).collect();
    let next = AtomicUsize::new(0);
    let worker = || {
        let mut space = Vec::new();
        while let Some(&(offset, length)) = pieces.get(next.fetch_add(1, Ordering::Relaxed)) {
            work(offset, aligned(&mut space, index(length)))?;
        }
        Ok(())
    };
    in_parallel(0..THREADS, |_| worker()).map(drop)
}

/// Runs `work` on every item at once, with one thread for each.
pub(crate) fn in_parallel<I: Send, T: Send>(
    items: impl IntoIterator<Item = I>,
    work: impl Fn(I) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    thread::scope(|scope| {
        let threads: Vec<_> = items
            .into_iter()
            .map(|item| scope.spawn(|| work(item)))
            .collect();
        threads
            .into_iter()
            .map(|thread| thread.join().expect("a worker panicked"))
            .collect()
    })
}

/// Sorts ranges, and joins those that touch.
pub(crate) fn merged(mut ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
    ranges.retain(|range| !range.is_empty());
    ranges.sort_by_key(|range| range.start);
    ranges.dedup_by(|next, kept| {
        let touch = next.start <= kept.end;
        if touch {
            kept.end = kept.end.max(next.end);
        }
        touch
    });
    ranges
}
