//! Disks go back to their snapshots and are cloned from them, amid handoffs, failovers, trims, growth, crashes and full drives.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tidewater_device::Request;
use tidewater_ownership::SnapshotId;
use tidewater_simulation::{Fault, Peer, seeds, with_checksums};
use tidewater_volume::{RevertStep, Volume, WriteOp};

use crate::{HOSTS, PEERS, Story, any, held};

/// What must have happened often enough for the test to show anything.
#[derive(Clone, Copy, Debug)]
enum Event {
    Story,
    Revert,
    RevertCutShort,
    RevertHandedOver,
    RevertFailedOver,
    Clone,
    Refused,
}

#[derive(Default)]
struct Counts([AtomicU64; 7]);

impl Counts {
    fn add(&self, event: Event) {
        self.0[event as usize].fetch_add(1, Relaxed);
    }

    fn of(&self, event: Event) -> u64 {
        self.0[event as usize].load(Relaxed)
    }
}

/// Gives `write` all that takes `volume` back to the snapshot, as an agent does. Returns whether it has got to the end.
fn write_back(
    volume: &Arc<Volume>,
    id: SnapshotId,
    mut write: impl FnMut(WriteOp) -> bool,
) -> bool {
    let (Ok(Some(snapshot)), mut offset) = (volume.open_snapshot(id), 0) else {
        return false;
    };
    while offset < volume.size_bytes() {
        let found = (volume.apply_staged().ok())
            .and_then(|()| volume.writes_back_to(&snapshot, offset).ok());
        let Some(RevertStep {
            writes: mut requests,
            next,
            ..
        }) = found.filter(|it| it.lost.is_empty())
        else {
            return false;
        };
        // An agent submits them all at once.
        fastrand::shuffle(&mut requests);
        let mut writes = requests.into_iter().map(|request| match request {
            Request::Write { offset, data, .. } => WriteOp::Data { offset, data },
            Request::Zero { offset, length, .. } => WriteOp::zero(offset..offset + length),
            other => panic!("a revert only writes: {other:?}"),
        });
        if !writes.all(&mut write) {
            return false;
        }
        offset = next;
    }
    true
}

impl Story {
    fn any_snapshot(&self, host: Option<Peer>) -> Option<SnapshotId> {
        fastrand::choice(held(self.world.volume(host)))
    }

    /// Checks that `volume` has the snapshot's contents, and zeroes wherever it has grown since.
    fn expect_reverted(&self, volume: &Volume, id: SnapshotId) {
        volume.apply_staged().unwrap();
        let found = volume.image().read(0..volume.size_bytes()).unwrap();
        let mut expected = self.contents[&id].clone();
        expected.resize(found.len(), 0);
        assert!(found == expected, "a reverted disk is not its snapshot");
    }

    /// Lets anything happen that may between two writes of a revert to `id`, unless that would start the revert over.
    fn go_on_beside(&mut self, id: SnapshotId) {
        let (owner, peer) = (Arc::clone(self.world.volume(None)), any(&PEERS));
        match fastrand::u8(..10) {
            0 => drop(self.world.flush()),
            1 => self.world.disconnect(peer),
            2..5 => {
                self.world.connect(peer);
                owner.apply_staged().ok();
                self.world.exchange(peer);
            }
            5 => {
                let other = self.any_snapshot(None).filter(|it| *it != id);
                owner.release_snapshots(|it| Some(it.id) == other).ok();
                owner.keep_up_history().ok();
            }
            6 => drop(self.send(peer, |_| {})),
            7 if !self.world.disk(None).is_down() => self.world.grow(fastrand::u64(1..12)),
            _ => {}
        }
    }

    /// Makes at most `writes_max` of a revert's writes, and returns whether that has ended it durably.
    fn try_revert(&mut self, id: SnapshotId, mut writes_max: u32) -> bool {
        let owner = Arc::clone(self.world.volume(None));
        let write = |write| {
            self.go_on_beside(id);
            writes_max = writes_max.saturating_sub(1);
            self.world.submit_write(&write) && writes_max > 0
        };
        write_back(&owner, id, write) && self.world.flush()
    }

    fn revert(&mut self, id: SnapshotId, counts: &Counts) {
        for _ in 0..fastrand::u8(..3) {
            let crash = any(&[Fault::Kill, Fault::PowerCut]);
            if fastrand::u8(..3) > 0 {
                self.world.disk(None).arm(crash, fastrand::u32(..100));
                if !self.try_revert(id, u32::MAX) {
                    counts.add(Event::RevertCutShort);
                }
                self.world.disk(None).heal();
                self.world.crash(None, crash);
            } else if !self.try_revert(id, fastrand::u32(1..4)) {
                let peer = any(&PEERS);
                self.send_all(peer);
                self.world.hand_over(peer);
                counts.add(Event::RevertHandedOver);
            }
            self.check();
        }
        assert!(
            self.try_revert(id, u32::MAX),
            "a sound disk is not reverted"
        );
        if fastrand::bool() {
            self.world.crash(None, Fault::PowerCut);
        }
        self.expect_reverted(self.world.volume(None), id);
        assert!(held(self.world.volume(None)).contains(&id));
        self.world.converge(any(&PEERS));
        counts.add(Event::Revert);
    }

