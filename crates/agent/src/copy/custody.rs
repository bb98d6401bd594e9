//! Feeds events to the ownership state machine, and carries out what it decides.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tidewater_api::agent::RecordMark;
use tidewater_ownership::{Action, Change, Custody, Epoch, Event, Memory, Record, Role, Standing};
use tidewater_volume::{crash, unblock};
use tokio::sync::oneshot;
use tracing::Instrument;

use super::state::{Copy, Tenure, replicas};
use crate::context::Backoff;

impl Copy {
    /// Handles `event`, and returns what was done about it. Any thread may call this, and giving
    /// up on the result doesn't interrupt the actions.
    pub(super) async fn handle(self: &Arc<Self>, event: Event) -> Vec<Action> {
        self.handle_and_tell(event, None).await
    }

    /// Like [`Copy::handle`]. If a swap follows, `verdict` hears its record before anything else.
    pub(super) async fn handle_and_tell(
        self: &Arc<Self>,
        event: Event,
        verdict: Option<oneshot::Sender<Record>>,
    ) -> Vec<Action> {
        let copy = Arc::clone(self);
        let handled = async move {
            let mut custody = copy.custody.lock().await;
            copy.step(&mut custody, event, verdict).await
        };
        self.context.decide(handled.instrument(self.span())).await
    }

    pub(super) async fn step(
        self: &Arc<Self>,
        custody: &mut Custody,
        event: Event,
        mut verdict: Option<oneshot::Sender<Record>>,
    ) -> Vec<Action> {
        if self.stopped.is_cancelled() {
            return Vec::new();
        }
        let record = match &event {
            Event::Saw(record) | Event::Answered { record, .. } => Some(record),
            _ => None,
        };
        // The gate must know the fences in the record that opens it, before it opens.
        if let Some(record) = record {
            self.volume.gate().learn_attachments(&record.attachments());
        }
        let unbroken_since = record.map(|record| record.unbroken_since);
        let is_replica = record.is_some_and(|record| record.role(self.id()) != Some(Role::Owner));
        let actions = custody.step(event);
        self.is_claiming.store(custody.is_asking_for_epoch(), Ordering::Relaxed);
        for action in &actions {
            match action {
                Action::Remember(memory) => self.remember(*memory).await,
                Action::Swap(change) => self.ask(change.clone(), verdict.take()),
                Action::Open(epoch) => self.open(*epoch, unbroken_since.unwrap_or(*epoch)).await,
                Action::Drain => self.volume.gate().close(),
                // The handoff says it, since it has the stream.
                Action::SayGo(_) => {}
                Action::Resume => self.volume.gate().open(),
                Action::Refuse => self.refuse(custody.memory().standing),
            }
            if self.stopped.is_cancelled() {
                return Vec::new();
            }
        }
        if is_replica && custody.accepts_stream(custody.memory().fence) {
            self.set_tenure(Tenure::Replica);
        }
        actions
    }

    /// Tries until it works: nothing that follows may be done without it.
    async fn remember(&self, memory: Memory) {
        let stream_epoch = self.intake.lock().as_ref().map(|intake| intake.epoch);
        let is_fencing = memory.fence > self.volume.memory().fence;
        let must_settle = is_fencing && stream_epoch.is_none_or(|epoch| epoch < memory.fence);
        if must_settle {
            self.stop_intake().await;
        }
        if memory.standing == Standing::Stale {
            crash::point("source-before-retire");
        }
        let volume = Arc::clone(&self.volume);
        self.insist("store its state", move || {
            if must_settle {
                volume.replica().settle()?;
            }
            volume.remember(memory)
        })
        .await;
    }

    async fn open(&self, epoch: Epoch, unbroken_since: Epoch) {
        crash::point("owner-before-open");
        if !self.has_opened() && self.volume.replica().point().is_some() {
            let volume = Arc::clone(&self.volume);
            self.insist("stop being a standby", move || volume.replica().resign()).await;
        }
        if let Some(tracker) = self.volume.tracker() {
            self.insist("start tracking", move || tracker.run_in_background()).await;
        }
        tracing::info!(%epoch, "serving");
        *self.heir.lock() = None;
        self.tenure.send_replace(Tenure::Owner { unbroken_since });
        self.volume.lockstep().release();
        self.volume.gate().open();
        self.context.report_due.notify_one();
    }

    fn refuse(&self, standing: Standing) {
        self.volume.refuse();
        self.outgoing.lock().values().for_each(|outgoing| outgoing.stop.cancel());
        self.intake.lock().iter().for_each(|intake| intake.stop.cancel());
        if standing == Standing::Quarantined {
            tracing::error!("this copy is older than it has been seen to be, and will not serve");
        } else {
            tracing::info!("stale");
        }
        self.context.report_due.notify_one();
    }

    fn ask(self: &Arc<Self>, change: Change, verdict: Option<oneshot::Sender<Record>>) {
        if change.prize().is_some() {
            self.set_tenure(Tenure::Claimant);
        }
        match change {
            Change::Commit { .. } => crash::point("destination-before-swap"),
            Change::Seize { .. } => crash::point("standby-before-seize"),
            Change::Supplant { .. } => crash::point("rebuilt-before-swap"),
            _ => {}
        }
        self.spawn(Box::pin(Arc::clone(self).swap(change, verdict)));
    }

    /// The type is spelled out because answers lead to further swaps.
    #[expect(clippy::manual_async_fn)]
    fn swap(
        self: Arc<Self>,
        change: Change,
        verdict: Option<oneshot::Sender<Record>>,
    ) -> impl Future<Output = ()> + Send {
        async move {
            let record = self.news.record();
            let known = record.iter().flat_map(|record| replicas(record));
            let notes = self.volume.notes().get();
            let rivals = known.chain(&notes.replicas).map(|holder| holder.host.clone()).collect();
            let noted = RecordMark { generation: notes.generation, version: notes.record_version };
            let disk = self.volume.identity().disk;
            let is_urgent = self.has_opened() || !matches!(change, Change::Claim { .. });
            let Some((won, briefing)) =
                self.context.swap(disk, change.clone(), rivals, noted, is_urgent).await
            else {
                return;
            };
            let record = Record::clone(&briefing.record);
            if let Some(verdict) = verdict {
                crash::point("destination-after-swap");
                let _ = verdict.send(record.clone());
            }
            self.news.learn(briefing);
            self.handle(Event::Answered { change, won, record }).await;
        }
    }

    fn set_tenure(&self, tenure: Tenure) {
        self.tenure.send_if_modified(|old| {
            !matches!(old, Tenure::Owner { .. }) && std::mem::replace(old, tenure) != tenure
        });
    }

    async fn insist(
        &self,
        what: &str,
        work: impl Fn() -> io::Result<()> + Clone + Send + Sync + 'static,
    ) {
        let mut backoff = Backoff::up_to(Duration::from_secs(1));
        let mut has_failed = false;
        // A handoff never waits behind other disks: one end has opened, and the other has a stream.
        let is_starting = !self.has_opened() && self.intake.lock().is_none();
        let attempt = || {
            let work = work.clone();
            async move {
                let _turn =
                    if is_starting { Some(self.context.start_turns.acquire().await) } else { None };
                unblock(work).await
            }
        };
        while let Err(error) = attempt().await {
            if !std::mem::replace(&mut has_failed, true) {
                tracing::error!(%error, "cannot {what}; will try again");
            }
            *self.error.lock() = Some(format!("cannot {what}: {error}"));
            if self.stopped.run_until_cancelled(backoff.pause()).await.is_none() {
                return;
            }
        }
        if has_failed {
            *self.error.lock() = None;
        }
    }
}
