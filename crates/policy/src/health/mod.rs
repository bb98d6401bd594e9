//! What follows when a drive or a path is found to be far slower than its peers.
//!
//! `effects` says what that means for a host or a disk, and `alerts` tells the operator. The verdicts themselves are made
//! as the reports arrive, in [`tidewater_cluster::fleet`].

mod alerts;
mod effects;

pub(crate) use self::alerts::{check, describe_host, describe_outage};
pub(crate) use self::effects::{
    ailment, avoided_hosts, is_drive_avoided, is_suspect, limps, outages, unreached_hosts,
    why_leave,
};
