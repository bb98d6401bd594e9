//! Frozen views, which go on seeing one instant of the disk while the image moves past it.
//!
//! Invariant: a read returns the view's instant, or fails. Suppose that a view reads block 7 of the image just as the guest
//! overwrites it. The block was saved before it changed, and the view looks for old blocks only after its read of the image,
//! so it finds that one. A view that is given up instead is marked so before the image changes, and each read checks that last.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_device::{Error, Extent};
use tidewater_ownership::DiskId;

use super::appender::{Appender, OldBlocks};
use super::index::Index;
use super::layer::{Layer, slots_within};
use super::lookup::{Lookup, overlay};
use super::unsaved::Needs;
use super::{History, Holder, ReaderBudget, nameless_file};
use crate::error::VolumeError;
use crate::image::Image;
use crate::state::RecoveryPoint;
use crate::storage::{Rank, expect_room, is_corrupt, is_mismatch, is_out_of_space};
use crate::units::{
    BLOCK_BYTES, BlockBitmap, BlockRange, BlockSet, ByteRange, in_memory, overlap, within,
};
use crate::write_op::WriteOp;

/// A reader of a pin keeps its layer in the chain. This many may do so at different layers, which leaves room for the rest.
const READ_LAYERS_MAX: usize = 24;
/// A run of old blocks is followed for at least this many.
const RUN_BLOCKS: u64 = 8192;
/// Why a view is disconnected by a large trim.
pub(super) const TRIMMED: &str = "the guest has trimmed much of it";

/// What the opener of a [`FrozenView`] asks for. A number stands for a view that need not last.
#[derive(Clone, Copy, Debug)]
pub struct Terms {
    /// The view is given up once more old data than this would have to be kept for it.
    pub pinned_bytes_max: u64,
    /// Whether its instant may be made to outlast this process, as by [`crate::Volume::keep_backup`].
    pub may_last: bool,
}

impl From<u64> for Terms {
    fn from(pinned_bytes_max: u64) -> Self {
        Self {
            pinned_bytes_max,
            may_last: false,
        }
    }
}

/// Whose a view is, which decides when it ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Opener {
    Owner,
    Replica,
    /// A backup whose instant may last, in whichever role the copy has.
    Backup,
    /// A stream that sends one instant to a standby which its guest has outrun.
    Stream,
}

/// A read-only view of a standby or an owner at one instant, for example for a backup.
///
/// If its old blocks cannot be saved or would take too much space, the view is disconnected, and every later read fails.
#[derive(Debug)]
pub struct FrozenView {
    point: RecoveryPoint,
    image: Arc<Image>,
    opener: Opener,
    /// The disk's size at the instant. The image may grow past this.
    size_bytes: u64,
    source: Source,
    /// Keeps the indexes that the last read has used. The lock is never held over I/O.
    indexes: Mutex<Vec<Arc<Mutex<Index>>>>,
    /// How much old data is kept for the view.
    pinned_bytes: AtomicU64,
    pinned_bytes_max: u64,
    /// Why the view has been disconnected, if it has.
    disconnected: OnceLock<String>,
    /// Present if the reader is a tenant's, with the disk that it counts for.
    budget: OnceLock<(Arc<ReaderBudget>, DiskId)>,
}

/// Where a view's old blocks are.
#[derive(Debug)]
enum Source {
    Private(Private),
    /// In the chain, from the layer `serial` on.
    Chain {
        serial: u32,
        /// What those layers held already for another's sake.
        earlier_bytes: u64,
        /// The holder whose export this view is.
        holder: OnceLock<Holder>,
    },
}

/// A layer in a file with no name, so that its space is freed with its view.
#[derive(Debug)]
struct Private {
    layer: Arc<Layer>,
    saved: Arc<BlockBitmap>,
    /// A caller that has given up its wait for a save may have left that running.
    appender: Mutex<Appender>,
    /// The only blocks that will be read, if the view is a stream's.
    kept: OnceLock<Arc<BlockBitmap>>,
}

