//! Decides what may still be trusted of a copy's files. Nothing here does I/O.

use tidewater_ownership::{Epoch, Position, Sequence, Validity};

use super::closed::{Closing, Edit};
use super::fingerprint::{FileHistory, FingerprintFinding};
use super::seal::Seal;
use crate::state::StampFinding;
use crate::state::{Cache, State};

/// All that a copy's files say about what has happened to them while the copy was closed.
#[derive(Clone, Debug, Default)]
pub(crate) struct Evidence {
    pub(crate) state: State,
    /// The page cache that holds the files now.
    pub(crate) cache: Cache,
    pub(crate) is_in_place: bool,
    pub(crate) fingerprint: FingerprintFinding,
    /// Whether an owner's witness shows that its image and its log are the latest.
    pub(crate) is_witnessed: bool,
    pub(crate) stamp: StampFinding,
    /// Whether the state file is from before there were stamps.
    pub(crate) predates_stamps: bool,
    pub(crate) closing: Closing,
    pub(crate) seal: Seal,
    pub(crate) is_sums_log_sealed: bool,
    /// Whether a sync standby may have writes that only it has confirmed.
    pub(crate) has_sync_standby: bool,
    /// The rest is known only once the image has been opened. Until then none of it speaks against the image.
    pub(crate) counter: Counter,
    /// The sampled writes that the image lacks.
    pub(crate) samples: Samples,
    /// Whether the drive may have dropped what the last process wrote.
    pub(crate) is_drive_doubted: bool,
}

/// What an image's sync counter says.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Counter {
    /// It needs none, because it lies with the copy's other files.
    #[default]
    Needless,
    /// It is lower than the state file knows it to have been.
    Behind,
    Present {
        /// Whether it is higher than the other files can have made it.
        is_ahead: bool,
        /// Whether the file system has refused to store it.
        was_refused: bool,
    },
}

/// What the checksums of an owner's last flushed writes say about its image.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Samples {
    #[default]
    Present,
    /// Some are wrong, and the image's own checksums show that its drive has damaged them.
    Damaged,
    Lacking,
}

/// Whether an image fits the copy's other files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fit {
    /// Nothing speaks against it.
    Matches,
    /// It may hold unflushed writes, or an edit, of which they know nothing. The logs may be replayed, because that
    /// undoes no flushed write, but the backlogs may be incomplete.
    Unproven,
    /// It may hold writes of which they know nothing.
    Parted,
    /// It may lack writes that they say it has.
    RolledBack,
}

/// What follows from the [`Evidence`]. The first four fields do not depend on the part that takes an open image.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Verdict {
    /// What has happened to the files.
    pub files: FileHistory,
    /// The same for just those that hold the guest's writes. A fingerprint cannot tell a `chown` from a restore, but the
    /// witness can vouch for these.
    pub writes: FileHistory,
    /// The position after which an owner's image may lack writes, if there is one.
    pub trusted_up_to: Option<Position>,
    /// Whether that image may also lack what the copy had when its epoch began.
    pub has_unknown_image: bool,
    pub fit: Fit,
    /// Whether an orderly close has left the image as it is.
    pub is_as_closed: bool,
    /// Whether the image lacks a sampled write, which nothing will show once the copy has been opened.
    pub lacks_write: bool,
    /// Whether the writes that were acknowledged and not flushed are still there.
    pub keeps_cache: bool,
    /// Whether the checksums say what the image should hold. Otherwise they would call sound blocks damaged.
    pub keeps_checksums: bool,
    /// Whether the map of the image's holes may be used to undo writes.
    pub keeps_hole_map: bool,
    /// Whether a stream may resume from the copy's checkpoint.
    pub keeps_checkpoint: bool,
    pub keeps_pins: bool,
    /// Whether the layers and the image are from the same moment. A snapshot is right then, however old both are.
    pub keeps_snapshots: bool,
}

