//! The lasting layers of one copy, and the file that lists them.
//!
//! Invariant: the image changes only while the stored list is the one in memory, and names the layer that is being written.
//! So a layer is listed as a *spare* before it is begun. Suppose that a crash follows the beginning of a backup's layer, and
//! comes before the list says whose it is. The layer is then found with no holder, and the older instants still read from it.
//!
//! A newest layer that has lost its end would pass for a whole one, and its instants would show new data. So the witness has its
//! length after each batch, and the list has it a moment later, for the sake of a power cut. A second file has it after each
//! snapshot and each close, for the sake of a list that is put back.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use tidewater_version::FILE_FORMAT;

use super::Holder;
use super::appender::Appender;
use super::layer::{Layer, SLOTS_MAX, slots_within};
use super::list::{Holder as StoredHolder, StoredChain, StoredLayer};
use crate::error::{Corruption, VolumeError};
use crate::image::Image;
use crate::state::StateFile;
use crate::storage::{Directory, FileTime, LazySlot, Slot, Witness, Word, is_corrupt};

pub(super) const LIST_FILE: &str = "history";
/// See [`Chain::store_end`].
const END_FILE: &str = "newest-layer";
/// See [`History::doubt_snapshots`](super::History::doubt_snapshots).
pub(super) const DOUBT_FILE: &str = "doubted";
/// The most layers that a chain has. Their list must fit into a [`Slot`].
pub(super) const LAYERS_MAX: u16 = 300;
/// This many always fit in the layout that format 7 has.
const UNPACKED_LAYERS_MAX: usize = 128;

/// One layer of a chain.
#[derive(Clone, Debug)]
pub(super) struct Link {
    pub layer: Arc<Layer>,
    pub holders: Vec<Holder>,
    pub name: u16,
}

/// A copy's lasting layers. Every method blocks. After an error, [`Chain::make_ready`] must succeed before the image changes.
#[derive(Debug)]
pub(super) struct Chain {
    directory: Arc<dyn Directory>,
    state: Arc<StateFile>,
    witness: Arc<Witness>,
    /// How long the newest layer is in the stored list.
    stored_length: u32,
    /// Oldest first.
    pub links: Vec<Link>,
    spare: Option<Link>,
    /// The layer that is being received, and the number in its name. No list names it.
    incoming: Option<(Weak<Layer>, u16)>,
    /// Whether that has had to give its space back.
    is_incoming_empty: bool,
    /// It writes the newest layer. After an error there is none.
    pub appender: Option<Appender>,
    /// The layers that a crash has left open, apart from the newest.
    unrecovered: Vec<Arc<Layer>>,
    file: LazySlot<StoredChain>,
    salt: u64,
    slots: u32,
    next_serial: u32,
    names: u16,
    /// The files that the stored list may still name, and that go once it does not.
    doomed: Vec<u16>,
    /// Whether the list has ids as [`StoredHolder::PackedSnapshot`].
    is_packed: bool,
    /// Whether there is a list that has not been read yet.
    pub is_unread: bool,
    pub is_stored: bool,
}

pub(super) fn file_name(name: u16) -> PathBuf {
    format!("layer.{name}").into()
}

/// Returns the names that the files of the chain in `directory` may have. The list comes last.
pub(super) fn file_names(directory: &dyn Directory) -> io::Result<Vec<PathBuf>> {
    let names = match Slot::<StoredChain>::read(directory, Path::new(LIST_FILE)) {
        Ok(None) => return Ok(Vec::new()),
        Ok(Some(stored)) => stored.names.min(LAYERS_MAX),
        Err(error) if is_corrupt(&error) => LAYERS_MAX,
        Err(error) => return Err(error),
    };
    Ok(Vec::from_iter((0..=names).map(file_name).chain(
        [DOUBT_FILE, END_FILE, LIST_FILE].map(PathBuf::from),
    )))
}

/// Whether `name` is that of a layer's file.
pub fn is_layer_file(name: &Path) -> bool {
    (name.as_os_str().as_encoded_bytes()).starts_with(b"layer.")
}

/// Returns when the chain in `directory` last stored its end, as it does at each close.
pub(crate) fn end_stored_at(directory: &dyn Directory) -> Option<FileTime> {
    Some(directory.metadata(Path::new(END_FILE))?.modified)
}

