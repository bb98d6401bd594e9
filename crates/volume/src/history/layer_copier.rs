//! Copies a chain's layers to another drive, most of them while the copy is in use.
//!
//! Invariant: a segment that is full of entries which count never changes. Suppose that a layer has 600 entries. Its first two
//! segments are copied at once, and the third when it is full, or else once the copy has been closed.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Weak};

use super::History;
use super::chain::{file_name, file_names, is_layer_file};
use super::layer::Layer;
use crate::storage::{
    Directory, File, Operation, block_on, data_in, expect_room, is_media_error, read_each_block,
};
use crate::units::{BLOCK_BYTES, BlockRange, ByteRange, in_memory, pieces};

/// The most that is read at a time. It is a judgement.
const STEP_BYTES: u64 = 4 << 20;

/// The layers that one directory has been given so far. Every method blocks.
#[derive(Debug)]
pub(crate) struct LayerCopier {
    directory: Arc<dyn Directory>,
    /// By the number in the file's name, which a later layer may take over.
    drafts: BTreeMap<u16, Draft>,
}

#[derive(Debug)]
struct Draft {
    source: Weak<Layer>,
    file: Arc<dyn File>,
    copied_bytes: u64,
    is_synced: bool,
}

impl LayerCopier {
    pub(crate) fn new(directory: &Arc<dyn Directory>) -> Self {
        Self {
            directory: Arc::clone(directory),
            drafts: BTreeMap::new(),
        }
    }

    /// Returns how much has been copied.
    pub(crate) fn copied_bytes(&self) -> u64 {
        self.drafts.values().map(|it| it.copied_bytes).sum()
    }

    /// Removes the drafts of the layers that have left the chain.
    fn drop_outdated(&mut self, history: &History) -> io::Result<()> {
        let links = history.shown.lock().links.clone();
        let is_outdated = |_: &u16, draft: &mut Draft| {
            (links.iter()).all(|it| Arc::as_ptr(&it.layer) != draft.source.as_ptr())
        };
        let mut outdated = self.drafts.extract_if(.., is_outdated);
        outdated.try_for_each(|(name, _)| self.directory.remove(&file_name(name)))
    }

    /// Copies a little. Returns false if all that cannot change any more has been copied, and is durable.
    pub(crate) fn step(&mut self, history: &History) -> io::Result<bool> {
        let links = history.shown.lock().links.clone();
        self.drop_outdated(history)?;
        for link in links {
            let layer = &link.layer;
            let end = u64::from(layer.length() / layer.slots) * layer.segment_bytes();
            if !self.drafts.contains_key(&link.name) {
                let draft = Draft {
                    source: Arc::downgrade(layer),
                    file: self.directory.create(&file_name(link.name))?,
                    copied_bytes: 0,
                    is_synced: false,
                };
                self.drafts.insert(link.name, draft);
            }
            let draft = self.drafts.get_mut(&link.name).expect("it has been made");
            let bytes = draft.copied_bytes..end.min(draft.copied_bytes + STEP_BYTES);
            if !bytes.is_empty() && draft.source.as_ptr() == Arc::as_ptr(layer) {
                copy(&layer.file, &draft.file, bytes.clone(), &*self.directory)?;
                (draft.copied_bytes, draft.is_synced) = (bytes.end, false);
                if bytes.end < end {
                    return Ok(true);
                }
            }
            if !std::mem::replace(&mut draft.is_synced, true) {
                draft.file.sync()?;
            }
        }
        Ok(false)
    }

    /// Durably copies the rest of every layer's file. The history must have been closed.
    pub(crate) fn finish(&mut self, history: &History) -> io::Result<()> {
        self.drop_outdated(history)?;
        for name in file_names(&*history.directory)?
            .iter()
            .filter(|it| is_layer_file(it))
        {
            let Some(source) = history.directory.open(name)? else {
                continue;
            };
            let (target, start) = match self.drafts.iter().find(|(it, _)| file_name(**it) == *name)
            {
                Some((_, draft)) => (Arc::clone(&draft.file), draft.copied_bytes),
                None => (self.directory.create(name)?, 0),
            };
            let length = source.length()?;
            copy(&source, &target, start..length.max(start), &*self.directory)?;
            target.set_length(length)?;
            target.sync()?;
        }
        Ok(())
    }
}

/// Copies `bytes` with their holes. A bad sector becomes zeroes, which fail their checksum.
fn copy(
    from: &Arc<dyn File>,
    to: &Arc<dyn File>,
    bytes: ByteRange,
    directory: &dyn Directory,
) -> io::Result<()> {
    for data in data_in(&**from, bytes) {
        for piece in pieces(BlockRange::covering(data?).to_bytes(u64::MAX), STEP_BYTES) {
            let (offset, length) = (piece.start, piece.end - piece.start);
            expect_room(directory, length.max(BLOCK_BYTES))?;
            let data = match block_on(Arc::clone(from).submit(Operation::Read(piece))) {
                Err(error) if is_media_error(&error) => {
                    let mut data = vec![0; in_memory(length)];
                    read_each_block(from, &mut data, offset).map(|_| data.into())?
                }
                read => read?.freeze(),
            };
            let (parts, durably) = (vec![data], false);
            block_on(Arc::clone(to).submit(Operation::Write {
                offset,
                parts,
                durably,
            }))?;
        }
    }
    Ok(())
}
