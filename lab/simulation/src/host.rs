//! One host, and the copy that it holds.

use std::io;
use std::sync::Arc;

use tidewater_ownership::{CopyId, DiskId, Position};
use tidewater_volume::storage::{Directory, Reserve, WithReserve};
use tidewater_volume::{BlockRange, FrozenView, Heritage, Identity, Succession, Volume};

use crate::agent::Agent;
use crate::disk::{Disk, Fault, Files, IMAGE};
use crate::drives::Drives;
use crate::guest::{Guest, Stamps, expect_equal, stamps_of};
use crate::kept_backups::{KeptBackups, any_terms};

/// This is a judgement of what the logs of a simulated disk need, a few times over.
const RESERVE_BYTES: u64 = 4 << 20;

/// A device, the copy that is open on it, and the agent's state for that copy.
#[derive(Debug)]
pub(crate) struct Host {
    pub disk: Disk,
    pub reserve: Arc<Reserve>,
    pub volume: Arc<Volume>,
    pub agent: Agent,
    /// The size in the disk's record. A copy that is smaller grows when it starts.
    pub size_bytes: u64,
    /// The open frozen views, each with the content that it saw first.
    pub readers: Vec<(Arc<FrozenView>, Stamps)>,
    pub backups: KeptBackups,
    /// The newest recovery point that this standby has reported as durable.
    pub promised: Position,
    /// The state of the device to which a later step may roll it back.
    pub saved_state: Option<Files>,
    /// The state of the device when it last held a retired copy.
    pub when_retired: Option<Files>,
    /// The copy whose image this one has taken over, until an owner has given it that copy's change record.
    pub predecessor: Option<CopyId>,
}

/// What may have been lost before a copy started.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Losses {
    /// Whether a power cut or a failed sync may really have dropped unsynced writes.
    pub lost_cache: bool,
    /// Whether the copy said that it may have lost writes.
    pub admits_loss: bool,
}

/// Returns any one of the faults.
pub(crate) fn random_fault() -> Fault {
    [Fault::Kill, Fault::PowerCut, Fault::Error, Fault::Full][fastrand::usize(..4)]
}

/// Returns the identity of a copy of the one simulated disk.
pub fn new_identity(copy: CopyId) -> Identity {
    let name = "disk".parse().expect("the name is valid");
    Identity {
        disk: DiskId::nil(),
        name,
        copy,
        image: IMAGE.into(),
    }
}

fn identity_on(disk: &Disk, copy: CopyId) -> Identity {
    Identity {
        disk: disk.disk_id(),
        ..new_identity(copy)
    }
}

/// Tops the reserve up, as an agent does every second.
pub(crate) fn refill(reserve: &Reserve) {
    if let Err(error) = reserve.resize(RESERVE_BYTES) {
        trace!("  the reserve stays short: {error}");
    }
}

/// Opens or creates the copy, and then runs `ready` on it. If `has_faults`, a fault may strike
/// either of those, and the host then starts again.
fn boot(
    disk: &Disk,
    identity: &Identity,
    size_bytes: u64,
    has_faults: bool,
    mut ready: impl FnMut(&Volume) -> io::Result<()>,
) -> (Arc<Volume>, Arc<Reserve>, Losses) {
    let mut losses = Losses::default();
    loop {
        losses.lost_cache |= disk.restart();
        let reserve = Arc::new(Reserve::open(Arc::new(disk.clone())).expect("the disk is sound"));
        refill(&reserve);
        let is_armed = has_faults && fastrand::u8(..3) == 0;
        if is_armed {
            disk.arm(random_fault(), fastrand::u32(..90));
        }
        let directory = Arc::new(WithReserve {
            directory: disk.clone(),
            reserve: Arc::clone(&reserve),
        });
        let result = Volume::open(directory.clone()).and_then(|volume| {
            let volume =
                volume.map_or_else(|| Volume::create(directory, identity, size_bytes), Ok)?;
            volume.image().checksums().inspect(|sums| sums.start());
            crate::drives::allow_formats(&volume);
            losses.admits_loss |= volume.lost_writes();
            if volume.size_bytes() < size_bytes {
                volume.grow(size_bytes)?;
            }
            ready(&volume).map(|()| volume)
        });
        disk.heal();
        match result {
            // A flush that has failed for another file fails the image too, and an agent then opens it again.
            Ok(volume) if is_armed && volume.image().check_readable().is_err() => {}
            Ok(volume) if !disk.is_down() => return (Arc::new(volume), reserve, losses),
            Err(error) => assert!(is_armed, "a copy starts on a sound disk: {error}"),
            Ok(_) => {}
        }
    }
}

fn erase_identity(disk: &Disk) {
    disk.restart();
    Volume::erase_identity(disk).expect("the disk is sound");
}

impl Host {
    /// Creates a new copy on `disk`, over whatever bytes the image holds.
    pub(crate) fn install(disk: Disk, copy: CopyId, size_bytes: u64, has_faults: bool) -> Self {
        erase_identity(&disk);
        Self::start(disk, copy, size_bytes, has_faults)
    }

    /// Creates the heir of a retired copy on `disk`. If a fault strikes, the replica is an ordinary one, as an agent's would be.
    pub(crate) fn inherit(
        disk: Disk,
        copy: CopyId,
        size_bytes: u64,
        heritage: Heritage,
        has_faults: bool,
    ) -> Self {
        disk.restart();
        if has_faults && fastrand::u8(..4) == 0 {
            disk.arm(random_fault(), fastrand::u32(..60));
        }
        let identity = identity_on(&disk, copy);
        crate::tolerate(
            Volume::create_heir(Arc::new(disk.clone()), &identity, size_bytes, heritage).map(drop),
        );
        disk.heal();
        disk.crash(Fault::Kill);
        Self::start(disk, copy, size_bytes, false)
    }

