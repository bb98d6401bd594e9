//! Sets of block numbers, with no I/O.
//!
//! [`Bitmap`] is for what guests dirty: any number of scattered blocks, marked from many
//! threads. [`RangeSet`] is for one owner's few long ranges, such as the blocks in flight.

#![forbid(unsafe_code)]

mod bitmap;
mod leaf;
mod range_set;

pub use bitmap::Bitmap;
pub use range_set::RangeSet;
