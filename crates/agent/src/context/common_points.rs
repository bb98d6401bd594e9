//! What the copies of a VM that is protected as a unit must know of each other.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Instant;

use parking_lot::Mutex;
use tidewater_mirror::{Cutter, Mirror};
use tidewater_ownership::{BackupId, CopyId, CutId, DiskId, DiskRecord};
use tidewater_volume::{CommonPoint, FrozenView, StandbyGroup, Volume};

/// The host's part in common points, both as an owner and as the standbys' host.
#[derive(Debug, Default)]
pub(crate) struct CommonPoints {
    /// One for each VM that this host owns, and each host that has standbys of all its disks.
    cutters: Mutex<Vec<Cutter>>,
    /// The standbys on this host, by their disks.
    standbys: Mutex<HashMap<DiskId, Weak<Volume>>>,
    /// The common points that are held open.
    held: Mutex<Vec<(Holder, Weak<CommonPoint>)>>,
}

/// What a common point is held open for. A backup disconnects its readers when it ends, so it shares them
/// with nobody else who holds the same cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Holder {
    Recovery,
    Backup(BackupId),
}

impl CommonPoints {
    /// Takes the cuts that are due. Each of `units` has the mirrors from all of a VM's disks to one host.
    /// With `only_first`, a VM that has a common point is left alone.
    pub(crate) fn cut(&self, units: Vec<Vec<Arc<Mirror>>>, now: Instant, only_first: bool) {
        let mut cutters = self.cutters.lock();
        let mut old = std::mem::take(&mut *cutters);
        for mirrors in units {
            let pointers = || mirrors.iter().map(Arc::as_ptr);
            let is_same =
                |cutter: &mut Cutter| cutter.mirrors().iter().map(Arc::as_ptr).eq(pointers());
            let kept = old.extract_if(.., is_same).next();
            let mut cutter = kept.unwrap_or_else(|| Cutter::new(mirrors));
            if !only_first || cutter.as_of(now).is_none() {
                cutter.cut_if_due(now);
            }
            cutters.push(cutter);
        }
    }

    /// Returns [`Cutter::as_of`] for the common point that `standby` has a part in.
    pub(crate) fn as_of(&self, standby: CopyId, now: Instant) -> Option<Instant> {
        let has_standby = |cutter: &&Cutter| {
            cutter
                .mirrors()
                .iter()
                .any(|mirror| mirror.peer() == standby)
        };
        self.cutters.lock().iter().find(has_standby)?.as_of(now)
    }

    /// Records whether `volume` is a standby that the other standbys of its VM may use.
    pub(crate) fn list_standby(&self, volume: &Arc<Volume>, is_listed: bool) {
        let (disk, volume) = (volume.identity().disk, Arc::downgrade(volume));
        let mut standbys = self.standbys.lock();
        if is_listed {
            standbys.insert(disk, volume);
        } else if standbys
            .get(&disk)
            .is_some_and(|listed| listed.ptr_eq(&volume))
        {
            standbys.remove(&disk);
        }
    }

    /// Returns the standbys of the unit that `record` belongs to, if they are all open on this host.
    pub(crate) fn group(&self, record: &DiskRecord) -> Option<StandbyGroup> {
        record.needs_common_point().then_some(())?;
        let standbys = self.standbys.lock();
        let members = record.protected_with.iter();
        members.map(|disk| standbys.get(disk)?.upgrade()).collect()
    }

    /// Lets [`CommonPoints::held_reader`] find `point` for as long as the caller keeps it.
    pub(crate) fn hold(&self, holder: Holder, point: &Arc<CommonPoint>) {
        let mut held = self.held.lock();
        held.retain(|(_, point)| point.strong_count() > 0);
        held.push((holder, Arc::downgrade(point)));
    }

    /// Returns the reader of `disk` at `cut`, if that cut is being held for `holder`.
    pub(crate) fn held_reader(
        &self,
        holder: Holder,
        disk: DiskId,
        cut: CutId,
    ) -> Option<Arc<FrozenView>> {
        let held = self.held.lock();
        let own = held.iter().filter(|(other, _)| *other == holder);
        let mut points = own.filter_map(|(_, point)| point.upgrade());
        points
            .find(|point| point.cut.id == cut)?
            .readers
            .get(&disk)
            .cloned()
    }
}
