//! Replicas come to hold their owner's snapshots, while the guest writes, the streams lag, hosts crash and drives fail.

mod full_standbys;
mod indexes;
mod reverts;
mod shared_drive;

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tidewater_ownership::{CopyId, DurableEpochs, Epoch, Snapshot, SnapshotId};
use tidewater_simulation::{
    BadSector, Disk, Fault, Peer, World, new_identity, seeds, with_checksums,
};
use tidewater_volume::storage::{Directory, Limits};
use tidewater_volume::{
    BLOCK_BYTES, BlockRange, Migration, SnapshotReceiver, SnapshotSender, Volume, WriteOp,
    is_layer_file,
};

const SECTORS: u64 = 256;
const PEERS: [Peer; 2] = [Peer::Standby, Peer::Destination];
const HOSTS: [Option<Peer>; 3] = [None, Some(PEERS[0]), Some(PEERS[1])];

struct Story {
    world: World,
    /// What each snapshot that has been taken holds.
    contents: BTreeMap<SnapshotId, Vec<u8>>,
    transfers: u64,
    resumptions: u64,
    sent_blocks: u64,
}

fn any<T: Copy>(choices: &[T]) -> T {
    choices[fastrand::usize(..choices.len())]
}

fn held(volume: &Volume) -> Vec<SnapshotId> {
    Vec::from_iter(volume.snapshots().iter().map(|it| it.id))
}

fn layers(disk: &Disk) -> Vec<PathBuf> {
    let names = disk.list().into_iter().map(|(name, _)| name);
    names.filter(|it| is_layer_file(it)).collect()
}

impl Story {
    fn new() -> Self {
        let limits = Limits {
            fold_bytes: any(&[1, 16 << 10, 4 << 20]),
            mirror_queue_bytes: any(&[16 << 10, 64 << 20]),
            ..Limits::default()
        };
        Self {
            world: World::new(SECTORS, 0..0, limits),
            contents: BTreeMap::new(),
            transfers: 0,
            resumptions: 0,
            sent_blocks: 0,
        }
    }

    /// Returns a full disk with one snapshot, whose first eight blocks have been overwritten since.
    fn with_snapshot() -> (Self, SnapshotId) {
        let mut story = Self::new();
        story.world.record_changes();
        story.world.write(0..SECTORS);
        let id = story.take();
        story.world.write(0..64);
        assert!(story.world.flush());
        story.world.volume(None).apply_staged().unwrap();
        (story, id)
    }

    /// Lets the guest and the streams go on for a moment.
    fn stir(&mut self) {
        for _ in 0..fastrand::u8(..4) {
            let (start, peer) = (fastrand::u64(..SECTORS - 24), any(&PEERS));
            let sectors = start..start + fastrand::u64(1..24);
            match fastrand::u8(..11) {
                _ if PEERS.iter().any(|it| self.world.disk(Some(*it)).is_down()) => return,
                0 => drop(self.world.flush()),
                1 => self.world.disconnect(peer),
                2 | 3 => {
                    self.world.connect(peer);
                    self.world.exchange(peer);
                }
                4 => {
                    let trim = WriteOp::zero(sectors.start * 512..sectors.end * 512);
                    assert!(self.world.submit_write(&trim));
                }
                _ => self.world.write(sectors),
            }
        }
    }

    fn take(&mut self) -> SnapshotId {
        let owner = Arc::clone(self.world.volume(None));
        let snapshot @ Snapshot { id, .. } = new_snapshot();
        Volume::take_snapshots(&[(Arc::clone(&owner), snapshot)]).unwrap();
        // This may have begun the tracking of writes, whose first position a standby can then have.
        self.world.note_position();
        (self.contents).insert(id, owner.image().read(0..owner.size_bytes()).unwrap());
        id
    }

