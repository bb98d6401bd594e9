//! What the copies to and from one drive share.

use std::sync::Arc;

use tidewater_volume::DriveQueue;

use crate::pacing::precedence::Precedence;

/// Shares one drive among copies, and between them and guests.
#[derive(Debug, Default)]
pub struct DriveShare {
    /// Which of the copies that leave the drive may plan more reads.
    pub(crate) precedence: Precedence,
    /// How much the copies may have on the drive at once.
    pub queue: Arc<DriveQueue>,
}
