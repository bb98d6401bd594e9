//! Where disks go, and when. Pure functions of plain data: no I/O, no clock and no chance, so a
//! simulator can drive the planner that ships in virtual time.

mod admission;
mod estimate;
mod evacuation;
mod grants;
mod model;
mod placement;

pub use estimate::seconds_left;
pub use evacuation::plan;
pub use grants::{Demand, share_uplink};
pub use model::{Decision, Disk, Job, MoveStage, Order, Plan, Site, Sites, Step, Wait};
pub use placement::{NoPlace, Purpose, place};
