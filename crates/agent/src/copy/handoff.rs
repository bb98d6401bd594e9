//! The source's side of a handoff, from a level mirror to a verdict.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_mirror::Mirror;
use tidewater_ownership::{Action, Change, Epoch, Event, Move, MoveId, Record, Tally};
use tidewater_volume::{crash, unblock};
use tokio::time::timeout;
use tracing::Instrument;

use super::state::{Copy, Departure};
use crate::context::Backoff;

/// How long the gate may be closed before "go": at first, and after that has often been too short.
const DRAIN_PATIENCE: Range<Duration> = Duration::from_millis(350)..Duration::from_secs(12);
/// How long after "go" the source waits before it asks for the disk back: at first, and after that
/// has often been too short.
const VERDICT_PATIENCE: Range<Duration> = Duration::from_millis(2200)..Duration::from_secs(20);

/// Why one attempt at a handoff ended with the disk still at its source.
#[derive(Debug, thiserror::Error)]
enum HandoffAbort {
    #[error("the source cannot reach a controller: {0}")]
    NoController(String),
    #[error("the stream to the destination ended or fell behind")]
    StreamEnded,
    #[error("the move or the disk's epoch changed")]
    Superseded,
    #[error("the source's own disk did not finish the guest's writes within {0:?}")]
    DrainTimedOut(Duration),
    #[error("the source cannot write the guest's last writes to its image: {0}")]
    Drain(std::io::Error),
    #[error("the destination did not take the disk within {0:?}")]
    CommitTimedOut(Duration),
    #[error("the destination could not take the disk")]
    CommitRefused,
}

/// Starts on the record's move, if that is new.
pub(super) fn align(copy: &Arc<Copy>, record: &Record) {
    let job = record.moving.as_ref().filter(|job| job.admitted);
    let mut departure = copy.departure.lock();
    departure.take_if(|it| job.is_none_or(|job| (job.id, &job.to) != (it.id, &it.to)));
    let Some(job) = job.filter(|_| departure.is_none()) else { return };
    let Some(mirror) = copy.mirror(job.to.copy) else { return };
    let tallies = &copy.context.tallies;
    let bytes_before = match tallies.bytes_before(job) {
        Some(stored) => stored,
        None if record.is_promotion(job) => {
            mirror.gauges().bytes_sent.saturating_sub(tallies.bytes_sent(job))
        }
        None => 0,
    };
    let (id, to) = (job.id, job.to.clone());
    let handoff = Handoff {
        copy: Arc::clone(copy),
        id,
        mirror: Arc::clone(&mirror),
        bytes_before,
        drain_patience: DRAIN_PATIENCE.start,
        verdict_timeouts: 0,
    };
    *departure = Some(Departure {
        id,
        to,
        mirror,
        bytes_before,
        is_switching: false,
        handed_over: None,
        error: None,
    });
    copy.spawn(handoff.run().instrument(tracing::info_span!("move", %id)));
}

/// The record after the handoff, if the destination's `verdict` says that it has won.
///
/// It could have won whenever it liked, so its word is taken for that, and for nothing else. The
/// rest is worked out from what is `known`: a forged record could have this host delete its copy,
/// send to a stranger, or ignore the registry from then on.
fn believe(verdict: &Record, known: &Record, job: &Move, from: Epoch) -> Option<Record> {
    if known.epoch > from {
        return Some(known.clone());
    }
    let commit = Change::Commit { copy: job.to.copy, from, id: job.id, tally: Tally::default() };
    let after = known.apply(&commit, job.started_at).ok()?.record;
    (verdict.owner == job.to && verdict.epoch > from).then_some(after)
}

struct Handoff {
    copy: Arc<Copy>,
    id: MoveId,
    mirror: Arc<Mirror>,
    bytes_before: u64,
    drain_patience: Duration,
    verdict_timeouts: u32,
}

impl Handoff {
    async fn run(mut self) {
        let (mut news, mut status) = (self.copy.news.subscribe(), self.mirror.status());
        let mut backoff = Backoff::up_to(Duration::from_secs(2));
        while let Some(job) = self.job() {
            self.copy.context.report_due.notify_one();
            if status.borrow_and_update().is_level && !job.held {
                if let Err(reason) = self.attempt().await {
                    tracing::warn!(%reason, "the handoff was given up");
                    let error = format!("the last handoff was given up, because {reason}");
                    self.update(|departure| departure.error = Some(error));
                }
                backoff.pause().await;
                continue;
            }
            tokio::select! {
                _ = news.changed() => {}
                _ = status.changed() => {}
            }
        }
    }

    /// The move, for as long as it is this copy's to make.
    fn job(&self) -> Option<Move> {
        let job = self.copy.news.record()?.moving.clone()?;
        let is_ours = job.id == self.id && job.to.copy == self.mirror.peer();
        (is_ours && !self.copy.volume.gate().is_refusing()).then_some(job)
    }

