//! One copy of a disk, at work on this host.
//!
//! [`custody`] carries out what the ownership state machine decides. The other modules are what
//! raises its events: [`follower`] for the record, [`handoff`] and [`outgoing`] on an owner,
//! [`intake`] on a replica, and [`standby`] and [`rebuild`] on both ends of a sync standby.
//! [`startup`] checks that an owner was not rolled back, before it may claim an epoch.

mod attachments;
mod custody;
mod follower;
mod growth;
mod handoff;
mod intake;
mod notes;
mod outgoing;
mod rebuild;
mod standby;
mod startup;
mod state;
mod status;
mod waiting;

pub(crate) use follower::{start, stop};
pub(crate) use intake::take_stream;
pub(crate) use rebuild::lend_point;
pub(crate) use state::{Copy, Tenure};
pub(crate) use status::{Meters, verify};
