//! Finds out whether a copy's files are the ones that it left, or were put back from a backup or a snapshot.

pub(crate) mod closed;
mod doubt;
mod fingerprint;
mod stamp;

pub(crate) use self::doubt::DoubtFile;
pub(crate) use self::fingerprint::{Caches, FileHistory, has_latest_writes};
pub(crate) use self::stamp::ImageStamp;
