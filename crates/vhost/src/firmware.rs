//! Tells firmware from a kernel, by the features that its driver accepts.
//!
//! Invariant: no driver that can sleep passes for firmware. A guest that wakes resets its device as one that boots does,
//! but only a boot runs firmware. Linux accepts every feature that is offered, and OVMF only the flush.

use virtio_bindings::virtio_blk::{
    VIRTIO_BLK_F_FLUSH, VIRTIO_BLK_F_SEG_MAX, VIRTIO_BLK_F_SIZE_MAX,
};
use virtio_bindings::virtio_ring::VIRTIO_RING_F_INDIRECT_DESC;

use crate::block;

/// The most that each firmware accepts, of the features that a driver may decline.
const SEABIOS: u64 = 1 << VIRTIO_BLK_F_SIZE_MAX | 1 << VIRTIO_BLK_F_SEG_MAX;
const OVMF: u64 = 1 << VIRTIO_BLK_F_FLUSH;

/// Whether a driver that has accepted these `features` is firmware.
pub(crate) fn is_firmware(features: u64) -> bool {
    let accepted = features & (block::FEATURES | 1 << VIRTIO_RING_F_INDIRECT_DESC);
    [SEABIOS, OVMF].iter().any(|most| accepted & !most == 0)
}
