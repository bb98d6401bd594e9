//! A real directory on a device that a test can hang, or bring through a power cut.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::{Condvar, Mutex};
use tidewater_volume::storage::{Completion, Directory, File, LocalDirectory, Metadata, Operation};
use tidewater_volume::{ByteRange, unblock};

/// A fault that is aimed at this name makes every search for a file's data wait.
pub(super) const SEEKS: &str = "seeks";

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
    /// The fault spares every file whose name does not begin with this.
    name_prefix: &'static str,
    boots: u64,
}

impl Device {
    /// Makes every sync wait, from the first at which `condition` holds.
    pub(super) fn hang_when(&self, condition: impl Fn() -> bool + Send + 'static) {
        self.state.lock().hangs_when = Some(Box::new(condition));
    }

    /// Makes the syncs of the files whose names begin with `name_prefix` wait, and no others.
    pub(super) fn hang_files(&self, name_prefix: &'static str) {
        self.state.lock().name_prefix = name_prefix;
        self.hang_when(|| true);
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

    fn wait_while_hung(&self, name: &Path) {
        let mut state = self.state.lock();
        if !name.to_string_lossy().starts_with(state.name_prefix) {
            return;
        }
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

/// A directory on a [`Device`].
#[derive(Debug)]
pub(super) struct OnDevice(pub LocalDirectory, pub Arc<Device>);

#[derive(Debug)]
struct FileOnDevice {
    file: Arc<dyn File>,
    name: PathBuf,
    device: Arc<Device>,
}

impl OnDevice {
    fn wrap(&self, name: &Path, file: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(FileOnDevice {
            file,
            name: name.into(),
            device: Arc::clone(&self.1),
        })
    }
}

impl Directory for OnDevice {
    fn open(&self, name: &Path) -> io::Result<Option<Arc<dyn File>>> {
        Ok(self.0.open(name)?.map(|file| self.wrap(name, file)))
    }

    fn create(&self, name: &Path) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap(name, self.0.create(name)?))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, name: &Path) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.1.wait_while_hung(Path::new(""));
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.0.free_bytes()
    }

    fn memory(&self) -> &dyn tidewater_volume::storage::Memory {
        self.0.memory()
    }

    fn cache_identity(&self, _name: &Path) -> Option<u64> {
        Some(self.1.state.lock().boots)
    }

    fn metadata(&self, name: &Path) -> Option<Metadata> {
        self.0.metadata(name)
    }
}

impl File for FileOnDevice {
    fn submit(self: Arc<Self>, mut operation: Operation) -> Completion {
        let is_sync = match &mut operation {
            Operation::Write { durably, .. } => std::mem::take(durably),
            Operation::Sync => {
                operation = Operation::Drain;
                true
            }
            Operation::Read(_) | Operation::Drain => false,
        };
        let completion = Arc::clone(&self.file).submit(operation);
        Box::pin(async move {
            if is_sync {
                unblock(move || self.device.wait_while_hung(&self.name)).await;
            }
            completion.await
        })
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_at(buffer, offset)
    }

    fn write_at(&self, parts: &[&[u8]], offset: u64) -> io::Result<()> {
        self.file.write_at(parts, offset)
    }

    fn punch(&self, bytes: ByteRange) -> io::Result<()> {
        self.file.punch(bytes)
    }

    /// Nothing is really synced, so the load on the machine's own disk cannot make a guest wait.
    fn sync(&self) -> io::Result<()> {
        self.device.wait_while_hung(&self.name);
        Ok(())
    }

    fn length(&self) -> io::Result<u64> {
        self.file.length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_length(length)
    }

    fn allocated_bytes(&self) -> io::Result<u64> {
        self.file.allocated_bytes()
    }

    fn seek_data(&self, offset: u64) -> io::Result<Option<u64>> {
        if self.device.state.lock().name_prefix == SEEKS {
            self.device.wait_while_hung(SEEKS.as_ref());
        }
        self.file.seek_data(offset)
    }

    fn seek_hole(&self, offset: u64) -> io::Result<u64> {
        self.file.seek_hole(offset)
    }
}
