//! Carries out the actions of the ownership state machine: it stores epochs, opens and closes the
//! gate, and starts compare-and-swaps in the registry.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_ownership::{Action, Change, DiskRecord, DurableEpochs, Epoch, Validity};
use tidewater_volume::{Volume, crash, unblock};

use super::CopyTask;
use crate::context::Backoff;
use crate::copy::attachments::drop_unconfirmed_fences;
use crate::copy::handle::LocalRole;

/// The longest pause between two tries of a write that the copy cannot do without. It is a
/// judgement.
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(1);

impl CopyTask {
    /// Carries out one action. `no_loss_since` is from the record that led to it, if one did.
    pub(super) async fn perform(&mut self, action: Action, no_loss_since: Option<Epoch>) {
        match action {
            Action::EndInbound => self.inbound.end().await,
            Action::Persist(epochs) => self.persist(epochs).await,
            Action::CompareAndSwap(change) => self.start_cas(change),
            Action::Open(epoch) => {
                let since = no_loss_since.expect("only the registry's answer opens a gate");
                self.open(epoch, since).await;
            }
            Action::Drain => {
                crash::point("source-before-drain");
                self.copy.volume.gate().close();
                self.update_outgoing_move(|outgoing_move| {
                    outgoing_move.switching_since = Some(Instant::now())
                });
            }
            Action::Resume => self.copy.volume.gate().open(),
            Action::Refuse => self.refuse().await,
        }
    }

    /// Stores `epochs`. If that raises a replica's fence, it first makes all that the last stream brought
    /// durable.
    async fn persist(&mut self, epochs: DurableEpochs) {
        let is_replica = epochs.won == Epoch::UNINITIALIZED;
        let is_fencing = is_replica && epochs.fence > self.copy.volume.epochs().fence;
        if epochs.validity == Validity::Stale {
            crash::point("source-before-retire");
        }
        let is_failing_over = is_fencing && epochs.asked >= epochs.fence;
        self.retry_until_done("store its state", move |volume| {
            if is_failing_over {
                crash::point("standby-before-fence");
            }
            if is_fencing {
                volume.replica().reset_to_last_point()?;
            }
            volume.persist_epochs(epochs)
        })
        .await;
        // The failover of a VM waits until all of its standbys have reported their fences.
        if is_failing_over {
            self.copy.context.report_due.notify_one();
        }
    }

    /// Starts to serve guests at `epoch`, which the copy has won and stored.
    async fn open(&mut self, epoch: Epoch, no_loss_since: Epoch) {
        crash::point("owner-before-open");
        let copy = Arc::clone(&self.copy);
        if !copy.has_opened() {
            let keeps_pins = copy.keeps_pins_as_owner();
            let become_owner = move |volume: &Volume| volume.become_owner_with(keeps_pins);
            self.retry_until_done("stop being a replica", become_owner)
                .await;
            // A guest is paused for a handoff, whose source can vouch for this copy until the proof is stored.
            if !self.has_asked_for_handoff {
                copy.note_proof().await;
            }
        }
        if let Some(tracker) = copy.volume.run_trackers_in_background() {
            self.retry_until_done("start tracking", move |_| tracker.run_in_background())
                .await;
        }
        if copy.stopped.is_cancelled() {
            return;
        }
        assert_eq!(
            copy.volume.epochs().won,
            epoch,
            "a gate opens only at the epoch that is stored"
        );
        tracing::info!(%epoch, "serving");
        self.set_local_role(LocalRole::Owner { no_loss_since });
        self.must_reconcile = true;
        copy.volume.sync_acks().release();
        copy.writers
            .change(|rule| rule.enter(crate::export::seats::period(&copy)));
        copy.volume.gate().open();
        copy.context.report_due.notify_one();
    }

    /// Stops serving for good, because the copy is stale or quarantined, and ends its streams.
    async fn refuse(&mut self) {
        self.copy.volume.refuse();
        self.outgoing.stop_all_but(&[]);
        (self.copy.status).send_modify(|status| status.is_retiring = true);
        if self.machine.ownership().epochs().validity == Validity::Quarantined {
            tracing::error!("this copy is older than it has been seen to be, and will not serve");
        } else {
            tracing::info!("this copy is stale, because another one has taken its place");
        }
        self.copy.context.report_due.notify_one();
    }

    /// Asks the registry for `change` until a controller answers.
    fn start_cas(&mut self, change: Change) {
        if change.target_epoch().is_some() {
            self.set_local_role(LocalRole::Claimant);
            self.has_asked_for_handoff = matches!(change, Change::Commit { .. });
        }
        match change {
            Change::Commit { .. } => crash::point("destination-before-swap"),
            Change::Failover { .. } => crash::point("standby-before-seize"),
            Change::PromoteRebuilt { .. } => crash::point("rebuilt-before-swap"),
            _ => {}
        }
        let copy = Arc::clone(&self.copy);
        let cutover_reply = self.cutover_reply.take();
        self.cas.start(async move {
            if matches!(change, Change::Failover { .. }) {
                drop_unconfirmed_fences(&copy).await;
            }
            let position = copy.volume.durable_position();
            let disk = copy.volume.identity().disk;
            let is_urgent = copy.has_opened() || !matches!(change, Change::Claim { .. });
            let outcome = copy
                .context
                .compare_and_swap(disk, change.clone(), position, is_urgent)
                .await?;
            // From here on the copy will serve, so a roll call must be told that it has won.
            copy.status
                .send_modify(|status| status.grant = outcome.grant.or(status.grant));
            // The source is sent the result at once. It need not wait until this copy has stored it.
            if let Some(reply) = cutover_reply {
                crash::point("destination-after-swap");
                reply
                    .send(DiskRecord::clone(&outcome.cached_record.record))
                    .ok();
            }
            Some((change, outcome))
        });
    }

    /// Runs `work` on another thread until it succeeds, or until the copy is stopped.
    pub(super) async fn retry_until_done(
        &mut self,
        what: &'static str,
        work: impl Fn(&Volume) -> io::Result<()> + Clone + Send + 'static,
    ) {
        let copy = &self.copy;
        // Copies that are starting share a few permits, so that a host does not need a thread for
        // each. A handoff never waits for one: its source has opened, and its destination has had
        // a stream.
        let is_starting = !copy.has_opened() && copy.received.borrow().bytes == 0;
        let mut backoff = Backoff::up_to(RETRY_PAUSE_MAX);
        loop {
            let permit = if is_starting {
                Some(copy.drive.start_permits.acquire().await)
            } else {
                None
            };
            let volume = Arc::clone(&copy.volume);
            let attempt = work.clone();
            let result = unblock(move || attempt(&volume)).await;
            drop(permit);
            match result {
                Ok(()) => return copy.clear_error(what),
                Err(error) => copy.set_error(what, error),
            }
            if copy
                .stopped
                .run_until_cancelled(backoff.pause())
                .await
                .is_none()
            {
                return;
            }
        }
    }
}
