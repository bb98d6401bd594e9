//! Checks when a move begins to apply backpressure, and that a move or a new standby makes progress
//! however much its guest writes.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::poll_immediate;
use tidewater_device::Request;
use tidewater_mirror::{Inbound, Item, Message, OtherCopies, Outbound, SendAllowance};
use tidewater_ownership::{CopyId, Epoch, Requester};
use tidewater_simulation::{Disk, new_identity};
use tidewater_volume::{BlockRange, ByteRange, Runs, Volume, WriteOp, block_on, pieces};

const MIB: u64 = 1 << 20;
const FRAME_BYTES: u64 = 64 << 10;

/// A move that is limited to 1 MB a second, so that 150 kB counts as little left to send.
struct Move {
    source: Arc<Volume>,
    outbound: Outbound,
    allowance: SendAllowance,
    now: Instant,
    largest_payload: usize,
    checkpoints: usize,
}

fn write(volume: &Arc<Volume>, bytes: ByteRange) {
    for piece in pieces(bytes, MIB) {
        let data = vec![1; usize::try_from(piece.end - piece.start).unwrap()];
        volume
            .write_blocking(&WriteOp::Data {
                offset: piece.start,
                data: data.into(),
            })
            .unwrap();
    }
    volume.apply_staged().unwrap();
}

impl Move {
    fn of(size_bytes: u64, data: ByteRange) -> Self {
        Self::open(size_bytes, data, false)
    }

    /// Makes the same stream, but to a new standby.
    fn to_standby(size_bytes: u64, data: ByteRange) -> Self {
        Self::open(size_bytes, data, true)
    }

    fn open(size_bytes: u64, data: ByteRange, is_standby: bool) -> Self {
        let copy = |id| {
            let identity = new_identity(CopyId(id));
            Arc::new(Volume::create(Arc::new(Disk::default()), &identity, size_bytes).unwrap())
        };
        let source = copy(1);
        write(&source, data);
        let now = Instant::now();
        let (_, hello) = Inbound::open(&copy(2), 0).unwrap();
        let outbound = Outbound::open(&source, CopyId(2), is_standby, &hello, now).unwrap();
        let allowance = SendAllowance {
            frame_bytes: FRAME_BYTES,
            compared_bytes_min: 0,
            may_copy: true,
            bytes_per_second: Some(1_000_000),
            other_moves: 0,
            is_background: false,
        };
        Self {
            source,
            outbound,
            allowance,
            now,
            largest_payload: 0,
            checkpoints: 0,
        }
    }

    /// Makes a move of an empty disk. It has nothing left to copy, so it applies backpressure.
    fn converging() -> Self {
        let mut job = Self::of(16 * MIB, 0..0);
        (0..3).for_each(|_| job.exchange());
        assert!(job.applies_backpressure());
        job
    }

    fn exchange(&mut self) {
        self.exchange_after(Duration::from_millis(100));
    }

    /// Plans a round, whose frames wait for the link for `delay`. The peer then answers at once.
    fn exchange_after(&mut self, delay: Duration) {
        self.outbound
            .plan_frames(self.now, 0, &self.allowance)
            .unwrap();
        self.now += delay;
        while let Some(item) = self.outbound.next_item() {
            self.outbound.sending(self.now);
            self.outbound.applied(&Runs::new(), self.now).unwrap();
            let Item::Ready(frame) = item else { continue };
            let payload = frame.payload.iter().map(|part| part.len()).sum();
            self.largest_payload = self.largest_payload.max(payload);
            if let Message::Checkpoint(checkpoint) = frame.message {
                self.outbound.saved(checkpoint.number);
                self.checkpoints += 1;
            }
        }
    }

    fn applies_backpressure(&self) -> bool {
        self.outbound
            .backpressure_limit(self.now, &self.allowance)
            .is_some()
    }
}

#[test]
fn a_thin_disk_that_fills_ahead_of_the_first_pass_is_not_taken_for_nearly_copied() {
    let mut job = Move::of(8 * MIB, 0..MIB);
    write(&job.source, MIB..8 * MIB);
    for frames_sent in 1..=7 * MIB / FRAME_BYTES {
        job.exchange();
        assert!(
            !job.applies_backpressure(),
            "held back after {frames_sent} frames"
        );
    }
    assert!((MIB / 2..2 * MIB).contains(&job.outbound.bytes_remaining()));
}

