//! An owner, a move's destination and an asynchronous standby, and what each of their steps must
//! uphold.
//!
//! This file has the steps of the guest and of the streams. [`driver`] and [`handoff`] run the
//! hosts' state machines, and [`succession`] decides which host plays the owner's part.
//! [`rollback`] and [`space`] hold the checks for reverted devices and for full ones, and
//! [`pipelining`] runs the tracker's task. [`returns`] has replicas take over retired images,
//! and [`backups`] takes backups.

mod audits;
mod backups;
mod driver;
mod handoff;
mod pipelining;
mod returns;
mod rollback;
mod space;
mod succession;

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use tidewater_device::{Reply, Request, SECTOR_BYTES};
use tidewater_mirror::{Error, ProtocolError, SendAllowance, VerifyAction, VerifyMode};
use tidewater_ownership::{Change, CopyId, DiskId, DiskRecord, Event, Mode, Position, Requester};
use tidewater_volume::storage::{Directory, Limits};
use tidewater_volume::{BLOCK_BYTES, ByteRange, Staged, Volume, WriteOp};

use self::backups::Backups;
pub(crate) use self::pipelining::run_tracker_task;
pub use self::returns::Mishap;
pub use self::rollback::SavedState;
use crate::agent::Agent;
use crate::disk::{Disk, Fault, IMAGE, index};
use crate::guest::{Guest, Stamps, expect_equal, stamped, stamps_of};
use crate::host::Host;
use crate::registry::{Registry, location};
use crate::stream::Stream;
use crate::tolerate;

/// A host to which the owner sends a stream. Where a method takes an `Option<Peer>`, `None` means
/// the owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Peer {
    /// The destination of a move.
    Destination,
    /// The asynchronous standby.
    Standby,
}

pub(crate) const PEERS: [Peer; 2] = [Peer::Destination, Peer::Standby];
/// The owner, which is `None`, and both peers.
pub(crate) const HOSTS: [Option<Peer>; 3] = [None, Some(Peer::Destination), Some(Peer::Standby)];

/// Three hosts, the streams between them, the registry and one guest. Each method takes one step,
/// and panics if that breaks a promise. After a handoff the hosts exchange parts, so that `owner`
/// is always the host that serves the guest.
#[derive(Debug)]
pub struct World {
    pub(crate) owner: Host,
    pub(crate) peers: [Host; 2],
    pub(crate) streams: [Option<Stream>; 2],
    pub(crate) guest: Guest,
    pub(crate) now: Instant,
    pub(crate) allowance: SendAllowance,
    /// Whether the faults still last. If so, they also strike a host while it starts.
    pub(crate) has_faults: bool,
    pub(crate) registry: Registry,
    /// The newest record that the owner has heard of.
    known_record: DiskRecord,
    backups: Backups,
    /// See [`World::plan_mishap`].
    mishap: Option<Mishap>,
}

fn new_copy() -> CopyId {
    CopyId(fastrand::u64(..))
}

impl World {
    /// Makes a world whose disk holds `sectors` sectors of zeroes. The peers' images start with
    /// random data in the sectors `garbage`, as a reused image would.
    pub fn new(sectors: u64, garbage: Range<u64>, limits: Limits) -> Self {
        Self::for_disk(DiskId::nil(), sectors, garbage, limits)
    }

    /// Like [`World::new`], for one of a VM's several disks.
    pub(crate) fn for_disk(
        disk_id: DiskId,
        sectors: u64,
        garbage: Range<u64>,
        limits: Limits,
    ) -> Self {
        let host = |garbage: Range<u64>| {
            let disk = Disk::for_disk(disk_id, limits);
            let write = stamped(garbage, &(0..0));
            let image = disk.create(IMAGE.as_ref()).expect("the disk is sound");
            if !write.payload().is_empty() {
                image
                    .write_at(&[write.payload()], write.bytes().start)
                    .expect("the disk is sound");
            }
            Host::install(disk, new_copy(), sectors * SECTOR_BYTES, true)
        };
        let owner = host(0..0);
        let registry = Registry::new(owner.copy(), owner.size_bytes);
        let mut world = Self {
            owner,
            peers: [host(garbage.clone()), host(garbage)],
            streams: [None, None],
            guest: Guest::new(index(sectors)),
            now: Instant::now(),
            allowance: SendAllowance {
                frame_bytes: 4 * BLOCK_BYTES,
                compared_bytes_min: 0,
                may_copy: true,
                bytes_per_second: None,
                other_moves: 0,
                is_background: false,
            },
            has_faults: false,
            known_record: registry.record().clone(),
            registry,
            backups: Backups::default(),
            mishap: None,
        };
        let agent = Agent::start_owner(&world.owner.volume, &mut world.registry);
        let standby = location(world.host(Some(Peer::Standby)).copy());
        world.registry.order(&Change::AddStandby {
            location: standby,
            mode: Mode::Async,
        });
        world.install_owner_agent(agent.expect("the disk is sound"));
        world
    }

