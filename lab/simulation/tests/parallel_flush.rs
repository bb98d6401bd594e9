//! A flush that an owner and its sync standby make durable at the same time.

use std::cell::OnceCell;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, Wake};
use std::time::Instant;

use futures_util::FutureExt;
use tidewater_device::Request;
use tidewater_mirror::{Inbound, Item, Message, Outbound, SendAllowance};
use tidewater_ownership::{CopyId, DurableEpochs, Epoch, Requester};
use tidewater_simulation::{Disk, Fault, interleaved, new_identity, seeds};
use tidewater_volume::storage::{Limits, block_on};
use tidewater_volume::{BLOCK_BYTES, Runs, StandbyProgress, Volume, pieces};

const STANDBY: CopyId = CopyId(2);
const EPOCH: Epoch = Epoch(1);
const BLOCKS: usize = 4;
const SIZE_BYTES: u64 = BLOCKS as u64 * BLOCK_BYTES;
const ALLOWANCE: SendAllowance = SendAllowance {
    frame_bytes: 1 << 20,
    compared_bytes_min: 0,
    may_copy: true,
    bytes_per_second: None,
    other_moves: 0,
    is_background: false,
};

struct Pair {
    disks: [Disk; 2],
    owner: Arc<Volume>,
    standby: Arc<Volume>,
    outbound: Outbound,
    inbound: Inbound,
    /// Time stands still, so that no heartbeat stores a position.
    now: Instant,
}

impl Pair {
    fn new(limits: Limits) -> Self {
        let disks = [Disk::new(limits), Disk::new(limits)];
        let [owner, standby] = [(&disks[0], CopyId(1)), (&disks[1], STANDBY)].map(|(disk, id)| {
            Arc::new(Volume::create(Arc::new(disk.clone()), &new_identity(id), SIZE_BYTES).unwrap())
        });
        let epochs = DurableEpochs {
            won: EPOCH,
            asked: EPOCH,
            fence: EPOCH,
            ..owner.epochs()
        };
        owner.persist_epochs(epochs).unwrap();
        owner.become_owner().unwrap();
        owner.gate().open();
        let now = Instant::now();
        let (inbound, hello) = Inbound::open(&standby, 0).unwrap();
        let outbound = Outbound::open(&owner, STANDBY, true, &hello, now).unwrap();
        let mut pair = Self {
            disks,
            owner,
            standby,
            outbound,
            inbound,
            now,
        };
        while !pair.outbound.is_caught_up() {
            pair.exchange();
        }
        pair.owner.sync_acks().engage(STANDBY);
        pair.owner.trust_tails(EPOCH);
        pair
    }

    /// Makes one round trip, and returns its messages.
    fn exchange(&mut self) -> Vec<Message> {
        self.outbound.plan_frames(self.now, 0, &ALLOWANCE).unwrap();
        let mut messages = Vec::new();
        while let Some(item) = self.outbound.next_item() {
            let frame = match item {
                Item::Ready(frame) => frame,
                Item::Unread(batch) => self.outbound.reader().read(&batch).unwrap(),
            };
            self.outbound.sending(self.now);
            messages.push(frame.message.clone());
            self.inbound
                .apply(frame.message, frame.payload.concat().into())
                .unwrap();
            self.outbound.applied(&Runs::new(), self.now).unwrap();
        }
        messages
    }

    /// Serves `request`, and returns the messages that this has taken.
    fn execute(&mut self, request: Request) -> Vec<Message> {
        let owner = Arc::clone(&self.owner);
        let mut reply = pin!(owner.execute(Requester::Plain, request, std::future::pending()));
        let mut messages = Vec::new();
        while poll(&mut reply).transpose().unwrap().is_none() {
            let sent = self.exchange();
            if sent.is_empty() {
                owner.apply_staged().unwrap();
            }
            messages.extend(sent);
        }
        messages
    }

    fn write(&mut self, block: usize, mark: u8) -> Vec<Message> {
        let (offset, data) = (block as u64 * BLOCK_BYTES, vec![mark; 4096].into());
        self.execute(Request::Write {
            offset,
            data,
            fua: false,
        })
    }
}

/// Polls `work` for as long as it wakes itself, as simulated writes do.
fn poll<T>(mut work: impl Future<Output = T> + Unpin) -> Option<T> {
    struct Flag(AtomicBool);
    impl Wake for Flag {
        fn wake(self: Arc<Self>) {
            self.0.store(true, Relaxed);
        }
    }
    let is_woken = Arc::new(Flag(true.into()));
    let waker = Arc::clone(&is_woken).into();
    block_on(async {
        while is_woken.0.swap(false, Relaxed) {
            if let Poll::Ready(result) = work.poll_unpin(&mut Context::from_waker(&waker)) {
                return Some(result);
            }
        }
        None
    })
}

fn restart(disk: &Disk, fault: Fault) -> Arc<Volume> {
    disk.crash(fault);
    disk.restart();
    Arc::new(Volume::open(Arc::new(disk.clone())).unwrap().unwrap())
}

#[test]
fn an_owner_takes_over_no_sector_that_was_not_written() {
    let mut pair = Pair::new(Limits::default());
    let mut write = |offset, fua| {
        let data = vec![1; 512].into();
        pair.execute(Request::Write { offset, data, fua })
    };
    write(512, true);
    write(8704, false);

    let standby = restart(&pair.disks[1], Fault::Kill);
    // Only the first recovery has the log.
    for _ in 0..2 {
        let owner = restart(&pair.disks[0], Fault::PowerCut);
        let opened = standby.replica().open_tail(owner.durable_position());
        let tail = Vec::from_iter(opened.unwrap().unwrap().1.bytes.iter());
        let taken = Vec::from_iter(owner.adopt_tail(&tail).unwrap().iter());
        assert_eq!(taken, [512..1024, 8704..9216]);
    }
}

