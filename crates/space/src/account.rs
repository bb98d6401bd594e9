//! The sums for one drive, from which follows whether a copy fits.

use std::fmt;
use std::iter::Sum;
use std::str::FromStr;

use crate::Margins;

/// How full new copies may make a drive. Guests may fill the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FillMax(u8);

impl FillMax {
    /// Only the [`Margins`] limit what a drive takes.
    pub const FULL: Self = Self(100);

    /// Returns `None` unless `percent` is from 1 to 100.
    pub const fn new(percent: u8) -> Option<Self> {
        match percent {
            1..=100 => Some(Self(percent)),
            _ => None,
        }
    }

    /// This share of `bytes`.
    pub fn of(self, bytes: u64) -> u64 {
        let percent = u64::from(self.0);
        bytes / 100 * percent + bytes % 100 * percent / 100
    }
}

impl Default for FillMax {
    /// A fleet of thirteen like hosts that is 90% full can then still empty one. With 95 it takes nineteen.
    fn default() -> Self {
        Self(98)
    }
}

impl fmt::Display for FillMax {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl FromStr for FillMax {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = text.trim();
        let number = text.strip_suffix('%').unwrap_or(text).trim_end();
        let whole = number.strip_suffix(".0").unwrap_or(number);
        (whole.parse().ok().and_then(Self::new))
            .ok_or("give a whole percentage from 1 to 100, such as 90")
    }
}

/// What one drive's space is used for, or the sum over several drives.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Account {
    /// The size of the file system.
    pub capacity_bytes: u64,
    /// What every file but the reserve takes, other programs' too.
    pub used_bytes: u64,
    /// The part of that which stale copies would give up.
    pub reclaimable_bytes: u64,
    /// What the copies that are coming have yet to take.
    pub promised_bytes: u64,
    /// The drive's [`Margins`].
    pub reserved_bytes: u64,
    /// What is free but kept from further copies, because the drive is cordoned or slow.
    pub withheld_bytes: u64,
}

impl Account {
    /// A drive that holds nothing, with the default margins.
    pub fn empty(capacity_bytes: u64) -> Self {
        Self {
            capacity_bytes,
            reserved_bytes: Margins::new(capacity_bytes, None).reserved_bytes(),
            ..Self::default()
        }
    }

    /// This drive with no room for further copies.
    #[must_use]
    pub fn closed(self) -> Self {
        Self {
            withheld_bytes: self.opened().room_bytes(FillMax::FULL),
            ..self
        }
    }

    /// This drive as it is for the copies that it has already.
    #[must_use]
    pub fn opened(self) -> Self {
        Self {
            withheld_bytes: 0,
            ..self
        }
    }

    /// How much may be used once every copy has arrived.
    pub fn limit_bytes(&self, fill_max: FillMax) -> u64 {
        let unreserved_bytes = self.capacity_bytes.saturating_sub(self.reserved_bytes);
        (unreserved_bytes.saturating_sub(self.withheld_bytes)).min(fill_max.of(self.capacity_bytes))
    }

    /// How much will be used once every copy has arrived, if every stale copy gives way.
    pub fn load_bytes(&self) -> u64 {
        (self.used_bytes.saturating_sub(self.reclaimable_bytes)).saturating_add(self.promised_bytes)
    }

    /// How much further copies may take. One fits if its [`crate::copy_bytes`] are at most this.
    pub fn room_bytes(&self, fill_max: FillMax) -> u64 {
        self.limit_bytes(fill_max).saturating_sub(self.load_bytes())
    }

    /// How much must be reclaimed, so that what is promised can arrive within the limit.
    pub fn shortfall_bytes(&self, fill_max: FillMax) -> u64 {
        let needed_bytes = self.used_bytes.saturating_add(self.promised_bytes);
        match self.promised_bytes {
            0 => 0,
            _ => needed_bytes.saturating_sub(self.opened().limit_bytes(fill_max)),
        }
    }
}

impl Sum for Account {
    fn sum<I: Iterator<Item = Self>>(accounts: I) -> Self {
        accounts.fold(Self::default(), |sum, next| Self {
            capacity_bytes: sum.capacity_bytes.saturating_add(next.capacity_bytes),
            used_bytes: sum.used_bytes.saturating_add(next.used_bytes),
            reclaimable_bytes: sum.reclaimable_bytes.saturating_add(next.reclaimable_bytes),
            promised_bytes: sum.promised_bytes.saturating_add(next.promised_bytes),
            reserved_bytes: sum.reserved_bytes.saturating_add(next.reserved_bytes),
            withheld_bytes: sum.withheld_bytes.saturating_add(next.withheld_bytes),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DRIVE: Account = Account {
        capacity_bytes: 1000,
        used_bytes: 900,
        reclaimable_bytes: 400,
        promised_bytes: 100,
        reserved_bytes: 50,
        withheld_bytes: 0,
    };

    #[test]
    fn stale_copies_count_as_room_and_the_lower_limit_binds() {
        assert_eq!(DRIVE.room_bytes(FillMax::FULL), 350);
        assert_eq!(DRIVE.room_bytes(FillMax(80)), 200);
        assert_eq!(DRIVE.room_bytes(FillMax(50)), 0);
    }

    #[test]
    fn nothing_is_reclaimed_unless_a_copy_is_coming() {
        assert_eq!(DRIVE.shortfall_bytes(FillMax::FULL), 50);
        let at_rest = Account {
            promised_bytes: 0,
            ..DRIVE
        };
        assert_eq!(at_rest.shortfall_bytes(FillMax(50)), 0);
    }

    #[test]
    fn a_closed_drive_takes_no_further_copy_and_is_no_fuller_for_that() {
        let closed = DRIVE.closed();
        assert_eq!(closed.room_bytes(FillMax::FULL), 0);
        assert_eq!(closed.shortfall_bytes(FillMax::FULL), 50);
        assert_eq!(closed.opened(), DRIVE);
        let both: Account = [closed, DRIVE].into_iter().sum();
        assert_eq!(both.room_bytes(FillMax::FULL), 350);
    }

    #[test]
    fn a_percentage_is_read_as_people_write_it() {
        for text in ["90", "90%", " 90 % ", "90.0"] {
            assert_eq!(text.parse(), Ok(FillMax(90)));
        }
        for text in ["0", "101", "0.9", "-5", "", "most"] {
            assert!(text.parse::<FillMax>().is_err(), "{text}");
        }
    }
}
