//! What the move of a thin disk costs its destination, and what a crash leaves there.

use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use tidewater_mirror::{Inbound, Item, Outbound, SendAllowance, Step};
use tidewater_ownership::{CopyId, Position};
use tidewater_simulation::{Disk, Fault, new_identity, with_checksums};
use tidewater_volume::{BLOCK_BYTES, Checkpoint, RecoveryPoint, Runs, Volume, WriteOp};

fn new_copy(disk: &Disk, id: u64, size_bytes: u64) -> Arc<Volume> {
    let identity = new_identity(CopyId(id));
    let volume =
        with_checksums(|| Volume::create(Arc::new(disk.clone()), &identity, size_bytes)).unwrap();
    let sums = volume.image().checksums().unwrap();
    sums.start();
    sums.keep_up().unwrap();
    Arc::new(volume)
}

fn data(block: u64) -> WriteOp {
    WriteOp::Data {
        offset: block * BLOCK_BYTES,
        data: vec![1; 4096].into(),
    }
}

/// Returns the destination's flushes for a first pass over 512 blocks that lie `stride` apart, and one checkpoint.
fn flushes(stride: u64) -> u64 {
    let (disk, size_bytes) = (Disk::default(), 512 * stride * BLOCK_BYTES);
    let (owner, replica) = (
        new_copy(&Disk::default(), 1, size_bytes),
        new_copy(&disk, 2, size_bytes),
    );
    (0..512).for_each(|number| owner.write_blocking(&data(number * stride)).unwrap());
    let (before, now) = (disk.syncs(), Instant::now());
    let (mut inbound, hello) = Inbound::open(&replica, 0).unwrap();
    let mut outbound = Outbound::open(&owner, CopyId(2), false, &hello, now).unwrap();
    let allowance = SendAllowance {
        frame_bytes: 4 * BLOCK_BYTES,
        compared_bytes_min: 0,
        may_copy: true,
        bytes_per_second: None,
        other_moves: 0,
        is_background: true,
    };
    let mut has_saved = false;
    while !has_saved {
        outbound.plan_frames(now, 0, &allowance).unwrap();
        while let Some(item) = outbound.next_item() {
            let frame = match item {
                Item::Ready(frame) => frame,
                Item::Unread(batch) => outbound.reader().read(&batch).unwrap(),
            };
            outbound.sending(now);
            if let Step::Save(checkpoint) = inbound
                .apply(frame.message, frame.payload.concat().into())
                .unwrap()
            {
                has_saved = Inbound::save(&replica, checkpoint).is_ok();
            }
            outbound.applied(&Runs::new(), now).unwrap();
        }
    }
    assert_eq!(
        replica.image().allocated_bytes(),
        owner.image().allocated_bytes()
    );
    disk.syncs() - before
}

#[test]
fn a_thin_disk_costs_its_destination_no_more_flushes_than_a_dense_one() {
    let (dense, thin) = (flushes(1), flushes(1 << 20));
    assert!(
        thin <= dense && thin <= 8,
        "{thin} flushes, and {dense} for a dense disk"
    );
}

/// A new replica of 16 blocks, whose stream has begun.
struct Filling(Disk, Arc<Volume>);

impl Filling {
    fn new() -> Self {
        let disk = Disk::default();
        let volume = new_copy(&disk, 2, 16 * BLOCK_BYTES);
        volume.replica().forget_checkpoint().unwrap();
        Self(disk, volume)
    }

    fn write(&self, block: u64) {
        self.1.replica().apply(data(block)).unwrap();
    }

    fn checkpoint(number: u64) -> Checkpoint {
        Checkpoint {
            lineage: 1,
            number,
            position: Position::default(),
        }
    }

    fn save(&self, number: u64) {
        self.1.replica().save(Self::checkpoint(number)).unwrap();
    }

    /// Returns the blocks that have data after `fault`. The file system has made all of them a part of the image.
    fn after(self, fault: Fault) -> Vec<u64> {
        let Self(disk, volume) = self;
        volume.image().sync().unwrap();
        disk.crash(fault);
        drop(volume);
        disk.restart();
        let volume = with_checksums(|| Volume::open(Arc::new(disk.clone())))
            .unwrap()
            .unwrap();
        assert!(
            disk.list()
                .iter()
                .all(|(name, _)| name != Path::new("filled"))
        );
        let image = volume.image().read(0..16 * BLOCK_BYTES).unwrap();
        Vec::from_iter(
            (0..)
                .zip(image.chunks(4096))
                .filter(|it| it.1[0] != 0)
                .map(|it| it.0),
        )
    }
}

#[test]
fn a_power_cut_erases_the_new_blocks_that_follow_the_checkpoint_and_a_kill_none() {
    for (fault, expected) in [(Fault::PowerCut, &[1][..]), (Fault::Kill, &[1, 5, 9])] {
        let filling = Filling::new();
        filling.write(1);
        filling.write(9);
        filling.save(1);
        let trim = WriteOp::zero(9 * BLOCK_BYTES..10 * BLOCK_BYTES);
        filling.1.replica().apply(trim).unwrap();
        [1, 5, 9].into_iter().for_each(|block| filling.write(block));
        assert_eq!(filling.after(fault), expected);
    }
}

#[test]
fn nothing_is_erased_unless_the_stream_is_sure_to_send_it_again() {
    for event in ["damage", "cutover", "failed cutover", "point", "comparison"] {
        let filling = Filling::new();
        filling.write(1);
        filling.save(1);
        filling.write(5);
        let replica = filling.1.replica();
        match event {
            "damage" => filling.0.damage(Path::new("filled"), 30),
            "point" => replica
                .seal_point(
                    RecoveryPoint {
                        position: Position::default(),
                        taken_at: 0,
                    },
                    true,
                )
                .unwrap(),
            "comparison" => replica.forget_checkpoint().unwrap(),
            _ => replica.save_cutover(Filling::checkpoint(1)).unwrap(),
        }
        if event == "failed cutover" {
            replica.forget_cutover().unwrap();
        }
        assert_eq!(filling.after(Fault::PowerCut), [1, 5], "{event}");
    }
}
