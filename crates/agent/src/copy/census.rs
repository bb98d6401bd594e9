//! Keeps an estimate of each image's data for the controller, which plans moves by it.
//!
//! A count that takes long is repeated seldom, and a thin image is counted again only once its space has changed.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_volume::Density;

use super::handle::LocalCopy;
use crate::drives::Drive;

/// A thousandth of a processor for each copy. The constants are judgements.
const REST_PER_WORK: u32 = 1000;
/// The reserve waits meanwhile, so no further count begins after this long.
const ROUND_MAX: Duration = Duration::from_millis(20);
/// Fewer pieces delay no move noticeably, and are not reported.
const PIECES_MIN: u64 = 1024;
/// A thin image is counted again once its space has changed by this much, which that many pieces take at least.
const CHANGE_BYTES_MIN: u64 = PIECES_MIN << 12;

/// The last count of one image.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Census {
    density: Density,
    allocated_bytes: u64,
    is_thick: bool,
    due: Instant,
}

impl LocalCopy {
    /// Returns how much of a thick image is data, once that has been counted.
    pub(crate) fn counted_data_bytes(&self) -> Option<u64> {
        let census = self.census.lock().filter(|it| it.is_thick)?;
        (self.volume.image().is_thick()).then_some(census.density.data_bytes)
    }

    /// Returns in how many pieces the data lies, if there are many. It is rounded, so that reports seldom change.
    pub(crate) fn counted_pieces(&self) -> Option<u64> {
        let pieces = self.census.lock().as_ref()?.density.pieces;
        (pieces >= PIECES_MIN).then(|| pieces.next_multiple_of(1 << (pieces.ilog2() - 3)))
    }
}

/// Counts those of the `copies` on `drive` that are due. It blocks.
pub(crate) fn take_due(mut copies: Vec<Arc<LocalCopy>>, drive: &Arc<Drive>) {
    let round_began = Instant::now();
    copies.retain(|copy| Arc::ptr_eq(&copy.drive, drive));
    copies.retain(|copy| copy.volume.image().is_thick() || copy.volume.gate().is_open());
    copies.sort_by_cached_key(|copy| copy.census.lock().map(|it| it.due));
    for copy in copies {
        let (image, began, last) = (copy.volume.image(), Instant::now(), *copy.census.lock());
        if last.is_some_and(|it| began < it.due) || began >= round_began + ROUND_MAX {
            return;
        }
        let (is_thick, allocated_bytes) = (image.is_thick(), image.allocated_bytes());
        let change_bytes = allocated_bytes.abs_diff(last.map_or(0, |it| it.allocated_bytes));
        if is_thick || change_bytes >= CHANGE_BYTES_MIN {
            let density = image.estimate_density(0..image.size_bytes()).ok();
            *copy.census.lock() = density.map(|density| Census {
                density,
                allocated_bytes,
                is_thick,
                due: began + began.elapsed() * REST_PER_WORK,
            });
        }
    }
}
