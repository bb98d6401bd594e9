//! Resets the connections that clients still have to an earlier listener, which has forgotten them.
//!
//! Linux drops the last packet of a handshake, and sends no reset, if that arrives just as the listener is closed. A
//! dying process invites this, because its clients dial again while it closes its other sockets. In NBD the server
//! speaks first, so such a client sends nothing that could be refused, and waits for ever
//! (`journal/bugs/review-1310-guest-on-tcp-did-not-reconnect.md`).
//!
//! The cure is that of RFC 9293, section 3.5.1. The client answers a SYN from the server's address with an
//! acknowledgement, and the kernel answers that with a reset. The kernel refuses to send such a SYN on a connection
//! that it still has, so a mistake here cannot disconnect anybody.

use std::collections::HashSet;
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::OwnedFd;
use std::time::Duration;

use rustix::io::Errno;
use rustix::net::{self, AddressFamily, SocketFlags, SocketType, sockopt};
use tidewater_blocking::spawn_blocking;
use tokio::time::sleep;

/// The pause before each look. It outlasts the second for which the kernel keeps the unfinished handshake.
const INTERVAL: Duration = Duration::from_secs(2);
/// The first look is enough, unless the kernel limits its acknowledgements just then. The value is a judgement.
const LOOKS_MAX: usize = 5;
/// A client on another machine may be out of reach, so it is tried this often, at doubling intervals. That takes half an hour.
const TRIES_ELSEWHERE: u32 = 10;
/// How the kernel's table shows an established connection.
const ESTABLISHED: &str = "01";

/// Resets this machine's half-open connections to the address of `listener`, which has just begun to listen.
/// So it does to the `earlier` connections from other machines, each of which is a client's address and a server's.
pub async fn reset_half_open(
    listener: OwnedFd,
    earlier: &[(SocketAddr, SocketAddr)],
) -> io::Result<()> {
    let address = SocketAddr::try_from(net::getsockname(&listener)?)?;
    for _ in 0..LOOKS_MAX {
        sleep(INTERVAL).await;
        let found = spawn_blocking(move || half_open(address, established())).await?;
        if found.is_empty() {
            break;
        }
        reset(&listener, &found)?;
    }
    for tries in (0..TRIES_ELSEWHERE).filter(|_| !earlier.is_empty()) {
        sleep(INTERVAL * ((1 << tries) - 1)).await;
        reset(&listener, earlier)?;
    }
    Ok(())
}

fn reset(listener: &OwnedFd, connections: &[(SocketAddr, SocketAddr)]) -> io::Result<()> {
    // Another socket can have a listener's address only while both have this option.
    sockopt::set_socket_reuseport(listener, true)?;
    for &(client, server) in connections {
        match send_syn(server, client) {
            Ok(()) => tracing::info!(%client, "resetting a connection that may be half-open"),
            Err(error) => tracing::debug!(%client, %error, "cannot reset a connection"),
        }
    }
    Ok(sockopt::set_socket_reuseport(listener, false)?)
}

/// Returns those of the `sockets` that may be connected to `listener`, and whose other end is not among them.
fn half_open(
    listener: SocketAddr,
    sockets: impl Iterator<Item = (SocketAddr, SocketAddr)>,
) -> Vec<(SocketAddr, SocketAddr)> {
    let is_server = |end: &SocketAddr| {
        end.port() == listener.port()
            && (listener.ip().is_unspecified() || end.ip() == listener.ip().to_canonical())
    };
    let ours: HashSet<_> =
        (sockets.filter(|(local, remote)| is_server(local) || is_server(remote))).collect();
    let is_alone = |(local, remote): &&_| is_server(remote) && !ours.contains(&(*remote, *local));
    ours.iter().filter(is_alone).copied().collect()
}

/// Fails if `from` is another machine's address, or the connection exists.
fn send_syn(from: SocketAddr, to: SocketAddr) -> io::Result<()> {
    let family = match from {
        SocketAddr::V4(_) => AddressFamily::INET,
        SocketAddr::V6(_) => AddressFamily::INET6,
    };
    let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
    let socket = net::socket_with(family, SocketType::STREAM, flags, None)?;
    sockopt::set_socket_reuseaddr(&socket, true)?;
    sockopt::set_socket_reuseport(&socket, true)?;
    net::bind(&socket, &from)?;
    match net::connect(&socket, &to) {
        Err(Errno::INPROGRESS) => Ok(()),
        other => Ok(other?),
    }
}

