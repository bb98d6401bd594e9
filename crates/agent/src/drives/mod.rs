//! The drives that hold this host's copies: the directory of `--data`, and that of each `--drive`.
//!
//! All of a copy's files are on one drive. A drive that comes back old is therefore like a host that
//! does, and roll calls deal with it. What is new is a drive that is *missing*: the host is known to
//! have it, and it is at none of the paths. Its copies may be intact, so they must not be taken for lost.
//!
//! 1. A drive is known by the *label* on it, and never by its path.
//! 2. Every label, and the registry, lists all the host's drives. Any one of them reveals a missing drive.
//! 3. An [`index`] under `--data` lists the copies on the other drives. Those on a missing drive are
//!    reported as present and unreadable, even if no record names them.
//! 4. The index may be lost or old too. So while a drive is missing, no copy is said to be gone.
//! 5. An empty directory may be the mount point of a missing drive. So it becomes a drive only after the
//!    registry has been heard, and while no drive is missing.
//! 6. Only an operator *retires* a drive. Its copies then count as lost, and it is never used again.
//!
//! A host that has only ever had `--data` has no label, no list and no index. [`Drives`] is the state
//! in memory, [`drive`] does the I/O, and `host::drive_watch` connects the two. `journal/drives.md`
//! has the alternatives.

pub(crate) mod drive;
pub(crate) mod index;
pub mod mount_table;
mod pressure;
pub mod replay;
pub(crate) mod space;
pub(crate) mod taken;
mod trial;

use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Instant;

use parking_lot::Mutex;
use tidewater_api::drives::{
    DriveList, DriveOrders, DriveReport, FillLimit, Placement, SpaceReport,
};
use tidewater_mirror::DriveShare;
use tidewater_ownership::{CopyId, DriveId};
use tidewater_space::{Margins, copy_bytes};
use tidewater_volume::Identity;
use tokio::sync::watch;

pub(crate) use self::drive::Drive;
use self::drive::{Label, Problem};
use crate::config::Config;
pub(crate) use pressure::Patience;

/// Why a copy cannot be found, or has nowhere to go. The operator sees these messages.
#[derive(Debug, thiserror::Error)]
pub(crate) enum DriveError {
    #[error("it is on the drive {0}, which is missing")]
    Missing(String),
    #[error("it may be on the drive {0}, which is missing")]
    MaybeMissing(String),
    #[error(
        "it has a directory on both {} and {}. Stop the agent, and move the older one out of `copies`",
        .0.display(),
        .1.display()
    )]
    Twice(PathBuf, PathBuf),
    #[error("no drive of this host can take a new copy. `tidewater host drives` says why")]
    NoDrive,
}

/// What this host knows of its drives. Only the main thread changes it.
#[derive(Debug)]
pub(crate) struct Drives {
    state: Mutex<State>,
    /// Wakes its subscribers when a drive has been attached, labelled or retired, or may be labelled.
    changed: watch::Sender<()>,
    pub orders: watch::Sender<DriveOrders>,
    /// Whether the host soaks after a patch, so that each look at a drive must reach it.
    pub is_on_trial: AtomicBool,
}

#[derive(Debug, Default)]
struct State {
    list: DriveList,
    /// One for each path in the flags, with that of `--data` first.
    mounts: Vec<Mount>,
    /// What the index lists for each drive that has not been attached since the agent started.
    indexed: BTreeMap<DriveId, Vec<Identity>>,
    /// Whether `list` includes the registry's.
    has_heard_registry: bool,
    /// Whether a drive has been retired since then. Its bare mount point may still be in the flags.
    has_retired: bool,
    placements: BTreeMap<CopyId, Placement>,
    fill_limit: Option<FillLimit>,
    /// The limit on copying for each device that holds an image, by the device's number.
    shares: HashMap<u64, Arc<DriveShare>>,
}

/// One of the paths in the flags.
#[derive(Debug, Default)]
struct Mount {
    path: PathBuf,
    /// The id in the label that was last read there.
    label: Option<DriveId>,
    /// The drive, once it is *attached*, which means that its copies have been listed.
    drive: Option<Arc<Drive>>,
    problem: Option<String>,
}

impl State {
    fn attached(&self) -> impl Iterator<Item = &Arc<Drive>> {
        self.mounts.iter().filter_map(|mount| mount.drive.as_ref())
    }

    fn missing(&self) -> impl Iterator<Item = DriveId> {
        let ids = self.list.in_use.keys().copied();
        ids.filter(|id| self.attached().all(|drive| drive.id() != Some(*id)))
    }

