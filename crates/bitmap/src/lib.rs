//! Two in-memory sets of block numbers.
//!
//! [`Bitmap`] tracks the blocks that guests have written. It holds any number of scattered blocks,
//! and many threads can update it at once. [`RangeSet`] holds a few long ranges for one thread,
//! such as the blocks that have been sent but not yet acknowledged.

#![forbid(unsafe_code)]
mod bitmap;
mod leaf;
mod range_set;

pub use bitmap::Bitmap;
pub use range_set::RangeSet;
