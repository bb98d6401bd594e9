//! The owner's end of the guests' requests that other hosts forward.

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;

use tidewater_ownership::{ConnectionId, PlainClient, PlainConnection, PlainNumber, Requester};
use tidewater_transport::{Connection, Identity};

use crate::copy::{LocalCopy, LocalRole};
use crate::export::callers::Caller;
use crate::export::{Connections, OwnCopy};
use crate::peer::forwarding::{PacedReads, Pacer};
use crate::peer::handshake::{PeerResponse, PlainRelay, Session, Standing, send_response};
use crate::peer::socket_route::overhead;
use crate::threads;

/// What the forwarding host says of a guest on a plain export.
#[derive(Clone, Copy, Debug)]
pub(super) struct Relay {
    pub standing: Standing,
    pub connection: Option<PlainRelay>,
    pub number: Option<PlainNumber>,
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
    let number = relay.and_then(|it| it.number);
    let requester = number.map_or(open.session.requester, Requester::Numbered);
    let disk = copy.volume.identity().disk;
    let (context, served) = (Arc::clone(&copy.context), Arc::clone(&copy.volume));
    let pacer = pacer.for_guests_of(disk, &open.disk);
    let socket = Arc::new(connection.as_fd().try_clone_to_owned()?);
    let device = OwnCopy::new(Arc::clone(&copy), requester);
    let size_bytes = copy.volume.size_bytes();
    let mut response = PeerResponse::Forward {
        no_loss_since,
        size_bytes,
    };
    let numbered = device.requester();
    if let Some(relay) = relay.and_then(|it| it.connection) {
        let connection = PlainConnection {
            id: relay.id,
            client: PlainClient {
                address: relay.address,
                through: open.session.through.clone(),
            },
            incarnation: open.session.incarnation,
        };
        let caller = Arc::new(Caller::of_relay(
            &context,
            connection,
            &relay,
            Arc::clone(&socket),
        ));
        let seat = device.take_seat(Arc::clone(&caller), Some(open.stop.clone()));
        if let Requester::Numbered(number) = numbered
            && relay.id != ConnectionId::UNNAMED
        {
            response = PeerResponse::RelayNamed {
                no_loss_since,
                size_bytes,
                number,
                has_rival: seat.tell_of_rival(),
                has_written: caller.has_written(),
            };
        }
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
