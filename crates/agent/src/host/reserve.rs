//! Sizes the reserve: the space that the host sets aside so that its disks can still be served and
//! moved away after the file system has filled up.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tidewater_volume::storage::is_out_of_space;
use tidewater_volume::unblock;

use crate::context::Context;
use crate::host::Host;

/// How often the reserve is topped up. A guest's write that needs space does not wait for this.
const INTERVAL: Duration = Duration::from_secs(1);
/// On a full file system, the logs of a tracked disk took 2.7 MiB under the longest writes.
const LOG_BYTES: u64 = 4 << 20;
/// Two disks move at a time, and a host may own them before its reserve is next resized.
const BASE_BYTES: u64 = 2 * LOG_BYTES;
/// A host stages at most 128 MiB of writes, and their reservations may take half of the reserve.
const STAGING_BYTES_MAX: u64 = 256 << 20;

/// The size and the free space of a file system, as `df` counts them.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Space {
    /// What is used and what is free. It leaves out the blocks that are kept for root.
    pub capacity_bytes: u64,
    pub free_bytes: u64,
    /// Free blocks that only root may use.
    root_only_bytes: u64,
}

impl Space {
    /// Measures the file system that holds `path`.
    pub(crate) fn of(path: &Path) -> io::Result<Self> {
        let space = rustix::fs::statvfs(path)?;
        let root_only_blocks = space.f_bfree.saturating_sub(space.f_bavail);
        Ok(Self {
            capacity_bytes: space.f_blocks.saturating_sub(root_only_blocks) * space.f_frsize,
            free_bytes: space.f_bavail * space.f_frsize,
            root_only_bytes: root_only_blocks * space.f_frsize,
        })
    }
}

/// The size of the reserve, given the space that is taken by each disk which the host owns.
fn wanted_bytes(disks: &[u64], capacity_bytes: u64) -> u64 {
    let owned_bytes: u64 = disks.iter().sum();
    // Any disk may have a standby. On a full host its guest can only overwrite what it has.
    let log_bytes: u64 = disks.iter().map(|bytes| LOG_BYTES.min(*bytes)).sum();
    // With less than this, fast writers would often have to allocate their blocks one at a time.
    let staging_bytes = (owned_bytes / 16).min(STAGING_BYTES_MAX);
    // At worst an intent log lists every other 4 KiB block of a disk, in about ten bytes each.
    let intent_bytes = owned_bytes / 1024;
    // A small file system gives up a sixteenth, or an eighth if the base would not fit otherwise.
    let affordable_bytes = (capacity_bytes / 16).max(BASE_BYTES.min(capacity_bytes / 8));
    (BASE_BYTES + log_bytes + staging_bytes + intent_bytes).min(affordable_bytes)
}

/// Sets the least amount aside before any copy is opened, unless an earlier run has left more.
pub(crate) fn prepare(context: &Context) -> io::Result<()> {
    let space = Space::of(&context.config.data)?;
    // Even with no share for root, ext4 keeps up to 16 MiB for itself.
    if space.root_only_bytes > 16 << 20 && !rustix::process::geteuid().is_root() {
        tracing::warn!(
            "the file system under --data keeps blocks for root. If a process of root's fills \
             those, the agent cannot use its reserve. The guide says how to prevent that"
        );
    }
    let least_bytes = context
        .config
        .reserve
        .unwrap_or(wanted_bytes(&[], space.capacity_bytes));
    context
        .reserve
        .resize(least_bytes.max(context.reserve.held_bytes()))
}

/// Keeps the reserve whole, and in proportion to the disks that the host owns.
pub(crate) async fn keep_reserve(host: Arc<Host>) {
    let mut was_short = false;
    loop {
        tokio::time::sleep(INTERVAL).await;
        let host = Arc::clone(&host);
        let result = unblock(move || resize(&host)).await;
        match (&result, was_short) {
            (Err(error), false) if is_out_of_space(error) => tracing::warn!(
                "the file system is full and the reserve is in use, so writes that need new blocks \
                 are refused. Free some space, or evacuate this host"
            ),
            (Err(error), false) => tracing::warn!(%error, "cannot keep a reserve of space"),
            (Ok(()), true) => tracing::info!("the reserve of space is whole again"),
            _ => {}
        }
        was_short = result.is_err();
    }
}

fn resize(host: &Host) -> io::Result<()> {
    let Context {
        config, reserve, ..
    } = &*host.context;
    let mut owners = host.copies();
    owners.retain(|copy| copy.may_own() && !copy.volume.gate().is_refusing());
    let disks: Vec<_> = owners
        .iter()
        .map(|copy| copy.volume.image().allocated_bytes())
        .collect();
    let in_proportion = wanted_bytes(&disks, Space::of(&config.data)?.capacity_bytes);
    let mut bytes = config.reserve.unwrap_or(in_proportion);
    // Until every copy knows whether it owns its disk, the list above may be far too short.
    let is_opening = host.disks().iter().any(|disk| !disk.opened.is_cancelled());
    if is_opening || host.copies().iter().any(|copy| copy.is_undecided()) {
        bytes = bytes.max(reserve.wanted_bytes());
    }
    reserve.resize(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;
    const TIB: u64 = 1 << 40;

    #[test]
    fn the_reserve_grows_with_what_a_host_owns_and_spares_a_small_file_system() {
        assert_eq!(wanted_bytes(&[], 20 * TIB), 8 * MIB);
        assert_eq!(
            wanted_bytes(&[2 * TIB], 20 * TIB),
            (8 + 4 + 256 + 2048) * MIB
        );
        assert_eq!(wanted_bytes(&[200 * MIB], 256 * MIB), 16 * MIB);
        assert_eq!(wanted_bytes(&[40 * MIB], 64 * MIB), 8 * MIB);
        assert_eq!(wanted_bytes(&[8 * MIB], 16 * MIB), 2 * MIB);
    }
}