impl FrozenView {
    /// Opens a view of `image` as it is now, which is `point`. No write may be under way, unless the view is a stream's.
    pub(crate) fn open(
        image: &Arc<Image>,
        opener: Opener,
        point: RecoveryPoint,
        terms: Terms,
    ) -> io::Result<Arc<Self>> {
        let (history, size_bytes) = (image.history(), image.size_bytes());
        if terms.may_last {
            return history.change(image, |chain| {
                let source = Source::chain(chain.begin(size_bytes)?, 0);
                Ok(Self::new(image, opener, point, terms, size_bytes, source))
            });
        }
        let directory = &*history.directory;
        let (file, slots) = (nameless_file(directory)?, slots_within(directory.limits()));
        let appender =
            Appender::new(Layer::new(file, directory.salt()?, 0, slots, size_bytes).into());
        let source = Source::Private(Private {
            layer: Arc::clone(&appender.layer),
            saved: Arc::clone(&appender.saved),
            appender: appender.into(),
            kept: OnceLock::new(),
        });
        Ok(Self::new(image, opener, point, terms, size_bytes, source))
    }

    /// Opens another view of this one's instant, which must be in the chain, and shows only its first `size_bytes`.
    pub(crate) fn cut_to(self: Arc<Self>, size_bytes: u64) -> Arc<Self> {
        match self.serial().filter(|_| size_bytes < self.size_bytes) {
            Some(serial) => Self::new(
                &self.image,
                self.opener,
                self.point,
                self.pinned_bytes_max.into(),
                size_bytes,
                Source::chain(serial, 0),
            ),
            None => self,
        }
    }

    /// Opens a view of the instant that `holder` keeps, if it keeps any. That instant stays for as long as the view does.
    pub(crate) fn open_held(
        image: &Arc<Image>,
        holder: Holder,
        point: RecoveryPoint,
        terms: Terms,
    ) -> io::Result<Option<Arc<Self>>> {
        image.history().change(image, |chain| {
            let Some(index) = chain
                .links
                .iter()
                .position(|it| it.holders.contains(&holder))
            else {
                return Ok(None);
            };
            // A snapshot's readers end with it.
            let only_read = (chain.links.iter())
                .filter(|it| it.holders.is_empty() && image.history().is_wanted(it));
            if matches!(holder, Holder::Pin(_)) && only_read.count() >= READ_LAYERS_MAX {
                return Err(VolumeError::HistoryFull.into());
            }
            let (layer, later) = (&chain.links[index].layer, &chain.links[index..]);
            let bytes = later.iter().map(|it| it.layer.data_bytes()).sum();
            let source = Source::chain(layer.serial, if holder.is_precious() { bytes } else { 0 });
            let view = Self::new(
                image,
                Opener::Replica,
                point,
                terms,
                layer.size_bytes,
                source,
            );
            if !holder.is_precious() {
                view.set_holder(holder);
                view.pinned_bytes.store(bytes, Ordering::Relaxed);
            }
            Ok(Some(view))
        })
    }

    fn new(
        image: &Arc<Image>,
        opener: Opener,
        point: RecoveryPoint,
        terms: Terms,
        size_bytes: u64,
        source: Source,
    ) -> Arc<Self> {
        let history = image.history();
        let view = Arc::new(Self {
            point,
            image: Arc::clone(image),
            opener: if terms.may_last {
                Opener::Backup
            } else {
                opener
            },
            size_bytes,
            source,
            indexes: Mutex::default(),
            pinned_bytes: 0.into(),
            pinned_bytes_max: terms.pinned_bytes_max,
            disconnected: OnceLock::new(),
            budget: OnceLock::new(),
        });
        history.add_view(&view);
        view
    }

    /// Durably has `holder` keep this view's instant, which must be one that may last. It blocks.
    pub(crate) fn keep_for(&self, holder: Holder) -> io::Result<()> {
        let serial = self.serial().ok_or(VolumeError::InstantGivenUp)?;
        // The blocks that have changed since the instant are durable in the layers, and this sees to the others.
        self.image.sync()?;
        self.history().change(&self.image, |chain| {
            self.set_holder(holder);
            self.check().map_err(io::Error::other)?;
            chain.hold(serial, holder)
        })
    }

    fn set_holder(&self, new: Holder) {
        if let Source::Chain { holder, .. } = &self.source {
            holder.get_or_init(|| new);
        }
    }

    fn history(&self) -> &History {
        self.image.history()
    }

