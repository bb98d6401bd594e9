//! A simulated hypervisor and guest driver. The guest's memory is a file, and guest addresses are
//! offsets in that file.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::sync::atomic::{Ordering, fence};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use rustix::fs::{MemfdFlags, memfd_create};
use vhost::vhost_user::message::{VhostUserHeaderFlag, VhostUserInflight, VhostUserVirtioFeatures};
use vhost::vhost_user::{Frontend, VhostUserFrontend};
use vhost::{VhostBackend, VhostUserDirtyLogRegion, VhostUserMemoryRegionInfo, VringConfigData};
use virtio_bindings::virtio_blk::VIRTIO_BLK_T_OUT;
use vmm_sys_util::eventfd::{EFD_NONBLOCK, EventFd};

use crate::disk::Ram;

pub(crate) const MEMORY_BYTES: u64 = 1 << 20;
pub(crate) const RING_SIZE: u16 = 64;
pub(crate) const NEXT: u16 = 1;
pub(crate) const WRITABLE: u16 = 2;
pub(crate) const INDIRECT: u16 = 4;
pub(crate) const OK: u8 = 0;
pub(crate) const FAILED: u8 = 1;
pub(crate) const UNSUPPORTED: u8 = 2;
pub(crate) const LOG_ALL: u64 = VhostUserVirtioFeatures::LOG_ALL.bits();

const RINGS: u16 = 2;
/// The offsets of the available and used rings from a ring's descriptor table.
const AVAILABLE: u64 = 0x800;
pub(crate) const USED: u64 = 0x1000;
const HYPERVISOR_ADDRESS: u64 = 0x7000_0000;

/// A descriptor's address, length, flags and next index.
pub(crate) type Descriptor = (u64, u32, u16, u16);

pub(crate) struct Driver {
    pub memory: File,
    /// A mask of the offered features that the guest accepts.
    pub features: u64,
    /// The ring that requests go to.
    pub ring: u16,
    pub keeps_inflight_region: bool,
    inflight: Option<(VhostUserInflight, File)>,
    connection: Option<(Frontend, JoinHandle<std::io::Result<()>>)>,
    kicks: [EventFd; 2],
    free: u64,
    next_head: u16,
}

/// A submitted request: its head, and the addresses of its data and its status byte.
#[derive(Clone, Copy)]
pub(crate) struct Ticket {
    pub head: u16,
    pub data: u64,
    pub status: u64,
}

pub(crate) fn shared(bytes: u64) -> File {
    let file = File::from(memfd_create("test", MemfdFlags::CLOEXEC).unwrap());
    file.set_len(bytes).unwrap();
    file
}

fn event() -> EventFd {
    EventFd::new(EFD_NONBLOCK).unwrap()
}

fn start_of(ring: u16) -> u64 {
    u64::from(ring) * 0x2000
}

impl Driver {
    pub(crate) fn new() -> Self {
        let memory = shared(MEMORY_BYTES);
        let kicks = [event(), event()];
        let features = !LOG_ALL;
        let free = start_of(RINGS);
        Self {
            memory,
            features,
            ring: 0,
            keeps_inflight_region: true,
            inflight: None,
            connection: None,
            kicks,
            free,
            next_head: 0,
        }
    }

    pub(crate) fn on(disk: &Ram) -> Self {
        let mut driver = Self::new();
        driver.connect(disk);
        driver
    }

    pub(crate) fn connect(&mut self, disk: &Ram) {
        self.connect_disabled(disk);
        (0..RINGS).for_each(|ring| self.frontend().set_vring_enable(ring.into(), true).unwrap());
    }

    /// Connects and starts the rings, but does not let the server take requests from them.
    pub(crate) fn connect_disabled(&mut self, disk: &Ram) {
        let (ours, theirs) = UnixStream::pair().unwrap();
        let disk = disk.clone();
        let server = thread::spawn(move || disk.serve(theirs));
        let mut frontend = Frontend::from_stream(ours, RINGS.into());
        frontend
            .set_features(frontend.get_features().unwrap() & self.features)
            .unwrap();
        let protocol = frontend.get_protocol_features().unwrap();
        frontend.set_protocol_features(protocol).unwrap();
        frontend.set_hdr_flags(VhostUserHeaderFlag::NEED_REPLY);
        self.start_rings(frontend, server);
    }

    /// Resets a device that has stopped, and starts it again with the present `features`.
    pub(crate) fn reset(&mut self) {
        let (frontend, server) = self.connection.take().unwrap();
        let blank = vec![0; start_of(RINGS).try_into().unwrap()];
        self.memory.write_all_at(&blank, 0).unwrap();
        self.discard_inflight_region();
        (frontend.set_features(frontend.get_features().unwrap() & self.features)).unwrap();
        self.start_rings(frontend, server);
        (0..RINGS).for_each(|ring| self.frontend().set_vring_enable(ring.into(), true).unwrap());
    }

