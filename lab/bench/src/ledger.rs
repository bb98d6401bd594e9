//! What every block of a disk must hold after its guest has run.
//!
//! A guest heads each block that it writes with the offset, the write's number and a checksum, in
//! fio's format. Its logs give the order of writes, and which were acknowledged. No clock is involved.

use std::{collections::HashMap, os::unix::fs::FileExt, path::Path};

use anyhow::{Context, Result, ensure};
use tidewater_rig::image;

use crate::{
    content::Content,
    direct,
    units::{BLOCK, index},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Kind {
    Read,
    Write,
    Trim,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Request {
    pub(crate) kind: Kind,
    pub(crate) offset: u64,
    pub(crate) length: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Version {
    First,
    Zeroes,
    /// fio's count of writes, which wraps.
    Write(u16),
}

/// The writes and trims that decide what each block of one disk may hold.
#[derive(Debug, Default)]
pub(crate) struct Ledger {
    /// For each offset, the last change that was acknowledged. Other blocks still have their first
    /// content.
    acknowledged: HashMap<u64, Version>,
    /// Later changes that got an error or no answer, and may or may not have landed.
    unanswered: HashMap<u64, Vec<Version>>,
}

impl Ledger {
    /// Builds the ledger from fio's logs. Overlapping requests were never in flight together, and a
    /// guest stops at its first error. Among equal requests, the earliest are therefore the ones
    /// that were acknowledged.
    pub(crate) fn new(issued: Vec<Request>, done: impl Iterator<Item = Request>) -> Result<Self> {
        let mut answers = HashMap::<_, u64>::new();
        for request in done.filter(|request| request.kind != Kind::Read) {
            *answers.entry(request).or_default() += 1;
        }
        let mut ledger = Self::default();
        let mut writes = 0_u16;
        for request in issued {
            let Request {
                kind,
                offset,
                length,
            } = request;
            ensure!(
                (offset | length) % BLOCK == 0,
                "only whole 4 KiB blocks can be checked"
            );
            let version = if kind == Kind::Trim {
                Version::Zeroes
            } else {
                Version::Write(writes)
            };
            writes = writes.wrapping_add(u16::from(kind == Kind::Write));
            let blocks = (offset..offset + length).step_by(index(BLOCK));
            match answers.get_mut(&request) {
                Some(left @ 1..) => {
                    *left -= 1;
                    for at in blocks {
                        ledger.acknowledged.insert(at, version);
                        ledger.unanswered.remove(&at);
                    }
                }
                _ => blocks.for_each(|at| ledger.unanswered.entry(at).or_default().push(version)),
            }
        }
        ensure!(
            answers.values().all(|left| *left == 0),
            "fio logged answers to no request"
        );
        Ok(ledger)
    }

    /// Fails unless every byte of the image at `path` is accounted for.
    pub(crate) fn check(&self, content: &Content, path: &Path) -> Result<()> {
        self.check_with_twin(content, path, None)
    }

    /// Like `check`, but the image must also equal `twin`. Both are read in one pass.
    pub(crate) fn check_with_twin(
        &self,
        content: &Content,
        path: &Path,
        twin: Option<&Path>,
    ) -> Result<()> {
        // An owner with a log answers a flush before it has written the image.
        self.compare(content, path, twin).or_else(|error| {
            eprintln!("looking again in a second: {error:#}");
            allow_a_second(path)?;
            self.compare(content, path, twin)
        })
    }

    fn compare(&self, content: &Content, path: &Path, twin: Option<&Path>) -> Result<()> {
        let twin = twin.map(direct::open).transpose()?;
        let file = direct::open(path)?;
        ensure!(
            file.metadata()?.len() == content.size_bytes,
            "{}: wrong size",
            path.display()
        );
        // Everything else is a hole in the image, which is correct.
        let mut ranges = image::extents(&file)?;
        if let Some(twin) = &twin {
            ensure!(
                twin.metadata()?.len() == content.size_bytes,
                "its twin has the wrong size"
            );
            ranges.extend(image::extents(twin)?);
        }
        ranges.extend(content.ranges.iter().cloned());
        ranges.extend(
            self.acknowledged
                .keys()
                .map(|&offset| offset..offset + BLOCK),
        );
        let checked = direct::for_each_piece(&direct::merged(ranges), |start, buffer| {
            file.read_exact_at(buffer, start)?;
            if let Some(twin) = &twin {
                direct::ensure_holds(twin, start, buffer).context("it differs from its twin")?;
            }
            let mut blocks = (start..)
                .step_by(index(BLOCK))
                .zip(buffer.chunks(index(BLOCK)));
            blocks.try_for_each(|(offset, block)| self.check_block(content, offset, block))
        });
        checked.with_context(|| format!("WRONG DATA in {}", path.display()))
    }

    fn check_block(&self, content: &Content, offset: u64, block: &[u8]) -> Result<()> {
        let is = |version: &Version| match *version {
            Version::First => {
                let mut first = [0; index(BLOCK)];
                content.block(offset, &mut first);
                block == first
            }
            Version::Zeroes => block == [0; index(BLOCK)],
            Version::Write(number) => write_number(offset, block) == Some(number),
        };
        let expected = self.acknowledged.get(&offset).unwrap_or(&Version::First);
        ensure!(
            is(expected)
                || self
                    .unanswered
                    .get(&offset)
                    .is_some_and(|any| any.iter().any(is)),
            "the block at {offset} should be {expected:?}, and is {:?}",
            [Version::First, Version::Zeroes]
                .into_iter()
                .find(is)
                .or(write_number(offset, block).map(Version::Write))
        );
        Ok(())
    }
}

/// Gives a block the fields of fio's header that `write_number` reads.
pub(crate) fn stamp(block: &mut [u8], offset: u64, number: u16) {
    block[16..24].copy_from_slice(&offset.to_le_bytes());
    block[34..36].copy_from_slice(&number.to_le_bytes());
    let sums = [&block[..36], &block[44..]].map(|bytes| !crc_fast::crc32_iscsi(bytes));
    block[36..44].copy_from_slice(sums.map(u32::to_le_bytes).as_flattened());
}

/// Which of the guest's writes this is, if it is whole and was meant for `offset`.
fn write_number(offset: u64, block: &[u8]) -> Option<u16> {
    let field = |at: usize, length: usize| {
        block[at..][..length]
            .iter()
            .rev()
            .fold(0, |number, byte| number << 8 | u64::from(*byte))
    };
    // fio leaves out CRC-32C's final inversion.
    let checksum = |bytes| u64::from(!crc_fast::crc32_iscsi(bytes));
    let whole = field(36, 4) == checksum(&block[..36]) && field(40, 4) == checksum(&block[44..]);
    (whole && field(16, 8) == offset).then(|| u16::from_le_bytes([block[34], block[35]]))
}

/// Lets a second pass in which this machine runs, and the drive under `image` takes writes.
fn allow_a_second(image: &Path) -> Result<()> {
    let probe = tempfile::tempfile_in(image.with_file_name(""))?;
    for _ in 0..20 {
        probe.write_all_at(&[1], 0)?;
        probe.sync_data()?;
        std::thread::sleep(std::time::Duration::from_millis(50));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::fs::File;

    use super::*;

    fn fio_block(offset: u64, number: u16) -> Vec<u8> {
        let mut block = vec![7; index(BLOCK)];
        stamp(&mut block, offset, number);
        block
    }

    #[test]
    fn a_lost_write_or_a_stray_byte_fails_the_check() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("image");
        let content = Content::new(4, 1, crate::content::Layout::Front, 1);
        // Three writes to one block, the last of them unanswered.
        let write = Request {
            kind: Kind::Write,
            offset: BLOCK,
            length: BLOCK,
        };
        let ledger = Ledger::new(vec![write; 3], [write; 2].into_iter()).unwrap();
        let passes = |changes: &[(u64, &[u8])]| {
            content.write(&path).unwrap();
            let file = File::options().write(true).open(&path).unwrap();
            changes
                .iter()
                .for_each(|(at, bytes)| file.write_all_at(bytes, *at).unwrap());
            ledger.compare(&content, &path, None).is_ok()
        };
        let [older, acknowledged, unanswered] = [0, 1, 2].map(|number| fio_block(BLOCK, number));

        assert!(passes(&[(BLOCK, &acknowledged)]));
        assert!(passes(&[(BLOCK, &unanswered)]));
        assert!(!passes(&[]));
        assert!(!passes(&[(BLOCK, &older)]));
        let twin = directory.path().join("twin");
        std::fs::copy(&path, &twin).unwrap();
        assert!(passes(&[(BLOCK, &acknowledged)]));
        assert!(ledger.compare(&content, &path, Some(&path)).is_ok());
        assert!(ledger.compare(&content, &path, Some(&twin)).is_err());
        for stray in [0, BLOCK + 100, 3 << 20] {
            assert!(
                !passes(&[(BLOCK, &acknowledged), (stray, b"stray")]),
                "at {stray}"
            );
        }
    }
}