    /// Creates the standby that takes over the image of a former owner on `disk`. The power fails at
    /// random moments meanwhile, and the copy must have its recovery point all the same.
    pub(crate) fn succeed(
        disk: Disk,
        copy: CopyId,
        size_bytes: u64,
        succession: &Succession,
    ) -> Self {
        erase_identity(&disk);
        succession.store(&disk).expect("the disk is sound");
        while Volume::identify(&disk)
            .expect("the disk is sound")
            .is_none()
        {
            let stored = Succession::load(&disk).expect("the disk is sound");
            let stored = stored.expect("a succession lasts until its copy exists");
            disk.arm(Fault::PowerCut, fastrand::u32(..60));
            Volume::create_successor(
                Arc::new(disk.clone()),
                &identity_on(&disk, copy),
                size_bytes,
                &stored,
            )
            .ok();
            disk.heal();
            disk.restart();
        }
        let host = Self::start(disk, copy, size_bytes, false);
        assert_eq!(host.volume.replica().point(), succession.point);
        host
    }

    fn start(disk: Disk, copy: CopyId, size_bytes: u64, has_faults: bool) -> Self {
        let (volume, reserve, _) = boot(
            &disk,
            &identity_on(&disk, copy),
            size_bytes,
            has_faults,
            |_| Ok(()),
        );
        Self {
            disk,
            reserve,
            agent: Agent::new(&volume),
            volume,
            size_bytes,
            readers: Vec::new(),
            backups: KeptBackups::default(),
            promised: Position::default(),
            saved_state: None,
            when_retired: None,
            predecessor: None,
        }
    }

    pub(crate) fn copy(&self) -> CopyId {
        self.volume.identity().copy
    }

    /// Starts a new process, which opens the copy again and runs `ready` on it.
    pub(crate) fn restart(
        &mut self,
        has_faults: bool,
        ready: impl FnMut(&Volume) -> io::Result<()>,
    ) -> Losses {
        self.readers.clear();
        let identity = self.volume.identity();
        let (volume, reserve, losses) =
            boot(&self.disk, identity, self.size_bytes, has_faults, ready);
        self.agent = Agent::new(&volume);
        self.volume = volume;
        self.reserve = reserve;
        self.restore_backups();
        losses
    }

    /// Does a part of the background work on the image's checksums. No history damages an image in silence.
    pub(crate) fn keep_checksums(&self) {
        let checksums = self
            .volume
            .image()
            .checksums()
            .expect("there are checksums");
        crate::tolerate(match fastrand::u8(..4) {
            0 => checksums.prove_some().map(drop),
            1 if Drives::current() != Drives::WithBadSectors => {
                checksums.check(BlockRange::covering(0..self.volume.size_bytes()))
            }
            _ => checksums.keep_up(),
        });
        assert_eq!(
            checksums.damaged_blocks(),
            [0_u64; 0],
            "no sound block is called damaged"
        );
    }

    /// Reads the whole image, with no fault striking.
    pub(crate) fn image(&self) -> Stamps {
        let read = || self.volume.image().read(0..self.volume.size_bytes());
        stamps_of(&self.disk.without_faults(read).expect("the disk is sound"))
    }

    /// Like [`Host::image`], but if the drive has failed a flush, this returns what its file still holds.
    pub(crate) fn image_even_if_stopped(&self) -> Stamps {
        if !self.disk.has_failed_flush() {
            return self.image();
        }
        let mut data = vec![0; crate::disk::index(self.volume.size_bytes())];
        let read = || {
            let file = self.disk.open(&self.volume.identity().image)?;
            file.expect("a copy has its image").read_at(&mut data, 0)
        };
        self.disk.without_faults(read).expect("it can be read");
        stamps_of(&data)
    }

    /// Returns whether the image cannot be relied on until the copy has been opened again.
    pub(crate) fn has_failed(&self) -> bool {
        self.disk.is_down() || self.volume.image().failure().is_some()
    }

    /// Opens a frozen view of the standby's recovery point, and checks that it sees the disk as
    /// it was at that point.
    pub(crate) fn open_frozen_view(&mut self, guest: &Guest, pinned_bytes_max: u64) {
        let Ok(Some(reader)) = self
            .volume
            .replica()
            .open_frozen_view(any_terms(pinned_bytes_max))
        else {
            return;
        };
        let Some(found) = self.read(&reader) else {
            return;
        };
        let position = reader.point().position;
        guest.expect_point(&found, position);
        assert!(
            position >= self.promised,
            "a durable point is kept: {}",
            self.promised
        );
        self.add_reader(reader, found);
    }

    /// Checks that every frozen view still sees what it saw first.
    pub(crate) fn check_readers(&self) {
        for (reader, first) in &self.readers {
            if let Some(found) = self.read(reader) {
                expect_equal(&found, first, "a frozen view never changes");
            }
        }
    }

    /// Reads the whole snapshot. Returns `None` if the reader has been disconnected.
    pub(crate) fn read(&self, reader: &FrozenView) -> Option<Stamps> {
        self.disk
            .without_faults(|| reader.read(0..reader.size_bytes()))
            .ok()
            .map(|bytes| stamps_of(&bytes))
    }
}
