//! What the handlers and the duties share, and the three ways in which they use it: catch up and
//! read, decide and commit, or wait.

use std::collections::HashMap;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use jiff::Timestamp;
use parking_lot::{Mutex, RwLock};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewater_api::Disk;
use tidewater_ownership::{DiskName, HostName, MoveId};
use tidewater_registry::Revision;
use tidewater_transport::{Identity, Security};
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::{Cluster, State};
use crate::config::Config;
use crate::decide::LAST_REPORT_TIMEOUT;
use crate::failure::{ApiError, ApiResult};
use crate::fleet::UP_SECONDS;
use crate::inbox::Inbox;
use crate::store::{RegistryUpdate, RequestEntry, Store};
use crate::{assess, decide, render};

const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);
/// How often a waiting request looks at soft state, which changes too often to announce.
const LOOK_INTERVAL: Duration = Duration::from_millis(20);
/// Without this, every waiting request would take the lock after every transaction.
const LOOK_INTERVAL_MIN: Duration = Duration::from_millis(1);
pub(crate) const CONFLICTS_MAX: usize = 32;
const COMMITS_AT_ONCE: usize = 64;

#[derive(Debug)]
pub(crate) struct Controller {
    pub config: Config,
    pub security: Security,
    /// Where the other controllers reach this one.
    pub address: String,
    pub store: Store,
    pub peers: reqwest::Client,
    pub state: RwLock<State>,
    /// How far the catalog has got. `None` while it can't be trusted at all.
    pub cached_revision: watch::Sender<Option<Revision>>,
    /// When the registry last answered.
    pub confirmed_at: Mutex<Option<Instant>>,
    pub leader: watch::Sender<Leader>,
    /// Rung when a host's orders may have changed.
    order_watchers: Mutex<HashMap<HostName, watch::Sender<()>>>,
    pub suspect_restore: Notify,
    pub replan: Notify,
    /// Held for a round of planning, so that two rounds don't spend the same budget.
    pub planning: tokio::sync::Mutex<()>,
    /// Held for a check of the alerts, so that an older one never overwrites a newer.
    pub alerting: Mutex<()>,
    pub inbox: Inbox,
    /// Every disk is claimed when its agent starts. These leave the registry room for the rest.
    pub claim_permits: Semaphore,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Leader {
    /// There is none, or it is out of reach.
    Unknown,
    This,
    Other(String),
}

#[derive(Clone, Debug)]
pub(crate) struct Caller {
    /// For the log.
    pub name: String,
    pub request: Option<uuid::Uuid>,
    pub is_retry: bool,
    /// The certificate that the request was made with. There is none without TLS.
    pub certificate: Option<Identity>,
}

impl Caller {
    /// For steps that are harmless to repeat.
    pub(crate) fn without_request(&self) -> Self {
        Self {
            request: None,
            ..self.clone()
        }
    }
}

impl Controller {
    pub(crate) fn new(config: Config, security: Security, address: String, store: Store) -> Self {
        Self {
            peers: tidewater_api::wire::http_client(&security),
            state: RwLock::new(State::new(security.is_tls())),
            config,
            security,
            address,
            store,
            cached_revision: watch::Sender::new(None),
            confirmed_at: Mutex::new(None),
            leader: watch::Sender::new(Leader::Unknown),
            order_watchers: Mutex::default(),
            suspect_restore: Notify::new(),
            replan: Notify::new(),
            planning: tokio::sync::Mutex::new(()),
            alerting: Mutex::new(()),
            inbox: Inbox::default(),
            claim_permits: Semaphore::new(COMMITS_AT_ONCE),
        }
    }

    pub(crate) fn read<T>(&self, look: impl FnOnce(&Cluster) -> T) -> T {
        look(&self.state.read().current())
    }

    /// Waits until the catalog has every transaction that was committed before the call, so that
    /// what is read from it next is linearizable.
    pub(crate) async fn catch_up(&self) -> ApiResult<()> {
        let known = *self.cached_revision.borrow();
        let head = self.store.head().await?;
        if known > Some(head) {
            self.suspect_restore.notify_one();
            return Err(ApiError::unavailable(
                "the registry has gone backwards, and is being read again",
            ));
        }
        self.reach(head).await
    }

