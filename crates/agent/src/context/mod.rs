//! The state that every part of the agent shares, and the agent's client for the registry.

mod backoff;
mod cas_queue;
mod certificates;
mod common_points;
mod forwarding;
mod guest_waits;
mod guests;
mod handoff_turns;
mod links;
mod record_cache;
mod registry;
mod remembered;
pub(crate) mod sessions;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Instant;

pub(crate) use backoff::{Backoff, sleep_with_jitter};
use cas_queue::CasQueue;
use forwarding::Forwarding;
pub(crate) use forwarding::{Traffic, Waiting};
use guests::Guests;
pub(crate) use guests::{GuestActivity, GuestEntry, KnownDisks};
use handoff_turns::HandoffTurns;
use links::Links;
use parking_lot::Mutex;
pub(crate) use record_cache::{CachedRecord, RecordCache};
pub(crate) use registry::CasOutcome;
pub(crate) use remembered::{Remembered, write_durably};
use sessions::Sessions;
use tidewater_api::Client;
use tidewater_api::agent::RegistryMark;
use tidewater_mirror::{Arrivals, Compression, CpuShare, Downlink, MoveQueue, PriorityTokenBucket};
use tidewater_ownership::{CopyId, DiskId, DiskName, HostName};
use tidewater_transport::Security;
use tidewater_version::Version;
use tidewater_volume::ReaderBudget;
use tidewater_volume::storage::Reserve;
use tokio::runtime::Handle;
use tokio::sync::{Notify, watch};

use self::common_points::CommonPoints;
pub(crate) use self::common_points::Holder;
use crate::config::{CompressionMode, Config};
use crate::drives::Drives;
use crate::drives::index::Index;
use crate::health::Monitor;

/// The agent's configuration and its host-wide resources. There is one, and any thread may use it.
#[derive(Debug)]
pub(crate) struct Context {
    pub config: Config,
    pub security: Security,
    pub client: Client,
    /// A random number that identifies this run of the agent.
    pub incarnation: u64,
    /// The main runtime, on whose thread all decisions are made.
    pub runtime: Handle,
    /// Notify this when something has changed that the controller should be told at once.
    pub report_due: Notify,
    /// Changes whenever the leader asks for a report, as it does once the host of an excused standby is back.
    pub is_asked: watch::Sender<()>,
    /// The last figures of the latest moves that have taken a disk from this host, the newest first.
    pub handoffs: Mutex<Vec<(tidewater_ownership::MoveId, tidewater_ownership::MoveStats)>>,
    /// When a controller last accepted a report.
    pub reported_at: Mutex<Option<Instant>>,
    /// The generation of the latest orders, and the revocations that this agent enforces and that they lacked.
    pub lost_revocations: Mutex<(Option<u64>, Vec<tidewater_api::Revocation>)>,
    /// The directories whose drives have a volatile cache that other programs share, unless that was accepted.
    pub shared_drives: Mutex<Vec<std::path::PathBuf>>,
    /// The generation of the registry that last accepted a report.
    pub reports_to: Mutex<u64>,
    /// The newest state of the registry that this host has seen.
    pub seen: Mutex<RegistryMark>,
    /// The cluster's version, once a controller has ever told this host.
    pub cluster_version: watch::Sender<Option<Version>>,
    pub links: Links,
    /// What the host receives. Its link is taken to be as fast in both directions.
    pub downlink: Downlink,
    /// Keeps each move from costing anything until the moves ahead of it leave it room.
    pub moves: Arc<MoveQueue>,
    /// Puts the background streams that arrive at this host after the moves.
    pub arrivals: Arrivals,
    pub handoff_turns: HandoffTurns,
    pub forwarding: Forwarding,
    pub guests: Guests,
    pub writers: crate::export::seats::AllWriters,
    pub certificates: certificates::RecentCertificates,
    /// How many connections the guests on this host have to each disk.
    pub guest_counts: Mutex<BTreeMap<(DiskName, DiskId), u32>>,
    pub guest_waits: guest_waits::GuestWaits,
    /// Whether an arriving copy has been made to pause in this period.
    pub has_held_copies_back: AtomicBool,
    pub sessions: Sessions,
    pub health: Monitor,
    pub common_points: CommonPoints,
    /// Bounds what the readers of this host's standbys hold.
    pub readers: Arc<ReaderBudget>,
    /// The space that is set aside under `--data`.
    pub reserve: Arc<Reserve>,
    pub drives: Drives,
    /// The peers that have several drives.
    pub peers_with_drives: Mutex<BTreeSet<HostName>>,
    /// The proofs that the latest orders had for this host's replicas.
    pub replica_proofs: Mutex<BTreeMap<CopyId, u64>>,
    /// The copies that the latest orders want examined.
    pub examinations: Mutex<BTreeMap<CopyId, tidewater_api::agent::MonotonicTimestamp>>,
    /// Limits the CPU time that all streams together spend on compression.
    pub cpu: Arc<CpuShare>,
    cas_queue: CasQueue,
    addresses: Mutex<HashMap<HostName, String>>,
}

