//! Applies the host's rate limits to forwarded guest traffic: to writes on the guest's host, and to
//! the data of reads on the owner's host.
//!
//! A request is charged to the token buckets one slice at a time, and is sent once all of it has
//! been paid for. A bucket therefore never goes more than one slice into debt for a large request,
//! and other disks' guests do not wait behind that request.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use tidewater_device::{BlockDevice, Error, Reply, Request};
use tidewater_mirror::{Class, PriorityTokenBucket, tightest_link};
use tidewater_ownership::{DiskId, DiskName, HostName};
use tidewater_waits::Waits;
use tokio_util::sync::CancellationToken;

use crate::context::{Context, Traffic, Waiting};

/// The longest sleep, and the longest that a list of links is kept. A new grant from the controller
/// takes effect within this time. The mirror's streams use the same.
const RECHECK_INTERVAL: Duration = Duration::from_millis(50);
/// The longest that pacing holds a guest's read, however large that is for its link. It is a judgement.
const READ_DELAY_MAX: Duration = Duration::from_secs(4);

/// Charges one forwarded connection's traffic to the token buckets on the way to its peer.
#[derive(Debug)]
pub(crate) struct Pacer {
    context: Arc<Context>,
    peer: HostName,
    overhead: f64,
    class: Class,
    traffic: Arc<Traffic>,
    /// Where the waits are counted, if they are a guest's.
    waits: Option<Arc<Waits>>,
    /// Held by the request that is paying. A connection with hundreds of requests in flight thus
    /// competes for a link as one sender, like a connection with a single request.
    path: tokio::sync::Mutex<Path>,
}

/// The token buckets toward the peer, and when they were looked up.
#[derive(Debug)]
struct Path {
    links: Vec<Arc<PriorityTokenBucket>>,
    found_at: Instant,
}

impl Pacer {
    /// `overhead` is the bytes on the link for each byte that the connection sends.
    pub(crate) fn new(context: &Arc<Context>, peer: &HostName, overhead: f64) -> Self {
        let traffic = context.forwarding.traffic_to(peer);
        let path = Path {
            links: context.links_to(peer),
            found_at: Instant::now(),
        };
        Self {
            context: Arc::clone(context),
            peer: peer.clone(),
            overhead,
            class: Class::Forwarded,
            traffic,
            waits: None,
            path: path.into(),
        }
    }

    /// Gives the traffic another priority than that of a forwarded guest.
    pub(crate) fn in_class(self, class: Class) -> Self {
        Self { class, ..self }
    }

    /// Counts the time spent paying among what the guests of a disk wait for.
    pub(crate) fn for_guests_of(self, disk: DiskId, name: &DiskName) -> Self {
        let waits = Some(self.context.guest_waits.of(disk, name));
        Self { waits, ..self }
    }

    /// Tells the links that a guest now depends on their latency.
    pub(crate) fn note_request(&self) {
        let now = Instant::now();
        for link in self.context.links_to(&self.peer) {
            link.note_forwarding(now);
        }
    }

    /// Waits until a write of `bytes` may be sent.
    pub(crate) async fn pay_for_write(&self, bytes: u64) {
        self.pay(bytes, Duration::MAX).await;
    }

    /// Waits until `bytes` have been charged. It gives up on the rest after `delay_max`.
    async fn pay(&self, bytes: u64, delay_max: Duration) {
        let link = || {
            tightest_link(
                &self.context.links_to(&self.peer),
                self.class,
                Instant::now(),
            )
        };
        match &self.waits {
            Some(waits) => waits.during(link, self.charge(bytes, delay_max)).await,
            None => self.charge(bytes, delay_max).await,
        }
    }

    async fn charge(&self, mut bytes: u64, delay_max: Duration) {
        let mut path = self.path.lock().await;
        let started = Instant::now();
        while bytes > 0 {
            let now = Instant::now();
            if now >= path.found_at + RECHECK_INTERVAL {
                *path = Path {
                    links: self.context.links_to(&self.peer),
                    found_at: now,
                };
            }
            let delays = path.links.iter().map(|link| link.delay(self.class, now));
            let delay = delays.max().unwrap_or_default();
            if delay.is_zero() {
                let slices = path.links.iter().filter_map(|link| link.slice_bytes());
                let slice = slices.fold(bytes, u64::min);
                for link in &path.links {
                    link.charge(self.class, slice, self.overhead, now);
                    link.note_sending(slice, self.overhead, now);
                }
                self.traffic.paid_bytes.fetch_add(slice, Ordering::Relaxed);
                bytes -= slice;
            } else if now.duration_since(started) >= delay_max {
                return;
            } else {
                let _waiting = Waiting::new(&self.traffic, bytes);
                tokio::time::sleep(delay.min(RECHECK_INTERVAL)).await;
            }
        }
    }
}

/// An owner's copy as another host's guest sees it. Each read pays for its data before it is served.
#[derive(Debug)]
pub(crate) struct PacedReads<D> {
    device: D,
    pacer: Pacer,
    hung_up: CancellationToken,
}

impl<D> PacedReads<D> {
    pub(crate) fn new(device: D, pacer: Pacer) -> Self {
        Self {
            device,
            pacer,
            hung_up: CancellationToken::new(),
        }
    }
}

impl<D: BlockDevice> BlockDevice for PacedReads<D> {
    fn size_bytes(&self) -> u64 {
        self.device.size_bytes()
    }

    fn is_read_only(&self) -> bool {
        self.device.is_read_only()
    }

    async fn execute(&self, request: Request) -> Result<Reply, Error> {
        // Every reply crosses this host's link, and would wait there behind its copies.
        self.pacer.note_request();
        if let Request::Read { length, .. } = request {
            let paid = self.pacer.pay(length.into(), READ_DELAY_MAX);
            if self.hung_up.run_until_cancelled(paid).await.is_none() {
                return Err(Error::MustDisconnect("the guest has gone".into()));
            }
        }
        self.device.execute(request).await
    }

    fn note_goodbye(&self) {
        self.device.note_goodbye();
    }

    fn hang_up(&self) {
        self.hung_up.cancel();
        self.device.hang_up();
    }
}
