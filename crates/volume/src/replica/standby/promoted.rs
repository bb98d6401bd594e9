//! The pins of a standby that has become the owner.
//!
//! A VM's disks are handed to their standbys one after the other. If the old host dies in between, the last
//! common point is all that is left of the VM at one instant. So a promoted copy keeps its pins until the VM has
//! a new common point, and its guest's writes save the old blocks as folding did.
//!
//! No guest's write fails for the sake of a pin. The pins are given up if they cannot be kept on a drive that takes
//! other writes. On one that refuses them all, that would not help the guest, so its write fails and the pins stay.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use super::{Folder, Replica};
use crate::image::Preserver;
use crate::replica::pins::Pins;
use crate::write_op::WriteOp;

impl Replica {
    /// Has every write of this owner save the blocks that its pins need, if it has any. They may be read if
    /// the image `is_folded`, which means that nothing is staged for it.
    pub(super) fn preserve_for_pins(&self, folder: &mut Folder, is_folded: bool) {
        if !folder.pins.is_empty() {
            let preserver = Arc::downgrade(&self.folder);
            self.image.set_preserver(Some(preserver));
            folder.shows_owners_pins = is_folded;
        }
    }
}

impl Preserver for Mutex<Folder> {
    fn preserve(&self, writes: &[WriteOp]) -> io::Result<()> {
        let Folder { pins, image, .. } = &mut *self.lock();
        let save = |pins: &mut Pins| {
            pins.reload()?;
            pins.drop_those_in_journal()?;
            pins.save(writes)
        };
        let mut saved = save(pins);
        if saved.is_err() {
            pins.check_drive()?;
            saved = save(pins);
        }
        if let Err(error) = saved {
            tracing::error!(%error, "an owner cannot keep its VM's last common point");
            pins.discard_all()?;
        }
        let readers = image.readers();
        readers.iter().for_each(|reader| reader.prepare_for(writes));
        if pins.is_empty() && readers.is_empty() {
            image.image.set_preserver(None);
        }
        Ok(())
    }
}
