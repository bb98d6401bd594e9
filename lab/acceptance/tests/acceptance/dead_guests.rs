//! A guest dies with writes outstanding, and its successor uses the same export.

use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::future::join_all;
use tidewater_acceptance::Connection;
use tidewater_device::Request;
use tidewater_nbd::Client;
use tidewater_rig::{Cluster, TIMEOUT, wait_for};
use tidewater_transport::Security;
use tokio::runtime::Builder;

use crate::harness::{GIB, with_cluster};

const NEW: [u8; 512] = [2; 512];
/// How long a guest is given to get its writes in. A shorter time could only hide the flaw.
const HEAD_START: Duration = Duration::from_millis(500);

/// The thread on the owner ash whose name begins with `thread_name` stalls while the first guest
/// sends `count` writes through `host` and dies. Its successor then writes to the same place.
fn outlive_a_guest(cluster: &Cluster, host: &str, thread_name: &str, count: usize) -> Result<()> {
    cluster.cli().disk_create("db", GIB, "ash")?;
    let uri = cluster.node(host).follow_uri("db");
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let client = runtime.block_on(Client::connect(&uri, &Security::insecure()))?;
    runtime.block_on(client.execute(Request::Flush))?;
    let threads = || cluster.node("ash").threads();
    let serving = threads()?
        .into_iter()
        .find(|thread| thread.name.starts_with(thread_name));
    let serving = serving.context("no thread serves the guest")?;
    let stopped = serving.stop()?;

    let write = Request::Write {
        offset: 0,
        data: Bytes::from(vec![1; 4096 * count]),
        fua: false,
    };
    runtime.block_on(async {
        let writes = join_all((0..count).map(|_| client.execute(write.clone())));
        ensure!(
            tokio::time::timeout(HEAD_START, writes).await.is_err(),
            "nothing stalled"
        );
        Ok(())
    })?;
    drop(client);
    drop(runtime);

    let successor = Connection::open(&uri)?;
    let (finish, finished) = mpsc::channel();
    thread::spawn(move || finish.send(successor.write(0, &NEW)));
    let early_answer = finished.recv_timeout(HEAD_START);
    drop(stopped);
    early_answer.or_else(|_| finished.recv_timeout(TIMEOUT))??;
    wait_for("the dead guest's connection to end", TIMEOUT, || {
        ensure!(
            threads()?.iter().all(|thread| thread.id != serving.id),
            "its thread is running"
        );
        Ok(())
    })?;
    ensure!(
        Connection::open(&uri)?.read(0, 512)? == NEW[..],
        "the dead guest's write won"
    );
    Ok(())
}

#[test]
fn a_dead_guests_unread_write_does_not_land_over_its_successors() -> Result<()> {
    with_cluster(|cluster| outlive_a_guest(cluster, "ash", "nbd", 1))
}

#[test]
fn a_dead_guests_forwarded_write_does_not_land_over_its_successors() -> Result<()> {
    with_cluster(|cluster| outlive_a_guest(cluster, "birch", "forwarded", 1))
}

/// These writes add up to 16 MiB, so the guest's close is stuck behind those that it never sent.
#[test]
fn a_guest_that_dies_with_more_writes_than_the_sockets_hold_is_outwaited_too() -> Result<()> {
    with_cluster(|cluster| outlive_a_guest(cluster, "ash", "nbd", 64))
}
