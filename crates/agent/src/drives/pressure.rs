//! Asks for the space of a drive's stale copies, and lets writes wait for it.
//!
//! The agent deletes nothing here. Only the leader can tell whether a stale copy's disk has a sound owner, so
//! the reports say how much space is lacking, and the leader discards copies. A host that is cut off therefore
//! keeps them all, and its guests' writes fail after [`PATIENCE`].

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_ownership::CopyId;
use tidewater_volume::storage::{RoomMaker, is_out_of_space};
use tidewater_volume::unblock;

use super::Drive;
use crate::context::Context;

/// How long writes wait for a stale copy to go. It allows for an election, and is well below the 30 s after
/// which a Linux guest calls its disk hung. The constants here are judgements.
const PATIENCE: Duration = Duration::from_secs(10);
/// After a wait in vain, writes fail at once until none has been refused for this long.
const CALM_AFTER: Duration = Duration::from_secs(60);
/// How long a wish for space is reported, unless it is repeated.
const WISH_TIME: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// How often a filling that has reached its limit asks for a new one, and the pause in between. Both are judgements.
const LIMIT_RENEWALS_MAX: usize = 6;
const LIMIT_RENEWAL_INTERVAL: Duration = Duration::from_millis(500);

/// Whether work waits for room although others have just waited in vain.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Patience {
    /// It does, because it gets no second try.
    Own,
    Shared,
}

/// One drive's stale copies, and the writers that want their space.
#[derive(Debug, Default)]
pub(crate) struct Pressure {
    /// Whether `state` has any stale copy. Every guest's write reads this.
    has_stale_copies: AtomicBool,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    stale: BTreeSet<CopyId>,
    /// The free space that is wanted, and when that was last said.
    wish: Option<(u64, Instant)>,
    /// The first and the last refusal since a stale copy last came or went.
    refusals: Option<(Instant, Instant)>,
}

impl Pressure {
    /// Records whether `copy` is here, and is one that may give way.
    pub(crate) fn set_stale(&self, copy: CopyId, is_stale: bool) {
        let mut state = self.state.lock();
        let has_changed = match is_stale {
            true => state.stale.insert(copy),
            false => state.stale.remove(&copy),
        };
        state.refusals.take_if(|_| has_changed);
        (self.has_stale_copies).store(!state.stale.is_empty(), Ordering::Relaxed);
    }

    pub(crate) fn has_stale_copies(&self) -> bool {
        self.has_stale_copies.load(Ordering::Relaxed)
    }

    /// The free space that is wanted at `now`. While writes would fail at once, the last wish stands, so that a stale copy
    /// goes as soon as it may, and not only after a further write has failed.
    pub(crate) fn wanted_bytes(&self, now: Instant) -> Option<u64> {
        let State { wish, refusals, .. } = *self.state.lock();
        let fails_at_once = refusals
            .is_some_and(|(first, last)| last >= first + PATIENCE && now < last + CALM_AFTER);
        wish.and_then(|(bytes, at)| (fails_at_once || now < at + WISH_TIME).then_some(bytes))
    }

    /// Asks for `free_bytes` in all, and returns whether that is more than before.
    fn want(&self, free_bytes: u64, now: Instant) -> bool {
        let before = self.wanted_bytes(now);
        if Some(free_bytes) >= before {
            self.state.lock().wish = Some((free_bytes, now));
        }
        Some(free_bytes) > before
    }

    /// Notes that a write has found no room, and returns whether it should still wait.
    fn note_refusal(&self, now: Instant) -> bool {
        let refusals = &mut self.state.lock().refusals;
        let recent = refusals.filter(|(_, last)| now < *last + CALM_AFTER);
        let first = recent.map_or(now, |(first, _)| first);
        *refusals = Some((first, now));
        now < first + PATIENCE
    }
}

/// Has stale copies give way to the writers that run on threads of their own.
#[derive(Debug)]
struct StaleCopies {
    drive: Weak<Drive>,
    context: Weak<Context>,
}

impl RoomMaker for StaleCopies {
    fn await_room(&self, bytes: u64) -> bool {
        let Some((drive, context)) = self.drive.upgrade().zip(self.context.upgrade()) else {
            return false;
        };
        drive.want_room(&context, bytes);
        let is_hopeful =
            drive.pressure.has_stale_copies() && drive.pressure.note_refusal(Instant::now());
        if is_hopeful {
            std::thread::sleep(RETRY_INTERVAL);
        }
        is_hopeful
    }
}

impl Drive {
    /// Lets whatever knows only the drive's reserve ask for the space of its stale copies.
    pub(crate) fn offer_stale_copies(self: &Arc<Self>, context: &Arc<Context>) {
        self.reserve.set_room_maker(StaleCopies {
            drive: Arc::downgrade(self),
            context: Arc::downgrade(context),
        });
    }

