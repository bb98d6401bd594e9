//! [`Controller`], which the HTTP handlers and the background tasks share.
//!
//! They use it in three ways:
//! - To read, they call [`Controller::read`], after [`Controller::catch_up`] if the result has to
//!   be linearizable.
//! - To change the registry, they give [`Controller::decide`] a function that builds the update.
//! - To wait for a condition, they call [`Controller::until`].

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use jiff::Timestamp;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewater_api::Disk;
use tidewater_api::agent::RegistryMark;
use tidewater_cluster::fleet::UP_SECONDS;
use tidewater_cluster::store::{Generation, Incompatible, RegistryUpdate, RequestEntry};
use tidewater_cluster::{ANSWER_SECONDS, ApiError, ApiResult, Cluster, Policy, State};
use tidewater_ownership::{DiskId, DiskName, DiskRecord, HostName, MoveId};
use tidewater_policy::events::Order;
use tidewater_policy::facts::moves::{have_sources_reported, is_move_reported};
use tidewater_policy::facts::standbys;
use tidewater_policy::moves::{self, LAST_REPORT_TIMEOUT};
use tidewater_policy::views;
use tidewater_registry::Revision;
use tidewater_transport::{Identity, Security};
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::agenda::Agenda;
use crate::config::Config;
use crate::followers::{Followers, StrandedHosts};
use crate::inbox::Inbox;
use crate::live_state::LiveState;
use crate::order_watchers::{OrderWatchers, Subscription};
use crate::relay::Relay;
use crate::request_locks::RequestLocks;
use crate::shared_check::SharedCheck;
use crate::store::{COMMITS_AT_ONCE, Store};
use crate::verifications::Verifications;

/// How long a request waits for the catalog to catch up with the registry before its client is told
/// to try again. The value is a judgement, and was not measured.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a request waits for a roll call. It lets a silent host be found down, and the others
/// report once more.
const SETTLE_SECONDS: f64 = UP_SECONDS + 2.0;
/// How often a waiting request polls the soft state, which changes too often for notifications. The
/// value is a judgement: it adds no delay that an operator would notice.
const LOOK_INTERVAL: Duration = Duration::from_millis(20);
/// The shortest time between two polls. Without it, every waiting request would look after
/// every transaction.
const LOOK_INTERVAL_MIN: Duration = Duration::from_millis(1);
/// That time is added once more for this many requests that are polling, so that all together poll no
/// more often than these would. It rises to at most the next value. Both are judgements.
const POLLERS_AT_FULL_RATE: usize = 8;
const CROWDED_LOOK_INTERVAL_MAX: Duration = Duration::from_millis(500);
/// How often a request is decided again after a conflict before its client is told to try again.
/// The value is only a bound, and was not tuned.
pub(crate) const CONFLICTS_MAX: usize = 32;

