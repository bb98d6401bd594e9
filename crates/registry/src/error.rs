//! The registry's errors, which say whether a failed request may have changed the store.

use std::path::PathBuf;

/// Why a request failed. Only after [`Error::OutcomeUnknown`] can it have changed anything.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The request was not applied, and never will be. A retry may succeed.
    #[error("the registry is unavailable ({0}). Try again once it is back")]
    Unavailable(String),
    /// The request was not applied, and a retry would be refused too.
    #[error("the registry refused the request: {0}. Nothing was changed")]
    Refused(String),
    /// The transaction may have been applied. It may also be applied later, at most once, at any
    /// moment at which its conditions hold. To rule that out, the caller must commit another
    /// transaction that changes a key in those conditions.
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
    /// The location is neither a directory nor a valid list of etcd's addresses.
    #[error("{0:?} names no store: give a directory, or etcd://IP:PORT[,IP:PORT...]")]
    Location(String),
    /// Another process has locked the embedded store in this directory.
    #[error(
        "the store in {0} is in use by another process. Stop that one, choose another \
         directory, or keep the store in etcd to run several controllers"
    )]
    InUse(PathBuf),
    /// The embedded store was written in a format that this version cannot read.
    #[error(
        "the store in {directory} has format {found}, and this version reads format \
         {supported}. Run the version of Tidewater that wrote it"
    )]
    Format {
        /// The store's directory.
        directory: PathBuf,
        /// The format of the store's file.
        found: u64,
        /// The format that this version reads.
        supported: u64,
    },
    /// A backup was to be written to this directory, which already holds a store.
    #[error("{0} already holds a store. Write the backup to a new directory")]
    Occupied(PathBuf),
    /// The embedded store's file could not be read or written, or is damaged.
    #[error(
        "cannot use the store in {directory}: {cause}. Check the directory's permissions and \
         free space; if the file is damaged, restore a backup"
    )]
    Storage {
        /// The store's directory.
        directory: PathBuf,
        /// The error from the database or the operating system.
        cause: Box<dyn std::error::Error + Send + Sync>,
    },
}