    /// Fails if `bytes` more for the new `disk` would take room that another copy has been promised. The leader's
    /// limit rests on an earlier report, so this blocks while that is renewed.
    pub(crate) fn expect_allowance(
        &self,
        context: &Context,
        disk: tidewater_ownership::DiskId,
        bytes: u64,
    ) -> io::Result<()> {
        for _ in 0..LIMIT_RENEWALS_MAX {
            if bytes == 0 || context.drives.may_fill(disk, self, bytes) {
                return Ok(());
            }
            context.report_due.notify_one();
            std::thread::sleep(LIMIT_RENEWAL_INTERVAL);
        }
        Err(io::ErrorKind::StorageFull.into())
    }

    /// Asks for enough free space that `bytes` can be written, and a standby still has room afterwards.
    pub(crate) fn want_room(&self, context: &Context, bytes: u64) {
        self.want_free(context, bytes + 2 * self.reserve.headroom_bytes());
    }

    /// Asks for the space of the last write that the headroom has kept out.
    pub(crate) fn want_refused_room(&self, context: &Context) {
        self.want_free(context, self.reserve.last_refused_bytes());
    }

    /// The free space, with that which is given up at once. It blocks.
    pub(crate) fn available_bytes(&self) -> u64 {
        super::available_space(self).free_bytes
    }

    /// Asks for this much free space in all.
    pub(crate) fn want_free(&self, context: &Context, free_bytes: u64) {
        if self.pressure.has_stale_copies() && self.pressure.want(free_bytes, Instant::now()) {
            context.report_due.notify_one();
        }
    }

    /// Pauses before another try at a write that has asked for room. Returns false if there is no hope.
    pub(crate) async fn await_room(&self) -> bool {
        let is_hopeful = self.pressure.note_refusal(Instant::now());
        if is_hopeful {
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
        is_hopeful
    }

    /// Runs `work`, which keeps the headroom, on a thread that may block. If that finds no room, it is run
    /// again for as long as a stale copy may give way.
    pub(crate) async fn with_room(
        &self,
        context: &Context,
        patience: Patience,
        work: impl Fn() -> io::Result<()> + Send + Sync + 'static,
    ) -> io::Result<()> {
        let (work, mut refused_at) = (Arc::new(work), None);
        loop {
            let (may_get_room, work) = (self.pressure.has_stale_copies(), Arc::clone(&work));
            let result = unblock(move || work()).await;
            if !may_get_room || !result.as_ref().is_err_and(is_out_of_space) {
                return result;
            }
            self.want_refused_room(context);
            let waited = refused_at.get_or_insert_with(Instant::now).elapsed();
            match patience {
                Patience::Own if waited < PATIENCE => tokio::time::sleep(RETRY_INTERVAL).await,
                Patience::Shared if self.await_room().await => {}
                _ => return result,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_wait_in_vain_only_once_until_something_has_changed() {
        let (pressure, start) = (Pressure::default(), Instant::now());
        pressure.set_stale(CopyId(1), true);
        assert!(pressure.note_refusal(start));
        assert!(!pressure.note_refusal(start + PATIENCE));
        pressure.set_stale(CopyId(1), true);
        assert!(!pressure.note_refusal(start + 2 * PATIENCE));
        pressure.set_stale(CopyId(2), true);
        assert!(pressure.note_refusal(start + 2 * PATIENCE));
        assert!(pressure.note_refusal(start + 2 * PATIENCE + CALM_AFTER));
    }

    #[test]
    fn a_wish_stands_for_as_long_as_writes_would_fail_at_once() {
        let (pressure, start) = (Pressure::default(), Instant::now());
        pressure.set_stale(CopyId(1), true);
        pressure.want(9, start);
        assert!(pressure.note_refusal(start));
        let end = start + PATIENCE;
        assert_eq!(pressure.wanted_bytes(end), None);
        assert!(!pressure.note_refusal(end));
        assert_eq!(pressure.wanted_bytes(end + CALM_AFTER / 2), Some(9));
        assert_eq!(pressure.wanted_bytes(end + CALM_AFTER), None);
        pressure.set_stale(CopyId(1), false);
        assert_eq!(pressure.wanted_bytes(end), None);
    }

    #[test]
    fn the_largest_wish_counts_until_it_is_no_longer_repeated() {
        let (pressure, start) = (Pressure::default(), Instant::now());
        assert!(pressure.want(9, start));
        assert!(!pressure.want(5, start + WISH_TIME / 2));
        assert_eq!(pressure.wanted_bytes(start + WISH_TIME / 2), Some(9));
        assert_eq!(pressure.wanted_bytes(start + WISH_TIME), None);
    }
}
