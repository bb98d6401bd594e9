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
