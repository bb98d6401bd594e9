//! Decides where disks go, and when their moves start.
//!
//! [`plan`] runs one round for all evacuations, and [`place`] chooses a host for a single move or
//! standby. [`plan_migrations`] then says which machines of VMs go where. Everything here is a pure function of plain data, with no I/O and no clock. Ties are
//! broken by random numbers that are seeded from disk ids. A simulator can therefore drive this
//! same planner in virtual time. journal/admission.md gives the reasoning and the figures.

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
mod standbys;
mod transfers;

pub(crate) use admission::ASSUMED_UPLINK;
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
pub use transfers::bytes_left;
