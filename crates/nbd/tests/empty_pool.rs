//! Stuck clients hold all the shared buffers. The pool belongs to the process, so these tests have
//! a process to themselves, and take turns.

#![allow(dead_code, reason = "the main suite uses the rest of the rig")]

#[path = "nbd/raw.rs"]
mod raw;
#[path = "nbd/rig.rs"]
mod rig;

use raw::{READ, Raw, remainder, request};
use rig::{STALLING_OFFSET, Server, assert_usable, until};
use tidewater_device::{Error, PAYLOAD_BYTES_MAX, Reply, Request};
use tidewater_nbd::{ClientError, SHARED_BUFFER_BYTES};
use tokio::io::AsyncWriteExt;
use tokio::sync::Mutex;

const MIDWAY: u64 = 16 << 20;

static TURN: Mutex<()> = Mutex::const_new(());

/// Returns clients that hold all the shared buffers until they are dropped.
async fn empty_the_pool(server: &Server) -> Vec<Raw> {
    let mut stuck = Vec::new();
    for _ in 0..2 * SHARED_BUFFER_BYTES / PAYLOAD_BYTES_MAX as usize {
        let mut raw = Raw::attached(server.address, "web").await;
        raw.send(&request(READ, 0, PAYLOAD_BYTES_MAX)).await;
        assert_eq!(raw.reply().await, 0);
        stuck.push(raw);
    }
    stuck
}

#[tokio::test]
async fn a_client_that_half_closes_within_a_reply_is_sent_nothing_but_its_data() {
    const FIRST_PIECE_BYTES: usize = 256 << 10;
    let _turn = TURN.lock().await;
    let server = Server::insecure().await;
    let disk = server.disk("db");
    let _stuck = empty_the_pool(&server).await;

    disk.stalled.send_replace(true);
    let mut reader = Raw::attached(server.address, "db").await;
    let offset = STALLING_OFFSET - FIRST_PIECE_BYTES as u64;
    reader.send(&request(READ, offset, 1 << 20)).await;
    assert_eq!(reader.reply().await, 0);
    reader.take(FIRST_PIECE_BYTES).await;
    until("the second piece", async || disk.started.get() == 2).await;
    reader.0.shutdown().await.unwrap();
    until("the hang-up", async || disk.hang_ups.get() > 0).await;
    disk.stalled.send_replace(false);

    let rest = remainder(reader.0).await;
    assert!(rest.iter().all(|byte| *byte == 0), "{:?}", &rest[..2]);
}

#[tokio::test]
async fn clients_that_hold_every_shared_buffer_starve_nobody() {
    let _turn = TURN.lock().await;
    let server = Server::insecure().await;
    let disk = server.disk("db");
    let stuck = empty_the_pool(&server).await;

    // The largest requests still work, in pieces.
    let client = server.client("db").await;
    assert_usable(&client, PAYLOAD_BYTES_MAX).await;
    assert!(disk.started.get() > 2, "the pool was not empty");

    // Trouble in a later piece is reported if the report would be true.
    let data = vec![1; PAYLOAD_BYTES_MAX as usize];
    let write = Request::Write {
        offset: 0,
        data: data.clone().into(),
        fua: false,
    };
    disk.faults.lock().insert(MIDWAY, Error::NoSpace);
    assert_eq!(
        client.execute(write.clone()).await,
        Err(Error::NoSpace.into())
    );
    let read = Request::Read {
        offset: MIDWAY,
        length: PAYLOAD_BYTES_MAX,
    };
    assert_eq!(client.execute(read).await, Err(Error::NoSpace.into()));

    // A write that has partly landed is not called refused, nor a failed read complete.
    disk.faults.lock().insert(MIDWAY, Error::NotOwner);
    assert_eq!(
        client.execute(write.clone()).await,
        Err(ClientError::Disconnected)
    );
    let mut reader = Raw::attached(server.address, "db").await;
    reader.send(&request(READ, 0, PAYLOAD_BYTES_MAX)).await;
    assert!(remainder(reader.0).await.len() < data.len());

    // Once the stuck clients have gone, requests are whole again.
    disk.faults.lock().clear();
    drop(stuck);
    let client = server.client("db").await;
    until("a write in one piece", async || {
        let before = disk.started.get();
        assert_eq!(client.execute(write.clone()).await, Ok(Reply::Done));
        disk.started.get() == before + 1
    })
    .await;
}
