//! What every part of the agent shares, and the news of each disk.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_api::agent::{Located, RackGrant, RegistryMark, SwapRequest};
use tidewater_api::{Client, ClientError};
use tidewater_mirror::Link;
use tidewater_ownership::{Change, CopyId, DiskId, DiskName, HostName, Position, Record, Reign};
use tidewater_transport::Security;
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore, watch};

use crate::config::Config;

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
    pub start_turns: Semaphore,
    /// Swaps that are not urgent go one at a time, or a fleet that starts would swamp the registry.
    swap_turn: tokio::sync::Mutex<()>,
    addresses: Mutex<HashMap<HostName, String>>,
    uplink: Arc<Link>,
    rack_link: Arc<Link>,
    other_racks: Mutex<Vec<HostName>>,
}

/// A disk's record, as last heard of.
#[derive(Clone, Debug)]
pub(crate) struct Briefing {
    pub generation: u64,
    pub record: Arc<Record>,
    /// Where this host's copies have been seen. Only orders tell that.
    pub witnessed: Option<BTreeMap<CopyId, Position>>,
}

/// News of one disk comes by several ways, in any order. This keeps the newest.
#[derive(Clone, Debug, Default)]
pub(crate) struct News {
    newest: watch::Sender<Option<Briefing>>,
    /// That of the highest epoch. It outlasts a restored registry's older records, to correct them.
    reign: Arc<Mutex<Option<Reign>>>,
}

/// Pauses between tries, longer each time.
#[derive(Debug)]
pub(crate) struct Backoff {
    next: Duration,
    longest: Duration,
}

impl Context {
    pub(crate) fn new(
        config: Config,
        security: Security,
        client: Client,
        seen: RegistryMark,
    ) -> Self {
        let uplink = Arc::new(Link::new(config.uplink));
        Self {
            config,
            security,
            client,
            incarnation: fastrand::u64(..),
            runtime: Handle::current(),
            report_due: Notify::new(),
            reported_at: None.into(),
            reports_to: 0.into(),
            seen: seen.into(),
            start_turns: Semaphore::new(STARTS_AT_ONCE),
            swap_turn: tokio::sync::Mutex::new(()),
            addresses: Mutex::default(),
            uplink,
            rack_link: Arc::default(),
            other_racks: Mutex::default(),
        }
    }

    pub(crate) fn name(&self) -> &HostName {
        &self.config.name
    }

    pub(crate) fn address_of(&self, host: &HostName) -> Option<String> {
        self.addresses.lock().get(host).cloned()
    }

    pub(crate) fn note(&self, mark: RegistryMark, peers: BTreeMap<HostName, String>) {
        let mut seen = self.seen.lock();
        *seen = mark.max(*seen);
        self.addresses.lock().extend(peers);
    }

    pub(crate) fn set_rack_grant(&self, grant: Option<RackGrant>) {
        self.rack_link.set_rate(grant.as_ref().map(|grant| grant.bytes_per_second));
        *self.other_racks.lock() = grant.map(|grant| grant.other_racks).unwrap_or_default();
    }

    /// The links that traffic to `host` crosses.
    pub(crate) fn links_to(&self, host: &HostName) -> Vec<Arc<Link>> {
        let rack = self.other_racks.lock().contains(host).then_some(&self.rack_link);
        [&self.uplink].into_iter().chain(rack).cloned().collect()
    }

    pub(crate) fn is_in_touch(&self) -> bool {
        self.reported_at.lock().is_some_and(|at| at.elapsed() < Duration::from_secs(2))
    }

    /// Reads a disk's record as it is now. Any thread may ask.
    pub(crate) async fn locate(self: &Arc<Self>, disk: &DiskName) -> Result<Briefing, ClientError> {
        let (context, disk) = (Arc::clone(self), disk.clone());
        self.decide(async move { Ok(context.brief(context.client.locate(&disk).await?)) }).await
    }

    /// Asks until there is a verdict. `None` if the disk's record is gone.
    pub(crate) async fn swap(
        &self,
        disk: DiskId,
        change: Change,
        rivals: Vec<HostName>,
        is_urgent: bool,
    ) -> Option<(bool, Briefing)> {
        let mut request = SwapRequest { disk, change, seen: RegistryMark::default(), rivals };
        let mut backoff = Backoff::up_to(Duration::from_millis(400));
        let mut last_error = None;
        loop {
            let turn = if is_urgent { None } else { Some(self.swap_turn.lock().await) };
            request.seen = *self.seen.lock();
            let answer = self.client.swap(self.name(), &request).await;
            drop(turn);
            match answer {
                // A restored registry may have been told that this was not won, and give it to another.
                Ok(answer) if answer.located.mark.generation < *self.reports_to.lock() => {}
                Ok(answer) => return Some((answer.won, self.brief(answer.located))),
                Err(error) if error.is_not_found() => return None,
                Err(error) if last_error.is_none() => {
                    tracing::warn!(%disk, change = ?request.change, %error, "no verdict yet; asking again");
                    last_error = Some(error);
                }
                Err(_) => {}
            }
            backoff.pause().await;
        }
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

    fn brief(&self, Located { mark, record, peers }: Located) -> Briefing {
        self.note(mark, peers);
        Briefing { generation: mark.generation, record: Arc::new(record), witnessed: None }
    }
}

impl Briefing {
    /// The epoch counts for a record that was worked out from a verdict, whose version may be low.
    fn age(&self) -> impl Ord + use<> {
        (self.generation, self.record.epoch, self.record.version, self.witnessed.is_some())
    }
}

impl News {
    pub(crate) fn learn(&self, briefing: Briefing) {
        let heard = briefing.record.reign();
        let mut reign = self.reign.lock();
        *reign = reign.filter(|known| known.epoch > heard.epoch).or(Some(heard));
        drop(reign);
        self.newest.send_if_modified(|known| {
            let is_news = known.as_ref().is_none_or(|known| briefing.age() >= known.age());
            if is_news {
                *known = Some(briefing);
            }
            is_news
        });
    }

    /// A record that did not come from a controller.
    pub(crate) fn overhear(&self, record: Record) {
        if let Some(known) = self.briefing().filter(|known| known.record.id == record.id) {
            self.learn(Briefing { record: Arc::new(record), witnessed: None, ..known });
        }
    }

    pub(crate) fn briefing(&self) -> Option<Briefing> {
        self.newest.borrow().clone()
    }

    pub(crate) fn record(&self) -> Option<Arc<Record>> {
        self.newest.borrow().as_ref().map(|briefing| Arc::clone(&briefing.record))
    }

    pub(crate) fn subscribe(&self) -> watch::Receiver<Option<Briefing>> {
        self.newest.subscribe()
    }

    pub(crate) fn reign(&self) -> Option<Reign> {
        *self.reign.lock()
    }
}

impl Backoff {
    pub(crate) fn up_to(longest: Duration) -> Self {
        Self { next: Duration::from_millis(10), longest }
    }

    /// With jitter, so that a fleet that failed together doesn't come back together.
    pub(crate) async fn pause(&mut self) {
        tokio::time::sleep(self.next.mul_f64(0.5 + fastrand::f64() / 2.0)).await;
        self.next = self.longest.min(2 * self.next);
    }
}

#[cfg(test)]
mod tests;
