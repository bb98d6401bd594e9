//! Moves: their state and statistics, the comparison before a promotion, and the racks' uplinks that they share.

pub(crate) mod bottleneck;
pub(crate) mod comparing;
pub(crate) mod comparison;
mod elsewhere;
mod giving_up;
pub(crate) mod granting;
mod grants;
mod state;
mod stats;
mod stuck;
mod view;

pub(crate) use bottleneck::bottleneck;
pub(crate) use elsewhere::{redirect_move, redirect_vm};
pub(crate) use giving_up::{why_fail, why_promotion_fails};
pub(crate) use grants::rack_grant;
pub(crate) use state::{
    awaits_source, bytes_remaining, have_sources_reported, is_copied, is_move_reported, is_unheard,
    is_waiting_for_room, measured_bytes_per_second, move_state, move_stats, pace, silent_seconds,
    source_problem,
};
pub(crate) use stats::{LAST_REPORT_TIMEOUT, awaits_last_report, finalize_stats, store_late_stats};
pub(crate) use stuck::{STUCK_SECONDS, obstacle, why_stuck};
pub(crate) use view::show_move;