    /// Returns the device of `peer`, or of the owner if `peer` is `None`.
    pub fn disk(&self, peer: Option<Peer>) -> &Disk {
        &self.host(peer).disk
    }

    /// Returns the open copy of `peer`, or of the owner if `peer` is `None`.
    pub fn volume(&self, peer: Option<Peer>) -> &Arc<Volume> {
        &self.host(peer).volume
    }

    /// Writes new data to `sectors`, and panics unless the write is acknowledged.
    pub fn write(&mut self, sectors: Range<u64>) {
        assert!(
            self.submit_write(&stamped(sectors, &(0..0))),
            "the write is acknowledged"
        );
    }

    /// Submits any write or trim, which may fail.
    pub fn write_at_random(&mut self) -> bool {
        self.submit_write(&self.guest.random_write())
    }

    /// Submits a write or a trim, and returns whether it was acknowledged.
    pub fn submit_write(&mut self, write: &WriteOp) -> bool {
        // This is asked first, because part of a write that fails may land and fill a hole.
        let volume = &self.owner.volume;
        let needs_no_space = self.guest.needs_no_space(write)
            && volume.snapshots().is_empty()
            && volume.replica().pinned_cuts().is_empty();
        let result = self.write_with(write, |volume| {
            volume.write_blocking(write).map(|()| Staged::Yes)
        });
        if let Some(Err(error)) = &result
            && needs_no_space
        {
            self.expect_reserve_to_cover(error, "a trim or an overwrite");
        }
        matches!(result, Some(Ok(Staged::Yes)))
    }

    /// Submits a write while staged writes are being applied, unless it would have to wait for
    /// that.
    pub(crate) fn try_write(&mut self, write: &WriteOp) {
        self.write_with(write, |volume| volume.try_write(write));
    }

    /// Submits a write through `make`, and records the outcome. Returns the guest's reply, or
    /// `None` if the guest is paused or the owner crashed first.
    fn write_with(
        &mut self,
        write: &WriteOp,
        make: impl FnOnce(&Arc<Volume>) -> io::Result<Staged>,
    ) -> Option<io::Result<Staged>> {
        if self.is_guest_paused() || self.owner.disk.is_down() {
            return None;
        }
        let result = make(&self.owner.volume);
        self.note_write(write, result)
    }

    /// Records the outcome of a write. Returns the guest's reply, unless the owner crashed first.
    fn note_write(
        &mut self,
        write: &WriteOp,
        result: io::Result<Staged>,
    ) -> Option<io::Result<Staged>> {
        let answer = Some(result).filter(|_| !self.owner.disk.is_down());
        if matches!(answer, Some(Ok(Staged::Yes))) {
            self.guest.acknowledged(write, self.position());
            self.backups.note_write(write.blocks());
        } else {
            self.guest.unanswered(write);
            self.read();
        }
        answer
    }

    /// Flushes the disk, and returns whether the flush was acknowledged.
    pub fn flush(&mut self) -> bool {
        self.note_flush(self.owner.volume.flush())
    }

    /// Records the outcome of a flush, and returns whether it was acknowledged.
    fn note_flush(&mut self, result: io::Result<()>) -> bool {
        if let Err(error) = &result {
            self.expect_reserve_to_cover(error, "a write that has been acknowledged");
        }
        let is_flushed = result.is_ok() && !self.owner.disk.is_down();
        if is_flushed {
            assert!(
                !self.owner.disk.has_dropped_writes(),
                "no flush succeeds after a failed sync"
            );
            self.guest.flushed();
            self.backups.note_flush();
        }
        is_flushed
    }

    /// Raises the owner's position, as its agent does before a report.
    pub fn bump_sequence(&mut self) {
        let before = self.position();
        tolerate(self.owner.volume.bump_durable_sequence());
        self.note_empty_batches(before);
    }

    /// Records the positions that the owner has reached without a write since it was at `before`.
    fn note_empty_batches(&mut self, before: Option<Position>) {
        if let Some((before, after)) = before.zip(self.position()) {
            for sequence in before.sequence.next().through(after.sequence) {
                self.guest.reached(Position { sequence, ..after });
            }
        }
    }

