//! A guest on cedar uses a disk on another host. Cedar gets no orders, like any host with no part in a disk.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tidewater_device::{BlockDevice, Request};
use tidewater_ownership::{Change, Requester};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

use super::cluster::{Cluster, Node, until};
use crate::export::owner_proxy::{Follower, OwnerProxy};

/// This is just under the 8 s for which a connection used to be kept, with or without signs of life.
const RETRY_TIME_MAX: Duration = Duration::from_millis(7900);

/// Stands between cedar and ash.
#[derive(Default)]
struct Relay {
    connections: AtomicUsize,
    /// The first this many connections stay open, and carry nothing more.
    silenced: AtomicUsize,
}

impl Relay {
    async fn start(cluster: &Cluster) -> Arc<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let ash = cluster.ash.location.host.clone();
        let target = cluster.registry.peers.lock().insert(ash, address).unwrap();
        let (context, peers) = (&cluster.cedar.host.context, &cluster.registry.peers);
        context.record_mark_and_peers(Default::default(), peers.lock().clone());
        let relay = Arc::<Self>::default();
        let shared = Arc::clone(&relay);
        tokio::spawn(async move {
            while let Ok((near, _)) = listener.accept().await {
                let far = TcpStream::connect(&target).await.unwrap();
                tokio::spawn(Arc::clone(&shared).carry(near, far));
            }
        });
        relay
    }

    async fn carry(self: Arc<Self>, mut near: TcpStream, mut far: TcpStream) {
        let number = self.connections.fetch_add(1, Relaxed);
        let is_silenced = || number < self.silenced.load(Relaxed);
        let mut copying = std::pin::pin!(tokio::io::copy_bidirectional(&mut near, &mut far));
        let carried = std::future::poll_fn(|context| match is_silenced() {
            true => std::task::Poll::Pending,
            false => copying.as_mut().poll(context),
        });
        carried.await.ok();
    }
}

async fn connect(cluster: &Cluster) -> Follower {
    let cedar = &cluster.cedar;
    let known = || cedar.copy.record_cache.cached_record();
    until("cedar has the record", || known().is_some()).await;
    cedar.orders.abort();
    let proxy = OwnerProxy::new(&cedar.host, known().unwrap(), Requester::Plain);
    Follower::new(proxy)
}

fn write() -> Request {
    Request::Write {
        offset: 0,
        data: vec![7; 4096].into(),
        fua: true,
    }
}

fn has_session(owner: &Node) -> bool {
    !owner.host.context.sessions.forwarders().is_empty()
}

async fn move_to_birch(cluster: &Cluster) {
    let job = Cluster::job(&cluster.birch);
    cluster.registry.order(&Change::StartMove(job));
    until("birch serves", || cluster.birch.is_serving()).await;
}

#[tokio::test]
async fn a_slow_request_is_not_begun_again_while_its_owner_shows_signs_of_life() {
    let cluster = Cluster::start().await;
    let guest = connect(&cluster).await;
    let relay = Relay::start(&cluster).await;
    guest.execute(write()).await.unwrap();
    let connections = relay.connections.load(Relaxed);
    cluster.ash.device.hang_when(|| true);

    let (written, ()) = tokio::join!(guest.execute(write()), async {
        sleep(Duration::from_secs(10)).await;
        cluster.ash.device.repair();
    });

    written.unwrap();
    assert_eq!(relay.connections.load(Relaxed), connections);
}

#[tokio::test]
async fn a_connection_that_has_gone_silent_is_soon_replaced() {
    let cluster = Cluster::start().await;
    let guest = connect(&cluster).await;
    let relay = Relay::start(&cluster).await;
    guest.execute(write()).await.unwrap();
    (relay.silenced).store(relay.connections.load(Relaxed), Relaxed);

    let (offset, length) = (0, 512);
    let read = guest.execute(Request::Read { offset, length });

    timeout(RETRY_TIME_MAX, read).await.unwrap().unwrap();
}

#[tokio::test]
async fn an_idle_guest_leaves_the_former_owner_for_the_new_one() {
    let cluster = Cluster::start().await;
    let guest = connect(&cluster).await;
    guest.start();
    until("the guest has reached ash", || has_session(&cluster.ash)).await;

    move_to_birch(&cluster).await;

    until("the guest needs only birch", || {
        has_session(&cluster.birch) && !has_session(&cluster.ash)
    })
    .await;
}

#[tokio::test]
async fn a_former_owner_sends_a_guest_on_while_no_controller_answers() {
    let cluster = Cluster::start().await;
    let guest = connect(&cluster).await;
    move_to_birch(&cluster).await;
    cluster.registry.is_down.store(true, Relaxed);

    let written = timeout(Duration::from_secs(60), guest.execute(write())).await;

    written.unwrap().unwrap();
    assert_eq!(cluster.birch.read().await, 7);
}

#[tokio::test]
async fn a_session_that_a_handoff_has_ended_is_reported_until_a_leader_has_heard_of_it() {
    let cluster = Cluster::start().await;
    let guest = connect(&cluster).await;
    guest.execute(write()).await.unwrap();
    move_to_birch(&cluster).await;
    until("the session has ended", || !has_session(&cluster.ash)).await;

    let sessions = &cluster.ash.host.context.sessions;
    assert!(
        sessions
            .to_report()
            .values()
            .flatten()
            .eq([&cluster.cedar.location.host])
    );
    sessions.note_reported(std::time::Instant::now());
    assert!(sessions.to_report().is_empty());
}