    /// Sends `peer` one snapshot, and returns whether it lacked any. The connection may break, and lose what it carried.
    fn send(&mut self, peer: Peer, stir: impl Fn(&mut Self)) -> io::Result<bool> {
        let [owner, replica] = [None, Some(peer)].map(|it| Arc::clone(self.world.volume(it)));
        let holds = replica.trusted_snapshots(&held(&owner))?;
        let sender = SnapshotSender::begin(&owner, replica.identity().copy, &holds, |_| true)?;
        let Some(mut sender) = sender else {
            return Ok(false);
        };
        stir(self);
        let mut receiver = SnapshotReceiver::begin(&replica, sender.offer())?;
        let mut late = Vec::new();
        let count = 'connection: loop {
            stir(self);
            let (state, received) = receiver.state();
            let mut differences = sender.accept(&state, &received)?;
            receiver.add(&std::mem::take(&mut late))?;
            while let Some(runs) = differences.read(any(&[1, 3, 256]) * BLOCK_BYTES)? {
                stir(self);
                if fastrand::u8(..12) == 0 {
                    self.resumptions += 1;
                    late = runs.into_iter().filter(|_| fastrand::bool()).collect();
                    if fastrand::bool() {
                        // The owner has forgotten its offer.
                        let to = replica.identity().copy;
                        let again = SnapshotSender::begin(&owner, to, &holds, |_| true)?;
                        sender = again.ok_or(io::ErrorKind::NotFound)?;
                        receiver.add(&std::mem::take(&mut late))?;
                        receiver = receiver.resume(sender.offer())?;
                    }
                    continue 'connection;
                }
                self.sent_blocks += runs.iter().map(|it| it.blocks.len()).sum::<u64>();
                receiver.add(&Vec::from_iter(
                    runs.into_iter().flat_map(|it| it.split(8192)),
                ))?;
            }
            break differences.count();
        };
        stir(self);
        receiver.finish(count)?;
        self.transfers += 1;
        Ok(true)
    }

    fn send_all(&mut self, peer: Peer) {
        self.world.converge(peer);
        self.world.exchange(peer);
        while self.send(peer, |_| {}).unwrap() {}
    }

    /// Returns the blocks of the snapshot that `host` cannot read. It must have all others right.
    fn unreadable_blocks(&self, host: Option<Peer>, id: SnapshotId) -> Vec<u64> {
        let view = self.world.volume(host).open_snapshot(id).unwrap().unwrap();
        let content = &self.contents[&id];
        assert_eq!(view.size_bytes(), content.len() as u64);
        if view
            .read(0..view.size_bytes())
            .is_ok_and(|it| it == *content)
        {
            return Vec::new();
        }
        let fails = |(block, right): &(u64, &[u8])| {
            let found = view.read(BlockRange::single(*block).to_bytes(view.size_bytes()));
            let check = |it: &Vec<u8>| assert!(it == right, "block {block} differs on {host:?}");
            found.inspect(check).is_err()
        };
        let blocks = (0..).zip(content.chunks(4096));
        blocks.filter(fails).map(|(block, _)| block).collect()
    }

    fn check(&self) {
        for host in HOSTS {
            for id in held(self.world.volume(host)) {
                assert_eq!(self.unreadable_blocks(host, id), [0; 0], "on {host:?}");
            }
        }
    }

    fn step(&mut self) {
        let (peer, crash) = (any(&PEERS), any(&[Fault::Kill, Fault::PowerCut]));
        let host = any(&[None, Some(peer)]);
        match fastrand::u8(..20) {
            0..3 => drop(self.take()),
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
                let has_all = before.iter().all(|id| after.contains(id));
                assert!(has_all, "a crash has cost a snapshot");
            }
            6 => self.world.grow(fastrand::u64(1..12)),
            7..10 => self.world.converge(peer),
            10 => {
                self.world.disk(Some(peer)).arm(crash, fastrand::u32(..120));
                self.send(peer, |_| {}).ok();
                self.world.crash(Some(peer), crash);
            }
            11 => {
                let fault = any(&[Fault::Error, Fault::Full]);
                self.world.disk(Some(peer)).arm(fault, fastrand::u32(..120));
                self.send(peer, Self::stir).ok();
                self.world.disk(Some(peer)).heal();
                self.world.crash(Some(peer), crash);
            }
            12 => {
                self.send_all(peer);
                let before = held(self.world.volume(None));
                self.world.hand_over(peer);
                let after = held(self.world.volume(None));
                let has_all = before.iter().all(|id| after.contains(id));
                assert!(has_all, "a handoff has cost a snapshot");
            }
            13 => {
                let replica = Arc::clone(self.world.volume(Some(peer)));
                let before = held(&replica);
                // This is what a repair begins with.
                replica
                    .replica()
                    .keep_replaced(1, &vec![BlockRange::single(0)])
                    .ok();
                self.send(peer, Self::stir).ok();
                let has_all = before.iter().all(|id| held(&replica).contains(id));
                assert!(has_all, "a doubt has cost a snapshot");
            }
            _ => drop(self.send(peer, Self::stir)),
        }
        self.stir();
        self.check();
    }
}