    async fn attempt(&mut self) -> Result<(), HandoffAbort> {
        let (copy, mirror) = (&Arc::clone(&self.copy), Arc::clone(&self.mirror));
        // All that can be done while the guest runs is done first. Both ends check that they can
        // reach a controller, since a closed gate opens only through one.
        let epoch = copy.volume.memory().won;
        let located = copy.context.locate(&copy.volume.identity().name).await;
        copy.news.learn(located.map_err(|error| HandoffAbort::NoController(error.to_string()))?);
        self.job().ok_or(HandoffAbort::Superseded)?;
        mirror.prepare(epoch).await.ok_or(HandoffAbort::StreamEnded)?;
        let (job, record) = self.job().zip(copy.news.record()).ok_or(HandoffAbort::Superseded)?;

        let mut status = mirror.status();
        let squeezed = tokio::select! {
            squeezed = mirror.squeeze() => squeezed.ok_or(HandoffAbort::StreamEnded)?,
            () = async { drop(status.wait_for(|status| !status.is_level).await) } => {
                return Err(HandoffAbort::StreamEnded);
            }
        };
        crash::point("source-before-drain");
        if copy.volume.memory().won != epoch
            || !copy.handle(Event::Switch).await.contains(&Action::Drain)
        {
            return Err(HandoffAbort::Superseded);
        }
        // From here the gate is closed, and every way out ends in a verdict or in giving up.
        let closed_at = Instant::now();
        self.update(|departure| departure.is_switching = true);
        let verdict = self.switch(&record, &job, epoch, closed_at, squeezed).await;
        if let Ok(record) = &verdict {
            copy.news.overhear(record.clone());
            copy.handle(Event::Saw(record.clone())).await;
        }
        copy.handle(Event::GaveUp).await;
        let is_back = copy.volume.gate().decided().await;

        let (gauges, pause) = (mirror.gauges(), closed_at.elapsed());
        let tally = Tally {
            passes: gauges.passes,
            bytes_sent: gauges.bytes_sent.saturating_sub(self.bytes_before),
            pause_micros: u64::try_from(pause.as_micros()).unwrap_or(u64::MAX),
        };
        tracing::info!(?pause, handed_over = !is_back, "the handoff has ended");
        self.update(|departure| {
            departure.is_switching = false;
            departure.handed_over = (!is_back).then(|| (Instant::now(), tally));
        });
        // Whoever waits for the move is held back until the controller has this tally.
        copy.context.report_due.notify_one();
        if is_back { Err(verdict.err().unwrap_or(HandoffAbort::Superseded)) } else { Ok(()) }
    }

    async fn switch(
        &mut self,
        record: &Record,
        job: &Move,
        epoch: Epoch,
        closed_at: Instant,
        squeezed: impl Sized,
    ) -> Result<Record, HandoffAbort> {
        let (copy, mirror) = (&Arc::clone(&self.copy), Arc::clone(&self.mirror));
        let volume = Arc::clone(&copy.volume);
        let drained = async {
            volume.gate().drained().await;
            unblock(move || volume.commit()).await
        };
        let Ok(committed) = timeout(self.drain_patience, drained).await else {
            // It is this host's own disk that is slow, and the guest waits for that in any case.
            let waited = self.drain_patience;
            self.drain_patience = DRAIN_PATIENCE.end.min(2 * waited);
            return Err(HandoffAbort::DrainTimedOut(waited));
        };
        committed.map_err(HandoffAbort::Drain)?;
        drop(squeezed);
        crash::point("source-before-go");
        if !mirror.status().borrow().is_level
            || !copy.handle(Event::Drained).await.contains(&Action::SayGo(epoch))
        {
            return Err(HandoffAbort::StreamEnded);
        }
        let successor = record.is_promotion(job).then_some(job.successor);
        let (heir, verdict) = mirror
            .go(self.id, epoch, closed_at.elapsed(), self.bytes_before, successor)
            .ok_or(HandoffAbort::StreamEnded)?;
        *copy.heir.lock() = heir;
        let mut news = copy.news.subscribe();
        let has_ended =
            news.wait_for(|news| news.as_ref().is_some_and(|it| it.record.moving.is_none()));
        // One timeout may be a passing stall. From the second on, the destination is taken to be slow.
        let factor = 2_u32.saturating_pow(self.verdict_timeouts.saturating_sub(1));
        let patience = VERDICT_PATIENCE.start.saturating_mul(factor).min(VERDICT_PATIENCE.end);
        tokio::select! {
            biased;
            verdict = timeout(patience, verdict) => {
                let Ok(verdict) = verdict else {
                    self.verdict_timeouts += 1;
                    return Err(HandoffAbort::CommitTimedOut(patience));
                };
                let verdict = verdict.map_err(|_| HandoffAbort::StreamEnded)?;
                let known = copy.news.record().ok_or(HandoffAbort::Superseded)?;
                believe(&verdict, &known, job, epoch).ok_or(HandoffAbort::CommitRefused)
            }
            () = async { drop(has_ended.await) } => {
                copy.news.record().map(Arc::unwrap_or_clone).ok_or(HandoffAbort::Superseded)
            }
        }
    }

    fn update(&self, change: impl FnOnce(&mut Departure)) {
        self.copy.departure.lock().as_mut().filter(|departure| departure.id == self.id).map(change);
    }
}
