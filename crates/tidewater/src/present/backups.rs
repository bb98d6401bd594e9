//! The tables of the `backup` commands.

use tidewater_api::units::show_size;
use tidewater_api::{BackupDisk, ListedBackup};

use super::layout::{Row, cells, or_dash};

impl Row for BackupDisk {
    const HEADINGS: &[&str] = &["DISK", "HOST", "CHANGED", "URI"];
    const WHEN_NONE: &str = "No disks.";

    fn cells(&self) -> Vec<String> {
        let changed = self.changed_bytes.map_or("all".to_owned(), show_size);
        cells![self.disk, self.host, changed, self.uri]
    }
}

impl Row for ListedBackup {
    const HEADINGS: &[&str] = &["NAME", "SINCE", "STATE", "URI"];
    const WHEN_NONE: &str = "No backups.";

    fn cells(&self) -> Vec<String> {
        let (since, uri) = (or_dash(self.since.as_ref()), or_dash(self.uri.as_ref()));
        cells![self.name, since, self.state, uri]
    }
}
