//! Finds out what etcd's API does not say of a member: whom it admits, and whether its log has been overwritten.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use futures_util::future::join_all;
use parking_lot::Mutex;
use rustls::{AlertDescription, ClientConfig};
use tokio::{
    net::{TcpStream, lookup_host},
    time::timeout,
};

use super::{member::Member, members::Members, messages::MemberList};
use crate::registry::Inspection;

/// How long a member has for one answer. It is a judgement.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// etcd counts a snapshot in this metric when it has stored it, before Raft hears of it.
const SNAPSHOTS_METRIC: &str = "etcd_snap_db_save_total_duration_seconds_count ";

/// A connection to a member, and that member's URLs for its peers, which can change without a restart.
type Subject = (u64, Vec<String>);

/// What is known of one member. Each finding has the number of the connection that it was made on, because it holds
/// only for one process of etcd.
#[derive(Debug, Default)]
pub(super) struct Findings {
    /// etcd logs every handshake that fails, so each process is asked only once.
    open_ports: Mutex<(Option<Subject>, Vec<SocketAddr>)>,
    /// The count of snapshots, by the connection and the term.
    snapshots: tokio::sync::Mutex<Option<((u64, u64), u64)>>,
}

/// See [`crate::Registry::inspect`].
pub(super) async fn inspect(members: &Members, stranger: ClientConfig) -> Vec<Inspection> {
    let stranger = &stranger;
    let inspect = |member: Arc<Member>| async move {
        let (address, connector) = (member.address, &member.connector);
        // A connection outlasts the certificate that it was made with, so this makes a new one.
        let page = connector.page(address, connector.tls.clone(), "/version");
        let (page, _unknown) =
            tokio::join!(timeout(ANSWER_TIMEOUT, page), try_ports(&member, stranger));
        Inspection {
            address,
            name: members.listed_at(address).map(|it| it.name),
            has_answered: matches!(page, Ok(Ok(_))),
            certificate: connector.certificate(address),
            open_ports: member.findings.open_ports.lock().1.clone(),
        }
    };
    join_all(members.expected().into_iter().map(inspect)).await
}

/// Brings the member's open ports up to date, unless it does not answer.
async fn try_ports(member: &Member, stranger: &ClientConfig) -> Option<()> {
    let list = timeout(ANSWER_TIMEOUT, member.call(MemberList {}))
        .await
        .ok()?
        .ok()?;
    let connection = member.connection();
    let own = list
        .members
        .iter()
        .find(|it| it.id == list.header.member_id)?;
    let subject = Some((connection, own.peer_urls.clone()));
    if member.findings.open_ports.lock().0 == subject {
        return Some(());
    }
    let mut ports = vec![(member.address, Some(stranger))];
    for url in &own.peer_urls {
        if let Some(address) = url.strip_prefix("https://") {
            ports.extend(address.parse().ok().map(|it| (it, Some(stranger))));
        } else if let Some(address) = url.strip_prefix("http://") {
            let found = timeout(ANSWER_TIMEOUT, lookup_host(address)).await;
            // A member that is alone has a plain port on loopback by default, which no other machine can reach.
            let found = (found.into_iter().flatten().flatten()).filter(|it| !it.ip().is_loopback());
            ports.extend(found.map(|it| (it, None)));
        }
    }
    let (mut open, mut is_sure) = (Vec::new(), true);
    for (port, tls) in ports {
        let admits = async {
            match tls {
                Some(_) => is_admitted(member.connector.page(port, tls.cloned(), "/version").await),
                None => Some(TcpStream::connect(port).await.is_ok()),
            }
        };
        match timeout(ANSWER_TIMEOUT, admits).await.ok().flatten() {
            Some(true) => open.push(port),
            // A firewall or another authority may rightly keep this client from the peers' port.
            None if port == member.address => is_sure = false,
            _ => {}
        }
    }
    is_sure.then(|| *member.findings.open_ports.lock() = (subject, open))
}

/// Whether the server has admitted a stranger, if its answer shows that.
fn is_admitted(answer: io::Result<String>) -> Option<bool> {
    match answer {
        Ok(page) => (!page.is_empty()).then_some(true),
        Err(error) => match error.get_ref()?.downcast_ref()? {
            rustls::Error::AlertReceived(alert) => Some(*alert == AlertDescription::DecryptError),
            _ => None,
        },
    }
}

/// How many snapshots the member's process had received when it was first asked in `term`, if it says.
pub(super) async fn snapshots(member: Arc<Member>, connection: u64, term: u64) -> Option<u64> {
    let count = async move {
        let mut known = member.findings.snapshots.lock().await;
        if known.is_none_or(|(when, _)| when != (connection, term)) {
            let connector = &member.connector;
            let page = connector
                .page(member.address, connector.tls.clone(), "/metrics")
                .await
                .ok()?;
            let count = page
                .lines()
                .find_map(|it| it.strip_prefix(SNAPSHOTS_METRIC))?
                .parse()
                .ok()?;
            // The page is from the same process only if that has outlived it.
            member.call(MemberList {}).await.ok()?;
            *known = (member.connection() == connection).then_some(((connection, term), count));
        }
        known.map(|(_, count)| count)
    };
    // A round does not wait for a slow member. The task goes on, so that the next round finds the count.
    tokio::spawn(timeout(ANSWER_TIMEOUT, count))
        .await
        .ok()?
        .ok()?
}
