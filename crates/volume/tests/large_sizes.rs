//! What grows with the size of a disk, or of a request, must stay within its bounds.

mod common;

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_device::Request;
use tidewater_ownership::{CopyId, Requester};
use tidewater_volume::storage::LocalDirectory;
use tidewater_volume::{BLOCK_BYTES, BlockRange, ResumeState, Runs, Volume};

const PEER: CopyId = CopyId(2);
const BLOCKS: u64 = (2 << 40) / BLOCK_BYTES;
/// A run near the end of a 2 TiB disk takes ten bytes in the log, so these take more than 64 MiB.
const SCATTERED_RUNS: u64 = 7_000_000;

fn create(folder: &Path, blocks: u64) -> Arc<Volume> {
    let directory = Arc::new(LocalDirectory(folder.into()));
    Arc::new(Volume::create(directory, &common::identity(), blocks * BLOCK_BYTES).unwrap())
}

#[test]
fn a_checkpoint_that_leaves_millions_of_blocks_owed_is_stored_and_recovered() {
    let folder = tempfile::tempdir().unwrap();
    let volume = create(folder.path(), BLOCKS);
    let tracker = volume.track(|tracker| Ok(Arc::clone(tracker))).unwrap();
    tracker.sync_image().unwrap();
    let peer_tracker = tracker
        .reset_peer_tracker(ResumeState::new(PEER, 1, false), Runs::new())
        .unwrap();

    // The first pass takes the whole empty disk as one hole, and the guest then writes behind it.
    let mut backlog = peer_tracker.backlog();
    peer_tracker.take_copy_batch(&mut backlog, 1 << 20).unwrap();
    backlog.begin_checkpoint(1);
    for run in 1..=SCATTERED_RUNS {
        backlog.mark(BlockRange::single(BLOCKS - 2 * run));
    }
    drop(backlog);
    tracker.complete_checkpoint(&peer_tracker, 1).unwrap();

    let reopened = Volume::open(Arc::new(LocalDirectory(folder.path().into())))
        .unwrap()
        .unwrap();
    let peer_tracker = reopened.tracker().unwrap().peer_tracker(PEER).unwrap();
    let backlog = peer_tracker.backlog();
    assert_eq!(
        (
            backlog.resume_state().durable_checkpoint,
            backlog.resume_state().durable_cursor
        ),
        (1, BLOCKS)
    );
    assert_eq!(backlog.dirty_bytes(), SCATTERED_RUNS * BLOCK_BYTES);
}

#[tokio::test]
async fn a_mirror_that_queues_part_of_a_large_write_does_not_keep_all_of_it_in_memory() {
    let folder = tempfile::tempdir().unwrap();
    let volume = create(folder.path(), (32 << 20) / BLOCK_BYTES);
    volume.gate().open();
    // The first pass has covered one megabyte, so only that much of the write is queued.
    let resume_state = ResumeState {
        durable_cursor: (1 << 20) / BLOCK_BYTES,
        ..ResumeState::new(PEER, 1, false)
    };
    let peer_tracker = volume
        .track(|tracker| tracker.reset_peer_tracker(resume_state, Runs::new()))
        .unwrap();
    peer_tracker.backlog().start_mirroring();

    let data = Bytes::from(vec![1; 32 << 20]);
    let write = Request::Write {
        offset: 0,
        data: data.clone(),
        fua: true,
    };
    volume
        .execute(Requester::Plain, write, std::future::pending())
        .await
        .unwrap();

    assert!((1 << 20..2 << 20).contains(&peer_tracker.backlog().queued_write_bytes()));
    assert!(
        data.is_unique(),
        "the queue counts one megabyte, and holds on to 32"
    );
}
