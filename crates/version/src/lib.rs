//! Decides which versions of Tidewater work together.
//!
//! One number covers the protocol between agents, the HTTP API and the registry's entries. The files
//! on a host have a number of their own, [`FILE_FORMAT`], because only that host reads them. There are
//! two rules:
//!
//! 1. Two programs that talk to each other may be one version apart, and then both speak the older
//!    version ([`Version::agree`]).
//! 2. The registry stores the *cluster's version*, and every daemon runs that version or the next
//!    ([`Version::admit`]). An operator raises it once every daemon has been upgraded. Until then no
//!    daemon stores anything that only the next version understands. The places where values are stored or sent
//!    see to that themselves ([`Addition`]).
//!
//! A cluster that is stopped needs neither rule, and may be as old as [`Version::FIRST_STORED`].
//!
//! CONTRIBUTING.md says how to change a format.

pub mod additions;

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize};

pub use self::additions::Addition;

/// The newest format of the files on a host. The previous release refuses it, so a file gets it only once the cluster's
/// version is [`Version::ADDITIONS`].
pub const FILE_FORMAT: u32 = 8;

/// The format that the state of a copy with stamped logs or with layers has at least.
pub const FILE_FORMAT_STAMPS: u32 = 7;

/// The format that the state of a copy with checksums has at least.
pub const FILE_FORMAT_CHECKSUMS: u32 = 6;

/// The format in which every file is created.
pub const FILE_FORMAT_USUAL: u32 = 5;

/// The oldest format of those files that this build reads. Some files are written only once, and so
/// keep the format of the version that made them for as long as their copy exists.
pub const FILE_FORMAT_MIN: u32 = 3;

/// A version of the formats in which Tidewater's programs talk to each other and share the registry.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct Version(pub u32);

/// Why two versions cannot work together. The message says what an operator must do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Mismatch {
    /// One version is older than [`Version::FIRST`].
    #[error(
        "This build works with no version before {0}. Run version {0} everywhere first, and then \
         `tidewater upgrade finish`. A cluster of version {1} or later may instead be stopped, and be started \
         under this build on every machine",
        Version::FIRST,
        Version::FIRST_STORED
    )]
    Unsupported,
    /// One version is so old that no release can upgrade it.
    #[error(
        "Versions before {} cannot be upgraded in place. Start a new cluster, and import the disks' \
         images into it",
        Version::FIRST_UPGRADABLE
    )]
    NotUpgradable,
    /// The versions are two or more apart.
    #[error(
        "Only consecutive versions work together. Upgrade the older to version {next} first, or go \
         back to that version on the newer"
    )]
    TooFarApart {
        /// The version that follows the older one.
        next: Version,
    },
    /// A daemon is older than the cluster's version.
    #[error("It has missed an upgrade. Upgrade it to version {next}")]
    BehindCluster {
        /// The version that follows the daemon's.
        next: Version,
    },
    /// A daemon is two or more versions newer than the cluster's version.
    #[error(
        "A cluster is upgraded one version at a time. Run version {next} everywhere first, and then \
         `tidewater upgrade finish`"
    )]
    AheadOfCluster {
        /// The version that follows the cluster's.
        next: Version,
    },
}

impl Version {
    /// The first version that works with any other.
    const FIRST_UPGRADABLE: Self = Self(8);

    /// The oldest version whose registry this build reads.
    pub const FIRST_STORED: Self = Self(9);

    /// The oldest version that works with this build.
    pub const FIRST: Self = Self(12);

    /// The first version that has what this release adds to the last one. Nothing of that may be stored or sent until the
    /// cluster has this version.
    pub const ADDITIONS: Self = Self(13);

    /// The version of this build.
    pub const CURRENT: Self = Self(13);

    /// Returns the version that follows this one.
    #[must_use]
    pub const fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    /// Whether a cluster of this version can start under this build, although its daemons cannot run beside it.
    pub fn needs_a_stop(self) -> bool {
        (Self::FIRST_STORED..Self::FIRST).contains(&self)
    }

    /// Returns the version that two programs speak with each other. Both reach the same result, so
    /// the older one accepts a newer peer without knowing anything about that peer's formats.
    pub fn agree(self, other: Self) -> Result<Self, Mismatch> {
        let (older, newer) = (self.min(other), self.max(other));
        older.expect_supported()?;
        if newer > older.next() {
            Err(Mismatch::TooFarApart { next: older.next() })
        } else {
            Ok(older)
        }
    }

    fn expect_supported(self) -> Result<(), Mismatch> {
        if self < Self::FIRST_UPGRADABLE {
            Err(Mismatch::NotUpgradable)
        } else if self < Self::FIRST {
            Err(Mismatch::Unsupported)
        } else {
            Ok(())
        }
    }

    /// Fails unless a cluster of this version may have a controller or an agent of version `daemon`.
    pub fn admit(self, daemon: Self) -> Result<(), Mismatch> {
        self.min(daemon).expect_supported()?;
        if daemon < self {
            let next = daemon.next();
            Err(Mismatch::BehindCluster { next })
        } else if daemon > self.next() {
            Err(Mismatch::AheadOfCluster { next: self.next() })
        } else {
            Ok(())
        }
    }
}

impl fmt::Display for Version {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Stands where an earlier version has stored or sent JSON that is no longer used. It accepts any value.
///
/// `serde::de::IgnoredAny` would not do, because the controller takes a skipped value for the work of a
/// newer version, and stops.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub struct Ignored;

impl<'de> Deserialize<'de> for Ignored {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        // Serde reads the whole value of an untagged enum before it looks at the variants.
        #[derive(Deserialize)]
        #[serde(untagged)]
        enum Whole {
            Value(serde::de::IgnoredAny),
        }
        Whole::deserialize(deserializer).map(|Whole::Value(_)| Self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn versions() -> impl Iterator<Item = Version> {
        (0..16).chain([u32::MAX]).map(Version)
    }

    #[test]
    fn consecutive_versions_speak_the_older_and_others_are_refused() {
        assert_eq!(Version(13).agree(Version(13)), Ok(Version(13)));
        assert_eq!(Version(13).agree(Version(12)), Ok(Version(12)));
        assert_eq!(Version(12).agree(Version(11)), Err(Mismatch::Unsupported));
        assert_eq!(Version(7).admit(Version(12)), Err(Mismatch::NotUpgradable));
        assert_eq!(
            Version(12).agree(Version(14)),
            Err(Mismatch::TooFarApart { next: Version(13) })
        );
    }

    #[test]
    fn an_ignored_value_does_not_count_as_unknown() {
        for json in ["null", "7", r#""text""#, r#"{"a": [1, {"b": null}]}"#] {
            let mut reader = serde_json::Deserializer::from_str(json);
            let read = serde_ignored::deserialize(&mut reader, |path| panic!("{path} is unknown"));
            assert_eq!(read.ok(), Some(Ignored));
        }
    }

    #[test]
    fn both_ends_of_a_connection_reach_the_same_result() {
        for (one, other) in versions().flat_map(|one| versions().map(move |other| (one, other))) {
            assert_eq!(one.agree(other), other.agree(one));
        }
    }

    #[test]
    fn any_two_daemons_that_a_cluster_admits_can_speak_its_version_or_a_later_one() {
        for cluster in versions() {
            let admitted = || versions().filter(move |daemon| cluster.admit(*daemon).is_ok());
            for (one, other) in admitted().flat_map(|one| admitted().map(move |it| (one, it))) {
                assert!(one.agree(other).unwrap() >= cluster);
            }
        }
    }
}
