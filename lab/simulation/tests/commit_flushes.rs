//! A commit takes one flush on each host. Each stands for 1 ms here, and all work in the background is done at that pace.

use std::future::{pending, poll_fn};
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use tidewater_device::Request;
use tidewater_mirror::{Inbound, Item, Outbound, Reply, SendAllowance, Step};
use tidewater_ownership::{CopyId, DurableEpochs, Epoch, Requester};
use tidewater_simulation::{Disk, new_identity, with_checksums};
use tidewater_volume::{BLOCK_BYTES, Runs, Volume, block_on};

const REPLICA: CopyId = CopyId(2);
const EPOCH: Epoch = Epoch(1);
const SIZE_BYTES: u64 = 1 << 30;
/// The log grows during the first of these.
const ROUNDS: [u64; 2] = [1500, 4000];
const ALLOWANCE: SendAllowance = SendAllowance {
    frame_bytes: 1 << 20,
    compared_bytes_min: 0,
    may_copy: true,
    bytes_per_second: None,
    other_moves: 0,
    is_background: false,
};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Replica {
    None,
    Destination,
    AsyncStandby,
    SyncStandby,
}

struct Site {
    volumes: [Arc<Volume>; 2],
    stream: Option<(Outbound, Inbound)>,
    now: Instant,
}

impl Site {
    fn new(disks: &[Disk; 2], replica: Replica) -> Self {
        let volumes = [(&disks[0], CopyId(1)), (&disks[1], REPLICA)].map(|(disk, id)| {
            let volume = Volume::create(Arc::new(disk.clone()), &new_identity(id), SIZE_BYTES);
            let volume = Arc::new(volume.unwrap());
            volume.allow_newest_format();
            let sums = volume.image().checksums().unwrap();
            sums.start();
            sums.keep_up().unwrap();
            volume
        });
        let (owner, now) = (Arc::clone(&volumes[0]), Instant::now());
        let epochs = DurableEpochs {
            won: EPOCH,
            asked: EPOCH,
            fence: EPOCH,
            ..owner.epochs()
        };
        owner.persist_epochs(epochs).unwrap();
        owner.become_owner().unwrap();
        owner.gate().open();
        owner.track(|_| Ok(())).unwrap();
        let stream = (replica != Replica::None).then(|| {
            let (inbound, hello) = Inbound::open(&volumes[1], 0).unwrap();
            let is_standby = replica != Replica::Destination;
            let outbound = Outbound::open(&owner, REPLICA, is_standby, &hello, now);
            (outbound.unwrap(), inbound)
        });
        let mut site = Self {
            volumes,
            stream,
            now,
        };
        while (site.stream.as_ref()).is_some_and(|(outbound, _)| !outbound.is_caught_up()) {
            site.exchange();
        }
        if replica == Replica::SyncStandby {
            owner.sync_acks().engage(REPLICA);
            owner.trust_tails(EPOCH);
        }
        site
    }

    fn exchange(&mut self) {
        let Some((outbound, inbound)) = &mut self.stream else {
            return;
        };
        outbound.plan_frames(self.now, 0, &ALLOWANCE).unwrap();
        while let Some(item) = outbound.next_item() {
            let frame = match item {
                Item::Ready(frame) => frame,
                Item::Unread(batch) => outbound.reader().read(&batch).unwrap(),
            };
            outbound.sending(self.now);
            let step = inbound.apply(frame.message, frame.payload.concat().into());
            outbound.applied(&Runs::new(), self.now).unwrap();
            if let Step::Save(checkpoint) = step.unwrap()
                && let Reply::Saved { checkpoint, .. } =
                    Inbound::save(&self.volumes[1], checkpoint).unwrap()
            {
                outbound.saved(checkpoint);
                let (tracker, peer) = (outbound.tracker(), outbound.peer_tracker());
                tracker.complete_checkpoint(peer, checkpoint).unwrap();
            }
        }
    }

    fn execute(&mut self, request: Request) {
        let owner = Arc::clone(&self.volumes[0]);
        let mut reply = pin!(owner.execute(Requester::Plain, request, pending()));
        while block_on(poll_fn(|it| {
            Poll::Ready(reply.as_mut().poll(it).map(Result::unwrap))
        }))
        .is_pending()
        {
            self.exchange();
        }
    }

    /// Commits to a block that has never been written, and then does what is due `millis` after the start.
    fn commit(&mut self, millis: u64) {
        let (offset, data) = (7 * millis * BLOCK_BYTES, vec![1; 4096].into());
        self.execute(Request::Write {
            offset,
            data,
            fua: false,
        });
        self.execute(Request::Flush);
        self.now += Duration::from_millis(1);
        let [owner, replica] = self.volumes.clone();
        if millis.is_multiple_of(5) {
            owner.apply_staged().unwrap();
            self.exchange();
            while replica.replica().fold_some().unwrap() {}
        }
        if millis.is_multiple_of(250) {
            owner.bump_durable_sequence().unwrap();
        }
        if millis.is_multiple_of(2000) {
            owner.tracker().unwrap().record_sync().unwrap();
            for volume in [owner, replica] {
                volume.image().checksums().unwrap().keep_up().unwrap();
            }
        }
    }
}

fn expect_one_flush(replica: Replica) {
    let disks = [Disk::default(), Disk::default()];
    let mut site = with_checksums(|| Site::new(&disks, replica));
    let mut task = site.volumes[0].tracker().unwrap().task().unwrap();
    // At this time only the work that cannot wait is due.
    let early = site.now.checked_sub(Duration::from_secs(1)).unwrap();
    let mut millis = 1..;
    let [_, shares] = ROUNDS.map(|commits| {
        let before = disks.each_ref().map(Disk::syncs);
        for (_, millis) in (0..commits).zip(&mut millis) {
            site.commit(millis);
            task.start_due(early);
            while block_on(task.finish_one(|| early)) {}
        }
        [0, 1].map(|host| 1000 * (disks[host].syncs() - before[host]) / commits)
    });
    println!("flushes for 1000 commits on the owner and on the replica: {shares:?}");
    assert!((1000..=1050).contains(&shares[0]) && shares[1] <= 1050);
    assert!(replica != Replica::SyncStandby || shares[1] >= 1000);
}

#[test]
fn a_commit_takes_one_flush_with_no_replica() {
    expect_one_flush(Replica::None);
}

#[test]
fn a_commit_takes_one_flush_during_a_move() {
    expect_one_flush(Replica::Destination);
}

#[test]
fn a_commit_takes_one_flush_with_an_async_standby() {
    expect_one_flush(Replica::AsyncStandby);
}

#[test]
fn a_commit_takes_one_flush_on_each_host_with_a_sync_standby() {
    expect_one_flush(Replica::SyncStandby);
}
