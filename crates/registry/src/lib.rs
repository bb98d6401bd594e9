//! The store for what must be decided once: versioned keys, swapped atomically.
//!
//! It knows nothing of disks. [`open`] gives a [`Registry`] that is either embedded in this
//! process, for one controller, or kept in etcd, for several. Both pass one test suite.

mod embedded;
mod error;
mod etcd;
mod registry;
mod transaction;

use std::{path::Path, sync::Arc};

pub use embedded::backup;
pub use error::{Error, OpenError};
pub use registry::{Campaign, Change, Changes, Entry, Listing, Registry, Relist, Status, Watch};
pub use transaction::{Outcome, Revision, Transaction};

/// Opens `DIR`, creating it if need be, or `etcd://IP:PORT[,IP:PORT...]`.
///
/// etcd is not contacted until the first request. With `tls`, each member's certificate must
/// name its IP address. The embedded store has no use for `tls`.
pub async fn open(
    location: &str,
    tls: Option<rustls::ClientConfig>,
) -> Result<Arc<dyn Registry>, OpenError> {
    let malformed = || OpenError::Location(location.to_owned());
    match location.split_once("://") {
        Some(("etcd", addresses)) => {
            let addresses: Result<Vec<_>, _> = addresses.split(',').map(str::parse).collect();
            Ok(Arc::new(etcd::Etcd::new(
                &addresses.map_err(|_| malformed())?,
                tls,
            )))
        }
        None if !location.is_empty() => Ok(Arc::new(
            embedded::Embedded::open(Path::new(location)).await?,
        )),
        _ => Err(malformed()),
    }
}
