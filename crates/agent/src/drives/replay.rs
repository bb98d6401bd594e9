//! The agent's side of a *replay*: a root service shuts a stopped file system down, and mounts it again.
//!
//! The agent keeps no file open on a file system that is being replayed, and never starts on its bare mount point.
//! Both follow from one exchange on the service's socket, which answers one request at a time:
//!
//! 1. A drive fails a flush. The agent names its stopped file systems.
//! 2. The service shuts one down, and answers that the agent must exit. It then unmounts and mounts that one.
//! 3. systemd starts the next agent, which asks before it opens anything, and so waits for the mount.
//!
//! The service takes the drives from its own settings, so a request can only choose among those.

use std::collections::BTreeSet;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use serde::{Deserialize, Serialize};
use tidewater_volume::storage::{Mounting, failed_flushes, stopped_file_systems};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::time::timeout;

use super::drive::HOST_FILE;
use crate::config::Config;

/// Where the packaged service listens.
pub const SOCKET: &str = "/run/tidewater-replayer/socket";
/// The service tries this long to unmount. It is twice what the agent has to close its other copies.
pub const UNMOUNT_TIME: Duration = Duration::from_secs(10);
/// How long an agent that must exit may take to make the copies on its other drives durable. It is a judgement.
pub(crate) const EXIT_TIME: Duration = Duration::from_secs(5);
/// After this time an agent starts without an answer, so that one drive does not hold up the guests of the others.
const ANSWER_TIME: Duration = UNMOUNT_TIME.saturating_add(Duration::from_secs(2));
/// The pause before a stopped drive is named again. An operator may have removed what prevented its replay.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// All that an agent keeps directly in the directory of a drive. A draft has the same name with `.new`.
const OWN_NAMES: [&str; 16] = [
    "arrivals.json",
    "certificates.json",
    "clients.json",
    "copies",
    "deletions.json",
    "drive",
    "drive-index",
    "guests.json",
    "host",
    "id",
    "reserve",
    "reserve.d",
    "revocations.json",
    "runs.json",
    "standing.json",
    "vhost",
];

/// What the agent asks of the service.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Request {
    /// The file systems that have failed a flush.
    pub stopped: BTreeSet<Mounting>,
    /// Those on which a killed agent has left a flush whose result nobody knows. They are used unless replayed.
    pub doubted: BTreeSet<Mounting>,
}

/// What the service answers.
#[derive(Debug, Serialize, Deserialize)]
pub struct Answer {
    /// Whether a file system has been shut down, and can be unmounted once the agent has gone.
    pub must_exit: bool,
}

/// Returns something in the agent's `directory` that is not the agent's. That runs as `user`.
pub fn stranger_in(directory: &Path, user: u32) -> io::Result<Option<PathBuf>> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let name = PathBuf::from(entry.file_name());
        let is_named = |own: &&str| name == **own || name == Path::new(own).with_extension("new");
        let is_own = name == *"lost+found"
            || match entry.metadata() {
                Err(error) if error.kind() == io::ErrorKind::NotFound => true,
                Err(error) => return Err(error),
                Ok(found) if found.uid() != user => false,
                Ok(_) if OWN_NAMES.iter().any(is_named) => true,
                Ok(_) if name.file_stem() == Some("bad-sector".as_ref()) => true,
                Ok(_) => has_only_sockets(&entry)?,
            };
        if !is_own {
            return Ok(Some(entry.path()));
        }
    }
    file_of_another_user(directory, user)
}

/// Returns something at any depth below `directory` that does not belong to `user`.
fn file_of_another_user(directory: &Path, user: u32) -> io::Result<Option<PathBuf>> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let look = || match entry.metadata()? {
            found if found.uid() != user && entry.file_name() != "lost+found" => {
                Ok(Some(entry.path()))
            }
            found if found.is_dir() => file_of_another_user(&entry.path(), user),
            _ => Ok(None),
        };
        match look() {
            Ok(None) => {}
            // The agent deletes files while this looks.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            found => return found,
        }
    }
    Ok(None)
}

/// `--nbd-socket` and `--vhost-dir` may have any names.
fn has_only_sockets(entry: &fs::DirEntry) -> io::Result<bool> {
    let is_socket = |entry: &fs::DirEntry| entry.file_type().is_ok_and(|it| it.is_socket());
    Ok(match entry.file_type()?.is_dir() {
        true => fs::read_dir(entry.path())?.all(|it| it.is_ok_and(|it| is_socket(&it))),
        false => is_socket(entry),
    })
}

/// Waits for any replay that is under way, and asks for those that are due. Returns whether the agent must exit.
pub(crate) async fn must_exit_at_once(config: &Config, doubted: BTreeSet<Mounting>) -> bool {
    let mut asking = std::pin::pin!(ask(config, doubted));
    loop {
        if let Ok(must_exit) = timeout(ANSWER_TIME, &mut asking).await {
            return must_exit;
        } else if !matches!(config.data.join(HOST_FILE).try_exists(), Ok(false)) {
            tracing::warn!("tidewater-replayer does not answer; the agent goes on without it");
            return false;
        }
        tracing::warn!(path = ?config.data, "waiting for tidewater-replayer to mount this again");
    }
}

/// Asks for the replay of each file system that stops, and ends once the agent must exit for one.
pub(crate) async fn until_exit_is_due(config: &Config) {
    let mut failures = failed_flushes();
    loop {
        if stopped_file_systems().is_empty() {
            failures.changed().await.ok();
        } else if ask(config, BTreeSet::new()).await {
            return;
        } else {
            timeout(RETRY_INTERVAL, failures.changed()).await.ok();
        }
    }
}

/// A host without the service replays nothing.
async fn ask(config: &Config, doubted: BTreeSet<Mounting>) -> bool {
    let exchange = async {
        let mut stream = UnixStream::connect(&config.replayer_socket).await?;
        let stopped = stopped_file_systems();
        let request = serde_json::to_vec(&Request { stopped, doubted })?;
        stream.write_all(&request).await?;
        stream.shutdown().await?;
        let mut answer = Vec::new();
        stream.read_to_end(&mut answer).await?;
        io::Result::Ok(serde_json::from_slice::<Answer>(&answer)?.must_exit)
    };
    (exchange.await)
        .inspect_err(|error| tracing::debug!(%error, "cannot ask tidewater-replayer"))
        .unwrap_or(false)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_the_agents_only_by_both_its_name_and_its_owner() {
        let directory = tempfile::tempdir().unwrap();
        let (path, user) = (directory.path(), rustix::process::geteuid().as_raw());
        for name in ["copies/7", "sockets"] {
            fs::create_dir_all(path.join(name)).unwrap();
        }
        for name in ["host", "runs.new", "bad-sector.3"] {
            fs::write(path.join(name), "").unwrap();
        }
        let _socket = std::os::unix::net::UnixListener::bind(path.join("sockets/db")).unwrap();
        assert_eq!(stranger_in(path, user).unwrap(), None);
        assert!(stranger_in(path, user + 1).unwrap().is_some());

        for name in ["copies/7/notes", "lost+found/#12"].map(|it| path.join(it)) {
            fs::create_dir_all(name.parent().unwrap()).unwrap();
            fs::write(&name, "").unwrap();
            // Only root can give a file away.
            if std::os::unix::fs::chown(&name, Some(user + 1), None).is_ok() {
                assert_eq!(stranger_in(path, user).unwrap().as_ref(), Some(&name));
            }
            fs::remove_file(name).unwrap();
        }

        fs::write(path.join("sockets/notes"), "").unwrap();
        assert_eq!(stranger_in(path, user).unwrap(), Some(path.join("sockets")));
    }
}
