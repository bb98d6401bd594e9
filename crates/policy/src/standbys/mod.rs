//! Standbys: the protection of disks and VMs, promotion, mending and scrubbing.

pub mod mending;
mod promotion;
mod protection;
pub mod scrubbing;

pub use self::promotion::{
    OWNER_TIMEOUT, PROMOTED_INSTEAD, PromotionObstacle, check_promotion, start_promotion,
    unsent_snapshot,
};
pub(crate) use self::promotion::{check_failover, withdraw_for_failover};
pub use self::protection::{await_removed_standby, protect, replacement_obstacle, standby_changes};
pub(crate) use self::protection::{
    dismiss_standby, follow_unit, lone_standby_advice, prune_unit, replace_standbys,
    reseed_damaged_replacement,
};
