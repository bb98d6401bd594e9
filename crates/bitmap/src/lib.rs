//! Sets of block numbers.
//!
//! [`Bitmap`] tracks the blocks that guests have written. It holds any number of scattered blocks,
//! and many threads can update it at once. [`RangeSet`] holds a few long ranges for one thread,
//! such as the blocks that have been sent but not yet acknowledged. [`PackedSet`] is the form in
//! which both are stored and sent.

#![forbid(unsafe_code)]
mod bitmap;
mod leaf;
mod packed;
mod range_set;

pub use bitmap::Bitmap;
pub use packed::{PackedSet, Packer};
pub use range_set::RangeSet;