#[test]
fn a_thin_disk_whose_data_is_all_left_for_the_second_pass_gets_that_pass_at_full_speed() {
    let mut job = Move::of(1024 * MIB, 0..2 * MIB);
    while job.outbound.bytes_remaining() > MIB / 2 {
        job.exchange();
        assert!(!job.applies_backpressure());
    }
    (0..10).for_each(|_| job.exchange());
    assert!(job.applies_backpressure() && job.outbound.is_caught_up());
}

#[test]
fn copying_keeps_its_share_though_the_link_is_never_free_when_a_write_is_planned() {
    let mut job = Move::converging();
    write(&job.source, 8 * MIB..9 * MIB);
    job.exchange();
    job.outbound
        .peer_tracker()
        .backlog()
        .mark(BlockRange::covering(8 * MIB..9 * MIB));
    job.allowance.may_copy = false;
    for _ in 0..8 {
        write(&job.source, 0..MIB);
        job.exchange();
    }
    assert_eq!(job.outbound.bytes_remaining(), 0);
}

#[test]
fn a_standby_is_seeded_though_another_copy_takes_all_the_tokens_for_copying() {
    let mut job = Move::to_standby(4 * MIB, 0..4 * MIB);
    while job.outbound.bytes_remaining() > 3 * MIB {
        job.exchange();
    }
    job.allowance.may_copy = false;
    // A seventh of these writes is more than the whole disk.
    for _ in 0..32 {
        write(&job.source, 0..MIB);
        job.exchange_after(Duration::from_millis(200));
    }
    assert_eq!(job.outbound.bytes_remaining(), 0);
    assert!(job.outbound.is_caught_up());
}

#[test]
fn a_large_write_goes_in_frames_that_are_short_on_its_link() {
    let mut job = Move::converging();
    write(&job.source, 0..2 * MIB);
    job.exchange();
    assert_eq!(job.largest_payload as u64, FRAME_BYTES);
    assert_eq!(job.outbound.lag_bytes(), 0);
}

#[test]
fn time_spent_waiting_for_the_link_is_not_taken_for_a_slow_sync() {
    let mut job = Move::converging();
    job.outbound.prepare(Epoch(1), &OtherCopies::default());
    job.exchange();
    job.checkpoints = 0;
    while !job.outbound.is_prepared() {
        write(&job.source, 0..MIB);
        job.exchange_after(Duration::from_millis(900));
    }
    // The last planning round begins a routine checkpoint, after the one round of syncing.
    assert!(job.checkpoints <= 2, "{} syncs", job.checkpoints);
}

#[test]
fn a_background_move_copies_even_the_hottest_data_in_its_first_pass() {
    let mut job = Move::of(1024 * MIB, 0..2 * MIB);
    job.allowance.is_background = true;
    while !(job.outbound.peer_tracker().backlog().unscanned()).is_empty() {
        job.exchange();
    }
    assert_eq!(job.outbound.bytes_remaining(), 0);
}

#[test]
fn a_background_move_never_slows_a_guest_that_outruns_it_and_mirrors_again_afterwards() {
    let mut job = Move::of(16 * MIB, 0..0);
    job.allowance.is_background = true;
    for round in 0..40 {
        write(&job.source, round % 4 * MIB..(round % 4 + 1) * MIB);
        job.exchange();
        assert!(!job.applies_backpressure());
    }
    assert!(job.outbound.bytes_remaining() > MIB);
    (0..4 * MIB / FRAME_BYTES + 2).for_each(|_| job.exchange());
    assert!(job.outbound.peer_tracker().backlog().is_mirroring());
    assert!(!job.applies_backpressure());

    job.allowance.is_background = false;
    job.exchange();
    assert!(job.applies_backpressure());
}

impl Move {
    /// Lets a held move take in the time and its peer's answers. Returns whether it is ready.
    fn hold(&mut self) -> bool {
        self.outbound
            .mirror_strictly(true, self.now, &self.allowance);
        self.outbound.answer_writes();
        self.outbound.is_ready()
    }

    /// Makes a move that has caught up, and that may slow its guest.
    fn granted() -> Self {
        let job = Self::converging();
        job.source.backpressure().grant(Some(CopyId(2)));
        job.source.gate().open();
        job
    }

