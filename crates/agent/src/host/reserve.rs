//! Sizes the reserve: the space that the host sets aside on each drive, so that the disks there can
//! still be served and moved away after its file system has filled up.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tidewater_volume::storage::is_out_of_space;
use tidewater_volume::unblock;

use crate::config::Config;
use crate::drives::Drive;
use crate::drives::space::Space;
use crate::host::Host;

/// How often the reserve is topped up. A guest's write that needs space does not wait for this.
const INTERVAL: Duration = Duration::from_secs(1);
/// On a full file system, the logs of a tracked disk took 2.7 MiB under the longest writes.
const LOG_BYTES: u64 = 4 << 20;
/// Two disks move at a time, and a host may own them before its reserve is next resized.
const BASE_BYTES: u64 = 2 * LOG_BYTES;
/// A host stages at most 128 MiB of writes, and their reservations may take half of the reserve.
const STAGING_BYTES_MAX: u64 = 256 << 20;
/// A disk that is moved makes about this many files: its logs, its notes, and those of a retired copy.
const SPARES_PER_DISK: usize = 8;
/// Two disks move at a time.
const SPARES_MIN: usize = 2 * SPARES_PER_DISK;
/// With their blocks these take 272 MiB. Each disk that has left frees more, once it is discarded.
const SPARES_MAX: usize = 256;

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
pub(crate) fn prepare(config: &Config, drive: &Drive) -> io::Result<()> {
    let space = Space::of(&drive.path)?;
    if is_withheld(&space) == Some(true) {
        tracing::warn!(
            path = ?drive.path,
            "this file system keeps blocks for root, so the agent cannot rely on its reserve, and \
             tracked writes to new blocks are slower. The guide says how to prevent that"
        );
    }
    let least_bytes = (config.reserve).unwrap_or(wanted_bytes(&[], space.capacity_bytes));
    let resized = (drive.reserve).resize(least_bytes.max(drive.reserve.held_bytes()));
    resized.and(keep_spares(drive, &space, 0))
}

/// Whether the blocks that the agent frees could go to root's share, and so be lost to it.
fn is_withheld(space: &Space) -> Option<bool> {
    match rustix::process::geteuid().is_root() {
        true => Some(false),
        false => space.has_share_for_root,
    }
}

/// Keeps enough spare files on a drive on which the host owns `disks` disks.
fn keep_spares(drive: &Drive, space: &Space, disks: usize) -> io::Result<()> {
    // A spare file may have 1 MiB of blocks, and a small file system gives up about a sixteenth.
    let affordable = usize::try_from(space.capacity_bytes >> 24).unwrap_or(usize::MAX);
    let wanted = (SPARES_MIN + SPARES_PER_DISK * disks).min(affordable);
    let count = wanted.clamp(SPARES_MIN, SPARES_MAX);
    let root = std::path::absolute(&drive.path)?;
    drive.reserve.keep_spares(&root, count, is_withheld(space))
}

/// Keeps the reserve of the drive at one of the paths whole, and in proportion to the disks that the host
/// owns there.
pub(crate) async fn keep_reserve(host: Arc<Host>, mount: usize) {
    let mut was_short = false;
    loop {
        tokio::time::sleep(INTERVAL).await;
        let Some(drive) = host.context.drives.attached_at(mount) else {
            continue;
        };
        let (host, path) = (Arc::clone(&host), drive.path.clone());
        let result = unblock(move || resize(&host, &drive)).await;
        match (&result, was_short) {
            (Err(error), false) if is_out_of_space(error) => tracing::warn!(
                ?path,
                "the file system is full and the reserve is in use, so writes that need new blocks \
                 are refused. Free some space, or evacuate this host"
            ),
            (Err(error), false) => tracing::warn!(?path, %error, "cannot keep a reserve of space"),
            (Ok(()), true) => tracing::info!(?path, "the reserve of space is whole again"),
            _ => {}
        }
        was_short = result.is_err();
    }
}

fn resize(host: &Host, drive: &Arc<Drive>) -> io::Result<()> {
    let (config, reserve) = (&host.context.config, &drive.reserve);
    reserve.reclaim();
    let mut owners = host.copies();
    owners.retain(|copy| Arc::ptr_eq(&copy.drive, drive));
    owners.retain(|copy| copy.may_own() && !copy.volume.gate().is_refusing());
    let disks: Vec<_> = owners
        .iter()
        .map(|copy| copy.volume.image().allocated_bytes())
        .collect();
    let space = Space::of(&drive.path)?;
    let in_proportion = wanted_bytes(&disks, space.capacity_bytes);
    let mut bytes = config.reserve.unwrap_or(in_proportion);
    // Until every copy knows whether it owns its disk, the list above may be far too short.
    let is_opening = host.disks().iter().any(|disk| !disk.opened.is_cancelled());
    if is_opening || host.copies().iter().any(|copy| copy.is_undecided()) {
        bytes = bytes.max(reserve.wanted_bytes());
    }
    (reserve.resize(bytes)).and(keep_spares(drive, &space, disks.len()))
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
