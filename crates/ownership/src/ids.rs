//! The identifiers, names and counters of disks. Each has its own type, so that they cannot be
//! mixed up.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// The number of one period of ownership of a disk. Each epoch has exactly one owner.
///
/// The epoch rises whenever the owner changes or restarts, so a message from an earlier owner can
/// be recognized and refused.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Epoch(pub u64);

impl Epoch {
    /// The epoch of a disk whose first copy has not been made yet. It is also the `won` epoch of a
    /// copy that has never owned its disk.
    pub const UNINITIALIZED: Self = Self(0);

    /// Returns the epoch after this one.
    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The number of a batch of the guest's writes. It rises as the guest writes, within an epoch.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct Sequence(pub u64);

impl Sequence {
    /// The sequence number of a disk that has never been written.
    pub const ZERO: Self = Self(0);

    /// Returns the number of the following batch.
    #[must_use]
    pub fn next(self) -> Self {
        self.plus(1)
    }

    /// Returns the number that is `batches` later.
    #[must_use]
    pub fn plus(self, batches: u64) -> Self {
        Self(self.0.saturating_add(batches))
    }

    /// Returns the numbers from this one up to and including `last`.
    pub fn through(self, last: Self) -> impl Iterator<Item = Self> {
        (self.0..=last.0).map(Self)
    }
}

impl fmt::Display for Sequence {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A point in a disk's history of writes. Every copy of the disk uses the same numbering, so the
/// positions of two copies can be compared. The epoch is compared first.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Position {
    /// The epoch of the owner that made the writes.
    pub epoch: Epoch,
    /// The number that rises with the guest's writes within that epoch.
    pub sequence: Sequence,
}

impl fmt::Display for Position {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(
            formatter,
            "epoch {}, sequence {}",
            self.epoch, self.sequence
        )
    }
}

/// The permanent identity of a disk. A deleted disk's name may be used again, but its id never is.
pub type DiskId = uuid::Uuid;

/// Serializes a type as its `Display` text, and deserializes it with `FromStr`.
macro_rules! serde_as_text {
    ($name:ident) => {
        impl Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                String::deserialize(from)?
                    .parse()
                    .map_err(serde::de::Error::custom)
            }
        }
    };
}

pub(crate) use serde_as_text;

/// Defines a random 64-bit id that is written as 16 hexadecimal digits.
macro_rules! random_id {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub u64);

        /// Prints the id as operators see it, so that they can search a log for it.
        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
                write!(formatter, "{:016x}", self.0)
            }
        }

        impl FromStr for $name {
            type Err = ParseIntError;

            fn from_str(text: &str) -> Result<Self, ParseIntError> {
                u64::from_str_radix(text, 16).map(Self)
            }
        }

        serde_as_text!($name);
    };
}

random_id! {
    /// Identifies one copy of a disk. It is random and never reused. When an old copy's data seeds
    /// a new copy, the new copy gets a new id.
    CopyId
}

random_id! {
    /// Identifies one of a host's drives, wherever it is mounted. It is random and never reused.
    DriveId
}

random_id! {
    /// Identifies one attempt at a backup. It is random and never reused. A VM's disks share it.
    BackupId
}

random_id! {
    /// Identifies one attempt at a snapshot. It is random and never reused. A VM's disks share it.
    SnapshotId
}

random_id! {
    /// Identifies one order to revert. It is random and never reused. A VM's disks share it.
    RevertId
}

random_id! {
    /// Identifies one move. It is random and never reused.
    MoveId
}

random_id! {
    /// Identifies one [`crate::Cut`]. It is random and never reused.
    CutId
}

/// The error for text that is not a valid [`DiskName`] or [`HostName`]. It holds the start of that
/// text.
#[derive(Debug, thiserror::Error)]
#[error(
    "{0:?} is not a valid name: use up to 128 letters, digits, '.', '_' and '-', starting with a \
     letter or a digit"
)]
pub struct BadName(String);

fn check_name(text: &str) -> Result<(), BadName> {
    let allowed = |c: char| c.is_ascii_alphanumeric() || "._-".contains(c);
    let starts_well = text.starts_with(|c: char| c.is_ascii_alphanumeric());
    if starts_well && text.len() <= 128 && text.chars().all(allowed) {
        Ok(())
    } else {
        Err(BadName(text.chars().take(200).collect()))
    }
}

/// Defines a string type whose values have all passed `check_name`.
macro_rules! name {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(std::sync::Arc<str>);

        impl $name {
            /// Returns the name as text.
            pub fn as_str(&self) -> &str {
                &self.0
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
                formatter.pad(&self.0)
            }
        }

        impl FromStr for $name {
            type Err = BadName;

            fn from_str(text: &str) -> Result<Self, BadName> {
                check_name(text).map(|()| Self(text.into()))
            }
        }

        serde_as_text!($name);
    };
}

name! {
    /// A disk's name. It is safe to use in a path, a URL and an export's name without escaping.
    DiskName
}

name! {
    /// A host's name. It is safe to use in a path and a URL without escaping.
    HostName
}

name! {
    /// A backup's name. It is safe to use in a path and in the name of an NBD context without escaping.
    BackupName
}

name! {
    /// A snapshot's name.
    SnapshotName
}
