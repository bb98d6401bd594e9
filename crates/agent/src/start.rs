//! Starts the agent's services, and stops them. A start that fails leaves every copy as it was.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use tidewater_api::agent::{AgentId, AgentKey, Registration, Standing};
use tidewater_api::drives::DriveList;
use tidewater_api::{Client, ClientError};
use tidewater_ownership::HostName;
use tidewater_transport::{Role, Security};
use tidewater_volume::storage::{
    LocalDirectory, Mounting, Reserve, Slot, forget_earlier_flushes, record_flushes,
    remove_orphaned_memory, stopped_file_systems, sync_plain,
};
use tokio::net::{TcpListener, UnixListener};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::config::Config;
use crate::context::Remembered;
use crate::context::{Backoff, Context};
use crate::control::revocations::Revocations;
use crate::control::{orders, report};
use crate::drives::drive::{HOST_FILE, copies_root, has_older_format, read_label, sync_parents};
use crate::export::{
    Exports, SocketFile, keep_guests_stored, keep_nbd_socket, keep_runs, keep_sockets, listen_unix,
};
use crate::host::Host;
use crate::host::disk::Disk;
use crate::host::{drive_watch, reserve};
use crate::{copy, memory, metrics, peer, replay};

/// The file in the data directory that holds its id.
const ID_FILE: &str = "id";
/// The file there that holds the agent's [`Standing`].
const STANDING_FILE: &str = "standing.json";
/// The latest arrivals of hosts, for a registry that has forgotten them.
const ARRIVALS_FILE: &str = "arrivals.json";
/// Likewise the latest deletions of disks in which this host had a part.
const DELETIONS_FILE: &str = "deletions.json";
/// The longest pause between two attempts to ask whether the cluster admits this version.
const ADMISSION_RETRY_MAX: Duration = Duration::from_millis(500);
/// How long an agent that exits waits for the drive to take its list of guests. The next agent in this boot does not need that.
const GUESTS_STORE_TIME: Duration = Duration::from_secs(2);

/// Why the agent could not start. Each message tells the operator what to do.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(
        "cannot listen on {address} for {flag}: {cause}; stop whatever uses it, or choose another"
    )]
    /// An address or a socket path could not be bound.
    Listen {
        /// The flag that named the address.
        flag: &'static str,
        /// The address or path.
        address: String,
        /// Why it could not be bound.
        cause: io::Error,
    },
    /// Another process holds the lock on this data directory.
    #[error("another agent is using {}; stop it, or give each agent its own --data", .0.display())]
    Locked(PathBuf),
    /// The data directory was made by an agent with another `--name`.
    #[error("{} belongs to host {owner}; use that --name, or another --data", path.display())]
    OtherHost {
        /// The data directory.
        path: PathBuf,
        /// The host that the directory belongs to.
        owner: HostName,
    },
    /// The data directory could not be created, read or written.
    #[error("cannot use {} for --data: {cause}", path.display())]
    Data {
        /// The data directory.
        path: PathBuf,
        /// What failed.
        cause: io::Error,
    },
    #[error(
        "--tls must hold this host's certificate; make one with `tidewater tls issue CA_DIR --role host --name {0}`"
    )]
    /// The certificate under `--tls` is not a host certificate for this name.
    Certificate(HostName),
    /// A file system has been shut down, and cannot be unmounted while this process lives.
    #[error(
        "a drive is being mounted anew, because it may have failed a flush. Start the agent again"
    )]
    Replay,
    /// The controller rejected the agent's first report, or has given its name to another agent.
    #[error("the cluster turned this agent away: {0}")]
    Refused(ClientError),
}

