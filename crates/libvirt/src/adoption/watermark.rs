//! Shows after a power cut whether an adopted domain had changed since it was last looked at.
//!
//! libvirt keeps a running domain's XML only in memory. But it writes the stored definition's file again
//! after each snapshot and each block job, even if the contents stay the same. A *watermark* is that file's
//! modification time as of the latest look at the domain. It is removed as the domain stops. So one that is left
//! over, and that the file no longer matches, means that the guest may have been put on other storage unseen.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use tidewater_ownership::DiskName;

use super::switch::DEFINITIONS_DIRECTORY;
use crate::config::Host;
use crate::marks::{Mark, names_in, read_json, write_json};
use crate::virsh::Outcome;

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Watermark {
    /// When libvirt had last stored the domain's definition.
    pub stored_at: Option<SystemTime>,
    /// The domain's disks that are adopted, or whose exports have been renamed.
    pub disks: Vec<DiskName>,
}

impl Watermark {
    pub(super) fn read(host: &Host, vm: &str) -> Outcome<Option<Self>> {
        read_json(&directory(host).join(vm))
    }

    /// Makes this the watermark of `vm`, atomically and durably. A domain without adopted disks has none.
    pub(super) fn write(self, host: &Host, vm: &str) -> Outcome<()> {
        if self.disks.is_empty() {
            return Self::remove(host, vm);
        } else if Self::read(host, vm).is_ok_and(|known| known.as_ref() == Some(&self)) {
            return Ok(());
        }
        write_json(host, &directory(host), vm, &self)
    }

    pub(super) fn remove(host: &Host, vm: &str) -> Outcome<()> {
        Mark(directory(host).join(vm)).clear()
    }
}

/// The domains that have a watermark.
pub(super) fn domains(host: &Host) -> Vec<String> {
    names_in(&directory(host))
}

/// When libvirt last stored the definition of `vm`.
pub(super) fn stored_at(vm: &str) -> Option<SystemTime> {
    let file = Path::new(DEFINITIONS_DIRECTORY).join(format!("{vm}.xml"));
    fs::metadata(file).ok()?.modified().ok()
}

fn directory(host: &Host) -> PathBuf {
    host.state_dir.join("watched")
}