/// One controller process: its configuration, its connection to the registry, and its [`State`].
///
/// A change of the state is never held open across an `.await`, and must be brief, because every report waits for it.
#[derive(Debug)]
pub(crate) struct Controller {
    pub config: Config,
    pub security: Security,
    /// Where the other controllers reach this one.
    pub address: String,
    pub store: Store,
    /// The HTTP client for other controllers.
    pub peers: reqwest::Client,
    pub relay: Relay,
    /// The checks of [`Controller::catch_up_together`].
    pub catch_ups: SharedCheck<ApiResult<()>>,
    pub state: LiveState,
    /// The runtime of everything that is in none of the [`lanes`](crate::lanes).
    pub runtime: tokio::runtime::Handle,
    /// What [`Controller::is_fleet_large`] returns. The registry watch sets it.
    pub has_large_fleet: AtomicBool,
    /// The revision of the registry that the catalog has reached. It is `None` before the first
    /// load, and from when the store has started cold until the catalog has been loaded again.
    pub cached_revision: watch::Sender<Option<Revision>>,
    /// When the registry last answered, and was not full.
    pub confirmed_at: Mutex<Option<Instant>>,
    /// How the members of etcd were secured when they were last inspected.
    pub inspections: Mutex<Vec<tidewater_registry::Inspection>>,
    pub postdated: crate::postdated::Postdated,
    /// Which controller leads, as far as this one knows.
    pub leader: watch::Sender<Leader>,
    /// Whether the leader lives, and only this controller cannot reach it.
    pub is_cut_off: watch::Sender<bool>,
    pub followers: Followers,
    /// The addresses of the other followers, as the last leader has listed them.
    pub fellows: Mutex<Vec<String>>,
    pub warm_start: crate::warm_start::WarmStart,
    /// The last agent of a version that is no longer supported to have called, and when it did.
    pub old_caller: Mutex<Option<(String, Instant)>>,
    pub stranded_hosts: StrandedHosts,
    /// Set by the registry watch once it has found that this version must not use the registry.
    pub incompatible: watch::Sender<Option<Incompatible>>,
    order_watchers: OrderWatchers,
    /// Each call of [`Controller::until`] holds a clone, so that they can be counted.
    pollers: Arc<()>,
    /// Makes the registry watch check at once whether the store has started cold.
    pub suspect_restart: Notify,
    pub agenda: Agenda,
    /// Notified whenever the reconciler has looked at something: at once after a change of a group, an intent or a
    /// host, and four times a second while any of them waits.
    pub reconciled: watch::Sender<()>,
    /// Held for a round of planning, so that two rounds do not allot the same bandwidth or space.
    pub planning: tokio::sync::Mutex<()>,
    /// Held while a rebalancing is planned and stored, or cancelled.
    pub rebalancing: tokio::sync::Mutex<()>,
    /// Held while an evacuation is checked and stored, so that two orders do not count on the same room.
    pub ordering_evacuation: tokio::sync::Mutex<()>,
    /// Held for a check of the alerts, so that an older result never overwrites a newer one. It counts them.
    pub alerting: Mutex<usize>,
    pub inbox: Inbox,
    pub may_lack_space: crate::signals::Suspects,
    pub request_locks: RequestLocks,
    pub rollouts: crate::signals::Signals,
    pub verifications: Verifications,
    /// Limits how many requests may claim epochs at once. An agent claims all of its disks when it
    /// starts, and the limit leaves the registry room for handoffs and operators' requests.
    pub claim_permits: Semaphore,
}

/// Which controller leads, as far as this one knows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Leader {
    /// No controller leads, or the leader is out of reach.
    Unknown,
    /// This controller leads.
    This,
    /// The controller at this address leads.
    Other(String),
}

/// Who sent a request, and how the request is recognised if it arrives again.
#[derive(Clone, Debug, Default)]
pub(crate) struct Caller {
    /// The name that is logged with each change that the caller makes.
    pub name: String,
    /// The id that the client gives to every attempt at the same request.
    pub request: Option<uuid::Uuid>,
    /// A digest of the request, if it is an operator's change. It is the same in every attempt.
    pub digest: Option<String>,
    /// Whether an earlier attempt at this request may still be in progress somewhere.
    pub is_retry: bool,
    /// Whether the request may be carried out again when the result of an earlier attempt is lost.
    pub is_idempotent: bool,
    /// Where the registry stood before the first attempt, if the client says so.
    pub first_mark: Option<RegistryMark>,
    /// Where the registry stood when this attempt first made a change, or found an earlier result.
    pub decided_at: Arc<OnceLock<RegistryMark>>,
    /// Set once this attempt has stored a result under the request's id, or has found one.
    pub has_result: Arc<OnceLock<()>>,
    /// Set if this attempt's error says what has become of its change, and so holds whatever earlier ones did.
    pub has_failed_for_good: Arc<OnceLock<()>>,
    /// Set once this attempt has found that the result may have been lost, as every later one would.
    pub has_lost_result: Arc<OnceLock<()>>,
    /// The certificate that the request was made with. There is none without TLS.
    pub certificate: Option<Identity>,
    /// Without TLS, the address that the request came from, before any controller forwarded it.
    pub address: Option<IpAddr>,
    /// What the log of events is to say, if the request is an operator's change.
    pub order: Option<Arc<Order>>,
}

impl Caller {
    /// The same caller with no request id, for steps that are harmless to repeat and so need no
    /// stored result.
    pub(crate) fn without_request(&self) -> Self {
        Self {
            request: None,
            has_result: Arc::default(),
            has_failed_for_good: Arc::default(),
            has_lost_result: Arc::default(),
            ..self.clone()
        }
    }

