//! Finds out whether a replica that keeps a guest waiting has gone, hangs, crawls or limps, or whether both hosts are merely busy.
//!
//! Each verdict only makes the stream count as lost, as a longer silence would. Guests go on waiting until the registry
//! has given the owner a new epoch, so a wrong verdict costs no right answer. Nothing runs here while no guest is held up.

use std::convert::Infallible;
use std::future::pending;
use std::io::ErrorKind::{ConnectionRefused, HostUnreachable};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use tidewater_mirror::{LATE_AFTER, Mirror, Presence};
use tidewater_ownership::{CopyLocation, Mode};
use tidewater_volume::unblock;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::handle::LocalCopy;
use super::limping::{Judge, Look, SLOWER_MAX};
use crate::peer::handshake::{PeerRequest, dial, knock};

/// Time is counted in sleeps of this length, so that a pause of this host is not taken for the replica's silence.
const TICK: Duration = Duration::from_millis(50);
/// A host has this long to answer before the owner tries its own drive, and then [`AFTER_OWN_DRIVE`]. With the
/// silence before them and the compare-and-swap after them, they keep a guest's wait under a second.
const BEFORE_OWN_DRIVE: Duration = Duration::from_millis(150);
const AFTER_OWN_DRIVE: Duration = Duration::from_millis(250);
/// A drive behind an agent that answers has this much longer, which is what that second has to spare.
const FOR_DRIVE: Duration = Duration::from_millis(150);
/// A host also has this many round trips, for TCP, TLS and the answer itself.
const ROUND_TRIPS: u32 = 4;
/// A standby whose drive crawls may hold its guests for this long, of which its drive is tried for at least the second
/// time. The compare-and-swap after that keeps a guest's wait under a second.
const HOLD_MAX: Duration = Duration::from_millis(700);
const CRAWL_TRIAL_MIN: Duration = Duration::from_millis(400);
/// It then stays out until its drive is prompt, or for this many trials, by when the judge of limping has had its 6 s.
const CRAWL_TRIALS_MAX: usize = 20;
/// How often a standby that has been late is judged.
const LOOK_INTERVAL: Duration = Duration::from_secs(1);

/// Watches the streams from an owner to one replica.
pub(super) struct ReplicaWatchdog<'a> {
    pub copy: &'a LocalCopy,
    pub to: &'a CopyLocation,
    pub mirror: &'a Mirror,
    pub news: &'a watch::Sender<News>,
}

/// What the judge of a standby has yet to be told.
#[derive(Debug, Default)]
pub(super) struct News {
    /// See [`Look::has_lapsed`].
    has_lapsed: bool,
    /// The verdict that the standby had when a stream began.
    pub probation: Option<Duration>,
}

/// Sleeps until this host has been running for `time`, and returns the longest that it was late in waking.
async fn sleep_while_running(time: Duration) -> Duration {
    let mut longest = Duration::ZERO;
    for _ in 0..time.as_millis() / TICK.as_millis() {
        let began = tokio::time::Instant::now();
        sleep(TICK).await;
        longest = longest.max(began.elapsed().saturating_sub(TICK));
    }
    longest
}

/// Ends once a replica has had enough time to give signs of life, and returns which part of it is then to blame.
///
/// Hosts that are virtual machines may share storage, and then stall together. So the replica's time counts from when the
/// owner's drive has answered, which `time_own_drive` waits for.
async fn until_overdue<Trial: Future<Output = Option<Duration>>>(
    round_trip: Duration,
    has_host_answered: &AtomicBool,
    time_own_drive: impl Fn() -> Trial,
) -> &'static str {
    sleep_while_running(BEFORE_OWN_DRIVE + ROUND_TRIPS * round_trip).await;
    let Some(mut own_drive) = time_own_drive().await else {
        return pending().await;
    };
    // The replica's trial may be behind two other writes, each as slow as the owner's. But one slow write on a busy host
    // says little, so the owner's drive is tried until it is prompt.
    let for_drive = async {
        while own_drive >= LATE_AFTER {
            own_drive = match time_own_drive().await {
                Some(time) => time,
                None => pending().await,
            };
        }
        sleep_while_running(AFTER_OWN_DRIVE + FOR_DRIVE).await;
    };
    let for_host = async {
        sleep_while_running(AFTER_OWN_DRIVE).await;
        if has_host_answered.load(Relaxed) {
            pending().await
        }
    };
    tokio::select! {
        biased;
        () = for_host => "host",
        () = for_drive => "drive",
    }
}

