//! Tells the readers of one layer which of its entries have some blocks. It is built from the layer's heads as they need it, so no
//! write ever waits for it, and a layer that nobody reads has none.
//!
//! Invariant: an index is proportional to its layer, however many readers share it, and no read depends on it. Suppose that the
//! drive is full, and that other indexes have all the memory. The entries that are in no list are then looked up in the heads.

use std::io;
use std::sync::Arc;

use super::layer::Layer;
use super::places::{List, Place, Shelf};
use crate::storage::Directory;
use crate::units::BlockRange;

/// The entries of this many steps are sorted at a time. By default they take 2 MiB.
const SORTED_STEPS: usize = 8;

/// The places of one layer's old blocks. Every method blocks.
#[derive(Debug)]
pub(super) struct Index {
    shelf: Shelf,
    /// Each is less than half as long as the one before, unless there was no room to merge them.
    lists: Vec<List>,
    /// Together they have this many of the layer's first entries.
    seen: u32,
}

impl Index {
    pub(super) fn new(directory: &Arc<dyn Directory>, layer: &Layer) -> Self {
        Self {
            shelf: Shelf::new(directory, layer.slots),
            lists: Vec::new(),
            seen: 0,
        }
    }

    /// Returns the entries of `layer` that have any of `blocks`, in no order.
    pub(super) fn find(&mut self, layer: &Layer, blocks: BlockRange) -> io::Result<Vec<Place>> {
        let (length, mut found) = (layer.length(), Vec::new());
        self.catch_up(layer, length)?;
        let mut lists = self.lists.iter();
        if let Err(error) = lists.try_for_each(|it| self.shelf.find(it, blocks, &mut found)) {
            self.start_over(&error);
            found.clear();
        }
        for step in layer.steps(self.seen..length) {
            let places = read_places(layer, step)?;
            found.extend(places.filter(|it| it.saved.blocks().overlap(blocks).is_some()));
        }
        Ok(found)
    }

    /// Adds as many of the first `length` entries as there is room for. It fails only if the heads cannot be read.
    pub(super) fn catch_up(&mut self, layer: &Layer, length: u32) -> io::Result<()> {
        while let steps = Vec::from_iter(layer.steps(self.seen..length).take(SORTED_STEPS))
            && let Some(end) = steps.last().map(|it| it.end)
            && let Some(home) = self.shelf.find_home((end - self.seen).into())
        {
            let mut places = Vec::new();
            for step in steps {
                places.extend(read_places(layer, step)?);
            }
            places.sort_unstable_by_key(|it| it.start());
            let mut places = places.into_iter();
            let added = self.shelf.add(home, |_| Ok(places.next()));
            match added.and_then(|list| self.push(list)) {
                Ok(()) => self.seen = end,
                Err(error) => {
                    self.start_over(&error);
                    break;
                }
            }
        }
        Ok(())
    }

    fn push(&mut self, mut list: List) -> io::Result<()> {
        while let Some(count) = self.lists.last().map(|it| it.count)
            && count < 2 * list.count
            && let Some(home) = self.shelf.find_home(count + list.count)
            && let Some(before) = self.lists.pop()
        {
            list = self.shelf.merge(home, [before, list])?;
        }
        self.lists.push(list);
        Ok(())
    }

    fn start_over(&mut self, error: &io::Error) {
        tracing::debug!(%error, "the index of a layer will be built again");
        self.clear();
    }

    fn clear(&mut self) {
        (self.shelf, self.lists, self.seen) = (self.shelf.emptied(), Vec::new(), 0);
    }

    /// Frees its space on the drive, and returns whether it had any.
    pub(super) fn give_way(&mut self) -> bool {
        self.shelf.has_file().then(|| self.clear()).is_some()
    }
}

fn read_places(
    layer: &Layer,
    numbers: std::ops::Range<u32>,
) -> io::Result<impl Iterator<Item = Place> + use<>> {
    let entries = layer.entries(numbers.clone())?.into_iter().zip(numbers);
    Ok(entries.map(|(entry, number)| Place {
        saved: entry.saved,
        number,
    }))
}
