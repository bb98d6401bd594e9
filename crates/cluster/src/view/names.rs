//! The names that two disks claim, after a registry that went back has let both be made.
//!
//! Such a name is *disputed*. Each disk is listed under its *spare name*, which is `NAME.ID`, and the name opens neither
//! until an operator has given it to one. Nothing else is stored.

use std::collections::BTreeMap;

use tidewater_ownership::{DiskId, DiskName, DiskRecord};

use super::Cluster;
use super::copies::reported_copies;

/// A spare name has room for this much of the disk's own name.
const PREFIX_CHARACTERS_MAX: usize = 80;

/// Returns the name under which a disk is listed when it cannot have its own.
pub fn spare_name(record: &DiskRecord) -> DiskName {
    spare(&record.name, record.id)
}

fn spare(name: &DiskName, id: DiskId) -> DiskName {
    let prefix = String::from_iter(name.as_str().chars().take(PREFIX_CHARACTERS_MAX));
    let spare = format!("{prefix}.{}", id.simple());
    spare.parse().expect("a name with hex digits added")
}

/// Returns the name that a disk had before it was given its spare name, if it has that.
pub fn own_name(cluster: &Cluster, record: &DiskRecord) -> Option<DiskName> {
    let suffix = format!(".{}", record.id.simple());
    let prefix = record.name.as_str().strip_suffix(&suffix)?;
    // Only the disk's copies know the rest of a name that was cut short.
    let reported = reported_copies(cluster, record.id).map(|(_, copy)| &copy.name);
    let mut whole =
        reported.filter(|name| **name != record.name && spare(name, record.id) == record.name);
    whole.next().cloned().or_else(|| prefix.parse().ok())
}

/// Returns each name that no disk has and several have had, with those disks.
pub fn disputes<'a>(cluster: &Cluster<'a>) -> BTreeMap<DiskName, Vec<&'a DiskRecord>> {
    let catalog = cluster.catalog;
    let mut claims = BTreeMap::<_, Vec<_>>::new();
    for record in catalog.records(&catalog.index.renamed) {
        if let Some(name) = own_name(cluster, record) {
            claims.entry(name).or_default().push(&record.value);
        }
    }
    claims.retain(|name, disks| disks.len() > 1 && !catalog.names.contains_key(name));
    claims
}

/// Returns whether `name` is among the [`disputes`].
pub fn is_disputed(cluster: &Cluster, name: &DiskName) -> bool {
    disputes(cluster).contains_key(name)
}