/// Decides what the copy may trust.
pub(crate) fn judge(evidence: &Evidence) -> Verdict {
    let Evidence { state, counter, .. } = *evidence;
    let (files, writes) = (evidence.files(), evidence.writes());
    let trusted_up_to = evidence.limit_of_trust();
    let cache = trusted_up_to.map_or(state.cache, |_| Cache::Lost);
    let is_as_closed = evidence.closing.edit == Some(Edit::Unchanged);
    let edit = evidence.closing.edit.filter(|_| !is_as_closed);

    // A replica is simply compared with its owner. An operator may edit the imported file of an owner.
    let may_edit = evidence.is_in_place && state.epochs.validity == Validity::Live;
    let is_overwritten =
        evidence.has_owned() && edit.is_some_and(|it| it == Edit::Older || !may_edit);
    let lacks_write = evidence.must_hold_samples()
        && match evidence.samples {
            Samples::Present => false,
            Samples::Damaged => !evidence.may_go_on_damaged(),
            Samples::Lacking => true,
        };
    let is_ahead = edit.is_some() || evidence.is_counter_ahead();
    // A power cut cannot be told from a rollback of the other files to just before the image's last
    // writes, because the counter rises only once those are synced.
    let may_be_ahead =
        counter != Counter::Needless && writes != FileHistory::Untouched && !is_as_closed;
    // Without a counter those writes may have been flushed too, so nothing is replayed over them.
    let may_have_flushes = matches!((cache, evidence.cache), (Cache::Held(then), Cache::Held(now)) if then != now)
        && state.intents.is_some()
        && evidence.was_counter_refused();
    // Only an orderly close leaves a time to compare with, and a power cut can undo a later one.
    let may_be_edited = may_edit && !(writes == FileHistory::Untouched && is_as_closed);
    let fit = if is_overwritten || lacks_write || counter == Counter::Behind {
        Fit::RolledBack
    } else if is_ahead || may_have_flushes || evidence.may_be_out_of_step() {
        Fit::Parted
    } else if may_be_edited || (may_be_ahead && evidence.is_live_owner()) {
        Fit::Unproven
    } else {
        Fit::Matches
    };

    let keeps_cache = !is_ahead
        && match cache {
            Cache::Empty => true,
            // Files that were overwritten in place are still in the same page cache.
            Cache::Held(_) => {
                cache == evidence.cache
                    && writes != FileHistory::Replaced
                    && !evidence.is_drive_doubted
            }
            Cache::Lost => false,
        };
    // A backup may have copied a replica's image long before its state.
    let is_copied_replica = writes == FileHistory::Replaced && !evidence.has_owned();
    Verdict {
        files,
        writes,
        trusted_up_to,
        has_unknown_image: evidence.has_unknown_image(),
        fit,
        is_as_closed,
        lacks_write,
        keeps_cache,
        // An image that has parted is compared in every block. One that is quarantined may only be damaged.
        keeps_checksums: matches!(fit, Fit::Matches | Fit::RolledBack)
            && evidence.do_checksums_belong(),
        keeps_hole_map: fit == Fit::Matches && files != FileHistory::Replaced,
        keeps_checkpoint: !is_copied_replica && (fit != Fit::Unproven || evidence.is_live_owner()),
        keeps_pins: !evidence.has_owned()
            || (fit != Fit::RolledBack && files != FileHistory::Replaced),
        keeps_snapshots: fit == Fit::Matches
            && (files != FileHistory::Replaced || evidence.do_layers_belong()),
    }
}

impl Evidence {
    pub(crate) fn has_owned(&self) -> bool {
        self.state.epochs.won > Epoch::UNINITIALIZED
    }

    fn is_live_owner(&self) -> bool {
        self.has_owned() && self.state.epochs.validity == Validity::Live
    }

    fn is_counter_ahead(&self) -> bool {
        matches!(self.counter, Counter::Present { is_ahead: true, .. })
    }

    fn was_counter_refused(&self) -> bool {
        matches!(
            self.counter,
            Counter::Present {
                was_refused: true,
                ..
            }
        )
    }

    /// Whether a program has put another image into the same file. A tool that skips equal files may leave no other trace.
    pub(crate) fn is_image_put_back(&self) -> bool {
        // A power cut and a `chown` look the same, and an image that is in place has its sync counter for that.
        let is_in_same_cache =
            matches!(self.state.cache, Cache::Held(_)) && self.state.cache == self.cache;
        let is_backdated = self.stamp.is_backdated && (!self.is_in_place || is_in_same_cache);
        // A program that defragments the image may break its seal too, but keeps its time.
        let has_its_time = self.stamp.has_same_time || self.closing.has_same_time == Some(true);
        is_backdated || (self.seal == Seal::Broken && !has_its_time)
    }

