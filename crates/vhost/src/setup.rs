//! The handlers for the hypervisor's vhost-user messages, and the state that they build.
//!
//! The `vhost` crate parses each message and calls a method of [`Setup`]. Those methods cannot
//! wait, so the session does any waiting first, and passes the results in `Setup`'s fields.

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::task::{Context, Poll};

use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use vhost::VhostUserMemoryRegionBase;
use vhost::vhost_user::message::*;
use vhost::vhost_user::{Error, GpuBackend, Result, VhostUserBackendReqHandlerMut};
use virtio_bindings::virtio_config::{VIRTIO_F_RING_PACKED, VIRTIO_F_VERSION_1};
use virtio_bindings::virtio_ring::{VIRTIO_RING_F_EVENT_IDX, VIRTIO_RING_F_INDIRECT_DESC};

use crate::block;
use crate::disk::{Arrival, Disk, GuestState};
use crate::error::HypervisorError;
use crate::inflight::{InflightRegion, REGION_BYTES, SessionState};
use crate::mark::{Mark, may_continue};
use crate::memory::{self, MappedMemory};
use crate::ring::{Layout, Origin, RING_SIZE_MAX, Ring};

/// Everything that the hypervisor has configured on one connection.
///
/// The session refreshes `is_busy` and `is_quiesced` before each message, and raises `size_bytes`
/// when the disk grows.
#[derive(Default)]
pub(crate) struct Setup {
    pub size_bytes: u64,
    /// A size that the configuration shows instead, until the device starts.
    pub old_size_bytes: Option<u64>,
    /// The virtio features that the guest and the hypervisor accepted.
    pub features: u64,
    pub memory: MappedMemory,
    pub inflight: Option<InflightRegion>,
    pub rings: Vec<Ring>,
    /// Requests are running. They will be completed on the current rings, so a message that would
    /// stop a ring or replace the inflight region is refused.
    pub is_busy: bool,
    /// Every request has been completed, and every write is durable.
    pub is_quiesced: bool,
    /// No request has been answered since a ring was started.
    pub is_at_start: bool,
    origin: Origin,
}

fn unsupported<T>() -> Result<T> {
    Err(Error::InvalidOperation("not offered"))
}