    pub(crate) async fn reach(&self, revision: Revision) -> ApiResult<()> {
        let mut cached = self.cached_revision.subscribe();
        match timeout(
            CATCH_UP_TIMEOUT,
            cached.wait_for(|now| *now >= Some(revision)),
        )
        .await
        {
            Ok(Ok(_)) => Ok(()),
            _ => Err(ApiError::unavailable(
                "this controller has fallen behind the registry",
            )),
        }
    }

    pub(crate) async fn read_current<T>(
        &self,
        look: impl FnOnce(&Cluster) -> ApiResult<T>,
    ) -> ApiResult<T> {
        self.catch_up().await?;
        self.read(look)
    }

    /// Like [`Controller::read`], once the figures of the moves that have ended are final in the
    /// registry. No later report and no later leader can then change what was shown. A reader that
    /// shows a single move names it as `only`, so as not to wait for others.
    pub(crate) async fn read_moves<T>(
        &self,
        only: Option<MoveId>,
        look: impl Fn(&Cluster) -> ApiResult<T>,
    ) -> ApiResult<T> {
        let deadline = Instant::now() + LAST_REPORT_TIMEOUT;
        for _ in 0..CONFLICTS_MAX {
            let time_left = deadline.saturating_duration_since(Instant::now());
            self.wait_at_most(time_left, |cluster| {
                !decide::awaits_last_report(cluster, only)
            })
            .await;
            let seen = self.read(|cluster| {
                let unstored = decide::finalize_stats(cluster, only);
                if unstored.is_empty() {
                    Ok(look(cluster))
                } else {
                    Err(unstored)
                }
            });
            match seen {
                Ok(answer) => return answer,
                Err(unstored) => self.commit_all(unstored, "controller").await?,
            }
            self.catch_up().await?;
        }
        Err(ApiError::unavailable("too many moves ended meanwhile"))
    }

    /// Commits what `decision` makes of the current state, deciding again after a conflict.
    ///
    /// The verdict is stored with the change, so a request that arrives again gets the same one.
    /// That includes the refusal of a retry, which keeps an earlier try from landing afterwards.
    pub(crate) async fn decide<T: Serialize + DeserializeOwned>(
        &self,
        caller: &Caller,
        decision: impl Fn(&Cluster) -> ApiResult<(RegistryUpdate, T)>,
    ) -> ApiResult<T> {
        for _ in 0..CONFLICTS_MAX {
            self.catch_up().await?;
            let (mut update, outcome) = {
                let state = self.state.read();
                let cluster = state.current();
                if let Some(earlier) = caller
                    .request
                    .and_then(|id| cluster.catalog.requests.get(&id))
                {
                    return serde_json::from_value(earlier.result.clone().map_err(ApiError)?)
                        .map_err(|_| {
                            ApiError::invalid("this request id was used for another request")
                        });
                }
                match decision(&cluster) {
                    Ok((update, result)) => (update, Ok(result)),
                    Err(refusal)
                        if refusal.is_refusal() && caller.is_retry && caller.request.is_some() =>
                    {
                        (cluster.new_update(), Err(refusal))
                    }
                    Err(failure) => return Err(failure),
                }
            };
            if let Some(id) = &caller.request {
                let outcome = match &outcome {
                    Ok(result) => Ok(serde_json::to_value(result).map_err(ApiError::invalid)?),
                    Err(refusal) => Err(refusal.0.clone()),
                };
                update = update.replace(
                    id,
                    None,
                    &RequestEntry {
                        at: Timestamp::now(),
                        result: outcome,
                    },
                );
            }
            if let Some(revision) = self.store.commit(update, &caller.name).await? {
                self.reach(revision).await?;
                return outcome;
            }
        }
        Err(ApiError::unavailable(
            "too many other changes came in between",
        ))
    }

    /// Commits each edit that still can be. What conflicts is for the next round to decide again.
    pub(crate) async fn commit_all(&self, updates: Vec<RegistryUpdate>, by: &str) -> ApiResult<()> {
        let commits: Vec<_> = updates
            .into_iter()
            .map(|update| self.store.commit(update, by))
            .collect();
        let outcomes = stream::iter(commits)
            .buffer_unordered(COMMITS_AT_ONCE)
            .collect::<Vec<_>>()
            .await;
        let revisions = outcomes.into_iter().collect::<ApiResult<Vec<_>>>()?;
        self.reach(revisions.into_iter().flatten().max().unwrap_or_default())
            .await
    }

