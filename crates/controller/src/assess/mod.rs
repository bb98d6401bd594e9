//! Facts that follow from the catalog and the hosts' reports together, such as the state of a move
//! or the lag of a standby.
//!
//! Both `decide` and `render` build on these functions, so an operator is shown the same facts that
//! the controller acts on. Nothing here does I/O or changes anything.

mod evacuations;
mod moves;
mod space;
mod standbys;

pub(crate) use evacuations::{RemainingWork, is_spared, remains};
pub(crate) use moves::{
    bytes_remaining, has_heard_of_move, has_heard_sources, is_unheard, move_state, move_stats,
    silent_seconds,
};
pub(crate) use space::{is_short_of_space, shortage};
pub(crate) use standbys::{
    awaits_successor, has_heard_of_lag, has_lost_point, has_unrecorded_point, is_caught_up,
    is_seeded, is_seeding, measured_lag, point_taken_at, standby_error, standby_report,
};
