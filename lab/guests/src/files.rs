//! The files that a guest writes, and the file system that they are on.

use std::collections::{BTreeMap, HashSet};
use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};
use tidewater_rig::Run;

const WRITERS: [&str; 2] = ["1", "2"];

/// The names of files that a guest has written, each of the form `WRITER-NUMBER-CHECKSUM`. A writer
/// starts a file only after it has synced the one before.
#[derive(Clone, Debug)]
pub struct Files(Vec<String>);

impl<'a> FromIterator<&'a str> for Files {
    fn from_iter<T: IntoIterator<Item = &'a str>>(names: T) -> Self {
        Self(names.into_iter().map(String::from).collect())
    }
}

/// The checksum and the name in each line that the guest's `list_files` printed.
fn parse(listing: &str) -> impl Iterator<Item = (&str, &str)> {
    listing
        .lines()
        .filter_map(|line| line.split_once("  /mnt/files/"))
}

fn place(name: &str) -> (&str, u32) {
    let mut parts = name.split('-');
    (
        parts.next().unwrap_or_default(),
        parts
            .next()
            .and_then(|number| number.parse().ok())
            .unwrap_or(0),
    )
}

fn newest<'a>(names: impl Iterator<Item = &'a str>) -> BTreeMap<&'a str, u32> {
    let mut places: Vec<_> = names.map(place).collect();
    places.sort_unstable();
    places.into_iter().collect()
}

impl Files {
    fn names(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(String::as_str)
    }

    pub(crate) fn is_well_past(&self, earlier: &Self) -> bool {
        let now = newest(self.names());
        let then = newest(earlier.names());
        WRITERS.iter().all(|writer| {
            now.get(writer)
                .is_some_and(|now| *now > then.get(writer).unwrap_or(&0) + 4)
        })
    }

    /// Returns those of the files that had been synced when the newest ones in `listing` were
    /// begun.
    pub fn synced_before(&self, listing: &str) -> Self {
        let begun = newest(parse(listing).map(|(_, name)| name));
        let is_older = |(writer, number)| begun.get(writer).is_some_and(|begun| number < *begun);
        self.names().filter(|name| is_older(place(name))).collect()
    }

    /// Fails unless `listing` has all of these, with the right contents.
    pub fn expect_in(&self, listing: &str) -> Result<()> {
        let intact = parse(listing).filter(|(sum, name)| name.ends_with(sum));
        let intact: HashSet<_> = intact.map(|(_, name)| name).collect();
        let lost: Vec<_> = self.names().filter(|name| !intact.contains(name)).collect();
        ensure!(!self.0.is_empty(), "no file was written");
        ensure!(
            lost.is_empty(),
            "of {} files, these are lost or damaged: {lost:?}",
            self.0.len()
        );
        println!("all {} files are intact", self.0.len());
        Ok(())
    }
}

/// Creates a sparse image with an empty ext4 file system. Its inode tables are left for the guest
/// to zero.
pub fn make_file_system(image: &Path) -> Result<()> {
    let options = [
        "-q",
        "-E",
        "lazy_itable_init=1,lazy_journal_init=1,nodiscard",
    ];
    Command::new("mkfs.ext4")
        .args(options)
        .arg(image)
        .arg("1G")
        .run()
        .map(drop)
}

/// Fails unless e2fsck finds nothing at all to repair.
pub fn check_file_system(image: &Path) -> Result<()> {
    Command::new("e2fsck").arg("-fn").arg(image).run().map(drop)
}
