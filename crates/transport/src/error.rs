//! The errors of loading and issuing certificates.

use std::fmt::Display;
use std::path::{Path, PathBuf};

/// Why certificates could not be loaded or issued. The messages are written for an operator.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A file is missing, unreadable or malformed.
    #[error(
        "cannot use {path}: {reason}. `tidewater tls init` makes an authority, and \
         `tidewater tls issue` a directory for `--tls`"
    )]
    Unusable {
        /// The file or directory.
        path: PathBuf,
        /// What is wrong with it.
        reason: String,
    },
    /// A certificate or a key could not be written.
    #[error("cannot write {path}: {reason}. Choose a directory that you may write to")]
    Unwritable {
        /// The file.
        path: PathBuf,
        /// The operating system's error.
        reason: std::io::Error,
    },
    /// The directory that was given for a new authority already holds one.
    #[error(
        "{0} already holds an authority, and replacing it would lock out all that it has signed. \
         Issue from it, or choose another directory"
    )]
    AuthorityExists(PathBuf),
    /// A certificate could not be verified against the authorities that this process trusts.
    #[error("{path} is not a certificate of this cluster's authority: {reason}")]
    Foreign {
        /// The certificate's file.
        path: PathBuf,
        /// Why the certificate was rejected.
        reason: String,
    },
    /// A certificate could not be made from the given name, addresses or validity.
    #[error("cannot issue a certificate to {name:?}: {reason}")]
    Unissuable {
        /// The name of the intended holder.
        name: String,
        /// What is wrong with the request.
        reason: String,
    },
}

impl Error {
    pub(crate) fn unusable(path: &Path, reason: impl Display) -> Self {
        Self::Unusable {
            path: path.to_owned(),
            reason: reason.to_string(),
        }
    }
}
