//! Whole streams whose lanes are connected in memory.

use std::cell::Cell;
use std::future::pending;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tempfile::TempDir;
use tidewater_mirror::wire::{FRAME_BYTES_MAX, FrameReader, FrameWriter};
use tidewater_mirror::{
    CpuShare, DriveShare, HandoffTarget, LaneDialer, LaneId, LaneTable, Message, Mirror,
    MirrorConfig, OtherCopies, OutgoingLane, Purpose, Route, SocketCounters, receive,
};
use tidewater_ownership::{CopyId, DiskId, Epoch};
use tidewater_volume::storage::LocalDirectory;
use tidewater_volume::{BlockRange, Identity, ResumeState, Volume, WriteOp, block_count};

/// This is several times what a new stream has in flight, so its second half always finds the lanes open.
const SIZE_BYTES: u64 = 16 << 20;

/// What happens to one frame of the disk's second half. It is lost with its lane if this returns `None`.
type Fault = fn((u64, Message)) -> Option<(u64, Message)>;

#[derive(Default)]
struct Network {
    table: LaneTable,
    fault: Cell<Option<Fault>>,
    open_lanes: Arc<()>,
    frames: Cell<u64>,
}

impl Route for Network {
    fn overhead(&self) -> f64 {
        1.0
    }

    fn socket_counters(&self) -> Option<SocketCounters> {
        None
    }
}

impl LaneDialer for Network {
    async fn run_lane(&self, id: LaneId, lane: OutgoingLane) -> io::Result<()> {
        until(|| self.table.join(id).is_some()).await;
        assert!(
            self.table.join(LaneId::new(&[0; 32], 0)).is_none(),
            "a lane joins only its own stream"
        );
        let incoming = self.table.join(id).ok_or(io::ErrorKind::NotFound)?;
        let _open = Arc::clone(&self.open_lanes);
        let [(near, from_near), (to_far, far)] = [(); 2].map(|()| tokio::io::duplex(64 << 10));
        let relay = async {
            let mut frames = FrameReader::new(from_near, FRAME_BYTES_MAX);
            let mut writer = FrameWriter::new(to_far);
            loop {
                let (value, payload) = frames.read::<(u64, Message)>().await?;
                self.frames.update(|frames| frames + 1);
                let is_late = matches!(&value, (_, Message::Blocks(spans)) if spans[0].bytes.start >= SIZE_BYTES / 2);
                let fault = is_late.then(|| self.fault.take()).flatten();
                let Some(value) = fault.unwrap_or(Some)(value) else {
                    return io::Result::Ok(());
                };
                writer.write(&value, &[payload]).await?;
            }
        };
        let carry = async {
            drop(tokio::try_join!(relay, incoming.run(far, false)));
            pending().await
        };
        tokio::select! {
            result = lane.run(near, false) => result,
            never = carry => never,
        }
    }
}

impl HandoffTarget for Network {
    async fn prepare(&self, _from: Epoch) -> io::Result<()> {
        Ok(())
    }

    fn heard(&self, _bytes_received: u64) {}

    fn bytes_received(&self) -> u64 {
        0
    }

    fn drive(&self) -> Arc<DriveShare> {
        Arc::default()
    }

    fn cpu(&self) -> Arc<CpuShare> {
        Arc::default()
    }
}

