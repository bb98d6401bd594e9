//! Replicas come to hold their owner's snapshots, while the guest writes, the streams lag, and hosts crash.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tidewater_ownership::{Snapshot, SnapshotId};
use tidewater_simulation::{Fault, Peer, World, seeds};
use tidewater_volume::storage::Limits;
use tidewater_volume::{SnapshotReceiver, SnapshotSender, Volume};

const SECTORS: u64 = 256;
const PEERS: [Peer; 2] = [Peer::Standby, Peer::Destination];

struct Story {
    world: World,
    /// What each snapshot that has been taken holds.
    contents: BTreeMap<SnapshotId, Vec<u8>>,
    transfers: u64,
}

fn any<T: Copy>(choices: &[T]) -> T {
    choices[fastrand::usize(..choices.len())]
}

fn held(volume: &Volume) -> Vec<SnapshotId> {
    Vec::from_iter(volume.snapshots().iter().map(|it| it.id))
}

impl Story {
    /// Lets the guest and the streams go on for a moment.
    fn stir(&mut self) {
        for _ in 0..fastrand::u8(..4) {
            let (start, peer) = (fastrand::u64(..SECTORS - 24), any(&PEERS));
            match fastrand::u8(..10) {
                _ if PEERS.iter().any(|it| self.world.disk(Some(*it)).is_down()) => return,
                0 => drop(self.world.flush()),
                1 => self.world.disconnect(peer),
                2 | 3 => {
                    self.world.connect(peer);
                    self.world.exchange(peer);
                }
                _ => self.world.write(start..start + fastrand::u64(1..24)),
            }
        }
    }

    fn take(&mut self) {
        let (owner, id) = (
            Arc::clone(self.world.volume(None)),
            SnapshotId(fastrand::u64(..)),
        );
        let snapshot = Snapshot {
            id,
            name: "monday".parse().unwrap(),
            taken_at: Default::default(),
            size_bytes: 0,
            disks: 1,
            listed: Default::default(),
        };
        Volume::take_snapshots(&[(Arc::clone(&owner), snapshot)]).unwrap();
        (self.contents).insert(id, owner.image().read(0..owner.size_bytes()).unwrap());
    }

    /// Sends `peer` one snapshot, and returns whether it lacked any.
    fn send(&mut self, peer: Peer, stir: impl Fn(&mut Self)) -> io::Result<bool> {
        let [owner, replica] = [None, Some(peer)].map(|it| Arc::clone(self.world.volume(it)));
        let sender =
            SnapshotSender::begin(&owner, replica.identity().copy, &held(&replica), |_| true)?;
        let Some(mut sender) = sender else {
            return Ok(false);
        };
        stir(self);
        let mut receiver = SnapshotReceiver::begin(&replica, sender.offer())?;
        stir(self);
        sender.accept(receiver.state())?;
        while let runs = sender.next_runs()?
            && !runs.is_empty()
        {
            stir(self);
            (runs.iter()).try_for_each(|(first, data)| receiver.add(*first, data))?;
        }
        stir(self);
        receiver.finish()?;
        self.transfers += 1;
        Ok(true)
    }

    fn check(&self) {
        for host in [None, Some(PEERS[0]), Some(PEERS[1])] {
            let volume = self.world.volume(host);
            for id in held(volume) {
                let view = volume.open_snapshot(id).unwrap().unwrap();
                let found = view.read(0..view.size_bytes()).unwrap();
                assert!(
                    found == self.contents[&id],
                    "snapshot {id} differs on {host:?}"
                );
            }
        }
    }

    fn step(&mut self) {
        let (peer, crash) = (any(&PEERS), any(&[Fault::Kill, Fault::PowerCut]));
        let host = any(&[None, Some(peer)]);
        match fastrand::u8(..16) {
            0..3 => self.take(),
            3 => {
                let volume = self.world.volume(host);
                let id = fastrand::choice(held(volume));
                volume.release_snapshots(|it| Some(it.id) == id).unwrap();
            }
            4 => self.world.volume(host).keep_up_history().unwrap(),
            5 => {
                let before = held(self.world.volume(host));
                self.world.crash(host, crash);
                let after = held(self.world.volume(host));
                assert!(
                    before.iter().all(|id| after.contains(id)),
                    "a crash has cost a snapshot"
                );
            }
            6 => self.world.grow(fastrand::u64(1..12)),
            7..10 => self.world.converge(peer),
            10 => {
                self.world.disk(Some(peer)).arm(crash, fastrand::u32(..120));
                self.send(peer, |_| {}).ok();
                self.world.crash(Some(peer), crash);
            }
            _ => drop(self.send(peer, Self::stir)),
        }
        self.stir();
        self.check();
    }
}

#[test]
fn a_snapshot_that_a_replica_holds_reads_as_its_instant() {
    let (stories, transfers) = (AtomicU64::new(0), AtomicU64::new(0));
    seeds(0..400, || {
        let limits = Limits {
            fold_bytes: any(&[1, 16 << 10, 4 << 20]),
            mirror_queue_bytes: any(&[16 << 10, 64 << 20]),
            ..Limits::default()
        };
        let (world, contents) = (World::new(SECTORS, 0..0, limits), BTreeMap::new());
        let mut story = Story {
            world,
            contents,
            transfers: 0,
        };
        (0..50).for_each(|_| story.step());
        transfers.fetch_add(story.transfers, Relaxed);
        stories.fetch_add(1, Relaxed);
        for peer in PEERS {
            story.world.converge(peer);
            story.world.exchange(peer);
            while story.send(peer, |_| {}).unwrap() {}
        }
        story.check();
    });
    let (stories, transfers) = (stories.into_inner(), transfers.into_inner());
    assert!(
        stories < 100 || transfers > 2 * stories,
        "only {transfers} snapshots were sent amid writes"
    );
}