/// Lists the local and the remote address of each established TCP socket in this network namespace.
fn established() -> impl Iterator<Item = (SocketAddr, SocketAddr)> {
    // A kernel without IPv6 lacks the second table.
    let tables = ["/proc/self/net/tcp", "/proc/self/net/tcp6"].map(File::open);
    (tables.into_iter().flatten())
        .flat_map(|table| BufReader::new(table).lines().map_while(Result::ok))
        .filter_map(|line| parse_socket(&line))
}

fn parse_socket(line: &str) -> Option<(SocketAddr, SocketAddr)> {
    let mut fields = line.split_whitespace().skip(1);
    let (local, remote) = (fields.next()?, fields.next()?);
    fields.next().filter(|state| *state == ESTABLISHED)?;
    parse_address(local).zip(parse_address(remote))
}

/// The table shows an address as words of 32 bits, in the machine's byte order.
fn parse_address(text: &str) -> Option<SocketAddr> {
    let (words, port) = text.split_once(':')?;
    let mut bytes = Vec::new();
    for at in (0..words.len()).step_by(8) {
        let word = u32::from_str_radix(words.get(at..at + 8)?, 16);
        bytes.extend(word.ok()?.to_ne_bytes());
    }
    let ip = match <[u8; 4]>::try_from(bytes) {
        Ok(short) => IpAddr::from(short),
        Err(long) => IpAddr::from(<[u8; 16]>::try_from(long).ok()?).to_canonical(),
    };
    Some((ip, u16::from_str_radix(port, 16).ok()?).into())
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};
    use tokio::time::timeout;

    use super::*;
    use crate::tcp::set_option;

    #[tokio::test]
    async fn a_client_that_the_last_listener_forgot_is_reset_and_no_other() {
        let old = TcpListener::bind("127.0.13.10:0").await.unwrap();
        let address = old.local_addr().unwrap();
        // This too makes the kernel drop the last packet of the handshake.
        set_option(old.as_fd(), libc::SOL_TCP, libc::TCP_DEFER_ACCEPT, 3600).unwrap();
        let mut forgotten = TcpStream::connect(address).await.unwrap();
        drop(old);

        let new = TcpListener::bind(address).await.unwrap();
        let mut served = TcpStream::connect(address).await.unwrap();
        let duplicate = new.as_fd().try_clone_to_owned().unwrap();
        reset_half_open(duplicate, &[]).await.unwrap();
        let read = timeout(Duration::from_secs(60), forgotten.read_u8()).await;
        let error = read.expect("it still waits").unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionReset);

        // The table changes while it is read, so a sound connection can look half-open.
        sockopt::set_socket_reuseport(&new, true).unwrap();
        let refusal = send_syn(address, served.local_addr().unwrap()).unwrap_err();
        assert_eq!(refusal.kind(), io::ErrorKind::AddrNotAvailable);
        new.accept().await.unwrap().0.write_u8(7).await.unwrap();
        assert_eq!(served.read_u8().await.unwrap(), 7);
    }

    #[test]
    #[cfg(target_endian = "little")]
    fn a_listener_on_every_address_has_clients_of_both_families() {
        let table = [
            "0: 0100007F:0001 0101007F:2A39 01",
            "1: 0000000000000000FFFF00000101007F:2A39 0000000000000000FFFF00000100007F:0001 01",
            "2: 0100007F:0002 0101007F:2A39 01",
            "3: 00000000000000000000000001000000:0003 00000000000000000000000001000000:2A39 01",
            "4: 0100007F:0004 0101007F:2A39 06",
            "5: 0100007F:0005 0101007F:0016 01",
        ];
        let clients_of = |listener: &str| {
            let sockets = table.into_iter().filter_map(parse_socket);
            let mut found = half_open(listener.parse().unwrap(), sockets);
            found.sort();
            Vec::from_iter(found.iter().map(|(client, _)| client.to_string()))
        };
        assert_eq!(clients_of("[::]:10809"), ["127.0.0.1:2", "[::1]:3"]);
        assert_eq!(clients_of("127.0.1.1:10809"), ["127.0.0.1:2"]);
    }
}
