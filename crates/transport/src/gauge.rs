//! Lets any thread read a TCP connection's statistics, without keeping the connection open.

use std::os::fd::{AsFd, OwnedFd};
use std::sync::Weak;
use std::time::Duration;

use crate::tcp;

/// Reads the [`PathCounters`] of a [`Connection`](crate::Connection), for as long as that exists.
#[derive(Debug)]
pub struct Gauge(pub(crate) Weak<OwnedFd>);

/// What the kernel has seen of the network under one connection. All but the last two are running totals.
#[derive(Clone, Copy, Debug, Default)]
pub struct PathCounters {
    /// The bytes that the peer has acknowledged.
    pub delivered_bytes: u64,
    /// The packets of data that were sent. This wraps around, like the next two.
    pub packets: u32,
    /// Those of them that were repeats.
    pub repeats: u32,
    /// The repeats that proved needless, because the peer had only been late.
    pub needless_repeats: u32,
    /// For how long there was data to deliver, and the peer had room for it.
    pub sending: Duration,
    /// The bytes that have yet to be sent for the first time.
    pub unsent_bytes: u32,
    /// The shortest round trip so far.
    pub round_trip: Duration,
}

impl Gauge {
    /// Returns the counters, unless the connection has been dropped.
    pub fn read(&self) -> Option<PathCounters> {
        let info = tcp::info(self.0.upgrade()?.as_fd()).ok()?;
        let sending = info.tcpi_busy_time.saturating_sub(info.tcpi_rwnd_limited);
        Some(PathCounters {
            delivered_bytes: info.tcpi_bytes_acked,
            packets: info.tcpi_data_segs_out,
            repeats: info.tcpi_total_retrans,
            needless_repeats: info.tcpi_dsack_dups,
            sending: Duration::from_micros(sending),
            unsent_bytes: info.tcpi_notsent_bytes,
            round_trip: Duration::from_micros(info.tcpi_min_rtt.into()),
        })
    }
}