    fn files(&self) -> FileHistory {
        match self.fingerprint.is_state_restored || self.is_image_put_back() {
            true => FileHistory::Replaced,
            false => self.fingerprint.history,
        }
    }

    pub(crate) fn writes(&self) -> FileHistory {
        match self.files() {
            FileHistory::Replaced if self.is_witnessed && !self.is_image_put_back() => {
                FileHistory::Remounted
            }
            files => files,
        }
    }

    /// Whether the image is in place, and either it or the copy's directory was put back from a backup.
    fn may_be_out_of_step(&self) -> bool {
        self.is_in_place && self.writes() == FileHistory::Replaced
    }

    /// Whether the samples in the log count. Logs that were put back say nothing about an image that lies elsewhere,
    /// and may have stayed current.
    pub(crate) fn must_hold_samples(&self) -> bool {
        self.is_live_owner()
            && !self.is_counter_ahead()
            && (!self.may_be_out_of_step() || self.fingerprint.is_only_image_replaced)
    }

    /// Whether the sample of an untracked write counts too. An operator may overwrite that write in an imported file, but
    /// changes the file's time.
    pub(crate) fn must_hold_last_write(&self) -> bool {
        !self.is_in_place
            || (self.was_counter_refused() && self.closing.edit == Some(Edit::Unchanged))
    }

    fn is_edited(&self) -> bool {
        self.closing.edit.is_some_and(|it| it != Edit::Unchanged)
    }

    /// Whether a wrong sample may be only a damaged block. The checksums must then keep every wrong block from being served.
    pub(crate) fn may_go_on_damaged(&self) -> bool {
        self.do_checksums_belong() && !self.is_edited()
    }

    /// Whether the checksums and the image are from the same moment. Those in a backup of an open copy may not be.
    fn do_checksums_belong(&self) -> bool {
        let is_left_alone = self.files() != FileHistory::Replaced && !self.is_edited();
        !self.is_in_place && (is_left_alone || self.are_same_files() || self.were_closed_together())
    }

    /// The same for the layers of files that seem to have been replaced.
    fn do_layers_belong(&self) -> bool {
        let were_closed_together = self.were_closed_together() && self.closing.has_last_history;
        !self.is_in_place && (self.are_same_files() || were_closed_together)
    }

    /// Whether nothing has been written into the image or its checksums from outside, as after a mere `chown`.
    fn are_same_files(&self) -> bool {
        let Self { stamp, closing, .. } = *self;
        // The other files of an earlier backup may have come back beside the record of a later close.
        let contradicts_close = closing.has_same_time == Some(false) && closing.edit.is_none();
        self.seal == Seal::Intact
            && self.is_sums_log_sealed
            && !(stamp.is_backdated || stamp.is_copied || contradicts_close)
    }

    fn were_closed_together(&self) -> bool {
        self.closing.has_same_time == Some(true) && self.closing.has_last_sums_log
    }

    /// A replica whose files were replaced is compared with its owner instead.
    fn is_replaced_owner(&self) -> bool {
        let owns_image = self.has_owned() && (!self.is_in_place || self.is_image_put_back());
        self.writes() == FileHistory::Replaced && owns_image
    }

    /// Whether this opening has found an owner's image that may be from any earlier time.
    fn has_unknown_image(&self) -> bool {
        let was_open = self.state.cache != Cache::Empty;
        let is_unstamped = self.predates_stamps && self.closing.has_same_time != Some(true);
        let is_unknown = is_unstamped || self.stamp.shows_other_image();
        // With a sync standby, a mere `chown` is reason enough, because a needless rebuild needs no operator.
        self.is_replaced_owner()
            && ((was_open && (self.fingerprint.has_other_image || self.has_sync_standby))
                || self.is_image_put_back()
                || (is_unknown && self.stamp.trusted_up_to.is_none()))
    }

    fn limit_of_trust(&self) -> Option<Position> {
        let Self { state, stamp, .. } = *self;
        if self.has_unknown_image() {
            return Some(Position {
                epoch: state.epochs.won,
                sequence: Sequence::ZERO,
            });
        }
        // The log may have been copied last, and the stamp says nothing of the batches that only it has.
        let may_lack_logged = state.cache != Cache::Empty && stamp.has_new_attributes;
        (stamp
            .trusted_up_to
            .or(may_lack_logged.then(|| state.position())))
        .filter(|_| self.is_replaced_owner())
    }
}

#[cfg(test)]
mod tests;
