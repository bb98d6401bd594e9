//! Keeps earlier instants of a copy, by saving each block before it is first overwritten.
//!
//! Invariant: before the image changes a block, every instant that needs the old one has it, or has been given up. For an
//! instant that outlasts this process, either is durable by then. [`Image::write`] is the only caller of [`History::preserve`].
//!
//! The lasting instants form a *chain* of [layers](layer), and only the newest is written. Suppose that a backup begins, the guest
//! overwrites block 1, a cut is pinned, and the guest overwrites blocks 1 and 2. The backup's layer has block 1, and the pin's has
//! both. The backup reads block 1 from its own layer, block 2 from the next that has it, and all others from the image.
//!
//! An instant stays in the chain for as long as it has a [`Holder`] or a [`FrozenView`]. The oldest layer is then unlinked, and any
//! other is [merged](merging) into the one before it. A view of a new instant that need not last has a private layer instead,
//! which is never synced, and which nobody else depends on.

#![expect(clippy::disallowed_methods, reason = "nothing here is asynchronous")]

mod appender;
mod chain;
mod differences;
mod doubt;
mod giving_way;
mod index;
mod insertion;
mod layer;
mod layer_copier;
mod list;
mod lookup;
mod merging;
mod places;
mod read_ahead;
mod reader_budget;
mod saving;
mod unsaved;
mod view;

use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_ownership::{BackupId, CutId, SnapshotId};
use tokio::sync::Notify;

use self::appender::OldBlocks;
pub use self::chain::is_layer_file;
use self::chain::{Chain, Link};
pub(crate) use self::chain::{end_stored_at, remove_history};
pub use self::differences::{Differences, OldRun};
pub(crate) use self::insertion::Insertion;
use self::layer::Layer;
pub(crate) use self::layer_copier::LayerCopier;
pub use self::reader_budget::{READERS_BYTES_MAX, ReaderBudget};
pub(crate) use self::view::Opener;
pub use self::view::{FrozenView, Terms};
use crate::error::VolumeError;
use crate::image::Image;
use crate::patience::Patience;
use crate::storage::{Directory, File, Reserve, Stake, expect_room, is_corrupt};
use crate::units::{BLOCK_BYTES, BlockBitmap};

/// What keeps an instant in a copy's chain across restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Holder {
    /// A protected VM's cut that the image has gone past. It may be all that is left of the VM, so a write waits for it.
    Pin(CutId),
    /// An open backup. It can be taken again, so it is given up at the first trouble.
    Backup(BackupId),
    /// A snapshot. It cannot be taken again, so a write waits for it as for a pin.
    Snapshot(SnapshotId),
}

/// A chain has places for this many layers beside the most snapshots, pins and backups.
const UNHELD_LAYERS_MAX: usize = 24;

/// Each of these has the notes of all the copy's snapshots.
pub(crate) const SNAPSHOT_FILES: [&str; 2] = ["snapshots.0", "snapshots.1"];

impl Holder {
    fn is_precious(self) -> bool {
        !matches!(self, Self::Backup(_))
    }

    fn is_snapshot(self) -> bool {
        matches!(self, Self::Snapshot(_))
    }
}

/// The earlier instants of one copy.
#[derive(Debug)]
pub(crate) struct History {
    directory: Arc<dyn Directory>,
    patience: Patience,
    reserve: Arc<Reserve>,
    /// Held during a step of a guest's trim, so that what has been saved and not yet freed does not add up.
    pub trimming: tokio::sync::Mutex<()>,
    /// Held during a step of a merge. It is taken before `chain`.
    merging: Mutex<merging::Merging>,
    /// Whoever is taking a snapshot holds a clone of this.
    taking: Arc<()>,
    /// See [`History::punch_count`].
    punches: AtomicU64,
    chain: Mutex<Chain>,
    /// This lock is never held over I/O.
    shown: Mutex<Shown>,
    /// False only if no write needs anything, so that a copy with nothing to preserve takes no lock.
    is_active: AtomicBool,
    /// Its locks are taken after `chain`.
    doubt: doubt::Doubt,
    /// Says that [`History::keep_up`] may have work.
    upkeep_due: Notify,
}

/// What can be known without waiting for the drive.
#[derive(Debug, Default)]
struct Shown {
    links: Vec<Link>,
    /// The blocks in the newest layer.
    saved: Option<Arc<BlockBitmap>>,
    is_ready: bool,
    has_incoming: bool,
    has_stake: bool,
    views: Vec<Weak<FrozenView>>,
}

