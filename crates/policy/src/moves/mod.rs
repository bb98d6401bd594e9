//! Moves: their statistics, the comparison before a promotion, when they are given up, and the racks' uplinks that they share.

pub mod comparison;
mod giving_up;
mod grants;
mod stats;
mod stuck;
mod view;

pub(crate) use self::giving_up::{why_fail, why_promotion_fails};
pub(crate) use self::grants::rack_grant;
pub use self::grants::rack_grants;
pub use self::stats::{LAST_REPORT_TIMEOUT, awaits_last_report, finalize_stats, store_late_stats};
pub(crate) use self::stuck::{STUCK_SECONDS, obstacle, why_stuck};
pub use self::view::show_move;