    fn describe(&self, id: DriveId) -> String {
        format!("{id} (last at {:?})", self.list.in_use[&id])
    }

    /// Returns why `mount` takes no new copies.
    fn problem(&self, mount: &Mount) -> Option<String> {
        let is_unlabelled = mount.drive.as_ref().is_none_or(|it| it.id().is_none());
        let may_be_mount_point = is_unlabelled && self.missing().next().is_some();
        let bare = may_be_mount_point.then(|| Problem::MayBeMountPoint.to_string());
        let is_stopped = mount.drive.as_ref().is_some_and(|it| it.cache.is_stopped());
        let stopped = is_stopped.then(|| Problem::Stopped.to_string());
        stopped.or_else(|| mount.problem.clone()).or(bare)
    }

    fn usable(&self) -> impl Iterator<Item = &Arc<Drive>> {
        let sound = self.mounts.iter().filter(|it| self.problem(it).is_none());
        sound.filter_map(|mount| mount.drive.as_ref())
    }

    /// Merges `other` into the list, and detaches the drives that it retires. Returns whether the list
    /// has changed.
    fn merge(&mut self, other: &DriveList) -> bool {
        let before = self.list.clone();
        self.list.merge(other);
        self.has_retired |= self.has_heard_registry && self.list.retired != before.retired;
        let is_retired = |id| self.list.retired.contains(&id);
        for mount in &mut self.mounts {
            if mount.label.is_some_and(is_retired) {
                mount.drive = None;
                mount.problem = Some(Problem::Retired.to_string());
            }
        }
        self.list != before
    }
}

impl Drives {
    /// Creates the state of a host on which no drive is attached yet.
    pub(crate) fn new(config: &Config) -> Self {
        let mount = |path: &PathBuf| Mount {
            path: path.clone(),
            ..Mount::default()
        };
        let paths = std::iter::once(&config.data).chain(&config.drives);
        Self {
            state: Mutex::new(State {
                mounts: paths.map(mount).collect(),
                ..State::default()
            }),
            changed: watch::Sender::new(()),
            orders: watch::Sender::default(),
            is_on_trial: AtomicBool::new(false),
        }
    }

    pub(crate) fn subscribe(&self) -> watch::Receiver<()> {
        self.changed.subscribe()
    }

    pub(crate) fn list(&self) -> DriveList {
        self.state.lock().list.clone()
    }

    /// Returns the paths in the flags. The other methods number them in this order.
    pub(crate) fn paths(&self) -> Vec<PathBuf> {
        let state = self.state.lock();
        state.mounts.iter().map(|it| it.path.clone()).collect()
    }

    pub(crate) fn attached_at(&self, mount: usize) -> Option<Arc<Drive>> {
        self.state.lock().mounts[mount].drive.clone()
    }

    /// Returns the drives that take new copies.
    pub(crate) fn usable(&self) -> Vec<Arc<Drive>> {
        self.state.lock().usable().cloned().collect()
    }

    pub(crate) fn is_retired(&self, drive: &Drive) -> bool {
        let state = self.state.lock();
        (drive.id()).is_some_and(|id| state.list.retired.contains(&id))
    }

    /// Takes in the index as the agent starts.
    pub(crate) fn learn_index(&self, indexed: BTreeMap<DriveId, Vec<Identity>>) {
        let mut state = self.state.lock();
        state.merge(&DriveList {
            in_use: indexed.keys().map(|id| (*id, PathBuf::new())).collect(),
            ..DriveList::default()
        });
        state.indexed = indexed;
    }

    /// Takes in what the orders say. This must precede the records that came with them.
    pub(crate) fn learn_orders(
        &self,
        list: &DriveList,
        placements: BTreeMap<CopyId, Placement>,
        orders: DriveOrders,
    ) {
        self.orders
            .send_if_modified(|known| std::mem::replace(known, orders) != *known);
        let mut state = self.state.lock();
        state.placements = placements;
        let is_news = state.merge(list);
        let is_first = !std::mem::replace(&mut state.has_heard_registry, true);
        if is_news || (is_first && state.mounts.len() > 1) {
            self.changed.send_replace(());
        }
    }

    /// Takes in the label that was read at a path, and fails if its drive must not be attached.
    pub(crate) fn learn_label(&self, mount: usize, label: Option<&Label>) -> Result<(), Problem> {
        let mut state = self.state.lock();
        state.mounts[mount].label = label.map(|label| label.id);
        let Some(label) = label else { return Ok(()) };
        if state.merge(&label.list) {
            self.changed.send_replace(());
        }
        if state.list.retired.contains(&label.id) {
            return Err(Problem::Retired);
        }
        let mut others = state.mounts.iter().enumerate();
        match others.find(|(other, at)| *other != mount && at.label == Some(label.id)) {
            Some((_, twin)) => Err(Problem::Twin(twin.path.clone())),
            None => Ok(()),
        }
    }

