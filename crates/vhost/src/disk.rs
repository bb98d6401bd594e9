//! What the server needs from whoever runs it.

use tidewater_device::BlockDevice;

/// Names a stretch of a disk's life in which no acknowledged write was lost.
///
/// The first word changes whenever writes may have been lost, and is the same on every host. The
/// second word may differ from host to host.
pub type WriteSessionId = [u64; 2];

/// What a socket leads to.
pub trait Disk: 'static {
    type Device: BlockDevice;

    /// The guest sees the first 20 bytes as the serial number.
    fn name(&self) -> String;

    fn size_bytes(&self) -> u64;

    /// Waits until the disk is being served, and says under which stamp.
    fn current_write_session(&self) -> impl Future<Output = WriteSessionId>;

    /// The device answers `MustDisconnect` or `Fenced` once `stamp` no longer holds. From then on the guest gets
    /// nothing but errors, until it reboots.
    fn open(&self, write_session: WriteSessionId) -> Self::Device;
}
