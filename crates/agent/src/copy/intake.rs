//! A replica's side of a stream: who may write to it, and its part in a handoff.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use tidewater_mirror::{Custodian, receive};
use tidewater_ownership::{
    Action, Epoch, Event, MoveId, Record, ReplicaAhead, RestartHistory, Standing, Tally,
};
use tidewater_transport::{Connection, Gathering, on_own_thread};
use tidewater_volume::{crash, unblock};
use tokio::sync::oneshot;
use tracing::Instrument;

use super::state::{Copy, Intake};
use crate::greeting::{Answer, answer};

/// Takes a stream from the owner that `record` names, in place of any other.
pub(crate) async fn take_stream(
    copy: Arc<Copy>,
    record: &Record,
    epoch: Epoch,
    history: RestartHistory,
    mut connection: Connection,
) -> io::Result<()> {
    let mut custody = copy.custody.lock().await;
    // The sender is believed only as far as the registry has been seen to go. Otherwise it could
    // raise the fence for good, or keep its stream through a fence that is meant for it.
    let proven = epoch.min(record.epoch);
    copy.step(&mut custody, Event::Connected(proven), None).await;
    if !custody.accepts_stream(epoch) || copy.stopped.is_cancelled() {
        let memory = custody.memory();
        drop(custody);
        let is_fenced = epoch < memory.fence.max(memory.won) && memory.standing == Standing::Live;
        let held = copy.volume.furthest_heard();
        let refusal = if !is_fenced {
            Answer::Refused("the copy can't take a stream now".into())
        } else if memory.won == Epoch::UNBORN && held.epoch > epoch.max(record.epoch) {
            // The registry has gone back in time as well as the owner. Told only of the fence, the
            // owner would claim epochs until it was past it, and its history would show no gap.
            Answer::Ahead(ReplicaAhead { held, was_forced: false })
        } else {
            Answer::Fenced
        };
        return answer(&mut connection, &refusal).await;
    }
    copy.stop_intake().await;
    let volume = Arc::clone(&copy.volume);
    let refusal = match unblock(move || volume.admit_owner(history)).await {
        Ok(Ok(())) => None,
        Ok(Err(ahead)) => {
            note_refusal(&copy, ahead);
            Some(Answer::Ahead(ahead))
        }
        Err(error) => Some(Answer::Refused(format!("cannot store the disk's history: {error}"))),
    };
    if let Some(refusal) = refusal {
        drop(custody);
        return answer(&mut connection, &refusal).await;
    }

    let stop = copy.stopped.child_token();
    let (receiver, stopped) = (Receiver(Arc::clone(&copy)), stop.clone());
    let revoked = copy.context.security.revoked(connection.peer());
    let running = on_own_thread("receive", connection, async move |mut connection| {
        answer(&mut connection, &Answer::Mirror).await?;
        let stop = async {
            tokio::select! {
                () = stopped.cancelled() => {}
                () = revoked => {}
            }
        };
        let result = receive(Gathering::new(connection), &receiver.0.volume, &receiver, stop).await;
        *receiver.0.heard_at.lock() = None;
        result
    });
    let ended = async move {
        if let Err(error) = running.await.flatten() {
            tracing::info!(%error, "the stream ended");
        }
    };
    let task = tokio::spawn(ended.instrument(copy.span()));
    *copy.intake.lock() = Some(Intake { epoch: proven, stop, task });
    Ok(())
}

/// Has the next report say that this replica is ahead of its owner. The owner keeps calling, so the
/// finding need not be stored.
fn note_refusal(copy: &Copy, ahead: ReplicaAhead) {
    if copy.ahead_of_owner.lock().replace(ahead) != Some(ahead) {
        copy.span().in_scope(|| tracing::error!("refusing the owner's stream: {ahead}"));
        copy.context.report_due.notify_one();
    }
}

struct Receiver(Arc<Copy>);

impl Custodian for Receiver {
    async fn prepare(&self, from: Epoch) -> io::Result<()> {
        crash::point("destination-before-prepare");
        let located = self.0.context.locate(&self.0.volume.identity().name).await;
        let briefing = located
            .map_err(|error| io::Error::other(format!("no controller in reach: {error}")))?;
        let is_current = briefing.record.epoch == from;
        self.0.news.learn(briefing);
        if is_current {
            self.0.handle(Event::Prepare(from)).await;
        }
        Ok(())
    }

    async fn commit(&self, from: Epoch, id: MoveId, tally: Tally) -> io::Result<Record> {
        let refused = || io::Error::other("the copy can't take the disk now");
        let (verdict, coming) = oneshot::channel();
        let actions = self.0.handle_and_tell(Event::Go { from, id, tally }, Some(verdict)).await;
        if !actions.iter().any(|action| matches!(action, Action::Swap(_))) {
            return Err(refused());
        }
        coming.await.map_err(|_| refused())
    }

    fn heard(&self, bytes_received: u64) {
        *self.0.heard_at.lock() = Some(Instant::now());
        self.0.bytes_received.store(bytes_received, Ordering::Relaxed);
    }

    fn is_strained(&self) -> bool {
        self.0.context.device.is_strained()
    }

    fn bytes_received(&self) -> u64 {
        self.0.bytes_received.load(Ordering::Relaxed)
    }
}
