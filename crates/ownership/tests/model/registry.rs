//! The real record, and every version that it has had.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use tidewater_ownership::{Change, Epoch, Record};

/// News may be any age, so any copy may act on any version at any time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Registry {
    versions: Vec<Arc<Record>>,
    /// Of all versions, which would be slow to hash for every state.
    digest: u64,
}

impl Hash for Registry {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.digest.hash(hasher);
    }
}

impl Registry {
    pub(crate) fn new(record: Record) -> Self {
        Self { versions: vec![Arc::new(record)], digest: 0 }
    }

    pub(crate) fn versions(&self) -> impl Iterator<Item = &Record> {
        self.versions.iter().map(Arc::as_ref)
    }

    pub(crate) fn version(&self, version: usize) -> &Record {
        &self.versions[version]
    }

    pub(crate) fn newest(&self) -> usize {
        self.versions.len() - 1
    }

    pub(crate) fn record(&self) -> &Record {
        self.version(self.newest())
    }

    /// Whether the change was accepted. One that alters nothing makes no new version.
    pub(crate) fn swap(&mut self, change: &Change) -> bool {
        let Ok(applied) = self.record().apply(change, 0) else { return false };
        let record = Record { version: 0, ..applied.record };
        if record != *self.record() {
            let mut hasher = DefaultHasher::new();
            (self.digest, &record).hash(&mut hasher);
            self.digest = hasher.finish();
            self.versions.push(Arc::new(record));
        }
        true
    }
}

/// The epoch that a copy's swap expects to find.
pub(crate) fn expected_epoch(change: &Change) -> Epoch {
    match change {
        Change::Enrol { from, .. } => from.epoch,
        _ => Epoch(change.prize().expect("custody asks only to enrol, or for an epoch").0 - 1),
    }
}
