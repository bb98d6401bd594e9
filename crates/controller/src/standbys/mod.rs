//! Standbys: their state, the units of protected VMs, promotion, mending and scrubbing.

pub(crate) mod mending;
mod promotion;
mod protection;
pub(crate) mod scrubbing;
pub(crate) mod scrubbing_task;
mod state;
mod units;
mod view;

pub(crate) use promotion::{
    OWNER_TIMEOUT, PROMOTED_INSTEAD, PromotionObstacle, check_failover, check_promotion,
    start_promotion, withdraw_for_failover,
};
pub(crate) use protection::{
    active_replacement, await_removed_standby, dismiss_standby, follow_unit, lone_standby_advice,
    protect, prune_unit, replace_standbys, replacement_obstacle, reseed_damaged_replacement,
    standby_changes,
};
pub(crate) use state::{
    awaits_confirmation, awaits_first_point, awaits_successor, bytes_lacking, has_lost_point,
    has_unrecorded_point, is_caught_up, is_lag_reported, is_limping, is_out_of_service, is_seeded,
    is_seeding, measured_lag, point_taken_at, promotable_standby_lacks, standby_error,
    standby_report, why_unreadable,
};
pub(crate) use units::{
    forgotten_holders, has_no_point_to_lose, is_unit_apart, is_unit_seeding, lacks_common_point,
    may_hold_last_common_point, may_replace_standby, standbys_host, standbys_on, unit,
    vm_recovery_command,
};
pub(crate) use view::{lag_seconds, protection, standby, standbys};
