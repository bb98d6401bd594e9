//! A wall clock that can be set for one process, with libfaketime (Debian: `libfaketime`).

use std::{env::consts::ARCH, fs, path::PathBuf};

use anyhow::{Context, Result};

/// The file from which libfaketime reads one node's offset from the machine's clock.
#[derive(Debug)]
pub(crate) struct WallClock {
    offset_file: PathBuf,
    library: PathBuf,
}

impl WallClock {
    /// Makes a clock that shows the true time.
    pub(crate) fn create(offset_file: PathBuf) -> Result<Self> {
        let directories = [
            format!("/usr/lib/{ARCH}-linux-gnu"),
            "/usr/lib64".into(),
            "/usr/lib".into(),
        ];
        let library = directories
            .iter()
            .map(|directory| PathBuf::from(directory).join("faketime/libfaketimeMT.so.1"))
            .find(|library| library.exists())
            .context("adjustable clocks need the package libfaketime")?;
        let clock = Self {
            offset_file,
            library,
        };
        clock.set_offset(0)?;
        Ok(clock)
    }

    /// The environment that makes a process use this clock.
    pub(crate) fn environment(&self) -> [(&'static str, String); 5] {
        [
            ("LD_PRELOAD", self.library.display().to_string()),
            (
                "FAKETIME_TIMESTAMP_FILE",
                self.offset_file.display().to_string(),
            ),
            // Without the cache, every reading of the clock would open the file.
            ("FAKETIME_CACHE_DURATION", "1".into()),
            // Setting a real clock moves neither the monotonic clock nor the times of old files.
            ("FAKETIME_DONT_FAKE_MONOTONIC", "1".into()),
            ("NO_FAKE_STAT", "1".into()),
        ]
    }

    /// The shared memory that libfaketime leaves behind when a process is killed.
    pub(crate) fn leftovers(process_id: u32) -> Vec<PathBuf> {
        let path = |name| format!("/dev/shm/{name}_{process_id}").into();
        vec![path("faketime_shm"), path("sem.faketime_sem")]
    }

    /// Replaces the file in one step, so that the process never reads half of an offset.
    pub(crate) fn set_offset(&self, seconds: i64) -> Result<()> {
        let draft = self.offset_file.with_added_extension("new");
        fs::write(&draft, format!("{seconds:+}\n"))?;
        Ok(fs::rename(draft, &self.offset_file)?)
    }
}
