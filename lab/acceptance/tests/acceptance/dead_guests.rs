//! A guest dies with writes outstanding, and its successor uses the same export.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::future::join_all;
use tidewater_acceptance::Connection;
use tidewater_device::{PAYLOAD_BYTES_MAX, Request};
use tidewater_nbd::{Client, SHARED_BUFFER_BYTES};
use tidewater_rig::{Cluster, StoppedThread, TIMEOUT, Thread, have_root, wait_for, wait_until};
use tidewater_transport::Security;
use tokio::runtime::Builder;

use crate::harness::{ClusterExt, GIB, run_scenario, three_hosts, with_cluster};
use crate::relay::relay;

const OLD: [u8; 512] = [0xd1; 512];
const NEW: [u8; 512] = [2; 512];
/// How long a guest is given to get its writes in. A shorter time could only hide the flaw.
const HEAD_START: Duration = Duration::from_millis(500);
/// How long a dying guest's client runs between two looks at whether its write has been sent.
const STEP: Duration = Duration::from_millis(20);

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

/// Connects to `uri` and calls `before_write`. It then sends a write of [`OLD`], and closes the
/// connection without an answer once `is_sent` is true.
fn die_while_writing(
    uri: &str,
    before_write: impl FnOnce() -> Result<()>,
    mut is_sent: impl FnMut() -> bool,
) -> Result<()> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let client = runtime.block_on(Client::connect(uri, &Security::insecure()))?;
    runtime.block_on(client.execute(Request::Flush))?;
    before_write()?;
    let mut write = Box::pin(client.execute(Request::Write {
        offset: 0,
        data: Bytes::from_static(&OLD),
        fua: false,
    }));
    wait_until("the write to be sent", TIMEOUT, || {
        let answer = runtime.block_on(async { tokio::time::timeout(STEP, &mut write).await });
        ensure!(answer.is_err(), "nothing delayed the write");
        Ok(is_sent())
    })
}

/// A guest on birch dies while its write is delayed on the way to the owner. `successor` is given
/// the attachment's URI, and a connection that reached the owner before the death but has only read.
fn delay_a_forwarded_write(
    successor: impl FnOnce(&Cluster, &str, Connection) -> Result<Connection>,
) -> Result<()> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let address = listener.local_addr()?.to_string();
    let hosts = three_hosts()?.args("ash", &["--advertise", &address]);
    run_scenario(hosts, |cluster| {
        let delays = relay(listener, cluster.node("ash").listen_address(), &OLD[..64]);
        cluster.cli().disk_create("db", GIB, "ash")?;
        let attachment = cluster.operate("disk attach db --host birch")?;
        let uri = attachment["nbd_uri"].as_str().context("no nbd_uri")?;
        let mut reader = None;
        let open_reader = || reader.insert(Connection::open(uri)?).read(0, 512).map(drop);
        let mut delayed = None;
        let is_sent = || {
            delayed = delays.try_recv().ok();
            delayed.is_some()
        };
        die_while_writing(uri, open_reader, is_sent)?;

        let successor = successor(cluster, uri, reader.context("no reader")?)?;
        successor.write(0, &NEW)?;
        successor.execute(Request::Flush)?;
        delayed.context("nothing was delayed")?.deliver()?;
        ensure!(successor.read(0, 512)? == NEW[..], "the late write won");
        Ok(())
    })
}

#[test]
fn a_write_that_is_late_on_its_way_to_the_owner_is_revoked() -> Result<()> {
    delay_a_forwarded_write(|_, uri, _| Connection::open(uri))
}

#[test]
fn a_late_write_is_revoked_even_if_the_successor_had_reached_the_owner_before() -> Result<()> {
    delay_a_forwarded_write(|_, _, reader| Ok(reader))
}

#[test]
fn a_late_write_is_revoked_after_its_agent_has_restarted() -> Result<()> {
    delay_a_forwarded_write(|cluster, uri, _| {
        cluster.node("birch").restart()?;
        wait_for("birch to serve", TIMEOUT, || Connection::open(uri))
    })
}

