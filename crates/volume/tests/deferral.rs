//! A hot region that the first pass has left for later is still sent, whatever happens meanwhile.

mod common;

use std::sync::Arc;

use tidewater_ownership::CopyId;
use tidewater_volume::storage::LocalDirectory;
use tidewater_volume::{BLOCK_BYTES, BlockRange, ResumeState, Runs, Volume, WriteOp};

const PEER: CopyId = CopyId(2);
const BLOCKS: u64 = 512;
const HOT: BlockRange = BlockRange::new(100, 104);

fn write(volume: &Arc<Volume>, blocks: BlockRange) {
    let data = vec![7; blocks.len_bytes().try_into().unwrap()].into();
    volume
        .write_blocking(&WriteOp::Data {
            offset: blocks.start * BLOCK_BYTES,
            data,
        })
        .unwrap();
    volume.apply_staged().unwrap();
}

#[test]
fn deferred_blocks_outlast_a_checkpoint_and_a_crash() {
    let folder = tempfile::tempdir().unwrap();
    let directory = Arc::new(LocalDirectory(folder.path().into()));
    let volume = Arc::new(
        Volume::create(directory.clone(), &common::identity(), BLOCKS * BLOCK_BYTES).unwrap(),
    );
    // Written before the tracking, so that only the deferral can have recorded them.
    for block in HOT.numbers().cycle().take(100) {
        write(&volume, BlockRange::single(block));
    }
    let peer_tracker = volume
        .track(|tracker| tracker.reset_peer_tracker(ResumeState::new(PEER, 1, false), Runs::new()))
        .unwrap();

    let copy_batch = peer_tracker
        .take_copy_batch(&mut peer_tracker.backlog(), BLOCKS * BLOCK_BYTES)
        .unwrap();
    assert_eq!(copy_batch.deferred_bytes, HOT.len_bytes());
    peer_tracker.backlog().close_copy_batch();
    peer_tracker.backlog().begin_checkpoint(1);
    // Without this, a crash starts the first pass over.
    volume.tracker().unwrap().sync_image().unwrap();
    volume
        .tracker()
        .unwrap()
        .complete_checkpoint(&peer_tracker, 1)
        .unwrap();
    drop((peer_tracker, volume));

    let volume = Volume::open(directory).unwrap().unwrap();
    let peer_tracker = volume.tracker().unwrap().peer_tracker(PEER).unwrap();
    let backlog = peer_tracker.backlog();
    assert!(backlog.unscanned().is_empty());
    assert_eq!(backlog.next_dirty(BlockRange::new(0, BLOCKS)), Some(HOT));
}
