//! Decides which disks are due to be scrubbed, and stores what a scrub has found.
//!
//! A scrub compares a disk with its standby. If it has none, its blocks are only read against their checksums.
//!
//! A *pass* over a disk of 2 TB takes more than a day at the default rate. So it is made of *slices* of a few
//! minutes, and the registry stores where the last one ended. A new leader, a restarted agent or a move
//! costs one slice at most.

use jiff::{SignedDuration, Timestamp};
use tidewater_api::agent::Verified;
use tidewater_cluster::store::{RegistryUpdate, ScrubEntry};
use tidewater_cluster::{Cluster, clock};
use tidewater_ownership::{Change, CopyLocation, Difference, DiskId, DiskRecord, HostName};

use crate::disks::revise;
use crate::facts::standbys;

/// A disk whose next slice could start now. Of two, the one that compares as less goes first.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Candidate {
    /// A pass that is under way goes before those that have yet to begin.
    is_new_pass: bool,
    /// When the last pass ended, or else when the disk was made.
    last_good: Timestamp,
    pub disk: DiskId,
    pub owner: HostName,
    pub standby: Option<HostName>,
    pub from_block: u64,
}

/// Returns the disk as a candidate, if its next pass is due after `interval` and nothing is in the way.
pub fn candidate(
    cluster: &Cluster,
    record: &DiskRecord,
    interval: SignedDuration,
) -> Option<Candidate> {
    let entry = cluster.catalog.scrubs.get(&record.id);
    let ScrubEntry {
        resume_at,
        finished_at,
    } = entry.map(|it| it.value).unwrap_or_default();
    // The first 48 bits of an id are its time in milliseconds.
    let created_at = (record.id.as_u64_pair().0 >> 16) / 1000;
    let last_good = finished_at.unwrap_or(clock::from_unix_seconds(created_at));
    let standby = record.standby.as_ref().map(|it| &it.location);
    // A time that lies far ahead came from a wrong clock, and must not put the scrub off for good.
    let is_due =
        resume_at.is_some() || Timestamp::now().duration_since(last_good).abs() >= interval;
    let can_start = is_due
        && cluster.catalog.is_settled(record)
        && cluster.is_serving(record)
        && record.foreground_move().is_none()
        && standby.is_none_or(|it| {
            !record.differs(it.copy) && standbys::is_caught_up(cluster, record, it)
        });
    can_start.then(|| Candidate {
        is_new_pass: resume_at.is_none(),
        last_good,
        disk: record.id,
        owner: record.owner.host.clone(),
        standby: standby.map(|it| it.host.clone()),
        from_block: resume_at.unwrap_or(0),
    })
}

/// The update that stores the result of a slice. A slice that has found a difference does not advance the
/// pass, so that the difference is found again if this update is lost.
///
/// A scrub never clears a difference, because each slice sees only a part of the disk.
pub fn conclude(cluster: &Cluster, slice: &Candidate, result: &Verified) -> Option<RegistryUpdate> {
    let record = cluster.catalog.disks.get(&slice.disk)?;
    if let Some(compared) = result.compared.iter().find(|it| it.bytes_different > 0) {
        let difference = Difference {
            replica: CopyLocation {
                host: compared.host.clone(),
                copy: compared.copy,
            },
            owner: slice.owner.clone(),
            repaired_in: None,
        };
        let found = Change::Verified {
            equal: Vec::new(),
            found: vec![difference],
        };
        // An operator's verification may have found it meanwhile, and begun a repair.
        return (!record.differs(compared.copy)).then(|| revise(cluster, record, &[found]).ok())?;
    }
    let read = cluster.catalog.scrubs.get(&slice.disk);
    let entry = ScrubEntry {
        resume_at: result.resume_at,
        finished_at: match result.resume_at {
            Some(_) => read.and_then(|entry| entry.finished_at),
            None => Some(Timestamp::now()),
        },
    };
    let update = cluster.new_update().replace(&slice.disk, read, &entry);
    Some(match result.resume_at {
        Some(_) => update,
        None if result.compared.is_empty() => {
            update.note(format!("a scrub has read all of {}", record.name))
        }
        None => update.note(format!(
            "a scrub of {} has found no difference",
            record.name
        )),
    })
}