async fn until(condition: impl Fn() -> bool) {
    while !condition() {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

fn volume(copy: u64, size_bytes: u64) -> (Arc<Volume>, TempDir) {
    let folder = tempfile::tempdir().unwrap();
    let identity = Identity {
        disk: DiskId::nil(),
        name: "db".parse().unwrap(),
        copy: CopyId(copy),
        image: "image".into(),
    };
    let directory = Arc::new(LocalDirectory(folder.path().into()));
    (
        Arc::new(Volume::create(directory, &identity, size_bytes).unwrap()),
        folder,
    )
}

/// Copies a disk, and waits until the lanes have closed again. If the stream ends instead, this returns the
/// sender's reason.
async fn copy_with(fault: Option<Fault>) -> Result<(), String> {
    let [(source, _folder), (destination, _other_folder)] =
        [1, 2].map(|copy| volume(copy, SIZE_BYTES));
    let mut data = vec![0; usize::try_from(SIZE_BYTES).unwrap()];
    fastrand::Rng::with_seed(1).fill(&mut data);
    let write = WriteOp::Data {
        offset: 0,
        data: data.clone().into(),
    };
    source.replica().apply(write).unwrap();

    let network = Network::default();
    network.fault.set(fault);
    let mirror = Mirror::new(&source, &Arc::default(), CopyId(2), Purpose::Move);
    let limit = |limit_bytes_per_second| {
        mirror.configure(MirrorConfig {
            lanes_above_bytes_per_second: Some(1),
            limit_bytes_per_second,
            ..MirrorConfig::default()
        });
    };
    limit(Some(32_000));
    let copying = async {
        // Nothing overtakes the stream's first frame, and the first blocks follow that.
        until(|| destination.image().allocated_bytes() > 0).await;
        until(|| network.frames.get() > 0).await;
        limit(None);
        until(|| mirror.status().borrow().is_caught_up).await;
        assert!(destination.image().read(0..SIZE_BYTES).unwrap() == data);
        until(|| Arc::strong_count(&network.open_lanes) == 1).await;
        assert!(mirror.stats().bytes_sent >= SIZE_BYTES);
    };
    let (near, far) = tokio::io::duplex(64 << 10);
    let receiving = async {
        drop(receive(far, &network.table, &destination, &network, pending()).await);
        pending().await
    };
    tokio::select! {
        biased;
        result = mirror.send(near, &network) => Err(result.unwrap_err().to_string()),
        () = copying => Ok(()),
        never = receiving => never,
    }
}

#[tokio::test]
async fn a_disk_is_copied_on_lanes_which_close_once_the_stream_is_slow() {
    copy_with(None).await.unwrap();
}

#[tokio::test]
async fn a_lane_that_loses_a_frame_ends_the_stream() {
    copy_with(Some(|_| None)).await.unwrap_err();
}

#[tokio::test]
async fn a_frame_is_refused_in_any_place_but_its_own() {
    copy_with(Some(|(_, message)| Some((0, message))))
        .await
        .unwrap_err();
}

#[tokio::test]
async fn a_lane_may_not_write_what_was_not_announced() {
    let elsewhere = |(number, mut message)| {
        if let Message::Blocks(spans) = &mut message {
            spans[0].bytes = spans[0].bytes.start - 4096..spans[0].bytes.end - 4096;
        }
        Some((number, message))
    };
    copy_with(Some(elsewhere)).await.unwrap_err();
}

#[tokio::test]
async fn the_records_that_are_sent_ahead_of_a_cutover_keep_to_the_limit() {
    const SIZE_BYTES: u64 = 256 << 30;
    const BYTES_PER_SECOND: u64 = 100_000;
    let [(source, _folder), (destination, _other_folder)] =
        [1, 2].map(|copy| volume(copy, SIZE_BYTES));
    let (backup, blocks) = (CopyId(3), block_count(SIZE_BYTES));
    let resume_state = ResumeState {
        durable_checkpoint: 1,
        durable_cursor: blocks,
        ..ResumeState::new(backup, 1, false)
    };
    let changed: Vec<_> = (0..blocks).step_by(1000).map(BlockRange::single).collect();
    (source.track(|tracker| tracker.reset_peer_tracker(resume_state, changed))).unwrap();

    let network = Network::default();
    let mirror = Mirror::new(&source, &Arc::default(), CopyId(2), Purpose::Move);
    mirror.configure(MirrorConfig {
        limit_bytes_per_second: Some(BYTES_PER_SECOND),
        ..MirrorConfig::default()
    });
    let others = OtherCopies {
        backups: vec![backup],
        ..OtherCopies::default()
    };
    let preparing = async {
        until(|| mirror.status().borrow().is_caught_up).await;
        mirror.prepare(Epoch(1), others).await.unwrap();
    };
    let began = Instant::now();
    let (near, far) = tokio::io::duplex(64 << 10);
    tokio::select! {
        result = mirror.send(near, &network) => panic!("the sender has ended: {result:?}"),
        _ = receive(far, &network.table, &destination, &network, pending()) => panic!("the receiver has ended"),
        () = preparing => {}
    }

    // The last part is paid for after it has been sent, and mirrored writes may run up a small debt.
    let unpaid_bytes = 80 << 10;
    let sent_bytes = mirror.stats().bytes_sent;
    assert!(
        sent_bytes > 2 * unpaid_bytes,
        "only {sent_bytes} bytes were sent"
    );
    let least_millis = (sent_bytes - unpaid_bytes) * 1000 / BYTES_PER_SECOND;
    assert!(began.elapsed() >= Duration::from_millis(least_millis));
}
