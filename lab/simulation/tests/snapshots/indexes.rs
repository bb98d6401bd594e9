//! Tests of the indexes through which readers find their old blocks.

use std::sync::Arc;

use tidewater_ownership::{CopyId, Snapshot, SnapshotId};
use tidewater_simulation::{SharedDrive, new_identity, seeds};
use tidewater_volume::storage::{Directory, Limits, Rank, Reserve, WithReserve};
use tidewater_volume::{BLOCK_BYTES, FrozenView, Volume, WriteOp};

use crate::new_snapshot;
use crate::shared_drive::serve;

const BLOCKS: u64 = 1 << 20;
/// The guest writes this many blocks here and there after each snapshot.
const WRITES: u64 = 300;
const SNAPSHOTS: u8 = 3;

struct Host {
    reserve: Arc<Reserve>,
    directory: Arc<dyn Directory>,
    volume: Arc<Volume>,
    blocks: Vec<u64>,
    /// Each of `blocks` has the snapshot's place in this list in all its bytes.
    snapshots: Vec<SnapshotId>,
}

impl Host {
    fn new() -> Self {
        let limits = Limits {
            fold_bytes: [1, 16 << 10, 64 << 10][fastrand::usize(..3)],
            batch_bytes: 4 * BLOCK_BYTES,
            ..Limits::default()
        };
        let drive = SharedDrive::new();
        let reserve = Arc::new(Reserve::open(Arc::new(drive.directory(limits))).unwrap());
        let directory: Arc<dyn Directory> = Arc::new(WithReserve {
            directory: drive.directory(limits),
            reserve: Arc::clone(&reserve),
        });
        let identity = new_identity(CopyId(1));
        let volume = Volume::create(Arc::clone(&directory), &identity, BLOCKS * BLOCK_BYTES);
        let volume = Arc::new(volume.unwrap());
        let epoch = tidewater_ownership::Epoch(1);
        let epochs = tidewater_ownership::DurableEpochs {
            won: epoch,
            asked: epoch,
            ..Default::default()
        };
        volume.persist_epochs(epochs).unwrap();
        serve(&volume);
        let mut blocks = Vec::from_iter((0..WRITES).map(|it| it * 3000 + fastrand::u64(..3000)));
        let mut snapshots = Vec::new();
        for byte in 1..=SNAPSHOTS {
            let snapshot @ Snapshot { id, .. } = new_snapshot();
            Volume::take_snapshots(&[(Arc::clone(&volume), snapshot)]).unwrap();
            snapshots.push(id);
            fastrand::shuffle(&mut blocks);
            for block in &blocks {
                let (offset, data) = (block * BLOCK_BYTES, vec![byte; 4096].into());
                volume
                    .write_blocking(&WriteOp::Data { offset, data })
                    .unwrap();
            }
            volume.flush().and_then(|()| volume.apply_staged()).unwrap();
        }
        drive.leave_free(64 << 20);
        Self {
            reserve,
            directory,
            volume,
            blocks,
            snapshots,
        }
    }

    fn free_bytes(&self) -> u64 {
        self.directory.free_bytes().unwrap()
    }

    /// Opens a reader of the snapshot at `place`, and reads both a block that has changed and one that has not.
    fn open(&self, place: u8) -> Arc<FrozenView> {
        let view = self
            .volume
            .open_snapshot(self.snapshots[usize::from(place)]);
        let view = view.unwrap().unwrap();
        self.check(&view, place, 1);
        view
    }

    fn check(&self, view: &FrozenView, place: u8, count: usize) {
        let read = |block| {
            view.read(block * BLOCK_BYTES..(block + 1) * BLOCK_BYTES)
                .unwrap()
        };
        assert!(read(BLOCKS - 1) == [0; 4096]);
        assert!(
            self.blocks[..count]
                .iter()
                .all(|it| read(*it) == [place; 4096])
        );
    }
}

#[test]
fn all_readers_share_one_index_for_each_layer_which_goes_with_the_last() {
    seeds(0..3, || {
        let host = Host::new();
        let (before, first) = (host.free_bytes(), host.open(0));
        let with_one = host.free_bytes();
        let others = Vec::from_iter((0..48).map(|it| host.open(it % SNAPSHOTS)));
        assert!(with_one < before);
        assert_eq!(host.free_bytes(), with_one);
        host.check(&others[1], 1, host.blocks.len());
        drop((first, others));
        assert_eq!(host.free_bytes(), before);
    });
}

#[test]
fn an_index_gives_its_space_back_and_its_reader_goes_on() {
    seeds(0..3, || {
        let host = Host::new();
        let (before, view) = (host.free_bytes(), host.open(0));
        let wanted = before - host.reserve.headroom_bytes();
        (host.reserve.make_room(&*host.directory, wanted, Rank::View)).unwrap();
        let claim = tidewater_volume::storage::RoomClaim::new(Arc::clone(&host.reserve));
        claim.renew(&*host.directory, wanted, 0).unwrap();
        host.check(&view, 0, host.blocks.len());
        assert_eq!(host.free_bytes(), before);
    });
}