    /// Makes the owner treat its standby as one that guests wait for, or stop doing so. The simulated
    /// guest does not wait, and so is often further ahead than a real one.
    pub fn set_sync(&mut self, is_sync: bool) {
        let sync_acks = self.owner.volume.sync_acks();
        sync_acks.release();
        if is_sync {
            sync_acks.engage(self.host(Some(Peer::Standby)).copy());
        }
    }

    /// Reads the whole disk, as the guest would.
    pub fn read(&mut self) {
        if self.owner.disk.is_down() {
            return;
        }
        if self.owner.disk.has_undone_writes() {
            let answer = self.read_through_gate();
            assert!(
                matches!(answer, Some(Err(_))),
                "an owner whose drive has dropped writes refuses to read"
            );
        } else {
            let found = self.owners_disk();
            self.guest
                .expect_acknowledged(found, "a read sees every acknowledged write");
        }
    }

    /// Opens a stream to `peer`, unless there is one, a host is down or the peer refuses it.
    pub fn connect(&mut self, peer: Peer) {
        if self.streams[peer as usize].is_none() && self.is_up(peer) {
            self.bequeath_record(peer);
            let epoch = self.owner.volume.epochs().won;
            self.raise(Some(peer), Event::Connected(epoch));
            let Host {
                agent,
                volume: replica,
                ..
            } = &self.peers[peer as usize];
            if !self.is_up(peer) || !agent.machine.ownership().accepts_stream(epoch) {
                return;
            }
            if replica
                .admit_owner(self.owner.volume.sent_position())
                .is_err()
            {
                return;
            }
            let stream = Stream::open(&self.owner.volume, replica, peer == Peer::Standby, self.now);
            self.streams[peer as usize] = stream.ok();
            self.note_position();
        }
    }

    /// Ends the stream to `peer`. Its frames and replies that were on their way are lost.
    pub fn disconnect(&mut self, peer: Peer) {
        self.streams[peer as usize] = None;
        self.fail_operation_on(peer);
    }

    /// Runs one planning round. Any copy batch that this plans waits to be read from the image.
    pub fn plan_round(&mut self, peer: Peer) {
        let now = self.now;
        let allowance = self.allowance;
        if self
            .stream(peer)
            .is_some_and(|stream| !stream.has_sent_cutover())
        {
            self.on_stream(peer, |stream| {
                Ok(stream.outbound.plan_frames(now, 0, &allowance)?)
            });
        }
    }

    /// Reads every planned copy batch from the owner's image.
    pub fn read_copy_batches(&mut self, peer: Peer) {
        while self.on_stream(peer, Stream::read_copy_batch) == Some(true) {}
    }

    /// Lets a second pass, and then finishes everything that is due or under way on the stream.
    pub fn exchange(&mut self, peer: Peer) {
        self.deliver(peer);
        let now = self.now;
        self.on_stream(peer, |stream| {
            stream.receive_replies(usize::MAX, now);
            stream.complete_checkpoint()
        });
    }

    /// Like [`World::exchange`], but the peer's replies stay on their way.
    pub fn deliver(&mut self, peer: Peer) {
        self.now += Duration::from_secs(1);
        let now = self.now;
        for _ in 0..self.stream(peer).map_or(0, |stream| stream.commands.len()) {
            self.take_command(peer);
        }
        self.hash_step(peer);
        self.verify(peer);
        self.plan_round(peer);
        self.read_copy_batches(peer);
        self.always(peer, |stream| stream.send(now));
        while self.is_up(peer) && self.stream(peer).is_some_and(Stream::has_frames) {
            self.receive(peer);
        }
        self.on_stream(peer, Stream::save);
    }

    /// Runs the stream until `peer` has caught up, and checks that its image then equals the disk.
    /// The devices must be sound.
    pub fn converge(&mut self, peer: Peer) {
        for _ in 0..self.guest.current.len() + 20 {
            // An old cutover may still need a response. With no move, no handoff can start.
            if self.registry.record().moving.is_none() {
                self.run_agents();
            }
            self.connect(peer);
            self.owner
                .volume
                .apply_staged()
                .expect("a sound disk applies its staged writes");
            self.exchange(peer);
            // A stream that has sent its cutover sends nothing more, and ends at the response.
            let Some(stream) = self
                .stream(peer)
                .filter(|stream| !stream.has_sent_cutover())
            else {
                continue;
            };
            let lacks_nothing = stream
                .outbound
                .peer_tracker()
                .backlog()
                .unreplicated(0)
                .is_some();
            if lacks_nothing && stream.outbound.is_caught_up() && stream.verifying.is_none() {
                self.check_standby();
                let found = self.peers[peer as usize].image();
                return expect_equal(
                    &found,
                    &self.guest.current,
                    "a caught-up peer equals the disk",
                );
            }
        }
        panic!("a stream converges: the one to the {peer:?} does not");
    }

