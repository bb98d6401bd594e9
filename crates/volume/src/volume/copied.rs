//! Decides whether files that were put back from a backup may have an older image than their position says.
//!
//! A backup copies the image for minutes, and the other files afterwards. The agent may run all that time, or be stopped
//! in between. So the only proof that they fit is an image which has the time that an orderly close has stored.

use std::io;

use tidewater_ownership::{Epoch, Validity};

use super::closed_image;
use crate::doubt::DoubtFile;
use crate::fingerprint::FileEvidence;
use crate::notes::Notes;
use crate::state::{Cache, Identity, StateFile};
use crate::storage::Directory;

/// Whether the image may be older than the copy's position. Once that is so, it is so at every opening until the copy wins
/// an epoch. Call this before the image is opened, which removes what the last close has stored.
pub(super) fn may_have_older_image(
    directory: &dyn Directory,
    identity: &Identity,
    state: &StateFile,
    doubt: &DoubtFile,
    notes: &Notes,
) -> io::Result<bool> {
    if doubt.evidence() != FileEvidence::Replaced || identity.is_in_place() {
        return Ok(false);
    }
    let stored = state.get();
    // A backup that was written into the same files can look like a `chown`. That is reason enough only with a
    // sync standby, which can rebuild the owner, and would otherwise be overwritten with the older image.
    let needs_proof =
        doubt.has_other_image || notes.replicas.may_have_trusted_tail(stored.epochs.won);
    let was_open = stored.cache != Cache::Empty;
    if stored.epochs.won == Epoch::UNINITIALIZED || stored.epochs.validity != Validity::Live {
        return Ok(needs_proof && was_open);
    }
    let may_be_older = match closed_image::has_time_of_close(directory, identity, &stored)? {
        Some(true) => needs_proof && was_open,
        Some(false) => true,
        None => needs_proof,
    };
    if may_be_older {
        doubt.disown_image()?;
        state.update(|state| state.cache = Cache::Lost)?;
    }
    Ok(may_be_older)
}
