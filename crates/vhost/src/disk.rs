//! The interface between this server and the program that runs it.

use tidewater_device::BlockDevice;

/// Identifies a write session: a period in a disk's life in which no acknowledged write was lost.
///
/// The first word changes whenever writes may have been lost, and is the same on every host. The
/// second word is for the [`Disk`]'s own use, and may differ from host to host.
pub type WriteSessionId = [u64; 2];

/// Identifies a guest on one host, from one reset of its device to the next. It outlasts the server.
pub type GuestId = u64;

/// What a server needs in order to tell a guest that has migrated here from one that was fenced elsewhere.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Provenance {
    /// A number that tells the disk from others that have had its name.
    pub disk: u64,
    /// The number of the guest's attachment on this host.
    pub attachment: u32,
    /// The other attachments from which a guest may come.
    pub ancestors: Vec<u32>,
    /// Whether every server that the guest may migrate to understands a ring that names an attachment.
    pub is_carried: bool,
    /// Whether a guest whose rings name no attachment has been replaced, or may have been.
    pub needs_attachment: bool,
}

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

/// The disk that one hypervisor's connection is served from.
///
/// When a newly booted guest makes its first request, or a migrated guest's rings start, the server asks for the current
/// write session and binds the guest to it. This server and its successors then open the device
/// with that id until the guest resets the device.
pub trait Disk: 'static {
    /// The device that executes the guest's requests.
    type Device: BlockDevice;

    /// Returns the disk's name. The guest sees the first 20 bytes as the serial number.
    fn name(&self) -> String;

    /// Returns the disk's size. The server asks when the hypervisor connects.
    fn size_bytes(&self) -> u64;

    /// Waits until the disk can be used beyond `size_bytes`, and returns its new size.
    fn grown_beyond(&self, _size_bytes: u64) -> impl Future<Output = u64> {
        std::future::pending()
    }

    /// Makes an open device accept requests up to a size that [`Disk::grown_beyond`] has returned.
    fn grow(&self, _device: &Self::Device, _size_bytes: u64) {}

    /// Waits until the disk is being served, and returns its current write session. The server may
    /// drop this future and call again.
    ///
    /// A guest that `has_arrived` brings a cache along, which another guest's write would outdate. So this also
    /// waits until the disk counts that guest as having read. Until then its memory stays as it came, and the
    /// guest can be stopped, migrated again or served by a later server.
    fn current_write_session(&self, has_arrived: bool) -> impl Future<Output = WriteSessionId>;

    /// Returns the provenance of a guest that is bound to `write_session`.
    fn provenance(&self, _write_session: WriteSessionId) -> Provenance {
        Provenance::default()
    }

    /// Opens the disk for a guest that relies on `write_session`.
    ///
    /// The device must fail requests with `MustDisconnect` or `Fenced` once that session has ended.
    /// From then on the server gives the guest nothing but errors, until it reboots.
    fn open(&self, write_session: WriteSessionId) -> Self::Device;

    /// Notes a guest that `is_new` and has just been bound, or that an earlier connection has bound. Returns false if
    /// another guest has written since. The server then gives this one nothing but errors, until it reboots.
    fn admit(&self, _guest: GuestId, _is_new: bool) -> bool {
        true
    }

    /// Notes that the guest's first write on this connection has succeeded.
    fn note_write(&self, _guest: GuestId) {}

    /// Lets the device submit its I/O and take what has finished, without blocking. A busy server calls
    /// this, so that neither has to wait for a turn of the runtime.
    fn poll_drive(&self) {}

    /// Tells the disk of a change in the guest's state. The disk learns that a guest has stopped
    /// before the hypervisor does, and so before the guest can continue on another host.
    fn guest_changed(&self, _state: GuestState) {}
}
