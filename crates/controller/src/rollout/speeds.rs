//! Learns how fast a rollout's moves are, and how long its hosts are down.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tidewater_policy::schedule::{Roll, Survey};
use tidewater_schedule::{Fleet, Host};

/// With nothing to go by, a host is taken to be down for this share of the time that it takes to empty one. A fixed
/// guess would dwarf the moves of a small fleet, and the first hosts would be chosen as if those were free.
const REBOOT_SHARE: f64 = 0.5;
/// The guess lies between the restart of an agent, and a server's usual patch and reboot.
const REBOOT_SECONDS_MIN: f64 = 2.0;
const REBOOT_SECONDS_MAX: f64 = 900.0;
/// A slower kind of host is probably older. Until one is back, it is taken to be down this many times as long as the usual kind.
/// It then goes early, where a long reboot costs little. As the last host it would hold up the end.
const OLDER_FACTOR: f64 = 2.0;
/// Once moves have been watched for this long, no link is counted on for much more than the best that was seen.
const WATCHING: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(super) struct Speeds {
    /// The most that any host has been seen to send.
    fastest: f64,
    /// When a move had first run for long enough to be measured.
    measured_since: Option<Instant>,
}

impl Speeds {
    /// Says how long reboots take, and slows the links to what moves are seen to reach, as when drives hold them back.
    pub(super) fn apply(&mut self, survey: &mut Survey, roll: &Roll) {
        let Fleet { hosts, groups, .. } = &mut survey.fleet;
        let (mut rates, mut seconds) = (vec![0.0; hosts.len()], 0.0);
        for (owner, facts) in groups.iter().map(|it| &it.places[0]).zip(&survey.groups) {
            rates[owner.host] += facts
                .measured_bytes_per_second
                .max(facts.wire_bytes_per_second);
            if facts.measured_bytes_per_second > 0.0 {
                self.measured_since.get_or_insert_with(Instant::now);
            }
            seconds += owner.data_bytes / hosts[owner.host].bytes_per_second;
        }
        self.fastest = rates.into_iter().fold(self.fastest, f64::max);
        let has_watched = self
            .measured_since
            .is_some_and(|it| it.elapsed() >= WATCHING);
        let guess = (REBOOT_SHARE * seconds / hosts.len() as f64)
            .clamp(REBOOT_SECONDS_MIN, REBOOT_SECONDS_MAX);
        let measured = hosts
            .iter()
            .zip(&survey.hosts)
            .map(|(host, facts)| (kind(host), roll.seconds_down.get(&facts.name).copied()));
        let reboots = reboot_seconds(
            &Vec::from_iter(measured),
            roll.reboot_seconds.unwrap_or(guess),
        );
        for ((host, facts), seconds) in hosts.iter_mut().zip(&survey.hosts).zip(reboots) {
            // The longer a host has been held up, the longer that is likely to last.
            host.reboot_seconds = seconds + roll.seconds_held_up.get(&facts.name).unwrap_or(&0.0);
            let seen = has_watched
                .then_some(1.1 * self.fastest)
                .filter(|it| *it < host.bytes_per_second || !facts.has_uplink);
            host.bytes_per_second = seen.unwrap_or(host.bytes_per_second);
        }
    }
}

/// Hosts whose links differ by a factor of two are taken to be different hardware.
#[expect(clippy::cast_possible_truncation, reason = "a logarithm is small")]
fn kind(host: &Host) -> i32 {
    host.bytes_per_second.log2() as i32
}

/// How long each of `hosts` will be down, given its kind and how long it was, if it is back.
///
/// One old host that happens to go first says nothing of the others. So a host is judged by its own kind, or else by
/// the commonest, or else by the `guess`.
fn reboot_seconds(hosts: &[(i32, Option<f64>)], guess: f64) -> Vec<f64> {
    let mut kinds = BTreeMap::<i32, (usize, Vec<f64>)>::new();
    for (kind, seconds) in hosts {
        let (count, all) = kinds.entry(*kind).or_default();
        *count += 1;
        all.extend(seconds);
    }
    let mean = |all: &[f64]| (!all.is_empty()).then(|| all.iter().sum::<f64>() / all.len() as f64);
    let commonest = kinds
        .iter()
        .max_by_key(|(_, (count, all))| (*count, all.len()));
    let usual = commonest
        .and_then(|(_, (_, all))| mean(all))
        .unwrap_or(guess);
    let unmeasured = |kind| match commonest.is_some_and(|(usual, _)| kind < usual) {
        true => OLDER_FACTOR * usual,
        false => usual,
    };
    let means = BTreeMap::from_iter(kinds.iter().map(|(kind, (_, all))| (kind, mean(all))));
    hosts
        .iter()
        .map(|(kind, _)| means[kind].unwrap_or_else(|| unmeasured(kind)))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_unusual_host_does_not_set_the_time_of_the_others() {
        let old_first = [(1, Some(9.0)), (1, None), (2, None), (2, None), (2, None)];
        assert_eq!(reboot_seconds(&old_first, 3.0), [9.0, 9.0, 3.0, 3.0, 3.0]);
        let usual_first = [(1, None), (2, Some(1.0)), (2, Some(3.0)), (2, None)];
        assert_eq!(reboot_seconds(&usual_first, 7.0), [4.0, 2.0, 2.0, 2.0]);
        let one_newer = [(3, None), (2, Some(2.0)), (2, None)];
        assert_eq!(reboot_seconds(&one_newer, 7.0), [2.0; 3]);
    }
}