/// Durably removes the chain whose layers have numbers up to `names`. That needs no free space.
fn erase(directory: &dyn Directory, names: u16) -> io::Result<()> {
    // The list goes last, so that no layer is forgotten. One that is missing takes the older ones with it.
    (0..=names).try_for_each(|name| directory.remove(&file_name(name)))?;
    directory.remove(Path::new(END_FILE))?;
    directory.sync()?;
    directory.remove(Path::new(LIST_FILE))?;
    directory.sync()
}

/// Durably removes the chain of a copy that is not open, because its image may have changed without it.
pub(crate) fn remove_history(directory: &dyn Directory) -> io::Result<()> {
    match super::exists(directory)? {
        true => erase(directory, LAYERS_MAX),
        false => Ok(()),
    }
}

impl Chain {
    pub(super) fn open(directory: &Arc<dyn Directory>, state: &Arc<StateFile>) -> io::Result<Self> {
        let witness = state.witness();
        let is_unread = super::exists(&**directory)?;
        if !is_unread {
            witness.set(Word::LastLayer, 0);
        }
        Ok(Self {
            directory: Arc::clone(directory),
            state: Arc::clone(state),
            witness: Arc::clone(witness),
            stored_length: 0,
            links: Vec::new(),
            spare: None,
            incoming: None,
            is_incoming_empty: false,
            appender: None,
            unrecovered: Vec::new(),
            file: LazySlot::Absent,
            salt: 0,
            slots: slots_within(directory.limits()),
            next_serial: 0,
            names: if is_unread { LAYERS_MAX } else { 0 },
            doomed: Vec::new(),
            is_packed: false,
            is_unread,
            is_stored: !is_unread,
        })
    }

    fn read_list(&mut self, image: &Image) -> io::Result<()> {
        let directory = &*self.directory;
        let opened = Slot::<StoredChain>::open(directory, Path::new(LIST_FILE))?;
        let (slot, stored) = opened.ok_or(Corruption::HistoryList)?;
        let (salt, end) = match Slot::read(directory, Path::new(END_FILE)) {
            Err(error) if is_corrupt(&error) => None,
            found => found?,
        }
        .unwrap_or((stored.salt, 0));
        // Each names a layer that has been the newest, and the length that it had then.
        let ends = [end, self.witness.get(Word::LastLayer)];
        let is_sound = salt == stored.salt
            && (ends.iter()).all(|end| *end == 0 || end >> 32 < stored.next_serial.into())
            && (1..=SLOTS_MAX).contains(&stored.slots)
            && stored.names <= LAYERS_MAX
            && (stored.layers.iter()).all(|it| {
                it.name < stored.names && it.serial < stored.next_serial && it.length < u32::MAX / 2
            });
        if !is_sound {
            return Err(Corruption::HistoryList.into());
        }
        let (mut links, mut open, mut size_bytes) = (Vec::new(), Vec::new(), 0);
        for it in stored.layers {
            size_bytes = it.size_bytes.unwrap_or(size_bytes);
            self.is_packed |=
                (it.holders.iter()).any(|it| matches!(it, StoredHolder::PackedSnapshot(_)));
            let file = directory.open(&file_name(it.name))?;
            let Some(file) = file.filter(|_| size_bytes <= image.size_bytes()) else {
                tracing::warn!(
                    "a layer is missing, so its instant and all older ones are given up"
                );
                (links, open) = (Vec::new(), Vec::new());
                continue;
            };
            file.claim()?;
            let data_bytes = file.allocated_bytes()?;
            let layer = Arc::new(Layer::new(
                file,
                stored.salt,
                it.serial,
                stored.slots,
                size_bytes,
            ));
            let lengths = (ends.iter())
                .filter_map(|end| u32::try_from(end ^ u64::from(it.serial) << 32).ok());
            layer.publish(lengths.fold(it.length, u32::max), data_bytes);
            open.extend(it.is_open.then(|| Arc::clone(&layer)));
            let holders = it.holders.into_iter().map(StoredHolder::holder).collect();
            let name = it.name;
            links.push(Link {
                layer,
                holders,
                name,
            });
        }
        open.retain(|layer| {
            links
                .last()
                .is_some_and(|newest| newest.layer.serial != layer.serial)
        });
        self.doomed = Vec::from_iter(
            (0..=stored.names).filter(|name| links.iter().all(|it| it.name != *name)),
        );
        (self.links, self.unrecovered, self.file) = (links, open, LazySlot::Open(slot));
        (self.salt, self.slots) = (stored.salt, stored.slots);
        (self.next_serial, self.names, self.is_unread) = (stored.next_serial, stored.names, false);
        Ok(())
    }

