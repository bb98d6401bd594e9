//! Sizes the reserve: the space that the host sets aside on each drive, so that the disks there can
//! still be served and moved away after its file system has filled up. The sizes come from
//! [`tidewater_space::Margins`], by which the controller plans too.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use tidewater_ownership::CopyId;
use tidewater_space::Margins;
use tidewater_volume::Volume;
use tidewater_volume::storage::is_out_of_space;

use crate::chores;
use crate::config::Config;
use crate::copy::census;
use crate::drives::Drive;
use crate::drives::space::Space;
use crate::host::Host;

/// How often the reserve is topped up. A guest's write that needs space does not wait for this.
const INTERVAL: Duration = Duration::from_secs(1);
/// The blocks that a comparison has overwritten are kept for as long as a stale copy is by default.
const KEEP_OVERWRITTEN: Duration = Duration::from_hours(24);
/// A disk that is moved makes about this many files: its logs, its notes, and those of a retired copy.
const SPARES_PER_DISK: usize = 8;
/// Two disks move at a time.
const SPARES_MIN: usize = 2 * SPARES_PER_DISK;
/// With their blocks these take 272 MiB. Each disk that has left frees more, once it is discarded.
const SPARES_MAX: usize = 256;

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
    let least_bytes = apply_margins(config, drive, &space).reserve_bytes(&[]);
    let resized = (drive.reserve).resize(least_bytes.max(drive.reserve.held_bytes()));
    resized.and(keep_spares(drive, &space, 0))
}

/// Sets the drive's headroom, and returns its margins. A file system may have grown since the last call.
fn apply_margins(config: &Config, drive: &Drive, space: &Space) -> Margins {
    let margins = Margins::new(space.capacity_bytes, config.reserve);
    drive.reserve.set_headroom(margins.headroom_bytes);
    margins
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
    let mut sizes = HashMap::new();
    loop {
        tokio::time::sleep(INTERVAL).await;
        let drive = host.context.drives.attached_at(mount);
        let Some(drive) = drive.filter(|it| !it.cache.is_stopped()) else {
            continue;
        };
        let (host, path) = (Arc::clone(&host), drive.path.clone());
        let result;
        (result, sizes) = chores::run(move || {
            let tended = (resize(&host, &drive), watch_growth(&host, &drive, &sizes));
            census::take_due(host.copies(), &drive);
            tended
        })
        .await;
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
    drive.offer_stale_copies(&host.context);
    reserve.reclaim();
    let expired = (UNIX_EPOCH.elapsed().unwrap_or_default()).saturating_sub(KEEP_OVERWRITTEN);
    reserve
        .overwritten
        .expire((expired.as_secs().cast_signed(), 0));
    let mut owners = host.copies();
    owners.retain(|copy| Arc::ptr_eq(&copy.drive, drive));
    owners.retain(|copy| copy.may_own() && !copy.volume.gate().is_refusing());
    let disks: Vec<_> = owners
        .iter()
        .map(|copy| copy.volume.image().allocated_bytes())
        .collect();
    let space = Space::of(&drive.path)?;
    let mut bytes = apply_margins(config, drive, &space).reserve_bytes(&disks);
    // Until every copy knows whether it owns its disk, the list above may be far too short.
    let is_opening = host.disks().iter().any(|disk| !disk.opened.is_cancelled());
    if is_opening || host.copies().iter().any(|copy| copy.is_undecided()) {
        bytes = bytes.max(reserve.wanted_bytes());
    }
    (reserve.resize(bytes)).and(keep_spares(drive, &space, disks.len()))
}

/// Asks for room if an owner or a standby has grown since it had the space `before`. Stale copies then give
/// way a little before the drive is full, so that no guest has to wait. Returns the space that each has now.
fn watch_growth(
    host: &Host,
    drive: &Arc<Drive>,
    before: &HashMap<CopyId, u64>,
) -> HashMap<CopyId, u64> {
    if !drive.pressure.has_stale_copies() {
        return HashMap::new();
    }
    let mut copies = host.copies();
    copies.retain(|copy| Arc::ptr_eq(&copy.drive, drive) && !copy.volume.gate().is_refusing());
    copies.retain(|copy| copy.may_own() || copy.volume.replica().point().is_some());
    let size = |volume: &Volume| volume.image().allocated_bytes() + volume.snapshot_bytes();
    let sizes = (copies.iter()).map(|copy| (copy.id(), size(&copy.volume)));
    let sizes = HashMap::from_iter(sizes);
    if (before.iter()).any(|(copy, bytes)| sizes.get(copy) > Some(bytes)) {
        drive.want_room(&host.context, 0);
    }
    sizes
}
