//! Keeps a stream running from an owner to each of its replicas.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_mirror::{Error, Mirror, Purpose, Wishes};
use tidewater_ownership::{CopyId, Event, Holder, Record, Role};
use tidewater_transport::on_own_thread;
use tidewater_volume::unblock;
use tokio_util::sync::CancellationToken;
use tracing::Instrument;

use super::state::{Copy, Outgoing, replicas};
use crate::context::Backoff;
use crate::greeting::{Answer, Wish, dial};
use crate::route::SocketRoute;

const RETRY_MAX: Duration = Duration::from_millis(700);

/// Starts and stops mirrors to match `record`.
pub(super) async fn align(copy: &Arc<Copy>, record: &Record) {
    let wanted: Vec<_> = replicas(record).map(|holder| holder.copy).collect();
    for holder in replicas(record) {
        let mirror = copy.mirror(holder.copy).unwrap_or_else(|| start(copy, holder, record));
        let job = record.moving.as_ref().filter(|job| job.admitted && job.to == *holder);
        mirror.wish(Wishes {
            links: copy.context.links_to(&holder.host),
            device: Arc::clone(&copy.context.device),
            limit_bytes_per_second: job.and_then(|job| job.limit_bytes_per_second),
            // Standbys are seeded after every move, and one after another.
            rank: job.map_or(holder.copy.0 | 1 << 63, |job| job.rank),
            must_converge: job.is_some(),
        });
    }
    keep_only(copy, &wanted).await;
    if copy.volume.tracker().is_some() {
        let volume = Arc::clone(&copy.volume);
        if let Err(error) = unblock(move || volume.track_only(&wanted)).await {
            tracing::warn!(%error, "cannot stop tracking for a peer that has gone");
        }
    }
}

/// Stops the streams to all other peers, and waits until they have ended.
pub(super) async fn keep_only(copy: &Copy, kept: &[CopyId]) {
    let ended: Vec<_> =
        copy.outgoing.lock().extract_if(.., |peer, _| !kept.contains(peer)).collect();
    ended.iter().for_each(|(_, outgoing)| outgoing.stop.cancel());
    for (_, outgoing) in ended {
        let _ = outgoing.task.await;
    }
}

fn start(copy: &Arc<Copy>, to: &Holder, record: &Record) -> Arc<Mirror> {
    let purpose =
        if record.role(to.copy) == Some(Role::Standby) { Purpose::Standby } else { Purpose::Move };
    let mirror = Arc::new(Mirror::new(&copy.volume, to.copy, purpose));
    if let Some(job) = record.moving.as_ref().filter(|job| job.to == *to) {
        let tallies = &copy.context.tallies;
        let bytes_before = tallies.bytes_before(job).unwrap_or(0);
        mirror.count_from(bytes_before.saturating_add(tallies.bytes_sent(job)));
    }
    let (error, stop) = (Arc::default(), copy.stopped.child_token());
    let sender = Sender {
        copy: Arc::clone(copy),
        to: to.clone(),
        mirror: Arc::clone(&mirror),
        error: Arc::clone(&error),
        stop: stop.clone(),
    };
    let task = tokio::spawn(
        sender.keep_sending().instrument(tracing::info_span!("mirror", to = %to.host)),
    );
    copy.outgoing
        .lock()
        .insert(to.copy, Outgoing { mirror: Arc::clone(&mirror), error, stop, task });
    mirror
}

struct Sender {
    copy: Arc<Copy>,
    to: Holder,
    mirror: Arc<Mirror>,
    error: Arc<Mutex<Option<(Instant, String)>>>,
    stop: CancellationToken,
}

impl Sender {
    async fn keep_sending(self) {
        let mut backoff = Backoff::up_to(RETRY_MAX);
        while !self.stop.is_cancelled() {
            let started = Instant::now();
            let result = self.send().await;
            if started.elapsed() > RETRY_MAX {
                backoff = Backoff::up_to(RETRY_MAX);
            }
            if let Err(error) = result {
                let text = error.to_string();
                let last = self.error.lock().replace((Instant::now(), text.clone()));
                if last.is_none_or(|(_, last)| last != text) {
                    tracing::warn!(%error, "the stream ended; will try again");
                    self.copy.context.report_due.notify_one();
                }
                let event = match error {
                    // Only a new epoch gets past a fence. Asking for one also finds out who has won.
                    Error::Fenced => Some(Event::StandbyLost),
                    // An operator has accepted the loss. The controller has the replica kept.
                    Error::RolledBack(ahead) if ahead.was_forced => None,
                    Error::RolledBack(_) => Some(Event::RolledBack),
                    Error::Io(_) | Error::Peer(_) => None,
                };
                if let Some(event) = event {
                    self.stop.run_until_cancelled(self.copy.handle(event)).await;
                }
            }
            self.stop.run_until_cancelled(backoff.pause()).await;
        }
    }

    async fn send(&self) -> Result<(), Error> {
        let Self { copy, to, .. } = self;
        let epoch = copy.volume.memory().won;
        let wish = Wish::Mirror { from: copy.id(), epoch, history: copy.volume.restart_history() };
        let greeting = copy.greeting(to, wish);
        let Some(dialled) = self.stop.run_until_cancelled(dial(&copy.context, to, &greeting)).await
        else {
            return Ok(());
        };
        let connection = match dialled? {
            (connection, Answer::Mirror) => connection,
            (_, Answer::Ahead(ahead)) => return Err(ahead.into()),
            _ => return Err(Error::Fenced),
        };
        copy.note_replica(to).await?;
        let (mirror, stop) = (Arc::clone(&self.mirror), self.stop.clone());
        let route = SocketRoute::new(&connection, copy.context.config.uplink.is_some());
        let revoked = copy.context.security.revoked(connection.peer());
        on_own_thread("send", connection, async move |connection| {
            tokio::select! {
                biased;
                () = stop.cancelled() => Ok(()),
                () = revoked => Err(Error::Peer("the peer's certificate was revoked".into())),
                result = mirror.send(connection, &route) => result,
            }
        })
        .await?
    }
}
