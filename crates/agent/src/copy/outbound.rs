//! Keeps a stream running from an owner to each of its replicas.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::select_all;
use tidewater_mirror::{Error, Mirror, MirrorConfig, Place, Purpose, Status};
use tidewater_ownership::{
    CopyId, CopyLocation, CopyMachine, DiskRecord, Event, Role, StreamState,
};
use tidewater_volume::unblock;
use tokio::runtime::Handle;
use tokio::sync::{oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tracing::Instrument;

use super::change_records::{Departed, backlogs_to_keep};
use super::handle::{LocalCopy, Outgoing};
use super::operation::Operation;
use super::watchdog::{News, ReplicaWatchdog};
use crate::context::Backoff;
use crate::peer::handshake::{OwnerHistory, PeerRequest, PeerResponse, dial_for_version};
use crate::peer::socket_route::SocketRoute;
use crate::threads;

/// The longest pause between two tries to connect to a replica. It is a judgement.
const RETRY_MAX: Duration = Duration::from_millis(700);
/// How often a stream's thread is checked for being stuck. It is a judgement.
const THREAD_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A stream whose thread does not respond for this long counts as lost. A silent replica gets the
/// same time.
const THREAD_STUCK_AFTER: Duration = Duration::from_millis(1500);

/// The streams from an owner to its replicas.
///
/// A stream that has been told to stop may take any time to end, because its thread may be stuck.
/// Nothing here waits for that, so the copy's task stays free to act on its timeouts. A stream whose
/// thread is stuck counts as lost, so that the task releases the guests that wait for it.
pub(super) struct Streams {
    copy: Arc<LocalCopy>,
    running: BTreeMap<CopyId, Running>,
    /// The replicas whose streams have been told to stop, and have yet to end.
    stopping: Vec<CopyId>,
    /// Whether a stream is held back, because [`CopyMachine::may_start_stream`] forbids it.
    is_holding_back: bool,
    /// One task for each running or stopping stream. Each returns its replica.
    senders: JoinSet<CopyId>,
    /// Whether the volume may still track writes for a replica that has gone.
    needs_cleanup: bool,
    /// Makes the volume forget such replicas, and says whether that worked. No stream may start
    /// meanwhile, or its replica would be forgotten too. So this is never cancelled.
    cleanup: Operation<bool>,
    departed: Departed,
    /// Ends when a change record expires.
    expiry: Operation<()>,
}

struct Running {
    status: watch::Receiver<Status>,
    stop: CancellationToken,
    hang_up: watch::Sender<()>,
}

impl Streams {
    pub(super) fn new(copy: &Arc<LocalCopy>) -> Self {
        Self {
            copy: Arc::clone(copy),
            running: BTreeMap::new(),
            stopping: Vec::new(),
            is_holding_back: false,
            senders: JoinSet::new(),
            needs_cleanup: true,
            cleanup: Operation::default(),
            departed: Departed::default(),
            expiry: Operation::default(),
        }
    }

    /// Starts and stops streams to match `record`. What cannot be done yet is left for the call
    /// that follows [`Streams::changed`].
    pub(super) fn reconcile(&mut self, record: &DiskRecord, machine: &CopyMachine) {
        let wanted: Vec<_> = record
            .replica_locations()
            .map(|replica| replica.copy)
            .collect();
        self.stop_all_but(&wanted);
        let was_holding_back = std::mem::take(&mut self.is_holding_back);
        let mut heirs = (self.departed).heirs(record, self.copy.volume.tracker().as_deref());
        heirs.retain(|(_, heir)| !self.running.contains_key(heir));
        for replica in record.replica_locations() {
            let is_blocked = self.stopping.contains(&replica.copy)
                || self.cleanup.is_running()
                || heirs.iter().any(|(_, heir)| *heir == replica.copy);
            if !self.running.contains_key(&replica.copy) && !is_blocked {
                if machine.may_start_stream(replica.copy, &self.states()) {
                    self.start(replica, record);
                } else {
                    self.is_holding_back = true;
                }
            }
            if let Some(mirror) = self.copy.mirror(replica.copy) {
                mirror.configure(self.mirror_config(replica, record));
            }
        }
        if self.is_holding_back && !was_holding_back {
            tracing::info!("no new stream starts until the lost sync standby is back or dropped");
        }
        if !self.is_stopping() && !self.cleanup.is_running() {
            self.start_cleanup_if_due(record, heirs);
        }
        // A cleanup that began with an older record would drop a new backup's change record.
        if !self.cleanup.is_running() {
            let backups = Vec::from_iter(record.backups.iter().map(|backup| backup.id));
            self.copy.status.send_if_modified(|status| {
                std::mem::replace(&mut status.backups, backups) != status.backups
            });
        }
    }

    /// The cleanup also gives the change record of each retired copy among `heirs` to the replica beside it.
    fn start_cleanup_if_due(&mut self, record: &DiskRecord, heirs: Vec<(CopyId, CopyId)>) {
        let needs_cleanup = std::mem::take(&mut self.needs_cleanup);
        let Some(tracker) = self.copy.volume.tracker() else {
            return;
        };
        let (mut kept, expires_in) = backlogs_to_keep(&self.copy.context, record);
        kept.retain(|copy| heirs.iter().all(|(retired, _)| retired != copy));
        if let Some(time) = expires_in {
            self.expiry.start(sleep(time));
        }
        let mut peers = tracker.peer_trackers().into_iter();
        if needs_cleanup || peers.any(|peer_tracker| !kept.contains(&peer_tracker.peer())) {
            self.cleanup
                .start(forget_all_but(Arc::clone(&self.copy), kept, heirs));
        }
    }

    /// Tells the streams to all other replicas to stop, and does not wait for them.
    pub(super) fn stop_all_but(&mut self, kept: &[CopyId]) {
        for (replica, stream) in self
            .running
            .extract_if(.., |replica, _| !kept.contains(replica))
        {
            stream.stop.cancel();
            self.stopping.push(replica);
            self.needs_cleanup = true;
            self.copy.status.send_modify(|status| {
                status.outgoing.remove(&replica);
            });
        }
    }

    /// Tells the current stream to `replica` to end, and does not wait for it. Another follows it.
    pub(super) fn hang_up(&self, replica: CopyId) {
        if let Some((stream, mirror)) = self.running.get(&replica).zip(self.copy.mirror(replica)) {
            stream.hang_up.send_replace(());
            mirror.report_lost();
        }
    }

    /// Returns whether a stream that was told to stop is still running.
    pub(super) fn is_stopping(&self) -> bool {
        !self.stopping.is_empty()
    }

    /// Stops every stream, and waits until nothing started here touches the volume any more.
    pub(super) async fn stop_all(mut self) {
        self.stop_all_but(&[]);
        self.senders.join_all().await;
        if self.cleanup.is_running() {
            self.cleanup.finished().await;
        }
    }

    /// Returns how far each running stream has brought its replica.
    pub(super) fn states(&self) -> Vec<(CopyId, StreamState)> {
        let state = |status: Status| match status {
            Status { is_lost: true, .. } => StreamState::Lost,
            Status {
                is_caught_up: true, ..
            } => StreamState::CaughtUp,
            _ => StreamState::Behind,
        };
        let running = self.running.iter();
        running
            .map(|(replica, stream)| (*replica, state(*stream.status.borrow())))
            .collect()
    }

    /// Waits for any change. Returns true if it calls for another [`Streams::reconcile`], and false if
    /// only the [`Streams::states`] may differ.
    pub(super) async fn changed(&mut self) -> bool {
        let has_streams = !self.running.is_empty();
        let statuses = self
            .running
            .values_mut()
            .map(|stream| Box::pin(stream.status.changed()));
        tokio::select! {
            Some(Ok(replica)) = self.senders.join_next() => {
                self.stopping.retain(|stopping| *stopping != replica);
                true
            }
            () = self.expiry.finished() => true,
            has_worked = self.cleanup.finished() => {
                self.needs_cleanup |= !has_worked;
                true
            }
            // `select_all` panics on an empty list, so it is built only if this branch is polled.
            _ = async { select_all(statuses).await }, if has_streams => {
                // An evacuation is waiting for a move or for a standby's replacement to catch up, or a rollout for a standby.
                let is_awaited = (self.copy.record_cache.record())
                    .is_some_and(|it| it.standby_locations().count() > 1 || it.has_excused_standby());
                if is_awaited || self.copy.status.borrow().outgoing_move.is_some() {
                    self.copy.context.report_due.notify_one();
                }
                // The sync standby may be back, which lets the other streams start.
                self.is_holding_back
            }
        }
    }

    fn mirror_config(&self, replica: &CopyLocation, record: &DiskRecord) -> MirrorConfig {
        let job = record
            .moving
            .as_ref()
            .filter(|job| job.admitted && job.to == *replica);
        let has_one_drive = !(self.copy.context.peers_with_drives.lock()).contains(&replica.host);
        MirrorConfig {
            links: self.copy.context.links_to(&replica.host),
            to: has_one_drive.then(|| replica.host.clone()),
            limit_bytes_per_second: job.and_then(|job| job.limit_bytes_per_second),
            // Standbys are seeded after every move, and one after another.
            rank: job.map_or(replica.copy.0 >> 2 | 1 << 63, |job| job.rank),
            is_background: record.is_background(replica),
            must_converge: job.is_some(),
            is_held: job.is_some_and(|job| job.held && !job.background),
            lanes_above_bytes_per_second: self.copy.context.config.lanes_above,
            compression: self.copy.context.compression(),
        }
    }

    fn start(&mut self, to: &CopyLocation, record: &DiskRecord) {
        let copy = &self.copy;
        let is_standby = record.role(to.copy) == Some(Role::Standby) || record.is_awaited(to.copy);
        let purpose = if is_standby {
            Purpose::Standby
        } else {
            Purpose::Move
        };
        let mirror = Arc::new(Mirror::new(
            &copy.volume,
            &copy.drive_share,
            to.copy,
            purpose,
        ));
        if record.differs(to.copy) || copy.volume.differences().get().contains(&to.copy) {
            mirror.note_difference();
        }
        if record.has_seed_on(&to.host) {
            mirror.expect_comparison();
        }
        // After a crash, the count in the resume state can be lower than it was when the move
        // began.
        let baseline = copy.volume.notes().get().move_baseline;
        if let Some(baseline) = baseline.filter(|baseline| baseline.peer == to.copy) {
            mirror.count_from(baseline.mirror_bytes);
        }
        let stop = CancellationToken::new();
        let hang_up = watch::Sender::new(());
        self.running.insert(
            to.copy,
            Running {
                status: mirror.status(),
                stop: stop.clone(),
                hang_up: hang_up.clone(),
            },
        );
        let outgoing = Outgoing {
            mirror: Arc::clone(&mirror),
            snapshots: Arc::default(),
            error: None,
        };
        copy.status.send_modify(|status| {
            status.outgoing.insert(to.copy, outgoing);
        });

        if let Some(standby) = &record.standby
            && standby.replacement_location() == Some(to)
        {
            let (copy, old) = (Arc::clone(copy), standby.location.clone());
            let comparison =
                async move { super::verify::compare_leaving_standby(&copy, &old).await };
            tokio::spawn(stop.clone().run_until_cancelled_owned(comparison));
        }

        let span = tracing::info_span!("mirror", to = %to.host);
        let place = (purpose == Purpose::Move).then(|| copy.context.moves.join(&mirror));
        let sender = Sender {
            copy: Arc::clone(copy),
            to: to.clone(),
            mirror,
            stop,
            hang_up,
            news: watch::Sender::default(),
        };
        self.senders
            .spawn(sender.keep_sending(place).instrument(span));
    }
}

/// Stops tracking writes for all other replicas, and returns whether that worked. A failure
/// returns only after a pause, because the caller tries again at once.
async fn forget_all_but(
    copy: Arc<LocalCopy>,
    kept: Vec<CopyId>,
    heirs: Vec<(CopyId, CopyId)>,
) -> bool {
    let volume = Arc::clone(&copy.volume);
    let forget = move || {
        for (retired, heir) in heirs {
            if let Err(error) = volume.track(|tracker| tracker.bequeath_backlog(retired, heir)) {
                tracing::warn!(%error, "cannot pass a change record on, so the old image is compared in full");
            }
        }
        volume.track_only(&kept)
    };
    let Err(error) = unblock(forget).await else {
        return true;
    };
    tracing::warn!(%error, "cannot stop tracking for a replica that has gone");
    copy.stopped.run_until_cancelled(sleep(RETRY_MAX)).await;
    false
}

/// Logs when a move that has got its turn first reaches each later phase.
async fn log_progress(mut status: watch::Receiver<Status>) {
    tracing::info!("the move has its turn");
    if status.wait_for(|it| it.is_connected).await.is_ok() {
        tracing::info!("the move is connected");
    }
    if status.wait_for(|it| it.is_caught_up).await.is_ok() {
        tracing::info!("the move has caught up");
    }
}

/// Runs one stream after another to one replica, until it is told to stop.
struct Sender {
    copy: Arc<LocalCopy>,
    to: CopyLocation,
    mirror: Arc<Mirror>,
    stop: CancellationToken,
    /// Each change ends the stream that is running, but not those after it.
    hang_up: watch::Sender<()>,
    news: watch::Sender<News>,
}

impl Sender {
    /// A move has a `place` among the host's moves, and first waits for its turn.
    async fn keep_sending(self, mut place: Option<Place>) -> CopyId {
        if let Some(place) = &mut place {
            tracing::info!("the move waits for its turn");
            self.stop.run_until_cancelled(place.turn()).await;
            let progress = log_progress(self.mirror.status()).in_current_span();
            tokio::spawn(self.stop.clone().run_until_cancelled_owned(progress));
        }
        let Self {
            copy,
            to,
            mirror,
            news,
            ..
        } = &self;
        let watchdog = ReplicaWatchdog {
            copy,
            to,
            mirror,
            news,
        };
        tokio::select! {
            () = self.send_until_stopped() => self.to.copy,
            never = watchdog.keep() => match never {},
            never = super::backups::keep_sent(copy, to, mirror) => match never {},
        }
    }

    async fn send_until_stopped(&self) {
        let mut backoff = Backoff::up_to(RETRY_MAX);
        while !self.stop.is_cancelled() {
            let started = Instant::now();
            let asked = self.copy.context.is_asked.subscribe();
            let result = self.send(asked.clone()).await;
            if started.elapsed() > RETRY_MAX {
                backoff = Backoff::up_to(RETRY_MAX);
            }
            if let Err(error) = result {
                self.publish_error(error.to_string());
                // Only a new epoch gets past a fence. Asking for one also finds out who has won. But
                // the enrollment decides when to drop the standby that guests wait for.
                let is_awaited = self.copy.volume.sync_acks().awaits(self.to.copy);
                if matches!(error, Error::Fenced) && !is_awaited {
                    let raised = self.copy.raise(Event::StandbyLost);
                    self.stop.run_until_cancelled(raised).await;
                }
            }
            tokio::select! {
                _ = self.stop.run_until_cancelled(backoff.pause()) => {}
                () = self.host_may_be_back(asked) => {}
            }
        }
    }

    /// Ends when the leader has `asked` for a report, if the replica's host is down for a patch. A try that began while
    /// that host was off would wait for TCP to repeat it, and the rollout with it.
    async fn host_may_be_back(&self, mut asked: watch::Receiver<()>) {
        let record = self.copy.record_cache.record();
        if !record.is_some_and(|it| {
            it.has_excused_standby() && it.role(self.to.copy) == Some(Role::Standby)
        }) || asked.changed().await.is_err()
        {
            std::future::pending().await
        }
    }

    /// Logs and reports the error at once, unless the last try failed in the same way.
    fn publish_error(&self, error: String) {
        let heard_at = self.mirror.stats().heard_at;
        let mut is_repeat = false;
        self.copy.status.send_modify(|status| {
            if let Some(outgoing) = status.outgoing.get_mut(&self.to.copy) {
                let last = outgoing.error.replace((Instant::now(), error.clone()));
                is_repeat = last.is_some_and(|(at, last)| last == error && at >= heard_at);
            }
        });
        if !is_repeat {
            tracing::warn!(%error, "the stream ended; will try again");
            self.copy.context.report_due.notify_one();
        }
    }

    /// Fails if a stream would have a former owner's image overwritten, although this owner cannot read all of its own.
    /// The leader saves that image as soon as it hears of the bad sector, and the stream must not come first.
    async fn expect_harmless_to_seed(&self) -> std::io::Result<()> {
        let record = self.copy.record_cache.record();
        let has_seed = record.is_some_and(|record| record.has_seed_on(&self.to.host));
        if !has_seed || self.mirror.stats().has_point == Some(true) {
            return Ok(());
        }
        let volume = Arc::clone(&self.copy.volume);
        unblock(move || volume.unreadable().recheck(volume.image())).await;
        match self.copy.volume.unreadable().bad_sectors().is_empty() {
            true => Ok(()),
            false => Err(std::io::Error::other(
                "the owner has a bad sector, so it waits for a controller to save the older copy there",
            )),
        }
    }

    /// Connects to the replica, and runs one stream on another thread until that stream ends.
    async fn send(&self, asked: watch::Receiver<()>) -> Result<(), Error> {
        let Self { copy, to, .. } = self;
        let checked = self
            .stop
            .run_until_cancelled(self.expect_harmless_to_seed());
        checked.await.transpose()?;
        let epoch = copy.volume.epochs().won;
        let request = PeerRequest::Mirror {
            from: copy.id(),
            epoch,
            history: OwnerHistory {
                sent: copy.volume.sent_position(),
                gaps: copy
                    .record_cache
                    .record()
                    .map(|record| record.gaps.clone())
                    .unwrap_or_default(),
            },
        };
        let hello = copy.hello(to, request);
        let dialled = tokio::select! {
            biased;
            () = self.stop.cancelled() => return Ok(()),
            dialled = dial_for_version(&copy.context, to, &hello) => dialled,
            () = self.host_may_be_back(asked) => return Ok(()),
        };
        let (connection, version) = match dialled.map_err(std::io::Error::other)? {
            (connection, PeerResponse::Mirror, version) => (connection, version),
            (connection, PeerResponse::MirrorOnProbation(left), version) => {
                // The standby must not be enrolled before the watchdog has heard of this.
                self.mirror.set_limping(true);
                self.news.send_modify(|news| news.probation = Some(left));
                (connection, version)
            }
            _ => return Err(Error::Fenced),
        };
        copy.note_replica(to).await?;
        copy.forget_writer_told(to.copy);
        let Some(told) = self.stop.run_until_cancelled(copy.tell_revert(to)).await else {
            return Ok(());
        };
        let (told, owner, replica) = (told?, Arc::clone(copy), to.copy);
        let mirror = Arc::clone(&self.mirror);
        let stop = self.stop.clone();
        let route = SocketRoute::new(
            &connection,
            &copy.context,
            to,
            copy.volume.identity(),
            epoch,
            copy.thread_group,
            version,
        );
        let revoked = copy.context.security.revoked(connection.peer());
        let mut hang_up = self.hang_up.subscribe();
        let (started, runtime) = oneshot::channel();
        let sending = threads::SEND.serve(
            copy.thread_group,
            connection,
            async move |mut connection| {
                started.send(Handle::current()).ok();
                connection.share_between_threads()?;
                let result = tokio::select! {
                    biased;
                    () = stop.cancelled() => Ok(()),
                    _ = hang_up.changed() => Ok(()),
                    () = owner.outdate_revert(replica, told) => Ok(()),
                    () = revoked => Err(Error::PeerRevoked),
                    result = mirror.send(connection, &route) => result,
                };
                mirror.await_end().await;
                result
            },
        );
        tokio::select! {
            result = sending => result?,
            never = self.watch_thread(runtime) => match never {},
        }
    }

    /// Reports the stream as lost whenever its thread does not run an empty task in time. The stream
    /// publishes its own status and limits, so one that is stuck would otherwise seem well for ever.
    async fn watch_thread(&self, runtime: oneshot::Receiver<Handle>) -> Infallible {
        let Ok(runtime) = runtime.await else {
            return std::future::pending().await;
        };
        loop {
            sleep(THREAD_CHECK_INTERVAL).await;
            let mut probe = runtime.spawn(async {});
            while timeout(THREAD_STUCK_AFTER, &mut probe).await.is_err() {
                tracing::warn!("the stream's thread is stuck, so the stream counts as lost");
                self.mirror.report_lost();
            }
        }
    }
}
