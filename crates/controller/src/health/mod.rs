//! Drives and paths that work, but far more slowly than their peers.
//!
//! `rule` says what counts as slow, and when a verdict begins and ends. `judge` applies that to each report, and keeps
//! the sums over the fleet that it needs. `effects` says what follows for a host or a disk, and `alerts` tells the
//! operator. A verdict only ever steers where copies go. No right answer depends on one.
//! `journal/slow-machines.md` has the reasons.

mod alerts;
mod effects;
mod judge;
mod peers;
mod rule;
mod streams;

pub(crate) use alerts::{check, describe_host, describe_outage};
pub(crate) use effects::{
    ailment, avoided_hosts, is_drive_avoided, is_suspect, limps, outages, unreached_hosts,
    why_leave,
};
pub(crate) use judge::Judge;

#[cfg(test)]
mod tests;
