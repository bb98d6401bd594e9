//! The messages to a copy's task.

use tidewater_ownership::{Epoch, Event};
use tidewater_transport::Connection;
use tokio::sync::oneshot;

use crate::peer::handshake::{OwnerHistory, PeerResponse};

/// What other tasks and threads may ask of a copy's task.
#[derive(Debug)]
pub(super) enum Command {
    /// Pass the event to the state machine, and reply once its actions have been carried out.
    /// The event is dropped if its sender has ended meanwhile, so that none outlives its stream.
    Raise(Box<Event>, oneshot::Sender<()>),
    /// Take a stream from an owner, in place of any other.
    TakeStream {
        /// The newest epoch that the registry is known to have given out.
        registry_epoch: Epoch,
        /// The epoch that the owner says it has.
        epoch: Epoch,
        history: OwnerHistory,
        connection: Box<Connection>,
        reply: oneshot::Sender<Result<(), Refused>>,
    },
    /// Fence `epoch`, and serve this standby's recovery point to a copy that is being rebuilt.
    LendPoint {
        epoch: Epoch,
        connection: Box<Connection>,
        reply: oneshot::Sender<Result<(), Refused>>,
    },
}

/// A connection that the copy's task has not taken, and what to tell the peer.
#[derive(Debug)]
pub(super) struct Refused {
    pub connection: Box<Connection>,
    pub response: Box<PeerResponse>,
}
