//! Records what the guest has been told, and checks that a disk holds only what that allows.
//!
//! Each sector that is written is filled with a *stamp*, which is a random number that no other
//! write uses. A sector of zeroes has the stamp 0. So a sector's content says which write it came
//! from.

use std::collections::BTreeMap;
use std::ops::Range;

use tidewater_device::SECTOR_BYTES;
use tidewater_ownership::Position;
use tidewater_volume::WriteOp;

use crate::disk::index;

/// A disk's content: one stamp for each sector.
pub(crate) type Stamps = Vec<u64>;

/// Returns the stamp of each sector, and panics if a sector is a mixture of several writes.
pub(crate) fn stamps_of(bytes: &[u8]) -> Stamps {
    let stamp = |sector: &[u8]| {
        assert!(
            sector[8..] == sector[..sector.len() - 8],
            "a sector holds bytes nobody wrote"
        );
        u64::from_le_bytes(*sector.first_chunk().expect("a sector is whole"))
    };
    bytes.chunks(index(SECTOR_BYTES)).map(stamp).collect()
}

/// Returns a write of new stamps to `sectors`, with zeroes in those of them that are in `blank`.
pub(crate) fn stamped(sectors: Range<u64>, blank: &Range<u64>) -> WriteOp {
    let offset = sectors.start * SECTOR_BYTES;
    let stamp = |sector| {
        if blank.contains(&sector) {
            0
        } else {
            fastrand::u64(1..)
        }
    };
    let data: Vec<_> = sectors
        .map(|sector| stamp(sector).to_le_bytes().repeat(64))
        .collect();
    WriteOp::Data {
        offset,
        data: data.concat().into(),
    }
}

/// Returns a write to a disk of `total` sectors. It may be aligned or not, and short or long. It
/// often hits the same few sectors, and is sometimes a trim.
pub(crate) fn random_write(total: u64) -> WriteOp {
    let start = fastrand::u64(
        ..if fastrand::u8(..4) == 0 {
            total.min(16)
        } else {
            total
        },
    );
    let (start, length) = match fastrand::u8(..16) {
        0 => (start, fastrand::u64(1..=total)),
        1..8 => (start, fastrand::u64(1..20)),
        _ => (start / 8 * 8, 8 * fastrand::u64(1..3)),
    };
    let sectors = start..total.min(start + length);
    match fastrand::u8(..10) {
        0..3 => WriteOp::zero(sectors.start * SECTOR_BYTES..sectors.end * SECTOR_BYTES),
        3 => stamped(sectors, &(start + fastrand::u64(..4)..start + 24)),
        _ => stamped(sectors, &(0..0)),
    }
}

/// Returns each sector that a write changes, with its new stamp.
pub(crate) fn changes(write: &WriteOp) -> impl Iterator<Item = (usize, u64)> {
    let Range { start, end } = write.bytes();
    let stamps = stamps_of(write.payload())
        .into_iter()
        .chain(std::iter::repeat(0));
    (index(start / SECTOR_BYTES)..index(end / SECTOR_BYTES)).zip(stamps)
}

/// Panics with the text of `promise` unless the two contents are equal.
#[track_caller]
pub(crate) fn expect_equal(found: &[u64], expected: &[u64], promise: &str) {
    let wrong: Vec<_> = (0..expected.len())
        .filter(|sector| found[*sector] != expected[*sector])
        .collect();
    assert!(wrong.is_empty(), "{promise}: sectors {wrong:?} differ");
}

/// What a guest that makes one request at a time may expect of its disk.
#[derive(Debug)]
pub(crate) struct Guest {
    /// What a read must return.
    pub current: Stamps,
    /// Every stamp that each sector has held since the last flush. A power cut may leave any of
    /// them.
    unflushed: Vec<Vec<u64>>,
    /// The sectors and stamps of writes that failed or got no reply. They may appear on the disk
    /// until the next restart is over.
    doubtful: Vec<(usize, u64)>,
    /// The disk's content at each position. One position can have several, because writes do not
    /// raise the position while no peer is tracked.
    history: BTreeMap<Position, Vec<Stamps>>,
    /// The disk's content after each write, with that write's batch. It is kept only in histories in
    /// which the standby may be sent early writes.
    pub instants: Option<Vec<(Position, Stamps)>>,
}

impl Guest {
    pub(crate) fn new(sectors: usize) -> Self {
        Self {
            current: vec![0; sectors],
            unflushed: vec![vec![0]; sectors],
            doubtful: Vec::new(),
            history: BTreeMap::new(),
            instants: None,
        }
    }

