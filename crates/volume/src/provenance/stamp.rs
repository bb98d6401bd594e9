//! Decides whether a copy's image may be older than its position says.
//!
//! A backup copies the image for minutes, and the other files afterwards. The agent may run all that time, or be stopped
//! in between. So each state that a copy stores has a *stamp* with the time of its image's last write. No backup can part
//! the two, because they are one value. The stamp costs no sync, so after a power cut the image's time may be behind it.
//! `journal/bugs/review-1270-an-orderly-stop-vouched-for-an-older-image.md` goes through the cases.

use std::io;
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_ownership::{Epoch, Position, Sequence, Validity};

use super::closed;
use super::doubt::DoubtFile;
use super::fingerprint::{Caches, FileHistory};
use crate::notes::NotesFile;
use crate::state::{Cache, IDENTITY_FILE, Identity, State};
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

    /// Whether a program has given the image an earlier time than it had `then`. A power cut or a clock that is set
    /// back takes the time of change back too, which no program can.
    fn was_backdated_since(&self, then: &Self) -> bool {
        is_earlier(self.modified, then.modified) && self.changed > then.changed.max(then.modified)
    }

    fn was_copied_since(&self, then: &Self) -> bool {
        (self.inode, self.created) != (then.inode, then.created)
            || !is_same_moment(self.identity_modified, then.identity_modified)
    }

    /// Whether another program has put an image here that is not known to be the one of `then`.
    fn was_put_back_since(&self, then: &Self) -> bool {
        self.was_backdated_since(then)
            || (self.was_copied_since(then) && !is_same_moment(self.modified, then.modified))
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

    /// Returns the position after which an owner's image may lack writes, if there is one. This stamp was found with `state`, and
    /// the agent must not have touched the image since. An image that was put back puts the copy in `doubt`.
    pub(crate) fn limit_of_trust(
        self,
        directory: &Arc<dyn Directory>,
        identity: &Identity,
        state: &State,
        caches: Caches,
        doubt: &mut DoubtFile,
        predates_stamps: bool,
    ) -> io::Result<Option<Position>> {
        let seen = match self {
            Self::Seen(then) => SeenImage::now(&**directory, identity).zip(Some(then)),
            _ => None,
        };
        let is_in_same_cache =
            matches!(state.cache, Cache::Held(_)) && state.cache == caches.of_all;
        // A tool that skips equal files may have left no other trace.
        let is_backdated = seen.is_some_and(|(now, then)| now.was_backdated_since(&then))
            // A power cut and a `chown` look the same, and an image that is in place has its sync counter for that.
            && (!identity.is_in_place() || is_in_same_cache);
        if is_backdated {
            doubt.note_replacement()?;
        }
        let epoch = state.epochs.won;
        // A replica whose files were replaced is compared with its owner instead.
        let owns_image = epoch > Epoch::UNINITIALIZED && (!identity.is_in_place() || is_backdated);
        if doubt.evidence_on_writes() != FileHistory::Replaced || !owns_image {
            return Ok(None);
        }
        let no_write = Position {
            epoch,
            sequence: Sequence::ZERO,
        };
        let was_open = state.cache != Cache::Empty;
        // With a sync standby, a mere `chown` is reason enough, because a needless rebuild needs no operator.
        let has_sync_standby =
            (NotesFile::open(directory)?.get().replicas).may_have_trusted_tail(epoch);
        Ok(match (self, seen) {
            _ if was_open && (doubt.has_other_image || has_sync_standby) => Some(no_write),
            (Self::TrustedUpTo(position), _) => Some(position),
            _ if predates_stamps && !closed::is_as_closed(&**directory, identity)? => {
                Some(no_write)
            }
            (_, Some((now, then))) if now.was_put_back_since(&then) => Some(no_write),
            // The log may have been copied last, and the stamp says nothing of the batches that only it has.
            (_, Some((now, _))) if was_open && now.changed != now.modified => {
                Some(state.position())
            }
            _ => None,
        })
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
            assert!(at(inode, 0, 90).was_put_back_since(&then));
            assert!(!at(inode, 700_000_000, 90).was_put_back_since(&then));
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
            assert_eq!(now.was_put_back_since(&then), is_put_back, "{what}");
        }
    }
}