    /// Returns the bytes that the stream has sent as data or as hashes since this was last called.
    pub fn take_copied(&mut self, peer: Peer) -> Vec<ByteRange> {
        self.on_stream(peer, |stream| Ok(std::mem::take(&mut stream.copied)))
            .unwrap_or_default()
    }

    /// Returns the bytes that the stream has sent as data since this was last called.
    pub fn take_data(&mut self, peer: Peer) -> Vec<ByteRange> {
        self.on_stream(peer, |stream| Ok(std::mem::take(&mut stream.data)))
            .unwrap_or_default()
    }

    /// Checks that the standby equals the disk at its recovery point, and that its frozen views
    /// have not changed.
    pub fn check_standby(&mut self) {
        let standby = &mut self.peers[Peer::Standby as usize];
        let readers = standby.readers.len();
        standby.open_frozen_view(&self.guest, u64::MAX);
        standby.readers.truncate(readers);
        standby.check_readers();
    }

    /// Crashes `peer`, or the owner if `peer` is `None`, and starts it again. A host that has
    /// crashed already keeps its earlier fault.
    pub fn crash(&mut self, peer: Option<Peer>, fault: Fault) {
        self.disk(peer).crash(fault);
        let Some(peer) = peer else {
            return self.restart_owner();
        };
        if self.winner() == Some(peer) {
            self.exchange_roles();
            return self.restart_owner();
        }
        self.disconnect(peer);
        self.peers[peer as usize].restart(self.has_faults, |_| Ok(()));
        self.check_standby();
    }

    /// Grows every copy. A copy that fails twice is killed, and grows when it starts again.
    pub fn grow(&mut self, added_sectors: u64) {
        if self.is_guest_paused() {
            return;
        }
        PEERS.into_iter().for_each(|peer| self.disconnect(peer));
        let size_bytes = self.owner.size_bytes + added_sectors * SECTOR_BYTES;
        self.guest.grow(index(size_bytes / SECTOR_BYTES));
        for host in self.peers.iter_mut().chain([&mut self.owner]) {
            host.size_bytes = size_bytes;
            if host
                .volume
                .grow(size_bytes)
                .or_else(|_| host.volume.grow(size_bytes))
                .is_err()
            {
                host.disk.crash(Fault::Kill);
            }
        }
    }

    /// Applies the next frame. If that is the cutover, the peer asks for the disk.
    pub(crate) fn receive(&mut self, peer: Peer) {
        let call = self.on_stream(peer, Stream::receive).flatten();
        let host = &mut self.peers[peer as usize];
        if host.disk.is_down() {
            return;
        }
        host.promised = host.promised.max(host.volume.replica().durable_position());
        if let Some(call) = call {
            self.handle_call(peer, call);
        }
    }

    /// Takes the next step of a comparison, if one is under way.
    pub(crate) fn verify(&mut self, peer: Peer) {
        let now = self.now;
        let allowance = self.allowance;
        let stream = self.stream(peer).filter(|it| !it.has_sent_cutover());
        let owed = stream.and_then(|it| it.outbound.owes_audit().then_some(VerifyMode::Audit));
        if let Some(mode) = owed.or(stream.and_then(|it| it.verifying)) {
            self.on_stream(peer, |stream| {
                match stream
                    .outbound
                    .verify(mode, now, 0, &allowance)?
                {
                    VerifyAction::Wait => {}
                    VerifyAction::Read(reader) => stream.unhashed = Some(reader),
                    VerifyAction::Finish(_) if owed.is_some() => {}
                    VerifyAction::Finish(comparison) => {
                        let excused = std::mem::take(&mut stream.unreadable_blocks);
                        let different = comparison.bytes_different / tidewater_volume::BLOCK_BYTES;
                        assert!(
                            different <= excused,
                            "sound copies compare equal, but {different} blocks differ and {excused} are unreadable"
                        );
                        stream.verifying = None;
                    }
                }
                Ok(())
            });
        }
    }

