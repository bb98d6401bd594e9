//! The times of a copy's image, as they were when its state was last stored.
//!
//! Invariant: the state file never vouches for writes that its image lacks. Suppose that a tool copies the image at 10:00
//! and the state at 10:05. Restoring both loses five minutes of writes. So each state has a *stamp* with the time of its
//! image's last write, which shows the older image. The stamp costs no sync, so after a power cut the image's time may be
//! behind it. `journal/bugs/review-1270-an-orderly-stop-vouched-for-an-older-image.md` goes through the cases.

use std::path::Path;

use serde::{Deserialize, Serialize};
use tidewater_ownership::{Position, Validity};

use super::{IDENTITY_FILE, Identity, State};
use crate::storage::{Directory, FileTime, is_earlier, is_same_moment};

/// What a state file says about the image beside it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ImageStamp {
    /// Nothing. The copy is not live, its image is new, or an earlier version has stored the state.
    #[default]
    Absent,
    /// The image was like this when the state was stored.
    Seen(SeenImage),
    /// The image may lack the writes after this position. That lasts until the copy wins an epoch.
    TrustedUpTo(Position),
}

/// What the file system says about an image.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SeenImage {
    inode: u64,
    created: FileTime,
    modified: FileTime,
    changed: FileTime,
    /// A tool that overwrites every file and keeps no times changes this, and a `chown` does not.
    identity_modified: FileTime,
}

impl SeenImage {
    fn now(directory: &dyn Directory, identity: &Identity) -> Option<Self> {
        let identity_modified = directory.metadata(Path::new(IDENTITY_FILE))?.modified;
        let image = directory.metadata(&identity.image)?;
        Some(Self {
            inode: image.inode,
            created: image.created,
            modified: image.modified,
            changed: image.changed,
            identity_modified,
        })
    }

    fn compare(&self, then: &Self) -> StampFinding {
        let has_same_time = is_same_moment(self.modified, then.modified);
        StampFinding {
            trusted_up_to: None,
            is_backdated: is_earlier(self.modified, then.modified)
                && self.changed > then.changed.max(then.modified),
            is_copied: (self.inode, self.created) != (then.inode, then.created)
                || !is_same_moment(self.identity_modified, then.identity_modified),
            has_same_time,
            has_new_attributes: self.changed != self.modified,
        }
    }
}

/// How the image differs from its stamp. Without a stamp, nothing here is true.
#[derive(Clone, Copy, Debug, Default)]
#[expect(
    clippy::struct_excessive_bools,
    reason = "each is a finding of its own"
)]
pub(crate) struct StampFinding {
    /// What an earlier opening has stored in the place of the stamp.
    pub trusted_up_to: Option<Position>,
    /// Whether a program has given the image an earlier time. A power cut or a clock that is set back takes the time of
    /// change back too, which no program can.
    pub is_backdated: bool,
    /// Whether the image is another file, or every file has been overwritten without its times.
    pub is_copied: bool,
    /// Whether the image has had no write since.
    pub has_same_time: bool,
    /// Whether the image's last change was no write.
    pub has_new_attributes: bool,
}

impl StampFinding {
    /// Whether another program has put an image here that is not known to be the stamp's.
    pub(crate) fn shows_other_image(self) -> bool {
        self.is_backdated || (self.is_copied && !self.has_same_time)
    }
}

impl ImageStamp {
    /// Returns the stamp that follows this one when `state` is stored.
    pub(crate) fn next(
        self,
        directory: &dyn Directory,
        identity: &Identity,
        state: &State,
    ) -> Self {
        match self {
            Self::TrustedUpTo(position) if position.epoch == state.epochs.won => self,
            _ if state.epochs.validity != Validity::Live => Self::Absent,
            _ => SeenImage::now(directory, identity).map_or(Self::Absent, Self::Seen),
        }
    }

    /// Compares the image with this stamp. The agent must not have touched the image since the stamp was read.
    pub(crate) fn compare(self, directory: &dyn Directory, identity: &Identity) -> StampFinding {
        match self {
            Self::Absent => StampFinding::default(),
            Self::Seen(then) => SeenImage::now(directory, identity)
                .map(|now| now.compare(&then))
                .unwrap_or_default(),
            Self::TrustedUpTo(position) => StampFinding {
                trusted_up_to: Some(position),
                ..StampFinding::default()
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn image(inode: u64, modified: i64, changed: i64, identity_modified: i64) -> SeenImage {
        SeenImage {
            inode,
            created: (1, 0),
            modified: (modified, 0),
            changed: (changed, 0),
            identity_modified: (identity_modified, 0),
        }
    }

    #[test]
    fn a_time_in_whole_seconds_does_not_prove_an_image_to_be_the_latest() {
        let at = |inode, nanos, changed| SeenImage {
            modified: (50, nanos),
            identity_modified: (1, nanos),
            ..image(inode, 50, changed, 1)
        };
        let then = at(7, 700_000_123, 51);
        for inode in [7, 8] {
            assert!(at(inode, 0, 90).compare(&then).shows_other_image());
            assert!(
                !at(inode, 700_000_000, 90)
                    .compare(&then)
                    .shows_other_image()
            );
        }
    }

    #[test]
    fn only_an_image_that_another_program_has_written_counts_as_put_back() {
        let then = image(7, 50, 50, 1);
        for (what, now, is_put_back) in [
            ("a restart", then, false),
            ("a later write", image(7, 51, 51, 1), false),
            ("a power cut", image(7, 40, 40, 1), false),
            ("a chown, and then a power cut", image(7, 40, 45, 1), false),
            ("a write once the clock is back", image(7, 0, 0, 1), false),
            ("a chown", image(7, 50, 90, 1), false),
            ("a later write and a chown", image(7, 51, 90, 1), false),
            ("cp -a of the same image", image(8, 50, 90, 1), false),
            ("cp -a of an older image", image(8, 40, 90, 1), true),
            ("the same on a slow clock", image(8, 40, 30, 1), true),
            ("cp -a into the same files", image(7, 40, 90, 1), true),
            ("cp -r", image(8, 90, 90, 90), true),
            ("cp -r into the same files", image(7, 90, 90, 90), true),
        ] {
            assert_eq!(
                now.compare(&then).shows_other_image(),
                is_put_back,
                "{what}"
            );
        }
    }
}
