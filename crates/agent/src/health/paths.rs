//! What TCP has seen of the path to each peer: its losses, and whether it keeps data waiting.
//!
//! Each end measures what it sends. A peer that is only slow to read shows in neither figure, and one that has
//! died or is cut off gives no samples at all.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_api::health::{Health, PathHealth, SAMPLES, Spread};
use tidewater_ownership::HostName;
use tidewater_transport::{Connection, Gauge, PathCounters};

use super::samples::Samples;

/// A sample of losses covers this many packets. A path that loses 5% then seems sound in one sample of a thousand.
const PACKETS_PER_SAMPLE: u64 = 200;
/// A sample also ends at this many losses, because a path that loses much carries few packets.
const LOSSES_PER_SAMPLE: u64 = 5;
/// A look that finds fewer packets has found only heartbeats.
const ACTIVE_PACKETS_MIN: u64 = 20;
/// A socket that has this much unsent has more than one message waiting.
const BACKLOG_BYTES: u32 = 16 << 10;
/// A path with a longer round trip leaves the site. Nothing says how wide that should be, so its rate is not judged.
const LOCAL_ROUND_TRIP_MAX: Duration = Duration::from_millis(5);
/// A path's samples are forgotten after this many looks that found no traffic.
const STALE_LOOKS: usize = 2 * SAMPLES;

/// The paths to the peers that this host has lately had connections with.
#[derive(Debug, Default)]
pub(crate) struct Paths(Mutex<BTreeMap<HostName, Path>>);

#[derive(Debug, Default)]
struct Path {
    /// Each connection, with its counters at the last look.
    connections: Vec<(Gauge, PathCounters)>,
    figures: Option<Figures>,
}

/// What a path has carried between two looks.
#[derive(Clone, Copy, Debug, Default)]
struct Traffic {
    bytes: u64,
    packets: u64,
    repeats: u64,
    needless_repeats: u64,
    /// The longest that any connection with a backlog has been sending.
    held: Duration,
}

#[derive(Debug, Default)]
struct Figures {
    /// The packets since the last sample of losses.
    pending: Traffic,
    lost_per_mille: Samples,
    held_percent: Samples,
    kib_per_second: Samples,
    idle_looks: usize,
}

impl Paths {
    /// Measures `connection`, which leads to `peer`, for as long as it exists.
    pub(crate) fn watch(&self, peer: &HostName, connection: &mut Connection) {
        if let Ok(gauge) = connection.gauge() {
            let mut paths = self.0.lock();
            let path = paths.entry(peer.clone()).or_default();
            path.connections.push((gauge, PathCounters::default()));
        }
    }

    pub(super) fn look(&self, elapsed: Duration) {
        self.0.lock().retain(|_, path| {
            let traffic = path.read();
            path.observe(traffic, elapsed);
            path.figures.is_some() || !path.connections.is_empty()
        });
    }

    /// Returns the part of a report that is about paths.
    pub(super) fn report(&self) -> Health {
        let mut health = Health::default();
        for (peer, path) in self.0.lock().iter() {
            let Some(figures) = &path.figures else {
                continue;
            };
            let path = PathHealth {
                peer: peer.clone(),
                lost_per_mille: figures.losses(),
                held_percent: figures.held_percent.spread(),
                bytes_per_second: u64::from(figures.kib_per_second.spread().high) << 10,
                is_late: false,
            };
            *health.sent_bytes_per_second.get_or_insert(0) += path.bytes_per_second;
            if path.lost_per_mille.high > 0 || path.held_percent.high > 0 {
                health.paths.push(path);
            } else if !figures.lost_per_mille.is_empty() {
                health.has_sound_path = true;
            }
        }
        health
    }
}

