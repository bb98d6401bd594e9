//! What the volume's tests share.

use tidewater_ownership::{CopyId, DiskId};
use tidewater_volume::Identity;

/// Returns the identity of copy 1 of a disk called `db`, whose image is in the copy's directory.
pub(crate) fn identity() -> Identity {
    Identity {
        disk: DiskId::nil(),
        name: "db".parse().unwrap(),
        copy: CopyId(1),
        image: "image".into(),
    }
}
