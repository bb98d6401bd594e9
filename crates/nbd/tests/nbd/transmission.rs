//! What `transmit` promises to an agent that serves forwarded I/O.

use std::future::pending;
use std::io;

use futures_util::FutureExt;
use tidewater_device::{Error, Reply, Request};
use tidewater_nbd::{Client, transmit};
use tidewater_transport::Connection;
use tokio::io::{AsyncWriteExt, DuplexStream, duplex};
use tokio::net::{TcpListener, TcpStream, UnixStream};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use crate::raw::{DISCONNECT, FLUSH, READ, Raw, TRIM, remainder, request};
use crate::rig::{Disk, STALLING_OFFSET, Server, assert_usable, until};

/// A running `transmit`, and the client's end of its stream.
struct Served {
    stream: DuplexStream,
    /// Dropping it stops the server.
    stop: oneshot::Sender<()>,
    server: JoinHandle<io::Result<()>>,
}

fn serve_disk(disk: &Disk) -> Served {
    let (stream, far) = duplex(64 << 10);
    let (stop, stopped) = oneshot::channel();
    let disk = disk.clone();
    let server = tokio::spawn(async move { transmit(far, &disk, stopped.map(drop)).await });
    Served {
        stream,
        stop,
        server,
    }
}

/// Serves `disk`, and sends one flush that stays stuck in it.
async fn serve_with_stalled_flush(disk: &Disk) -> Served {
    let mut served = serve_disk(disk);
    disk.stalled.send_replace(true);
    served
        .stream
        .write_all(&request(FLUSH, 0, 0))
        .await
        .unwrap();
    until("the flush", async || disk.started.get() == 1).await;
    served
}

/// Yields often enough for the server, on this single-threaded runtime, to do all that it can.
async fn run_until_idle() {
    for _ in 0..100 {
        tokio::task::yield_now().await;
    }
}

#[tokio::test]
async fn a_slow_request_holds_up_no_other() {
    let disk = Disk::default();
    let Served {
        stream,
        stop: _stop,
        ..
    } = serve_disk(&disk);
    let client = Client::over(stream);
    disk.stalled.send_replace(true);
    let others = async {
        assert_usable(&client, 1 << 20).await;
        assert_eq!((disk.started.get(), disk.flushes.get()), (3, 0));
        disk.stalled.send_replace(false);
    };
    let (flushed, ()) = tokio::join!(client.execute(Request::Flush), others);
    assert_eq!(flushed, Ok(Reply::Done));
}

#[tokio::test]
async fn once_stopped_it_finishes_what_it_started_and_starts_nothing() {
    let disk = Disk::default();
    let Served {
        mut stream,
        stop,
        server,
    } = serve_with_stalled_flush(&disk).await;
    stream.write_all(&request(TRIM, 0, 512)).await.unwrap();
    drop(stop);
    run_until_idle().await;
    assert!(!server.is_finished());

    disk.stalled.send_replace(false);
    server.await.unwrap().unwrap();
    assert_eq!((disk.started.get(), disk.finished.get()), (1, 1));
}

#[tokio::test]
async fn a_request_runs_to_its_end_though_its_client_has_gone() {
    let disk = Disk::default();
    let Served {
        stream,
        stop: _stop,
        server,
    } = serve_with_stalled_flush(&disk).await;
    drop(stream);
    run_until_idle().await;
    assert!(!server.is_finished());

    disk.stalled.send_replace(false);
    server.await.unwrap().unwrap_err();
    assert_eq!(disk.flushes.get(), 1);
}

#[tokio::test]
async fn a_client_that_dies_with_a_full_queue_is_noticed_and_its_unread_writes_never_start() {
    let disk = Disk::default();
    disk.stalled.send_replace(true);
    let (mut client, socket) = UnixStream::pair().unwrap();
    let served = disk.clone();
    let server =
        tokio::spawn(async move { transmit(Connection::from(socket), &served, pending()).await });
    let queue = [request(FLUSH, 0, 0).repeat(256), request(TRIM, 0, 512)].concat();
    client.write_all(&queue).await.unwrap();
    until("a full queue", async || disk.started.get() == 256).await;

    drop(client);
    until("the hang-up", async || disk.hang_ups.get() > 0).await;
    disk.stalled.send_replace(false);
    server.await.unwrap().unwrap_err();
    assert_eq!(disk.started.get(), 256);
}

