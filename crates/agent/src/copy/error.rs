//! The errors of a copy's own work.

use std::io;

use tidewater_api::ClientError;

/// Why a copy could not do what a peer, a stream or the host asked of it.
#[derive(Debug, thiserror::Error)]
pub(crate) enum CopyError {
    #[error("the copy has been closed")]
    Closed,
    #[error("the disk's record is unknown")]
    RecordUnknown,
    #[error("no controller in reach: {0}")]
    NoController(ClientError),
    /// The state machine did not answer a cutover with a request for the next epoch.
    #[error("the copy can't take the disk now")]
    CannotTakeDisk,
    /// An owner that still has the disk must not give it up for this copy.
    #[error("the copy must not take the disk: {0}")]
    Damaged(String),
    /// A replica would fence the running guest if it took the disk. A roll call is about to replace it.
    #[error("the copy has attachments that the registry has forgotten")]
    LostFence,
    /// A standby was asked to rebuild its owner, and may lack some acknowledged writes.
    #[error("the standby cannot prove that its recovery point is current")]
    PointNotCurrent,
    /// A guest's request did not end in time for the copy to be closed cleanly.
    #[error("a guest's request is still under way")]
    RequestUnderWay,
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Streams and connections end with an [`io::Error`], whatever the cause.
impl From<CopyError> for io::Error {
    fn from(error: CopyError) -> Self {
        match error {
            CopyError::Io(cause) => cause,
            other => Self::other(other),
        }
    }
}