    /// Returns whether an attached drive that has no label may get one now.
    pub(crate) fn may_label(&self) -> bool {
        let state = self.state.lock();
        state.has_heard_registry && state.mounts.len() > 1 && state.missing().next().is_none()
    }

    /// Returns whether an empty directory may become a drive now, or why it may not for the time being.
    /// The others get their labels first, so that the new label lists them.
    pub(crate) fn may_adopt(&self) -> Result<bool, Problem> {
        let state = self.state.lock();
        if state.missing().next().is_some() {
            return Err(Problem::MayBeMountPoint);
        }
        if state.has_retired {
            return Err(Problem::AwaitsRestart);
        }
        Ok(state.has_heard_registry && state.attached().all(|drive| drive.id().is_some()))
    }

    /// Puts `drive` into use, or records the label that an attached drive has just got.
    pub(crate) fn attach(&self, mount: usize, drive: &Arc<Drive>) {
        let mut state = self.state.lock();
        state.mounts[mount] = Mount {
            path: drive.path.clone(),
            label: drive.id(),
            drive: Some(Arc::clone(drive)),
            problem: None,
        };
        if let Some(id) = drive.id() {
            state.indexed.remove(&id);
            state.list.in_use.insert(id, drive.path.clone());
        }
        // The drive may have been retired while its copies were being listed.
        state.merge(&DriveList::default());
        self.changed.send_replace(());
    }

    /// Records what is wrong at a path, and returns whether that is new.
    pub(crate) fn set_problem(&self, mount: usize, problem: Option<String>) -> bool {
        let known = &mut self.state.lock().mounts[mount].problem;
        std::mem::replace(known, problem) != *known
    }

    /// Returns the copies that are known to be on any drive but `drive`. This does no I/O.
    pub(crate) fn copies_beside(&self, drive: &Arc<Drive>) -> Vec<Identity> {
        let mut copies = self.copies_on_missing_drives();
        let state = self.state.lock();
        let others = state.attached().filter(|other| !Arc::ptr_eq(other, drive));
        copies.extend(others.flat_map(|other| other.remembered_identities()));
        copies
    }

    /// Returns the copies that the index lists on the missing drives.
    pub(crate) fn copies_on_missing_drives(&self) -> Vec<Identity> {
        let state = self.state.lock();
        let listed = state.missing().filter_map(|id| state.indexed.get(&id));
        listed.flatten().cloned().collect()
    }

    /// Returns the drive that has a directory for `copy`. This does no I/O, so a drive that hangs does
    /// not hold up the copies on the others.
    pub(crate) fn locate(&self, copy: CopyId) -> Result<Option<Arc<Drive>>, DriveError> {
        match &self.holders(copy)?[..] {
            [one, other, ..] => Err(DriveError::Twice(one.path.clone(), other.path.clone())),
            holders => Ok(holders.first().cloned()),
        }
    }

    /// Like [`Drives::locate`], but for a copy whose relocation may have been interrupted.
    pub(crate) fn holders(&self, copy: CopyId) -> Result<Vec<Arc<Drive>>, DriveError> {
        let state = self.state.lock();
        let lists_it = |id: &DriveId| {
            let mut listed = state.indexed.get(id).into_iter().flatten();
            listed.any(|identity| identity.copy == copy)
        };
        if let Some(id) = state.missing().find(lists_it) {
            return Err(DriveError::Missing(state.describe(id)));
        }
        // A lone drive is always asked, so that a directory is found if it is put back.
        let is_lone = state.mounts.len() == 1;
        let holders = state.attached().filter(|it| is_lone || it.holds(copy));
        Ok(holders.cloned().collect())
    }

    /// Fails if a copy that was not found may still exist.
    pub(crate) fn expect_none_missing(&self) -> Result<(), DriveError> {
        let state = self.state.lock();
        let missing = Vec::from_iter(state.missing().map(|id| state.describe(id)));
        if missing.is_empty() {
            return Ok(());
        }
        Err(DriveError::MaybeMissing(missing.join(" or the drive ")))
    }

