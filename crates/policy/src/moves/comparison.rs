//! Admits a promotion once its standby has proved itself.
//!
//! A standby's blocks may have lain on its drive for months. So a move to the standby stays queued until the owner has
//! audited it, or else has compared the two in full. Its admission is all that is stored, and a
//! new leader has the comparison of a queued promotion made again. If the two differ, the record fails the
//! move and keeps both. A promotion that may fail over cannot wait, and is never queued.
//! `journal/bugs/finding-23-promotion-of-a-damaged-standby.md` has the reasons and the cost.

use tidewater_api::EvacuationState;
use tidewater_api::agent::Verified;
use tidewater_cluster::Cluster;
use tidewater_cluster::store::{Intent, RegistryUpdate, Versioned};
use tidewater_ownership::{Change, CopyLocation, Difference, DiskRecord, HostName, Move};

use crate::disks::revise_within;
use crate::intents;

/// What a comparison has shown about the standby.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    /// It equals every block that the owner can read.
    Sound,
    Different,
}

/// Whether a move of `order` to `to` must wait for a comparison. One to the standby must, unless that order has had
/// the standby seeded. Every block was then copied or compared by hash, as for any other destination.
pub(crate) fn is_needed(
    cluster: &Cluster,
    record: &DiskRecord,
    to: &HostName,
    order: Option<&Intent>,
) -> bool {
    let standby = record
        .standby_locations()
        .next()
        .filter(|at| at.host == *to);
    standby.is_some_and(|at| {
        let seeded_for = cluster.fleet.seeded_for.get(&at.copy);
        order.is_none_or(|order| seeded_for != Some(&order.id))
    })
}

/// The disk's queued promotion, unless its order is paused or its standby is known to differ.
pub fn awaiting<'a>(cluster: &Cluster, record: &'a DiskRecord) -> Option<&'a Move> {
    let job = record.queued_promotion()?;
    let is_running = |id: &String| {
        (cluster.catalog.intents.get(id)).is_some_and(|it| it.state == EvacuationState::Running)
    };
    let is_wanted = job.evacuation.as_ref().is_none_or(is_running)
        && record.expect_equal_after_handoff(&job.to).is_ok()
        && cluster.waiting(record).is_none();
    is_wanted.then_some(job)
}

/// What the owner's `result` shows about `standby`, or else why it shows nothing.
pub fn finding(
    standby: &CopyLocation,
    result: Result<Verified, String>,
) -> Result<Finding, String> {
    let compared = match result {
        // The standby then has the only copy of those blocks, and is the better owner.
        Err(why) if why.contains(Verified::ONLY_UNREADABLE) => return Ok(Finding::Sound),
        result => result?.compared,
    };
    match compared.iter().find(|it| it.copy == standby.copy) {
        Some(standby) if standby.bytes_different == 0 => Ok(Finding::Sound),
        Some(_) => Ok(Finding::Different),
        None => Err("the owner has left it out".to_owned()),
    }
}

/// The update that admits `job`, or stores that its destination differs.
pub fn conclude(
    cluster: &Cluster,
    record: &Versioned<DiskRecord>,
    job: &Move,
    finding: Finding,
) -> Option<RegistryUpdate> {
    let change = match finding {
        Finding::Sound => Change::Admit(job.id),
        Finding::Different => Change::Verified {
            equal: Vec::new(),
            found: vec![Difference {
                replica: job.to.clone(),
                owner: record.owner.host.clone(),
                repaired_in: None,
            }],
        },
    };
    // Nothing is admitted after an operator has been told that the order is paused or cancelled.
    let update = (job.evacuation.iter()).fold(cluster.new_update(), |update, id| {
        intents::expect(cluster, update, id)
    });
    revise_within(cluster, update, record, &[change], None).ok()
}
