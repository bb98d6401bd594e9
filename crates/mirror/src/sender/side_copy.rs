//! Lets the agent send a peer bulk data on a connection of its own, under the same limits as the stream to that peer.
//!
//! Invariant: such data has the stream's rank on every link, shares its `--limit`, and counts among its bytes. So a move
//! whose disk has snapshots takes no more from guests, or from the moves ahead of it, than a larger disk would.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use crate::pacing::token_bucket::{Class, PriorityTokenBucket, Rank};
use crate::sender::handle::Mirror;

/// On a fast link, larger frames would only wait longer for their last byte. It is a judgement.
const FRAME_BYTES_MAX: u64 = 1 << 20;
/// The longest sleep for tokens, so that a change of rate is soon noticed.
const SLEEP_MAX: Duration = Duration::from_millis(50);

/// One such copy. Dropping it removes it from the links' queues.
#[derive(Debug)]
pub struct SideCopy<'a> {
    mirror: &'a Mirror,
    overhead: f64,
    class: Class,
    queued_on: (Vec<Arc<PriorityTokenBucket>>, Rank),
}

impl Mirror {
    /// Begins a copy that takes `overhead` bytes of the links for each of its own. One that `is_urgent` goes as a standby's
    /// catch-up does, unless the stream runs in the background.
    pub fn begin_side_copy(&self, overhead: f64, is_urgent: bool) -> SideCopy<'_> {
        let rank = (self.rank(), !self.peer.0);
        let config = self.mirror_config.borrow();
        let (class, links) = match is_urgent && !config.is_background {
            true => (Class::Standby, Vec::new()),
            false => (Class::Bulk { rank }, config.links.clone()),
        };
        links.iter().for_each(|link| link.set_queued(rank, true));
        SideCopy {
            mirror: self,
            overhead,
            class,
            queued_on: (links, rank),
        }
    }
}

impl SideCopy<'_> {
    fn links(&self) -> Vec<Arc<PriorityTokenBucket>> {
        let config = self.mirror.mirror_config.borrow();
        self.mirror.limit.set_rate(config.limit_bytes_per_second);
        config.links.clone()
    }

    /// Returns the most that should be paid for at a time.
    pub fn frame_bytes(&self) -> u64 {
        (self.links().iter().chain([&self.mirror.limit]))
            .filter_map(|it| it.slice_bytes())
            .fold(FRAME_BYTES_MAX, u64::min)
    }

    /// Waits until `bytes` may be sent, and counts them.
    pub async fn pay(&mut self, bytes: u64) {
        // A move that was only prepared may have been started since.
        if matches!(self.class, Class::Bulk { rank } if rank.0 != self.mirror.rank()) {
            let mirror = self.mirror;
            *self = mirror.begin_side_copy(self.overhead, false);
        }
        loop {
            let (links, limit, now) = (self.links(), &self.mirror.limit, Instant::now());
            let delays = links
                .iter()
                .chain([limit])
                .map(|it| it.delay(self.class, now));
            let delay = delays.max().unwrap_or_default();
            if delay.is_zero() {
                limit.charge(self.class, bytes, 1.0, now);
                for link in links {
                    link.charge(self.class, bytes, self.overhead, now);
                    link.note_sending(bytes, self.overhead, now);
                }
                self.mirror.side_bytes.fetch_add(bytes, Relaxed);
                return;
            }
            tokio::time::sleep(delay.min(SLEEP_MAX)).await;
        }
    }
}

impl Drop for SideCopy<'_> {
    fn drop(&mut self) {
        let (links, rank) = &self.queued_on;
        links.iter().for_each(|link| link.set_queued(*rank, false));
    }
}
