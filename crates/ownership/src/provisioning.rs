//! Whether a disk's copies take their space ahead of time.

use serde::{Deserialize, Serialize};

/// When a disk's copies take space on their drives, and when they give it back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Provisioning {
    /// A block takes space once it is written, or zeroed with NBD's flag `NO_HOLE`. A trim frees it.
    #[default]
    Thin,
    /// Every copy takes the disk's whole size, and frees none of it.
    Thick,
    /// Like [`Provisioning::Thin`], but zeroing never takes space. QEMU sets `NO_HOLE` on every zeroing of
    /// a disk without `discard=unmap`, so it would otherwise fill every hole of a disk that it copies.
    Sparse,
}

impl Provisioning {
    /// Whether this is the default.
    pub fn is_thin(&self) -> bool {
        *self == Self::Thin
    }

    /// Whether every copy takes the disk's whole size.
    pub fn is_thick(self) -> bool {
        self == Self::Thick
    }
}
