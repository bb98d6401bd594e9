//! Chooses the serial numbers of certificates, and keeps the [`Series`] that each name has reached.

use std::path::{Path, PathBuf};
use std::{fs, io};

use super::requests::random_bytes;
use super::{ISSUED_DIRECTORY, PUBLIC_MODE, unissuable, write_atomically};
use crate::error::Error;
use crate::identity::{Role, Serial};
use crate::series::{CONTROLLER_SERIALS, Series};

/// It has a file for each role and name that has been revoked, with the number of its series.
const SERIES_DIRECTORY: &str = "series";

/// A name may have any characters, so its file is called after its first series.
fn file_of(role: Role, name: &str) -> String {
    format!("{role}-{}", Series::new(role, name, 0).serial(0))
}

fn path_of(authority: &Path, role: Role, name: &str) -> PathBuf {
    authority.join(SERIES_DIRECTORY).join(file_of(role, name))
}

/// Has `authority` issue the further certificates of `role` and `name` in the series `number`, which the cluster accepts.
pub fn begin_series(authority: &Path, role: Role, name: &str, number: u32) -> Result<(), Error> {
    let (directory, file) = (authority.join(SERIES_DIRECTORY), file_of(role, name));
    write_atomically(&directory, &file, &format!("{number}\n"), PUBLIC_MODE)?;
    // The authority's service must be able to read what root has written, whatever root's umask is.
    let searchable = std::os::unix::fs::PermissionsExt::from_mode(0o755);
    let _is_anothers = fs::set_permissions(directory, searchable);
    Ok(())
}

/// A serial number for a new certificate of `role` and `name`.
pub(super) fn next_serial(authority: &Path, role: Role, name: &str) -> Result<Serial, Error> {
    let path = path_of(authority, role, name);
    let number = match fs::read_to_string(&path) {
        Ok(text) => (text.trim().parse()).map_err(|error| Error::unusable(&path, error))?,
        Err(error) if error.kind() == io::ErrorKind::NotFound => 0,
        Err(error) => return Err(Error::unusable(&path, error)),
    };
    let (series, random) = (
        Series::new(role, name, number),
        u64::from_le_bytes(random_bytes()),
    );
    if role != Role::Controller {
        return Ok(series.serial(random));
    }
    // An authority that was restored from a backup would repeat its numbers if it took them in order.
    let count = u64::from(CONTROLLER_SERIALS);
    let mut serials = (0..count).map(|step| series.serial((random % count + step) % count));
    let issued = authority.join(ISSUED_DIRECTORY);
    let unused = serials.find(|serial| !issued.join(format!("{serial}.pem")).exists());
    unused.ok_or_else(|| {
        unissuable(
            name,
            format!("it has had {count} certificates: give this controller another name"),
        )
    })
}