impl Context {
    /// Waits until the cluster is known to have reached `version`.
    pub(crate) async fn await_version(&self, version: Version) {
        let mut known = self.cluster_version.subscribe();
        let reached = known.wait_for(|it| *it >= Some(version)).await;
        drop(reached.expect("the context has the sender"));
    }

    /// Whether the cluster is known to have reached `version`.
    pub(crate) fn has_version(&self, version: Version) -> bool {
        *self.cluster_version.borrow() >= Some(version)
    }

    pub(crate) fn new(
        config: Config,
        security: Security,
        client: Client,
        reserve: Reserve,
    ) -> Self {
        Self {
            reserve: Arc::new(reserve),
            drives: Drives::new(&config),
            peers_with_drives: Mutex::default(),
            replica_proofs: Mutex::default(),
            examinations: Mutex::default(),
            links: Links::new(PriorityTokenBucket::new(config.uplink)),
            cpu: Arc::new(CpuShare::new(config.compression_cpus)),
            downlink: Downlink::new(config.uplink, Instant::now()),
            moves: Arc::default(),
            arrivals: Arrivals::new(config.uplink),
            handoff_turns: HandoffTurns::default(),
            forwarding: Forwarding::default(),
            guests: Guests::default(),
            certificates: certificates::RecentCertificates::load(&config.data),
            guest_waits: guest_waits::GuestWaits::default(),
            has_held_copies_back: false.into(),
            sessions: Sessions::default(),
            health: Monitor::default(),
            guest_counts: Mutex::default(),
            common_points: CommonPoints::default(),
            readers: Arc::default(),
            config,
            security,
            client,
            incarnation: fastrand::u64(..),
            writers: Default::default(),
            runtime: Handle::current(),
            report_due: Notify::new(),
            is_asked: watch::Sender::new(()),
            handoffs: Mutex::default(),
            reported_at: None.into(),
            lost_revocations: Mutex::default(),
            shared_drives: Mutex::default(),
            reports_to: 0.into(),
            seen: Mutex::default(),
            cluster_version: watch::Sender::new(None),
            cas_queue: CasQueue::default(),
            addresses: Mutex::default(),
        }
    }

    pub(crate) fn name(&self) -> &HostName {
        &self.config.name
    }

    /// Whether a guest on this host is connected to the disk.
    pub(crate) fn has_guest(&self, id: DiskId) -> bool {
        self.guest_counts.lock().keys().any(|(_, disk)| *disk == id)
    }

    /// The index of the copies that are not under `--data`.
    pub(crate) fn index(&self) -> Index<'_> {
        Index {
            data: &self.config.data,
            reserve: &self.reserve,
        }
    }

    /// What this host's streams may compress with, if anything.
    pub(crate) fn compression(&self) -> Option<Compression> {
        (self.config.compression != CompressionMode::Off).then(|| Compression {
            cpu: Arc::clone(&self.cpu),
            allows_zstd: self.config.compression == CompressionMode::Auto,
        })
    }

    /// The links that traffic to `host` crosses.
    pub(crate) fn links_to(&self, host: &HostName) -> Vec<Arc<PriorityTokenBucket>> {
        self.links.toward(host)
    }

    /// Runs `work` on the main runtime. The work runs to its end even if the caller is cancelled.
    pub(crate) async fn decide<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> T {
        match self.runtime.spawn(work).await {
            Ok(result) => result,
            // The agent is stopping.
            Err(_) => std::future::pending().await,
        }
    }
}
