//! A real directory on a device that a test can hang, or bring through a power cut.

use std::io;
use std::path::Path;
use std::sync::Arc;

use parking_lot::{Condvar, Mutex};
use tidewater_volume::ByteRange;
use tidewater_volume::storage::{Directory, File, LocalDirectory, Metadata};

/// The faults of one host's device.
#[derive(Default)]
pub(super) struct Device {
    state: Mutex<State>,
    repaired: Condvar,
}

#[derive(Default)]
struct State {
    hangs_when: Option<Box<dyn Fn() -> bool + Send>>,
    /// Whether a sync has met the fault. Every later one then waits too.
    is_hung: bool,
    boots: u64,
}

impl Device {
    /// Makes every sync wait, from the first at which `condition` holds.
    pub(super) fn hang_when(&self, condition: impl Fn() -> bool + Send + 'static) {
        self.state.lock().hangs_when = Some(Box::new(condition));
    }

    /// Returns whether a sync is waiting.
    pub(super) fn is_hung(&self) -> bool {
        self.state.lock().is_hung
    }

    pub(super) fn repair(&self) {
        let mut state = self.state.lock();
        state.hangs_when = None;
        state.is_hung = false;
        self.repaired.notify_all();
    }

    /// Gives the page cache a new identity, as a reboot does.
    pub(super) fn reboot(&self) {
        self.state.lock().boots += 1;
    }

    fn wait_while_hung(&self) {
        let mut state = self.state.lock();
        let is_due = state.hangs_when.as_ref().is_some_and(|is_due| is_due());
        state.is_hung |= is_due;
        self.repaired.wait_while(&mut state, |state| state.is_hung);
    }
}

impl std::fmt::Debug for Device {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("Device")
    }
}

/// A directory or a file on a [`Device`].
#[derive(Debug)]
pub(super) struct OnDevice<T>(pub T, pub Arc<Device>);

impl OnDevice<LocalDirectory> {
    fn wrap(&self, file: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(OnDevice(file, Arc::clone(&self.1)))
    }
}

impl Directory for OnDevice<LocalDirectory> {
    fn open(&self, name: &Path) -> io::Result<Option<Arc<dyn File>>> {
        Ok(self.0.open(name)?.map(|file| self.wrap(file)))
    }

    fn create(&self, name: &Path) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap(self.0.create(name)?))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, name: &Path) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.1.wait_while_hung();
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.0.free_bytes()
    }

    fn cache_identity(&self, _name: &Path) -> Option<u64> {
        Some(self.1.state.lock().boots)
    }

    fn metadata(&self, name: &Path) -> Option<Metadata> {
        self.0.metadata(name)
    }
}

impl File for OnDevice<Arc<dyn File>> {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_at(buffer, offset)
    }

    fn write_at(&self, parts: &[&[u8]], offset: u64) -> io::Result<()> {
        self.0.write_at(parts, offset)
    }

    fn punch(&self, bytes: ByteRange) -> io::Result<()> {
        self.0.punch(bytes)
    }

    /// Nothing is really synced, so the load on the machine's own disk cannot make a guest wait.
    fn sync(&self) -> io::Result<()> {
        self.1.wait_while_hung();
        Ok(())
    }

    fn length(&self) -> io::Result<u64> {
        self.0.length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.0.set_length(length)
    }

    fn allocated_bytes(&self) -> io::Result<u64> {
        self.0.allocated_bytes()
    }

    fn seek_data(&self, offset: u64) -> io::Result<Option<u64>> {
        self.0.seek_data(offset)
    }

    fn seek_hole(&self, offset: u64) -> io::Result<u64> {
        self.0.seek_hole(offset)
    }
}
