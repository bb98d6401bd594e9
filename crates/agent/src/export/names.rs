//! The names of NBD exports.

use std::str::FromStr;

use tidewater_nbd::Refusal;
use tidewater_ownership::{AttachmentNumber, DiskName, WriteSession};

/// Begins the name of every export that follows its disk to the current owner.
pub(super) const FOLLOW: &str = "follow/";

/// A parsed export name: `DISK`, `follow/DISK`, or `follow/DISK@WRITE_SESSION/ATTACHMENT`.
#[derive(Debug)]
pub(super) struct ExportName {
    pub disk: DiskName,
    /// Whether requests follow the disk to its current owner.
    pub follows: bool,
    /// The export is refused if acknowledged writes may have been lost since this began.
    pub write_session: Option<WriteSession>,
    /// Absent from plain exports, and from names printed before attachments had numbers.
    pub attachment: Option<AttachmentNumber>,
}

impl FromStr for ExportName {
    type Err = Refusal;

    fn from_str(name: &str) -> Result<Self, Refusal> {
        let Some(followed) = name.strip_prefix(FOLLOW) else {
            let disk = parse(name)?;
            return Ok(Self {
                disk,
                follows: false,
                write_session: None,
                attachment: None,
            });
        };
        let Some((disk, rest)) = followed.split_once('@') else {
            let disk = parse(followed)?;
            return Ok(Self {
                disk,
                follows: true,
                write_session: None,
                attachment: None,
            });
        };
        let (write_session, attachment) = match rest.split_once('/') {
            Some((write_session, number)) => (write_session, Some(parse(number)?)),
            None => (rest, None),
        };
        let write_session = Some(parse(write_session)?);
        Ok(Self {
            disk: parse(disk)?,
            follows: true,
            write_session,
            attachment,
        })
    }
}

fn parse<T: FromStr<Err: ToString>>(text: &str) -> Result<T, Refusal> {
    text.parse()
        .map_err(|error: T::Err| Refusal::NotFound(error.to_string()))
}
