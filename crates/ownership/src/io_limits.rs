//! The limits that an operator can set on a disk's I/O.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};

/// How much all guests of one disk together may ask of its owner. The default has no limits.
///
/// Reads and writes count together. Flushes are never limited, and neither are moves or standbys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct IoLimits {
    /// The most reads, writes and trims in a second.
    pub iops: Option<NonZeroU64>,
    /// The most bytes that are read or written in a second. A trim counts as no bytes.
    pub bytes_per_second: Option<NonZeroU64>,
}

impl IoLimits {
    /// Returns whether neither limit is set.
    pub fn is_unlimited(&self) -> bool {
        *self == Self::default()
    }
}
