//! The TCP options that no safe wrapper offers.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::time::Duration;

/// How a socket's sending fares. The totals count from its opening.
#[derive(Clone, Copy, Debug, Default)]
pub struct TcpSendCounters {
    pub delivered_bytes: u64,
    /// In the socket, or in a queue on the way.
    pub waiting_bytes: u64,
    /// For how long the peer had no room, because it was not reading.
    pub held_by_peer: Duration,
}

impl TcpSendCounters {
    pub fn of(socket: BorrowedFd<'_>) -> io::Result<Self> {
        let info = info(socket)?;
        // Of what is under way, the shortest round trip accounts for only its share.
        let under_way = u64::from(info.tcpi_unacked) * u64::from(info.tcpi_snd_mss);
        let queueing = u64::from(info.tcpi_rtt.saturating_sub(info.tcpi_min_rtt));
        let queued = under_way.saturating_mul(queueing) / u64::from(info.tcpi_rtt.max(1));
        Ok(Self {
            delivered_bytes: info.tcpi_bytes_acked,
            waiting_bytes: u64::from(info.tcpi_notsent_bytes) + queued,
            held_by_peer: Duration::from_micros(info.tcpi_rwnd_limited),
        })
    }
}

/// The shortest so far, the handshake's included.
pub(crate) fn round_trip(socket: BorrowedFd<'_>) -> io::Result<Duration> {
    Ok(Duration::from_micros(info(socket)?.tcpi_min_rtt.into()))
}

/// Has the socket count as readable only once it holds `bytes`, or is closed or full. If it holds
/// that much already, whoever waits is woken now.
pub(crate) fn wake_reader_at(socket: BorrowedFd<'_>, bytes: usize) -> io::Result<()> {
    let bytes = libc::c_int::try_from(bytes).map_err(io::Error::other)?;
    let descriptor = socket.as_raw_fd();
    let from = (&raw const bytes).cast();
    // SAFETY: the kernel reads `bytes`, which outlives the call, and no further.
    check(unsafe {
        libc::setsockopt(
            descriptor,
            libc::SOL_SOCKET,
            libc::SO_RCVLOWAT,
            from,
            length_of(&bytes),
        )
    })
}

fn info(socket: BorrowedFd<'_>) -> io::Result<libc::tcp_info> {
    // SAFETY: the struct is all integers, for which zeroes are valid.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut length = length_of(&info);
    let descriptor = socket.as_raw_fd();
    let into = (&raw mut info).cast();
    // SAFETY: the kernel writes at most `length` bytes, which is the size of `info`.
    check(unsafe {
        libc::getsockopt(
            descriptor,
            libc::SOL_TCP,
            libc::TCP_INFO,
            into,
            &raw mut length,
        )
    })?;
    Ok(info)
}

fn length_of<T>(option: &T) -> libc::socklen_t {
    size_of_val(option).try_into().expect("options are small")
}

fn check(result: libc::c_int) -> io::Result<()> {
    if result == 0 {
        Ok(())
    } else {
        Err(io::Error::last_os_error())
    }
}
