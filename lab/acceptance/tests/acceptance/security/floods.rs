//! Floods, lies about lengths, and rubbish on disk. Other guests carry on.

use std::collections::VecDeque;
use std::fs;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use anyhow::{Context, Result, ensure};
use crc_fast::crc32_iscsi as crc;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tidewater_acceptance::Pattern;
use tidewater_mirror::wire::exchange_versions;
use tidewater_nbd::CONNECTIONS_PER_EXPORT_MAX;
use tidewater_rig::{Cluster, StandbyState, TIMEOUT, wait_for};
use tidewater_transport::Connection;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};

use super::rogue::{Rogue, speak};
use super::{refused, tenant, under_tls};
use crate::harness::{ClusterExt, GIB, MIB};

const OPEN_SOCKETS: usize = 2000;

fn ensure_memory_below(cluster: &Cluster, node: &str, bytes: u64) -> Result<()> {
    let peak = cluster.node(node).usage()?.peak_rss_bytes;
    println!("{node} peaked at {} MiB", peak / MIB);
    ensure!(peak < bytes, "that is too much");
    Ok(())
}

/// Connects as fast as it can until `is_over`. Sockets stay silent, stop in the middle of a TLS
/// record, or send rubbish. `under_way` is called once thousands are open.
async fn flood(target: SocketAddr, is_over: &AtomicBool, under_way: impl Fn()) -> Result<()> {
    let openings: [&[u8]; 3] = [b"", b"\x16\x03\x01\x3f\xff\x01", &[0xff; 64]];
    let mut open = VecDeque::new();
    for (count, opening) in openings.iter().cycle().enumerate() {
        let socket = TcpSocket::new_v4()?;
        socket.set_zero_linger()?;
        socket.bind(([127, 0, 0, 66], 0).into())?;
        if let Ok(mut stream) = socket.connect(target).await {
            let _ = stream.write_all(opening).await;
            open.push_front(stream);
            open.truncate(OPEN_SOCKETS);
        }
        if count == OPEN_SOCKETS {
            under_way();
        } else if is_over.load(Relaxed) {
            println!("{target} took {count} connections");
            break;
        }
    }
    Ok(())
}

#[test]
fn a_disk_moves_into_a_host_whose_every_port_is_flooded() -> Result<()> {
    let files = getrlimit(Resource::Nofile).maximum;
    setrlimit(
        Resource::Nofile,
        Rlimit {
            current: files,
            maximum: files,
        },
    )?;
    under_tls(|cluster| {
        let (guest, uri) = tenant(cluster, "db", "ash")?;
        let birch = cluster.node("birch");
        let controller = cluster.node("controller-0");
        let mut writing = guest.start(&uri, Pattern::Random)?;
        let targets = [
            birch.listen_address(),
            birch.nbd_address(),
            controller.listen_address(),
        ];
        let is_over = &AtomicBool::new(false);
        let (started, starts) = std::sync::mpsc::channel();
        thread::scope(|scope| {
            let floods = targets.map(|target| {
                let started = started.clone();
                scope
                    .spawn(move || speak(flood(target, is_over, || started.send(()).unwrap_or(()))))
            });
            let scenario = || {
                targets
                    .iter()
                    .try_for_each(|_| starts.recv_timeout(TIMEOUT))?;
                cluster.move_to("db", "birch")?;
                writing.wait_for_more().and_then(|()| writing.stop())?;
                guest.verify(&cluster.guest_uri(&birch.follow_uri("db"), "db")?)
            };
            let outcome = scenario();
            is_over.store(true, Relaxed);
            outcome.and(
                floods
                    .into_iter()
                    .try_for_each(|flood| flood.join().expect("no panic")),
            )
        })?;
        ensure_memory_below(cluster, "birch", 256 * MIB)
    })
}

#[test]
fn a_peers_enormous_or_cut_short_frame_ends_only_its_own_connection() -> Result<()> {
    under_tls(|cluster| {
        let (guest, uri) = tenant(cluster, "db", "ash")?;
        let cedar = Rogue::new(cluster, "host", "cedar")?;
        speak(async {
            for length in [u32::MAX, 1 << 30, 1000] {
                let fields = [length, length, 0].map(u32::to_le_bytes).concat();
                let header = [&fields[..], &(crc(&fields) ^ crc(&[0; 8])).to_le_bytes()].concat();
                let mut connection = cedar.dial("ash").await?;
                exchange_versions(&mut connection).await?;
                connection.write_all(&header).await?;
                connection.flush().await?;
                refused(connection.read_u8().await, "")?;
            }
            Ok(())
        })?;
        guest.verify(&uri)?;
        ensure_memory_below(cluster, "ash", 256 * MIB)
    })
}