    /// Whether the image may change, once its old blocks have been saved. This does no I/O.
    pub(super) fn is_ready(&self) -> bool {
        self.is_stored && (self.links.is_empty() || self.appender.is_some())
    }

    /// Reads, recovers and stores whatever an opening or an error has left undone.
    pub(super) fn make_ready(&mut self, image: &Image) -> io::Result<()> {
        if self.is_unread {
            self.read_list(image)?;
        }
        while let Some(layer) = self.unrecovered.last() {
            Appender::recover(Arc::clone(layer), image)?;
            self.unrecovered.pop();
        }
        if let Some(newest) = self.links.last().filter(|_| self.appender.is_none()) {
            self.appender = Some(Appender::recover(Arc::clone(&newest.layer), image)?);
        }
        self.store_if_changed()
    }

    /// Stores the list if that has changed, and then removes the files that it no longer names.
    pub(super) fn store_if_changed(&mut self) -> io::Result<()> {
        if self.is_stored || self.is_unread {
            return Ok(());
        } else if matches!(self.file, LazySlot::Closed) {
            return Err(VolumeError::Closed.into());
        } else if self.links.is_empty() && self.spare.is_none() {
            self.file = LazySlot::Absent;
            self.witness.set(Word::LastLayer, 0);
            erase(&*self.directory, self.names)?;
            (self.names, self.doomed) = (0, Vec::new());
        } else {
            if !self.is_packed
                && self.links.len() > UNPACKED_LAYERS_MAX
                && self.state.has_newest_format()
            {
                self.state.raise_format(FILE_FORMAT)?;
                self.is_packed = true;
            }
            let stored = self.describe();
            (self.file).store(&*self.directory, Path::new(LIST_FILE), &stored)?;
            self.stored_length = self.newest_length();
            while let Some(name) = self.doomed.last() {
                self.directory.remove(&file_name(*name))?;
                self.doomed.pop();
            }
        }
        self.is_stored = true;
        Ok(())
    }

    fn newest_length(&self) -> u32 {
        self.links.last().map_or(0, |it| it.layer.length())
    }

    /// Durably ends the batch of the newest layer's `appender`. The witness hears of it before the image may change.
    pub(super) fn commit(&self, appender: &mut Appender) -> io::Result<()> {
        appender.sync_batch()?;
        appender.publish();
        self.tell_witness();
        appender.end_batch();
        Ok(())
    }

    fn tell_witness(&self) {
        self.end()
            .inspect(|end| self.witness.set(Word::LastLayer, *end));
    }

    /// Returns the serial number and the length of the newest layer in one word.
    fn end(&self) -> Option<u64> {
        let layer = &self.links.last()?.layer;
        Some(u64::from(layer.serial) << 32 | u64::from(layer.length()))
    }

    /// Stores those in a file of their own, which no older list or layer fits. The list must have been stored.
    pub(super) fn store_end(&self) -> io::Result<()> {
        let store = |end| Slot::create(&*self.directory, Path::new(END_FILE), &(self.salt, end));
        self.end().map(store).transpose().map(drop)
    }

    /// Whether the newest layer is longer than the stored list says.
    pub(super) fn has_grown(&self) -> bool {
        !self.links.is_empty() && self.newest_length() != self.stored_length
    }

    fn describe(&self) -> StoredChain {
        let mut size_bytes = None;
        let layers = (self.links.iter().chain(&self.spare).enumerate()).map(|(index, link)| {
            let Link {
                layer,
                holders,
                name,
            } = link;
            let own = Some(layer.size_bytes);
            StoredLayer {
                serial: layer.serial,
                name: *name,
                size_bytes: own.filter(|_| std::mem::replace(&mut size_bytes, own) != own),
                length: layer.length(),
                is_open: index + 1 >= self.links.len()
                    || self.unrecovered.iter().any(|it| it.serial == layer.serial),
                holders: (holders
                    .iter()
                    .map(|it| StoredHolder::new(*it, self.is_packed)))
                .collect(),
            }
        });
        StoredChain {
            salt: self.salt,
            slots: self.slots,
            next_serial: self.next_serial,
            names: self.names,
            layers: layers.collect(),
        }
    }