    /// Reads and hashes the step of a comparison that waits for that, and lets the peer read a slice of an inspection.
    pub(crate) fn hash_step(&mut self, peer: Peer) {
        self.always(peer, Stream::inspect);
        self.on_stream(peer, |stream| {
            if let Some(reader) = stream.unhashed.take() {
                stream.outbound.hashed(reader.run()?);
            }
            Ok(())
        });
    }

    /// Takes a step of a stream whose hosts are both up. An error ends the stream.
    pub(crate) fn on_stream<T>(
        &mut self,
        peer: Peer,
        step: impl FnOnce(&mut Stream) -> Result<T, Error>,
    ) -> Option<T> {
        if !self.is_up(peer) {
            return None;
        }
        let result = step(self.streams[peer as usize].as_mut()?);
        if let Err(error) = &result {
            trace!("  the stream ends: {error}");
            assert!(
                error.to_string() != ProtocolError::TailTooSoon.to_string(),
                "no early point ends a catch-up"
            );
            assert!(
                error.to_string() != ProtocolError::UnexpectedCut.to_string(),
                "a cut follows a recovery point"
            );
            self.disconnect(peer);
        }
        result.ok()
    }

    /// Like [`World::on_stream`], for a step that cannot fail.
    pub(crate) fn always(&mut self, peer: Peer, step: impl FnOnce(&mut Stream)) {
        self.on_stream(peer, |stream| {
            step(stream);
            Ok(())
        });
    }

    pub(crate) fn host(&self, peer: Option<Peer>) -> &Host {
        peer.map_or(&self.owner, |peer| &self.peers[peer as usize])
    }

    fn host_mut(&mut self, peer: Option<Peer>) -> &mut Host {
        peer.map_or(&mut self.owner, |peer| &mut self.peers[peer as usize])
    }

    pub(crate) fn is_guest_paused(&self) -> bool {
        self.owner.agent.is_guest_paused
    }

    pub(crate) fn stream(&self, peer: Peer) -> Option<&Stream> {
        self.streams[peer as usize].as_ref()
    }

    fn is_up(&self, peer: Peer) -> bool {
        !self.owner.disk.is_down() && !self.disk(Some(peer)).is_down()
    }

    /// Reads the whole disk through the owner's gate, with no fault striking.
    fn read_through_gate(&self) -> Option<Result<Reply, tidewater_device::Error>> {
        let Host { disk, volume, .. } = &self.owner;
        let length = u32::try_from(volume.size_bytes()).expect("simulated disks are small");
        // The gate is opened for this one read, so that the disk is checked in a handoff too.
        if self.is_guest_paused() {
            volume.gate().open();
        }
        let read = volume.execute(
            Requester::Plain,
            Request::Read { offset: 0, length },
            std::future::pending(),
        );
        // The read does not wait for the standby, even if the guest's other requests would.
        let standby = volume.sync_acks().standby();
        volume.sync_acks().release();
        let answer = disk.without_faults(|| without_waiting(read));
        standby.inspect(|standby| volume.sync_acks().engage(*standby));
        if self.is_guest_paused() {
            volume.gate().close();
        }
        answer
    }

    /// Returns what the owner holds.
    fn owners_disk(&self) -> Stamps {
        let Host { disk, volume, .. } = &self.owner;
        match self.read_through_gate() {
            Some(Ok(Reply::Data(data))) => stamps_of(&data),
            // An image whose sync has failed refuses a guest's read. What it holds is checked anyway.
            Some(Err(error)) if error.to_string().contains("syncing the image failed") => {
                let read = volume.read(0..volume.size_bytes());
                let data = disk.without_faults(|| without_waiting(read));
                stamps_of(&data.expect("nothing waits").expect("no fault strikes"))
            }
            other => panic!("an owner answers a read: {other:?}"),
        }
    }

    fn position(&self) -> Option<Position> {
        self.owner
            .volume
            .tracker()
            .map(|tracker| tracker.position(tracker.newest_sequence()))
    }

    /// Records the disk's content at the owner's current position, which a standby may later name.
    pub fn note_position(&mut self) {
        if let Some(position) = self.position() {
            self.guest.reached(position);
        }
    }
}

/// Returns the result of `request`, unless it waits for more than the simulated disk.
fn without_waiting<T>(request: impl Future<Output = T>) -> Option<T> {
    let mut request = std::pin::pin!(request);
    (0..crate::disk::TURNS_MAX).find_map(|_| request.as_mut().now_or_never())
}
