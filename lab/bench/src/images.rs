//! The realistic disk images that `scripts/make-images` builds.

use std::{
    fmt, fs,
    path::Path,
    process::{Command, Stdio},
    sync::OnceLock,
};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::units::{BLOCK, index};

/// One of the images. The script says what each holds.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Image {
    Debian,
    Postgres,
    Logs,
}

/// The blocks of an image that are not all zeroes. The others are never sent, and would make any
/// evacuation look faster than its wire limit.
#[derive(Clone, Copy)]
pub(crate) struct ImageBytes(pub(crate) &'static [u8]);

impl Image {
    pub(crate) const ALL: [Self; 3] = [Self::Debian, Self::Postgres, Self::Logs];

    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Debian => "debian",
            Self::Postgres => "postgres",
            Self::Logs => "logs",
        }
    }

    /// Returns the image, which is built if necessary and then stays in memory.
    pub(crate) fn load(self) -> Result<ImageBytes> {
        static LOADED: [OnceLock<Vec<u8>>; Image::ALL.len()] = [const { OnceLock::new() }; _];
        let loaded = &LOADED[self as usize];
        if let Some(bytes) = loaded.get() {
            return Ok(ImageBytes(bytes));
        }
        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/make-images");
        let output = Command::new(script).stderr(Stdio::inherit()).output();
        let output = output.with_context(|| format!("cannot run {script}"))?;
        ensure!(output.status.success(), "{script} failed");
        let directory = String::from_utf8(output.stdout)?;
        let image = fs::read(Path::new(directory.trim()).join(format!("{}.raw", self.name())))?;
        let blocks = image.chunks_exact(index(BLOCK));
        let with_data = blocks.filter(|block| block.iter().any(|byte| *byte != 0));
        let bytes = with_data.collect::<Vec<_>>().concat();
        Ok(ImageBytes(loaded.get_or_init(|| bytes)))
    }
}

impl fmt::Debug for ImageBytes {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "an image of {} bytes", self.0.len())
    }
}