    /// Makes sure that [`Chain::begin`] needs no I/O for a disk of `size_bytes`. The chain must be ready.
    pub(super) fn prepare(&mut self, size_bytes: u64) -> io::Result<()> {
        if let Some(unfit) = self.spare.take_if(|it| it.layer.size_bytes != size_bytes) {
            self.doom(&unfit);
            self.store_if_changed()?;
        }
        if self.spare.is_some() {
            return Ok(());
        }
        if self.links.is_empty() {
            self.salt = self.directory.salt()?;
        }
        self.spare = Some(self.create(size_bytes)?);
        self.store_if_changed().inspect_err(|_| self.drop_spare())
    }

    /// Makes the file of a new layer. The list must then be stored.
    fn create(&mut self, size_bytes: u64) -> io::Result<Link> {
        let used = (self.links.iter().chain(&self.spare)).map(|it| it.name);
        let used = Vec::from_iter(used.chain(self.incoming.as_ref().map(|(_, name)| *name)));
        let name = (0..LAYERS_MAX).find(|name| !used.contains(name));
        let name = name.ok_or(VolumeError::HistoryFull)?;
        let file = self.directory.create(&file_name(name))?;
        file.claim()?;
        self.directory.sync()?;
        let layer = Layer::new(file, self.salt, self.next_serial, self.slots, size_bytes).into();
        (self.next_serial, self.names) = (self.next_serial + 1, self.names.max(name + 1));
        self.is_stored = false;
        let holders = Vec::new();
        Ok(Link {
            layer,
            holders,
            name,
        })
    }

    /// Makes a layer that is to be received. Its file goes once the result has been dropped, unless it has been inserted.
    pub(super) fn begin_incoming(&mut self, size_bytes: u64) -> io::Result<Arc<Layer>> {
        self.drop_abandoned();
        self.store_if_changed()?;
        if self.incoming.is_some() || self.links.is_empty() {
            return Err(VolumeError::Recovering.into());
        }
        let Link { layer, name, .. } = self.create(size_bytes)?;
        self.incoming = Some((Arc::downgrade(&layer), name));
        self.is_incoming_empty = false;
        self.store_if_changed().map(|()| layer)
    }

    /// Forgets an incoming layer that nobody writes any more. This does no I/O.
    pub(super) fn drop_abandoned(&mut self) {
        if let Some((_, name)) = self
            .incoming
            .take_if(|(layer, _)| layer.strong_count() == 0)
        {
            self.doomed.push(name);
            self.is_stored = false;
        }
    }

    /// Whether a layer is being received, and has not been emptied.
    pub(super) fn has_incoming(&self) -> bool {
        !self.is_incoming_empty && (self.incoming.iter()).any(|(it, _)| it.strong_count() > 0)
    }

    /// Fails once the incoming layer has been emptied.
    pub(super) fn check_incoming(&self) -> io::Result<()> {
        match self.is_incoming_empty {
            true => Err(io::ErrorKind::StorageFull.into()),
            false => Ok(()),
        }
    }

    /// Frees the space of the incoming layer at once, so that it never counts.
    pub(super) fn empty_incoming(&mut self) {
        self.is_incoming_empty = true;
        if let Some(layer) = self.incoming.as_ref().and_then(|(it, _)| it.upgrade()) {
            layer.file.set_length(0).ok();
        }
    }

    /// Puts the incoming `layer` before the layer `anchor`, and returns its serial number. `before` has durably added its
    /// blocks to the layer that comes before the anchor, if any does. This does no I/O.
    pub(super) fn insert_incoming(
        &mut self,
        layer: &Arc<Layer>,
        anchor: u32,
        before: Option<Appender>,
    ) -> io::Result<u32> {
        let index = self.position(anchor).ok_or(VolumeError::InstantGivenUp)?;
        self.check_incoming()?;
        let (_, name) = self.incoming.take().ok_or(VolumeError::InstantGivenUp)?;
        before.into_iter().for_each(|mut it| it.publish());
        let (layer, holders, serial) = (Arc::clone(layer), Vec::new(), layer.serial);
        self.links.insert(
            index,
            Link {
                layer,
                holders,
                name,
            },
        );
        self.is_stored = false;
        Ok(serial)
    }

