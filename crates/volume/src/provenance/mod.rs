//! Finds out whether a copy's files are the ones that it left, or were put back from a backup or a snapshot.
//!
//! Invariant: a copy never vouches for a write that its image may lack, and a change of only its files' attributes costs it
//! no checksum. No single trace shows every way of putting files back, so an open copy leaves several:
//!
//! | trace | what it shows |
//! | --- | --- |
//! | [`fingerprint`], stored in [`doubt`] | other files, a rewritten identity file, or a new mount |
//! | [the stamp](crate::state::ImageStamp) | an image that is older than the state file |
//! | [`closed`] | a write to the image after an orderly close |
//! | [`seal`] | a program that has truncated the image or the checksums' log, in order to overwrite it |
//! | the witness, in shared memory | that the image and the log are the latest, although their attributes have changed |
//! | samples of the last writes | an image that lacks a flushed write, whatever its times say |
//! | the sync counter | the same, for an image on a file system of its own |
//!
//! `volume/evidence.rs` reads them into an [`Evidence`], and [`judge`] alone decides what follows. Suppose that the agent is killed,
//! and `cp` writes an older image over its own. The fingerprint still fits, and the new time looks like a last write. But
//! the seal is gone, so the copy is in doubt, claims no write of its epoch, and computes its checksums anew.

pub(crate) mod closed;
mod doubt;
mod fingerprint;
mod judge;
pub(crate) mod seal;

pub(crate) use self::doubt::DoubtFile;
pub(crate) use self::fingerprint::{FileHistory, has_latest_writes};
pub(crate) use self::judge::{Counter, Evidence, Fit, Samples, Verdict, judge};
