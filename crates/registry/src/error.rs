//! How a store fails, and whether the caller can know that nothing changed.

use std::path::PathBuf;

/// Why a request got no answer. Only [`Error::OutcomeUnknown`] can have changed anything.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Certainly not applied, and it never will be. Asking again may work.
    #[error("the registry is unavailable ({0}). Nothing was changed; try again once it is back")]
    Unavailable(String),
    /// Certainly not applied. Asking again will not help.
    #[error("the registry refused the request: {0}. Nothing was changed")]
    Refused(String),
    /// The transaction may have been applied, or may be applied later, at most once, at any
    /// moment at which its conditions hold. Only a swap of the same key rules that out.
    #[error(
        "the registry did not confirm a change ({0}). It may still take effect; \
         look at the current state before trying again"
    )]
    OutcomeUnknown(String),
}

impl Error {
    /// False only if the request certainly has not changed the store and never will.
    pub fn may_have_applied(&self) -> bool {
        matches!(self, Self::OutcomeUnknown(_))
    }
}

/// Why a store could not be opened, or a backup written.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("{0:?} names no store: give a directory, or etcd://IP:PORT[,IP:PORT...]")]
    Location(String),
    #[error(
        "the store in {0} is in use by another process. Stop that one, choose another \
         directory, or keep the store in etcd to run several controllers"
    )]
    InUse(PathBuf),
    #[error(
        "the store in {directory} has format {found}, and this version reads format \
         {supported}. Run the version of Tidewater that wrote it"
    )]
    Format {
        directory: PathBuf,
        found: u64,
        supported: u64,
    },
    #[error("{0} already holds a store. Write the backup to a new directory")]
    Occupied(PathBuf),
    #[error(
        "cannot use the store in {directory}: {cause}. Check the directory's permissions and \
         free space; if the file is damaged, restore a backup"
    )]
    Storage {
        directory: PathBuf,
        cause: Box<dyn std::error::Error + Send + Sync>,
    },
}
