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
//!    daemon stores anything that only the next version understands.
//!
//! CONTRIBUTING.md says how to change a format.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The format in which this build writes the files on a host.
pub const FILE_FORMAT: u32 = 4 - cfg!(feature = "previous-version") as u32;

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
        "Versions before {} work with no other, and cannot be upgraded in place. Start a new \
         cluster, and import the disks' images into it",
        Version::FIRST
    )]
    Unsupported,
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
    pub const FIRST: Self = Self(8);

    /// The first version whose streams may carry data that is compressed with zstd.
    pub const ZSTD: Self = Self(9);

    /// The first version that can store an evacuation which is only prepared, and its background moves.
    pub const PREPARED_EVACUATIONS: Self = Self(9);

    /// The first version that limits a disk's I/O, and keeps statistics of it.
    pub const DISK_IO: Self = Self(9);

    /// The first version that can fill a new disk from a qcow2 image or from a template.
    pub const FILLED_DISKS: Self = Self(9);

    /// The first version in which a guest on vhost-user takes its attachment's number along when it migrates.
    pub const LINEAGES: Self = Self(9);

    /// The first version in which a migration's destination is resumed only once its source has ended.
    pub const HELD_ARRIVALS: Self = Self(9);

    /// The first version whose forwarding agents answer for the life of a guest on a plain export.
    pub const RELAYS: Self = Self(9);

    /// The first version whose owners are told that a guest is a new boot.
    pub const BOOTS: Self = Self(9);

    /// The first version whose disk records list backups.
    pub const BACKUPS: Self = Self(9);
    /// The first version that can store the failover of a whole host.
    pub const HOST_FAILOVERS: Self = Self(9);

    /// The first version that can store the mode of a standby which was lost.
    pub const LOST_STANDBY_MODES: Self = Self(9);

    /// The first version whose agents scrub, and whose replicas keep the blocks that a repair replaces.
    pub const SCRUBBING: Self = Self(9);

    /// The first version that can store where libvirt's domains are, and the move of a whole VM.
    pub const VMS: Self = Self(9);

    /// The first version that can protect a VM as a unit, with points in common.
    pub const COMMON_POINTS: Self = Self(9);

    /// The first version whose owners make guests wait for both a sync standby and its replacement.
    pub const ENROLLED_REPLACEMENTS: Self = Self(9);

    /// The first version whose proofs of grants cover the disk's name, and that stores which hosts need them.
    pub const NAMED_PROOFS: Self = Self(9);

    /// The first version that stores which data directory has a host's name.
    pub const AGENT_IDS: Self = Self(9);

    /// The first version that stores when each host has joined or has ended its waiver.
    pub const ARRIVALS: Self = Self(9);

    /// A former owner tells a host that forwards a guest's requests which copy has the disk now.
    pub const REDIRECTS: Self = Self(9);

    /// The first version that has an alert for a revocation which the registry has lost.
    pub const LOST_REVOCATIONS: Self = Self(9);

    /// The first version whose disk records say in which generation they were created.
    pub const CREATION_GENERATIONS: Self = Self(9);

    /// The first version whose standbys lend their recovery point to an owner that has rebooted.
    pub const LENT_WRITES: Self = Self(9);

    /// The version of this build.
    pub const CURRENT: Self = Self(9 - cfg!(feature = "previous-version") as u32);

    /// Returns the version that follows this one.
    #[must_use]
    pub const fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    /// Returns the version that two programs speak with each other. Both reach the same result, so
    /// the older one accepts a newer peer without knowing anything about that peer's formats.
    pub fn agree(self, other: Self) -> Result<Self, Mismatch> {
        let (older, newer) = (self.min(other), self.max(other));
        if older < Self::FIRST {
            Err(Mismatch::Unsupported)
        } else if newer > older.next() {
            Err(Mismatch::TooFarApart { next: older.next() })
        } else {
            Ok(older)
        }
    }

    /// Fails unless a cluster of this version may have a controller or an agent of version `daemon`.
    pub fn admit(self, daemon: Self) -> Result<(), Mismatch> {
        if self.min(daemon) < Self::FIRST {
            Err(Mismatch::Unsupported)
        } else if daemon < self {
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

#[cfg(test)]
mod tests {
    use super::*;

    fn versions() -> impl Iterator<Item = Version> {
        (0..14).chain([u32::MAX]).map(Version)
    }

    #[test]
    fn consecutive_versions_speak_the_older_and_others_are_refused() {
        assert_eq!(Version(9).agree(Version(9)), Ok(Version(9)));
        assert_eq!(Version(9).agree(Version(8)), Ok(Version(8)));
        assert_eq!(Version(8).agree(Version(7)), Err(Mismatch::Unsupported));
        assert_eq!(
            Version(8).agree(Version(10)),
            Err(Mismatch::TooFarApart { next: Version(9) })
        );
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
