//! Decides when to take a cut of a protected VM, and works out the age of its standbys' common point.
//!
//! No promise rests on these decisions. A cut that is late or lost only makes the common point older.
//!
//! A stream whose guest outruns its link can pass through a cut only when it begins an instant. So it waits for
//! one, but only while every other stream of the VM is caught up or is sending instants too, which are finite.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use tidewater_ownership::{Cut, CutId};
use tidewater_volume::take_cut;

use super::handle::{Mirror, MirrorStats, unix_millis};

/// The time between the cuts of a VM that is writing. Each costs every standby a few syncs. The value
/// is a judgement, close to the time between a lone standby's durable recovery points.
pub const CUT_INTERVAL: Duration = Duration::from_millis(250);
/// An idle VM is cut this often, which shows that its standbys still have a common point.
const IDLE_CUT_INTERVAL: Duration = Duration::from_secs(2);
/// How many cuts are remembered. The standbys name one of the last two or three.
const HISTORY_MAX: usize = 8;

/// Takes the cuts of one VM, for its standbys on one host.
#[derive(Debug)]
pub struct Cutter {
    /// The mirror from each disk to its standby there.
    mirrors: Vec<Arc<Mirror>>,
    /// The latest cuts, oldest first.
    history: VecDeque<Taken>,
    /// The last cut, for as long as some stream has yet to deliver it.
    in_flight: Weak<Cut>,
    /// Present while the streams should wait for cuts. Each mirror has a weak reference to it.
    promise: Option<Arc<()>>,
}

#[derive(Debug)]
struct Taken {
    id: CutId,
    /// The cut has every write that was acknowledged before this time.
    at: Instant,
    /// The sum of the disks' `Backpressure::written`, which the cut has at least reached.
    written: u64,
}

impl Cutter {
    /// Starts a series of cuts. `mirrors` must have every disk of the VM.
    pub fn new(mirrors: Vec<Arc<Mirror>>) -> Self {
        Self {
            mirrors,
            history: VecDeque::new(),
            in_flight: Weak::new(),
            promise: None,
        }
    }

    /// Returns the mirrors that this was made with.
    pub fn mirrors(&self) -> &[Arc<Mirror>] {
        &self.mirrors
    }

    /// Takes a cut if one is due, and if every standby could receive it. This never waits for I/O.
    pub fn cut_if_due(&mut self, now: Instant) {
        let written = self.written();
        let is_idle = (self.common_point())
            .is_some_and(|common| common.written == written && now < common.at + IDLE_CUT_INTERVAL);
        self.promise = self
            .all_caught_up_or(|it| it.is_sending_instants)
            .then(|| self.promise.clone().unwrap_or_default());
        for mirror in &self.mirrors {
            *mirror.cutter.lock() = self.promise.as_ref().map_or_else(Weak::new, Arc::downgrade);
        }
        let is_ready = self.all_caught_up_or(|it| it.is_ready_for_cut);
        if is_idle || self.in_flight.strong_count() > 0 || !is_ready {
            return;
        }
        let Ok(id) = getrandom::u64().map(CutId) else {
            return;
        };
        let members = Vec::from_iter(
            self.mirrors
                .iter()
                .map(|mirror| (&*mirror.volume, mirror.peer)),
        );
        let disks = members
            .iter()
            .map(|(volume, _)| volume.identity().disk)
            .collect();
        let cut = Arc::new(Cut {
            id,
            disks,
            taken_at: unix_millis(),
        });
        if take_cut(&cut, &members) {
            self.in_flight = Arc::downgrade(&cut);
            if self.history.len() == HISTORY_MAX {
                self.history.pop_front();
            }
            self.history.push_back(Taken {
                id,
                at: now,
                written,
            });
        }
    }

    /// Returns a time before which every write that was acknowledged to the guest is in the common point.
    /// If the VM has not written since that point, the time runs on until the next cut is overdue.
    pub fn as_of(&self, now: Instant) -> Option<Instant> {
        let common = self.common_point()?;
        Some(match common.written == self.written() {
            true => now.min(common.at + IDLE_CUT_INTERVAL + CUT_INTERVAL),
            false => common.at,
        })
    }

    /// Returns the newest cut that the standbys have called their common point. A standby that has named
    /// none on its present stream may have lost its pins, so then none counts.
    fn common_point(&self) -> Option<&Taken> {
        let named = self
            .mirrors
            .iter()
            .map(|mirror| mirror.stats.lock().common_point);
        let named: Vec<_> = named.collect::<Option<_>>()?;
        self.history.iter().rfind(|taken| named.contains(&taken.id))
    }

    /// Whether each stream is caught up, or is running and has statistics that are `good`.
    fn all_caught_up_or(&self, good: impl Fn(&MirrorStats) -> bool) -> bool {
        self.mirrors.iter().all(|mirror| {
            let status = *mirror.status.borrow();
            status.is_caught_up
                || (status.is_connected && !status.is_lost && good(&mirror.stats.lock()))
        })
    }

    fn written(&self) -> u64 {
        let volumes = self.mirrors.iter().map(|mirror| &mirror.volume);
        volumes.map(|volume| volume.backpressure().written()).sum()
    }
}