/// Returns the names that the files of the history in `directory` may have, in the order in which to move them to another.
pub fn history_files(directory: &dyn Directory) -> io::Result<Vec<PathBuf>> {
    let layers = chain::file_names(directory)?;
    let notes = SNAPSHOT_FILES.iter().filter(|_| !layers.is_empty());
    Ok(Vec::from_iter(
        notes.map(PathBuf::from).chain(layers.clone()),
    ))
}

/// Whether the copy in `directory` has any lasting instants.
pub(crate) fn exists(directory: &dyn Directory) -> io::Result<bool> {
    Ok(directory.open(chain::LIST_FILE.as_ref())?.is_some())
}

/// Makes a file whose space is freed when it is dropped.
fn nameless_file(directory: &dyn Directory) -> io::Result<Arc<dyn File>> {
    let name = format!("frozen.{:x}", directory.salt()?);
    let file = directory.create(name.as_ref())?;
    directory.remove(name.as_ref())?;
    Ok(file)
}

impl History {
    /// Opens the history of a copy. Its files are read when they are first needed.
    pub(crate) fn open(patience: Patience) -> io::Result<Self> {
        let chain = Chain::open(&patience.directory, &patience.state)?;
        let history = Self {
            directory: Arc::clone(&patience.directory),
            doubt: doubt::Doubt::load(&*patience.directory)?,
            reserve: patience.directory.reserve(),
            patience,
            trimming: tokio::sync::Mutex::default(),
            merging: Mutex::default(),
            taking: Arc::default(),
            punches: 0.into(),
            chain: chain.into(),
            shown: Mutex::default(),
            is_active: false.into(),
            upkeep_due: Notify::new(),
        };
        history.show(&history.chain.lock());
        Ok(history)
    }

    /// Has the history of `image` give way to others on its drive.
    pub(crate) fn join_drive(image: &Arc<Image>) {
        image.history().reserve.add_borrower(Arc::downgrade(image));
    }

    /// Returns the reserve of the drive that the history is on.
    pub(crate) fn reserve(&self) -> &Arc<Reserve> {
        &self.reserve
    }

    /// Whether a write may have to be shown to [`History::preserve`].
    pub(crate) fn is_active(&self) -> bool {
        self.is_active.load(Ordering::SeqCst)
    }

    /// Whether any instant lasts. This never waits for I/O.
    pub(crate) fn has_chain(&self) -> bool {
        self.is_active() && !self.shown.lock().links.is_empty()
    }

    fn show(&self, chain: &Chain) {
        if let Some(mut merging) = self.merging.try_lock() {
            merging.follow(chain);
        }
        let shown = &mut *self.shown.lock();
        shown.links.clone_from(&chain.links);
        shown.has_incoming = chain.has_incoming();
        shown.has_stake = chain.has_stake();
        shown.saved = chain.appender.as_ref().map(|it| Arc::clone(&it.saved));
        // A copy that is opened anew would know nothing of what a late write saves here.
        shown.is_ready = chain.is_ready() && (!chain.is_closed() || chain.links.is_empty());
        self.note_activity(shown);
        if chain.has_grown() || (chain.links.iter()).any(|it| it.holders.is_empty()) {
            self.upkeep_due.notify_one();
        }
    }

    fn note_activity(&self, shown: &Shown) {
        let is_active = !shown.is_ready || !shown.links.is_empty() || !shown.views.is_empty();
        self.is_active.store(is_active, Ordering::SeqCst);
    }

    /// Returns the views that are connected. This never waits for I/O.
    pub(crate) fn views(&self) -> Vec<Arc<FrozenView>> {
        let mut views = self.all_views();
        views.retain(|view| view.is_connected());
        views
    }

    fn all_views(&self) -> Vec<Arc<FrozenView>> {
        let shown = &mut *self.shown.lock();
        shown.views.retain(|view| view.strong_count() > 0);
        self.note_activity(shown);
        shown.views.iter().filter_map(Weak::upgrade).collect()
    }

    fn add_view(&self, view: &Arc<FrozenView>) {
        let shown = &mut *self.shown.lock();
        shown.views.retain(|view| view.strong_count() > 0);
        shown.views.push(Arc::downgrade(view));
        self.note_activity(shown);
    }

    /// Returns all that keep an instant, oldest first. This never waits for I/O.
    pub(crate) fn holders(&self) -> Vec<Holder> {
        let shown = self.shown.lock();
        (shown.links.iter().flat_map(|it| &it.holders).copied()).collect()
    }

    /// Whether the chain may keep a snapshot or a pin, or is about to. This never waits for I/O.
    pub(crate) fn has_stake(&self) -> bool {
        // A snapshot is shown before its taker lets go.
        self.is_active() && (Arc::strong_count(&self.taking) > 1 || self.shown.lock().has_stake)
    }