    fn drop_spare(&mut self) {
        if let Some(spare) = self.spare.take() {
            self.doom(&spare);
        }
    }

    /// Begins a layer for the instant that the image is at, and returns its serial number. No write may be under way.
    pub(super) fn begin(&mut self, size_bytes: u64) -> io::Result<u32> {
        self.prepare(size_bytes)?;
        let link = self.spare.take().expect("it has been prepared");
        self.appender = Some(Appender::new(Arc::clone(&link.layer)));
        self.links.push(link);
        Ok(self.links[self.links.len() - 1].layer.serial)
    }

    pub(super) fn holders(&self) -> impl Iterator<Item = Holder> {
        self.links.iter().flat_map(|it| &it.holders).copied()
    }

    /// Names what the chain keeps that cannot be taken again, if anything.
    pub(super) fn stake(&self) -> Option<&'static str> {
        let has_pin = self.holders().any(|it| matches!(it, Holder::Pin(_)));
        let has_snapshot = self.holders().any(Holder::is_snapshot);
        (has_pin.then_some("its VM's common point")).or(has_snapshot.then_some("a snapshot"))
    }

    /// Whether it may keep anything that cannot be taken again.
    pub(super) fn has_stake(&self) -> bool {
        self.is_unread || self.holders().any(Holder::is_precious)
    }

    pub(super) fn position(&self, serial: u32) -> Option<usize> {
        self.links.iter().position(|it| it.layer.serial == serial)
    }

    /// Durably has `holder` keep the instant of layer `serial`, and no other. The image must have been synced since that.
    pub(super) fn hold(&mut self, serial: u32, holder: Holder) -> io::Result<()> {
        let index = self.position(serial).ok_or(VolumeError::InstantGivenUp)?;
        self.release(|it| it == holder);
        self.links[index].holders.push(holder);
        self.is_stored = false;
        self.store_if_changed()
            .inspect_err(|_| self.release(|it| it == holder))?;
        if matches!(holder, Holder::Snapshot(_))
            && let Err(error) = self.store_end()
        {
            tracing::warn!(%error, "an older list of layers would go unnoticed");
        }
        Ok(())
    }

    /// Forgets the holders that are `unwanted`. This does no I/O.
    pub(super) fn release(&mut self, unwanted: impl Fn(Holder) -> bool) {
        for link in &mut self.links {
            let count = link.holders.len();
            link.holders.retain(|it| !unwanted(*it));
            self.is_stored &= link.holders.len() == count;
        }
    }

    fn doom(&mut self, link: &Link) {
        self.unrecovered.retain(|it| it.serial != link.layer.serial);
        self.doomed.push(link.name);
        self.is_stored = false;
    }

    /// Forgets the oldest `count` layers, and returns them. This does no I/O.
    pub(super) fn drop_oldest(&mut self, count: usize) -> Vec<Link> {
        let dropped = Vec::from_iter(self.links.drain(..count));
        dropped.iter().for_each(|link| self.doom(link));
        self.appender.take_if(|_| self.links.is_empty());
        dropped
    }

    /// Forgets everything, even what has not been read, so that storing needs no space. This does no I/O.
    pub(super) fn drop_all(&mut self) -> Vec<Link> {
        self.drop_spare();
        self.is_unread = false;
        self.drop_oldest(self.links.len())
    }

    /// Forgets the layer at `index`, whose blocks `before` has durably added to the one before it. This does no I/O.
    pub(super) fn drop_merged(&mut self, index: usize, mut before: Appender) {
        before.publish();
        let link = self.links.remove(index);
        self.doom(&link);
        if index == self.links.len() {
            self.appender = Some(before);
        }
    }

    /// Stores how long the newest layer is, so that its loss would be noticed, and refuses every later change.
    pub(super) fn close(&mut self) -> io::Result<()> {
        if self.is_closed() {
            return Ok(());
        }
        self.is_stored &= !self.has_grown();
        let stored = self.store_if_changed().and_then(|()| self.store_end());
        self.file = LazySlot::Closed;
        stored
    }

    pub(super) fn is_closed(&self) -> bool {
        matches!(self.file, LazySlot::Closed)
    }
}
