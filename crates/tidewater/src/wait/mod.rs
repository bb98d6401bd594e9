//! `--wait`, which follows a move, an evacuation or a rollout until it ends.
//!
//! The job is polled whenever the controller's event stream mentions it, so its end is seen within
//! a round trip. It is also polled on a timer, which keeps the figures fresh and covers a lost
//! event.

mod adoption;
mod archive;
mod creation;
mod host;
mod progress;
mod rebalancing;
mod rollout;

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Context;
use tidewater_api::{
    Client, ClientError, Evacuation, EvacuationState, Event, EventKind, Move, MoveState, Vm,
};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

pub(crate) use self::adoption::Cancellation;
pub(crate) use self::archive::showing_progress;
pub(crate) use self::creation::until_created;
pub(crate) use self::host::until_safe;
use self::progress::{Line, ProgressDisplay};
use crate::present::{evacuation_left, vm_note, vm_state};

/// The longest time between polls. It is a judgement of what looks live on a terminal.
const REFRESH: Duration = Duration::from_millis(250);
/// The shortest time between polls, which keeps a burst of events from flooding the controller.
const POLL_GAP_MIN: Duration = Duration::from_millis(10);
/// The most moves that get a progress bar. An evacuation may have hundreds under way, which would
/// not fit on a screen.
const MOVES_SHOWN_MAX: usize = 12;

/// A long-running operation that can be waited for: a move, an evacuation or a rollout.
pub(crate) trait Job: Clone {
    /// The job's subcommand, as in `tidewater NOUN show ID`.
    const NOUN: &str;
    /// Whether [`Job::latest`] itself waits for a change, so that neither events nor a timer are needed.
    const AWAITS_CHANGES: bool = false;

    fn id(&self) -> String;
    /// The arguments of the command that waits for the job again.
    fn wait_command(&self) -> String {
        format!("{} show {} --wait", Self::NOUN, self.id())
    }
    /// Whether the wait is over. For a preparation, it is once everything has been copied.
    fn has_ended(&self) -> bool;
    /// Whether a registry that was restored has undone the order that `earlier` showed.
    fn has_lost_order(&self, _earlier: &Self) -> bool {
        false
    }
    /// Whether `event` is a reason to poll this job at once.
    fn is_affected_by(&self, event: &Event) -> bool;
    /// Returns the lines of the progress display.
    fn lines(&self) -> Vec<Line>;
    /// Fetches the job's current state from a controller.
    async fn latest(&self, client: &Client) -> Result<Self, ClientError>;
}

/// Keeps `job` up to date and shows its progress, until it has ended. `observe` is called with each
/// state before the last. Fails if no controller has responded for `silence_timeout`.
pub(crate) async fn until_ended<J: Job>(
    client: &Client,
    job: &mut J,
    silence_timeout: Duration,
    mut observe: impl FnMut(&J),
) -> anyhow::Result<()> {
    let changed = Notify::new();
    let subject = job.clone();
    let mut command = subject.wait_command();
    let poll = async {
        let mut progress = ProgressDisplay::new(format!("Waiting for {} {}.", J::NOUN, job.id()));
        let mut answered_at = Instant::now();
        while !job.has_ended() {
            observe(job);
            progress.show(job.lines());
            if !J::AWAITS_CHANGES {
                let (_, ()) =
                    tokio::join!(timeout(REFRESH, changed.notified()), sleep(POLL_GAP_MIN));
            }
            match job.latest(client).await {
                Ok(latest) if latest.has_lost_order(job) => {
                    *job = latest;
                    command = format!("{} start {} --wait", J::NOUN, job.id());
                    let why = "a registry that was restored has forgotten that it was started";
                    return Err(ClientError::Unknown(why.to_owned()));
                }
                Ok(latest) => {
                    *job = latest;
                    answered_at = Instant::now();
                }
                Err(ClientError::Unknown(_)) if answered_at.elapsed() < silence_timeout => {
                    progress.remark("No controller answers. Still waiting.");
                }
                Err(error) if error.is_not_found() => {
                    let why = "a registry that was restored has forgotten it, and how it ended";
                    return Err(ClientError::Unknown(why.to_owned()));
                }
                // The job goes on, even if the poll was refused.
                Err(error) => return Err(ClientError::Unknown(error.to_string())),
            }
        }
        Ok(())
    };
    let outcome = tokio::select! {
        outcome = poll => outcome,
        never = listen(client, &subject, &changed), if !J::AWAITS_CHANGES => match never {},
    };
    outcome.with_context(|| format!("stopped waiting; `tidewater {command}` resumes"))
}

