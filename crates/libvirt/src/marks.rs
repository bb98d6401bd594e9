//! The facts that this host must not forget although no controller could be told of them in time.
//!
//! Each is a small file in the state directory, which is made durable before anything relies on it.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use crate::virsh::Outcome;

/// One fact, which holds for as long as its file exists.
#[derive(Debug)]
pub(crate) struct Mark(pub PathBuf);

impl Mark {
    pub(crate) fn is_set(&self) -> Outcome<bool> {
        self.0.try_exists().map_err(|why| self.cannot("read", &why))
    }

    /// Sets the mark durably. `explanation` is for an operator who finds the file.
    pub(crate) fn set(&self, explanation: &str) -> Outcome<()> {
        let set = || {
            let directory = self.0.parent().unwrap_or(Path::new("/"));
            fs::create_dir_all(directory)?;
            let mut file = File::create(&self.0)?;
            // The empty file is enough, so a full file system need not keep a guest paused.
            let _unexplained = writeln!(file, "{explanation}");
            file.sync_all()?;
            // This covers the state directory and its entry, because both may be new.
            (directory.ancestors().take(3)).try_for_each(|it| File::open(it)?.sync_all())
        };
        set().map_err(|why| self.cannot("write", &why))
    }

    pub(crate) fn clear(&self) -> Outcome<()> {
        let cleared = fs::remove_file(&self.0)
            .and_then(|()| File::open(self.0.parent().unwrap_or(Path::new("/")))?.sync_all());
        match cleared {
            Err(why) if why.kind() != io::ErrorKind::NotFound => Err(self.cannot("remove", &why)),
            _ => Ok(()),
        }
    }

    fn cannot(&self, verb: &str, why: &io::Error) -> String {
        format!("cannot {verb} {}: {why}", self.0.display())
    }
}
