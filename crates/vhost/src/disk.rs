//! The interface between this server and the program that runs it.

use futures_util::future::BoxFuture;
use tidewater_device::BlockDevice;

/// Identifies a write session: a period in a disk's life in which no acknowledged write was lost.
///
/// The first word changes whenever writes may have been lost, and is the same on every host. The
/// second word names the guest's right to use the disk, and differs from host to host.
pub type WriteSessionId = [u64; 2];

/// What the guest behind a hypervisor's connection is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GuestState {
    /// No ring is started. The guest has not begun, is paused, or has migrated away.
    Stopped,
    /// A ring is started. The guest has a write session unless it has made no request here yet.
    Running(Option<WriteSessionId>),
    /// The guest gets only errors until it reboots.
    Failing,
}

/// What the rings show of memory that has come from another hypervisor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Arrival {
    /// One number for how far each ring has got.
    pub position: u64,
    /// Whether a server has seen the guest stop there, with all its writes durable.
    pub has_stopped: bool,
}

/// The memory that may go on using the disk.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ExpectedMemory {
    /// Every id under which it may have run last. Memory with another is outdated, or its guest has lost the disk.
    pub ids: Vec<WriteSessionId>,
    /// Whether any id will do, if the guest has stopped with all its writes durable.
    pub is_trusted: bool,
}

/// The disk that one hypervisor's connection is served from.
///
/// When a newly booted guest makes its first request, or a migrated guest's rings start, the server asks for the current
/// write session and binds the guest to it. This server and its successors then open the device
/// with that id until the guest resets the device.
pub trait Disk: Send + Sync + 'static {
    /// The device that executes the guest's requests.
    type Device: BlockDevice;

    /// Returns the disk's name.
    fn name(&self) -> String;

    /// Returns the serial number, of which the guest sees the first 20 bytes.
    fn serial(&self) -> String {
        self.name()
    }

    /// Returns the disk's size. The server asks when the hypervisor connects.
    fn size_bytes(&self) -> u64;

    /// The smaller size that the expected guest may still have, if the disk has grown.
    fn arriving_size_bytes(&self) -> Option<u64> {
        None
    }

    /// Tells the disk that the guest has been given this size.
    fn note_told_size(&self, _size_bytes: u64) {}

    /// Waits until the disk can be used beyond `size_bytes`, and returns its new size.
    fn grown_beyond(&self, _size_bytes: u64) -> impl Future<Output = u64> {
        std::future::pending()
    }

    /// Makes an open device accept requests up to a size that [`Disk::grown_beyond`] has returned.
    fn grow(&self, _device: &Self::Device, _size_bytes: u64) {}

    /// Tells the disk that the hypervisor is making a device for it, as when it is plugged in. A hypervisor that only
    /// reconnects keeps the configuration that it has, so a guest cannot cause this. The server may drop this future.
    fn note_new_device(&self) -> impl Future<Output = ()> {
        async {}
    }

    /// Waits until the disk is being served, and returns its current write session. The server may
    /// drop this future and call again.
    ///
    /// For a guest that `has_arrived` with memory from another hypervisor, this also waits until the disk has been
    /// handed over to it, or never will be. Until then its memory stays as it came, and it can be stopped or served
    /// by a later server.
    fn current_write_session(&self, has_arrived: bool) -> impl Future<Output = WriteSessionId>;

    /// Whether the guest may rely on a write session from before its device was reset. A guest that sleeps resets it too.
    fn has_reliance(&self) -> bool {
        false
    }

    /// Whether the guest relies on no write session before this one. If it does, it gets only errors.
    fn may_begin(&self, _write_session: WriteSessionId) -> bool {
        true
    }

    /// Whether a flush has covered every write of the guest on `device`, so that the end of its write session has cost it nothing.
    fn has_lost_nothing(&self, _device: &Self::Device) -> bool {
        false
    }

    /// Tells the disk that the guest has stopped with all its writes durable. `position` stands for its rings' indexes.
    /// The rings are marked as stopped only once the future has ended, so that no mark names a stop which was forgotten.
    fn note_stop(&self, _position: u64) -> impl Future<Output = ()> {
        async {}
    }

    /// Ends once no successor of this server would take the running guest for stopped. No request is taken before that.
    fn outdate_stop(&self) -> impl Future<Output = ()> {
        async {}
    }

    /// Tells the disk that the guest is getting its first answer since its rings were started at `position`.
    fn note_passing(&self, _position: u64) {}

    /// Tells the disk that firmware has taken the device. Only that, or a new device, ends a guest's reliance on lost writes.
    fn note_boot(&self) {}

    /// Whether the hypervisor was expected to bring a guest's memory along. If not, such a guest's cache may be
    /// out of date, and it gets nothing but errors until it reboots.
    fn expects_arrival(&self) -> bool;

    /// Returns whose memory may go on in this write session, if its rings stand as in `arrival`.
    fn expected_memory(&self, write_session: WriteSessionId, arrival: Arrival) -> ExpectedMemory;

    /// Opens the disk for a guest that relies on `write_session`.
    ///
    /// The device must fail requests with `MustDisconnect` or `Fenced` once that session has ended.
    /// From then on the server gives the guest nothing but errors, until it reboots.
    fn open(&self, write_session: WriteSessionId) -> Self::Device;

    /// Lets the device submit its I/O and take what has finished, without blocking. A busy server calls
    /// this, so that neither has to wait for a turn of the runtime. Returns whether requests also wait for another
    /// host, which makes it worth polling for longer.
    fn poll_drive(&self) -> bool {
        false
    }

    /// Starts `work` on the runtime of another thread that may run the device's requests, if there is one.
    fn run_on_another_thread(&self, work: BoxFuture<'static, ()>);

    /// Tells the disk of a change in the guest's state.
    fn guest_changed(&self, _state: GuestState) {}
}
