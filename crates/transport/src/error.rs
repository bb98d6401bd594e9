//! Why credentials could not be made or loaded.

use std::fmt::Display;
use std::path::{Path, PathBuf};

/// Why certificates could not be loaded or made.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(
        "cannot use {path}: {reason}. `tidewater tls init` makes an authority, and \
         `tidewater tls issue` a directory for `--tls`"
    )]
    Unusable { path: PathBuf, reason: String },
    #[error("cannot write {path}: {reason}. Choose a directory that you may write to")]
    Unwritable {
        path: PathBuf,
        reason: std::io::Error,
    },
    #[error(
        "{0} already holds an authority, and replacing it would lock out all that it has signed. \
         Issue from it, or choose another directory"
    )]
    AuthorityExists(PathBuf),
    #[error("{path} is not a certificate of this cluster's authority: {reason}")]
    Foreign { path: PathBuf, reason: String },
    #[error("cannot issue a certificate to {name:?}: {reason}")]
    Unissuable { name: String, reason: String },
}

impl Error {
    pub(crate) fn unusable(path: &Path, reason: impl Display) -> Self {
        Self::Unusable {
            path: path.to_owned(),
            reason: reason.to_string(),
        }
    }
}