/// Runs an agent until `shutdown` completes, and then makes its copies durable.
///
/// `controllers` lists the controllers' addresses. The runtime that this is called on becomes the
/// agent's main runtime, and needs only one thread.
pub async fn run(
    mut config: Config,
    controllers: Vec<String>,
    security: Security,
    shutdown: impl Future<Output = ()>,
) -> Result<(), Error> {
    if security
        .identity()
        .is_some_and(|identity| !identity.is(Role::Host, config.name.as_str()))
    {
        return Err(Error::Certificate(config.name));
    }
    crate::memory::limit_checksum_cache(config.checksum_cache);
    let path = config.data.clone();
    let unusable = |cause| Error::Data {
        path: path.clone(),
        cause,
    };
    let mut shutdown = std::pin::pin!(shutdown);
    tokio::select! {
        () = &mut shutdown => return Ok(()),
        result = await_replays(&config, BTreeSet::new()) => result?,
    }
    // The lock is taken before the ports are bound. A second agent with the same arguments is then
    // told that the directory is in use, which is more helpful than that a port is.
    let early_lock = path.is_dir().then(|| lock(&path)).transpose()?;
    let (peer_listener, peer_address) = listen("--listen", config.listen).await?;
    let (nbd_listener, nbd_address) = listen("--nbd", config.nbd).await?;
    let metrics_listener = match config.metrics {
        Some(address) => Some(listen("--metrics", address).await?.0),
        None => None,
    };
    fs::DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(copies_root(&path))
        .map_err(unusable)?;
    let locked = early_lock.map_or_else(|| lock(&path), Ok)?;
    config.data = fs::canonicalize(&path).map_err(unusable)?;
    // The libvirt service knows a socket by its path as written, so a link in `--data` is not resolved here.
    let vhost_dir = config.vhost_dir.unwrap_or_else(|| path.join("vhost"));
    config.vhost_dir = Some(std::path::absolute(vhost_dir).map_err(unusable)?);
    let doubted = record_flushes(&config.data);
    if !doubted.is_empty() {
        await_replays(&config, doubted).await?;
    }
    // This comes before any other file is touched, because it refuses a directory that is too new.
    let owner = aside(|| open_host_file(&config)).map_err(unusable)?;
    if owner != config.name {
        return Err(Error::OtherHost { path, owner });
    }
    let revocations = Revocations::load(&config.data, &security);
    let client = Client::for_host(controllers, &security);
    if config
        .drives
        .iter()
        .chain([&config.data])
        .any(|it| has_older_format(it))
    {
        tokio::select! {
            () = &mut shutdown => return Ok(()),
            admitted = await_admission(&client, &config.name) => admitted?,
        }
    }
    let reserve =
        aside(|| Reserve::open(Arc::new(LocalDirectory(config.data.clone())))).map_err(unusable)?;
    let unix_listener = config
        .nbd_socket
        .as_deref()
        .map(|path| listen_nbd_socket(path, &reserve))
        .transpose()?;

    let registration = register(&config, peer_address, nbd_address);
    let agent = aside(|| identify(&config.data, &locked, &reserve));
    let key = AgentKey::new(agent.directory, agent.machine, &registration);
    let client = client.with_key(key);
    let context = Arc::new(Context::new(config, security.clone(), client, reserve));
    let replayed = Arc::clone(&context);
    let mut replay_due = std::pin::pin!(replay::until_exit_is_due(&replayed.config));
    let found = tokio::select! {
        found = drive_watch::attach_all(&context) => found.map_err(unusable)?,
        () = &mut replay_due => return Err(Error::Replay),
    };
    let watch_caches = crate::write_cache::watch(Arc::clone(&context)).await;
    let host = Host::new(context);
    let opening = host.add_found(found);
    tracing::info!(name = %owner, %peer_address, %nbd_address, copies = opening.len(), "started");

    warn_of_slow_storage();

    let exports = Arc::new(Exports(Arc::clone(&host)));
    let mut services = JoinSet::new();
    services.spawn(keep_guests_stored(Arc::clone(&host)));
    let data = &host.context.config.data;
    let standing = Remembered::<Option<Standing>>::load(data.join(STANDING_FILE));
    let cluster_version = standing.borrow().map(|it| it.cluster_version);
    host.context.cluster_version.send_replace(cluster_version);
    services.spawn(host.context.certificates.keep_stored());
    services.spawn(peer::serve(peer_listener.into(), Arc::clone(&host)));
    services.spawn(host.remote_clients.keep_stored());
    services.spawn(crate::export::remote_clients::free_stranded_clients(
        &host,
        nbd_listener.as_fd().try_clone_to_owned(),
    ));
    services.spawn(tidewater_nbd::serve(
        nbd_listener,
        security.clone(),
        Arc::clone(&exports),
    ));
    if let Some(listener) = unix_listener {
        services.spawn(keep_nbd_socket(exports, listener));
    }
    if let Some(listener) = metrics_listener {
        services.spawn(metrics::serve(
            listener.into(),
            Arc::clone(&host),
            registration.clone(),
        ));
    }
    services.spawn(forget_flushes_once_opened(opening.clone()));
    services.spawn(memory::keep_trimmed(Arc::clone(&host)));
    services.spawn(memory::keep_freeing_pages());
    services.spawn(watch_caches);
    services.spawn(keep_runs(Arc::clone(&host)));
    services.spawn(keep_sockets(Arc::clone(&host)));
    services.spawn(crate::host::cuts::keep_cutting(Arc::clone(&host)));
    for mount in 0..host.context.drives.paths().len() {
        services.spawn(drive_watch::watch(Arc::clone(&host), mount));
        services.spawn(reserve::keep_reserve(Arc::clone(&host), mount));
    }
    services.spawn(revocations.keep_stored(&host.context.config.data));
    let client = host.context.client.clone();
    services.spawn(async move { client.keep_spread().await });
    let arrivals = Remembered::load(data.join(ARRIVALS_FILE));
    let deletions = Arc::new(Remembered::load(data.join(DELETIONS_FILE)));
    services.spawn(arrivals.keep_stored());
    services.spawn(deletions.keep_stored());
    services.spawn(standing.keep_stored());
    services.spawn(orders::follow(
        Arc::clone(&host),
        revocations,
        Arc::clone(&deletions),
    ));
    let reporting = async {
        drive_watch::await_opened(&opening).await;
        let host = Arc::clone(&host);
        report::keep_reporting(host, registration, agent, &arrivals, &deletions, &standing).await
    };
    let result = tokio::select! {
        () = shutdown => Ok(()),
        refusal = reporting => Err(Error::Refused(refusal)),
        () = &mut replay_due => Err(Error::Replay),
    };
    // After a reboot, saved memory is refused unless the drive has its guest's stop.
    (timeout(GUESTS_STORE_TIME, host.guest_list.seal()).await).ok();
    drop(services);
    let mut closing = std::pin::pin!(close_copies(&host, &opening));
    if !matches!(result, Err(Error::Replay)) {
        tokio::select! {
            // If the last sync fails, the machine's shutdown must not be what unmounts that drive.
            () = &mut closing => {
                if !stopped_file_systems().is_empty() {
                    timeout(replay::EXIT_TIME, await_replays(&replayed.config, BTreeSet::new())).await.ok();
                }
                return result;
            }
            () = replay_due => {}
        }
    }
    timeout(replay::EXIT_TIME, closing).await.ok();
    result
}

