//! Reads old blocks before their turn, while another batch is being appended and synced.
//!
//! Invariant: what was read ahead is used only for a block that the same layer still lacks. The image changes no block before
//! its newest layer has it, so that block has not changed since it was read.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;

use super::History;
use super::unsaved::Needs;
use crate::image::Image;
use crate::units::{BlockBitmap, ByteRange};
use crate::write_op::WriteOp;

/// Some old blocks, and the set of saved blocks that lacked them.
#[derive(Default)]
pub(super) struct ReadAhead(Option<(Arc<BlockBitmap>, HashMap<ByteRange, Bytes>)>);

impl History {
    /// Reads what the data among `writes` will overwrite for the first time, as far as it can. It blocks, but takes no lock.
    pub(super) fn read_ahead(&self, image: &Image, writes: &[WriteOp]) -> ReadAhead {
        let shown = self.shown.lock();
        let size_bytes = shown.links.last().map(|it| it.layer.size_bytes);
        let newest = shown.saved.clone().zip(size_bytes);
        drop(shown);
        ReadAhead(newest.map(|(saved, size_bytes)| {
            let (needs, mut found) = (
                Needs {
                    saved: &saved,
                    kept: None,
                },
                HashMap::new(),
            );
            // A trim may have any amount of old data.
            let data = Vec::from_iter(writes.iter().filter(|it| it.data().is_some()).cloned());
            let read = needs.for_each_step(image, size_bytes, &data, |pieces| {
                found.extend(pieces.iter().cloned().zip(image.read_all(pieces)?));
                Ok(())
            });
            drop(read);
            (saved, found)
        }))
    }
}

impl ReadAhead {
    /// Returns the data of `pieces`, which `saved` lacks. `read` is given those that have not been read ahead.
    pub(super) fn complete(
        &self,
        saved: &Arc<BlockBitmap>,
        pieces: &[ByteRange],
        read: impl FnOnce(&[ByteRange]) -> io::Result<Vec<Bytes>>,
    ) -> io::Result<Vec<Bytes>> {
        let Some((_, found)) = self.0.as_ref().filter(|(then, _)| Arc::ptr_eq(then, saved)) else {
            return read(pieces);
        };
        let lacking = Vec::from_iter(pieces.iter().filter(|it| !found.contains_key(it)).cloned());
        let mut rest = read(&lacking)?.into_iter();
        Ok((pieces
            .iter()
            .filter_map(|it| found.get(it).cloned().or_else(|| rest.next())))
        .collect())
    }
}