/// The owner has the forwarding agent check its guest again, which must leave no write's fate unknown.
#[test]
fn a_new_reader_does_not_turn_the_refusals_of_plain_writes_into_other_errors() -> Result<()> {
    crate::harness::with_cluster(|cluster| {
        crate::attachments::first_guest(cluster, "ash")?;
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let uri = cluster.node("birch").follow_uri("db");
        let writer = runtime.block_on(Client::connect(&uri, &Security::insecure()))?;
        let write = || Request::Write {
            offset: 0,
            data: vec![1; 1 << 16].into(),
            fua: false,
        };
        for _ in 0..20 {
            let writes = futures_util::future::join_all((0..32).map(|_| writer.execute(write())));
            for reply in runtime.block_on(writes) {
                // That is how the client reads `EPERM`.
                let refusal = tidewater_nbd::ClientError::Device(tidewater_device::Error::NotOwner);
                ensure!(reply == Err(refusal), "{reply:?}");
            }
            Connection::open(&cluster.node("ash").follow_uri("db"))?.read(0, 512)?;
        }
        Ok(())
    })
}

#[test]
fn a_late_write_through_a_plain_export_does_not_land_over_a_successor_on_another_host() -> Result<()>
{
    follow_a_vanished_guest(false)
}

#[test]
fn an_agent_does_not_keep_the_place_of_a_vanished_writer_from_its_successor() -> Result<()> {
    follow_a_vanished_guest(true)
}

/// The old guest's machine vanishes, so its agent on birch sees no close. That agent reaches the owner again after the
/// successor's write, or before it if the path `heals_first`.
fn follow_a_vanished_guest(heals_first: bool) -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    run_scenario(three_hosts()?.namespaces(), |cluster| {
        cluster.cli().disk_create("db", GIB, "ash")?;
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let uri = cluster.node("birch").follow_uri("db");
        let connect = || Ok(runtime.block_on(Client::connect(&uri, &Security::insecure()))?);
        let old = cluster.node("cedar").place().within(connect)?;
        let write = |offset| Request::Write {
            offset,
            data: Bytes::from_static(&OLD),
            fua: false,
        };
        runtime.block_on(old.execute(write(512)))?;
        cluster.block(&["birch"], &["ash"])?;
        let late = async { tokio::time::timeout(HEAD_START, old.execute(write(0))).await };
        ensure!(runtime.block_on(late).is_err(), "nothing delayed the write");
        cluster.block(&["cedar"], &["birch"])?;
        drop((old, runtime));

        let successor = Connection::open(&cluster.node("ash").follow_uri("db"))?;
        let [ash, birch] = ["ash", "birch"].map(|host| cluster.node(host).place());
        let heal = || cluster.network().unblock(&[birch], &[ash]);
        if heals_first {
            successor.read(0, 512)?;
            heal()?;
        }
        successor.write(0, &NEW)?;
        successor.execute(Request::Flush)?;
        if !heals_first {
            heal()?;
        }
        // This read waits until the late write has ended on birch, one way or the other.
        ensure!(
            Connection::open(&uri)?.read(0, 512)? == NEW[..],
            "the late write won"
        );
        Ok(())
    })
}

/// The agent's socket is empty and open when the successor writes. The dead client's kernel
/// delivers the write afterwards, as it does with the end of a very deep queue.
#[test]
fn a_dead_clients_write_that_the_network_delivers_late_does_not_land() -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    run_scenario(three_hosts()?.namespaces(), |cluster| {
        cluster.cli().disk_create("db", GIB, "ash")?;
        let attachment = cluster.operate("disk attach db --host ash")?;
        let uri = attachment["nbd_uri"].as_str().context("no nbd_uri")?;
        let cut_off = || cluster.block(&["cedar"], &["ash"]);
        let cedar = cluster.node("cedar").place();
        cedar.within(|| die_while_writing(uri, cut_off, || true))?;

        let successor = Connection::open(uri)?;
        successor.write(0, &NEW)?;
        successor.execute(Request::Flush)?;
        cluster.heal()?;
        wait_until("the dead guest's connection to end", TIMEOUT, || {
            let threads = cluster.node("ash").threads()?;
            let is_serving = |thread: &&Thread| thread.name.starts_with("nbd");
            let connections = threads.iter().filter(is_serving).count();
            Ok(connections == 1)
        })?;
        ensure!(successor.read(0, 512)? == NEW[..], "the late write won");
        Ok(())
    })
}

#[test]
fn live_connections_go_on_writing_however_many_newer_ones_have_written() -> Result<()> {
    with_cluster(|cluster| {
        cluster.cli().disk_create("db", GIB, "ash")?;
        let mut connections = Vec::new();
        for (round, host) in (1..=8).zip(["ash", "birch"].into_iter().cycle()) {
            connections.push(Connection::open(&cluster.node(host).follow_uri("db"))?);
            for (place, connection) in (0..).zip(connections.iter().rev()) {
                let data = [round * 8 + place; 512];
                connection.write(0, &data)?;
                ensure!(connections[0].read(0, 512)? == data[..]);
            }
        }
        Ok(())
    })
}