    /// Begins a guest's write, and returns a function that tells whether it has been acknowledged.
    fn begin_write(&self) -> impl FnMut() -> bool + use<> {
        let source = Arc::clone(&self.source);
        let request = Request::Write {
            offset: 0,
            data: vec![2; 4096].into(),
            fua: false,
        };
        let write = async move {
            source
                .execute(Requester::Plain, request, std::future::pending())
                .await
        };
        let mut write = Box::pin(write);
        let mut is_answered = move || {
            block_on(poll_immediate(&mut write))
                .map(Result::unwrap)
                .is_some()
        };
        assert!(!is_answered(), "only the source has the write");
        self.source.apply_staged().unwrap();
        is_answered
    }
}

#[test]
fn a_write_during_a_ready_move_is_acknowledged_once_the_destination_has_it() {
    let mut job = Move::granted();
    assert!(job.hold());
    let mut is_answered = job.begin_write();
    assert!(job.hold() && !is_answered());
    job.exchange_after(Duration::from_millis(1));
    assert!(job.hold() && is_answered());
}

#[test]
fn a_move_is_ready_only_once_the_writes_that_did_not_wait_have_arrived() {
    for (lead_bytes, stops_guest) in [(4096, true), (MIB, false)] {
        let mut job = Move::granted();
        write(&job.source, 0..lead_bytes);
        assert!(!job.hold());
        assert_eq!(job.source.backpressure().is_awaiting(), stops_guest);
        job.exchange();
        assert!(job.hold());
    }
}

#[test]
fn a_guest_that_is_far_beyond_its_window_may_write_one_byte_for_every_two_that_arrive() {
    for is_standby in [false, true] {
        let mut job = Move::open(16 * MIB, 0..0, is_standby);
        job.allowance.bytes_per_second = None;
        (0..5).for_each(|_| job.exchange());
        write(&job.source, 0..8 * MIB);
        let plan = |job: &mut Move| job.outbound.plan_frames(job.now, 0, &job.allowance);
        plan(&mut job).unwrap();
        assert_eq!(job.outbound.bytes_lacking() >= 8 * MIB, is_standby);

        job.source.backpressure().grant(Some(CopyId(2)));
        job.allowance.bytes_per_second = Some(1_000_000);
        plan(&mut job).unwrap();
        let before = job.outbound.arrived();
        while job.outbound.arrived() == before {
            job.outbound.next_item().unwrap();
            job.outbound.sending(job.now);
            job.outbound.applied(&Runs::new(), job.now).unwrap();
        }
        assert!(job.outbound.lag_bytes() > MIB);
        let earned = (job.outbound.arrived() - before) / 2;
        assert_eq!(
            job.outbound.backpressure_limit(job.now, &job.allowance),
            Some(job.source.backpressure().written() + earned)
        );
    }
}

#[test]
fn a_silent_destination_ends_the_readiness_before_its_guest_is_let_go() {
    let mut job = Move::granted();
    assert!(job.hold());
    let mut is_answered = job.begin_write();
    job.outbound
        .plan_frames(job.now, 0, &job.allowance)
        .unwrap();
    let frames = std::iter::from_fn(|| job.outbound.next_item()).count();
    (0..frames).for_each(|_| job.outbound.sending(job.now));
    let start = job.now;
    for (millis, expected) in [
        (499, (true, false)),
        (500, (false, false)),
        (600, (false, true)),
    ] {
        job.now = start + Duration::from_millis(millis);
        assert_eq!((job.hold(), is_answered()), expected, "after {millis} ms");
    }

    (0..frames).for_each(|_| job.outbound.applied(&Runs::new(), job.now).unwrap());
    job.exchange();
    assert!(!job.hold());
    job.now += Duration::from_secs(2);
    assert!(job.hold());
}

#[test]
fn no_write_waits_for_a_stream_that_has_ended_or_lost_its_grant() {
    for has_ended in [false, true] {
        let mut job = Move::granted();
        assert!(job.hold());
        let mut is_answered = job.begin_write();
        if has_ended {
            drop(job.outbound);
        } else {
            job.source.backpressure().grant(None);
            assert!(!job.hold());
        }
        assert!(is_answered());
    }
}