    /// The result that another try of this request has stored, or a refusal if its id is another request's.
    pub(crate) fn earlier_result(&self, cluster: &Cluster) -> Option<ApiResult<serde_json::Value>> {
        let id = self.request?;
        let earlier = cluster.catalog.requests.get(&id)?;
        let is_anothers = earlier.digest.is_some() && earlier.digest != self.digest;
        Some(match is_anothers || id == RequestEntry::EXPIRY {
            true => Err(reused_id()),
            false => earlier.result.clone().map_err(ApiError),
        })
    }

    /// Whether this try may still change anything, because no other try has stored a result, or may have.
    /// Every step that comes before the request's [`Controller::decide`] must check this.
    pub(crate) fn may_act(&self, cluster: &Cluster) -> bool {
        let is_stored = |id| cluster.catalog.requests.contains_key(&id);
        !self.request.is_some_and(is_stored) && !self.may_have_lost_result(cluster)
    }

    /// Adds to `update` the request's `outcome`, and its order if that is carried out.
    pub(crate) fn record<T: Serialize>(
        &self,
        mut update: RegistryUpdate,
        outcome: &ApiResult<T>,
    ) -> ApiResult<RegistryUpdate> {
        let result = match outcome {
            Ok(result) => Ok(serde_json::to_value(result).map_err(ApiError::invalid)?),
            Err(refusal) => Err(refusal.0.clone()),
        };
        if let (Some(order), Ok(result)) = (&self.order, &result) {
            update = order.add_to(update, result);
        }
        let Some(id) = &self.request else {
            return Ok(update);
        };
        let entry = RequestEntry {
            at: Timestamp::now(),
            result,
            digest: self.digest.clone(),
        };
        Ok(update.replace(id, None, &entry))
    }

    /// Notes that the update from [`Caller::record`], which was decided at `mark`, has been committed.
    pub(crate) fn note_stored(&self, mark: RegistryMark) {
        self.order.iter().for_each(|order| order.set_recorded());
        self.decided_at.get_or_init(|| mark);
        self.has_result.get_or_init(|| ());
    }

    /// Whether the registry may have forgotten an earlier try, which must not be repeated.
    fn may_have_lost_result(&self, cluster: &Cluster) -> bool {
        self.is_retry && !self.is_idempotent && cluster.catalog.may_lack_result(self.first_mark)
    }
}

fn reused_id() -> ApiError {
    ApiError::invalid(
        "this idempotency key was used for another request. Give each request a new one",
    )
}

impl Controller {
    pub(crate) fn new(config: Config, security: Security, address: String, store: Store) -> Self {
        let mut state = State::new(
            security.is_tls(),
            config.waive_after,
            config.replace_standby_after.0,
            Policy {
                fill_max: config.fill_max,
                overcommit_max: config.overcommit_max,
            },
        );
        state.soak = config.soak;
        state.fleet.health.patience = config.avoid_slow_after.0.map(|it| it.as_secs_f64());
        Self {
            peers: tidewater_api::wire::http_client(&security),
            relay: Relay::new(&security),
            catch_ups: SharedCheck::new(),
            rebalancing: tokio::sync::Mutex::default(),
            state: LiveState::new(state),
            runtime: tokio::runtime::Handle::current(),
            has_large_fleet: AtomicBool::new(false),
            config,
            security,
            address,
            store,
            cached_revision: watch::Sender::new(None),
            confirmed_at: Mutex::new(None),
            inspections: Mutex::default(),
            postdated: Default::default(),
            leader: watch::Sender::new(Leader::Unknown),
            is_cut_off: watch::Sender::new(false),
            followers: Followers::default(),
            fellows: Mutex::default(),
            warm_start: Default::default(),
            old_caller: Mutex::default(),
            stranded_hosts: StrandedHosts::default(),
            incompatible: watch::Sender::new(None),
            order_watchers: OrderWatchers::default(),
            pollers: Arc::default(),
            suspect_restart: Notify::new(),
            agenda: Agenda::default(),
            reconciled: watch::Sender::new(()),
            planning: tokio::sync::Mutex::new(()),
            ordering_evacuation: tokio::sync::Mutex::new(()),
            request_locks: RequestLocks::default(),
            rollouts: Default::default(),
            verifications: Verifications::default(),
            alerting: Mutex::new(0),
            inbox: Inbox::default(),
            may_lack_space: Default::default(),
            claim_permits: Semaphore::new(COMMITS_AT_ONCE),
        }
    }

