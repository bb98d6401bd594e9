//! A destination whose source dials again around the cutover. The test plays that source.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use tidewater_mirror::wire::{FRAME_BYTES_MAX, FrameReader, FrameWriter};
use tidewater_mirror::{Content, CutoverMessage, Frame, LaneId, Message, Placeholder, Reply, Span};
use tidewater_ownership::{Change, Epoch, Event, MoveStats, Position, Sequence};
use tidewater_volume::{Checkpoint, WriteOp};
use tokio::io::AsyncReadExt;
use tokio::net::UnixStream;
use tokio::time::timeout;

use super::cluster::{Cluster, MOVE, SIZE_BYTES, until};
use crate::copy::{self, LocalRole};
use crate::peer::handshake::{PeerRequest, PeerResponse, dial};

const EPOCH: Epoch = Epoch(1);
const LINEAGE: u64 = 9;

fn start() -> Message {
    Message::Start {
        lineage: LINEAGE,
        resumes: false,
        key: [0; 32],
        bytes_sent: 0,
        size_bytes: SIZE_BYTES,
    }
}

/// The source's end of a stream.
struct Stream(UnixStream);

impl Stream {
    /// Returns a stream to `birch`, and the future that offers it to that copy's task.
    fn dial(cluster: &Cluster) -> (Self, impl Future<Output = io::Result<()>>) {
        let (ours, theirs) = UnixStream::pair().unwrap();
        let copy = Arc::clone(&cluster.birch.copy);
        let record = cluster.registry.record();
        let history = crate::peer::handshake::OwnerHistory::default();
        let offer =
            async move { copy::take_stream(copy, &record, EPOCH, history, theirs.into()).await };
        (Self(ours), offer)
    }

    /// Sends the stream's first frame, and then `message`.
    async fn send(&mut self, message: Message) {
        let mut frames = FrameWriter::new(&mut self.0);
        frames.write(&start(), &[]).await.unwrap();
        frames.write(&message, &[]).await.unwrap();
    }

    async fn cut_over(&mut self) {
        let position = Position {
            epoch: EPOCH,
            sequence: Sequence(1),
        };
        let cutover = CutoverMessage {
            id: MOVE,
            frames: 1,
            checkpoint: Checkpoint {
                lineage: LINEAGE,
                number: 1,
                position,
            },
            move_stats: MoveStats::default(),
            standbys: Vec::new(),
        };
        self.send(Message::Cutover(Box::new(cutover))).await;
    }

    /// Returns whether the destination has accepted this stream.
    async fn is_accepted(&mut self) -> bool {
        let (response, _) = FrameReader::new(&mut self.0, FRAME_BYTES_MAX)
            .read()
            .await
            .unwrap();
        matches!(response, PeerResponse::Mirror)
    }

    /// Waits until the destination hangs up, and returns whether it had answered a cutover.
    async fn until_ended(self) -> bool {
        let mut replies = FrameReader::new(self.0, FRAME_BYTES_MAX);
        let mut is_answered = false;
        // A stream that is merely silent lasts for twice this long.
        let limit = Duration::from_secs(30);
        while let Ok((reply, _)) = timeout(limit, replies.read())
            .await
            .expect("the stream ends")
        {
            is_answered |= matches!(reply, Reply::CasResult(_));
        }
        is_answered
    }
}

/// Returns a cluster whose source has stopped, with a move to `birch` that may complete.
async fn destination() -> Cluster {
    let cluster = Cluster::start().await;
    copy::stop(&cluster.ash.copy).await.unwrap();
    let birch = &cluster.birch;
    cluster
        .registry
        .order(&Change::StartMove(Cluster::job(birch)));
    until("birch is a replica", || {
        birch.copy.local_role() == LocalRole::Replica
    })
    .await;
    cluster
}

async fn open_stream(cluster: &Cluster) -> Stream {
    let (mut stream, offer) = Stream::dial(cluster);
    offer.await.unwrap();
    assert!(stream.is_accepted().await);
    stream
}

#[tokio::test]
async fn a_destination_obeys_a_cutover_or_accepts_the_next_stream_but_never_both() {
    let cluster = destination().await;
    let birch = &cluster.birch;
    let mut first = open_stream(&cluster).await;
    birch.device.hang_when(|| true);
    first.cut_over().await;
    until("the cutover is being synced", || birch.device.is_hung()).await;
    let (mut second, offer) = Stream::dial(&cluster);
    let mut offer = pin!(offer);
    assert!(offer.as_mut().now_or_never().is_none());

    // The stall is part of the fault. The task shares this thread, and so finds both the offer and
    // the cutover when it next runs.
    birch.device.repair();
    std::thread::sleep(Duration::from_millis(200));
    offer.await.unwrap();
    // A replica ignores this event, but first handles all that was queued before it.
    birch.copy.raise(Event::Drained).await;

    let is_obeyed = birch.copy.may_own();
    assert_ne!(is_obeyed, second.is_accepted().await);
    assert_eq!(is_obeyed, first.until_ended().await);
}