/// Tries a replica's drive again and again for `time`, and returns whether it *crawls*: no trial was as quick as the judge of
/// limping allows. `time_excuses` times the owner's own drive, and an answer that needs no drive. It is called before and
/// after the trials, because two hosts that share storage slow down together.
async fn crawls<Excuses: Future<Output = (Option<Duration>, Option<Duration>)>, Trial: Future>(
    time: Duration,
    time_excuses: impl Fn() -> Excuses,
    try_drive: impl Fn() -> Trial,
) -> bool {
    let allowed_time = || async {
        let (own_drive, answer) = time_excuses().await;
        Some(LATE_AFTER.max(SLOWER_MAX * own_drive?) + answer?)
    };
    let began = tokio::time::Instant::now();
    let Some(allowed) = allowed_time().await else {
        return false;
    };
    let time = time.saturating_sub(began.elapsed());
    if allowed > time {
        // Trials could show nothing, and would take much of two slow drives' time.
        sleep(allowed).await;
        return false;
    }
    let (began, mut quickest) = (tokio::time::Instant::now(), Duration::MAX);
    let trials = async {
        while quickest >= allowed {
            let began = tokio::time::Instant::now();
            try_drive().await;
            quickest = quickest.min(began.elapsed());
        }
    };
    let own_pause = tokio::select! {
        biased;
        () = trials => return false,
        own_pause = sleep_while_running(time) => own_pause,
    };
    let quickest = quickest.min(began.elapsed());
    (allowed_time().await).is_some_and(|later| quickest >= allowed.max(later) + 2 * own_pause)
}

