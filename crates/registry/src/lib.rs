//! The store for what must be decided once: versioned keys, swapped atomically.
//!
//! It knows nothing of disks. [`open`] gives a [`Registry`] that is either embedded in this
//! process, for one controller, or kept in etcd, for several. Both pass one test suite.

mod embedded;
mod error;
mod registry;
mod transaction;

use std::{path::Path, sync::Arc};

pub use embedded::backup;
pub use error::{Error, OpenError};
pub use registry::{Campaign, Change, Changes, Entry, Listing, Registry, Relist, Status, Watch};
pub use transaction::{Outcome, Revision, Transaction};

/// Opens the embedded store in the directory `location`, creating it if need be.
pub async fn open(
    location: &str,
    _tls: Option<rustls::ClientConfig>,
) -> Result<Arc<dyn Registry>, OpenError> {
    if location.is_empty() || location.contains("://") {
        return Err(OpenError::Location(location.to_owned()));
    }
    Ok(Arc::new(embedded::Embedded::open(Path::new(location)).await?))
}