#[tokio::test]
async fn a_replica_ends_its_stream_when_a_late_commit_makes_it_the_owner() {
    let cluster = destination().await;
    let birch = &cluster.birch;
    let mut stream = open_stream(&cluster).await;
    stream.send(Message::Prepare(EPOCH)).await;
    until("birch is prepared", || {
        birch.copy.volume.epochs().asked > EPOCH
    })
    .await;

    cluster.registry.order(&Change::Commit {
        copy: birch.copy.id(),
        from: EPOCH,
        id: MOVE,
        move_stats: MoveStats::default(),
    });

    until("birch serves", || birch.is_serving()).await;
    stream.until_ended().await;
}

#[tokio::test]
async fn a_destination_is_whole_only_from_a_cutover_until_the_next_stream() {
    let cluster = destination().await;
    let volume = &cluster.birch.copy.volume;
    assert!(volume.replica().may_be_incomplete());
    let checkpoint = Checkpoint {
        lineage: LINEAGE,
        number: 1,
        position: Position::default(),
    };
    volume.replica().save_cutover(checkpoint).unwrap();
    assert!(!volume.replica().may_be_incomplete());

    let mut stream = open_stream(&cluster).await;
    stream.send(Message::Prepare(EPOCH)).await;
    until("birch is prepared", || volume.epochs().asked > EPOCH).await;
    assert!(volume.replica().may_be_incomplete());
}

#[tokio::test]
async fn an_owners_volume_refuses_replicated_writes() {
    let cluster = Cluster::start().await;
    cluster.ash.write(7).await.unwrap();
    let replica = cluster.ash.copy.volume.replica();

    assert!(replica.apply(WriteOp::zero(0..512)).is_err());
    assert_eq!(cluster.ash.read().await, 7);
}

#[tokio::test]
async fn a_lane_is_accepted_only_from_the_owner_and_ends_with_its_stream() {
    let cluster = destination().await;
    let (ash, birch) = (&cluster.ash.copy, &cluster.birch);
    let mut stream = open_stream(&cluster).await;
    stream.send(Message::Ping).await;
    until("the stream has started", || {
        birch.copy.received.borrow().bytes > 0
    })
    .await;
    let dial_lane = async |from| {
        let (epoch, id) = (EPOCH, LaneId::new(&[0; 32], 0));
        let hello = ash.hello(&birch.location, PeerRequest::Lane { from, epoch, id });
        dial(&ash.context, &birch.location, &hello).await
    };
    assert!(
        dial_lane(cluster.cedar.copy.id())
            .await
            .unwrap_err()
            .is_forbidden()
    );
    let (mut lane, _) = dial_lane(ash.id()).await.unwrap();

    let _next = open_stream(&cluster).await;
    let ended = timeout(Duration::from_secs(30), lane.read_u8()).await;
    ended.expect("the lane ends").unwrap_err();
    dial_lane(ash.id()).await.unwrap_err();
}

#[tokio::test]
async fn a_write_waits_for_an_earlier_frame_that_is_late_on_its_lane() {
    let cluster = destination().await;
    let (ash, birch) = (&cluster.ash.copy, &cluster.birch);
    let mut stream = open_stream(&cluster).await;
    let mut frames = FrameWriter::new(&mut stream.0);
    frames.write(&start(), &[]).await.unwrap();
    until("the stream has started", || {
        birch.copy.received.borrow().bytes > 0
    })
    .await;
    let (from, epoch, id) = (ash.id(), EPOCH, LaneId::new(&[0; 32], 2));
    let hello = ash.hello(&birch.location, PeerRequest::Lane { from, epoch, id });
    let (lane, _) = dial(&ash.context, &birch.location, &hello).await.unwrap();

    let spans = |bytes| {
        vec![Span {
            bytes,
            content: Content::Data,
        }]
    };
    let earlier = Frame {
        message: Message::Blocks(spans(0..8192)),
        payload: vec![vec![1; 8192].into()],
    };
    let placeholder = Message::OnLane(Placeholder::of_frame(&earlier));
    frames.write(&placeholder, &[]).await.unwrap();
    let later = Message::Blocks(spans(0..4096));
    frames.write(&later, &[vec![2; 4096].into()]).await.unwrap();
    let mut lane = FrameWriter::new(lane);
    let numbered = (1_u64, earlier.message);
    lane.write(&numbered, &earlier.payload).await.unwrap();

    let expected = [[2; 4096], [1; 4096]].concat();
    let image = birch.copy.volume.image();
    until("both have landed in order", || {
        image.read(0..8192).unwrap() == expected
    })
    .await;
}