/// Fails if the agent must exit for the replay of a stopped file system, or of one that is `doubted`.
async fn await_replays(config: &Config, doubted: BTreeSet<Mounting>) -> Result<(), Error> {
    match replay::must_exit_at_once(config, doubted).await {
        true => Err(Error::Replay),
        false => Ok(()),
    }
}

/// Makes every copy durable, including those that are still `opening`.
async fn close_copies(host: &Host, opening: &[Arc<Disk>]) {
    // Writes that a killed agent has acknowledged may be only in shared memory, until their copy has been opened.
    drive_watch::await_opened(opening).await;
    let stopping = host
        .copies()
        .into_iter()
        .map(|copy| async move { copy::stop(&copy).await });
    let results = stopping.collect::<JoinSet<_>>().join_all().await;
    for error in results.into_iter().filter_map(Result::err) {
        tracing::warn!(%error, "a copy was closed uncleanly; the next start will recover it");
    }
}

/// Waits for `work` on a thread of its own. A thread that flushes a file gets a worker from the kernel, and keeps that
/// for as long as it lives.
fn aside<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    std::thread::scope(|scope| scope.spawn(work).join()).expect("the work does not panic")
}

/// Keeps the last agent's failed flushes on record until each of `disks` has stored what they may have cost it.
async fn forget_flushes_once_opened(disks: Vec<Arc<Disk>>) {
    for disk in disks {
        disk.opened.cancelled().await;
    }
    forget_earlier_flushes();
    tidewater_volume::unblock(remove_orphaned_memory).await;
}

/// Waits until a controller has said that the cluster admits this version. Opening a drive converts its files, so
/// an agent that was refused only afterwards would leave them to no version at all.
async fn await_admission(client: &Client, host: &HostName) -> Result<(), Error> {
    let mut backoff = Backoff::up_to(ADMISSION_RETRY_MAX);
    let mut has_warned = false;
    loop {
        match client.ask_for_admission(host).await {
            Ok(()) => return Ok(()),
            Err(refusal @ ClientError::Refused { .. }) => return Err(Error::Refused(refusal)),
            Err(error) if !std::mem::replace(&mut has_warned, true) => {
                tracing::warn!(%error, "this version converts the host's files, so it waits until a controller admits it");
            }
            Err(_) => {}
        }
        backoff.pause().await;
    }
}

