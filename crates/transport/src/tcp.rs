//! The TCP socket options that need `unsafe`, because no library in use wraps them.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::time::Duration;

/// More than this is unacknowledged only on a long path. A peer may delay its acknowledgement of one frame, which has
/// up to half as much.
const LONG_PATH_BYTES: u64 = 2 << 20;

/// The kernel's statistics on what a socket sends, from which a mirror estimates its bandwidth.
#[derive(Clone, Copy, Debug, Default)]
pub struct TcpSendCounters {
    /// The bytes that the peer has acknowledged since the connection opened.
    pub delivered_bytes: u64,
    /// The bytes that are unsent in the socket now, plus an estimate of those queued in the
    /// network.
    pub waiting_bytes: u64,
    /// The total time for which sending was limited by the peer's receive window, which happens
    /// when the peer does not read fast enough.
    pub held_by_peer: Duration,
    /// Whether data is waiting now because that window is full.
    pub is_held_by_peer: bool,
    /// Whether data is waiting now for the network: it is congested, has lost a packet, or is long.
    pub is_held_by_path: bool,
}

impl TcpSendCounters {
    /// Reads the socket's counters. Fails if it is not a TCP socket.
    pub fn of(socket: BorrowedFd<'_>) -> io::Result<Self> {
        let info = info(socket)?;
        // The part of the round trip that exceeds the shortest one seen is time spent in queues.
        // The same fraction of the unacknowledged bytes is taken to be in those queues.
        let under_way = u64::from(info.tcpi_unacked) * u64::from(info.tcpi_snd_mss);
        let queueing = u64::from(info.tcpi_rtt.saturating_sub(info.tcpi_min_rtt));
        let queued = under_way.saturating_mul(queueing) / u64::from(info.tcpi_rtt.max(1));
        let has_unsent = info.tcpi_notsent_bytes > 0;
        let has_room = u64::from(info.tcpi_snd_wnd) >= under_way + u64::from(info.tcpi_snd_mss);
        Ok(Self {
            delivered_bytes: info.tcpi_bytes_acked,
            waiting_bytes: u64::from(info.tcpi_notsent_bytes) + queued,
            held_by_peer: Duration::from_micros(info.tcpi_rwnd_limited),
            is_held_by_peer: has_unsent && !has_room,
            is_held_by_path: (has_room && (has_unsent || info.tcpi_retransmits > 0))
                || under_way >= LONG_PATH_BYTES,
        })
    }
}

/// Returns the shortest round trip that the socket has seen, including that of TCP's handshake.
pub(crate) fn round_trip(socket: BorrowedFd<'_>) -> io::Result<Duration> {
    Ok(Duration::from_micros(info(socket)?.tcpi_min_rtt.into()))
}

/// Returns the size of the largest packet that the kernel believes the socket's path to carry.
pub(crate) fn mtu(socket: BorrowedFd<'_>) -> io::Result<u32> {
    Ok(info(socket)?.tcpi_pmtu)
}

/// Returns how many bytes the peer has acknowledged since the connection opened.
pub(crate) fn acknowledged_bytes(socket: BorrowedFd<'_>) -> io::Result<u64> {
    Ok(info(socket)?.tcpi_bytes_acked)
}

/// Returns how many bytes have crossed a TCP connection in either direction. It rises while the peer takes
/// or sends data, however long one message takes.
pub fn transferred_bytes(socket: BorrowedFd<'_>) -> io::Result<u64> {
    let info = info(socket)?;
    Ok(info.tcpi_bytes_acked + info.tcpi_bytes_received)
}

/// Returns for how long the peer's machine has answered nothing, if it has ignored probes or data. A machine whose
/// process merely does not read still answers, however seldom it is asked.
pub fn unanswered_for(socket: BorrowedFd<'_>) -> io::Result<Option<Duration>> {
    let info = info(socket)?;
    let has_ignored_data = info.tcpi_retransmits > 0
        && (1000..info.tcpi_last_ack_recv).contains(&info.tcpi_last_data_sent);
    let silence = Duration::from_millis(info.tcpi_last_ack_recv.into());
    Ok((info.tcpi_probes > 1 || has_ignored_data).then_some(silence))
}

/// Returns what [`acknowledged_bytes`] will be once everything written so far has arrived.
pub(crate) fn written_bytes(socket: BorrowedFd<'_>) -> io::Result<u64> {
    loop {
        let acknowledged = acknowledged_bytes(socket)?;
        let mut queued: libc::c_uint = 0;
        // SAFETY: the kernel writes one integer to `queued`, which outlives the call.
        check(unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut queued) })?;
        if acknowledged_bytes(socket)? == acknowledged {
            return Ok(acknowledged + u64::from(queued));
        }
    }
}

/// Sets the socket's low-water mark, so that it is readable only once it holds `bytes`, or is
/// closed or full. If it already holds that much, a waiting reader is woken at once.
pub(crate) fn wake_reader_at(socket: BorrowedFd<'_>, bytes: usize) -> io::Result<()> {
    let bytes = libc::c_int::try_from(bytes).map_err(io::Error::other)?;
    set_option(socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT, bytes)
}

pub(crate) fn set_option(
    socket: BorrowedFd<'_>,
    level: libc::c_int,
    name: libc::c_int,
    value: libc::c_int,
) -> io::Result<()> {
    let descriptor = socket.as_raw_fd();
    let from = (&raw const value).cast();
    // SAFETY: the kernel reads `value`, which outlives the call, and no further.
    check(unsafe { libc::setsockopt(descriptor, level, name, from, length_of(&value)) })
}

pub(crate) fn info(socket: BorrowedFd<'_>) -> io::Result<libc::tcp_info> {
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
