//! The facts that this host must not forget although no controller could be told of them in time.
//!
//! Each is a small file in the state directory, which is made durable before anything relies on it.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::config::Host;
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

/// Reads the file at `path`, if there is one.
pub(crate) fn read_json<T: DeserializeOwned>(path: &Path) -> Outcome<Option<T>> {
    let read = match fs::read(path) {
        Err(why) if why.kind() == io::ErrorKind::NotFound => return Ok(None),
        read => read.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)),
    };
    read.map_err(|why| format!("cannot read {}: {why}", path.display()))
}

/// Writes the file of `vm` in `directory`, atomically and durably.
pub(crate) fn write_json(
    host: &Host,
    directory: &Path,
    vm: &str,
    value: &impl Serialize,
) -> Outcome<()> {
    let write = || {
        fs::create_dir_all(directory)?;
        let new = host
            .state_dir
            .join(format!("{vm}.{}.new", std::process::id()));
        let mut file = File::create(&new)?;
        file.write_all(&serde_json::to_vec(value)?)?;
        file.sync_all()?;
        fs::rename(new, directory.join(vm))?;
        (directory.ancestors().take(3)).try_for_each(|it| File::open(it)?.sync_all())
    };
    write().map_err(|why| format!("cannot write in {}: {why}", directory.display()))
}

/// The names of the files in `directory`, which may be absent.
pub(crate) fn names_in(directory: &Path) -> Vec<String> {
    let files = fs::read_dir(directory).into_iter().flatten();
    let names = files.filter_map(|file| file.ok()?.file_name().into_string().ok());
    names.collect()
}
