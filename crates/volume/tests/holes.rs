//! The search for data in a real file.

use tidewater_volume::storage::{Directory, LocalDirectory, data_in};
use tidewater_volume::{BLOCK_BYTES, BlockRange, BlockSet};

#[test]
fn exactly_the_written_blocks_are_found_whether_or_not_they_are_synced() {
    const BLOCKS: u64 = 2048;
    let folder = tempfile::tempdir().unwrap();
    let directory = LocalDirectory(folder.path().into());
    let file = directory.create("file".as_ref()).unwrap();
    file.set_length(BLOCKS * BLOCK_BYTES).unwrap();
    let written = [(0, 1), (2, 40), (41, 42), (100, 900), (2047, 2048)];
    let written = written.map(|(start, end)| BlockRange::new(start, end));
    for block in written.iter().flat_map(|run| run.numbers()).rev() {
        file.write_at(&[&[1; 4096]], block * BLOCK_BYTES).unwrap();
    }
    for _ in 0..2 {
        for (start, end) in [(0, BLOCKS), (1, 200), (41, 42), (500, 1500)] {
            let range = BlockRange::new(start, end);
            let mut found = BlockSet::default();
            for data in data_in(&*file, range.to_bytes(u64::MAX)) {
                found.insert(BlockRange::covering(data.unwrap()));
            }
            let expected = written.iter().filter_map(|run| run.overlap(range));
            assert!(found.iter().eq(expected), "{range:?}: {found:?}");
        }
        file.sync().unwrap();
    }
}

#[test]
fn a_search_within_a_range_skips_allocated_blocks_unless_they_have_been_written() {
    let folder = tempfile::tempdir().unwrap();
    let directory = LocalDirectory(folder.path().into());
    let file = directory.create("file".as_ref()).unwrap();
    let at = |block: u64| block << 22;
    file.set_length(at(16)).unwrap();
    for block in [2, 4, 6] {
        file.allocate(at(block)..at(block + 1)).unwrap();
    }
    for block in [4, 8] {
        file.write_at(&[&[1; 4096]], at(block)).unwrap();
    }
    for _ in 0..2 {
        let ranges = [(0, 2), (0, 4), (0, 16), (5, 8), (7, 9), (9, 16)];
        let found = ranges.map(|(start, end)| file.seek_data_in(&(at(start)..at(end))).unwrap());
        assert_eq!(found, [None, None, Some(at(4)), None, Some(at(8)), None]);
        file.sync().unwrap();
    }
}