    /// Waits until the catalog has every transaction that was committed before the call, so that
    /// what is read from it next is linearizable.
    pub(crate) async fn catch_up(&self) -> ApiResult<()> {
        let known = *self.cached_revision.borrow();
        let head = self.store.head().await?;
        if known > Some(head) {
            self.suspect_restart.notify_one();
            return Err(ApiError::unavailable(
                "the registry has gone backwards, and is being read again",
            ));
        }
        self.reach(head).await?;
        let generation = self.read(|cluster| cluster.catalog.generation.clone());
        self.expect_run(&generation.map(|current| current.value).unwrap_or_default())
            .await
    }

    /// Returns once this controller has found that it must not use the registry.
    pub(crate) async fn until_incompatible(&self) -> Incompatible {
        let mut incompatible = self.incompatible.subscribe();
        let found = incompatible.wait_for(Option::is_some).await.ok();
        (found.and_then(|why| why.clone())).expect("the controller holds the sender")
    }

    /// Fails if the store has started cold since `generation` began.
    pub(crate) async fn expect_run(&self, generation: &Generation) -> ApiResult<()> {
        let checked = self.store.expect_run(&generation.identity).await;
        checked.inspect_err(|_| self.suspect_restart.notify_one())
    }

    /// Waits until the catalog has reached `revision`.
    pub(crate) async fn reach(&self, revision: Revision) -> ApiResult<()> {
        let mut cached = self.cached_revision.subscribe();
        match timeout(
            CATCH_UP_TIMEOUT,
            cached.wait_for(|now| *now >= Some(revision)),
        )
        .await
        {
            Ok(Ok(_)) => Ok(()),
            _ => Err(self.lacks_registry("this controller has fallen behind the registry")),
        }
    }

    /// The error for something that may follow from the store's refusals. It gives the reasons for those too.
    pub(crate) fn lacks_registry(&self, failure: &str) -> ApiError {
        ApiError::unavailable(self.store.registry.explain(failure))
    }

    /// Catches up with the registry and then reads, so the result is linearizable.
    pub(crate) async fn read_current<T>(
        &self,
        look: impl FnOnce(&Cluster) -> ApiResult<T>,
    ) -> ApiResult<T> {
        self.catch_up().await?;
        self.scan(look)
    }

    /// Like [`Controller::read`], but first makes the statistics of ended moves final in the
    /// registry, so that no later report or leader can change what was shown. A caller that shows a
    /// single move names it as `only`, and then does not wait for the others.
    pub(crate) async fn read_moves<T>(
        &self,
        only: Option<MoveId>,
        look: impl Fn(&Cluster) -> ApiResult<T>,
    ) -> ApiResult<T> {
        let deadline = Instant::now() + LAST_REPORT_TIMEOUT;
        for _ in 0..CONFLICTS_MAX {
            let time_left = deadline.saturating_duration_since(Instant::now());
            self.wait_at_most(time_left, |cluster| {
                !moves::awaits_last_report(cluster, only)
            })
            .await;
            // The answer has the very figures that are then stored. In a large evacuation, a later look
            // would find that further moves have ended.
            let (answer, unstored) =
                self.scan(|cluster| (look(cluster), moves::finalize_stats(cluster, only)));
            let stored = self.store.commit_all(unstored, "controller").await?;
            self.reach(stored.latest).await?;
            if stored.conflicts == 0 {
                return answer;
            }
            self.catch_up().await?;
        }
        Err(ApiError::unavailable("too many moves ended meanwhile"))
    }

    /// Has `hosts` report at once, and not within a second.
    pub(crate) fn ask_for_reports(&self, hosts: &BTreeSet<HostName>) {
        if !hosts.is_empty() {
            let mut state = self.state.write();
            let now = state.fleet.now();
            (state.fleet.report_asked_at).extend(hosts.iter().map(|host| (host.clone(), now)));
            drop(state);
            self.notify(hosts);
        }
    }

