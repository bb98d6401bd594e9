//! A vhost-user-blk socket for each disk that is attached to this host.
//!
//! An NBD socket lies beside it, because a running QEMU can switch a disk to NBD but not to
//! vhost-user. That is how `vm adopt` takes a disk over.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{fs, io};

use tidewater_ownership::{DiskId, DiskName, Process};
use tidewater_volume::unblock;
use tokio::net::{UnixListener, UnixStream};
use tokio::task::AbortHandle;
use tokio::time::sleep;

use super::hypervisor::{self, AttachedDisk};
use super::nbd::Exports;
use super::one_disk::OneDisk;
use super::runs::{Runs, identify};
use super::unix::listen_unix;
use crate::host::Host;

const EXTENSION: &str = "sock";
pub(super) const NBD_EXTENSION: &str = "nbd";
/// The pause after a socket could not be made or a connection accepted, and between two looks at the files. It is a judgement.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// One disk's listening sockets. Dropping it closes the listeners. The files stay.
struct Socket {
    disk: DiskName,
    files: [PathBuf; 2],
    listening: [AbortHandle; 2],
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.listening.iter().for_each(AbortHandle::abort);
    }
}

/// The length of the longest name of a disk that can have a socket on this host.
pub(crate) fn longest_socket_name(host: &Host) -> usize {
    /// What a Unix socket's address holds, besides its final zero.
    const LONGEST_PATH: usize = 107;
    let directory = host.context.config.vhost_dir.clone().unwrap_or_default();
    let nameless = directory.join(format!(".{EXTENSION}"));
    LONGEST_PATH.saturating_sub(nameless.as_os_str().len())
}

/// Keeps one socket open for each disk that the orders attach to this host.
pub(crate) async fn keep_sockets(host: Arc<Host>) {
    let config = &host.context.config;
    let mut orders = host.has_orders.subscribe();
    let directory = (config.vhost_dir.clone()).expect("the agent's start has chosen a directory");
    let mut sockets = HashMap::<DiskId, Socket>::new();
    host.await_first_orders().await;
    loop {
        close_unlinked(&mut sockets).await;
        let attached = host.attached.lock().clone().into_iter();
        let known = attached.filter_map(|(id, cache)| Some((id, cache.cached_record()?)));
        let wanted = BTreeMap::from_iter(known);
        // A socket follows its disk's name, because another disk may be given the old one. Connections stay open.
        sockets
            .retain(|id, socket| (wanted.get(id)).is_some_and(|it| it.record.name == socket.disk));
        let mut states = BTreeMap::new();
        for (id, known) in wanted {
            let record = Arc::clone(&known.record);
            let path = directory.join(format!("{}.{EXTENSION}", record.name));
            let mut state = Ok(path.clone());
            if let Entry::Vacant(place) = sockets.entry(id) {
                let disk = Arc::new(AttachedDisk {
                    host: Arc::clone(&host),
                    runs: Runs::of(&host, known),
                });
                let (name, socket_path) = (record.name.clone(), path.clone());
                match unblock(move || open(disk, name, &socket_path)).await {
                    Ok(socket) => {
                        place.insert(socket);
                    }
                    Err(error) => {
                        state = Err(format!("cannot listen on {}: {error}", path.display()))
                    }
                }
            }
            states.insert(record.name.clone(), state);
        }
        let before = std::mem::replace(&mut *host.sockets.lock(), states.clone());
        (host.found_sockets.lock()).retain(|disk| !states.contains_key(disk));
        for (disk, state) in &before {
            let is_listening = sockets.values().any(|socket| socket.disk == *disk);
            if let Ok(path) = state
                && !is_listening
                && let Err(error) =
                    fs::remove_file(path).and(fs::remove_file(path.with_extension(NBD_EXTENSION)))
            {
                tracing::debug!(path = %path.display(), %error, "cannot remove a socket");
            }
        }
        if before != states {
            host.context.report_due.notify_one();
        }
        tokio::select! {
            _ = orders.changed() => {}
            () = sleep(RETRY_INTERVAL), if !states.is_empty() => {}
        }
    }
}

/// Drops the sockets whose files another program has removed, so that they are made again. Connections stay open.
async fn close_unlinked(sockets: &mut HashMap<DiskId, Socket>) {
    if sockets.is_empty() {
        return;
    }
    let mut all = Vec::from_iter(sockets.iter().map(|(id, it)| (*id, it.files.clone())));
    let unlinked = unblock(move || {
        all.retain(|(_, files)| files.iter().any(|it| matches!(it.try_exists(), Ok(false))));
        // The other file of a pair would be taken for another program's, since its listener closes a moment later.
        for file in all.iter().flat_map(|(_, files)| files) {
            fs::remove_file(file).ok();
        }
        all
    });
    for (id, [path, _]) in unlinked.await {
        tracing::warn!(path = %path.display(), "a socket was removed, and is made again");
        sockets.remove(&id);
    }
}

/// Starts listening on `path`, for the disk that has this `name`. It blocks.
fn open(disk: Arc<AttachedDisk>, name: DiskName, path: &Path) -> io::Result<Socket> {
    // A full XFS cannot make even a socket, and a guest must be able to reconnect after a restart.
    let (listener, nbd_listener) = disk.host.context.reserve.spend(0, || {
        fs::DirBuilder::new()
            .recursive(true)
            .mode(0o750)
            .create(path.with_file_name(""))?;
        let nbd_listener = listen_unix(&path.with_extension(NBD_EXTENSION))?;
        io::Result::Ok((listen_unix(path)?, nbd_listener))
    })?;
    let exports = Arc::new(OneDisk {
        disk: name.clone(),
        exports: Exports(Arc::clone(&disk.host)),
    });
    let security = disk.host.context.security.clone();
    let serving_nbd = tokio::spawn(tidewater_nbd::serve(nbd_listener, security, exports));
    let listening = tokio::spawn(async move {
        // A process's connections take turns, because one that reconnects brings the same rings.
        let mut turns = HashMap::<Option<Process>, Weak<tokio::sync::Mutex<()>>>::new();
        loop {
            let socket = accept(&listener).await;
            let pid = socket.peer_cred().ok().and_then(|it| it.pid());
            let process = identify(pid.and_then(|pid| pid.try_into().ok()));
            turns.retain(|_, turn| turn.strong_count() > 0);
            let turn = (turns.get(&process).and_then(Weak::upgrade)).unwrap_or_default();
            turns.insert(process, Arc::downgrade(&turn));
            let disk = Arc::clone(&disk);
            tokio::spawn(async move {
                let _held = turn.lock().await;
                if let Err(error) = hypervisor::serve(socket, &disk, process).await {
                    tracing::warn!(disk = %disk.record().name, %error, "a hypervisor's connection ended");
                }
            });
        }
    });
    Ok(Socket {
        disk: name,
        files: [path.to_owned(), path.with_extension(NBD_EXTENSION)],
        listening: [listening.abort_handle(), serving_nbd.abort_handle()],
    })
}

async fn accept(listener: &UnixListener) -> UnixStream {
    loop {
        match listener.accept().await {
            Ok((socket, _)) => return socket,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a hypervisor; will try again");
                sleep(RETRY_INTERVAL).await;
            }
        }
    }
}