/// Returns what a record would say of a new snapshot.
fn new_snapshot() -> Snapshot {
    Snapshot {
        id: SnapshotId(fastrand::u64(..)),
        name: "monday".parse().expect("it is a name"),
        taken_at: Default::default(),
        size_bytes: 0,
        disks: 1,
        listed: Default::default(),
    }
}

#[test]
fn a_snapshot_that_a_replica_holds_reads_as_its_instant() {
    let counts = [(); 3].map(|()| AtomicU64::new(0));
    let tell = || {
        let mut story = Story::new();
        story.world.record_changes();
        (0..50).for_each(|_| story.step());
        for (count, more) in counts.iter().zip([1, story.transfers, story.resumptions]) {
            count.fetch_add(more, Relaxed);
        }
        PEERS.into_iter().for_each(|peer| story.send_all(peer));
        story.check();
    };
    seeds(0..200, tell);
    seeds(200..400, || with_checksums(tell));
    let [stories, transfers, resumptions] = counts.map(AtomicU64::into_inner);
    assert!(
        stories < 100 || (transfers > 2 * stories && resumptions > stories / 2),
        "only {transfers} snapshots were sent, and {resumptions} resumed"
    );
}

#[test]
fn a_copy_that_a_disk_returns_to_is_sent_only_the_new_snapshots() {
    seeds(0..20, || {
        with_checksums(|| {
            let (mut story, first) = Story::with_snapshot();
            story.send_all(Peer::Destination);
            story.world.hand_over(Peer::Destination);
            story.world.write(64..96);
            let second = story.take();
            story.world.write(80..88);
            story.sent_blocks = 0;
            story.send_all(Peer::Destination);
            assert_eq!(story.sent_blocks, 1);
            story.world.hand_over(Peer::Destination);
            assert_eq!(held(story.world.volume(None)), [first, second]);
            story.check();
        });
    });
}

#[test]
fn an_unreadable_block_that_is_overwritten_costs_the_snapshots_only_that_block() {
    seeds(0..20, || {
        let (mut story, first) = Story::with_snapshot();
        let (second, disk) = (story.take(), story.world.disk(None).clone());
        disk.set_unreadable_time(Duration::ZERO);
        disk.make_unreadable(80..81);
        story.world.write(72..96);
        story.world.volume(None).apply_staged().unwrap();
        story.send_all(Peer::Standby);
        story.world.crash(None, Fault::PowerCut);
        for (host, id) in [(None, first), (None, second), (Some(Peer::Standby), first)] {
            assert_eq!(story.unreadable_blocks(host, id), [10]);
        }
        // The owner reports just those two, also after a crash.
        story.take();
        story.world.crash(None, Fault::PowerCut);
        let doubted = story.world.volume(None).doubted_snapshots();
        assert_eq!(doubted, [first, second]);
    });
}

#[test]
fn a_bad_sector_in_the_image_fails_only_the_reads_that_need_it() {
    seeds(0..10, || {
        let (story, id) = Story::with_snapshot();
        // The first has been overwritten since the snapshot, and the second has not.
        story.world.disk(None).make_unreadable(16..17);
        story.world.disk(None).make_unreadable(80..81);
        assert_eq!(story.unreadable_blocks(None, id), [10]);
        let view = story.world.volume(None).open_snapshot(id).unwrap().unwrap();
        assert!(view.read(512..40_960).unwrap() == story.contents[&id][512..40_960]);
    });
}