    fn private(&self) -> Option<&Private> {
        match &self.source {
            Source::Private(private) => Some(private),
            Source::Chain { .. } => None,
        }
    }

    /// Returns the number of the view's layer, if that is in the chain.
    pub(super) fn serial(&self) -> Option<u32> {
        match self.source {
            Source::Private(_) => None,
            Source::Chain { serial, .. } => Some(serial),
        }
    }

    pub(super) fn holder(&self) -> Option<Holder> {
        match &self.source {
            Source::Private(_) => None,
            Source::Chain { holder, .. } => holder.get().copied(),
        }
    }

    pub(crate) fn opener(&self) -> Opener {
        self.opener
    }

    /// Returns the recovery point that this view sees.
    pub fn point(&self) -> RecoveryPoint {
        self.point
    }

    /// Returns the disk's size at that recovery point.
    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// Returns the image, which has moved on from the frozen view in the parts that have been saved.
    pub(crate) fn image(&self) -> &Image {
        &self.image
    }

    /// Reads `bytes` as they were at the recovery point. It blocks.
    pub fn read(&self, bytes: ByteRange) -> Result<Vec<u8>, Error> {
        let data = self.read_with_marks(bytes.clone())?;
        self.image.expect_none_lost(bytes.start, &data)?;
        Ok(data)
    }

    /// Like [`Self::read`], for another copy of the disk. A lost sector is no error, but reads as its mark.
    pub fn read_with_marks(&self, bytes: ByteRange) -> Result<Vec<u8>, Error> {
        self.check()?;
        let read = self.image.read(bytes.clone());
        self.put_old_blocks_over(
            read.or_else(|error| self.read_unchanged(&bytes, error))?,
            bytes,
        )
    }

    /// Follows an `error` in reading `bytes` of the image. It reads only the parts that this view takes from there.
    fn read_unchanged(&self, bytes: &ByteRange, error: io::Error) -> io::Result<Vec<u8>> {
        let saved = self.saved_in(bytes)?;
        if saved.is_empty() {
            return Err(error);
        }
        let (mut buffer, mut start) = (vec![0; in_memory(bytes.end - bytes.start)], bytes.start);
        for next in saved
            .into_iter()
            .chain(std::iter::once(bytes.end..bytes.end))
        {
            let unchanged = std::mem::replace(&mut start, next.end)..next.start;
            if !unchanged.is_empty() {
                buffer[within(&unchanged, bytes.start)]
                    .copy_from_slice(&self.image.read(unchanged.clone())?);
            }
        }
        Ok(buffer)
    }

    /// Like [`Self::read_with_marks`], for many `pieces` at once.
    pub(super) fn read_all_with_marks(&self, pieces: &[ByteRange]) -> Result<Vec<Vec<u8>>, Error> {
        let Ok(found) = self.image.read_all(pieces) else {
            return (pieces.iter().map(|it| self.read_with_marks(it.clone()))).collect();
        };
        (found.into_iter().zip(pieces))
            .map(|(data, bytes)| self.put_old_blocks_over(data.to_vec(), bytes.clone()))
            .collect()
    }

    /// Turns `buffer`, which has just been read from `bytes` of the image, into what this view has there.
    fn put_old_blocks_over(&self, mut buffer: Vec<u8>, bytes: ByteRange) -> Result<Vec<u8>, Error> {
        let blocks = BlockRange::covering(bytes.clone());
        while (self.private()).is_none_or(|it| it.saved.next_run(blocks).is_some()) {
            let punch_count = self.history().punch_count();
            let runs = self.lookup().and_then(|it| it.locate(blocks));
            let overlaid = runs.and_then(|runs| overlay(&runs, &mut buffer, &bytes));
            if overlaid.is_ok() || self.history().punch_count() == punch_count {
                self.judge(overlaid)?;
                break;
            }
        }
        self.check().map(|()| buffer)
    }

    /// Returns the view's layers as they are now. This does no I/O.
    fn lookup(&self) -> io::Result<Lookup> {
        let layers = match &self.source {
            Source::Private(private) => vec![Arc::clone(&private.layer)],
            Source::Chain { serial, .. } => self.history().layers_from(*serial)?,
        };
        let lookup = Lookup::new(&self.history().directory, layers);
        let _unused = std::mem::replace(&mut *self.indexes.lock(), lookup.indexes());
        Ok(lookup)
    }