    fn start_rings(&mut self, mut frontend: Frontend, server: JoinHandle<std::io::Result<()>>) {
        let asked = VhostUserInflight::new(0, 0, RINGS, RING_SIZE);
        if self.keeps_inflight_region {
            let inflight = self
                .inflight
                .get_or_insert_with(|| frontend.get_inflight_fd(&asked).unwrap());
            frontend
                .set_inflight_fd(&inflight.0, inflight.1.as_raw_fd())
                .unwrap();
        }
        frontend.set_mem_table(&[self.region()]).unwrap();
        for ring in 0..RINGS {
            let index = ring.into();
            let start = HYPERVISOR_ADDRESS + start_of(ring);
            let layout = VringConfigData {
                queue_max_size: RING_SIZE,
                queue_size: RING_SIZE,
                desc_table_addr: start,
                avail_ring_addr: start + AVAILABLE,
                used_ring_addr: start + USED,
                ..Default::default()
            };
            frontend.set_vring_num(index, RING_SIZE).unwrap();
            frontend.set_vring_addr(index, &layout).unwrap();
            // QEMU also passes the used index here after a server has died.
            frontend
                .set_vring_base(index, self.index(start_of(ring) + USED))
                .unwrap();
            frontend.set_vring_kick(index, &self.kicks[index]).unwrap();
            frontend.set_vring_call(index, &event()).unwrap();
        }
        self.connection = Some((frontend, server));
    }

    /// Offers a write through an indirect table, under `head`.
    pub(crate) fn write_indirectly(&mut self, head: u16, byte: u8) -> Ticket {
        let header = self.header(VIRTIO_BLK_T_OUT, 0);
        let (data, status, table) = (header + 512, header + 16, header + 64);
        let chain = [
            (header, 16, NEXT, 1),
            (data, 512, NEXT, 2),
            (status, 1, WRITABLE, 0),
        ];
        let place = start_of(self.ring) + 16 * u64::from(head);
        for (address, bytes) in [
            (data, vec![byte; 512]),
            (status, vec![0xff]),
            (table, Self::table(&chain, 0)),
            (place, Self::table(&[(table, 48, INDIRECT, 0)], 0)),
        ] {
            self.memory.write_all_at(&bytes, address).unwrap();
        }
        self.offer(head);
        Ticket { head, data, status }
    }

    /// Describes the guest's memory, which is one region.
    pub(crate) fn region(&self) -> VhostUserMemoryRegionInfo {
        VhostUserMemoryRegionInfo {
            memory_size: MEMORY_BYTES,
            userspace_addr: HYPERVISOR_ADDRESS,
            mmap_handle: self.memory.as_raw_fd(),
            ..Default::default()
        }
    }

    pub(crate) fn frontend(&mut self) -> &mut Frontend {
        &mut self.connection.as_mut().unwrap().0
    }

    /// Closes the connection, after which the server completes nothing. Returns the server's
    /// thread, which ends when its running requests have finished.
    pub(crate) fn hang_up(&mut self) -> JoinHandle<std::io::Result<()>> {
        self.connection.take().unwrap().1
    }

    /// Waits until the server has ended the connection by itself, and returns its error.
    pub(crate) fn await_failure(&mut self) -> std::io::Error {
        let (_frontend, server) = self.connection.take().unwrap();
        server.join().unwrap().unwrap_err()
    }

    /// Replaces the inflight region with one that is not sealed, and returns its file.
    pub(crate) fn unseal_inflight_region(&mut self) -> File {
        let file = shared(4096);
        let description = VhostUserInflight::new(4096, 0, RINGS, RING_SIZE);
        self.inflight = Some((description, file.try_clone().unwrap()));
        file
    }

    /// Drops the inflight region, as a migration or a device reset does.
    pub(crate) fn discard_inflight_region(&mut self) {
        self.inflight = None;
    }

    /// Overwrites the first word of the inflight region.
    pub(crate) fn set_inflight_state(&self, state: u64) {
        let (_, file) = self.inflight.as_ref().unwrap();
        file.write_all_at(&state.to_ne_bytes(), 0).unwrap();
    }

    /// Turns on the dirty log, as a migration does, and returns the log's file.
    pub(crate) fn start_logging(&mut self) -> File {
        let log = shared(4096);
        let frontend = self.frontend();
        let region = VhostUserDirtyLogRegion {
            mmap_size: 4096,
            mmap_offset: 0,
            mmap_handle: log.as_raw_fd(),
        };
        frontend.set_log_base(0, Some(region)).unwrap();
        frontend
            .set_features(frontend.get_features().unwrap())
            .unwrap();
        log
    }

