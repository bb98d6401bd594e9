//! What is true of one guest, machine, standby or move, as the records and the reports show it. Nothing here makes an update.

pub mod bottleneck;
pub mod guests;
pub mod machines;
pub mod moves;
pub mod proofs;
pub mod snapshots;
pub mod standbys;
pub mod units;