    /// Chooses the drive for a new copy of `size_bytes` that holds about `bytes`. A `preferred` drive comes with
    /// how much of the copy is on it already. If the rest does not fit there, the controller's choice is next.
    pub(crate) fn choose(
        &self,
        copy: CopyId,
        size_bytes: u64,
        bytes: u64,
        preferred: Option<(&Arc<Drive>, u64)>,
    ) -> Result<Arc<Drive>, DriveError> {
        let placement = self.state.lock().placements.get(&copy).copied();
        let bytes = placement.map_or(copy_bytes(bytes), |placement| placement.bytes);
        let has_slow = self.usable().iter().any(|drive| drive.meter.is_judged());
        let merit = |drive: &Arc<Drive>| {
            let free_bytes =
                (available_space(drive).free_bytes).saturating_sub(drive.reserve.headroom_bytes());
            let is_preferred = preferred.is_some_and(|(preferred, present_bytes)| {
                Arc::ptr_eq(preferred, drive) && free_bytes + present_bytes >= bytes
            });
            (
                drive.holds(copy),
                drive.file_bytes_max.is_none_or(|it| it >= size_bytes),
                drive
                    .id()
                    .is_none_or(|id| !self.orders.borrow().cordoned.contains(&id)),
                !drive.meter.is_judged() && (is_preferred || free_bytes >= bytes || !has_slow),
                is_preferred,
                placement.is_some_and(|placement| drive.id() == Some(placement.drive)),
                free_bytes >= bytes,
                // Thin disks take no space at first, and must not all go to the emptiest drive.
                free_bytes / (drive.copy_count() + 1),
            )
        };
        let best = self.usable().into_iter().max_by_key(merit);
        best.ok_or(DriveError::NoDrive)
    }

    /// Takes in what the leader has said. A message without a limit may be older than the disks that need one.
    pub(crate) fn learn_fill_limit(&self, limit: Option<FillLimit>) {
        if limit.is_some() {
            self.state.lock().fill_limit = limit;
        }
    }

    /// Whether the filling of `disk` may take `bytes` more of `drive`. It blocks.
    pub(crate) fn may_fill(
        &self,
        disk: tidewater_ownership::DiskId,
        drive: &Drive,
        bytes: u64,
    ) -> bool {
        let limit = self.state.lock().fill_limit.clone();
        let floors = limit
            .filter(|it| it.disks.contains(&disk))
            .map(|it| it.free_bytes_min);
        (floors.into_iter().flatten())
            .find(|(id, _)| *id == drive.id())
            .is_none_or(|(_, floor)| {
                available_space(drive).free_bytes >= floor.saturating_add(bytes)
            })
    }

    /// Returns the limit that all copies share whose images are on `device`.
    pub(crate) fn share_of(&self, device: u64, config: &Config) -> Arc<DriveShare> {
        let create = || Arc::new(DriveShare::new(config.guest_slowdown));
        Arc::clone(
            self.state
                .lock()
                .shares
                .entry(device)
                .or_insert_with(create),
        )
    }

    /// Describes each path in the flags, and the space of those that take new copies.
    pub(crate) fn report(&self, config: &Config) -> (Vec<DriveReport>, Vec<SpaceReport>) {
        let state = self.state.lock();
        let mut spaces = Vec::new();
        let describe = |mount: &Mount| {
            let problem = state.problem(mount);
            let usable = mount.drive.as_ref().filter(|_| problem.is_none());
            let space = usable
                .map(|drive| available_space(drive))
                .unwrap_or_default();
            spaces.extend(usable.map(|drive| describe_space(config, drive, &space)));
            DriveReport {
                path: mount.path.clone(),
                id: mount.drive.as_ref().and_then(|drive| drive.id()),
                capacity_bytes: space.capacity_bytes,
                free_bytes: space.free_bytes,
                file_bytes_max: usable.and_then(|drive| drive.file_bytes_max),
                problem,
            }
        };
        (state.mounts.iter().map(describe).collect(), spaces)
    }
}

/// The drive's space, in which overwritten blocks count as free, because they give way unasked.
fn available_space(drive: &Drive) -> space::Space {
    let mut space = drive.space();
    space.free_bytes += drive.reserve.overwritten.bytes();
    space
}

fn describe_space(config: &Config, drive: &Drive, space: &space::Space) -> SpaceReport {
    let held_bytes = drive.reserve.held_bytes();
    // Space that becomes free goes to the reserve first.
    let wanted = (drive.pressure.wanted_bytes(Instant::now()))
        .map(|bytes| bytes + drive.reserve.wanted_bytes());
    SpaceReport {
        drive: drive.id(),
        reserved_bytes: Margins::new(space.capacity_bytes, config.reserve).reserved_bytes(),
        held_bytes,
        arriving: drive.arriving.lock().clone(),
        lacking_bytes: wanted.map_or(0, |it| it.saturating_sub(space.free_bytes + held_bytes)),
    }
}
