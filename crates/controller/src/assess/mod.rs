//! Facts that follow from the catalog and the hosts' reports together, such as the state of a move
//! or the lag of a standby.
//!
//! Both `decide` and `render` build on these functions, so an operator is shown the same facts that
//! the controller acts on. Nothing here does I/O or changes anything.

mod drives;
mod evacuations;
mod moves;
mod orders;
mod power_off;
mod protection;
mod returns;
mod space;
mod standbys;
mod vms;

pub(crate) use drives::{
    has_drives, hung_drive, hung_drive_of_fill, hung_drive_of_unmade, lacks_index,
    may_be_on_missing_drive, missing_drives, reported_drives,
};
pub(crate) use evacuations::{
    RemainingWork, bytes_seeded, is_prepared, is_spared, own_move, remaining_work,
};
pub(crate) use moves::{
    bytes_remaining, have_sources_reported, is_copied, is_move_reported, is_unheard,
    is_waiting_for_room, measured_bytes_per_second, move_state, move_stats, out_of_touch_seconds,
    pace, silent_seconds, source_problem,
};
pub(crate) use orders::{claim, gives_way, machine_claim, move_in_the_way, stake};
pub(crate) use power_off::{
    Obstacle, has_awaited_retired_standby, has_libvirt, power_off_obstacles,
};
pub(crate) use protection::{
    has_no_point_to_lose, is_unit_apart, is_unit_seeding, lacks_common_point,
    may_hold_last_common_point, may_replace_standby, standbys_host, standbys_on, unit,
};
pub(crate) use returns::{
    destinations, end_time, has_retiring_copies, homes, homes_to_restore, may_be_filled,
    start_time, undoes_since,
};
pub(crate) use space::{is_short_of_space, shortage};
pub(crate) use standbys::{
    awaits_first_point, awaits_successor, bytes_lacking, has_lost_point, has_unrecorded_point,
    is_caught_up, is_lag_reported, is_out_of_service, is_seeded, is_seeding, measured_lag,
    point_taken_at, promotable_standby_lacks, standby_error, standby_report,
};
pub(crate) use vms::{
    are_disks_settled, has_all_disks, is_lent, libvirt_problem, machine_homes, machines_left,
    on_vhost_user, vm_host, vms_on,
};