    pub(super) fn indexes(&self) -> Vec<Arc<Mutex<Index>>> {
        self.indexes.lock().clone()
    }

    /// Passes on the `result` of reading the layers. Damage to those gives the view up, unless nothing else has its instant.
    fn judge<T>(&self, result: io::Result<T>) -> Result<T, Error> {
        let is_replaceable = self.private().is_some() || self.opener == Opener::Backup;
        if let Err(error) = &result {
            if (is_mismatch(error) || is_corrupt(error))
                && is_replaceable
                && self.failure().is_none()
            {
                tracing::error!(%error, "a frozen view's saved blocks fail their checksums");
                self.disconnect("its drive has damaged a block that was saved for it");
            }
            self.check()?;
        }
        Ok(result?)
    }

    /// Describes the data and holes in `bytes`, or in a first part of it. A hole may be reported as
    /// data, but data is never reported as a hole. It blocks.
    pub fn extents(&self, bytes: ByteRange) -> Result<Vec<Extent>, Error> {
        let mut extents = self.image.extents(bytes.clone())?;
        let mut offset = bytes.start;
        for (index, extent) in extents.iter_mut().enumerate() {
            let range = offset..offset + extent.length;
            offset = range.end;
            if extent.hole
                && let Some(data) = self.judge(self.first_old_data_in(&range))?
            {
                // The image has a hole where the frozen view has data, because of a later trim. The
                // reply ends with the hole before that data, or with the data itself if there is no
                // such hole.
                let hole = data.start > range.start;
                let end = if hole { data.start } else { data.end };
                *extent = Extent {
                    length: end - range.start,
                    hole,
                };
                extents.truncate(index + 1);
                break;
            }
        }
        self.check().map(|()| extents)
    }

    /// Returns the first part of `bytes` that this view does not take from the image. It blocks, unless the view is a stream's.
    pub(crate) fn first_old_data_in(&self, bytes: &ByteRange) -> io::Result<Option<ByteRange>> {
        if let Some(private) = self.private() {
            let run = private.saved.next_run(BlockRange::covering(bytes.clone()));
            return Ok(run.and_then(|run| overlap(&run.to_bytes(self.size_bytes), bytes)));
        }
        let has_run = |saved: &BlockSet, end| {
            (saved.iter().next()).is_some_and(|run| run.end < end || run.len() >= RUN_BLOCKS)
        };
        Ok(self.saved_until(bytes, has_run)?.1.into_iter().next())
    }

    /// Like [`Self::first_old_data_in`], for all those parts.
    pub(crate) fn saved_in(&self, bytes: &ByteRange) -> io::Result<Vec<ByteRange>> {
        self.saved_until(bytes, |_, _| false).map(|(_, runs)| runs)
    }

    /// Returns a start of `bytes` that has `enough_bytes` of such parts, or else all of it, and the parts in that.
    pub(crate) fn saved_at_start(
        &self,
        bytes: &ByteRange,
        enough_bytes: u64,
    ) -> io::Result<(ByteRange, Vec<ByteRange>)> {
        self.saved_until(bytes, |saved, _| {
            saved.iter().map(BlockRange::len_bytes).sum::<u64>() >= enough_bytes
        })
    }

    fn saved_until(
        &self,
        bytes: &ByteRange,
        is_enough: impl Fn(&BlockSet, u64) -> bool,
    ) -> io::Result<(ByteRange, Vec<ByteRange>)> {
        let blocks = BlockRange::covering(bytes.clone());
        let (saved, end) = match self.private() {
            Some(private) => (BlockSet::from_iter(private.saved.runs(blocks)), blocks.end),
            None => self.lookup()?.saved_until(blocks, is_enough)?,
        };
        let runs = (saved.iter()).filter_map(|run| overlap(&run.to_bytes(self.size_bytes), bytes));
        Ok((
            bytes.start..bytes.end.min(end * BLOCK_BYTES),
            runs.collect(),
        ))
    }