#[test]
fn a_standby_whose_block_rots_ends_up_with_whole_snapshots() {
    seeds(0..40, || {
        with_checksums(|| {
            let (mut story, id) = Story::with_snapshot();
            story.send_all(Peer::Standby);
            let [owner, standby] =
                [None, Some(Peer::Standby)].map(|it| Arc::clone(story.world.volume(it)));
            standby.replica().reset_to_last_point().unwrap();
            let disk = story.world.disk(Some(Peer::Standby));
            disk.set_unreadable_time(Duration::from_secs(3600));
            disk.rot(10 * BLOCK_BYTES);
            // A repair brings the same data again, which is then what the snapshot had too.
            let (is_repair, offset) = (fastrand::bool(), 10 * BLOCK_BYTES);
            match is_repair {
                true => {
                    let data = owner
                        .image()
                        .read_shared(offset..offset + BLOCK_BYTES)
                        .unwrap();
                    assert!(story.world.submit_write(&WriteOp::Data { offset, data }));
                }
                false => story.world.write(80..88),
            }
            story.world.converge(Peer::Standby);
            story.world.crash(Some(Peer::Standby), Fault::PowerCut);
            let standby = story.world.volume(Some(Peer::Standby));
            assert_eq!(
                standby.trusted_snapshots(&[id]).unwrap().is_empty(),
                !is_repair
            );
            story.send_all(Peer::Standby);
            assert_eq!(story.unreadable_blocks(Some(Peer::Standby), id), [0; 0]);
        });
    });
}

#[test]
fn a_standby_whose_wrong_block_is_repaired_is_sent_its_snapshots_again() {
    let (mut story, _) = Story::with_snapshot();
    story.send_all(Peer::Standby);
    let standby = story.world.volume(Some(Peer::Standby));
    (standby
        .replica()
        .keep_replaced(1, &vec![BlockRange::single(10)]))
    .unwrap();
    story.send_all(Peer::Standby);
    assert_eq!(story.transfers, 2);
}

#[test]
fn many_snapshots_are_sent_again_without_waiting_for_a_merge_in_the_background() {
    let (mut story, _) = Story::with_snapshot();
    for _ in 0..40 {
        story.take();
        story.world.write(0..8);
    }
    story.send_all(Peer::Standby);
    let standby = story.world.volume(Some(Peer::Standby)).replica();
    (standby.keep_replaced(1, &vec![BlockRange::single(10)])).unwrap();
    story.send_all(Peer::Standby);
    assert_eq!(story.transfers, 2 * 41);
    story.check();
}

#[test]
fn a_check_finds_a_damaged_layer_which_is_then_replaced() {
    seeds(0..20, || {
        let (mut story, id) = Story::with_snapshot();
        story.send_all(Peer::Standby);
        let (standby, disk) = (story.world.volume(HOSTS[1]), story.world.disk(HOSTS[1]));
        let is_doubted = || {
            let run = |_, step: &mut dyn FnMut()| {
                step();
                Ok(())
            };
            standby.check_snapshots(run).unwrap();
            standby.trusted_snapshots(&[id]).unwrap().is_empty()
        };
        assert!(!is_doubted());
        let layer = layers(disk)
            .into_iter()
            .max_by_key(|it| disk.sound_blocks(it).len());
        disk.spoil(
            &layer.unwrap(),
            1,
            any(&[BadSector::Erased, BadSector::Unreadable]),
        );
        assert!(is_doubted());
        story.send_all(Peer::Standby);
        assert_eq!(story.unreadable_blocks(HOSTS[1], id), [0; 0]);
    });
}

/// Copies the files that pass `filter`, in place.
fn copy_files(from: &Disk, to: &Disk, filter: impl Fn(&Path) -> bool) {
    for (name, length) in from.list().into_iter().filter(|(it, _)| filter(it)) {
        let mut data = vec![0; usize::try_from(length).unwrap()];
        from.open(&name)
            .unwrap()
            .unwrap()
            .read_at(&mut data, 0)
            .unwrap();
        let file = to
            .open(&name)
            .unwrap()
            .unwrap_or_else(|| to.create(&name).unwrap());
        file.set_length(0).unwrap();
        file.write_at(&[&data], 0).unwrap();
        file.sync().unwrap();
    }
    to.sync().unwrap();
}

