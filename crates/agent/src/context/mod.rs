//! What every part of the agent shares.

mod backoff;
mod links;
mod record_cache;
mod registry;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

pub(crate) use backoff::{Backoff, sleep_with_jitter};
use links::Links;
use parking_lot::Mutex;
pub(crate) use record_cache::{CachedRecord, RecordCache};
pub(crate) use registry::CasOutcome;
use tidewater_api::Client;
use tidewater_api::agent::RegistryMark;
use tidewater_mirror::{DeviceThrottle, PriorityTokenBucket};
use tidewater_ownership::HostName;
use tidewater_transport::Security;
use tidewater_volume::storage::Reserve;
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore};

use crate::config::Config;
use crate::peer::forwarding::Forwarding;

const STARTS_AT_ONCE: usize = 3;

#[derive(Debug)]
pub(crate) struct Context {
    pub config: Config,
    pub security: Security,
    pub client: Client,
    /// Random, for each start of the agent.
    pub incarnation: u64,
    /// The thread that makes decisions.
    pub runtime: Handle,
    /// Something has changed that the controller should hear of at once.
    pub report_due: Notify,
    /// When a controller last took a report.
    pub reported_at: Mutex<Option<Instant>>,
    /// The generation of the registry that took it.
    pub reports_to: Mutex<u64>,
    /// The newest state of the registry that this host has seen.
    pub seen: Mutex<RegistryMark>,
    /// A turn to open or claim a copy. Without turns, a start takes a thread for every disk.
    pub start_permits: Semaphore,
    pub links: Links,
    pub forwarding: Forwarding,
    /// The space that is set aside under `--data`.
    pub reserve: Arc<Reserve>,
    /// What holds the images.
    pub device: Arc<DeviceThrottle>,
    /// Swaps that are not urgent go one at a time, or a fleet that starts would swamp the registry.
    cas_permit: tokio::sync::Mutex<()>,
    addresses: Mutex<HashMap<HostName, String>>,
}

impl Context {
    pub(crate) fn new(
        config: Config,
        security: Security,
        client: Client,
        seen: RegistryMark,
        reserve: Reserve,
    ) -> Self {
        Self {
            reserve: Arc::new(reserve),
            device: Arc::default(),
            links: Links::new(PriorityTokenBucket::new(config.uplink)),
            forwarding: Forwarding::default(),
            config,
            security,
            client,
            incarnation: fastrand::u64(..),
            runtime: Handle::current(),
            report_due: Notify::new(),
            reported_at: None.into(),
            reports_to: 0.into(),
            seen: seen.into(),
            start_permits: Semaphore::new(STARTS_AT_ONCE),
            cas_permit: tokio::sync::Mutex::new(()),
            addresses: Mutex::default(),
        }
    }

    pub(crate) fn name(&self) -> &HostName {
        &self.config.name
    }

    /// The links that traffic to `host` crosses.
    pub(crate) fn links_to(&self, host: &HostName) -> Vec<Arc<PriorityTokenBucket>> {
        self.links.toward(host)
    }

    /// Runs `work` on the deciding thread, to its end even if the caller goes away.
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
