//! Gives what root stores in a directory to that directory's owner.
//!
//! For example, the service keeps an archive under a user of its own, and an operator pushes a new disk to it by hand. The
//! service could not write in the folders that root has made.

use std::fs::File;
use std::io;
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::Path;
use std::sync::Arc;

use rustix::fs::{Mode, OFlags, openat};

#[derive(Clone, Debug)]
pub(crate) struct Owner {
    directory: Arc<File>,
    user: u32,
    group: u32,
}

impl Owner {
    /// Returns `None` unless this process is root's, and the directory is somebody else's.
    pub(super) fn of(path: &Path) -> io::Result<Option<Self>> {
        let directory = File::open(path)?;
        let found = directory.metadata()?;
        let is_foreign = rustix::process::geteuid().is_root() && found.uid() != 0;
        Ok(is_foreign.then(|| Self {
            directory: directory.into(),
            user: found.uid(),
            group: found.gid(),
        }))
    }

    /// Gives away the object `name`, and the folders above it. It follows no link that the owner may have put there. It blocks.
    pub(crate) fn give(&self, name: &str) -> io::Result<()> {
        let mut above = self.directory.try_clone()?;
        for part in name.split('/') {
            let flags = OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
            above = openat(&above, part, flags, Mode::empty())?.into();
            let found = above.metadata()?;
            if found.uid() == 0 && (found.is_dir() || found.nlink() == 1) {
                fchown(&above, Some(self.user), Some(self.group))?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::{chown, symlink};

    use super::*;

    #[test]
    fn root_gives_away_what_it_has_stored_and_nothing_behind_a_link() {
        let [archive, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        assert!(Owner::of(archive.path()).unwrap().is_none());
        if chown(archive.path(), Some(4242), Some(4242)).is_err() {
            return;
        }
        fs::create_dir(archive.path().join("runs")).unwrap();
        symlink(other.path(), archive.path().join("data")).unwrap();
        let owner = Owner::of(archive.path()).unwrap().unwrap();
        for (name, user) in [("runs/1", 4242), ("data/1", 0)] {
            let path = archive.path().join(name);
            fs::write(&path, "").unwrap();
            assert_eq!(owner.give(name).is_ok(), user != 0);
            for path in path.ancestors().take(2) {
                assert_eq!(fs::metadata(path).unwrap().uid(), user);
            }
        }
    }
}
