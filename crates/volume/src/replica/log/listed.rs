//! Reads which blocks a segment's recovery points change, for the [checksums](crate::checksums) that rely on its records.

use std::io;
use std::path::Path;

use super::LOG_FILES;
use super::file::{End, LogFile};
use crate::state::Staging;
use crate::storage::Directory;
use crate::units::{BlockSet, Runs};

/// Returns the blocks of the recovery points from offset `from` on, in the `segment` that has this `salt`. Returns `None` if
/// the segment may have lost any of them. It blocks.
pub(crate) fn blocks_from(
    directory: &dyn Directory,
    staging: Staging,
    salt: u64,
    segment: u64,
    from: u64,
) -> io::Result<Option<Runs>> {
    let open = |later: u64| {
        let name = LOG_FILES[usize::from(segment.wrapping_add(later) % 2 == 1)];
        let file = directory.open(Path::new(name))?;
        io::Result::Ok(file.map(|file| LogFile::new(&file, salt.wrapping_add(later))))
    };
    let (Some(file), Some(next)) = (open(0)?, open(1)?) else {
        return Ok(None);
    };
    let (mut sealed, mut unsealed) = (Runs::new(), BlockSet::default());
    let end = file.recover(|head| {
        if head.link.offset >= from {
            (head.header.blocks().into_iter()).for_each(|run| unsealed.insert(run));
        }
        if !head.header.note.is_empty() {
            sealed.extend(std::mem::take(&mut unsealed).iter());
        }
        Ok(())
    })?;
    let End {
        offset, follows, ..
    } = next.recover(|_| Ok(()))?;
    let is_named = matches!(staging, Staging::Log { salt: of_log, first, saved }
        if of_log.wrapping_add(segment) == salt
            && first <= segment
            && saved.is_none_or(|it| it.segment != segment || it.bytes <= end.offset));
    let is_whole = end.offset >= from.max(1) && (offset == 0 || follows == end.checksum());
    Ok((is_named && is_whole).then_some(sealed))
}