#[test]
fn a_client_that_cannot_show_that_it_is_alive_holds_up_no_successor_for_ever() -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    run_scenario(three_hosts()?.namespaces(), |cluster| {
        let uri = cluster.cli().disk_create("db", GIB, "ash")?.attach_uri;
        let overtake = || {
            Connection::open(&uri)?.write(0, &NEW)?;
            cluster.block(&["ash"], &["cedar"])
        };
        // The client stays connected until its successor has written, but hears nothing.
        let mut found = None;
        let succeed = || {
            found = Some(cluster.client().within(|| {
                let successor = Connection::open(&uri)?;
                successor.write(0, &NEW)?;
                successor.read(0, 512)
            }));
            true
        };
        let cedar = cluster.node("cedar").place();
        cedar.within(|| die_while_writing(&uri, overtake, succeed))?;
        ensure!(found.context("no successor")?? == NEW[..]);
        Ok(())
    })
}

const READ: u16 = 0;
const WRITE: u16 = 1;
const DISCONNECT: u16 = 2;
const FLUSH: u16 = 3;

fn raw_request(kind: u16, length: u32) -> Vec<u8> {
    let magic_and_flags = [0x25, 0x60, 0x95, 0x13, 0, 0];
    let cookie_and_offset = [0; 16];
    let (kind, length) = (kind.to_be_bytes(), length.to_be_bytes());
    [&magic_and_flags[..], &kind, &cookie_and_offset, &length].concat()
}

/// Connects to `follow/db` on `host`, and sends a flush and `more` in one segment. Returns once
/// the flush has been answered, by when the server has also read `more`.
fn raw_client(cluster: &Cluster, host: &str, more: &[u8]) -> Result<TcpStream> {
    let mut client = TcpStream::connect(cluster.node(host).nbd_address())?;
    client.set_read_timeout(Some(TIMEOUT))?;
    client.set_nodelay(true)?;
    client.write_all(b"\0\0\0\x03IHAVEOPT\0\0\0\x01\0\0\0\x09follow/db")?;
    client.read_exact(&mut [0; 18 + 10])?;
    client.write_all(&[&raw_request(FLUSH, 0), more].concat())?;
    client.read_exact(&mut [0; 16])?;
    Ok(client)
}

/// Returns the threads of `host` whose names begin with `name`.
fn threads_named(cluster: &Cluster, host: &str, name: &str) -> Result<Vec<Thread>> {
    let mut threads = cluster.node(host).threads()?;
    threads.retain(|thread| thread.name.starts_with(name));
    Ok(threads)
}

/// A successor on ash writes at `offset` while the thread that is `serving` a dead guest there is
/// `stopped`. That thread then runs to its end, and the successor's write must still be there.
fn succeed_on_the_owner(
    cluster: &Cluster,
    offset: u64,
    serving: &Thread,
    stopped: StoppedThread,
) -> Result<()> {
    let uri = cluster.node("ash").follow_uri("db");
    let successor = Connection::open(&uri)?;
    let (finish, finished) = mpsc::channel();
    let write = move || {
        successor.write(offset, &NEW)?;
        successor.execute(Request::Flush)
    };
    thread::spawn(move || finish.send(write()));
    let early_answer = finished.recv_timeout(HEAD_START);
    drop(stopped);
    early_answer.or_else(|_| finished.recv_timeout(TIMEOUT))??;
    wait_until("the dead guest's connection to end", TIMEOUT, || {
        let threads = cluster.node("ash").threads()?;
        Ok(threads.iter().all(|thread| thread.id != serving.id))
    })?;
    ensure!(
        Connection::open(&uri)?.read(offset, 512)? == NEW[..],
        "the dead guest's write won"
    );
    Ok(())
}

/// One write waits for a probe, because a newer connection has written. The other is forwarded.
#[test]
fn a_guest_that_says_goodbye_and_waits_gets_its_write() -> Result<()> {
    with_cluster(|cluster| {
        cluster.cli().disk_create("db", GIB, "ash")?;
        for host in ["ash", "birch"] {
            let mut guest = raw_client(cluster, host, &[])?;
            let newer = Connection::open(&cluster.node("ash").follow_uri("db"))?;
            newer.write(0, &NEW)?;
            let goodbye = raw_request(DISCONNECT, 0);
            guest.write_all(&[&raw_request(WRITE, 512), &OLD[..], &goodbye].concat())?;
            guest.shutdown(Shutdown::Write)?;

            let mut reply = Vec::new();
            guest.read_to_end(&mut reply)?;
            ensure!(reply.len() == 16, "{host} did not answer");
            ensure!(newer.read(0, 512)? == OLD[..], "{host} dropped the write");
        }
        Ok(())
    })
}