    /// Has the standby take the disk from whichever point of a revert it has, and end that. This ends the story.
    fn fail_over_amid_revert(&mut self, counts: &Counts) {
        self.send_all(Peer::Standby);
        let Some(id) = self.any_snapshot(None) else {
            return;
        };
        self.try_revert(id, fastrand::u32(1..6));
        let before = held(self.world.volume(Some(Peer::Standby)));
        self.world.fail_over();
        let heir = self.world.volume(Some(Peer::Standby));
        assert_eq!(held(heir), before, "a failover has cost a snapshot");
        assert!(write_back(heir, id, |it| heir.write_blocking(&it).is_ok()));
        self.expect_reverted(heir, id);
        counts.add(Event::RevertFailedOver);
    }

    /// Copies the parts of a snapshot that it does not call holes, as a clone does, while the story goes on.
    fn clone_snapshot(&mut self, id: SnapshotId, counts: &Counts) {
        let owner = Arc::clone(self.world.volume(None));
        let snapshot = owner.open_snapshot(id).unwrap().unwrap();
        let mut clone = Vec::new();
        while let start = clone.len() as u64
            && start < snapshot.size_bytes()
        {
            let end = (snapshot.size_bytes()).min(start + any(&[4096, 16 << 10, 64 << 10]));
            let extent = snapshot.extents(start..end).map(|it| it[0]);
            match fastrand::u8(..12) {
                0 => self.step(),
                1 => self.fill_drive(counts),
                _ => self.stir(),
            }
            let has_restarted = !Arc::ptr_eq(&owner, self.world.volume(None));
            if has_restarted || !held(&owner).contains(&id) {
                return;
            }
            let extent = extent.unwrap();
            clone.extend(match extent.hole {
                true => vec![0; usize::try_from(extent.length).unwrap()],
                false => snapshot.read(start..start + extent.length).unwrap(),
            });
        }
        assert!(clone == self.contents[&id], "a clone is not its snapshot");
        counts.add(Event::Clone);
    }

    /// Has the guest write, or the disk go back, while the owner's drive is full. The world checks that every
    /// acknowledged write lands.
    fn fill_drive(&mut self, counts: &Counts) {
        let owner = Arc::clone(self.world.volume(None));
        let (before, revert_to) = (held(&owner), self.any_snapshot(None));
        self.world.disk(None).arm(Fault::Full, fastrand::u32(..20));
        if let Some(id) = revert_to.filter(|_| fastrand::bool()) {
            write_back(&owner, id, |it| self.world.submit_write(&it));
        }
        for _ in 0..fastrand::u8(..6) {
            if !self.world.write_at_random() {
                counts.add(Event::Refused);
            }
        }
        self.world.flush();
        owner.apply_staged().ok();
        self.world.repair(None);
        let after = held(self.world.volume(None));
        let has_all = before.iter().all(|id| after.contains(id));
        assert!(has_all, "a full drive has cost a snapshot");
    }
}

#[test]
fn a_reverted_disk_and_a_clone_read_as_their_snapshot_and_change_no_other() {
    let counts = Counts::default();
    let tell = || {
        let mut story = Story::new();
        story.world.record_changes();
        story.world.write(0..fastrand::u64(1..=crate::SECTORS));
        for _ in 0..24 {
            match (fastrand::u8(..12), story.any_snapshot(None)) {
                (0, _) | (_, None) => drop(story.take()),
                (1..3, Some(id)) => story.revert(id, &counts),
                (3, Some(id)) => story.clone_snapshot(id, &counts),
                (4, _) => story.fill_drive(&counts),
                _ => story.step(),
            }
            story.stir();
            story.check();
        }
        story.fail_over_amid_revert(&counts);
        for id in held(story.world.volume(HOSTS[1])) {
            assert_eq!(story.unreadable_blocks(HOSTS[1], id), [0; 0]);
        }
        counts.add(Event::Story);
    };
    seeds(0..100, tell);
    seeds(100..200, || with_checksums(tell));
    let stories = counts.of(Event::Story);
    for event in [
        Event::Revert,
        Event::RevertCutShort,
        Event::RevertHandedOver,
        Event::RevertFailedOver,
        Event::Clone,
        Event::Refused,
    ] {
        let count = counts.of(event);
        println!("{event:?}: {count} in {stories} stories");
        assert!(stories < 100 || count > stories / 4, "too few");
    }
}
