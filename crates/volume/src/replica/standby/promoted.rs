//! The pins of a standby that has become the owner.
//!
//! A VM's disks are handed to their standbys one after the other. If the old host dies in between, the last
//! common point is all that is left of the VM at one instant. So a promoted copy keeps its pins until the VM has
//! a new common point, and its guest's writes save the old blocks as folding did.
//!
//! No guest's write fails for the sake of a pin. On a drive that takes other writes it waits, and the pins are given
//! up if the fault lasts. On one that refuses them all, that would not help the guest, so its write fails and the pins stay.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use super::{Folder, Replica};
use crate::image::Preserver;
use crate::replica::pins::Pins;
use crate::write_op::WriteOp;

/// How long an owner waits between its tries to save an old block. The value is a judgement.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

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
            pins.drop_those_in_log()?;
            pins.save(writes)
        };
        let mut saved = save(pins);
        if saved.is_err() {
            pins.check_drive()?;
            saved = save(pins);
        }
        while let Err(error) = saved {
            if pins.patience.has_run_out() {
                tracing::error!(%error, "an owner cannot keep its VM's last common point");
                pins.discard_all()?;
                break;
            }
            tracing::warn!(%error, "a write waits, because an old block cannot be saved for its VM's common point");
            std::thread::sleep(RETRY_INTERVAL);
            pins.check_drive()?;
            saved = save(pins);
        }
        pins.patience.reset();
        let readers = image.readers();
        readers.iter().for_each(|reader| reader.prepare_for(writes));
        if pins.is_empty() && readers.is_empty() {
            image.image.set_preserver(None);
        }
        Ok(())
    }
}