/// The owner's probe reaches only birch, so birch must notice that its guest has gone.
#[test]
fn the_write_of_a_guest_that_says_goodbye_and_dies_does_not_land_over_its_successors() -> Result<()>
{
    with_cluster(|cluster| {
        cluster.cli().disk_create("db", GIB, "ash")?;
        let mut guest = raw_client(cluster, "birch", &[])?;
        let serving = threads_named(cluster, "ash", "forwarded")?.pop();
        let serving = serving.context("no thread serves the guest")?;
        let stopped = serving.stop()?;
        let goodbye = raw_request(DISCONNECT, 0);
        guest.write_all(&[&raw_request(WRITE, 512), &OLD[..], &goodbye].concat())?;
        thread::sleep(HEAD_START);
        drop(guest);
        thread::sleep(HEAD_START);

        succeed_on_the_owner(cluster, 0, &serving, stopped)
    })
}

/// The first write is sent again once the owner is back, and needs a probe that the later ones must have left to it.
#[test]
fn new_readers_do_not_get_a_guest_disconnected_while_its_owner_is_paused() -> Result<()> {
    const WRITES: usize = 10;
    with_cluster(|cluster| {
        cluster.cli().disk_create("db", GIB, "ash")?;
        let mut guest = raw_client(cluster, "birch", &[])?;
        let write = [&raw_request(WRITE, 512), &OLD[..]].concat();
        guest.write_all(&write)?;
        guest.read_exact(&mut [0; 16])?;
        let mut readers = (0..WRITES)
            .map(|_| raw_client(cluster, "birch", &[]))
            .collect::<Result<Vec<_>>>()?;

        cluster.node("ash").pause()?;
        for reader in &mut readers {
            guest.write_all(&write)?;
            reader.write_all(&raw_request(READ, 512))?;
            thread::sleep(HEAD_START);
        }
        cluster.node("ash").resume()?;
        for _ in 0..WRITES {
            let mut reply = [0; 16];
            guest.read_exact(&mut reply).context("no reply")?;
            ensure!(reply[4..8] == [0; 4], "a write failed: {reply:?}");
        }
        Ok(())
    })
}

/// A newer connection writes before each of the first three pieces, which uses up the probes.
#[test]
fn a_dead_guests_write_in_pieces_does_not_go_on_once_it_can_be_probed_no_more() -> Result<()> {
    const PIECE_BYTES: usize = 256 << 10;
    with_cluster(|cluster| {
        cluster.cli().disk_create("db", GIB, "ash")?;
        let uri = cluster.node("ash").follow_uri("db");
        let mut guest = raw_client(cluster, "ash", &[])?;
        let serving = threads_named(cluster, "ash", "nbd")?.pop();
        let serving = serving.context("no thread serves the guest")?;
        let largest_write = raw_request(WRITE, PAYLOAD_BYTES_MAX);
        let _holding_all_memory = (0..SHARED_BUFFER_BYTES / PAYLOAD_BYTES_MAX as usize)
            .map(|_| raw_client(cluster, "ash", &largest_write))
            .collect::<Result<Vec<_>>>()?;

        guest.write_all(&largest_write)?;
        let piece = OLD.repeat(PIECE_BYTES / OLD.len());
        let mut offset = 0;
        for _ in 0..3 {
            let newer = Connection::open(&uri)?;
            newer.write(GIB / 2, &NEW)?;
            guest.write_all(&piece)?;
            wait_until("the piece to land", TIMEOUT, || {
                Ok(newer.read(offset, 512)? == OLD[..])
            })?;
            offset += PIECE_BYTES as u64;
        }
        // A close with unread bytes would be a reset, which overtakes the data.
        guest.read_exact(&mut [0; 4])?;
        Connection::open(&uri)?.write(GIB / 2, &NEW)?;
        let stopped = serving.stop()?;
        // The guest's close is stuck behind the pieces that the sockets have no room for.
        guest.set_write_timeout(Some(HEAD_START))?;
        while guest.write_all(&piece).is_ok() {}
        drop(guest);

        succeed_on_the_owner(cluster, offset, &serving, stopped)
    })
}
