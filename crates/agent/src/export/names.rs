//! The names of NBD exports.

use std::str::FromStr;

use tidewater_api::{BACKUP_EXPORTS, SNAPSHOT_EXPORTS, UPLOAD_EXPORTS};
use tidewater_nbd::Refusal;
use tidewater_ownership::{AttachmentNumber, BackupId, DiskId, DiskName, SnapshotId, WriteSession};

/// Begins the name of every export that follows its disk to the current owner.
pub(super) const FOLLOW: &str = "follow/";

/// A parsed export name: `DISK`, `follow/DISK`, `follow/DISK@WRITE_SESSION/ATTACHMENT`,
/// `backup/DISK/ID`, `snapshot/DISK/ID` or `upload/DISK/ID`.
#[derive(Debug)]
pub(super) struct ExportName {
    pub disk: DiskName,
    /// Whether requests follow the disk to its current owner.
    pub follows: bool,
    /// The export is refused if acknowledged writes may have been lost since this began.
    pub write_session: Option<WriteSession>,
    /// Absent from plain exports, and from names printed before attachments had numbers.
    pub attachment: Option<AttachmentNumber>,
    /// The backup whose instant the export shows.
    pub backup: Option<BackupId>,
    /// The new disk whose first contents the export takes.
    pub upload: Option<DiskId>,
    /// The snapshot that the export shows.
    pub snapshot: Option<SnapshotId>,
}

impl ExportName {
    fn plain(disk: &str) -> Result<Self, Refusal> {
        Ok(Self {
            disk: parse(disk)?,
            follows: false,
            write_session: None,
            attachment: None,
            backup: None,
            upload: None,
            snapshot: None,
        })
    }
}

impl FromStr for ExportName {
    type Err = Refusal;

    fn from_str(name: &str) -> Result<Self, Refusal> {
        let of_backup = name.strip_prefix(BACKUP_EXPORTS);
        if let Some((disk, id)) = of_backup.and_then(|rest| rest.split_once('/')) {
            return Ok(Self {
                backup: Some(parse(id)?),
                ..Self::plain(disk)?
            });
        }
        if let Some((disk, id)) = name
            .strip_prefix(UPLOAD_EXPORTS)
            .and_then(|rest| rest.split_once('/'))
        {
            return Ok(Self {
                upload: Some(parse(id)?),
                ..Self::plain(disk)?
            });
        }
        let of_snapshot = name.strip_prefix(SNAPSHOT_EXPORTS);
        if let Some((disk, id)) = of_snapshot.and_then(|rest| rest.split_once('/')) {
            return Ok(Self {
                snapshot: Some(parse(id)?),
                ..Self::plain(disk)?
            });
        }
        let Some(followed) = name.strip_prefix(FOLLOW) else {
            return Self::plain(name);
        };
        let Some((disk, rest)) = followed.split_once('@') else {
            return Ok(Self {
                follows: true,
                ..Self::plain(followed)?
            });
        };
        let (write_session, attachment) = match rest.split_once('/') {
            Some((write_session, number)) => (write_session, Some(parse(number)?)),
            None => (rest, None),
        };
        let write_session = Some(parse(write_session)?);
        Ok(Self {
            follows: true,
            write_session,
            attachment,
            ..Self::plain(disk)?
        })
    }
}

fn parse<T: FromStr<Err: ToString>>(text: &str) -> Result<T, Refusal> {
    text.parse()
        .map_err(|error: T::Err| Refusal::NotFound(error.to_string()))
}