    /// Stops both rings, and returns the number of requests that each has completed.
    pub(crate) fn stop(&mut self) -> [u16; 2] {
        [0, 1].map(|ring| {
            self.frontend()
                .get_vring_base(ring)
                .unwrap()
                .try_into()
                .unwrap()
        })
    }

    pub(crate) fn read(&self, address: u64, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        self.memory.read_exact_at(&mut bytes, address).unwrap();
        bytes
    }

    /// Puts `bytes` at the start of a fresh page.
    pub(crate) fn place(&mut self, bytes: &[u8]) -> u64 {
        let address = self.free;
        self.free = (address + 1 + bytes.len() as u64).next_multiple_of(4096);
        self.memory.write_all_at(bytes, address).unwrap();
        address
    }

    pub(crate) fn header(&mut self, kind: u32, offset: u64) -> u64 {
        self.place(&[u64::from(kind).to_le_bytes(), (offset / 512).to_le_bytes()].concat())
    }

    pub(crate) fn table(descriptors: &[Descriptor], first: u16) -> Vec<u8> {
        let encode = |&(address, length, flags, next): &Descriptor| {
            let next = next.wrapping_add(first).to_le_bytes();
            [
                &address.to_le_bytes()[..],
                &length.to_le_bytes(),
                &flags.to_le_bytes(),
                &next,
            ]
            .concat()
        };
        descriptors.iter().flat_map(encode).collect()
    }

    /// Each `next` counts from the first of `descriptors`. Returns the head.
    pub(crate) fn submit(&mut self, descriptors: &[Descriptor]) -> u16 {
        let head = self.next_head;
        self.next_head = (head + 4) % RING_SIZE;
        let place = start_of(self.ring) + 16 * u64::from(head);
        self.memory
            .write_all_at(&Self::table(descriptors, head), place)
            .unwrap();
        self.offer(head);
        head
    }

    pub(crate) fn offer(&mut self, head: u16) {
        let available = start_of(self.ring) + AVAILABLE;
        let index = self.index(available);
        let entry = available + 4 + 2 * u64::from(index % RING_SIZE);
        self.memory
            .write_all_at(&head.to_le_bytes(), entry)
            .unwrap();
        self.memory
            .write_all_at(&index.wrapping_add(1).to_le_bytes(), available + 2)
            .unwrap();
        fence(Ordering::SeqCst);
        if self.is_told_to_kick() {
            self.kicks[usize::from(self.ring)].write(1).unwrap();
        }
    }

    pub(crate) fn is_told_to_kick(&self) -> bool {
        self.read(start_of(self.ring) + USED, 2) == [0, 0]
    }

    /// `flags` are those of the data's descriptor.
    pub(crate) fn request(&mut self, kind: u32, offset: u64, data: &[u8], flags: u16) -> Ticket {
        let header = self.header(kind, offset);
        let length = data.len().try_into().unwrap();
        let data = self.place(data);
        let status = self.place(&[0xff]);
        let chain = [
            (header, 16, NEXT, 1),
            (data, length, flags | NEXT, 2),
            (status, 1, WRITABLE, 0),
        ];
        Ticket {
            head: self.submit(&chain),
            data,
            status,
        }
    }

    pub(crate) fn write(&mut self, offset: u64, byte: u8) -> Ticket {
        self.request(VIRTIO_BLK_T_OUT, offset, &[byte; 512], 0)
    }

    /// Returns the heads of the completed requests in order, as far back as the ring goes.
    pub(crate) fn completed_heads(&self) -> Vec<u16> {
        let used = start_of(self.ring) + USED;
        let count = self.index(used);
        let head = |entry| self.index(used + 2 + 8 * u64::from(entry));
        (count.saturating_sub(RING_SIZE)..count)
            .map(|entry| head(entry % RING_SIZE))
            .collect()
    }

    /// Waits until `head` is in the used ring. The test must not have used that head before.
    pub(crate) fn await_completion(&self, head: u16) {
        let start = Instant::now();
        while !self.completed_heads().contains(&head) {
            assert!(
                start.elapsed() < Duration::from_secs(120),
                "{head} was never answered"
            );
            thread::yield_now();
        }
    }

    pub(crate) fn status(&self, ticket: Ticket) -> u8 {
        self.await_completion(ticket.head);
        self.read(ticket.status, 1)[0]
    }

    pub(crate) fn write_and_wait(&mut self, offset: u64, byte: u8) -> u8 {
        let ticket = self.write(offset, byte);
        self.status(ticket)
    }

    fn index(&self, half: u64) -> u16 {
        u16::from_le_bytes(self.read(half + 2, 2).try_into().unwrap())
    }
}
