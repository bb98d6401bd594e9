//! The registry: a key-value store with versioned keys and atomic compare-and-swap transactions.
//!
//! Controllers keep in it whatever must be decided exactly once, such as which host owns a disk.
//! This crate itself knows nothing about disks. [`open`] returns a [`Registry`] that is either
//! embedded in this process, for a single controller, or kept in etcd, for several. Both stores
//! pass one test suite. `journal/registry.md` gives the measurements and the reasons for the
//! design.

mod embedded;
mod error;
mod etcd;
mod registry;
mod transaction;

use std::{path::Path, sync::Arc};

pub use embedded::backup;
pub use error::{Error, OpenError};
pub use etcd::{Guard, OwnMember, Release};
pub use registry::{
    Campaign, Change, Changes, Entry, Inspection, Listing, Registry, Relist, Status, Watch,
};
pub use transaction::{Outcome, Revision, Transaction};

/// Opens the store at `location`. That is either a directory for the embedded store, which is
/// created if necessary, or `etcd://IP:PORT[,IP:PORT...]`.
///
/// etcd is not contacted until the first request. With `tls`, each member's certificate must name
/// its IP address. The embedded store ignores `tls`.
pub async fn open(
    location: &str,
    tls: Option<rustls::ClientConfig>,
) -> Result<Arc<dyn Registry>, OpenError> {
    let malformed = || OpenError::Location(location.to_owned());
    match location.split_once("://") {
        Some(("etcd", addresses)) => {
            // A parse error says only "invalid syntax", and `OpenError` shows the expected form.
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