    pub(crate) async fn until<T>(&self, mut look: impl FnMut(&Cluster) -> Option<T>) -> T {
        let mut cached = self.cached_revision.subscribe();
        loop {
            if let Some(found) = self.read(&mut look) {
                return found;
            }
            tokio::select! {
                _ = cached.changed() => sleep(LOOK_INTERVAL_MIN).await,
                () = sleep(LOOK_INTERVAL) => {}
            }
        }
    }

    /// Waits for `condition`, but for no longer than `patience`. Returns whether it holds.
    pub(crate) async fn wait_at_most(
        &self,
        limit: Duration,
        condition: impl Fn(&Cluster) -> bool,
    ) -> bool {
        timeout(
            limit,
            self.until(|cluster| condition(cluster).then_some(())),
        )
        .await
        .is_ok()
    }

    /// Gives the hosts time to report to a fresh leader, before their absence counts against them.
    pub(crate) async fn await_hosts(&self) {
        self.await_reports(|cluster| {
            let is_heard = |host| cluster.is_up(host) && !cluster.catalog.awaits(host);
            cluster.catalog.hosts.keys().all(is_heard)
        })
        .await;
    }

    /// Likewise, before progress and lag are shown: these need reports whose age is known.
    pub(crate) async fn await_figures(&self) {
        self.await_reports(|cluster| {
            let busy = cluster
                .catalog
                .index
                .moving
                .iter()
                .chain(&cluster.catalog.index.protected);
            cluster.catalog.records(busy).all(|record| {
                assess::is_lag_reported(cluster, record)
                    && assess::is_move_reported(cluster, record)
            })
        })
        .await;
    }

    /// Likewise, before moves are shown: only their sources know what they have sent.
    pub(crate) async fn await_move_stats(&self) {
        self.await_figures().await;
        self.await_reports(assess::have_sources_reported).await;
    }

    /// Gives the source of move `id` time to tell a fresh leader what the move has sent.
    pub(crate) async fn await_move_report(&self, id: MoveId) {
        self.await_reports(|cluster| {
            let under_way = cluster
                .catalog
                .moves
                .get(&id)
                .and_then(|entry| cluster.under_way(entry));
            under_way.is_none_or(|(record, _)| assess::is_move_reported(cluster, record))
        })
        .await;
    }

    /// A disk as the catalog has it, once a swap of its roles has settled.
    pub(crate) async fn disk_after_role_change(&self, name: &DiskName) -> ApiResult<Disk> {
        self.until(|cluster| match cluster.record(name) {
            Ok(record) if assess::awaits_successor(cluster, record) => None,
            found => Some(found.map(|record| render::disk(cluster, record))),
        })
        .await
    }

    async fn await_reports(&self, are_in: impl Fn(&Cluster) -> bool) {
        // Nearly always, so that a request to read need not wait for every other reader.
        if self.read(|cluster| cluster.fleet.has_long_listened()) {
            return;
        }
        self.state.write().fleet.notice_pause();
        let is_over = |cluster: &Cluster| {
            !cluster.leading || cluster.seconds_listening() >= UP_SECONDS || are_in(cluster)
        };
        self.until(|cluster| is_over(cluster).then_some(())).await;
    }

    /// Only for hosts that are registered, which bounds the table.
    pub(crate) fn subscribe(&self, host: &HostName) -> watch::Receiver<()> {
        self.order_watchers
            .lock()
            .entry(host.clone())
            .or_default()
            .subscribe()
    }

    pub(crate) fn notify<'a>(&self, hosts: impl IntoIterator<Item = &'a HostName>) {
        let order_watchers = self.order_watchers.lock();
        hosts
            .into_iter()
            .filter_map(|host| order_watchers.get(host))
            .for_each(|watcher| watcher.send_replace(()));
    }

    pub(crate) fn notify_all(&self) {
        self.order_watchers
            .lock()
            .values()
            .for_each(|watcher| watcher.send_replace(()));
    }
}
