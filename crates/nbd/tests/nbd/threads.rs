//! Connections that change threads while they are in use.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::future::join_all;
use tidewater_device::{Reply, Request};
use tidewater_nbd::{Client, Exports, Peer, Refusal, serve};
use tidewater_transport::Security;
use tokio::net::TcpListener;

use crate::rig::{Disk, noise, seeded, until};

/// More than a group has threads, so that some must be moved.
const CONNECTIONS: u64 = 40;
const DEPTH: u64 = 4;
const SLOT_BYTES: u32 = 4096;

/// One disk, whose connections belong in another group every millisecond.
#[derive(Default)]
struct Restless {
    disk: Disk,
    moves: AtomicUsize,
}

impl Exports for Restless {
    type Device = Disk;

    fn list(&self, _: &Peer) -> Vec<String> {
        Vec::new()
    }

    async fn open(&self, _: &str, _: &Peer) -> Result<Disk, Refusal> {
        Ok(self.disk.clone())
    }

    /// The connections gather in one group, and so keep sharing its threads.
    async fn next_thread_group(&self, _: &Disk, _: u64) -> u64 {
        tokio::time::sleep(Duration::from_millis(1)).await;
        7
    }

    async fn leave_thread(&self, _: &Disk) {
        self.moves.fetch_add(1, Ordering::Relaxed);
    }
}

async fn start() -> (Arc<Restless>, Vec<Client>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let uri = format!("nbd://{}/disk", listener.local_addr().unwrap());
    let exports = Arc::new(Restless::default());
    tokio::spawn(serve(listener, Security::insecure(), Arc::clone(&exports)));
    let connect = async |_| Client::connect(&uri, &Security::insecure()).await.unwrap();
    (exports, join_all((0..CONNECTIONS).map(connect)).await)
}

#[tokio::test]
async fn a_busy_connection_changes_its_thread_and_loses_no_request() {
    let (exports, clients) = start().await;
    let enough = exports.moves.load(Ordering::Relaxed) + 2000;
    let (exports, random) = (&exports, seeded());
    let work = async |(client, slot): (&Client, u64)| {
        let (mut random, offset) = (random.clone(), slot * u64::from(SLOT_BYTES));
        while exports.moves.load(Ordering::Relaxed) < enough {
            let (data, fua, length) = (noise(&mut random, SLOT_BYTES), false, SLOT_BYTES);
            let write = Request::Write {
                offset,
                data: data.clone(),
                fua,
            };
            client.execute(write).await.unwrap();
            let read = client.execute(Request::Read { offset, length }).await;
            assert!(matches!(read, Ok(Reply::Data(read)) if read == data));
        }
    };
    let slots = (clients.iter().zip(0..))
        .flat_map(|(client, index)| (0..DEPTH).map(move |it| (client, index * DEPTH + it)));
    join_all(slots.map(work)).await;
}

#[tokio::test]
async fn a_request_that_keeps_its_connection_from_moving_holds_up_no_other() {
    let (exports, clients) = start().await;
    exports.disk.stalled.send_replace(true);
    let flushes = join_all(clients.iter().map(|it| it.execute(Request::Flush)));
    let others = async {
        until("the flushes", async || {
            exports.disk.started.get() == clients.len()
        })
        .await;
        let read = || Request::Read {
            offset: 0,
            length: 512,
        };
        for _ in 0..20 {
            let reads = join_all(clients.iter().map(|it| it.execute(read()))).await;
            assert!(reads.iter().all(Result::is_ok));
        }
        exports.disk.stalled.send_replace(false);
    };
    assert!(tokio::join!(flushes, others).0.iter().all(Result::is_ok));
}