/// Follows the event stream for ever, and notifies `changed` whenever the job may have changed.
async fn listen(client: &Client, job: &impl Job, changed: &Notify) -> Infallible {
    let mut cursor = None;
    loop {
        // Events only make the next poll come sooner, so a failure here is retried and not
        // reported. The polls go to the same controllers, and report any failure that matters.
        let Ok(batch) = client.events(cursor.as_deref()).await else {
            sleep(REFRESH).await;
            continue;
        };
        // Anything may have happened before the first cursor.
        if cursor.is_none()
            || batch.missed
            || batch.events.iter().any(|event| job.is_affected_by(event))
        {
            changed.notify_one();
        }
        cursor = Some(batch.cursor);
        sleep(POLL_GAP_MIN).await;
    }
}

impl Job for Move {
    const NOUN: &str = "move";

    fn id(&self) -> String {
        self.id.to_string()
    }

    fn has_ended(&self) -> bool {
        self.state.is_final()
    }

    fn is_affected_by(&self, event: &Event) -> bool {
        event.move_id == Some(self.id)
    }

    fn lines(&self) -> Vec<Line> {
        vec![Line::from(self)]
    }

    async fn latest(&self, client: &Client) -> Result<Self, ClientError> {
        client.show_move(self.id).await
    }
}

impl Job for Evacuation {
    const NOUN: &str = "evacuation";

    fn id(&self) -> String {
        self.id.clone()
    }

    fn has_ended(&self) -> bool {
        self.state.is_final() || self.state == EvacuationState::Prepared
    }

    fn has_lost_order(&self, earlier: &Self) -> bool {
        self.is_preparing && !earlier.is_preparing
    }

    fn is_affected_by(&self, event: &Event) -> bool {
        event.kind == EventKind::Evacuation && event.evacuation.as_ref() == Some(&self.id)
    }

    fn lines(&self) -> Vec<Line> {
        let mut detail = format!("left: {}", evacuation_left(self).unwrap_or_default());
        detail.extend(
            self.blocked
                .first()
                .map(|blocked| format!("; {}: {}", blocked.disk, blocked.reason)),
        );
        let whole = Line {
            subject: "evacuation".to_owned(),
            phase: self.state.to_string(),
            sent_bytes: self.bytes_sent + self.bytes_seeded.unwrap_or(0),
            remaining_bytes: self.bytes_remaining,
            detail,
        };
        let mut unfinished: Vec<_> = self.moves.iter().filter(|job| !job.has_ended()).collect();
        unfinished.sort_by_key(|job| job.state == MoveState::Queued);
        let moves = unfinished.into_iter().take(MOVES_SHOWN_MAX).map(Line::from);
        let is_notable = |vm: &&Vm| {
            (vm.machine.as_ref()).is_some_and(|it| it.migrating_to.is_some() || it.error.is_some())
        };
        let vms = self.vms_left.iter().filter(is_notable).map(|vm| Line {
            subject: format!("VM {}", vm.name),
            phase: vm_state(vm),
            sent_bytes: 0,
            remaining_bytes: vm.machine.as_ref().map_or(0, |it| it.memory_bytes),
            detail: vm_note(vm).unwrap_or_default(),
        });
        let vms = vms.take(MOVES_SHOWN_MAX);
        [whole].into_iter().chain(vms).chain(moves).collect()
    }

    async fn latest(&self, client: &Client) -> Result<Self, ClientError> {
        client.evacuation(&self.id).await
    }
}