    /// Commits the update that `decision` builds from the current state, and decides again after a
    /// conflict, while the update is held back, and once it has its turn if it takes room.
    ///
    /// The result is stored with the update under the request's id, so a request that arrives again
    /// gets the same result. The refusal of a retry is stored too, which stops an earlier attempt
    /// from taking effect after the client was told that the request had failed.
    ///
    /// If the result may have been lost with the registry, only an idempotent request is carried out
    /// again. The outcome of any other is unknown.
    pub(crate) async fn decide<T: Serialize + DeserializeOwned>(
        &self,
        caller: &Caller,
        decision: impl Fn(&Cluster) -> ApiResult<(RegistryUpdate, T)>,
    ) -> ApiResult<T> {
        self.decide_in(None, caller, decision).await
    }

    /// Like [`Controller::decide`], for updates that would conflict with all others in their `queue`. One that is held
    /// back gives its place up meanwhile.
    pub(crate) async fn decide_in<T: Serialize + DeserializeOwned>(
        &self,
        queue: Option<&tokio::sync::Mutex<()>>,
        caller: &Caller,
        decision: impl Fn(&Cluster) -> ApiResult<(RegistryUpdate, T)>,
    ) -> ApiResult<T> {
        let mut place = None;
        let requested_at = Some(self.read(|cluster| cluster.fleet.stamp()));
        let (began, mut conflicts, mut turn) = (Instant::now(), 0, None);
        let mut has_queued = false;
        while conflicts < CONFLICTS_MAX {
            // The catalog has had all that came before this request, and whoever it has queued behind has waited for theirs.
            if !std::mem::take(&mut has_queued) {
                self.catch_up().await?;
            }
            let (mark, (update, outcome)) = {
                let state = self.state.view();
                let cluster = Cluster {
                    requested_at,
                    ..state.current()
                };
                let mark = cluster.catalog.mark();
                if let Some(earlier) = caller.earlier_result(&cluster) {
                    caller.decided_at.get_or_init(|| mark);
                    caller.has_result.get_or_init(|| ());
                    return serde_json::from_value(earlier?).map_err(|_| reused_id());
                }
                if caller.may_have_lost_result(&cluster) {
                    caller.has_lost_result.get_or_init(|| ());
                    return Err(ApiError::unavailable(
                        "the registry has restarted or has deleted old results, and has no record of \
                         whether an earlier try took effect, so the request is not carried out again",
                    ));
                }
                let decided = match decision(&cluster) {
                    Ok((update, result)) => (update, Ok(result)),
                    Err(refusal)
                        if refusal.is_refusal() && caller.is_retry && caller.request.is_some() =>
                    {
                        (cluster.new_update(), Err(refusal))
                    }
                    Err(failure) => return Err(failure),
                };
                (mark, decided)
            };
            if let Some(why) = update.why_held_back() {
                (turn, place) = (None, None);
                pause_for_answer(began, why).await?;
                continue;
            } else if let Some(queue) = queue.filter(|_| place.is_none()) {
                (place, has_queued) = (Some(queue.lock().await), true);
                continue;
            } else if update.takes_room() && turn.is_none() {
                (turn, has_queued) = (Some(self.planning.lock().await), true);
                continue;
            }
            let update = caller.record(update, &outcome)?;
            if let Some(revision) = self.store.commit(update, &caller.name).await? {
                caller.note_stored(mark);
                self.reach(revision).await?;
                return outcome;
            }
            conflicts += 1;
        }
        Err(ApiError::unavailable(
            "too many other changes came in between",
        ))
    }

    /// Does `work`, which makes its changes in steps of its own, and stores its result under the request's
    /// id. A try that arrives afterwards gets that result, and does nothing.
    pub(crate) async fn once<T: Clone + Serialize + DeserializeOwned>(
        &self,
        caller: &Caller,
        work: impl Future<Output = ApiResult<T>>,
    ) -> ApiResult<T> {
        let _turn = self.request_locks.take_turn(caller).await;
        let may_act = self.read_current(|cluster| Ok(caller.may_act(cluster)));
        let outcome = match may_act.await? {
            true => Ok(work.await?),
            false => Err(ApiError::unavailable("another try has come first")),
        };
        self.decide(caller, |cluster| {
            Ok((cluster.new_update(), outcome.clone()?))
        })
        .await
    }

