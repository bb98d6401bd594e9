//! Opens TCP connections for streams that carry gigabytes, and chooses their congestion control.
//!
//! BBR paces its sending with a timer for each burst of packets, which can take half of the sending
//! thread's time. That makes it faster on long or lossy paths, but gains nothing on short ones. So
//! where the system's default is BBR, a connection over a short path uses Reno instead. Reno is the
//! choice because it needs no privilege, and on a short path CUBIC behaves like it anyway. The
//! measurements are in `journal/data-path.md`.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::time::Duration;

use rustix::net::sockopt::{set_tcp_congestion, tcp_congestion};
use tokio::net::{TcpSocket, TcpStream};

use crate::dial::first_to_answer;
use crate::tcp;

const PACED: &str = "bbr";
const UNPACED: &str = "reno";
/// A path is short if TCP's handshake took less than this. The threshold is a judgement, meant to
/// separate a local network from longer paths.
const SHORT_ROUND_TRIP: Duration = Duration::from_micros(500);

/// Like [`crate::dial()`], for such a stream.
pub(crate) async fn connect(address: &str) -> io::Result<TcpStream> {
    let connect = |peer: SocketAddr| async move {
        let socket = match peer {
            SocketAddr::V4(_) => TcpSocket::new_v4()?,
            SocketAddr::V6(_) => TcpSocket::new_v6()?,
        };
        connect_socket(socket, peer, SHORT_ROUND_TRIP).await
    };
    first_to_answer(address, connect).await
}

/// Connects with Reno in place of BBR, and switches back to BBR if the path turns out to be long.
/// The opposite order would not work, because a socket that has ever used BBR stays paced.
async fn connect_socket(
    socket: TcpSocket,
    peer: SocketAddr,
    short_round_trip: Duration,
) -> io::Result<TcpStream> {
    let is_replaced = uses(&socket, PACED)
        && set_tcp_congestion(&socket, UNPACED)
            .inspect_err(|error| tracing::debug!(%error, "cannot switch a socket to Reno"))
            .is_ok();
    let stream = socket.connect(peer).await?;
    let is_short = || tcp::round_trip(stream.as_fd()).is_ok_and(|time| time < short_round_trip);
    // If the route names an algorithm, the kernel has applied it by now, and it is left alone.
    if is_replaced && uses(&stream, UNPACED) && !is_short() {
        // The stream works with either algorithm, so a failure here is not fatal.
        if let Err(error) = set_tcp_congestion(&stream, PACED) {
            tracing::debug!(%error, "cannot switch a socket back to BBR");
        }
    }
    Ok(stream)
}

fn uses(socket: impl AsFd, algorithm: &str) -> bool {
    tcp_congestion(socket).is_ok_and(|name| name == algorithm)
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    /// Returns the algorithm that a socket ends with if it starts with `algorithm`, or `None` if
    /// this machine does not allow `algorithm`.
    async fn outcome(algorithm: &str, short_round_trip: Duration) -> Option<String> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = TcpSocket::new_v4().unwrap();
        set_tcp_congestion(&socket, algorithm).ok()?;
        let stream = connect_socket(socket, listener.local_addr().unwrap(), short_round_trip).await;
        Some(tcp_congestion(stream.unwrap()).unwrap())
    }

    #[tokio::test]
    async fn only_bbr_is_replaced_and_only_on_a_short_path() {
        let all_are_short = Duration::MAX;
        let none_is_short = Duration::ZERO;
        for (before, short_round_trip, after) in [
            ("bbr", all_are_short, "reno"),
            ("bbr", none_is_short, "bbr"),
            ("cubic", all_are_short, "cubic"),
            ("reno", none_is_short, "reno"),
        ] {
            let outcome = outcome(before, short_round_trip).await;
            assert!(
                outcome.as_ref().is_none_or(|algorithm| algorithm == after),
                "{before} became {outcome:?}"
            );
        }
    }

    #[tokio::test]
    async fn a_name_is_resolved_and_a_refusal_is_reported() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        connect(&format!(
            "localhost:{}",
            listener.local_addr().unwrap().port()
        ))
        .await
        .unwrap();

        let deaf = TcpSocket::new_v4().unwrap();
        deaf.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let refused = connect(&deaf.local_addr().unwrap().to_string())
            .await
            .unwrap_err();
        assert_eq!(refused.kind(), io::ErrorKind::ConnectionRefused);
    }
}
