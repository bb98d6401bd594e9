//! Finds out whether a replica that keeps a guest waiting has gone or limps, or whether both hosts are merely busy.
//!
//! Either verdict only makes the stream count as lost, as a longer silence would. Guests go on waiting until the registry
//! has given the owner a new epoch, so a wrong verdict costs no right answer. Nothing runs here while no guest is held up.

use std::convert::Infallible;
use std::future::pending;
use std::io::ErrorKind::{ConnectionRefused, HostUnreachable};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_mirror::{Mirror, Presence};
use tidewater_ownership::{CopyLocation, Mode};
use tidewater_volume::unblock;
use tokio::time::{sleep, timeout};

use super::handle::LocalCopy;
use super::limping::{Judge, Look};
use crate::peer::handshake::knock;

/// Time is counted in sleeps of this length, so that a pause of this host is not taken for the replica's silence.
const TICK: Duration = Duration::from_millis(50);
/// A host has this long to answer before the owner tries its own drive, and then [`AFTER_OWN_DRIVE`]. With the
/// silence before them and the compare-and-swap after them, they keep a guest's wait under a second.
const BEFORE_OWN_DRIVE: Duration = Duration::from_millis(150);
const AFTER_OWN_DRIVE: Duration = Duration::from_millis(250);
/// It also has this many round trips, for TCP, TLS and the answer itself.
const ROUND_TRIPS: u32 = 4;
/// How often a standby that has been late is judged.
const LOOK_INTERVAL: Duration = Duration::from_secs(1);

/// Watches the streams from an owner to one replica.
pub(super) struct Vigil<'a> {
    pub copy: &'a LocalCopy,
    pub to: &'a CopyLocation,
    pub mirror: &'a Mirror,
}

/// Sleeps until this host has been running for `time`, and returns the longest that it was late in waking.
async fn sleep_while_running(time: Duration) -> Duration {
    let mut longest = Duration::ZERO;
    for _ in 0..time.as_millis() / TICK.as_millis() {
        let began = Instant::now();
        sleep(TICK).await;
        longest = longest.max(began.elapsed().saturating_sub(TICK));
    }
    longest
}

impl Vigil<'_> {
    pub(super) async fn keep(&self) -> Infallible {
        tokio::select! {
            never = self.watch_silences() => never,
            never = self.watch_lateness() => never,
        }
    }

    async fn watch_silences(&self) -> Infallible {
        let is_doubted = |presence| matches!(presence, Presence::Doubted { .. });
        loop {
            let Presence::Doubted { round_trip } = self.mirror.await_presence(is_doubted).await
            else {
                continue;
            };
            tokio::select! {
                biased;
                _ = self.mirror.await_presence(|it| !is_doubted(it)) => {}
                // This is rare, so its future is kept out of that of every stream.
                () = Box::pin(self.until_host_is_silent(round_trip)) => {
                    tracing::warn!("the replica's host does not answer, so the stream counts as lost");
                    self.mirror.declare_gone();
                }
            }
        }
    }

    /// Asks the replica's agent for signs of life until it gives none. An agent that gives one is waiting for
    /// its drive or the registry, and gets the usual, longer time for that.
    async fn until_host_is_silent(&self, round_trip: Duration) {
        while !self.mirror.status().borrow().is_lost {
            let is_alive = async {
                // Other errors may be this host's own, and prove nothing.
                let answer = knock(&self.copy.context, &self.to.host).await;
                if answer.is_err_and(|it| matches!(it.kind(), ConnectionRefused | HostUnreachable))
                {
                    pending().await
                }
            };
            // Hosts that are virtual machines may share storage, and then stall together.
            let has_had_time = async {
                sleep_while_running(BEFORE_OWN_DRIVE + ROUND_TRIPS * round_trip).await;
                if self.time_own_drive().await.is_none() {
                    pending().await
                }
                sleep_while_running(AFTER_OWN_DRIVE).await;
            };
            tokio::select! {
                biased;
                () = is_alive => sleep(BEFORE_OWN_DRIVE).await,
                () = has_had_time => return,
            }
        }
        pending().await
    }

    async fn watch_lateness(&self) -> Infallible {
        let mut judge = Judge::default();
        loop {
            if judge.is_at_rest() {
                self.mirror.await_lateness().await;
                self.mirror.take_lateness();
            }
            let was_limping = judge.is_limping();
            match self.may_limp() {
                true => judge.observe(&Box::pin(self.look()).await, Instant::now()),
                false => judge = Judge::default(),
            }
            match (was_limping, judge.is_limping()) {
                (false, true) => {
                    tracing::warn!("the sync standby limps, so guests will stop waiting for it")
                }
                (true, false) => tracing::info!("the standby no longer counts as limping"),
                _ => continue,
            }
            self.mirror.set_limping(judge.is_limping());
            self.copy.context.report_due.notify_one();
        }
    }

    /// A standby that is to be promoted must be able to catch up, however slow it is.
    fn may_limp(&self) -> bool {
        self.copy.record_cache.record().is_some_and(|record| {
            (record.standby.as_ref()).is_some_and(|standby| standby.mode == Mode::Sync)
                && (record.foreground_move()).is_none_or(|job| job.to != *self.to)
        })
    }

    async fn look(&self) -> Look {
        let began = Instant::now();
        let own_pause = sleep_while_running(LOOK_INTERVAL).await;
        let own_drive = async {
            self.mirror.has_been_slow().then_some(())?;
            self.time_own_drive().await
        };
        let (own_drive, one, other) =
            tokio::join!(own_drive, self.time_answer(), self.time_answer());
        Look {
            length: began.elapsed(),
            lateness: self.mirror.take_lateness(),
            own_pause,
            own_drive,
            answers: one.zip(other),
        }
    }

    async fn time_own_drive(&self) -> Option<Duration> {
        let (began, volume) = (Instant::now(), Arc::clone(&self.copy.volume));
        unblock(move || volume.try_drive()).await.ok()?;
        Some(began.elapsed())
    }

    async fn time_answer(&self) -> Option<Duration> {
        let began = Instant::now();
        let answer = timeout(LOOK_INTERVAL, knock(&self.copy.context, &self.to.host)).await;
        answer.unwrap_or(Ok(())).ok().map(|()| began.elapsed())
    }
}