    /// Commits the updates in any order, and waits until the catalog contains them. An update that
    /// conflicts is dropped, and the caller's next round decides it again. `by` is for the log.
    pub(crate) async fn commit_all(&self, updates: Vec<RegistryUpdate>, by: &str) -> ApiResult<()> {
        let stored = self.store.commit_all(updates, by).await?;
        self.reach(stored.latest).await
    }

    /// Polls the cluster until `look` returns something. The caller must bound the wait.
    pub(crate) async fn until<T>(&self, mut look: impl FnMut(&Cluster) -> Option<T>) -> T {
        let mut cached = self.cached_revision.subscribe();
        let pollers = Arc::clone(&self.pollers);
        loop {
            if let Some(found) = self.read(&mut look) {
                return found;
            }
            let crowd = Arc::strong_count(&pollers) / POLLERS_AT_FULL_RATE;
            let pause = LOOK_INTERVAL_MIN * u32::try_from(crowd + 1).unwrap_or(u32::MAX);
            sleep(pause.min(CROWDED_LOOK_INTERVAL_MAX)).await;
            timeout(LOOK_INTERVAL, cached.changed()).await.ok();
        }
    }

    /// Waits for `condition`, but for no longer than `limit`. Returns whether the condition holds.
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

    /// Gives the hosts time to report to a new leader, before their silence counts against them,
    /// and gives a new generation time to settle the records.
    pub(crate) async fn await_hosts(&self) {
        let is_awaited = |cluster: &Cluster, host: &HostName| {
            !cluster.is_up(host)
                && !cluster.is_known_down(host)
                && cluster.catalog.hosts.contains_key(host)
        };
        let find = |cluster: &Cluster| {
            let mut hosts = cluster.catalog.hosts.keys();
            hosts.find(|host| is_awaited(cluster, host)).cloned()
        };
        self.await_reports(none_left(find, is_awaited)).await;
        let is_settling = |cluster: &Cluster| {
            let mut unsettled = cluster.catalog.records(cluster.catalog.unsettled());
            cluster.leading
                && cluster.seconds_in_generation() < SETTLE_SECONDS
                && unsettled.any(|record| cluster.waiting(record).is_none())
        };
        self.until(|cluster| (!is_settling(cluster)).then_some(()))
            .await;
    }

    /// Gives the roll call of a disk that is not served time to say what the disk waits for.
    pub(crate) async fn await_roll_call(&self, disk: &DiskName) {
        let asked_at = self.read(|cluster| cluster.now);
        let is_clear = |cluster: &Cluster| {
            cluster.catalog.named(disk).is_none_or(|record| {
                let open = cluster.fleet.roll_calls.open.get(&record.id);
                let is_served = cluster.is_serving(record)
                    && cluster.has_reported_since(&record.owner.host, asked_at);
                match open.filter(|open| open.waiting.is_some()) {
                    Some(open) => open.question.record == record.version && open.is_complete,
                    None => is_served,
                }
            })
        };
        let limit = Duration::from_secs_f64(SETTLE_SECONDS);
        self.wait_at_most(limit, is_clear).await;
    }

    /// Gives the hosts time to tell a new leader about their moves and standbys, before progress
    /// and lag are shown.
    pub(crate) async fn await_figures(&self) {
        let is_awaited = |cluster: &Cluster, disk: &DiskId| {
            cluster.catalog.disks.get(disk).is_some_and(|record| {
                (record.moving.is_some() || record.standby.is_some())
                    && !has_figures(cluster, record)
            })
        };
        let find = |cluster: &Cluster| {
            let index = &cluster.catalog.index;
            let mut busy = index.moving.iter().chain(&index.protected);
            busy.find(|disk| is_awaited(cluster, disk)).copied()
        };
        self.await_reports(none_left(find, is_awaited)).await;
    }

    /// Like [`Controller::await_figures`], for one disk.
    pub(crate) async fn await_figures_of(&self, disk: &DiskName) {
        self.await_reports(|cluster| {
            (cluster.catalog.named(disk)).is_none_or(|record| has_figures(cluster, record))
        })
        .await;
    }