#[tokio::test]
async fn a_disconnect_request_waits_for_the_outstanding_replies() {
    let disk = Disk::default();
    let Served {
        mut stream,
        stop: _stop,
        server,
    } = serve_with_stalled_flush(&disk).await;
    stream.write_all(&request(DISCONNECT, 0, 0)).await.unwrap();
    run_until_idle().await;
    disk.stalled.send_replace(false);
    assert_eq!(remainder(stream).await.len(), 20);
    server.await.unwrap().unwrap();
}

/// Serves a client on TCP that sends a flush, which stalls, and then says goodbye.
async fn say_goodbye_over_tcp(disk: &Disk) -> TcpStream {
    disk.stalled.send_replace(true);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let mut client = TcpStream::connect(address).await.unwrap();
    let socket = Connection::from(listener.accept().await.unwrap().0);
    let served = disk.clone();
    tokio::spawn(async move { transmit(socket, &served, pending()).await });
    let requests = [request(FLUSH, 0, 0), request(DISCONNECT, 0, 0)].concat();
    client.write_all(&requests).await.unwrap();
    until("the flush", async || disk.started.get() == 1).await;
    client
}

#[tokio::test]
async fn a_client_that_dies_after_its_goodbye_is_noticed() {
    let disk = Disk::default();
    drop(say_goodbye_over_tcp(&disk).await);
    until("the hang-up", async || disk.hang_ups.get() > 0).await;
}

#[tokio::test]
async fn a_client_that_says_goodbye_and_closes_only_its_sending_side_gets_its_replies() {
    let disk = Disk::default();
    let mut client = say_goodbye_over_tcp(&disk).await;
    client.shutdown().await.unwrap();
    until("the probe", async || {
        client.peek(&mut [0]).now_or_never().is_some()
    })
    .await;
    run_until_idle().await;
    assert_eq!(disk.hang_ups.get(), 0);

    disk.stalled.send_replace(false);
    assert_eq!(remainder(client).await.len(), 20);
}

#[tokio::test]
async fn a_must_disconnect_error_closes_the_connection_at_once_without_a_reply() {
    let disk = Disk::default();
    disk.faults
        .lock()
        .insert(0, Error::MustDisconnect("writes may have been lost".into()));
    let Served {
        mut stream,
        stop: _stop,
        server,
    } = serve_with_stalled_flush(&disk).await;
    stream
        .write_all(&[request(READ, 0, 512), request(TRIM, 0, 512)].concat())
        .await
        .unwrap();
    assert_eq!(remainder(stream).await, b"");

    disk.stalled.send_replace(false);
    server.await.unwrap().unwrap_err();
    assert_eq!((disk.started.get(), disk.finished.get()), (2, 2));
}

#[tokio::test]
async fn a_client_that_never_reads_stops_being_read_and_cannot_delay_a_stop() {
    for (length, started_max) in [(512, 512), (1 << 20, 32)] {
        let disk = Disk::default();
        let Served {
            mut stream,
            stop,
            server,
        } = serve_disk(&disk);
        stream
            .write_all(&request(READ, 0, length).repeat(2000))
            .await
            .unwrap();
        run_until_idle().await;
        assert!(
            (1..=started_max).contains(&disk.started.get()),
            "{}",
            disk.started.get()
        );
        assert_eq!(disk.finished.get(), disk.started.get());

        drop(stop);
        server.await.unwrap().unwrap();
    }
}

#[tokio::test]
async fn requests_survive_arriving_and_leaving_a_byte_at_a_time() {
    let (near, far) = duplex(1);
    let disk = Disk::default();
    let guest = async { assert_usable(&Client::over(near), 1024).await };
    let (served, ()) = tokio::join!(transmit(far, &disk, pending()), guest);
    served.unwrap();
}

#[tokio::test]
async fn zeroes_that_may_make_no_hole_overwrite_data_and_fill_holes() {
    zero_without_holes(false, &[(4096 + (2 << 20), false)]).await;
}

