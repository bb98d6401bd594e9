//! Remembers the NBD connections from other machines, so that the next agent can reset them.
//!
//! A client that waits for a reply sends nothing. If this host loses power then, or its reset is lost, that client waits
//! for ever, unless it has been set up for TCP keepalive.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::Arc;

use socket2::SockRef;

use crate::host::Host;

/// The address of a client, and the one at which it has reached the agent.
pub(crate) type Ends = (SocketAddr, SocketAddr);

/// Keeps a connection in the host's list until it is dropped.
#[derive(Debug)]
pub(super) struct Listed(Arc<Host>, Ends);

impl Listed {
    /// Lists `socket`, if its client is on another machine.
    pub(super) fn new(host: &Arc<Host>, socket: BorrowedFd<'_>) -> Option<Self> {
        let socket = SockRef::from(&socket);
        let client = socket.peer_addr().ok()?.as_socket()?;
        let server = socket.local_addr().ok()?.as_socket()?;
        (client.ip() != server.ip() && !client.ip().to_canonical().is_loopback()).then(|| {
            host.remote_clients
                .change(|list| list.push((client, server)));
            Self(Arc::clone(host), (client, server))
        })
    }
}

impl Drop for Listed {
    fn drop(&mut self) {
        self.0.remote_clients.change(|list| {
            if let Some(place) = list.iter().position(|it| *it == self.1) {
                list.remove(place);
            }
        });
    }
}

/// Makes the NBD clients dial again that still wait for the last agent. Call this before `listener` is served.
pub(crate) fn free_stranded_clients(
    host: &Arc<Host>,
    listener: io::Result<OwnedFd>,
) -> impl Future<Output = ()> + use<> {
    let (earlier, host) = (host.remote_clients.borrow().clone(), Arc::clone(host));
    async move {
        if let Err(error) =
            async { tidewater_transport::reset_half_open(listener?, &earlier).await }.await
        {
            tracing::warn!(%error, "cannot look for NBD clients that still wait for the last agent");
        }
        for ends in earlier {
            drop(Listed(Arc::clone(&host), ends));
        }
    }
}