    /// Has a stream's view keep `blocks` as they are now, and no others. That is its instant.
    pub(crate) fn begin_to_keep(&self, blocks: Arc<BlockBitmap>) {
        let is_first = self.private().is_some_and(|it| it.kept.set(blocks).is_ok());
        assert!(is_first, "a view has one instant");
    }

    /// Tells a stream's view that `blocks` will not be read again.
    pub(crate) fn release(&self, blocks: BlockRange) {
        (self.private().and_then(|it| it.kept.get())).inspect(|kept| kept.clear(blocks));
    }

    /// Returns what the private layer needs, if there is one and it has an instant.
    fn needs(&self) -> Option<Needs<'_>> {
        let Private { saved, kept, .. } = self.private()?;
        let kept = kept.get().map(|it| &**it);
        (kept.is_some() || self.opener != Opener::Stream).then_some(Needs { saved, kept })
    }

    /// Whether [`Self::save`] has anything to do for `writes`. This does no I/O.
    pub(super) fn is_touched_by(&self, writes: &[WriteOp]) -> bool {
        self.needs().is_some_and(|it| it.is_touched_by(writes))
    }

    /// Saves what `writes` are about to overwrite in the private layer. If that fails, the view is disconnected, so that
    /// no write ever fails because of it. It blocks.
    pub(super) fn save(&self, writes: &[WriteOp]) {
        let Some((private, needs)) = self.private().zip(self.needs()) else {
            return;
        };
        let saved = match self.is_trimmed_much(needs, writes) {
            Ok(true) => return self.disconnect(TRIMMED),
            checked => checked.and_then(|_| self.try_to_save(private, needs, writes)),
        };
        if let Err(error) = saved {
            tracing::warn!(%error, "cannot keep a frozen view, so its reader is disconnected");
            self.disconnect(&error.to_string());
        }
    }

    /// Whether this is a stream's view, and the trims among `writes` would have it save more than data writes ever can at a
    /// time. It must not hold up the guest.
    fn is_trimmed_much(&self, needs: Needs, writes: &[WriteOp]) -> io::Result<bool> {
        let trims =
            (writes.iter()).filter(|it| self.opener == Opener::Stream && it.data().is_none());
        let mut bytes = 0;
        for run in needs.touched_by(trims).iter() {
            for data in self.image.data_in(run.to_bytes(self.size_bytes)) {
                bytes += data.map(|data| data.end - data.start)?;
                if bytes > self.history().directory.limits().saved_bytes() {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    fn try_to_save(&self, private: &Private, needs: Needs, writes: &[WriteOp]) -> io::Result<()> {
        let appender = &mut *private.appender.lock();
        if !self.is_connected() {
            return Ok(());
        }
        needs.for_each_step(&self.image, self.size_bytes, writes, |pieces| {
            let mut old = OldBlocks::default();
            let found = (self.history()).read_old_blocks(&self.image, pieces, writes, false)?;
            for (piece, data) in pieces.iter().zip(found) {
                old.add(piece.start / BLOCK_BYTES, &data);
            }
            let pinned_bytes = self.pinned_bytes() + old.data_bytes();
            self.expect_within_limit(pinned_bytes)?;
            // A write that fills a hole saves next to nothing, but may need the space that this view holds.
            if pinned_bytes > 0 {
                self.make_room(old.data_bytes())?;
            }
            appender.append(old)?;
            appender.commit(false)
        })
    }

    fn expect_within_limit(&self, pinned_bytes: u64) -> Result<(), VolumeError> {
        self.pinned_bytes.store(pinned_bytes, Ordering::Relaxed);
        let bytes_max = self.pinned_bytes_max;
        (pinned_bytes <= bytes_max)
            .then_some(())
            .ok_or(VolumeError::FrozenViewTooLarge { bytes_max })
    }

    /// Tells a view in the chain that its layers are about to hold `bytes`. Returns false if it has failed for that.
    pub(super) fn admits(&self, bytes: u64) -> bool {
        if let Source::Chain { earlier_bytes, .. } = self.source
            && let Err(error) = self.expect_within_limit(bytes.saturating_sub(earlier_bytes))
        {
            tracing::warn!(%error, "cannot keep a frozen view, so its reader is disconnected");
            self.fail(&error.to_string());
        }
        self.is_connected()
    }

    fn make_room(&self, bytes: u64) -> io::Result<()> {
        let History {
            directory, reserve, ..
        } = self.history();
        let made = match bytes {
            // Such a write cannot wait.
            0 => expect_room(&**directory, 0),
            _ => reserve.make_room(&**directory, bytes, Rank::View),
        };
        made.map_err(|error| match is_out_of_space(&error) {
            true => VolumeError::FrozenViewWithoutRoom.into(),
            false => error,
        })
    }

    /// Whether the view has a private layer that takes space.
    pub(super) fn has_private_blocks(&self) -> bool {
        self.private().is_some() && self.pinned_bytes() > 0
    }

    pub(super) fn count_against(&self, budget: Arc<ReaderBudget>, disk: DiskId) {
        self.budget.get_or_init(|| (budget, disk));
    }

    /// Has the view's budget, if it has one, disconnect whoever is beyond it. No lock may be held. It blocks.
    pub(super) fn enforce_budget(&self) {
        if let Some((budget, disk)) = self.budget.get() {
            budget.enforce(*disk);
        }
    }

    pub(crate) fn pinned_bytes_max(&self) -> u64 {
        self.pinned_bytes_max
    }

    pub(super) fn pinned_bytes(&self) -> u64 {
        self.pinned_bytes.load(Ordering::Relaxed)
    }

    /// Estimates the memory that the view uses. Indexes have a budget of their own.
    pub(super) fn memory_bytes(&self) -> u64 {
        self.private().map_or(0, |it| it.saved.memory_bytes())
    }

    /// Makes every later read fail with the reason `why`. This frees nothing, and does no I/O.
    pub(super) fn fail(&self, why: &str) {
        self.disconnected.get_or_init(|| why.to_owned());
    }

    /// Makes every later read fail with the reason `why`, and frees the view's space. A backup ends with its view. It blocks.
    pub fn disconnect(&self, why: &str) {
        self.fail(why);
        let freed = match self.private() {
            Some(private) => {
                let _saving = private.appender.lock();
                private.saved.clear(private.saved.whole_disk());
                private.layer.file.set_length(0)
            }
            None => self.history().release(&self.image, |_| false),
        };
        self.pinned_bytes.store(0, Ordering::Relaxed);
        let _unused = std::mem::take(&mut *self.indexes.lock());
        if let Err(error) = freed {
            tracing::debug!(%error, "a frozen view's space stays in use for now");
        }
    }

    /// Like [`Self::disconnect`], but does nothing and returns false if a save goes on for longer than `timeout`.
    pub(super) fn disconnect_within(&self, timeout: Duration, why: &str) -> bool {
        let is_idle = (self.private()).is_none_or(|it| it.appender.try_lock_for(timeout).is_some());
        is_idle.then(|| self.disconnect(why)).is_some()
    }

    /// Like [`Self::disconnect`], for a caller that must not wait for this view's drive.
    pub(super) fn disconnect_without_waiting(self: Arc<Self>, why: &'static str) {
        self.fail(why);
        let thread = std::thread::Builder::new().name("disconnect".into());
        if let Err(error) = thread.spawn(move || self.disconnect(why)) {
            tracing::debug!(%error, "a frozen view's space stays in use until its reader has gone");
        }
    }

    pub(super) fn is_connected(&self) -> bool {
        self.disconnected.get().is_none()
    }

    /// Whether a large trim has disconnected a stream's view. That is no fault of either host.
    pub fn was_trimmed(&self) -> bool {
        self.disconnected.get().is_some_and(|why| why == TRIMMED)
    }

    /// Returns why reads fail, if they do. This never blocks.
    pub fn failure(&self) -> Option<&str> {
        (self.disconnected.get().map(String::as_str)).or_else(|| self.image.failure())
    }

    /// Fails unless all that has been read from the image so far is from this view's instant. It blocks.
    pub(crate) fn check(&self) -> Result<(), Error> {
        self.failure().map_or(Ok(()), |why| {
            let why = format!("the frozen view has been given up: {why}");
            Err(Error::MustDisconnect(why))
        })
    }
}

impl Source {
    fn chain(serial: u32, earlier_bytes: u64) -> Self {
        Self::Chain {
            serial,
            earlier_bytes,
            holder: OnceLock::new(),
        }
    }
}