#[tokio::test]
async fn zeroes_that_may_make_no_hole_leave_the_holes_of_a_sparse_disk() {
    zero_without_holes(true, &[(4096, true), (2 << 20, false)]).await;
}

async fn zero_without_holes(is_sparse: bool, extents: &[(u64, bool)]) {
    use tidewater_device::{BlockDevice, Extent};
    use tokio::io::AsyncReadExt;
    const WRITE_ZEROES: u16 = 6;
    const FUA_AND_NO_HOLE: u8 = 3;

    let disk = Disk::default();
    (disk.is_sparse).store(is_sparse, std::sync::atomic::Ordering::SeqCst);
    let (offset, data, fua) = (4096, vec![7; 2 << 20].into(), false);
    (disk.execute(Request::Write { offset, data, fua }).await).unwrap();
    let mut served = serve_disk(&disk);
    let mut command = request(WRITE_ZEROES, 0, 2 << 20);
    command[5] = FUA_AND_NO_HOLE;
    served.stream.write_all(&command).await.unwrap();
    let mut reply = [0; 16];
    served.stream.read_exact(&mut reply).await.unwrap();

    assert_eq!(disk.flushes.get(), 1);
    assert_eq!(disk.read(0, 2 << 20), vec![0; 2 << 20]);
    assert_eq!(disk.read(2 << 20, 4096), vec![7; 4096]);
    let (offset, length) = (0, 4096 + (2 << 20));
    let extents = extents
        .iter()
        .map(|&(length, hole)| Extent { length, hole });
    let found = disk.execute(Request::Extents { offset, length }).await;
    assert_eq!(found.unwrap(), Reply::Extents(extents.collect()));
}

#[tokio::test]
async fn zeroes_that_may_make_no_hole_are_refused_only_if_none_has_landed() {
    use tidewater_device::{BlockDevice, Error};
    use tokio::io::AsyncReadExt;
    const WRITE_ZEROES: u16 = 6;
    const NO_HOLE: u8 = 2;

    for (refused_at, is_answered) in [(0, true), (1 << 20, false)] {
        let disk = Disk::default();
        let (offset, data, fua) = (0, vec![7; 2 << 20].into(), false);
        (disk.execute(Request::Write { offset, data, fua }).await).unwrap();
        disk.faults.lock().insert(refused_at, Error::NotOwner);
        let mut served = serve_disk(&disk);
        let mut command = request(WRITE_ZEROES, 0, 2 << 20);
        command[5] = NO_HOLE;
        served.stream.write_all(&command).await.unwrap();
        let reply = served.stream.read_exact(&mut [0; 16]).await;
        assert_eq!(reply.is_ok(), is_answered);
        assert_eq!(disk.read(0, 512) == [7; 512], is_answered);
    }
}

#[tokio::test]
async fn every_request_before_a_goodbye_is_answered_even_if_the_server_was_full() {
    let server = Server::insecure().await;
    server.disk("db").stalled.send_replace(true);
    let mut client = Raw::attached(server.address, "db").await;
    client
        .send(&[request(FLUSH, 0, 0).repeat(600), request(DISCONNECT, 0, 0)].concat())
        .await;
    client.0.shutdown().await.unwrap();

    // The server has seen the close once it probes.
    let probe = tokio::time::timeout(crate::rig::TIMEOUT, client.take(1))
        .await
        .unwrap();
    server.disk("db").stalled.send_replace(false);
    assert_eq!(probe.len() + remainder(client.0).await.len(), 600 * 16);
}

#[tokio::test]
async fn a_flush_passes_reads_that_wait_for_memory() {
    let disk = Disk::default();
    disk.stalled.send_replace(true);
    let mut served = serve_disk(&disk);
    let reads = request(READ, STALLING_OFFSET, 1 << 20).repeat(48);
    let requests = [reads, request(FLUSH, 0, 0), request(DISCONNECT, 0, 0)].concat();
    served.stream.write_all(&requests).await.unwrap();

    until("the flush starts", async || disk.started.get() == 33).await;
    disk.stalled.send_replace(false);
    remainder(served.stream).await;
    assert_eq!((disk.finished.get(), disk.flushes.get()), (49, 1));
}
