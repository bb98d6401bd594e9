//! The receiving end of a stream.
//!
//! A copy with no recovery point to protect (a move's destination, or a standby that is still being
//! seeded) writes straight into its image. From its first recovery point on, a standby stages what
//! it receives. It *seals* a whole recovery point atomically, and only then applies the staged
//! writes to the image.
//!
//! A standby stages its writes in the [`log`], which is sequential, and folds them into the
//! image in the background. A standby that has fallen behind gets a *catch-up*, which is a recovery
//! point of any length. A catch-up that keeps rewriting the same blocks, or that must be read, moves
//! to the [`spill`], which is slower but is indexed by block.
//!
//! The image, with every sealed write applied to it, always equals the newest recovery point.
//!
//! The standbys of a VM that is protected as a unit also keep an older instant that they all have, as
//! [`pins`]. A [`StandbyGroup`] moves that instant on, and opens it for readers.

mod change_log;
pub(crate) mod fill_log;
mod group;
mod log;
mod pins;
mod spill;
mod standby;
mod tail;

pub use change_log::StandbyChanges;
pub use group::{CommonPoint, StandbyGroup};
pub use log::WriteBehind;
pub(crate) use log::blocks_from;
pub use pins::pin_files;
pub(crate) use pins::remove_pins;
pub(crate) use standby::{INHERITED_FILE, Inherited};
pub use standby::{Inspection, Replica, is_unreadable};
pub use tail::Tail;