#[test]
fn a_commit_waits_for_one_sync_and_adds_no_batch() {
    let mut pair = Pair::new(Limits::default());
    for _ in 0..2 {
        pair.owner.trust_tails(EPOCH);
        pair.write(0, 1);
        pair.execute(Request::Flush);
    }
    let stored = pair.standby.durable_position();
    let tracker = pair.owner.tracker().unwrap();
    assert_eq!(
        stored.sequence,
        tracker.front().logged,
        "the first flush rests on no tail"
    );

    pair.write(0, 2);
    let wanted = Rc::new(OnceCell::new());
    let (owner, first) = (Arc::clone(&pair.owner), Rc::clone(&wanted));
    let note_wanted = move || _ = first.set(owner.sync_acks().wanted(STANDBY).unwrap());
    let messages = interleaved(note_wanted, || pair.execute(Request::Flush));
    let StandbyProgress {
        synced, received, ..
    } = *wanted.get().unwrap();
    assert_eq!(
        synced,
        stored.sequence.next(),
        "the standby syncs while the owner does"
    );
    assert_eq!(received, stored.sequence);
    assert!(matches!(
        messages[..],
        [Message::Tail { durably: false, .. }, Message::Sync]
    ));
    assert_eq!(
        pair.standby.highest_known_position().sequence,
        synced,
        "the standby hears of the flush"
    );
    assert_eq!(
        pair.standby.durable_position(),
        stored,
        "the standby writes only one record"
    );
    assert_eq!(tracker.front().newest, stored.sequence.next());
    for disk in &pair.disks {
        let volume = restart(disk, Fault::PowerCut);
        assert_eq!(volume.image().read(0..BLOCK_BYTES).unwrap(), [2; 4096]);
    }
}

#[test]
fn no_flush_rests_on_the_tail_of_a_standby_that_is_known_to_differ() {
    let mut pair = Pair::new(Limits::default());
    pair.outbound.spare_peers_blocks(0);
    for mark in 1..4 {
        pair.write(0, mark);
        pair.execute(Request::Flush);
        assert_eq!(pair.standby.durable_position(), pair.owner.sent_position());
    }
}

#[test]
fn a_rollback_of_the_owner_is_noticed_or_undone_and_a_power_cut_is_never_taken_for_one() {
    seeds(0..1500, || {
        let limits = Limits {
            commit_bytes: fastrand::u64(0..4) * BLOCK_BYTES,
            segment_bytes: fastrand::u64(1..64 << 10),
            log_step_bytes: 64 << 10,
            ..Limits::default()
        };
        let mut pair = Pair::new(limits);
        let (mut written, mut flushed) = ([0; BLOCKS], [0; BLOCKS]);
        let mut saved_state = None;
        for mark in 1..fastrand::u8(2..30) {
            match fastrand::u8(..8) {
                0 => {
                    saved_state = Some((
                        pair.disks[0].save_beside_image(),
                        pair.disks[0].save_image(),
                    ));
                    continue;
                }
                1 => {
                    pair.owner.apply_staged().unwrap();
                    while pair.standby.replica().fold_some().unwrap() {}
                    continue;
                }
                2..5 => {
                    flushed = written;
                    pair.execute(Request::Flush)
                }
                _ => {
                    let block = fastrand::usize(..BLOCKS);
                    written[block] = mark;
                    pair.write(block, mark)
                }
            };
        }

        let is_rolled_back = saved_state.is_some();
        if let Some((files, image)) = saved_state {
            pair.disks[0].revert_beside_image(files);
            pair.disks[0].revert_image(image);
        }
        let mut owner = restart(&pair.disks[0], Fault::PowerCut);
        let standby =
            match fastrand::choice([None, Some(Fault::Kill), Some(Fault::PowerCut)]).unwrap() {
                Some(fault) => restart(&pair.disks[1], fault),
                None => pair.standby,
            };
        if standby.highest_known_position() > owner.durable_position() {
            return assert!(is_rolled_back, "a power cut needs no operator");
        }
        // The first try is cut short.
        for blocks_max in [fastrand::usize(..BLOCKS), BLOCKS] {
            if let Some((reader, tail)) = standby
                .replica()
                .open_tail(owner.durable_position())
                .unwrap()
            {
                let lacking = owner
                    .adopt_tail(&Vec::from_iter(tail.bytes.iter()))
                    .unwrap();
                let blocks = lacking.iter().flat_map(|bytes| pieces(bytes, BLOCK_BYTES));
                for bytes in blocks.take(blocks_max) {
                    owner
                        .put_back(bytes.start, &reader.read(bytes).unwrap().into())
                        .unwrap();
                }
                if blocks_max == BLOCKS {
                    owner.end_interrupted_writes().unwrap();
                }
            }
            owner = restart(&pair.disks[0], Fault::PowerCut);
            assert_eq!(
                owner.durable_position().epoch,
                EPOCH,
                "the image still fits its logs"
            );
        }
        let image = owner.image().read(0..SIZE_BYTES).unwrap();
        let is_kept = |(block, mark): (&[u8], u8)| block.iter().all(|byte| *byte >= mark);
        assert!(
            image.chunks(4096).zip(flushed).all(is_kept),
            "a flushed write is lost unnoticed"
        );
    });
}
