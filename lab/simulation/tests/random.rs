//! Random histories. `TIDEWATER_SEEDS=0..1000000` runs more of them.

use tidewater_simulation::{explore, seeds};

#[test]
fn every_promise_holds_through_random_faults() {
    seeds(0..3000, explore);
}
