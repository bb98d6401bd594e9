//! Small copies on simulated disks, and honest uses of them.

use std::hint::black_box;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_mirror::{Error, Inbound, Item, Outbound, ReceiverHello, SendAllowance};
use tidewater_ownership::{CopyId, DurableEpochs, Epoch, Position, Sequence};
use tidewater_simulation::{Disk, Fault, new_identity};
use tidewater_volume::{Checkpoint, RecoveryPoint, ResumeState, Runs, Volume, WriteOp};

use crate::may_fail;

/// The size of the disk, which ends in a partial block.
pub(crate) const SIZE_BYTES: u64 = (64 << 10) + 512;
pub(crate) const PEER: CopyId = CopyId(2);
pub(crate) const PACE: SendAllowance = SendAllowance {
    frame_bytes: 16 << 10,
    compared_bytes_min: 0,
    may_copy: true,
    bytes_per_second: None,
    other_moves: 0,
    is_background: false,
};

#[derive(Debug)]
pub(crate) struct Copy {
    pub disk: Disk,
    pub volume: Arc<Volume>,
}

pub(crate) fn data(sector: u8) -> WriteOp {
    WriteOp::Data {
        offset: u64::from(sector % 128) * 512,
        data: vec![sector; 1024].into(),
    }
}

pub(crate) fn point(sequence: u64) -> RecoveryPoint {
    RecoveryPoint {
        position: Position {
            epoch: Epoch(1),
            sequence: Sequence(sequence),
        },
        taken_at: 0,
    }
}

pub(crate) fn checkpoint(number: u64) -> Checkpoint {
    Checkpoint {
        lineage: 1,
        number,
        position: point(number).position,
    }
}

impl Copy {
    /// With a little data.
    pub(crate) fn new() -> io::Result<Self> {
        fastrand::seed(0);
        let disk = Disk::default();
        let volume = Volume::create(Arc::new(disk.clone()), &new_identity(CopyId(1)), SIZE_BYTES)?;
        let volume = Arc::new(volume);
        [1, 60, 127]
            .into_iter()
            .try_for_each(|sector| volume.write_blocking(&data(sector)))?;
        Ok(Self { disk, volume })
    }

    /// It has a peer that is part of the way, a batch that is applied, and one that is staged.
    pub(crate) fn owner() -> io::Result<Self> {
        let copy = Self::new()?;
        let volume = &copy.volume;
        volume.persist_epochs(DurableEpochs {
            won: Epoch(1),
            asked: Epoch(1),
            ..DurableEpochs::default()
        })?;
        let ledger = ResumeState {
            durable_checkpoint: 1,
            durable_cursor: 8,
            ..ResumeState::new(PEER, 1, false)
        };
        volume.track(|tracker| {
            tracker
                .sync_image()
                .and_then(|()| tracker.reset_peer_tracker(ledger, Runs::new()))
        })?;
        volume
            .write_blocking(&data(3))
            .and_then(|()| volume.apply_staged())?;
        volume.write_blocking(&data(9))?;
        volume
            .notes()
            .update(|notes| notes.replicas.seen.version = 1)?;
        Ok(copy)
    }

    /// Opens the copy again, as an agent would after `kill -9`.
    pub(crate) fn restart(self) -> io::Result<Self> {
        let Self { disk, volume } = self;
        drop(volume);
        disk.crash(Fault::Kill);
        disk.restart();
        let volume = Volume::open(Arc::new(disk.clone()))?.ok_or(io::ErrorKind::NotFound)?;
        Ok(Self {
            disk,
            volume: Arc::new(volume),
        })
    }

    /// Does what an agent would do with a standby, and then with an owner.
    pub(crate) fn put_to_use(&self) -> Result<(), Error> {
        let volume = &self.volume;
        let (_, hello) = Inbound::open(volume, 0)?;
        if let Some(frozen_view) = volume.replica().open_frozen_view(1 << 20)? {
            may_fail(frozen_view.read(0..volume.size_bytes().min(4096)));
        }
        volume.become_owner()?;
        black_box(volume.notes().get());
        black_box(volume.durable_position());
        if volume.size_bytes() >= SIZE_BYTES {
            volume
                .write_blocking(&data(5))
                .and_then(|()| volume.bump_durable_sequence())?;
        }
        for view in volume
            .tracker()
            .iter()
            .flat_map(|tracker| tracker.peer_trackers())
        {
            let ResumeState {
                lineage,
                durable_checkpoint: number,
                ..
            } = view.backlog().resume_state();
            let checkpoint = Some(Checkpoint {
                lineage,
                number,
                position: Position::default(),
            });
            let hello = ReceiverHello {
                checkpoint,
                ..hello.clone()
            };
            let now = Instant::now();
            let mut outbound = Outbound::open(volume, view.peer(), true, &hello, now)?;
            for seconds in 0..6 {
                outbound.plan_frames(now + Duration::from_secs(seconds), 0, &PACE)?;
                for _ in 0..send(&mut outbound, now)? {
                    outbound.applied(&Runs::new(), now)?;
                }
            }
        }
        Ok(volume.close()?)
    }
}

/// Sends all that is planned to nowhere, and says how many frames that was.
pub(crate) fn send(outbound: &mut Outbound, now: Instant) -> io::Result<usize> {
    let mut frames = 0;
    while let Some(item) = outbound.next_item() {
        if let Item::Unread(claim) = item {
            outbound.reader().read(&claim)?;
        }
        outbound.sending(now);
        outbound.peer_tracker().backlog().count_sent(100);
        frames += 1;
    }
    Ok(frames)
}
