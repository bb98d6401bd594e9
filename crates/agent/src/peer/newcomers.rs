//! Passes the stamps of [`tidewater_ownership::Newcomers`] between hosts. A request that fails costs a guest one probe.

use std::sync::Arc;

use tidewater_ownership::{CopyLocation, DiskId, Epoch, HostName, Requester, Stamp, Stamps};
use tidewater_transport::ClientCertProof;

use super::handshake::{PeerHello, PeerRequest, PeerResponse, Redirect, dial, dial_at};
use crate::context::Context;
use crate::copy::LocalCopy;
use crate::export::Group;
use crate::host::Host;

fn random() -> Stamp {
    Stamp(fastrand::u64(..))
}

pub(crate) fn plain_group<'a>(host: &Host, copy: &'a LocalCopy) -> &'a Group {
    let disk = copy.volume.identity().disk;
    (copy.plain_group).get_or_init(|| host.connections.group(disk, Requester::Plain))
}

/// The latest epoch of `copy`, and the stamp for the guests on `through`.
pub(crate) fn stamp(host: &Host, copy: &LocalCopy, through: &HostName) -> Option<(Epoch, Stamp)> {
    let won = copy.volume.epochs().won;
    let mut newcomers = plain_group(host, copy).newcomers(copy.context.name());
    Some((won, newcomers.stamp(won, through, random)?))
}

/// Asks an `owner` on another host for its [`stamp`]. The guest's session must be open already.
pub(crate) async fn ask(
    context: &Context,
    disk: DiskId,
    owner: &Redirect,
    address: String,
    cert_proof: Option<ClientCertProof>,
) -> Option<(Epoch, Stamp)> {
    let through = context.name().clone();
    let hello = PeerHello {
        disk,
        copy: owner.copy,
        request: PeerRequest::Stamp {
            through,
            cert_proof,
        },
    };
    match dial_at(context, &owner.host, address, &hello).await {
        Ok((_, PeerResponse::Stamp(stamp), _)) => stamp,
        _ => None,
    }
}

/// Sends the stamps to a handoff's destination, if any guest has had one. The gate must be closed for the epoch `ended`.
pub(crate) fn hand_over(copy: &LocalCopy, ended: Epoch, to: CopyLocation) {
    let group = copy.plain_group.get();
    let Some(stamps) = group.and_then(|it| it.newcomers(copy.context.name()).end(ended, random))
    else {
        return;
    };
    let hello = PeerHello {
        disk: copy.volume.identity().disk,
        copy: to.copy,
        request: PeerRequest::InheritStamps { ended, stamps },
    };
    let context = Arc::clone(&copy.context);
    tokio::spawn(async move { dial(&context, &to, &hello).await.is_ok() });
}

/// Takes what [`hand_over`] has sent.
pub(super) fn inherit(host: &Host, copy: &LocalCopy, ended: Epoch, stamps: Stamps) {
    (plain_group(host, copy).newcomers(copy.context.name())).inherit(ended, stamps);
}
