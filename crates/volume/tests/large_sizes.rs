//! What grows with the size of a disk, or of a request, must stay within its bounds.

mod common;

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_device::Request;
use tidewater_ownership::{CopyId, Requester};
use tidewater_volume::storage::LocalDirectory;
use tidewater_volume::{BLOCK_BYTES, BlockRange, ResumeState, Runs, Volume, WriteOp};

const PEER: CopyId = CopyId(2);
const BLOCKS: u64 = (2 << 40) / BLOCK_BYTES;
/// As plain pairs of block numbers, these would take more than the 64 MiB that a record may have.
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

/// Returns a peer that has been sent all of a disk of `blocks` blocks.
fn scanned(blocks: u64) -> ResumeState {
    ResumeState {
        durable_checkpoint: 1,
        durable_cursor: blocks,
        ..ResumeState::new(PEER, 1, false)
    }
}

fn trim(volume: &Arc<Volume>, block: u64) {
    let bytes = block * BLOCK_BYTES..(block + 1) * BLOCK_BYTES;
    volume.write_blocking(&WriteOp::zero(bytes)).unwrap();
}

#[test]
fn the_change_index_of_a_peer_that_is_far_behind_is_no_larger_than_a_bitmap() {
    let blocks = BLOCKS / 16;
    let folder = tempfile::tempdir().unwrap();
    let volume = create(folder.path(), blocks);
    let lacking: Runs = (0..blocks).step_by(12).map(BlockRange::single).collect();
    let lacking_bytes = lacking.len() as u64 * BLOCK_BYTES;
    let tracker = volume.track(|tracker| Ok(Arc::clone(tracker))).unwrap();
    // The second list makes the log long enough to be compacted, which the batches then do.
    for _ in 0..2 {
        (tracker.reset_peer_tracker(scanned(blocks), lacking.clone())).unwrap();
    }
    for _ in 0..10 {
        trim(&volume, 0);
        volume.apply_staged().unwrap();
        tracker.sync_image().unwrap();
    }
    let logs = ["intents.0", "intents.1"].map(|name| folder.path().join(name).metadata());
    let log_bytes: u64 = logs.iter().flatten().map(|log| log.len()).sum();
    assert!(log_bytes < blocks / 8 + (2 << 20), "{log_bytes}");
    drop((tracker, volume));

    let directory = Arc::new(LocalDirectory(folder.path().into()));
    let volume = Volume::open(directory).unwrap().unwrap();
    let peer_tracker = volume.tracker().unwrap().peer_tracker(PEER).unwrap();
    assert_eq!(peer_tracker.backlog().dirty_bytes(), lacking_bytes);
}

#[test]
fn writes_that_overflow_a_stalled_standbys_queue_are_remembered_only_in_its_bitmap() {
    let folder = tempfile::tempdir().unwrap();
    let volume = create(folder.path(), 1000);
    let peer_tracker = volume
        .track(|tracker| tracker.reset_peer_tracker(scanned(1000), Runs::new()))
        .unwrap();
    peer_tracker.backlog().start_mirroring();
    (0..100).for_each(|number| trim(&volume, 10 * number));
    volume.apply_staged().unwrap();

    let mut backlog = peer_tracker.backlog();
    backlog.stop_mirroring();
    assert_eq!(backlog.dirty_bytes(), 100 * BLOCK_BYTES);
    assert!(!backlog.needs_checkpoint(), "they also count as sent");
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
