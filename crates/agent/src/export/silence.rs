//! Tells a forwarded connection that is dead from one whose requests are only slow.
//!
//! A connection is alive while bytes cross it. While requests wait, the owner is pinged, so that bytes do
//! cross it. A wrong verdict costs only a retry, and each verdict doubles the time for the next one.

use std::future::pending;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::time::Duration;

use tidewater_device::Request;
use tidewater_nbd::{Client, ClientError};
use tidewater_transport::transferred_bytes;
use tokio::time::sleep;

/// How often the connection is looked at, and the pause between two pings. It is a judgement.
const INTERVAL: Duration = Duration::from_millis(250);
/// A connection is replaced after this many looks that found no sign of life. It is a judgement.
const SILENT_LOOKS_MAX: u32 = 8;
/// An owner reads no ping while it has all the requests that it has room for, and then gets this many.
const SILENT_LOOKS_MAX_IF_FULL: u32 = 32;
/// The owner may be full at this load, which is half of its limits of 32 MiB and of 256 requests.
const FULL_BYTES: u64 = 16 << 20;
const REQUEST_BYTES_MIN: u64 = FULL_BYTES / 128;
/// This lets the limits grow to several minutes.
const DOUBLINGS_MAX: u32 = 6;
/// Every version of the NBD server refuses an empty read at once, without its device's help.
const PING: Request = Request::Read {
    offset: 0,
    length: 0,
};

/// The requests of one guest's connection that have been forwarded and not answered, on whichever route.
#[derive(Debug, Default)]
pub(super) struct Outstanding {
    bytes: AtomicU64,
    /// How many connections were found silent since there last were no such requests.
    doublings: AtomicU32,
}

/// Counts a request as outstanding until it is dropped.
pub(super) struct Counted<'a>(&'a Outstanding, u64);

/// Watches the socket of one connection to an owner.
#[derive(Debug)]
pub(super) struct SocketWatch(Arc<OwnedFd>);

impl Outstanding {
    pub(super) fn add(&self, request: &Request) -> Counted<'_> {
        let bytes = request.data_bytes().max(REQUEST_BYTES_MIN);
        self.bytes.fetch_add(bytes, Ordering::Relaxed);
        Counted(self, bytes)
    }

    fn silent_looks_max(&self) -> u32 {
        let looks = match self.bytes.load(Ordering::Relaxed) {
            ..FULL_BYTES => SILENT_LOOKS_MAX,
            FULL_BYTES.. => SILENT_LOOKS_MAX_IF_FULL,
        };
        looks << self.doublings.load(Ordering::Relaxed).min(DOUBLINGS_MAX)
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        let Self(outstanding, bytes) = *self;
        if outstanding.bytes.fetch_sub(bytes, Ordering::Relaxed) == bytes {
            outstanding.doublings.store(0, Ordering::Relaxed);
        }
    }
}

impl SocketWatch {
    pub(super) fn new(socket: Arc<OwnedFd>) -> Self {
        Self(socket)
    }

    /// Pings the owner through `client`, and returns once nothing has crossed the connection for too long.
    /// A ping follows the requests, so its answer shows that the path has carried those.
    pub(super) async fn until_silent(
        &self,
        client: &Client,
        outstanding: &Outstanding,
        on_answer: impl Fn(),
    ) {
        // There is one ping at a time, because a proxy on the way may acknowledge what it never delivers.
        let ping = async {
            while client.execute(PING).await != Err(ClientError::Disconnected) {
                on_answer();
                sleep(INTERVAL).await;
            }
            pending().await
        };
        // Looks are counted instead of time, so that a pause of this host is not taken for silence.
        let look = async {
            let (mut seen, mut silent_looks) = (None, 0);
            while silent_looks < outstanding.silent_looks_max() {
                sleep(INTERVAL).await;
                let now = transferred_bytes(self.0.as_fd()).ok();
                silent_looks = if now == seen { silent_looks + 1 } else { 0 };
                seen = now;
            }
        };
        tokio::select! {
            () = ping => {}
            () = look => {}
        }
        outstanding.doublings.fetch_add(1, Ordering::Relaxed);
    }
}
