//! What operators want moved: evacuations, their preparations and their returns.

mod claims;
mod ending;
mod figures;
mod forecast;
mod homes;
mod orders;
mod preparation;
mod remaining;
mod returns;
mod view;

pub(crate) use claims::{claim, gives_way, machine_claim, move_in_the_way, stake};
pub(crate) use ending::ended;
pub(crate) use forecast::Forecast;
pub(crate) use homes::{
    destinations, end_time, has_retiring_copies, homes, homes_to_restore, may_be_filled, overtaken,
    start_time, undoes_since,
};
pub(crate) use orders::add_orders;
pub(crate) use preparation::{discard_prepared_copies, order_evacuation, take_over};
pub(crate) use remaining::{bytes_seeded, is_prepared, is_spared, own_move, remaining_work};
pub(crate) use returns::{
    existing_return, order_return, reserve_return, reserved_return, uncordons,
};
pub(crate) use view::{dry_run, evacuation, unplaced};
