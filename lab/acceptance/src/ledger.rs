//! What each sector may hold, given the writes sent and the answers seen.
//!
//! Invariant: a sector holds one of its candidates. A candidate is ruled out only by a write that
//! was sent after it ended, and was acknowledged. So of two overlapping writes either may win, and
//! a write that failed may or may not have landed, but never later than its failure.

use std::collections::HashMap;
use std::ops::Range;

use anyhow::{Result, ensure};

const SECTOR: usize = 512;

/// A moment on the ledger's own clock. Each write is named by the one at which it was sent.
type Tick = u64;

#[derive(Clone, Copy, Debug)]
struct Candidate {
    sent: Tick,
    ended: Option<Tick>,
    is_zero: bool,
}

const UNWRITTEN: Candidate = Candidate {
    sent: 0,
    ended: Some(0),
    is_zero: true,
};

#[derive(Debug, Default)]
pub(crate) struct Ledger {
    now: Tick,
    sectors: HashMap<u64, Vec<Candidate>>,
}

#[derive(Debug)]
pub(crate) struct Write {
    sent: Tick,
    sectors: Range<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Outcome {
    Acknowledged,
    /// The write was refused, so it must never land.
    Refused,
    Unknown,
}

impl Ledger {
    pub(crate) fn send(&mut self, sectors: Range<u64>, is_zero: bool) -> Write {
        self.now += 1;
        for sector in sectors.clone() {
            let candidates = self
                .sectors
                .entry(sector)
                .or_insert_with(|| vec![UNWRITTEN]);
            candidates.push(Candidate {
                sent: self.now,
                ended: None,
                is_zero,
            });
        }
        Write {
            sent: self.now,
            sectors,
        }
    }

    pub(crate) fn end(&mut self, write: Write, outcome: Outcome) {
        self.now += 1;
        for sector in write.sectors {
            self.sectors
                .entry(sector)
                .or_default()
                .retain_mut(|candidate| {
                    if candidate.sent == write.sent {
                        candidate.ended = Some(self.now);
                        return outcome != Outcome::Refused;
                    }
                    outcome != Outcome::Acknowledged
                        || candidate.ended.is_none_or(|at| at > write.sent)
                });
        }
    }

    /// Checks `data` against the ledger. No write to those sectors may have been sent since the
    /// read was.
    pub(crate) fn check(&self, first_sector: u64, data: &[u8]) -> Result<()> {
        let mut expected = [0; SECTOR];
        for (sector, found) in (first_sector..).zip(data.chunks(SECTOR)) {
            let candidates = self
                .sectors
                .get(&sector)
                .map_or(&[UNWRITTEN][..], Vec::as_slice);
            let is_right = candidates.iter().any(|candidate| {
                match candidate.is_zero {
                    true => expected.fill(0),
                    false => fill(&mut expected, candidate.sent, sector),
                }
                expected == found
            });
            let writer = found.first_chunk().map(|name| Tick::from_le_bytes(*name));
            ensure!(
                is_right,
                "sector {sector} holds write {writer:?}, not one of {candidates:?}"
            );
        }
        Ok(())
    }
}

impl Write {
    pub(crate) fn data(&self) -> Vec<u8> {
        let mut data = vec![0; self.sectors.clone().count() * SECTOR];
        for (sector, bytes) in self.sectors.clone().zip(data.chunks_mut(SECTOR)) {
            fill(bytes, self.sent, sector);
        }
        data
    }
}

/// The write's name, and then incompressible noise that fits no other write or place.
fn fill(bytes: &mut [u8], write: Tick, sector: u64) {
    fastrand::Rng::with_seed(write.rotate_left(36) ^ sector).fill(bytes);
    bytes[..size_of::<Tick>()].copy_from_slice(&write.to_le_bytes());
}

#[cfg(test)]
mod tests {
    use super::*;

    fn written(ledger: &mut Ledger, outcome: Outcome) -> Vec<u8> {
        let write = ledger.send(7..8, false);
        let data = write.data();
        ledger.end(write, outcome);
        data
    }

    #[test]
    fn a_lost_refused_late_or_misplaced_write_is_caught() {
        let mut ledger = Ledger::default();
        let failed = written(&mut ledger, Outcome::Unknown);
        assert!(ledger.check(7, &failed).is_ok() && ledger.check(7, &[0; SECTOR]).is_ok());

        let acknowledged = written(&mut ledger, Outcome::Acknowledged);
        let refused = written(&mut ledger, Outcome::Refused);
        assert!(ledger.check(7, &acknowledged).is_ok());
        assert!(ledger.check(8, &acknowledged).is_err());
        for wrong in [failed, refused, vec![0; SECTOR]] {
            assert!(ledger.check(7, &wrong).is_err());
        }
    }

    #[test]
    fn either_of_two_overlapping_writes_may_win() {
        let mut ledger = Ledger::default();
        let slow = ledger.send(7..8, false);
        let first = slow.data();
        let second = written(&mut ledger, Outcome::Acknowledged);
        ledger.end(slow, Outcome::Acknowledged);
        assert!(ledger.check(7, &first).is_ok() && ledger.check(7, &second).is_ok());
    }
}