/// An NBD connection in its transmission phase, under TLS.
async fn attach(guest: &Rogue<'_>, address: SocketAddr, export: &str) -> Result<Connection> {
    let mut plain = TcpStream::connect(address).await?;
    plain
        .write_all(b"\0\0\0\x03IHAVEOPT\0\0\0\x05\0\0\0\0")
        .await?;
    plain.read_exact(&mut [0; 18 + 20]).await?;
    let mut connection = guest.security.start_tls(plain.into()).await?;
    let length = u32::try_from(export.len())?.to_be_bytes();
    connection
        .write_all(&[b"IHAVEOPT\0\0\0\x01", &length[..], export.as_bytes()].concat())
        .await?;
    connection.flush().await?;
    connection.read_exact(&mut [0; 10]).await?;
    Ok(connection)
}

#[test]
fn a_guest_gets_no_more_connections_by_spelling_its_export_another_way() -> Result<()> {
    under_tls(|cluster| {
        tenant(cluster, "greedy", "ash")?;
        let greedy = Rogue::new(cluster, "guest", "greedy")?;
        let address = cluster.node("birch").nbd_address();
        speak(async {
            let mut open = Vec::new();
            for _ in 0..CONNECTIONS_PER_EXPORT_MAX {
                open.push(attach(&greedy, address, "follow/greedy").await?);
            }
            let write_session = Rogue::new(cluster, "host", "ash")?
                .record("greedy")
                .await?
                .write_session();
            let alias = format!("follow/greedy@{write_session}");
            refused(attach(&greedy, address, &alias).await, "")?;
            open.pop();
            while attach(&greedy, address, &alias).await.is_err() {}
            Ok(())
        })
    })
}

fn read_request(offset: u64, length: u32) -> Vec<u8> {
    [
        b"\x25\x60\x95\x13\0\0\0\0a cookie",
        &offset.to_be_bytes()[..],
        &length.to_be_bytes(),
    ]
    .concat()
}

#[test]
fn a_guest_that_asks_for_terabytes_and_reads_nothing_holds_up_nobody() -> Result<()> {
    under_tls(|cluster| {
        tenant(cluster, "greedy", "ash")?;
        let (neighbour, uri) = tenant(cluster, "db", "ash")?;
        let greedy = Rogue::new(cluster, "guest", "greedy")?;
        let impossible = [
            read_request(u64::MAX - 511, 1024),
            read_request(0, u32::MAX),
        ]
        .concat();
        let requests = [impossible, read_request(0, 32 << 20).repeat(500)].concat();
        speak(async {
            let mut stuck = Vec::new();
            for host in ["ash", "birch"].repeat(40) {
                let address = cluster.node(host).nbd_address();
                let connection = stuck.push_mut(attach(&greedy, address, "follow/greedy").await?);
                connection.write_all(&requests).await?;
                connection.flush().await?;
            }
            // A guest has a runtime of its own.
            thread::scope(|scope| {
                let carry_on = || {
                    neighbour.start(&uri, Pattern::Sequential)?.stop()?;
                    neighbour
                        .verify(&cluster.guest_uri(&cluster.node("birch").follow_uri("db"), "db")?)
                };
                scope.spawn(carry_on).join().expect("no panic")
            })
        })?;
        ["ash", "birch"]
            .into_iter()
            .try_for_each(|host| ensure_memory_below(cluster, host, 2 * GIB))
    })
}

#[test]
fn rubbish_in_any_file_of_one_copy_leaves_the_agent_serving_the_others() -> Result<()> {
    under_tls(|cluster| {
        let (neighbour, uri) = tenant(cluster, "db", "ash")?;
        tenant(cluster, "hurt", "ash")?;
        cluster.operate("standby add hurt --to birch")?;
        cluster
            .cli()
            .wait_for_standby("hurt", StandbyState::Current)?;
        let ash = cluster.node("ash");
        let image = cluster.image("hurt", "ash")?;
        ash.kill();
        let mut files = Vec::new();
        for entry in fs::read_dir(image.parent().context("no directory")?)? {
            files.extend(Some(entry?.path()).filter(|path| *path != image));
        }
        // Each is read only if those after it are sound.
        files.sort_by_key(|path| {
            ["state", "identity"]
                .iter()
                .position(|name| path.ends_with(name))
        });
        for file in files.iter().chain([&ash.data_dir().join("host")]) {
            fs::write(file, [0xff; 20_000])?;
            ash.start()?;
            wait_for("the other disk to be served", TIMEOUT, || {
                neighbour.verify(&uri)
            })?;
            cluster.ensure_no_crash()?;
            ash.kill();
        }
        Ok(())
    })
}
