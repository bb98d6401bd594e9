//! Looks up where in the file a range of the disk is stored.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use tidewater_device::SECTOR_BYTES;

use crate::header::Header;
use crate::{Error, in_memory, number};

/// The bits of an entry that hold an offset in the file.
const OFFSET: u64 = 0x00ff_ffff_ffff_fe00;
/// The flags of an L2 entry.
const READS_AS_ZEROES: u64 = 1 << 0;
const COMPRESSED: u64 = 1 << 62;
const SUBCLUSTERS_PER_CLUSTER: u64 = 32;
/// The most L2 entries that one look-up reads, which bounds its result at 32,768 runs.
const ENTRIES_MAX: u64 = 1024;

/// Consecutive bytes of the disk, and where they are.
#[derive(Debug)]
pub(crate) struct Run {
    pub length: u64,
    pub place: Place,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Place {
    /// The bytes are not stored.
    Zeroes,
    /// The bytes start at this offset in the file.
    Plain(u64),
    /// The bytes are within one cluster, which is compressed into this range of the file.
    Compressed(Range<u64>),
}

/// Returns the runs of a first part of `bytes`. That part ends with its L2 table at the latest.
pub(crate) fn runs(file: &File, header: &Header, bytes: Range<u64>) -> Result<Vec<Run>, Error> {
    assert!(
        bytes.start < bytes.end && bytes.end <= header.size_bytes,
        "a look-up is within the disk"
    );
    let (cluster_bytes, bytes_per_table) = (header.cluster_bytes(), header.bytes_per_table());
    let table = bytes.start / bytes_per_table;
    let end = bytes.end.min((table + 1) * bytes_per_table);
    let mut l1_entry = [0; 8];
    file.read_exact_at(&mut l1_entry, header.l1_offset + table * 8)?;
    let Some(table_offset) = cluster_in(number(&l1_entry), header)? else {
        let (length, place) = (end - bytes.start, Place::Zeroes);
        return Ok(vec![Run { length, place }]);
    };

    let first = bytes.start / cluster_bytes;
    let count = (end.div_ceil(cluster_bytes) - first).min(ENTRIES_MAX);
    let skipped = bytes.start % bytes_per_table / cluster_bytes;
    let entry_bytes = header.l2_entry_bytes();
    let mut entries = vec![0; in_memory(count * entry_bytes)];
    file.read_exact_at(&mut entries, table_offset + skipped * entry_bytes)?;

    let mut runs = Vec::new();
    let mut offset = bytes.start;
    for (cluster, entry) in (first..).zip(entries.chunks(in_memory(entry_bytes))) {
        while offset < end.min((cluster + 1) * cluster_bytes) {
            let mut run = run_at(offset % cluster_bytes, entry, header)?;
            run.length = run.length.min(end - offset);
            offset += run.length;
            append(&mut runs, run);
        }
    }
    Ok(runs)
}

/// Returns the run that starts `skipped` bytes into the cluster of an L2 `entry`.
fn run_at(skipped: u64, entry: &[u8], header: &Header) -> Result<Run, Error> {
    let (descriptor, subclusters) = (number(&entry[..8]), number(&entry[8..]));
    let mut length = header.cluster_bytes() - skipped;
    if descriptor & COMPRESSED != 0 {
        let place = Place::Compressed(compressed_range(descriptor, header));
        return Ok(Run { length, place });
    }
    let cluster = cluster_in(descriptor, header)?;
    let data = if header.has_subclusters {
        // The lower half of the word marks the parts that have data, and the upper those that are zeroes.
        let part_bytes = header.cluster_bytes() / SUBCLUSTERS_PER_CLUSTER;
        length = part_bytes - skipped % part_bytes;
        let bits = subclusters >> (skipped / part_bytes);
        let (has_data, is_zeroes) = (bits & 1 != 0, bits >> SUBCLUSTERS_PER_CLUSTER & 1 != 0);
        if has_data && (is_zeroes || cluster.is_none()) {
            return Err(Error::Damaged("an L2 entry contradicts itself"));
        }
        cluster.filter(|_| has_data)
    } else {
        cluster.filter(|_| descriptor & READS_AS_ZEROES == 0)
    };
    let place = data.map_or(Place::Zeroes, |at| Place::Plain(at + skipped));
    Ok(Run { length, place })
}

/// Returns the offset of the cluster that an entry points to, if it points to one.
fn cluster_in(entry: u64, header: &Header) -> Result<Option<u64>, Error> {
    match entry & OFFSET {
        0 => Ok(None),
        offset if offset.is_multiple_of(header.cluster_bytes()) => Ok(Some(offset)),
        _ => Err(Error::Damaged(
            "a table points into the middle of a cluster",
        )),
    }
}

/// The entry of a compressed cluster has an offset in its low bits. The bits above it count the
/// sectors that the data reaches into after its first.
fn compressed_range(descriptor: u64, header: &Header) -> Range<u64> {
    let offset_bits = 62 - (header.cluster_bits - 8);
    let start = descriptor & ((1 << offset_bits) - 1);
    let more_sectors = (descriptor & (COMPRESSED - 1)) >> offset_bits;
    start..(start / SECTOR_BYTES + 1 + more_sectors) * SECTOR_BYTES
}

/// Adds `run` to `runs`, and joins it to the last one if both can be read at once.
fn append(runs: &mut Vec<Run>, run: Run) {
    let continues = |last: &Run| match (&last.place, &run.place) {
        (Place::Zeroes, Place::Zeroes) => true,
        (Place::Plain(start), Place::Plain(next)) => start + last.length == *next,
        _ => false,
    };
    match runs.last_mut() {
        Some(last) if continues(last) => last.length += run.length,
        _ => runs.push(run),
    }
}
