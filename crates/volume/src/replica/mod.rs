//! The receiving end of a stream.
//!
//! A copy with no point to keep (a move's destination, or a standby that is seeding) writes
//! straight into its image. From its first point on, a standby stages what it receives, commits a
//! whole point atomically, and only then folds that into the image. Small points are staged in the
//! [`journal`], which is sequential. A catch-up of any length is staged in the [`spill`], which is
//! indexed by block.
//!
//! Invariant: the image, with all that is committed folded into it, equals the newest point.

mod journal;
mod snapshot;
mod spill;
mod standby;

pub use snapshot::SnapshotReader;
pub use standby::Replica;
