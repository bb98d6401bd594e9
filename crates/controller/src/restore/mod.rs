//! Recovery after the registry has been restored from a backup, rolled back, or lost.
//!
//! # The problem
//!
//! The registry holds one *disk record* for each disk. The record names the *owner*, the one copy
//! that may serve guests, and its *epoch*, a number that rises each time that a copy takes or
//! resumes ownership. A copy gets an epoch only by a compare-and-swap on the record.
//!
//! A restored registry has forgotten every change since its backup, and an empty one has forgotten
//! everything. Its record may therefore name a former owner. If that copy were given a new epoch,
//! the guest would see old data, and the copy with the newest writes would be deleted as a
//! leftover. The hosts have not forgotten, however: each copy stores the epochs that it has won. So
//! the controller stops changing records until it has repaired them from the hosts' reports.
//!
//! # The steps
//!
//! 1. **The restore is detected, and a new generation begins.** A *generation* is a numbered period
//!    in which the registry never went backwards. A controller begins one when the store has a new
//!    identity or is behind the controller's cache (`tasks::registry_watch`), and when an operator
//!    restores a backup or runs `registry new-generation`. It also begins one when a host has seen
//!    a later revision or won a later epoch than the registry has (`fleet::RestoreEvidence`).
//!    Every transaction is conditional on the generation, so nothing that was decided earlier can
//!    commit afterwards.
//! 2. **Disks are frozen.** Every host is now *awaited* (`hosts`). A disk is *frozen* while its
//!    record names an awaited host: no copy wins an epoch, and operators cannot change the disk. An
//!    owner that is already serving goes on serving. If it loses its sync standby, however, it
//!    needs a new epoch to go on alone, and its guest waits until the freeze ends.
//!    `decide::checks::expect_unfrozen` refuses an operator's change to a frozen disk.
//! 3. **The records are repaired, host by host** (`repair`). In each round of planning, the leader
//!    compares the report of every awaited host with the records. A copy that has won a later epoch
//!    than the record becomes the owner. If that copy is stale itself, it cannot serve, and only
//!    holds the place until its successor reports. A disk with no record gets a new one, and any
//!    other unknown copy is listed as retired (`adopt`). A replica that is gone or has since
//!    played another role is replaced (`replicas`).
//!    Statements of the backup that may no longer be true,
//!    such as that a standby is in sync, are withdrawn (`invalidate`).
//! 4. **The disks are unfrozen.** When a round finds nothing to repair for a host, it stores that
//!    fact, and the host is no longer awaited. An operator can also end the wait with `host
//!    remove`.
//!
//! # The hard cases
//!
//! - **The true owner is on a host that the record does not name**, such as a standby that was
//!   added and promoted after the backup. So an owner stores each replica that it streams to, and
//!   reports these as *possible owners*. The disk stays frozen until each has been ruled out, or an
//!   operator runs `disk force-start` (`possible_owners`).
//! - **A replica won the disk and never got the response.** Its source may have learnt of it and
//!   stopped serving for good. The replica becomes the owner only if some host saw a record that
//!   names it (`lost_cas`).
//! - **Two copies have both served**, each with writes that the other lacks, because an operator
//!   forced a start or nobody noticed the restore in time. The record keeps one as the owner. The
//!   other is *kept*: it raises an alert, can be recovered as a new disk, and is deleted only on an
//!   operator's order (`branches`).
//! - **The last owner is gone too.** The record then names an outdated or missing copy, which
//!   cannot serve. A standby with a newer recovery point is kept, and the alert offers it for `disk
//!   recover` (`newer_standbys`).
//! - **A host lies.** It could invent both a restore and a copy, in order to be given any disk.
//!   When only a host reports the restore, the generation is *unconfirmed*, and a report changes
//!   another host's disk only if the record, that disk's owner or an operator confirms it
//!   (`trust`).
//!
//! Nothing in this module does I/O. Its functions take a `Cluster` and return conditional registry
//! updates, which `tasks::planning` commits. An update that conflicts is worked out again in the
//! next round. `journal/restores.md` and `journal/kept-copies.md` record the alternatives.

mod adopt;
mod branches;
mod hosts;
mod invalidate;
mod lost_cas;
mod newer_standbys;
mod possible_owners;
mod repair;
mod replicas;
mod trust;
mod updates;

pub(crate) use hosts::{awaited_hosts, have_hosts_had_time, post_restore_report};
pub(crate) use invalidate::invalidate_restored;
pub(crate) use newer_standbys::{keep_newer_standbys, newer_standbys};
pub(crate) use possible_owners::{overrule_wait, unknown_owners, wait_after_restore};
pub(crate) use repair::repair_records;
pub(crate) use trust::{disputes, later_claim};
