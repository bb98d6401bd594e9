//! Rollouts, which empty, patch and refill a fleet's hosts, a few at a time. Their entries are in
//! [`tidewater_cluster::store::rollouts`].
//!
//! - `machine` is the pure state machine of a rollout and its hosts' *turns*.
//! - `facts` reads from the reports what that machine needs to know of a host, and `update` makes a transaction of
//!   its result.
//! - `input` is what the scheduler is told, and its choices of destinations are stored as `puts`.
//! - `migrations` finds the VMs that the operator's own command is to migrate.
//! - `standbys` excuses the standbys that stay on a host through its reboot, and `audits` has the next ones checked ahead.
//! - `stops` keeps a rollout that has stopped from running again because the registry has gone back.
//! - `strays` returns the disks that the scheduler has no home for.
//! - `view` and `alerts` show a rollout, with its `outlook`.
//!
//! No controller runs a patch, or knows what it is. A host is only *handed out*, to whoever asks for it.

mod alerts;
pub mod audits;
mod facts;
pub mod input;
mod machine;
mod migrations;
mod outlook;
pub mod puts;
mod standbys;
mod start;
mod stops;
pub mod strays;
pub mod update;
mod view;

pub(crate) use self::alerts::{announce, check_rollouts, is_hindered};
pub use self::facts::{are_witnesses_heard, draft, facts, owners_of_standbys};
pub use self::machine::{Draft, TURNS_PER_STEP_MAX};
pub use self::migrations::due_migrations;
pub use self::outlook::outlook;
pub use self::standbys::{excuses, expect_sound_owners};
pub use self::start::{ROSTER_BYTES_MAX, propose, set_limits, store};
pub use self::stops::{ended_by_restore, has_taken_effect};
pub(crate) use self::stops::{last_stop, recall_stop};
pub use self::view::{show, summary, whole};
