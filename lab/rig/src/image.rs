//! Raw sparse images, read at a cost that follows their data and not their size.

use std::{
    fs::File,
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt},
    path::Path,
};

use anyhow::{Context, Result, bail, ensure};
use rustix::{
    fs::{SeekFrom, seek},
    io::Errno,
};

/// Returns the byte ranges of the file that are not holes, in order.
pub fn extents(file: &File) -> Result<Vec<Range<u64>>> {
    let mut extents = Vec::new();
    let mut end = 0;
    loop {
        let start = match seek(file, SeekFrom::Data(end)) {
            Err(Errno::NXIO) => return Ok(extents),
            found => found?,
        };
        end = seek(file, SeekFrom::Hole(start))?;
        extents.push(start..end);
    }
}

/// Returns the space that the file takes up on its file system.
pub fn allocated_bytes(path: &Path) -> Result<u64> {
    Ok(open(path)?.metadata()?.blocks() * 512)
}

/// Fails unless both files read the same, and names the first byte that differs. A hole equals
/// zeroes.
pub fn ensure_identical(left: &Path, right: &Path) -> Result<()> {
    const PIECE_BYTES: u64 = 1 << 20;
    let names = || format!("{} and {}", left.display(), right.display());
    let files = [open(left)?, open(right)?];
    let sizes = [files[0].metadata()?.len(), files[1].metadata()?.len()];
    ensure!(
        sizes[0] == sizes[1],
        "{} differ in size: {sizes:?}",
        names()
    );

    let mut either = [extents(&files[0])?, extents(&files[1])?].concat();
    either.sort_by_key(|extent| extent.start);
    let mut pieces = [Vec::new(), Vec::new()];
    let mut offset = 0;
    for extent in either {
        offset = offset.max(extent.start);
        while offset < extent.end {
            let length = (extent.end - offset).min(PIECE_BYTES);
            for (file, piece) in files.iter().zip(&mut pieces) {
                piece.resize(usize::try_from(length)?, 0);
                file.read_exact_at(piece, offset)?;
            }
            if pieces[0] != pieces[1] {
                let same = pieces[0]
                    .iter()
                    .zip(&pieces[1])
                    .take_while(|(a, b)| a == b)
                    .count();
                bail!("{} differ at byte {}", names(), offset + same as u64);
            }
            offset += length;
        }
    }
    Ok(())
}

fn open(path: &Path) -> Result<File> {
    File::open(path).with_context(|| format!("cannot open {}", path.display()))
}
