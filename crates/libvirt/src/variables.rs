//! Copies a domain's UEFI variables to its definition in the registry, and back to a file on its next host.
//!
//! The variables hold the guest's boot entries and its keys for Secure Boot. Their file is mostly empty, so it
//! compresses to a few KiB.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use base64::prelude::{BASE64_STANDARD, Engine};
use tidewater_api::libvirt::Definition;
use tidewater_api::{Client, ClientError};
use tidewater_ownership::HostName;

use crate::mobility::is_local;
use crate::virsh::Outcome;
use crate::xml::Nvram;

/// The largest file that is copied. That of an Arm guest has 64 MiB.
const FILE_BYTES_MAX: u64 = 64 << 20;
/// How often the files are looked at. It is a judgement.
pub(crate) const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// A guest can change its variables at will, so each one may fill the registry's history only at this rate.
const STORED_BYTES_PER_SECOND: f64 = 4096.0;
/// zstd's default, which takes a millisecond for the usual file.
const LEVEL: i32 = 3;

/// The variables of one domain, as they were last read.
#[derive(Debug, Default)]
pub(crate) struct Known {
    /// The file that was read, and the time of its last change. That time is left out while it is so recent
    /// that another change could get the same one.
    source: Option<(PathBuf, Option<SystemTime>)>,
    packed: Option<String>,
    /// The file is not read again before this.
    due: Option<Instant>,
}

impl Known {
    /// Returns the value for [`Definition::variables`].
    pub(crate) async fn refresh(&mut self, nvram: &Nvram) -> Option<String> {
        let path = match nvram {
            Nvram::File(path) => path.clone(),
            Nvram::Elsewhere => return None,
        };
        let changed_at = last_change(&path);
        let is_current = self.source.as_ref().is_some_and(|(known, at)| {
            let is_early = self.due.is_some_and(|due| Instant::now() < due);
            *known == path && (is_early || (at.is_some() && *at == changed_at))
        });
        if is_current {
            return self.packed.clone();
        }
        let file = path.clone();
        let packed = tokio::task::spawn_blocking(move || pack(&file)).await;
        let packed = packed.expect("packing does not panic");
        // What was read during a change may be a state that never existed.
        if last_change(&path) == changed_at {
            let is_old = |at: &SystemTime| at.elapsed().is_ok_and(|age| age > LOOK_INTERVAL);
            if let Err(error) = &packed
                && (self.packed.is_some() || self.source.is_none())
            {
                tracing::warn!(%error, path = %path.display(), "cannot copy a domain's UEFI variables");
            }
            let packed = packed.ok();
            let stored = packed.as_ref().filter(|_| packed != self.packed);
            let seconds = stored.map_or(0, String::len) as f64 / STORED_BYTES_PER_SECOND;
            let pause = Duration::from_secs_f64(seconds).max(LOOK_INTERVAL);
            *self = Self {
                source: Some((path, changed_at.filter(is_old))),
                packed,
                due: Some(Instant::now() + pause),
            };
        }
        self.packed.clone()
    }
}

fn last_change(path: &Path) -> Option<SystemTime> {
    fs::metadata(path).ok()?.modified().ok()
}

fn pack(path: &Path) -> io::Result<String> {
    match fs::metadata(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(String::new()),
        Err(error) => return Err(error),
        Ok(file) if file.is_file() && file.len() <= FILE_BYTES_MAX => {}
        Ok(_) => return Err(io::Error::other("it is too large, or is no regular file")),
    }
    let bytes = fs::read(path)?;
    let mut compressed = Vec::with_capacity(zstd_safe::compress_bound(bytes.len()));
    zstd_safe::compress(&mut compressed, &bytes, LEVEL).map_err(zstd_error)?;
    let packed = BASE64_STANDARD.encode(compressed);
    match packed.len() <= Definition::VARIABLES_BYTES_MAX {
        true => Ok(packed),
        false => Err(io::Error::other("it holds too much")),
    }
}

fn zstd_error(code: usize) -> io::Error {
    io::Error::other(zstd_safe::get_error_name(code))
}

/// Gives the file at `path` the registry's variables of `vm`, which is about to migrate to `host`. QEMU writes those
/// that it receives only once the guest runs again, and a paused guest may never do so.
pub(crate) async fn bring(client: &Client, host: &HostName, vm: &str, path: &Path) -> Outcome<()> {
    // The source is using a file that both hosts share.
    if !path
        .ancestors()
        .find(|it| it.exists())
        .is_some_and(is_local)
    {
        return Ok(());
    }
    match client.definition(host, vm).await {
        Ok(Definition {
            variables: Some(packed),
            ..
        }) if !packed.is_empty() => restore(path, &packed),
        Err(ClientError::Unknown(why)) => Err(why),
        _ => Ok(()),
    }
}

/// Durably gives the file at `path` the variables that are `packed`. If there are none, it leaves no file, and
/// libvirt makes one from the template. A file from an earlier stay is kept under another name.
pub(crate) fn restore(path: &Path, packed: &str) -> Outcome<()> {
    let restore = || {
        let directory = path.parent().unwrap_or(Path::new("/"));
        fs::create_dir_all(directory)?;
        let draft = path.with_added_extension("new");
        if !packed.is_empty() {
            let compressed = BASE64_STANDARD.decode(packed).map_err(io::Error::other)?;
            let size = zstd_safe::get_frame_content_size(&compressed)
                .ok()
                .flatten();
            let mut bytes = Vec::with_capacity(size.unwrap_or(0).min(FILE_BYTES_MAX) as usize);
            zstd_safe::decompress(&mut bytes, &compressed).map_err(zstd_error)?;
            let _absent = fs::remove_file(&draft);
            let mut file =
                (File::options().write(true).create_new(true).mode(0o600)).open(&draft)?;
            file.write_all(&bytes)?;
            file.sync_all()?;
        }
        if path.is_file() {
            fs::rename(path, path.with_added_extension("replaced"))?;
        }
        if !packed.is_empty() {
            fs::rename(draft, path)?;
        }
        File::open(directory)?.sync_all()
    };
    restore().map_err(|why| format!("cannot put its UEFI variables in {}: {why}", path.display()))
}