impl ReplicaWatchdog<'_> {
    pub(super) async fn keep(&self) -> Infallible {
        tokio::select! {
            never = self.watch_silences() => never,
            never = self.watch_holds() => never,
            never = self.watch_lapses() => never,
            never = self.watch_lateness() => never,
        }
    }

    async fn watch_silences(&self) -> Infallible {
        let is_doubted = |presence| matches!(presence, Presence::Doubted { .. });
        let mut was_gone = false;
        loop {
            let Presence::Doubted { round_trip } = self.mirror.await_presence(is_doubted).await
            else {
                continue;
            };
            // A destination that reaches another cutover has not hung, and must get the time that its drive needs.
            let asks_drive = self.may_limp() || !was_gone;
            tokio::select! {
                biased;
                _ = self.mirror.await_presence(|it| !is_doubted(it)) => {}
                // This is rare, so its future is kept out of that of every stream.
                what = Box::pin(self.until_silent(round_trip, asks_drive)) => {
                    tracing::warn!("the replica's {what} does not answer, so the stream counts as lost");
                    self.mirror.declare_gone();
                    was_gone = true;
                }
            }
        }
    }

    /// Asks the replica's host and its drive for signs of life until one gives none, and returns which. If both give
    /// one, the replica is busy or waits for the registry, and gets the usual, longer time for that.
    async fn until_silent(&self, round_trip: Duration, asks_drive: bool) -> &'static str {
        while !self.mirror.status().borrow().is_lost {
            let has_answered = AtomicBool::new(false);
            let host_answers = async {
                // Other errors may be this host's own, and prove nothing.
                let answer = knock(&self.copy.context, &self.to.host).await;
                if answer.is_err_and(|it| matches!(it.kind(), ConnectionRefused | HostUnreachable))
                {
                    pending().await
                }
                has_answered.store(true, Relaxed);
            };
            let drive_answers = async {
                if asks_drive {
                    self.try_replicas_drive().await;
                }
            };
            let own_drive = || self.time_own_drive();
            tokio::select! {
                biased;
                _ = async { tokio::join!(host_answers, drive_answers) } => sleep(BEFORE_OWN_DRIVE).await,
                what = until_overdue(round_trip, &has_answered, own_drive) => return what,
            }
        }
        pending().await
    }

    /// Gives up a sync standby that keeps answering, but holds its guests without a break because its drive crawls.
    async fn watch_holds(&self) -> Infallible {
        // An earlier watchdog may have been dropped while it kept the standby out.
        self.mirror.set_crawling(false);
        loop {
            let since = self.mirror.await_hold().await;
            let time = (HOLD_MAX.saturating_sub(since.elapsed())).max(CRAWL_TRIAL_MIN);
            let crawls = tokio::select! {
                biased;
                () = self.mirror.await_relief(since) => continue,
                crawls = Box::pin(self.crawls(time)) => crawls,
            };
            if !crawls {
                sleep(BEFORE_OWN_DRIVE).await;
                continue;
            }
            tracing::warn!("the standby's drive crawls, so the stream counts as lost");
            self.mirror.set_crawling(true);
            for _ in 0..CRAWL_TRIALS_MAX {
                if !Box::pin(self.crawls(CRAWL_TRIAL_MIN)).await {
                    break;
                }
            }
            self.mirror.set_crawling(false);
        }
    }

    async fn crawls(&self, time: Duration) -> bool {
        let excuses = || async { tokio::join!(self.time_own_drive(), self.time_answer()) };
        self.may_limp() && crawls(time, excuses, || self.try_replicas_drive()).await
    }

    /// Notices each time that waiting guests have to give the standby up, whichever timeout has ended their wait.
    async fn watch_lapses(&self) -> Infallible {
        let (mut status, acks) = (self.mirror.status(), self.copy.volume.sync_acks());
        loop {
            status.wait_for(|it| !it.is_lost).await.ok();
            let is_connected =
                (status.wait_for(|it| it.is_lost).await).is_ok_and(|it| it.is_connected);
            if is_connected
                && acks.awaits(self.to.copy)
                && acks.is_guest_waiting()
                && (self.time_own_drive().await).is_some_and(|it| it < LATE_AFTER)
            {
                self.news.send_modify(|news| news.has_lapsed = true);
            }
        }
    }

    async fn watch_lateness(&self) -> Infallible {
        let (mut judge, mut news) = (Judge::default(), self.news.subscribe());
        loop {
            if judge.is_at_rest() {
                tokio::select! {
                    () = self.mirror.await_lateness() => {}
                    _ = news.wait_for(|it| it.has_lapsed || it.probation.is_some()) => {}
                }
                self.mirror.take_lateness();
            }
            let News {
                has_lapsed,
                probation,
            } = self.news.send_replace(News::default());
            if let Some(probation) = probation {
                judge.inherit(probation);
            }
            let was_limping = judge.is_limping();
            if self.may_limp() {
                let look = Box::pin(self.look(has_lapsed, judge.needs_drive_answer())).await;
                judge.observe(&look, Instant::now());
            } else {
                judge = Judge::default();
            }
            match (was_limping, judge.is_limping()) {
                (false, false) => continue,
                (false, true) => {
                    tracing::warn!("the sync standby limps, so guests will stop waiting for it")
                }
                (true, false) => tracing::info!("the standby no longer counts as limping"),
                (true, true) => {}
            }
            self.mirror.set_limping(judge.is_limping());
            if was_limping != judge.is_limping() {
                self.copy.context.report_due.notify_one();
            }
            Box::pin(self.tell_verdict(judge.probation())).await;
        }
    }

    async fn tell_verdict(&self, probation: Option<Duration>) {
        let from = self.copy.id();
        let told = self.ask(PeerRequest::Verdict { from, probation });
        timeout(LOOK_INTERVAL, told).await.ok();
    }

    /// A standby that is to be promoted must be able to catch up, however slow it is.
    fn may_limp(&self) -> bool {
        self.copy.record_cache.record().is_some_and(|record| {
            (record.standby.as_ref()).is_some_and(|standby| standby.mode == Mode::Sync)
                && (record.foreground_move()).is_none_or(|job| job.to != *self.to)
        })
    }

    async fn look(&self, has_lapsed: bool, asks_drive: bool) -> Look {
        let began = Instant::now();
        let own_pause = sleep_while_running(LOOK_INTERVAL).await;
        let own_drive = async {
            (asks_drive || self.mirror.has_been_slow()).then_some(())?;
            self.time_own_drive().await
        };
        let drive_answer = async {
            let began = asks_drive.then(Instant::now)?;
            timeout(LOOK_INTERVAL, self.try_replicas_drive()).await.ok();
            Some(began.elapsed())
        };
        let (own_drive, drive_answer, one, other) = tokio::join!(
            own_drive,
            drive_answer,
            self.time_answer(),
            self.time_answer()
        );
        Look {
            length: began.elapsed(),
            lateness: self.mirror.take_lateness(),
            own_pause,
            own_drive,
            answers: one.zip(other),
            has_lapsed,
            drive_answer,
        }
    }

    async fn try_replicas_drive(&self) {
        let from = self.copy.id();
        self.ask(PeerRequest::TryDrive { from }).await;
    }

    /// Waits for the replica's response. A failure ends the wait too, because it proves nothing against the replica.
    async fn ask(&self, request: PeerRequest) {
        let hello = self.copy.hello(self.to, request);
        if let Err(error) = dial(&self.copy.context, self.to, &hello).await {
            tracing::debug!(%error, request = ?hello.request, "the replica has not taken a request");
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns who is blamed and after how many milliseconds, if the owner's own writes take `millis`.
    async fn verdict(has_host_answered: bool, millis: &[u64]) -> Option<(&'static str, u128)> {
        let times = parking_lot::Mutex::new(millis.iter().cycle());
        let own_drive = || async {
            let time = Duration::from_millis(*times.lock().next()?);
            sleep(time).await;
            Some(time)
        };
        let (began, answered) = (tokio::time::Instant::now(), has_host_answered.into());
        let overdue = until_overdue(Duration::ZERO, &answered, own_drive);
        let what = timeout(Duration::from_secs(10), overdue).await.ok()?;
        Some((what, began.elapsed().as_millis()))
    }

    #[tokio::test(start_paused = true)]
    async fn one_slow_write_of_the_owners_does_not_excuse_a_hung_drive_but_a_slow_drive_does() {
        assert_eq!(verdict(true, &[2]).await, Some(("drive", 552)));
        assert_eq!(verdict(true, &[110, 2]).await, Some(("drive", 662)));
        assert_eq!(verdict(true, &[110]).await, None);
        assert_eq!(verdict(false, &[110]).await, Some(("host", 510)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_drive_crawls_only_if_no_trial_is_prompt_and_neither_the_owners_drive_nor_the_path_is_slow()
     {
        let crawls = async |trials: &[u64], own_drive: [u64; 2], answer| {
            let trials = parking_lot::Mutex::new(trials.iter().cycle());
            let own_drive = parking_lot::Mutex::new(own_drive.into_iter());
            let try_drive = || sleep(Duration::from_millis(*trials.lock().next().unwrap()));
            let times = || {
                (
                    own_drive.lock().next().map(Duration::from_millis),
                    Some(Duration::from_millis(answer)),
                )
            };
            crawls(CRAWL_TRIAL_MIN, || std::future::ready(times()), try_drive).await
        };
        assert!(crawls(&[170], [1, 1], 1).await);
        assert!(crawls(&[9000], [1, 1], 1).await);
        assert!(!crawls(&[170, 20], [1, 1], 1).await);
        assert!(!crawls(&[170], [20, 1], 1).await);
        assert!(!crawls(&[170], [1, 20], 1).await);
        assert!(!crawls(&[170], [1, 1], 150).await);
        assert!(!crawls(&[], [170, 170], 1).await, "it is not even tried");
    }
}