    /// Gives the sources of moves time to tell a new leader what they have sent, before moves are
    /// shown.
    pub(crate) async fn await_move_stats(&self) {
        self.await_reports(|cluster| {
            (cluster.moves_under_way()).all(|(record, _)| has_figures(cluster, record))
        })
        .await;
        self.await_reports(have_sources_reported).await;
    }

    /// Gives the source of move `id` time to tell a new leader what the move has sent.
    pub(crate) async fn await_move_report(&self, id: MoveId) {
        self.await_reports(|cluster| {
            let Some(entry) = cluster.catalog.moves.get(&id) else {
                return true;
            };
            match (cluster.under_way(entry), &entry.ending) {
                (Some((record, _)), _) => is_move_reported(cluster, record),
                (None, Some(ending)) => {
                    ending.are_stats_final || cluster.host_status(&entry.from).is_some()
                }
                (None, None) => true,
            }
        })
        .await;
    }

    /// Returns a disk. If its owner and standby have just exchanged roles, this first gives the
    /// former owner a moment to report as the new standby.
    pub(crate) async fn disk_after_role_change(&self, name: &DiskName) -> ApiResult<Disk> {
        let show = |cluster: &Cluster| match cluster.record(name) {
            Ok(record) if standbys::awaits_successor(cluster, record) => None,
            found => Some(found.map(|record| views::disk(cluster, record))),
        };
        match self.read(show) {
            Some(shown) => shown,
            None => self.until(show).await,
        }
    }

    /// Finds out whether this process was paused, before the hosts' silence is held against them.
    pub(crate) fn notice_pause(&self) {
        if !self.read(|cluster| cluster.fleet.has_long_listened()) {
            self.state.write().fleet.notice_pause();
        }
    }

    /// Waits until `are_in` holds, or until this leader has listened for long enough that every
    /// host which is up must have reported.
    async fn await_reports(&self, mut are_in: impl FnMut(&Cluster) -> bool) {
        if self.read(|cluster| cluster.fleet.has_long_listened()) {
            return;
        }
        self.state.write().fleet.notice_pause();
        let mut is_over = |cluster: &Cluster| {
            !cluster.leading || cluster.seconds_listening() >= UP_SECONDS || are_in(cluster)
        };
        self.until(|cluster| is_over(cluster).then_some(())).await;
    }

    /// Returns what is notified when the orders of `host` may have changed.
    pub(crate) fn subscribe(&self, host: &HostName) -> Subscription<'_> {
        self.order_watchers.subscribe(host)
    }

    /// Wakes the requests that wait for new orders for any of `hosts`.
    pub(crate) fn notify<'a>(&self, hosts: impl IntoIterator<Item = &'a HostName>) {
        let hosts = hosts.into_iter();
        (self.order_watchers).notify(hosts.inspect(|host| self.may_lack_space.add(host)));
    }

    /// Wakes every request that waits for new orders.
    pub(crate) fn notify_all(&self) {
        self.order_watchers.notify_all();
    }
}

/// Pauses before an update that is held back, for the reason `why`, is decided again. Fails if its request, which
/// `began` then, has waited for longer than any one answer takes.
pub(crate) async fn pause_for_answer(began: Instant, why: &str) -> ApiResult<()> {
    let waited = began.elapsed();
    if waited.as_secs_f64() > ANSWER_SECONDS + UP_SECONDS {
        return Err(ApiError::unavailable(why));
    }
    sleep((waited / 8).clamp(LOOK_INTERVAL / 4, 10 * LOOK_INTERVAL)).await;
    Ok(())
}

/// Returns a poll for the time when `find` finds nothing that `is_awaited`. It searches again only once the last find
/// has arrived. Reports come in random order, so that is about ten searches for 25,000 standbys.
fn none_left<T>(
    find: impl Fn(&Cluster) -> Option<T>,
    is_awaited: impl Fn(&Cluster, &T) -> bool,
) -> impl FnMut(&Cluster) -> bool {
    let mut found = None;
    move |cluster| {
        found = (found.take().filter(|it| is_awaited(cluster, it))).or_else(|| find(cluster));
        found.is_none()
    }
}

/// Whether this leader has had the reports that show the disk's owner, lag and progress.
fn has_figures(cluster: &Cluster, record: &DiskRecord) -> bool {
    standbys::is_lag_reported(cluster, record) && is_move_reported(cluster, record)
}
