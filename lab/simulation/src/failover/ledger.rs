//! A record of a guest's writes that allows for several requests in progress at once.

/// Every value that each sector has been given, and how much of that the guest may rely on.
///
/// Two writes to one sector are never in progress together, so a sector's values have an order. A
/// *version* is an index into those values.
#[derive(Clone, Debug)]
pub(super) struct Ledger {
    sectors: Vec<Sector>,
}

#[derive(Clone, Debug)]
struct Sector {
    /// The stamp of each version. It is `None` if the gate refused that write.
    stamps: Vec<Option<u64>>,
    /// The newest version that has been acknowledged.
    acknowledged: usize,
    /// The newest version that an acknowledged flush covers.
    flushed: usize,
}

/// One version of each of some sectors, as pairs of a sector and its version.
pub(super) type Versions = Vec<(usize, usize)>;

impl Ledger {
    /// Makes the ledger of a disk that holds only zeroes.
    pub(super) fn new(sectors: usize) -> Self {
        let zeroes = Sector {
            stamps: vec![Some(0)],
            acknowledged: 0,
            flushed: 0,
        };
        Self {
            sectors: vec![zeroes; sectors],
        }
    }

    /// Records a write that has been submitted, as pairs of a sector and its new stamp.
    pub(super) fn submit(&mut self, changes: impl Iterator<Item = (usize, u64)>) -> Versions {
        changes
            .map(|(sector, stamp)| {
                let stamps = &mut self.sectors[sector].stamps;
                stamps.push(Some(stamp));
                (sector, stamps.len() - 1)
            })
            .collect()
    }

    /// Returns the newest acknowledged version of every sector.
    pub(super) fn acknowledged(&self) -> Versions {
        let versions = self.sectors.iter().map(|sector| sector.acknowledged);
        versions.enumerate().collect()
    }

    /// Records that a write has been acknowledged.
    pub(super) fn acknowledge(&mut self, versions: &Versions) {
        for (sector, version) in versions {
            self.sectors[*sector].acknowledged = *version;
        }
    }

    /// Records that the guest has been told that these versions are durable.
    pub(super) fn flush(&mut self, versions: &Versions) {
        for (sector, version) in versions {
            let flushed = &mut self.sectors[*sector].flushed;
            *flushed = (*flushed).max(*version);
        }
    }

    /// Records that the gate refused a write, which must therefore never be found on the disk.
    pub(super) fn refuse(&mut self, versions: &Versions) {
        for (sector, version) in versions {
            self.sectors[*sector].stamps[*version] = None;
        }
    }

    /// Checks that `found` holds each of `versions` or a later one.
    pub(super) fn expect_at_least(&self, found: &[u64], versions: &Versions, promise: &str) {
        for (sector, version) in versions {
            let allowed = &self.sectors[*sector].stamps[*version..];
            assert!(
                allowed.contains(&Some(found[*sector])),
                "{promise}: sector {sector} differs"
            );
        }
    }

    /// Checks the disk of an owner that has just begun to serve.
    pub(super) fn expect_kept(&self, found: &[u64], admits_loss: bool) {
        let flushed = self.sectors.iter().map(|sector| sector.flushed);
        let promise = "an owner has every flushed write";
        self.expect_at_least(found, &flushed.enumerate().collect(), promise);
        if !admits_loss {
            let promise = "an owner has every acknowledged write, or admits the loss";
            self.expect_at_least(found, &self.acknowledged(), promise);
        }
    }

    /// Makes `found` the content that the guest relies on from now on.
    pub(super) fn continue_from(&mut self, found: &[u64]) {
        let versions = self.submit(found.iter().copied().enumerate());
        self.acknowledge(&versions);
    }
}
