//! A move passes on what a standby lacks, so that the standby need not be compared by hash.

use std::sync::Arc;

use tidewater_mirror::wire::FRAME_BYTES_MAX;
use tidewater_mirror::{CutoverMessage, OtherCopies};
use tidewater_ownership::{CopyId, DiskId, MoveId, MoveStats, Position};
use tidewater_volume::storage::LocalDirectory;
use tidewater_volume::{
    BlockRange, Checkpoint, Identity, ResumeState, Runs, SentAhead, Volume, block_count,
};

#[test]
fn a_cutover_carries_half_a_minute_of_scattered_writes_to_a_2_tib_disk() {
    const SIZE_BYTES: u64 = 2 << 40;
    const WRITES: u64 = 30 * 75_000;
    let folder = tempfile::tempdir().unwrap();
    let identity = Identity {
        disk: DiskId::nil(),
        name: "db".parse().unwrap(),
        copy: CopyId(1),
        image: "image".into(),
    };
    let directory = Arc::new(LocalDirectory(folder.path().into()));
    let volume = Volume::create(directory, &identity, SIZE_BYTES).unwrap();
    let blocks = block_count(SIZE_BYTES);
    let resume_state = ResumeState {
        durable_checkpoint: 1,
        durable_cursor: blocks,
        ..ResumeState::new(CopyId(2), 1, false)
    };
    let lacking: Runs = (0..WRITES)
        .map(|write| BlockRange::single(write * (blocks / WRITES)))
        .collect();
    volume
        .track(|tracker| tracker.reset_peer_tracker(resume_state, lacking.clone()))
        .unwrap();

    let others = OtherCopies {
        standbys: vec![CopyId(2)],
        ..OtherCopies::default()
    };
    let standbys = others.backlogs(&volume.tracker().unwrap(), CopyId(3), &SentAhead::default());
    let sent = postcard::to_stdvec(&CutoverMessage {
        id: MoveId(1),
        frames: 0,
        checkpoint: Checkpoint {
            lineage: 1,
            number: 1,
            position: Position::default(),
        },
        move_stats: MoveStats::default(),
        standbys,
    })
    .unwrap();
    assert!(sent.len() < FRAME_BYTES_MAX);
    let received: CutoverMessage = postcard::from_bytes(&sent).unwrap();
    assert!(received.standbys == [(resume_state, lacking.into())]);
}
