//! Streams share threads, so one must not block its thread for as long as its disk may need.

use std::cell::Cell;
use std::future::pending;
use std::io;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tidewater_device::Request;
use tidewater_mirror::wire::{FRAME_BYTES_MAX, FrameReader, FrameWriter};
use tidewater_mirror::{
    CpuShare, DriveShare, HandoffTarget, Inbound, LaneDialer, LaneId, LaneTable, Message, Mirror,
    OutgoingLane, Purpose, Reply, Route, SocketCounters, receive,
};
use tidewater_ownership::{CopyId, Epoch, Position, Requester, Sequence};
use tidewater_simulation::{Disk, interleaved, new_identity};
use tidewater_volume::{BLOCK_BYTES, RecoveryPoint, Volume, WriteOp};

#[derive(Default)]
struct CountFrames(Cell<u32>);

impl HandoffTarget for CountFrames {
    async fn prepare(&self, _from: Epoch) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn heard(&self, _bytes_received: u64) {
        self.0.update(|count| count + 1);
    }

    fn bytes_received(&self) -> u64 {
        0
    }

    fn cpu(&self) -> Arc<CpuShare> {
        Arc::default()
    }

    fn drive(&self) -> Arc<DriveShare> {
        Arc::default()
    }
}

#[test]
fn a_new_stream_folds_what_the_last_one_left_on_another_thread() {
    let identity = new_identity(CopyId(2));
    let volume = Volume::create(Arc::new(Disk::default()), &identity, BLOCK_BYTES);
    let volume = Arc::new(volume.unwrap());
    for mark in [1, 2] {
        let data = vec![mark; 4096].into();
        let position = Position {
            epoch: Epoch(1),
            sequence: Sequence(mark.into()),
        };
        let point = RecoveryPoint {
            position,
            taken_at: 0,
        };
        let replica = volume.replica();
        replica.apply(WriteOp::Data { offset: 0, data }).unwrap();
        replica.seal_point(point, true).unwrap();
    }

    let until_hello = async {
        let (near, far) = tokio::io::duplex(4096);
        let (lanes, frames) = (LaneTable::default(), CountFrames::default());
        let mut replies = FrameReader::new(near, FRAME_BYTES_MAX);
        tokio::select! {
            _ = receive(far, &lanes, &volume, &frames, pending()) => panic!("the stream ended"),
            reply = replies.read() => assert!(matches!(reply, Ok((Reply::Hello(_), _)))),
        }
    };
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.enable_all().build().unwrap();
    let operations = Rc::new(Cell::new(0));
    let counter = Rc::clone(&operations);
    interleaved(
        move || counter.update(|count| count + 1),
        || runtime.block_on(until_hello),
    );
    assert_eq!(volume.image().read(0..BLOCK_BYTES).unwrap(), [2; 4096]);
    assert_eq!(operations.get(), 0, "operations on the stream's own thread");
}

struct PlainRoute;

impl Route for PlainRoute {
    fn overhead(&self) -> f64 {
        1.0
    }

    fn socket_counters(&self) -> Option<SocketCounters> {
        None
    }
}

impl LaneDialer for PlainRoute {
    async fn run_lane(&self, _id: LaneId, _lane: OutgoingLane) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

#[test]
fn a_new_stream_starts_its_owners_tracking_on_another_thread() {
    let [owner, standby] = [CopyId(1), CopyId(2)].map(|copy| {
        let volume = Volume::create(Arc::new(Disk::default()), &new_identity(copy), BLOCK_BYTES);
        Arc::new(volume.unwrap())
    });
    let (_, hello) = Inbound::open(&standby, 0).unwrap();
    let mirror = Mirror::new(&owner, &Arc::default(), CopyId(2), Purpose::Standby);

    let until_start = async {
        let (mut near, far) = tokio::io::duplex(4096);
        let mut replies = FrameWriter::new(&mut near);
        replies.write(&Reply::Hello(hello), &[]).await.unwrap();
        let mut frames = FrameReader::new(near, FRAME_BYTES_MAX);
        tokio::select! {
            _ = mirror.send(far, &PlainRoute) => panic!("the stream ended"),
            frame = frames.read() => assert!(matches!(frame, Ok((Message::Start { .. }, _)))),
        }
    };
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.enable_all().build().unwrap();
    let volume = Arc::clone(&owner);
    let expect_tracking = move || {
        let peer_tracker = volume.tracker().and_then(|it| it.peer_tracker(CopyId(2)));
        assert!(
            peer_tracker.is_some(),
            "logs are made on the stream's own thread"
        );
    };
    interleaved(expect_tracking, || runtime.block_on(until_start));
    owner.close().unwrap();
}

/// The stream's own future is not polled while the guest commits, so any change of thread would hang.
#[test]
fn a_guest_commits_with_two_round_trips_and_without_the_help_of_its_streams_thread() {
    const STANDBY: CopyId = CopyId(2);
    let [owner, standby] = [CopyId(1), STANDBY].map(|copy| {
        let volume = Volume::create(Arc::new(Disk::default()), &new_identity(copy), 64 << 20);
        Arc::new(volume.unwrap())
    });
    owner.gate().open();
    let mirror = Mirror::new(&owner, &Arc::default(), STANDBY, Purpose::Standby);
    let commit = async || {
        let (offset, data, fua) = (0, vec![1; 4096].into(), false);
        for request in [Request::Write { offset, data, fua }, Request::Flush] {
            owner
                .execute(Requester::Plain, request, pending())
                .await
                .unwrap();
        }
    };
    let (near, far) = tokio::io::duplex(1 << 20);
    let (lanes, frames) = (LaneTable::default(), CountFrames::default());
    let guest = async {
        let mut sending = pin!(mirror.send(near, &PlainRoute));
        let mut status = mirror.status();
        tokio::select! {
            _ = &mut sending => panic!("the stream ended"),
            _ = status.wait_for(|status| status.is_caught_up) => {}
        }
        owner.sync_acks().engage(STANDBY);
        owner.trust_tails(owner.epochs().won);
        // The stream's thread is needed once a second, for a checkpoint. Another try then follows.
        for _ in 0..20 {
            tokio::select! {
                _ = &mut sending => panic!("the stream ended"),
                () = async { for _ in 0..20 { commit().await } } => {}
            }
            frames.0.set(0);
            let is_done = tokio::time::timeout(Duration::from_millis(300), commit())
                .await
                .is_ok();
            // The first round trip has the blocks, their point and the sync, and the second has the position.
            if is_done && frames.0.get() == 4 {
                return;
            }
        }
        panic!("every commit has needed the stream's thread, or more frames");
    };
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_all().build().unwrap().block_on(async {
        tokio::select! {
            _ = receive(far, &lanes, &standby, &frames, pending()) => panic!("the stream ended"),
            () = guest => {}
        }
    });
    owner.close().unwrap();
}
