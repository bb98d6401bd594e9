//! Names the page caches in which a copy's unsynced writes lie.

use std::path::Path;

use super::{Cache, IDENTITY_FILE, Identity};
use crate::storage::Directory;

/// The page caches that hold a copy's files. They cannot change while the files are open, so they are asked for
/// only once. A later question could fail, such as for lack of descriptors.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Caches {
    /// The identities of the image's cache and of the other files', which differ for an image that is in place on another file system.
    pub of_all: Cache,
    /// What a [`Witness`](crate::storage::Witness) knows the files by. A `chown` leaves that as it is.
    pub for_witness: Option<u64>,
}

impl Caches {
    pub(crate) fn of(directory: &dyn Directory, identity: &Identity) -> Self {
        let identity_path = Path::new(IDENTITY_FILE);
        let image = directory.cache_identity(&identity.image);
        let others = directory.cache_identity(identity_path);
        let both = (image.zip(others)).map(|(image, others)| image ^ others.rotate_left(1));
        let written = directory.metadata(identity_path).map(|it| it.modified);
        let written =
            written.map(|(seconds, nanos)| (seconds.cast_unsigned() << 32) ^ u64::from(nanos));
        Self {
            of_all: both.map_or(Cache::Lost, Cache::Held),
            for_witness: both.zip(written).map(|(both, written)| both ^ written),
        }
    }
}
