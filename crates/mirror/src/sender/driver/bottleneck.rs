//! Finds out what a stream mostly waits for, as a sampling profiler would.
//!
//! The looks are timed apart from the stream's own events. Just after one of those, such as a reply, the stream is
//! always doing something else than what it spends its time on.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use tidewater_waits::BottleneckKind;
use tokio::time::sleep;

use super::Stream;

const LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// The verdict is the commonest of the latest looks, once there are a few. The numbers are judgements.
const LOOKS_MIN: usize = 3;
const LOOKS_MAX: usize = 20;

/// What keeps a stream's sockets from sending more. With several sockets, the last variant that any has counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SocketHold {
    /// The peer does not read what has arrived.
    Peer,
    /// The peer has room, but the network takes no more.
    Path,
}

/// Judges the `looks`, which are newest first. A move's wait for its turn is over once two in a row show something else.
fn verdict(looks: &VecDeque<Option<BottleneckKind>>) -> Option<BottleneckKind> {
    let is_turn = |look: &Option<_>| *look == Some(BottleneckKind::Turn);
    let has_turn = !looks.iter().take(2).any(is_turn);
    let count = |look: &_| looks.iter().filter(|other| *other == look).count();
    let current = looks
        .iter()
        .copied()
        .filter(|look| !(has_turn && is_turn(look)));
    (current.max_by_key(count).flatten()).filter(|_| looks.len() >= LOOKS_MIN)
}

impl Stream<'_> {
    /// Keeps [`crate::MirrorStats::waits_for`] current. It sleeps for as long as the peer is caught up.
    pub(super) async fn watch_bottleneck(&self) -> Infallible {
        let mut status = self.mirror.status();
        let mut looks = VecDeque::new();
        loop {
            if status.borrow().is_caught_up && !self.mirror.mirror_config.borrow().must_converge {
                looks.clear();
                self.mirror.stats.lock().waits_for = None;
                let mut config = self.mirror.mirror_config.subscribe();
                tokio::select! {
                    _ = status.wait_for(|it| !it.is_caught_up) => {}
                    _ = config.wait_for(|it| it.must_converge) => {}
                }
            }
            sleep(LOOK_INTERVAL).await;
            looks.push_front(self.waits_for(Instant::now()));
            looks.truncate(LOOKS_MAX);
            self.mirror.stats.lock().waits_for = verdict(&looks);
        }
    }

    /// Follows the stream's frames from their planning to their peer, and names the first place where they are stuck.
    fn waits_for(&self, now: Instant) -> Option<BottleneckKind> {
        let outbound = self.line.outbound();
        let held_by = self.budget.held_by(now);
        if self.budget.is_waiting_to_send() {
            return held_by;
        } else if outbound.wants_to_copy() {
            return held_by.or(Some(BottleneckKind::Processor));
        }
        let (reading, encoding) = (
            outbound.reader().reading.count(),
            outbound.reader().encoding.count(),
        );
        let is_owed = !outbound
            .silence(now)
            .max(outbound.saving_time(now))
            .is_zero();
        drop(outbound);

        let (jobs, lanes) = (&self.lanes.jobs, u64::from(self.lanes.count()));
        let unready = jobs.reading_count() as u64 + encoding;
        if self.reading_since.get().is_some() || (lanes > 0 && 2 * unready > lanes) {
            return Some(match encoding > reading {
                true => BottleneckKind::Processor,
                false => BottleneckKind::SourceDrive,
            });
        }
        match self.budget.socket_hold() {
            Some(SocketHold::Path) => Some(BottleneckKind::Path),
            Some(SocketHold::Peer) => Some(BottleneckKind::DestinationDrive),
            None if jobs.has_waiting() => held_by.or(Some(BottleneckKind::Processor)),
            None => held_by.or(is_owed.then_some(BottleneckKind::DestinationDrive)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_move_whose_turn_has_come_names_what_limits_it_now() {
        let (turn, drive) = (
            Some(BottleneckKind::Turn),
            Some(BottleneckKind::DestinationDrive),
        );
        let mut looks = VecDeque::from([turn; LOOKS_MAX]);
        for expected in [turn, drive] {
            looks.push_front(drive);
            assert_eq!(verdict(&looks), expected);
        }
    }
}
