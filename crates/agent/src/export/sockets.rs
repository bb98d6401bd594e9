//! A vhost-user-blk socket for each disk that is attached to this host.
//!
//! An NBD socket lies beside it, because a running QEMU can switch a disk to NBD but not to
//! vhost-user. That is how `vm adopt` takes a disk over.
//!
//! Invariant: a disk's path is reported only if both its files were the agent's own at the last look. A file that another
//! program has removed or replaced is made again within a second, and its neighbour and the open connections stay.

use std::collections::{BTreeMap, HashMap};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{fs, io};

use tidewater_ownership::{DiskId, DiskName, Process};
use tidewater_volume::unblock;
use tokio::net::{UnixListener, UnixStream};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::hypervisor::{self, AttachedDisk};
use super::nbd::Exports;
use super::one_disk::OneDisk;
use super::runs::{Runs, identify};
use super::unix::{SocketFile, listen_unix};
use crate::host::Host;

const EXTENSION: &str = "sock";
pub(super) const NBD_EXTENSION: &str = "nbd";
/// The pause after a socket could not be made or a connection accepted, and between two looks at the files. It is a judgement.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// A listening socket. Dropping it closes the listener. The file stays.
struct Socket {
    disk: DiskName,
    file: SocketFile,
    _listening: AbortOnDropHandle<()>,
}

/// The sockets, by their disks and the extensions of their files.
type Sockets = HashMap<(DiskId, &'static str), Socket>;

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
    let mut sockets = Sockets::new();
    host.await_first_orders().await;
    loop {
        close_displaced(&mut sockets).await;
        let attached = host.attached.lock().clone().into_iter();
        let known = attached.filter_map(|(id, cache)| Some((id, cache.cached_record()?)));
        let wanted = BTreeMap::from_iter(known);
        // A socket follows its disk's name, because another disk may be given the old one. Connections stay open.
        sockets.retain(|(id, _), socket| {
            let is_wanted = (wanted.get(id)).is_some_and(|it| it.record.name == socket.disk);
            if !is_wanted {
                socket.file.remove();
            }
            is_wanted
        });
        let mut states = BTreeMap::new();
        for (id, known) in wanted {
            let name = known.record.name.clone();
            let path_with = |extension| directory.join(format!("{name}.{extension}"));
            let mut state = Ok(path_with(EXTENSION));
            for extension in [NBD_EXTENSION, EXTENSION] {
                if sockets.contains_key(&(id, extension)) {
                    continue;
                }
                let disk = Arc::new(AttachedDisk {
                    host: Arc::clone(&host),
                    runs: Runs::of(&host, known.clone()),
                });
                let (name, path) = (name.clone(), path_with(extension));
                match unblock(move || open(disk, name, &path)).await {
                    Ok(socket) => drop(sockets.insert((id, extension), socket)),
                    Err(error) => {
                        let path = path_with(extension);
                        state = Err(format!("cannot listen on {}: {error}", path.display()));
                    }
                }
            }
            states.insert(name, state);
        }
        let before = std::mem::replace(&mut *host.sockets.lock(), states.clone());
        (host.found_sockets.lock()).retain(|disk| !states.contains_key(disk));
        if before != states {
            host.context.report_due.notify_one();
        }
        tokio::select! {
            _ = orders.changed() => {}
            () = sleep(RETRY_INTERVAL), if !states.is_empty() => {}
        }
    }
}

/// Drops the sockets whose files another program has removed or replaced, so that they are made again.
async fn close_displaced(sockets: &mut Sockets) {
    if sockets.is_empty() {
        return;
    }
    let all = Vec::from_iter(sockets.iter().map(|(key, it)| (*key, it.file.clone())));
    let displaced = unblock(|| Vec::from_iter(all.into_iter().filter(|it| !it.1.is_in_place())));
    for (key, file) in displaced.await {
        warn_of_displacement(&file);
        sockets.remove(&key);
    }
}

fn warn_of_displacement(file: &SocketFile) {
    tracing::warn!(path = %file.path.display(), "a socket was removed or replaced, and is made again");
}

/// Serves the plain exports on the socket of `--nbd-socket`, and makes that again whenever it has been displaced.
pub(crate) async fn keep_nbd_socket(exports: Arc<Exports>, first: (UnixListener, SocketFile)) {
    let (mut listener, mut file) = first;
    loop {
        let security = exports.0.context.security.clone();
        let serving = tokio::spawn(tidewater_nbd::serve(
            listener,
            security,
            Arc::clone(&exports),
        ));
        let _serving = AbortOnDropHandle::new(serving);
        (listener, file) = loop {
            sleep(RETRY_INTERVAL).await;
            let (host, old) = (Arc::clone(&exports.0), file.clone());
            match unblock(move || (!old.is_in_place()).then(|| listen(&host, &old.path))).await {
                Some(Ok(new)) => break new,
                Some(Err(error)) => {
                    tracing::warn!(path = %file.path.display(), %error, "cannot make the NBD socket again");
                }
                None => {}
            }
        };
        warn_of_displacement(&file);
    }
}

/// Binds `path`, and makes its directory if necessary. It blocks.
fn listen(host: &Host, path: &Path) -> io::Result<(UnixListener, SocketFile)> {
    // A full XFS cannot make even a socket, and a guest must be able to reconnect after a restart.
    host.context.reserve.spend(0, || {
        fs::DirBuilder::new()
            .recursive(true)
            .mode(0o750)
            .create(path.with_file_name(""))?;
        listen_unix(path)
    })
}

/// Starts serving the disk that has this `name` on `path`, whose extension names the protocol. It blocks.
fn open(disk: Arc<AttachedDisk>, name: DiskName, path: &Path) -> io::Result<Socket> {
    let (listener, file) = listen(&disk.host, path)?;
    let listening = if path.extension().is_some_and(|it| it == NBD_EXTENSION) {
        let exports = Arc::new(OneDisk {
            disk: name.clone(),
            exports: Exports(Arc::clone(&disk.host)),
        });
        let security = disk.host.context.security.clone();
        tokio::spawn(tidewater_nbd::serve(listener, security, exports))
    } else {
        tokio::spawn(serve_hypervisors(listener, disk))
    };
    Ok(Socket {
        disk: name,
        file,
        _listening: AbortOnDropHandle::new(listening),
    })
}

async fn serve_hypervisors(listener: UnixListener, disk: Arc<AttachedDisk>) {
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
