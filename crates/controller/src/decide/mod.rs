//! Decisions: whether a change is allowed, and which registry update carries it out.
//!
//! Each function takes a [`Cluster`](crate::cluster::Cluster) and does no I/O. The HTTP handlers
//! and the background tasks commit the updates that these functions return. An update is
//! conditional on the entries that it was decided from, so a decision that has become outdated
//! fails with a conflict.

pub(crate) mod attachments;
mod checks;
pub(crate) mod comparison;
mod cordons;
mod ending;
pub(crate) mod failover;
mod forecast;
mod grants;
mod kept;
pub(crate) mod machines;
pub(crate) mod mending;
mod move_stats;
mod new_disks;
mod orders;
mod planner_input;
mod preparation;
mod promotion;
mod protection;
mod removal;
mod returns;
mod revise;
pub(crate) mod scrubbing;
mod upgrades;

pub(crate) use checks::{
    check_disk_filter, check_move_filter, expect_host, expect_rack, expect_responsive,
    expect_settled, expect_up, expect_usable, expect_vm,
};
pub(crate) use cordons::{cordoned, note_guests};
pub(crate) use ending::ended;
pub(crate) use forecast::Forecast;
pub(crate) use grants::{rack_grant, rack_grants};
pub(crate) use kept::{
    deletion, forgotten_standby, has_kept_copy, is_superseded, is_unfinished, keep_unreached_copy,
    kept_copies, kept_copy, kept_name, save_seed,
};
pub(crate) use move_stats::{
    LAST_REPORT_TIMEOUT, awaits_last_report, finalize_stats, store_late_stats,
};
pub(crate) use new_disks::{NewDisk, new_disk, new_record};
pub(crate) use planner_input::{
    PlannerInput, bare_sites, placements, planner_disk, planner_input, sites,
};
pub(crate) use preparation::{order_evacuation, take_over};
pub(crate) use promotion::{
    OWNER_TIMEOUT, PROMOTED_INSTEAD, PromotionObstacle, check_failover, check_promotion,
    start_promotion, withdraw_for_failover,
};
pub(crate) use protection::{
    await_removed_standby, dismiss_standby, follow_unit, lone_standby_advice, protect, prune_unit,
    replace_standbys, replacement_obstacle, reseed_differing_replacement, standby_changes,
};
pub(crate) use removal::{removal_steps, removed_hosts};
pub(crate) use returns::{
    existing_return, order_return, reserve_return, reserved_return, uncordons,
};
pub(crate) use revise::{revise, revise_within};
pub(crate) use upgrades::{admit_agent, expect_version, finish_upgrade};
