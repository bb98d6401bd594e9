//! Reads the [`Evidence`], and stores what follows from it before the opening of the copy erases any of it.

use std::io;
use std::sync::Arc;

use super::last_run::Crash;
use super::last_write;
use crate::checksums::Checksums;
use crate::image::Image;
use crate::image::sync_counter::SyncCounter;
use crate::notes::NotesFile;
use crate::provenance::closed::Closing;
use crate::provenance::{
    Counter, DoubtFile, Evidence, FileHistory, Samples, has_latest_writes, judge, seal,
};
use crate::state::{Distrust, Identity, StateFile, StoredState};
use crate::storage::{Directory, File, Word};
use crate::tracking::lacking_durable_writes;
use crate::units::ByteRange;

/// Opens the copy's state and its doubt, and returns them with the evidence that takes no open image.
///
/// Opening the state file renews its stamp and its times. So the verdict so far is stored first.
pub(super) fn open_files(
    directory: &Arc<dyn Directory>,
    identity: &Identity,
) -> io::Result<(Arc<StateFile>, DoubtFile, Evidence)> {
    let (mut doubt, fingerprint) = DoubtFile::open(directory, identity)?;
    let mut evidence = Evidence {
        fingerprint,
        is_in_place: identity.is_in_place(),
        ..Evidence::default()
    };
    let state = StateFile::open(directory, identity, |stored| {
        evidence.add_files(directory, identity, stored)?;
        let verdict = judge(&evidence);
        if verdict.files == FileHistory::Replaced {
            doubt.note_replacement()?;
        }
        // A witness that does not vouch for the files now never will.
        if evidence.has_owned() && (!evidence.is_witnessed || evidence.is_image_put_back()) {
            for word in [Word::Files, Word::ImageWritten, Word::LogWritten] {
                stored.witness.set(word, 0);
            }
        }
        Ok(verdict.trusted_up_to.map(|after| Distrust {
            after,
            has_unknown_image: verdict.has_unknown_image,
        }))
    })?;
    Ok((Arc::new(state), doubt, evidence))
}

impl Evidence {
    fn add_files(
        &mut self,
        shared: &Arc<dyn Directory>,
        identity: &Identity,
        stored: &StoredState,
    ) -> io::Result<()> {
        let StoredState {
            state,
            witness,
            caches,
            ..
        } = *stored;
        let directory = &**shared;
        (self.state, self.cache) = (state, caches.of_all);
        self.is_witnessed = self.has_owned()
            && caches.for_witness == Some(witness.get(Word::Files))
            && has_latest_writes(directory, identity, witness);
        self.stamp = stored.stamp.compare(directory, identity);
        self.predates_stamps = stored.predates_stamps;
        self.closing = Closing::find(directory, identity, &state)?;
        self.seal = seal::find(directory, identity, state.size_bytes)?;
        self.is_sums_log_sealed = Checksums::is_log_sealed(directory)?;
        // Opening the notes rewrites them, so that is done only if they can matter.
        self.has_sync_standby = self.has_owned()
            && self.writes() == FileHistory::Replaced
            && (NotesFile::open(shared)?.get().replicas).may_have_trusted_tail(state.epochs.won);
        Ok(())
    }

    /// Adds what the locked image in `file` says, and returns the sampled writes that it lacks. `counter` is present if the
    /// image needs a sync counter, and then holds one unless the image is behind.
    pub(super) fn add_image(
        &mut self,
        shared: &Arc<dyn Directory>,
        identity: &Identity,
        file: &Arc<dyn File>,
        counter: Option<Option<&SyncCounter>>,
        is_drive_doubted: bool,
    ) -> io::Result<Vec<ByteRange>> {
        let directory = &**shared;
        self.is_drive_doubted = is_drive_doubted;
        self.counter = counter.map_or(Counter::Needless, |counter| {
            counter.map_or(Counter::Behind, |it| Counter::Present {
                is_ahead: it.is_image_ahead(),
                was_refused: it.was_refused(),
            })
        });
        // Another program may have written to such a file until it was locked.
        if self.is_in_place {
            self.closing = Closing::find(directory, identity, &self.state)?;
        }
        if !self.must_hold_samples() {
            return Ok(Vec::new());
        }
        let image = Image::new(Arc::clone(file), self.state.size_bytes, None);
        let mut lacking = lacking_durable_writes(directory, &self.state, &image, self.writes())?;
        if self.must_hold_last_write() {
            lacking.extend(last_write::lacking(directory, &image)?);
        }
        let has_checksums = directory.limits().keeps_checksums && counter.is_none();
        self.samples = if lacking.is_empty() {
            Samples::Present
        } else if has_checksums
            && self.may_go_on_damaged()
            && Checksums::explain(shared, identity, file, &Crash::default(), &lacking)?
        {
            Samples::Damaged
        } else {
            Samples::Lacking
        };
        Ok(lacking)
    }
}
