//! Measures how fast a copy comes closer to its end.
//!
//! The bytes on the wire do not show that. A stream that waits still sends heartbeats, and one that finds most
//! blocks at its destination sends little but hashes.

use super::host_status::Seconds;

/// Samples are at least this far apart. Agents report at least once a second.
const SAMPLE_SECONDS_MIN: Seconds = 0.9;

/// What the last few reports have said is left of one copy.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pace {
    /// When the last sample was taken, and how much was left then.
    last: Option<(Seconds, u64)>,
    /// Whether less was left then than at the sample before.
    was_falling: bool,
    /// How fast what is left is falling, if it is. The copy may have begun anywhere within the first interval,
    /// so that one does not count.
    pub bytes_per_second: Option<f64>,
}

impl Pace {
    pub(crate) fn observe(&mut self, now: Seconds, bytes_remaining: u64) {
        let (then, before) = *self.last.get_or_insert((now, bytes_remaining));
        if now - then >= SAMPLE_SECONDS_MIN {
            let gained = before.saturating_sub(bytes_remaining);
            let is_steady = self.was_falling && gained > 0 && bytes_remaining > 0;
            *self = Self {
                last: Some((now, bytes_remaining)),
                was_falling: gained > 0,
                bytes_per_second: is_steady.then(|| gained as f64 / (now - then)),
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pace_is_known_only_while_a_copy_advances_through_whole_intervals() {
        let mut pace = Pace::default();
        let reports = [
            (0.0, 900),
            (1.0, 900),
            (2.0, 899),
            (2.1, 889),
            (3.0, 799),
            (4.0, 799),
        ];
        let known = reports.map(|(now, bytes_remaining)| {
            pace.observe(now, bytes_remaining);
            pace.bytes_per_second
        });
        assert_eq!(known, [None, None, None, None, Some(100.0), None]);
    }
}
