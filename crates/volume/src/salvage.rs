//! Reads a copy for a disk that is recovered or rebuilt from it, although some of its sectors may be bad.

use std::collections::HashMap;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_device::{Error, SECTOR_BYTES};

use crate::image::unreadable::GIVEN_UP_BLOCKS_MAX;
use crate::units::{BLOCK_BYTES, BlockRange, BlockSet, ByteRange, pieces};
use crate::{FrozenView, Volume};

/// The pause between two tries of a sector. It is a judgement.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// How many sectors one pass may give up.
const SECTORS_MAX: u64 = GIVEN_UP_BLOCKS_MAX * BLOCK_BYTES / SECTOR_BYTES;

/// One pass over a copy's frozen view, or over its image. The copy itself does not change, so it can be tried again.
#[derive(Debug)]
pub struct Salvage<'a> {
    source: &'a Volume,
    frozen_view: Option<&'a FrozenView>,
    first_failure: Option<Instant>,
    /// How many more sectors may be given up.
    sectors_left: u64,
}

impl<'a> Salvage<'a> {
    /// Begins a pass over `frozen_view`, or over the image of `source` if there is none.
    pub fn new(source: &'a Volume, frozen_view: Option<&'a FrozenView>) -> Self {
        Self {
            source,
            frozen_view,
            first_failure: None,
            sectors_left: SECTORS_MAX,
        }
    }

    /// Reads `bytes`, with the source's marks for the sectors that are lost or stay unreadable. It blocks.
    pub fn read(&mut self, bytes: ByteRange) -> Result<Vec<u8>, Error> {
        let (image, list) = (self.source.image(), self.source.unreadable());
        loop {
            let read = match self.frozen_view {
                Some(frozen_view) => frozen_view.read_with_marks(bytes.clone()),
                None => image.read(bytes.clone()).map_err(Error::from),
            };
            if !matches!(read, Err(Error::Io(_))) || self.sectors_left == 0 {
                return read;
            }
            let mut steps = [BLOCK_BYTES, SECTOR_BYTES].into_iter();
            if let Some(step) = steps.find(|step| *step < bytes.end - bytes.start) {
                let parts: Result<Vec<_>, _> =
                    pieces(bytes, step).map(|it| self.read(it)).collect();
                return Ok(parts?.concat());
            }
            let mut bad = BlockSet::default();
            image.read_what_is_readable(BlockRange::covering(bytes.clone()), &mut bad)?;
            list.expect_drive_answers()?;
            if !list.has_lasted_since(*self.first_failure.get_or_insert_with(Instant::now)) {
                sleep(RETRY_PAUSE);
            } else if bad.is_empty() {
                return read;
            } else {
                tracing::error!(offset = bytes.start, "this sector is passed on as lost");
                self.sectors_left -= 1;
                return Ok(list.marks().at(bytes.start).into());
            }
        }
    }
}

/// Like [`Salvage`], for a reader on another host, which cannot wait for a reply that long and asks again instead.
#[derive(Debug)]
pub struct LentSalvage {
    source: Arc<Volume>,
    frozen_view: Arc<FrozenView>,
    /// Since when each request has failed, and how many more sectors may be given up.
    failures: Mutex<(HashMap<ByteRange, Instant>, u64)>,
}

impl LentSalvage {
    /// Begins a pass over `frozen_view`, which is one of `source`.
    pub fn new(source: Arc<Volume>, frozen_view: Arc<FrozenView>) -> Self {
        Self {
            source,
            frozen_view,
            failures: Mutex::new((HashMap::new(), SECTORS_MAX)),
        }
    }

    /// Returns the frozen view that is read.
    pub fn frozen_view(&self) -> &Arc<FrozenView> {
        &self.frozen_view
    }

    /// Like [`Salvage::read`], but fails until this very request has failed for long enough. It blocks.
    pub fn read(&self, bytes: ByteRange) -> Result<Vec<u8>, Error> {
        let read = self.frozen_view.read_with_marks(bytes.clone());
        if !matches!(read, Err(Error::Io(_))) {
            return read;
        }
        let (failing, sectors_left) = &mut *self.failures.lock();
        let since = *failing.entry(bytes.clone()).or_insert_with(Instant::now);
        if !self.source.unreadable().has_lasted_since(since) {
            return read;
        }
        let mut salvage = Salvage {
            source: &self.source,
            frozen_view: Some(&self.frozen_view),
            first_failure: Some(since),
            sectors_left: *sectors_left,
        };
        let read = salvage.read(bytes);
        *sectors_left = salvage.sectors_left;
        read
    }
}