    /// Has [`History::has_stake`] hold until the result is dropped.
    pub(crate) fn expect_snapshot(&self) -> Arc<()> {
        Arc::clone(&self.taking)
    }

    /// Returns the layers from the oldest snapshot's on. This never waits for I/O.
    fn with_snapshots_layers<T>(&self, look: impl FnOnce(&[Link]) -> T) -> T {
        let links = &self.shown.lock().links;
        let is_snapshots = |link: &Link| link.holders.iter().any(|it| it.is_snapshot());
        look(&links[links.iter().position(is_snapshots).unwrap_or(links.len())..])
    }

    pub(crate) fn has_snapshots(&self) -> bool {
        self.with_snapshots_layers(|links| !links.is_empty())
    }

    /// Returns the data of the snapshots that `count`, each with the layers up to the next. This never waits for I/O.
    pub(crate) fn snapshot_bytes(&self, counts: impl Fn(SnapshotId) -> bool) -> u64 {
        self.with_snapshots_layers(|links| {
            let (mut bytes, mut is_counted) = (0, false);
            for link in links {
                for holder in &link.holders {
                    if let Holder::Snapshot(id) = holder {
                        is_counted = counts(*id);
                    }
                }
                bytes += link.layer.data_bytes() * u64::from(is_counted);
            }
            bytes
        })
    }

    /// Fails the views of the instants that only `holders` keep, for this reason. This does no I/O.
    pub(crate) fn fail_readers_of(&self, holders: &[Holder], why: &str) {
        let mut links = self.shown.lock().links.clone();
        links.retain(|link| {
            !link.holders.is_empty() && link.holders.iter().all(|it| holders.contains(it))
        });
        self.fail_views(&links, why);
    }

    /// Returns the layer `serial` and all later ones, unless it has been given up. This never waits for I/O.
    fn layers_from(&self, serial: u32) -> io::Result<Vec<Arc<Layer>>> {
        let links = &self.shown.lock().links;
        let index = links.iter().position(|it| it.layer.serial == serial);
        let links = &links[index.ok_or(VolumeError::InstantGivenUp)?..];
        Ok(links.iter().map(|it| Arc::clone(&it.layer)).collect())
    }

    fn is_wanted(&self, link: &Link) -> bool {
        !link.holders.is_empty()
            || (self.views().iter()).any(|view| view.serial() == Some(link.layer.serial))
    }

    /// Forgets the holders whose views have been given up, and then the oldest layers that nobody wants. This does no I/O.
    fn prune(&self, chain: &mut Chain) {
        for view in self.all_views().iter().filter(|it| !it.is_connected()) {
            chain.release(|holder| Some(holder) == view.holder() && !holder.is_precious());
        }
        chain.drop_abandoned();
        let unwanted = chain.links.iter().take_while(|it| !self.is_wanted(it));
        chain.drop_oldest(unwanted.count());
    }

    /// Gives up the instants of `dropped`, which have left the chain, for this reason. This does no I/O.
    fn fail_views(&self, dropped: &[Link], why: &str) {
        for view in self.views() {
            if dropped
                .iter()
                .any(|it| Some(it.layer.serial) == view.serial())
            {
                view.fail(why);
            }
        }
    }

    /// Durably gives up every lasting instant. It needs no free space.
    fn discard(&self, chain: &mut Chain, error: &io::Error) -> io::Result<()> {
        match chain.stake() {
            Some(stake) => tracing::error!(%error, "a copy cannot keep {stake}"),
            None => tracing::warn!(%error, "a copy cannot keep its earlier instants"),
        }
        self.fail_views(&chain.drop_all(), &error.to_string());
        chain.store_if_changed()
    }

    /// Follows an `error` of the chain. It is given up, unless that may pass and somebody would miss the chain.
    fn discard_or_fail(&self, chain: &mut Chain, error: io::Error) -> io::Result<()> {
        if !chain.is_unread && chain.stake().is_none() {
            return self.discard(chain, &error);
        }
        match self.patience.judge_for(Stake::CommonPoint, error) {
            error if is_corrupt(&error) => self.discard(chain, &error),
            error => Err(error),
        }
    }

    fn make_ready(&self, chain: &mut Chain, image: &Image) -> io::Result<()> {
        if chain.is_closed() {
            return Err(VolumeError::Closed.into());
        }
        let ready = (chain.make_ready(image)).or_else(|error| self.discard_or_fail(chain, error));
        self.show(chain);
        ready
    }

    fn change<T>(
        &self,
        image: &Image,
        step: impl FnOnce(&mut Chain) -> io::Result<T>,
    ) -> io::Result<T> {
        let chain = &mut *self.chain.lock();
        self.make_ready(chain, image)?;
        let result = step(chain);
        self.show(chain);
        result
    }