    /// Adds sectors of zeroes. Earlier contents grow too, because a standby's recovery point has
    /// zeroes beyond the size that the disk had then.
    pub(crate) fn grow(&mut self, sectors: usize) {
        self.unflushed.resize(sectors, vec![0]);
        let disks = self
            .history
            .values_mut()
            .flatten()
            .chain(self.instants.iter_mut().flatten().map(|(_, disk)| disk))
            .chain([&mut self.current]);
        disks.for_each(|stamps| stamps.resize(sectors, 0));
    }

    /// Returns a [`random_write`] to this disk.
    pub(crate) fn random_write(&self) -> WriteOp {
        random_write(self.current.len() as u64)
    }

    /// Returns whether this is a trim, or a write only to sectors that are known to hold data.
    pub(crate) fn needs_no_space(&self, write: &WriteOp) -> bool {
        let may_be_hole =
            |sector| self.current[sector] == 0 || self.doubtful.contains(&(sector, 0));
        write.payload().is_empty() || !changes(write).any(|(sector, _)| may_be_hole(sector))
    }

    /// Records an acknowledged write. `batch` is the position that it led to, if writes are
    /// tracked.
    pub(crate) fn acknowledged(&mut self, write: &WriteOp, batch: Option<Position>) {
        for (sector, stamp) in changes(write) {
            self.current[sector] = stamp;
            self.unflushed[sector].push(stamp);
        }
        if let Some(position) = batch {
            self.history.insert(position, vec![self.current.clone()]);
            if let Some(instants) = &mut self.instants {
                instants.push((position, self.current.clone()));
            }
        }
    }

    /// Records a write that failed or got no reply.
    pub(crate) fn unanswered(&mut self, write: &WriteOp) {
        for (sector, stamp) in changes(write) {
            self.doubtful.push((sector, stamp));
            self.unflushed[sector].push(stamp);
        }
    }

    /// Records an acknowledged flush.
    pub(crate) fn flushed(&mut self) {
        self.unflushed = self.current.iter().map(|stamp| vec![*stamp]).collect();
    }

    /// Records that the disk is now at `position`, although no write has put it there.
    pub(crate) fn reached(&mut self, position: Position) {
        self.history
            .entry(position)
            .or_default()
            .push(self.current.clone());
    }

    /// Checks that `found` holds every acknowledged write. A doubtful write that is found there
    /// counts as acknowledged from now on.
    pub(crate) fn expect_acknowledged(&mut self, found: Stamps, promise: &str) {
        for (sector, stamp) in self
            .doubtful
            .iter()
            .filter(|(sector, stamp)| found[*sector] == *stamp)
        {
            self.current[*sector] = *stamp;
            self.unflushed[*sector].push(*stamp);
        }
        expect_equal(&found, &self.current, promise);
    }

    /// Checks the disk of an owner that has restarted. It may lack acknowledged writes only if it
    /// lost its cache and admits that, and it may never lack flushed ones.
    pub(crate) fn restarted(&mut self, found: Stamps, lost_cache: bool, admits_loss: bool) {
        if !lost_cache {
            self.expect_acknowledged(found, "a kill loses no acknowledged write");
        } else if !admits_loss {
            self.expect_acknowledged(found, "a loss of unflushed writes is reported");
        } else {
            for (sector, stamp) in found.iter().enumerate() {
                let is_doubtful = self.doubtful.contains(&(sector, *stamp));
                let is_allowed = is_doubtful || self.unflushed[sector].contains(stamp);
                assert!(
                    is_allowed,
                    "flushed writes survive: sector {sector} is older"
                );
                self.unflushed[sector].push(*stamp);
            }
            self.current = found;
        }
        self.doubtful.clear();
    }

    /// Checks that a standby's image equals the disk as it was at `position`. With early writes it
    /// may instead equal the disk after a later write of the same epoch.
    pub(crate) fn expect_point(&self, found: &Stamps, position: Position) {
        let promise = format!("a standby equals the disk at its point ({position})");
        let known = self
            .history
            .get(&position)
            .unwrap_or_else(|| panic!("{promise}: the disk was never there"));
        let is_early = self.instants.iter().flatten().any(|(batch, content)| {
            batch.epoch == position.epoch && *batch > position && content == found
        });
        if !known.contains(found) && !is_early {
            expect_equal(found, &known[0], &promise);
        }
    }
}
