//! The standbys of one protected VM, taken together. [`PinTable`] has the rules that this carries out.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::MutexGuard;
use tidewater_ownership::{Cut, DiskId, PINS_MAX, PinTable};

use crate::history::{FrozenView, Terms};
use crate::volume::Volume;

/// The standbys of all the disks that are protected as a unit. They are on one host.
///
/// A group holds no state, so any number of them may exist for the same standbys. It must have every
/// disk of the unit. Otherwise it could release the only cut that the missing standby has pinned.
#[derive(Clone, Debug)]
pub struct StandbyGroup(BTreeMap<DiskId, Arc<Volume>>);

/// Readers of one instant of a VM.
#[derive(Debug)]
pub struct CommonPoint {
    /// The instant.
    pub cut: Cut,
    /// A reader for each disk that was asked for, unless it joined the VM after that instant.
    pub readers: BTreeMap<DiskId, Arc<FrozenView>>,
}

impl FromIterator<Arc<Volume>> for StandbyGroup {
    fn from_iter<T: IntoIterator<Item = Arc<Volume>>>(standbys: T) -> Self {
        let with_disk = |volume: Arc<Volume>| (volume.identity().disk, volume);
        Self(standbys.into_iter().map(with_disk).collect())
    }
}

impl StandbyGroup {
    /// Returns the common point, if there is one. This never waits for I/O.
    pub fn common_point(&self) -> Option<Cut> {
        self.pin_table().common_point().cloned()
    }

    /// Pins the cuts that have arrived, releases those that are no longer needed, and returns the common
    /// point. It blocks, but the streams go on meanwhile.
    pub fn advance(&self) -> io::Result<Option<Cut>> {
        let _locks = self.lock();
        self.advance_while_locked()
    }

    /// Opens the common point on each standby whose disk is `wanted`. It blocks. A reader is disconnected
    /// once more old data would have to be kept for it than its `terms` allow.
    pub fn open(
        &self,
        wanted: impl Fn(DiskId) -> bool,
        terms: impl Into<Terms>,
    ) -> io::Result<Option<CommonPoint>> {
        let terms = terms.into();
        let _locks = self.lock();
        // A cut that was pinned later would change the common point of standbys that have no stream.
        let Some(cut) = self.advance_while_locked()? else {
            return Ok(None);
        };
        let mut readers = BTreeMap::new();
        let is_opened = |(disk, _): &(&DiskId, _)| wanted(**disk) && cut.disks.contains(disk);
        for (disk, volume) in self.0.iter().filter(is_opened) {
            let Some(reader) = volume.replica().open_cut(cut.id, terms)? else {
                return Ok(None);
            };
            readers.insert(*disk, reader);
        }
        Ok(Some(CommonPoint { cut, readers }))
    }

    /// Like [`StandbyGroup::open`], for one disk. While the common point is being moved on, this opens the last one
    /// instead of waiting. On a slow drive the streams move it on without a pause, and each step takes many syncs.
    pub fn open_one(
        &self,
        disk: DiskId,
        pinned_bytes_max: u64,
    ) -> io::Result<Option<Arc<FrozenView>>> {
        let is_busy = (self.0.values()).any(|volume| volume.replica().group_lock.is_locked());
        if is_busy && let Some(replica) = self.0.get(&disk).map(|volume| volume.replica()) {
            // Each try can lose its cut to the next. The pins alone may show one that never becomes common.
            for _ in 0..PINS_MAX {
                let last = replica.last_common_point.lock().clone();
                let is_pinned_by_all = |cut: &Cut| {
                    let mut members = cut.disks.iter().filter_map(|disk| self.0.get(disk));
                    members.all(|volume| volume.replica().pinned_cuts().contains(cut))
                };
                if let Some(cut) =
                    last.filter(|cut| cut.disks.contains(&disk) && is_pinned_by_all(cut))
                    && let Some(reader) = replica.open_cut(cut.id, pinned_bytes_max.into())?
                {
                    return Ok(Some(reader));
                }
            }
        }
        let point = self.open(|wanted| wanted == disk, pinned_bytes_max)?;
        Ok(point.and_then(|mut point| point.readers.remove(&disk)))
    }

    fn advance_while_locked(&self) -> io::Result<Option<Cut>> {
        for volume in self.0.values() {
            volume.replica().pin_marked_cuts()?;
        }
        let table = self.pin_table();
        for volume in self.0.values() {
            *volume.replica().last_common_point.lock() = table.common_point().cloned();
        }
        for (disk, volume) in &self.0 {
            // Background folding may have pinned a newer cut since the table was made.
            let is_new = |cut| table.0[disk].iter().all(|known| known.id != cut);
            (volume.replica()).retain_pins(|cut| table.keeps(*disk, cut) || is_new(cut))?;
        }
        Ok(table.common_point().cloned())
    }

    /// Locks the standbys in the order of their disks' ids, so that groups which overlap cannot deadlock.
    fn lock(&self) -> Vec<MutexGuard<'_, ()>> {
        let replicas = self.0.values().map(|volume| volume.replica());
        replicas.map(|replica| replica.group_lock.lock()).collect()
    }

    /// Returns the pins as they all were at one moment. Pins change only with a sync, so a second look
    /// nearly always confirms the first.
    fn pin_table(&self) -> PinTable {
        let look = || {
            let pins =
                |(disk, volume): (&DiskId, &Arc<Volume>)| (*disk, volume.replica().pinned_cuts());
            PinTable(self.0.iter().map(pins).collect())
        };
        let mut table = look();
        while std::mem::replace(&mut table, look()) != table {}
        table
    }
}
