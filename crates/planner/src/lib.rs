//! Decides where disks go, and when their moves start.
//!
//! Invariant: the same input always gives the same plan. Everything here is a function of plain data, with no I/O
//! and no clock, and ties are broken by random numbers that are seeded from disk ids. A simulator can therefore drive
//! this same planner in virtual time.
//!
//! Suppose that a host with ten disks is evacuated. The controller describes the hosts as [`Sites`] and the disks as
//! [`Disk`]s, and calls [`plan`]. That asks [`may_take`] which hosts could take each disk, chooses among them, and admits
//! only as many moves as fill the host's link. The other disks [`Wait`], and the next round admits them as moves end.
//!
//! [`place`] chooses a host for a single move or standby, and [`plan_migrations`] says which machines of VMs go where.
//! `journal/admission.md` gives the reasoning and the figures.

mod admission;
mod estimate;
mod evacuation;
mod fitness;
mod grants;
mod ledger;
mod machines;
mod mending;
mod model;
mod packing;
mod placement;
mod precedence;
mod preparation;
mod rule;
mod standbys;
mod transfers;

pub use admission::ASSUMED_UPLINK;
pub use estimate::seconds_left;
pub use evacuation::plan;
pub use fitness::{NoPlace, Wants};
pub use grants::{Demand, IDLE_GRANT_DIVISOR, share_uplink};
pub use ledger::{DriveKey, Holding, Ledger, Need};
pub use machines::{Departure, Machine, MachineWait, Transit, plan_migrations};
pub use mending::StandbyPlacer;
pub use model::{Decision, Disk, Job, MoveStage, Order, Plan, Site, Sites, Step, Wait};
pub use placement::{Purpose, place, place_new, place_standbys, place_vm};
pub use precedence::{Claim, OrderKind, Stake, steering};
pub use rule::{
    Ailment, Candidate, Compute, MachineNeeds, Member, Needs, Presence, Seat, Share, Traits, Unfit,
    keeps_rules, may_take,
};
pub use transfers::bytes_left;