impl Path {
    /// Adds up what the connections have carried since the last call, and forgets those that have ended.
    fn read(&mut self) -> Traffic {
        let mut sum = Traffic::default();
        self.connections.retain_mut(|(gauge, last)| {
            let Some(now) = gauge.read() else {
                return false;
            };
            let before = std::mem::replace(last, now);
            let rise = |of: fn(&PathCounters) -> u32| u64::from(of(&now).wrapping_sub(of(&before)));
            sum.bytes += now.delivered_bytes.saturating_sub(before.delivered_bytes);
            sum.packets += rise(|it| it.packets);
            sum.repeats += rise(|it| it.repeats);
            sum.needless_repeats += rise(|it| it.needless_repeats);
            if now.unsent_bytes >= BACKLOG_BYTES && now.round_trip <= LOCAL_ROUND_TRIP_MAX {
                sum.held = sum.held.max(now.sending.saturating_sub(before.sending));
            }
            true
        });
        sum
    }

    fn observe(&mut self, traffic: Traffic, elapsed: Duration) {
        let is_active = traffic.packets >= ACTIVE_PACKETS_MIN || traffic.repeats > 0;
        if is_active && traffic.bytes > 0 {
            self.figures.get_or_insert_default().add(traffic, elapsed);
        } else {
            self.figures.take_if(|figures| {
                figures.held_percent.add(0);
                figures.idle_looks += 1;
                figures.idle_looks >= STALE_LOOKS
            });
        }
    }
}

impl Figures {
    fn add(&mut self, traffic: Traffic, elapsed: Duration) {
        let millis = elapsed.as_millis().max(1);
        self.idle_looks = 0;
        (self.held_percent).add(traffic.held.as_millis() * 100 / millis);
        (self.kib_per_second).add((u128::from(traffic.bytes) * 1000 / millis) >> 10);
        let pending = &mut self.pending;
        pending.packets += traffic.packets;
        pending.repeats += traffic.repeats;
        pending.needless_repeats += traffic.needless_repeats;
        if pending.packets >= PACKETS_PER_SAMPLE || pending.lost() >= LOSSES_PER_SAMPLE {
            self.lost_per_mille
                .add(std::mem::take(pending).lost_per_mille());
        }
    }

    /// A path that loses packets carries few, and so takes long over each sample. Its latest losses count at once
    /// towards `high`, or it would pass for a sound peer of those that show the same trouble sooner.
    fn losses(&self) -> Spread {
        let Spread { low, high } = self.lost_per_mille.spread();
        let latest = self
            .lost_per_mille
            .latest()
            .max(self.pending.lost_per_mille());
        Spread {
            low,
            high: high.max(latest),
        }
    }
}

impl Traffic {
    fn lost(&self) -> u64 {
        self.repeats.saturating_sub(self.needless_repeats)
    }

    fn lost_per_mille(&self) -> u32 {
        (self.lost() * 1000 / self.packets.max(1)).min(1000) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each second has this many bytes, packets, repeats and needless repeats.
    fn loss_after(seconds: &[[u64; 4]]) -> Option<u32> {
        let mut path = Path::default();
        for &[bytes, packets, repeats, needless_repeats] in seconds {
            let traffic = Traffic {
                bytes,
                packets,
                repeats,
                needless_repeats,
                held: Duration::ZERO,
            };
            path.observe(traffic, Duration::from_secs(1));
        }
        Some(path.figures?.lost_per_mille.spread().low)
    }

    #[test]
    fn only_lasting_losses_on_a_path_that_delivers_are_counted() {
        assert_eq!(loss_after(&[[1, 100, 5, 0]; 10]), Some(50));
        let late_peer = [[1, 100, 5, 5]; 20];
        assert_eq!(loss_after(&late_peer), Some(0));
        let burst = [[[1, 1000, 0, 0]; 3], [[1, 1000, 500, 0]; 3]].concat();
        assert_eq!(loss_after(&burst), Some(0));
        let (dead_peer, heartbeats) = ([[0, 3, 3, 0]; 60], [[1, 4, 0, 0]; 60]);
        assert_eq!(loss_after(&dead_peer), None);
        assert_eq!(loss_after(&heartbeats), None);
    }
}