fn lock(data: &Path) -> Result<fs::File, Error> {
    let unusable = |cause| Error::Data {
        path: data.to_owned(),
        cause,
    };
    let directory = fs::File::open(data).map_err(unusable)?;
    match directory.try_lock() {
        Ok(()) => Ok(directory),
        Err(fs::TryLockError::WouldBlock) => Err(Error::Locked(data.to_owned())),
        Err(fs::TryLockError::Error(cause)) => Err(unusable(cause)),
    }
}

async fn listen(
    flag: &'static str,
    address: SocketAddr,
) -> Result<(TcpListener, SocketAddr), Error> {
    let bound = TcpListener::bind(address)
        .await
        .and_then(|listener| listener.local_addr().map(|address| (listener, address)));
    bound.map_err(|cause| Error::Listen {
        flag,
        address: address.to_string(),
        cause,
    })
}

fn listen_nbd_socket(path: &Path, reserve: &Reserve) -> Result<(UnixListener, SocketFile), Error> {
    let address = path.display().to_string();
    reserve
        .spend(0, || listen_unix(path))
        .map_err(|cause| Error::Listen {
            flag: "--nbd-socket",
            address,
            cause,
        })
}

/// Returns the host that the data directory belongs to. A new directory becomes this host's.
fn open_host_file(config: &Config) -> io::Result<HostName> {
    // A directory that was another host's `--drive` has a label and no host file.
    if let Some(label) = read_label(&config.data)?.filter(|label| label.host != config.name) {
        return Ok(label.host);
    }
    let directory = LocalDirectory(config.data.clone());
    let name = Path::new(HOST_FILE);
    match Slot::read(&directory, name) {
        Ok(Some(owner)) => return Ok(owner),
        Ok(None) => {}
        Err(error) if error.kind() == io::ErrorKind::InvalidData => {
            tracing::error!(%error, "starting the host file over")
        }
        Err(error) => return Err(error),
    }
    Slot::create(&directory, name, &config.name)?;
    // The data directory may be new too, so its own name must be made durable.
    sync_parents(&config.data);
    Ok(config.name.clone())
}

/// Returns the ids of the data directory and of this boot. A directory without an id gets one.
///
/// If that cannot be stored, the next start makes up another. The cluster then takes the agent for a new
/// one, which only delays it by a few seconds.
fn identify(data: &Path, locked: &fs::File, reserve: &Reserve) -> AgentId {
    let path = data.join(ID_FILE);
    let stored = fs::read_to_string(&path).ok();
    let stored = stored.and_then(|text| text.strip_suffix('\n')?.parse().ok());
    let directory = stored.unwrap_or_else(|| {
        let id = fastrand::u64(..);
        let store = || {
            fs::write(&path, format!("{id}\n"))?;
            sync_plain(&fs::File::open(&path)?)?;
            sync_plain(&fs::File::open(data)?)
        };
        if let Err(error) = reserve.spend(4096, store) {
            tracing::warn!(%error, "cannot store the data directory's id");
        }
        id
    });
    AgentId::read(Path::new("/"), directory, locked)
}

/// Describes this host to the controller. A wildcard address is replaced by the machine's name.
fn register(config: &Config, peer: SocketAddr, nbd: SocketAddr) -> Registration {
    let machine = rustix::system::uname()
        .nodename()
        .to_string_lossy()
        .into_owned();
    let reachable = |address: SocketAddr, name: &str| {
        if address.ip().is_unspecified() {
            format!("{name}:{}", address.port())
        } else {
            address.to_string()
        }
    };
    let peer_address = config
        .advertise
        .clone()
        .unwrap_or_else(|| reachable(peer, &machine));
    let name = peer_address
        .rsplit_once(':')
        .map_or(&*machine, |(name, _)| name);
    Registration {
        rack: config.rack.clone(),
        nbd_address: reachable(nbd, name),
        peer_address,
        data_directory: config.data.clone(),
        uplink_bytes_per_second: config.uplink,
        drives: DriveList::default(),
    }
}

/// Says so if disks will be served without io_uring.
fn warn_of_slow_storage() {
    if !tidewater_volume::storage::has_io_uring() {
        tracing::warn!(
            "io_uring is not available, so disks are served by plain calls, more slowly"
        );
    }
}