fn failed(cause: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> Error {
    Error::ReqHandlerError(io::Error::other(cause))
}

impl Setup {
    /// Moves these started rings to a new `Setup`, in which they have the same numbers.
    pub(crate) fn lend(&mut self, lent: &[usize]) -> Self {
        let mut rings = Vec::from_iter(self.rings.iter().map(|_| Ring::default()));
        for &ring in lent {
            std::mem::swap(&mut rings[ring], &mut self.rings[ring]);
        }
        Self {
            memory: self.memory.share(),
            inflight: self.inflight.clone(),
            rings,
            is_at_start: false,
            ..*self
        }
    }

    /// Reverses [`Self::lend`].
    pub(crate) fn take_back(&mut self, lent: Self) {
        let pairs = self.rings.iter_mut().zip(lent.rings);
        for (place, ring) in pairs.filter(|(_, ring)| ring.is_started()) {
            *place = ring;
            place.watch_kicks_here();
        }
    }

    pub(crate) fn session_state(&self) -> SessionState {
        self.inflight
            .as_ref()
            .map_or(SessionState::New, InflightRegion::session_state)
    }

    pub(crate) fn guest_state(&self) -> GuestState {
        match self.session_state() {
            SessionState::WritesLost => GuestState::Failing,
            _ if !self.rings.iter().any(Ring::is_started) => GuestState::Stopped,
            SessionState::New => GuestState::Running(None),
            SessionState::Bound(write_session) => GuestState::Running(Some(write_session)),
        }
    }

    /// Whether the guest has offered a request that was not yet taken.
    pub(crate) fn has_requests(&self) -> bool {
        (self.rings.iter()).any(|ring| ring.has_requests(&self.memory))
    }

    /// Whether a ring has come from another host in use, and has not been checked yet.
    pub(crate) fn has_inherited(&self) -> bool {
        self.rings
            .iter()
            .any(|ring| ring.is_started() && ring.inherited.is_some())
    }

    /// Whether the guest has used a ring before, and so has not just booted.
    pub(crate) fn has_past(&self) -> bool {
        (self.rings.iter()).any(|ring| ring.is_started() && ring.has_past)
    }

    /// Whether the guest has brought memory from another hypervisor.
    pub(crate) fn has_arrived(&self) -> bool {
        self.has_inherited() || self.has_past()
    }

    /// The mark for the rings of a guest that runs here.
    pub(crate) fn mark(&self) -> Mark {
        Mark::of(self.session_state())
    }

    /// Stores that mark in every ring. A ring that is idle goes along with its guest too.
    pub(crate) fn mark_rings(&mut self) -> Mark {
        let mark = self.mark();
        for ring in &mut self.rings {
            if let Err(error) = ring.mark(mark, &self.memory) {
                tracing::debug!(%error, "cannot mark a guest's ring");
            }
        }
        mark
    }

    /// Call this before a request runs. A hypervisor has started all its rings by then.
    pub(crate) fn note_converted(&self) {
        if let (Origin::OldServer, Some(inflight)) = (self.origin, &self.inflight) {
            inflight.note_converted();
        }
    }

    /// Checks the rings that came from another host against the disk's write session here. If the
    /// guest's writes may have been lost, or it is not the expected guest, it gets errors from now on.
    pub(crate) fn check_inherited(&mut self, session_state: SessionState, disk: &impl Disk) {
        let marks = Vec::from_iter(self.rings.iter_mut().filter_map(|it| it.inherited.take()));
        if let Some(inflight) = &self.inflight
            && !marks.is_empty()
            && let SessionState::Bound(id) = session_state
        {
            let arrival = Arrival {
                position: self.position(),
                has_stopped: marks.iter().all(|it| matches!(it, Some(Mark::Stopped(_)))),
            };
            if !may_continue(&marks, &disk.expected_memory(id, arrival)) {
                inflight.mark_writes_lost(
                    "it has come with memory that may rely on lost writes, that had lost the disk, or that is a \
                     copy from a guest which ran on afterwards",
                );
            }
        }
    }

    /// One number for how far each ring has got.
    pub(crate) fn position(&self) -> u64 {
        let add = |sum: u64, ring: &Ring| {
            sum.wrapping_mul(65_599)
                .wrapping_add(ring.answered().into())
        };
        self.rings.iter().rev().fold(0, add)
    }

    /// Asks for kicks on every ring. Returns true if a request may have come without one.
    pub(crate) fn resume_kicks(&mut self) -> bool {
        let rings = self.rings.iter_mut();
        rings.fold(false, |has_missed, ring| {
            ring.resume_kicks(&self.memory) | has_missed
        })
    }

    /// Is ready if any ring has been kicked since the last poll.
    pub(crate) fn poll_kicks(&self, context: &mut Context<'_>) -> Poll<()> {
        let kicked = self
            .rings
            .iter()
            .filter(|ring| ring.poll_kick(context).is_ready());
        if kicked.count() > 0 {
            Poll::Ready(())
        } else {
            Poll::Pending
        }
    }

    /// Validates a ring's number, extends `rings` to include it, and returns it as an index.
    fn ring_index(&mut self, index: u32) -> Result<usize> {
        if index >= block::RINGS_MAX.into() {
            return Err(HypervisorError::NoSuchRing { ring: index }.into());
        }
        let index = index as usize;
        self.rings
            .resize_with(self.rings.len().max(index + 1), Ring::default);
        Ok(index)
    }

    fn ring(&mut self, index: u32) -> Result<&mut Ring> {
        self.ring_index(index)
            .map(|ring_index| &mut self.rings[ring_index])
    }

    fn stopped_ring(&mut self, index: u32) -> Result<&mut Ring> {
        let ring = self.ring(index)?;
        if ring.is_started() {
            Err(HypervisorError::RingRunning { ring: index }.into())
        } else {
            Ok(ring)
        }
    }

    fn expect_idle(&self) -> Result<()> {
        if self.is_busy {
            Err(HypervisorError::RequestsRunning.into())
        } else {
            Ok(())
        }
    }
}

impl VhostUserBackendReqHandlerMut for Setup {
    fn set_owner(&mut self) -> Result<()> {
        Ok(())
    }

    fn get_features(&mut self) -> Result<u64> {
        let protocol =
            VhostUserVirtioFeatures::PROTOCOL_FEATURES | VhostUserVirtioFeatures::LOG_ALL;
        let rings = 1 << VIRTIO_F_VERSION_1 | 1 << VIRTIO_RING_F_INDIRECT_DESC;
        Ok(block::FEATURES | rings | protocol.bits())
    }

    fn set_features(&mut self, features: u64) -> Result<()> {
        if features & (1 << VIRTIO_F_RING_PACKED | 1 << VIRTIO_RING_F_EVENT_IDX) != 0 {
            return Err(HypervisorError::OtherLayout { features }.into());
        }
        self.features = features;
        self.memory.is_logging = features & VhostUserVirtioFeatures::LOG_ALL.bits() != 0;
        Ok(())
    }

    fn get_protocol_features(&mut self) -> Result<VhostUserProtocolFeatures> {
        Ok(VhostUserProtocolFeatures::MQ
            | VhostUserProtocolFeatures::CONFIG
            | VhostUserProtocolFeatures::BACKEND_REQ
            | VhostUserProtocolFeatures::CONFIGURE_MEM_SLOTS
            | VhostUserProtocolFeatures::LOG_SHMFD
            | VhostUserProtocolFeatures::INFLIGHT_SHMFD)
    }

    fn set_protocol_features(&mut self, _: u64) -> Result<()> {
        Ok(())
    }

    fn get_queue_num(&mut self) -> Result<u64> {
        Ok(block::RINGS_MAX.into())
    }

    fn get_config(&mut self, offset: u32, size: u32, _: VhostUserConfigFlags) -> Result<Vec<u8>> {
        let space = block::configuration(self.old_size_bytes.unwrap_or(self.size_bytes));
        let start = offset as usize;
        space
            .get(start..start + size as usize)
            .map(Vec::from)
            .ok_or_else(|| HypervisorError::OutsideConfiguration { offset, size }.into())
    }

    /// Ignores the message, because no field of the configuration space is writable.
    fn set_config(&mut self, _: u32, _: &[u8], _: VhostUserConfigFlags) -> Result<()> {
        Ok(())
    }

    fn set_mem_table(
        &mut self,
        regions: &[VhostUserMemoryRegion],
        files: Vec<File>,
        _postcopy: Option<bool>,
    ) -> Result<Option<Vec<VhostUserMemoryRegionBase>>> {
        self.memory
            .set_regions(regions, files)
            .map(|()| None)
            .map_err(failed)
    }

    fn get_max_mem_slots(&mut self) -> Result<u64> {
        Ok(memory::REGIONS_MAX as u64)
    }

    fn add_mem_region(
        &mut self,
        region: &VhostUserSingleMemoryRegion,
        file: File,
        _postcopy: Option<bool>,
    ) -> Result<Option<VhostUserMemoryRegionBase>> {
        self.memory.add_region(region, file).map_err(failed)?;
        Ok(None)
    }

    fn remove_mem_region(&mut self, region: &VhostUserSingleMemoryRegion) -> Result<()> {
        self.memory.remove_region(region).map_err(failed)
    }

    fn set_log_base(&mut self, log: &VhostUserLog, file: File) -> Result<()> {
        self.memory.log = Some(memory::map(file, log.mmap_offset, log.mmap_size).map_err(failed)?);
        Ok(())
    }

    fn get_inflight_fd(&mut self, asked: &VhostUserInflight) -> Result<(VhostUserInflight, File)> {
        let file = InflightRegion::blank_file().map_err(failed)?;
        let region = VhostUserInflight::new(REGION_BYTES, 0, asked.num_queues, asked.queue_size);
        Ok((region, file))
    }

    fn set_inflight_fd(&mut self, given: &VhostUserInflight, file: File) -> Result<()> {
        self.expect_idle()?;
        for ring in &mut self.rings {
            ring.stop();
        }
        let faults = self.memory.faults.clone();
        let inflight = InflightRegion::open(file, given.mmap_offset, faults);
        let inflight = self.inflight.insert(inflight.map_err(failed)?);
        self.origin = match inflight.session_state() {
            SessionState::New => Origin::AnotherHost,
            _ if inflight.is_old() => Origin::OldServer,
            _ => Origin::ThisHost,
        };
        Ok(())
    }

    fn set_vring_num(&mut self, index: u32, size: u32) -> Result<()> {
        let valid_size = u16::try_from(size)
            .ok()
            .filter(|size| size.is_power_of_two() && *size <= RING_SIZE_MAX);
        self.stopped_ring(index)?.size =
            valid_size.ok_or(HypervisorError::RingSize { ring: index, size })?;
        Ok(())
    }

    fn set_vring_addr(
        &mut self,
        index: u32,
        _: VhostUserVringAddrFlags,
        descriptors: u64,
        used: u64,
        available: u64,
        _log: u64,
    ) -> Result<()> {
        let translate = |address| {
            self.memory
                .translate(address)
                .ok_or(HypervisorError::AddressNotShared { address })
        };
        let descriptors = translate(descriptors)?;
        let available = translate(available)?;
        self.ring(index)?.layout = Layout {
            descriptors,
            available,
            used: translate(used)?,
        };
        Ok(())
    }

    /// Ignores the hypervisor's position in the ring. After a server has died, that position is
    /// only a guess, whereas the list in the ring's own memory is exact.
    fn set_vring_base(&mut self, _: u32, _: u32) -> Result<()> {
        Ok(())
    }

    /// Starts the ring. In vhost-user, giving a ring its kick eventfd is what starts it.
    fn set_vring_kick(&mut self, index: u8, kick: Option<File>) -> Result<()> {
        self.stopped_ring(index.into())?;
        let kick = kick.ok_or(HypervisorError::NoKick { ring: index })?;
        let kick = watch(kick.into()).map_err(failed)?;
        if self.inflight.is_none() {
            // The hypervisor keeps no inflight region, so this one lasts only for the connection.
            let file = InflightRegion::blank_file().map_err(failed)?;
            let inflight = InflightRegion::open(file, 0, self.memory.faults.clone());
            self.inflight = Some(inflight.map_err(failed)?);
        }
        self.is_at_start = true;
        // A driver may use fewer rings than the one before it. The position must be the one that another host would find.
        if !self.rings.iter().any(Ring::is_started) {
            self.rings.iter_mut().for_each(Ring::forget_requests);
        }
        let ring = &mut self.rings[usize::from(index)];
        if ring.size == 0 {
            return Err(HypervisorError::RingWithoutSize { ring: index }.into());
        }
        // Without that feature there is no message that enables a ring.
        ring.is_enabled |= self.features & VhostUserVirtioFeatures::PROTOCOL_FEATURES.bits() == 0;
        ring.start(kick, &self.memory, self.origin).map_err(failed)
    }

    fn set_vring_call(&mut self, index: u8, call: Option<File>) -> Result<()> {
        let ring_index = self.ring_index(index.into())?;
        self.rings[ring_index].call = call;
        self.rings[ring_index].announce(&self.memory);
        Ok(())
    }

    fn set_vring_err(&mut self, _: u8, _: Option<File>) -> Result<()> {
        Ok(())
    }

    fn set_vring_enable(&mut self, index: u32, is_enabled: bool) -> Result<()> {
        let ring_index = self.ring_index(index)?;
        self.rings[ring_index].is_enabled = is_enabled;
        self.rings[ring_index].announce(&self.memory);
        Ok(())
    }

    /// Stops the ring. In vhost-user, asking for a ring's position is what stops it.
    fn get_vring_base(&mut self, index: u32) -> Result<VhostUserVringState> {
        self.expect_idle()?;
        let ring_index = self.ring_index(index)?;
        let session_state = self.session_state();
        let ring = &mut self.rings[ring_index];
        ring.resume_kicks(&self.memory);
        let mark = match session_state {
            SessionState::WritesLost => Some(Mark::Unusable),
            SessionState::Bound(id) => self.is_quiesced.then(|| Mark::stopped(id)),
            SessionState::New => None,
        };
        if let Some(mark) = mark {
            ring.mark(mark, &self.memory).map_err(failed)?;
        }
        Ok(VhostUserVringState::new(index, ring.stop().into()))
    }

    /// Ignores the message, as the protocol recommends now that it is deprecated.
    fn reset_owner(&mut self) -> Result<()> {
        Ok(())
    }

    fn reset_device(&mut self) -> Result<()> {
        unsupported()
    }

    fn set_gpu_socket(&mut self, _: GpuBackend) -> Result<()> {
        unsupported()
    }

    fn get_shared_object(&mut self, _: VhostUserSharedMsg) -> Result<File> {
        unsupported()
    }

    fn set_device_state_fd(
        &mut self,
        _: VhostTransferStateDirection,
        _: VhostTransferStatePhase,
        _: File,
    ) -> Result<Option<File>> {
        unsupported()
    }

    fn check_device_state(&mut self) -> Result<()> {
        unsupported()
    }

    fn get_shmem_config(&mut self) -> Result<VhostUserShMemConfig> {
        unsupported()
    }
}

/// Registers a descriptor with the current runtime, to wait for it to become readable.
pub(crate) fn watch(descriptor: OwnedFd) -> io::Result<AsyncFd<OwnedFd>> {
    // SAFETY: the `AsyncFd` owns the descriptor, and this crate never replaces it.
    Ok(unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?)
}
