//! Finds a directory's file system in the kernel's table of mounts, and what else that file system holds.
//!
//! A mount may show only a part of its file system. So neighbours are looked for through a mount that shows all of
//! it, and a file system that has no such mount may hold anything. If `/srv/agent` is bound to `/var/lib/tidewater`,
//! the search goes through `/srv`, and finds `/srv/database`.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

/// One line of `/proc/self/mountinfo`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Mount {
    /// The number of the file system's device.
    pub device: u64,
    /// The directory of the file system that the mount shows.
    pub root: PathBuf,
    /// Where it shows that.
    pub point: PathBuf,
    /// The type of the file system, such as `ext4`.
    pub kind: String,
    /// The path of the device.
    pub source: PathBuf,
    /// The options of the mount, and then those of the file system.
    pub options: Vec<String>,
}

/// The mounts that this process sees. A later one hides an earlier one at the same place.
#[derive(Debug)]
pub struct MountTable(pub Vec<Mount>);

impl MountTable {
    /// Reads the table. That asks no drive.
    pub fn read() -> io::Result<Self> {
        Ok(Self::parse(&fs::read("/proc/self/mountinfo")?))
    }

    /// Whether any process has a mount of the file system on `device`, in whichever namespace.
    pub fn is_mounted_anywhere(device: u64) -> io::Result<bool> {
        let tables = fs::read_dir("/proc")?.flatten();
        let mut tables = tables.filter_map(|it| fs::read(it.path().join("mountinfo")).ok());
        Ok(tables.any(|text| Self::parse(&text).0.iter().any(|it| it.device == device)))
    }

    fn parse(text: &[u8]) -> Self {
        Self(text.split(|it| *it == b'\n').filter_map(parse).collect())
    }

    /// Returns the mount that shows `path`, which must have no symbolic link in it.
    pub fn holder_of(&self, path: &Path) -> Option<&Mount> {
        let above = self.0.iter().filter(|mount| path.starts_with(&mount.point));
        above.max_by_key(|mount| mount.point.components().count())
    }

    /// Returns a mount that shows all of the file system which holds `path`, and the same path by way of that mount.
    pub fn whole_of(&self, path: &Path) -> Option<(&Mount, PathBuf)> {
        let holder = self.holder_of(path)?;
        let inside = holder.root.join(path.strip_prefix(&holder.point).ok()?);
        let whole = std::iter::once(holder).chain(&self.0).find(|it| {
            (it.device, &*it.root) == (holder.device, Path::new("/"))
                && self.holder_of(&it.point) == Some(it)
        })?;
        Some((whole, whole.point.join(inside.strip_prefix("/").ok()?)))
    }
}

/// Returns something under the mount point `top` that is neither one of `directories` nor on the way to one.
pub fn neighbour_of(top: &Path, directories: &[PathBuf]) -> io::Result<Option<PathBuf>> {
    let mut folders = vec![top.to_owned()];
    while let Some(folder) = folders.pop() {
        if directories.contains(&folder) {
            continue;
        }
        for entry in fs::read_dir(folder)? {
            let path = entry?.path();
            if directories.iter().any(|it| it.starts_with(&path)) {
                folders.push(path);
            } else if path != top.join("lost+found") {
                return Ok(Some(path));
            }
        }
    }
    Ok(None)
}

fn parse(line: &[u8]) -> Option<Mount> {
    let fields = Vec::from_iter(line.split(|it| *it == b' '));
    let [_, _, device, root, point, options, .., kind, source, more] = fields[..] else {
        return None;
    };
    let (major, minor) = str::from_utf8(device).ok()?.split_once(':')?;
    let text = |field| unescape(field).to_string_lossy().into_owned();
    let options = [options, more].map(|all| all.split(|it| *it == b','));
    Some(Mount {
        device: rustix::fs::makedev(major.parse().ok()?, minor.parse().ok()?),
        root: unescape(root).into(),
        point: unescape(point).into(),
        kind: text(kind),
        source: unescape(source).into(),
        options: options.into_iter().flatten().map(text).collect(),
    })
}

/// The kernel writes a space, a tab, a newline and a backslash as a backslash and three octal digits.
fn unescape(mut field: &[u8]) -> OsString {
    let mut bytes = Vec::new();
    while let Some((first, rest)) = field.split_first() {
        let octal = |digits| u8::from_str_radix(str::from_utf8(digits).ok()?, 8).ok();
        let escaped = rest.get(..3).filter(|_| *first == b'\\').and_then(octal);
        bytes.push(escaped.unwrap_or(*first));
        field = &rest[escaped.map_or(0, |_| 3)..];
    }
    OsString::from_vec(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bind_mount_is_seen_through_a_mount_of_its_whole_file_system() {
        let table = MountTable::parse(
            b"1 0 8:1 / / rw shared:1 - ext4 /dev/sda1 rw\n\
              2 1 8:16 / /my\\040srv rw,noatime - xfs /dev/sdb rw,inode64\n\
              3 1 8:16 /agent /bound rw - xfs /dev/sdb rw,inode64\n\
              4 1 8:32 /agent /alone rw - ext4 /dev/sdc rw\n\
              5 1 8:48 / /hidden rw - ext4 /dev/sdd rw\n\
              6 5 8:48 /agent /hidden rw - ext4 /dev/sdd rw\n",
        );
        let through = |path: &str| table.whole_of(path.as_ref()).map(|(_, path)| path);
        assert_eq!(through("/var/lib"), Some("/var/lib".into()));
        assert_eq!(through("/bound/a"), Some("/my srv/agent/a".into()));
        assert_eq!((through("/alone"), through("/hidden")), (None, None));
        assert_eq!(table.0[1].options, ["rw", "noatime", "rw", "inode64"]);
    }

    #[test]
    fn only_the_directories_and_the_ways_to_them_are_no_neighbours() {
        let top = tempfile::tempdir().unwrap();
        let [one, two, lost, other] =
            ["a/one", "two", "lost+found", "a/other"].map(|it| top.path().join(it));
        for directory in [&one.join("copies"), &two, &lost] {
            fs::create_dir_all(directory).unwrap();
        }
        let both = [one, two.clone()];
        assert_eq!(neighbour_of(top.path(), &both).unwrap(), None);
        assert_eq!(neighbour_of(top.path(), &both[..1]).unwrap(), Some(two));
        fs::write(&other, "").unwrap();
        assert_eq!(neighbour_of(top.path(), &both).unwrap(), Some(other));
    }
}
