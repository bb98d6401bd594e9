//! Finds out whether a path carries the largest packets that its two ends would send.
//!
//! A switch with a smaller MTU than its hosts drops such packets without a word. Connections still open, and small
//! messages pass, so nothing else shows the fault until data hangs.

use std::io;
use std::os::fd::AsFd;
use std::time::Duration;

use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::{check_open, tcp};

/// TCP sends a packet four times within this, so a path that only loses some is not blamed. It is shorter than the
/// time after which an agent hangs up on a silent caller.
const PATIENCE: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Sends full-size packets of zeroes on a new connection. Returns their size if the other host does not get them.
/// Its kernel's answer is enough, so the server needs to understand nothing.
pub async fn dropped_packet_size(mut socket: TcpStream) -> io::Result<Option<u32>> {
    let (before, size) = (
        tcp::written_bytes(socket.as_fd())?,
        tcp::mtu(socket.as_fd())?,
    );
    let arrived = async {
        socket.write_all(&vec![0; size as usize]).await?;
        // A server that resets the connection has read the zeroes.
        while check_open(socket.as_fd()).is_ok()
            && tcp::acknowledged_bytes(socket.as_fd())? <= before
        {
            sleep(POLL_INTERVAL).await;
        }
        io::Result::Ok(())
    };
    Ok(timeout(PATIENCE, arrived).await.is_err().then_some(size))
}
