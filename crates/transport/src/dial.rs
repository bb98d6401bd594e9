//! Connects to a name that may have several addresses, of which some may be silent.
//!
//! The addresses race, and each has a head start over the next, as in RFC 8305. So none can use up the time that
//! a caller allows for all, and one that is only slow may still win.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidewater_blocking::spawn_blocking;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

/// The head start. It is the least that RFC 8305 recommends, because a fleet's round trips are far shorter.
const HEAD_START: Duration = Duration::from_millis(100);
/// The time allowed for one address to accept, and again for a TLS handshake. The value is a judgement.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// Connects to whichever address of `NAME:PORT` accepts first.
pub async fn dial(address: &str) -> io::Result<TcpStream> {
    first_to_answer(address, TcpStream::connect).await
}

/// Returns the first connection that `connect` makes to any address of `NAME:PORT`. If that includes a greeting, an
/// address that accepts and then says nothing does not win.
pub async fn first_to_answer<T, F: Future<Output = io::Result<T>>>(
    address: &str,
    connect: impl Fn(SocketAddr) -> F,
) -> io::Result<T> {
    race(look_up(address).await?, connect).await
}

/// Returns the addresses of `NAME:PORT`.
pub async fn look_up(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(literal) = address.parse() {
        return Ok(vec![literal]);
    }
    let address = address.to_owned();
    spawn_blocking(move || address.to_socket_addrs().map(Vec::from_iter)).await?
}

/// Returns the address at which to reach `name`, for a library that makes its own connections. If there are several,
/// it is the first that accepts on any of `ports`, and then answers `greet`.
pub async fn choose_address<F: Future<Output = io::Result<()>>>(
    name: &str,
    ports: &[u16],
    greet: impl Fn(TcpStream) -> F,
) -> io::Result<SocketAddr> {
    let (found, greet) = (look_up(&format!("{name}:0")).await?, &greet);
    if let [only] = found[..] {
        return Ok(only);
    }
    let probe = |address: SocketAddr| async move {
        let with_port = |port: &u16| {
            let mut address = address;
            address.set_port(*port);
            address
        };
        let targets = Vec::from_iter(ports.iter().map(with_port));
        let connect = |target| async move { greet(TcpStream::connect(target).await?).await };
        race(targets, connect).await.map(|_| address)
    };
    race(found, probe).await
}

/// Returns the first connection that `connect` makes to any of `addresses`, or else the last error.
pub(crate) async fn race<T, F: Future<Output = io::Result<T>>>(
    addresses: impl IntoIterator<Item = SocketAddr>,
    connect: impl Fn(SocketAddr) -> F,
) -> io::Result<T> {
    let mut untried = alternate_families(Vec::from_iter(addresses)).into_iter();
    let mut attempts = FuturesUnordered::new();
    let mut failure = io::Error::other("the name has no address");
    loop {
        attempts.extend(untried.next().map(|next| with_timeout(connect(next))));
        tokio::select! {
            biased;
            ended = attempts.next() => match ended {
                Some(Ok(connection)) => return Ok(connection),
                Some(Err(error)) => failure = error,
                None => return Err(failure),
            },
            () = sleep(HEAD_START), if untried.len() > 0 => {}
        }
    }
}

/// Lets IPv4 and IPv6 take turns, because a firewall that drops one address of a family usually drops all.
fn alternate_families(mut addresses: Vec<SocketAddr>) -> Vec<SocketAddr> {
    for at in 1..addresses.len() {
        let is_other = |it: &SocketAddr| it.is_ipv4() != addresses[at - 1].is_ipv4();
        if let Some(distance) = addresses[at..].iter().position(is_other) {
            addresses[at..=at + distance].rotate_right(1);
        }
    }
    addresses
}

pub(crate) async fn with_timeout<T>(step: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    timeout(HANDSHAKE_TIMEOUT, step).await.map_err(|_| {
        let why = format!("no answer in {HANDSHAKE_TIMEOUT:?}");
        io::Error::new(io::ErrorKind::TimedOut, why)
    })?
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    /// Returns the winner's port, and the milliseconds that the race took. Port 0 is silent, port 1 refuses, and any
    /// other accepts after as many milliseconds.
    async fn run(addresses: &[&str]) -> (Result<u16, io::ErrorKind>, u128) {
        let connect = async |address: SocketAddr| match address.port() {
            0 => std::future::pending().await,
            1 => Err(io::ErrorKind::ConnectionRefused.into()),
            port => {
                sleep(Duration::from_millis(port.into())).await;
                Ok(port)
            }
        };
        let began = Instant::now();
        let won = race(addresses.iter().map(|it| it.parse().unwrap()), connect).await;
        (won.map_err(|it| it.kind()), began.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_family_costs_one_head_start_and_a_refusal_none() {
        let silent = ["[::1]:0", "[::1]:0", "[::1]:0", "127.0.0.1:5"];
        assert_eq!(run(&silent).await, (Ok(5), 105));
        assert_eq!(run(&["127.0.0.1:1", "127.0.0.2:5"]).await, (Ok(5), 5));
    }

    #[tokio::test(start_paused = true)]
    async fn each_address_has_the_whole_deadline() {
        assert_eq!(
            run(&["127.0.0.1:9990", "127.0.0.2:0"]).await,
            (Ok(9990), 9990)
        );
        assert_eq!(
            run(&["127.0.0.1:0", "127.0.0.2:9990"]).await,
            (Ok(9990), 10_090)
        );
        let none = run(&["127.0.0.1:0", "127.0.0.2:1"]).await;
        assert_eq!(none, (Err(io::ErrorKind::TimedOut), 10_000));
    }
}
