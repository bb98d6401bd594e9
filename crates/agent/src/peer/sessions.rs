//! The owner's end of the guests' requests that other hosts forward.

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;

use tidewater_ownership::{ClientAddress, PlainClient, Ticket};
use tidewater_transport::{Connection, Identity};
use tidewater_version::Version;

use crate::copy::{LocalCopy, LocalRole};
use crate::export::second_writers::Seat;
use crate::export::{Connections, OwnCopy};
use crate::peer::forwarding::{PacedReads, Pacer};
use crate::peer::handshake::{PeerResponse, Session, Standing, send_response};
use crate::peer::socket_route::overhead;
use crate::threads;

/// What the forwarding host says of a guest on a plain export.
#[derive(Clone, Copy, Debug)]
pub(super) struct Relay {
    pub standing: Standing,
    /// An agent of version 12 does not send it until a controller has told it the cluster's version.
    pub address: Option<ClientAddress>,
    pub has_written: bool,
    pub ticket: Option<Ticket>,
}

/// Serves `session` until its connection ends, a later session revokes it, the copy serves no more,
/// or the disk's write session ends. The forwarding agent learns of the last two when it dials again.
pub(super) async fn forward(
    connections: &Connections,
    mut connection: Connection,
    copy: Arc<LocalCopy>,
    session: Session,
    guest: Option<Identity>,
    relay: Option<Relay>,
) -> io::Result<()> {
    let sessions = &copy.context.sessions;
    let Some(open) = sessions.open(copy.disk_name(), copy.id(), session).await else {
        let refusal = PeerResponse::Refused("too late, or too many sessions".into());
        return send_response(&mut connection, &refusal).await;
    };
    let no_loss_since = match copy.local_role() {
        LocalRole::Owner { no_loss_since } if !copy.volume.gate().is_refusing() => no_loss_since,
        _ => {
            let refusal = PeerResponse::Refused("the copy does not own the disk".into());
            return send_response(&mut connection, &refusal).await;
        }
    };
    // The former owner's host must stay on until the leader knows that this guest has found the new one.
    sessions.note_unreported(&open);
    copy.context.report_due.notify_one();
    let pacer = Pacer::new(&copy.context, &open.session.through, overhead(&connection));
    let host_revoked = copy.context.security.revoked(connection.peer());
    let guest_revoked = copy.context.security.revoked(guest.as_ref());
    let stopped = open.stop.clone().cancelled_owned();
    let owner = Arc::clone(&copy);
    let stop = async move {
        tokio::select! {
            () = stopped => {}
            () = host_revoked => {}
            () = guest_revoked => {}
            () = owner.await_replaced() => {}
            () = owner.await_closed() => {}
            () = owner.await_local_role(|role| role.has_session_after(no_loss_since)) => {}
        }
    };
    let drive = copy.thread_group;
    let requester = open.session.requester;
    let disk = copy.volume.identity().disk;
    let (context, served) = (Arc::clone(&copy.context), Arc::clone(&copy.volume));
    let pacer = pacer.for_guests_of(disk, &open.disk);
    let socket = Arc::new(connection.as_fd().try_clone_to_owned()?);
    let device = OwnCopy::new(Arc::clone(&copy), requester);
    let size_bytes = copy.volume.size_bytes();
    let response = match device.note_reverts() {
        reverts @ 1.. if Version(connection.agreed_version) >= Version::ADDITIONS => {
            PeerResponse::ForwardReverted {
                no_loss_since,
                size_bytes,
                reverts,
            }
        }
        _ => PeerResponse::Forward {
            no_loss_since,
            size_bytes,
        },
    };
    if let Some(Relay {
        address: Some(address),
        has_written,
        ticket,
        ..
    }) = relay
    {
        let group = (copy.plain_group).get_or_init(|| connections.group(disk, requester));
        let through = open.session.through.clone();
        let seat = Seat::of_relay(
            Arc::clone(group),
            PlainClient { address, through },
            ticket,
            Arc::clone(&socket),
        );
        if has_written {
            seat.join();
        }
        device.set_seat(seat.into());
    }
    drop(copy);
    let device = PacedReads::new(device, pacer);
    let device = connections.add(disk, requester, device);
    let device = match relay {
        Some(relay) => device.relayed(open.session.through.clone(), relay.standing),
        None => device,
    };
    let ended = threads::FORWARDED
        .serve(drive, connection, async move |mut connection| {
            device.set_socket(socket);
            send_response(&mut connection, &response).await?;
            tidewater_nbd::transmit(connection, &device, stop).await
        })
        .await;
    drop(open);
    // An operator may be waiting to power this host off.
    if served.gate().is_refusing() {
        context.report_due.notify_one();
    }
    ended?
}