#[test]
fn a_list_or_a_layer_that_is_put_back_after_a_stop_fails_the_snapshots() {
    for (takes_another, has_layers) in [(true, false), (true, true), (false, true), (false, false)]
    {
        let (mut story, id) = Story::with_snapshot();
        let (disk, backup) = (story.world.disk(None).clone(), Disk::default());
        story.world.volume(None).keep_up_history().unwrap();
        copy_files(&disk, &backup, |it| {
            it == "history" || (has_layers && is_layer_file(it))
        });
        takes_another.then(|| story.take());
        story.world.write(64..128);
        story.world.volume(None).close().unwrap();
        copy_files(&backup, &disk, |_| true);
        story.world.crash(None, Fault::PowerCut);
        let owner = story.world.volume(None);
        if !takes_another && !has_layers {
            // The newest layer is read to its end, whatever the list says.
            assert_eq!(story.unreadable_blocks(None, id), [0; 0]);
            continue;
        }
        assert_eq!(held(owner), []);
        assert_eq!(owner.lost_snapshots()[0].0, id);
    }
}

#[test]
fn a_change_of_drive_copies_most_of_the_layers_while_the_guest_writes() {
    seeds(0..100, || {
        let (mut story, _) = Story::with_snapshot();
        let (owner, new) = (Arc::clone(story.world.volume(None)), Disk::default());
        let directory: Arc<dyn Directory> = Arc::new(new.clone());
        let migration = Migration::begin(&owner, &directory, &Arc::default(), 0);
        let mut migration = migration.unwrap().with_layers();
        for _ in 0..30 {
            match fastrand::u8(..5) {
                0 => drop(story.take()),
                1 => {
                    let id = fastrand::choice(held(&owner));
                    owner.release_snapshots(|it| Some(it.id) == id).unwrap();
                    owner.keep_up_history().unwrap();
                }
                _ => drop(migration.step().unwrap()),
            }
            story.stir();
        }
        owner.close().unwrap();
        migration.finish_image(Path::new("moved")).unwrap();
        let old = story.world.disk(None).clone();
        assert_eq!(layers(&new), layers(&old));
        new.sync().unwrap();
        new.crash(Fault::PowerCut);
        new.restart();
        copy_files(&new, &old, is_layer_file);
        story.world.crash(None, Fault::PowerCut);
        assert_eq!(held(story.world.volume(None)), held(&owner));
        story.check();
    });
}

#[test]
fn a_large_disk_that_grows_after_each_of_the_most_snapshots_keeps_them_all() {
    let disk = Disk::default();
    let volume = Volume::create(Arc::new(disk.clone()), &new_identity(CopyId(1)), 1 << 42);
    let volume = Arc::new(volume.unwrap());
    let (won, asked) = (Epoch(1), Epoch(1));
    let epochs = DurableEpochs {
        won,
        asked,
        ..DurableEpochs::default()
    };
    volume.persist_epochs(epochs).unwrap();
    volume.become_owner().unwrap();
    volume.allow_newest_format();
    volume.gate().open();
    for _ in 0..tidewater_ownership::SNAPSHOTS_MAX {
        Volume::take_snapshots(&[(Arc::clone(&volume), new_snapshot())]).unwrap();
        volume.grow(volume.size_bytes() + BLOCK_BYTES).unwrap();
    }
    disk.crash(Fault::PowerCut);
    disk.restart();
    let opened = Volume::open(Arc::new(disk)).unwrap().unwrap();
    assert_eq!(held(&opened), held(&volume));
}

#[test]
fn the_list_has_room_for_the_most_snapshots_each_of_another_size() {
    let mut story = Story::new();
    for _ in 0..tidewater_ownership::SNAPSHOTS_MAX {
        story.take();
        story.world.write(0..8);
        story.world.grow(1);
    }
    story.world.crash(None, Fault::PowerCut);
    let all = held(story.world.volume(None));
    assert_eq!(all.len(), tidewater_ownership::SNAPSHOTS_MAX);
    assert_eq!(story.unreadable_blocks(None, all[0]), [0; 0]);
}