    /// Reads the files, unless that has been done. Damaged ones are given up. It blocks.
    pub(crate) fn load(&self, image: &Image) -> io::Result<()> {
        if self.shown.lock().is_ready {
            return Ok(());
        }
        self.change(image, |_| Ok(()))
    }

    /// Does the I/O of opening a lasting view ahead of time. It blocks.
    pub(crate) fn prepare(&self, image: &Image) -> io::Result<()> {
        self.change(image, |chain| chain.prepare(image.size_bytes()))
    }

    /// Durably keeps the image as it is now for `holder`. No write may be under way. It blocks.
    pub(crate) fn take(&self, image: &Image, holder: Holder) -> io::Result<()> {
        image.sync()?;
        self.change(image, |chain| {
            let serial = chain.begin(image.size_bytes())?;
            chain.hold(serial, holder)
        })
    }

    /// Like [`History::take`], for an instant that is later than all in the chain, and earlier than the image. It had `size_bytes`,
    /// and differs from the image only in the `old` blocks, each run of which comes with its first block's number.
    pub(crate) fn import(
        &self,
        image: &Image,
        holder: Holder,
        size_bytes: u64,
        mut old: impl Iterator<Item = io::Result<(u64, Bytes)>>,
    ) -> io::Result<()> {
        image.sync()?;
        self.change(image, |chain| {
            let serial = chain.begin(size_bytes)?;
            let mut appender = chain.appender.take().expect("it has been begun");
            old.try_for_each(|run| {
                let ((first, data), mut blocks) = (run?, OldBlocks::default());
                blocks.add(first, &data);
                expect_room(&*self.directory, blocks.data_bytes() + 2 * BLOCK_BYTES)?;
                appender.append(blocks)?;
                if appender.has_full_batch() {
                    appender.commit(true)
                } else {
                    Ok(())
                }
            })?;
            appender.commit(true)?;
            chain.appender = Some(appender);
            chain.hold(serial, holder)
        })
    }

    /// Releases the holders that are `unwanted`, and frees the oldest layers that nobody wants. The others are left to
    /// [`History::merge_unwanted`]. After an error the holders stay released, but may be back after a crash. It blocks.
    pub(crate) fn release(
        &self,
        image: &Image,
        unwanted: impl Fn(Holder) -> bool,
    ) -> io::Result<()> {
        if !self.is_active() {
            return Ok(());
        }
        let mut chain = self.chain.lock();
        if chain.is_unread {
            self.make_ready(&mut chain, image)?;
        } else if chain.is_closed() {
            return Ok(());
        }
        chain.release(unwanted);
        self.prune(&mut chain);
        let stored = chain.store_if_changed();
        self.show(&chain);
        stored
    }

    /// Waits until [`History::keep_up`] may have work.
    pub(crate) async fn await_upkeep(&self) {
        self.upkeep_due.notified().await;
    }

    /// Stores how long the newest layer is, and frees the layers that nobody wants. It blocks.
    pub(crate) fn keep_up(&self, image: &Image) -> io::Result<()> {
        self.change(image, |chain| {
            self.prune(chain);
            chain.is_stored &= !chain.has_grown();
            chain.store_if_changed()
        })?;
        self.merge_unwanted(image);
        Ok(())
    }

    /// Merges at once if so many layers wait for that, that the chain may soon have no place for another. It blocks.
    pub(crate) fn merge_if_crowded(&self, image: &Image) {
        let is_unheld = |it: &&Link| it.holders.is_empty();
        let count = self.shown.lock().links.iter().filter(is_unheld).count();
        if count >= UNHELD_LAYERS_MAX
            && let Err(error) = self.keep_up(image)
        {
            tracing::debug!(%error, "cannot free the layers that nobody wants");
        }
    }

    /// Disconnects the views of `opener`, for this reason. It blocks.
    pub(crate) fn disconnect(&self, opener: Opener, why: &str) {
        for view in self.views().iter().filter(|it| it.opener() == opener) {
            view.disconnect(why);
        }
    }

    /// Fails every view, and refuses every later change. The holders keep their instants. It blocks.
    pub(crate) fn close(&self) {
        let mut chain = self.chain.lock();
        if !chain.is_closed() {
            self.prune(&mut chain);
        }
        if let Err(error) = chain.close() {
            tracing::warn!(%error, "cannot store how long the newest layer is");
        }
        self.show(&chain);
        drop(chain);
        (self.views().iter()).for_each(|view| view.disconnect("the copy has been closed"));
    }
}
