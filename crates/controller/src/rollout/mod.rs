//! Rollouts, which empty, patch and refill a fleet's hosts, a few at a time.
//!
//! - `entries` is what the registry holds, and `stored` is the catalog's copy of that.
//! - `machine` is the pure state machine of a rollout and its hosts' *turns*.
//! - `facts` reads from the reports what that machine needs to know of a host, and `update` makes a transaction of
//!   its result.
//! - `baseline` is what a host must have again after its patch, and `inspection` gathers new evidence of that.
//! - `steering` gives the scheduler its `input`, and stores its choices of destinations as `puts`.
//! - `standbys` excuses the standbys that stay on a host through its reboot.
//! - `stops` ends the rollouts of a registry that has gone back.
//! - `strays` returns the disks that the scheduler has no home for.
//! - `task` runs all of that on the leader. `view` and `alerts` show it, with its `outlook`.
//!
//! No controller runs a patch, or knows what it is. A host is only *handed out*, to whoever asks for it.

mod alerts;
mod baseline;
mod entries;
mod facts;
mod input;
mod inspection;
mod machine;
mod outlook;
mod puts;
mod standbys;
mod start;
mod steering;
mod stops;
mod stored;
mod strays;
mod task;
mod update;
mod view;

pub(crate) use alerts::{announce, check_rollouts, is_hindered};
pub(crate) use baseline::Baseline;
pub(crate) use entries::{JourneyEntry, RolloutEntry, Roster, Sequence, Stage, Turn};
pub(crate) use facts::{draft, facts};
pub(crate) use inspection::{Inspection, inspect_if_failed};
pub(crate) use outlook::Outlook;
pub(crate) use start::{propose, store};
pub(crate) use steering::dry_run;
pub(crate) use stops::{ended_by_restore, has_taken_effect, last_stop, recall_stop};
pub(crate) use stored::{RolloutChange, Rollouts, Stored};
pub(crate) use task::{Signals, change, run};
pub(crate) use view::{show, summary};
