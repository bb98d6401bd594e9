//! The controller's process: the HTTP API, the election, the commits and the timers. No disk data passes through it.
//!
//! Invariant: every write to the registry is conditional on the entries that it was decided from. So any controller may stop
//! at any moment, and a leader that has been replaced without knowing it does no harm.
//!
//! Suppose that an operator starts a move. A handler in `http` gives `Controller::decide` a function from
//! [`tidewater_policy`]. That is called with a [`tidewater_cluster::Cluster`], and returns an update. If another controller
//! has changed the disk meanwhile, the commit conflicts, and the function is called again with the newer state.
//!
//! Several controllers can share one registry. All of them serve requests, and the elected *leader*
//! also receives the hosts' reports and runs the background tasks.
//!
//! - `live_state` keeps the state, and gives each reader a view of it. `controller` commits decisions.
//! - `store` reads and writes the registry.
//! - `http` acts on request. What every host asks for runs on the threads of the `lanes`.
//! - `tasks` has the background loops. Those of the `reconciler` and of each `rollout` have folders of their own.

mod agenda;
mod config;
mod controller;
mod exposure;
mod followers;
mod host_tasks;
mod http;
mod inbox;
mod lanes;
mod libvirt;
mod live_state;
mod order_watchers;
mod postdated;
mod reading;
mod rebalance;
mod reconciler;
mod relay;
mod request_locks;
mod rollout;
mod shared_check;
mod signals;
mod store;
mod tasks;
mod verifications;
mod warm_start;

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;

pub use config::{Config, OrNever};
use controller::Controller;
pub use http::openapi_json;
use store::Store;
pub use store::{RestoreError, restore};
pub use tidewater_cluster::Overcommit;
pub use tidewater_cluster::store::{Incompatible, revoked_controllers_prefix};
use tidewater_registry::Registry;
use tidewater_transport::{Role, Security};
use tokio::net::{TcpListener, TcpSocket};
use tokio::task::JoinSet;

/// The length of the queue of connections that wait to be accepted. Every agent may connect at the
/// same moment, so it is above the 10,000 hosts that the controller was tested with. Linux lowers it to
/// `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 16_384;

/// Why a controller could not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The API's address could not be bound.
    #[error("cannot listen on {0}: {1}. Stop whatever uses that port, or choose another --listen")]
    Listen(SocketAddr, io::Error),
    /// The registry could not be opened.
    #[error(transparent)]
    Store(#[from] tidewater_registry::OpenError),
    /// This version must not use the registry. A running controller also ends with this error.
    #[error(transparent)]
    Incompatible(#[from] Incompatible),
    /// The TLS certificate was issued to the named holder, which is not a controller.
    #[error(
        "the certificate is that of {0}. Issue one with `tidewater tls issue --role controller`"
    )]
    Role(String),
}

/// Opens the registry and serves the API until `shutdown` completes. Stopping a controller at any
/// moment is safe, because everything that must last is in the registry.
pub async fn run(
    config: Config,
    security: Security,
    shutdown: impl Future<Output = ()>,
) -> Result<(), StartError> {
    if let Some(identity) = security
        .identity()
        .filter(|identity| identity.role != Role::Controller)
    {
        return Err(StartError::Role(identity.to_string()));
    }
    let listener =
        listen(config.listen).map_err(|error| StartError::Listen(config.listen, error))?;
    let registry = tidewater_registry::open(&config.store, security.store_client_config()).await?;
    run_on(listener, registry, config, security, shutdown).await
}

/// Like [`run`], for a caller that has already bound the socket and opened the registry.
pub async fn run_on(
    listener: TcpListener,
    registry: Arc<dyn Registry>,
    config: Config,
    security: Security,
    shutdown: impl Future<Output = ()>,
) -> Result<(), StartError> {
    let bound = listener
        .local_addr()
        .map_err(|error| StartError::Listen(config.listen, error))?;
    let address = config
        .advertise
        .clone()
        .unwrap_or_else(|| reachable(bound, &config.store).to_string());
    tracing::info!(listen = %bound, store = config.store, "the controller is starting");
    let controller = Arc::new(Controller::new(
        config,
        security,
        address,
        Store { registry },
    ));
    let mut server = JoinSet::new();
    server.spawn_on(
        http::serve(listener, controller.clone()),
        lanes::Lane::Reports.runtime(),
    );
    tokio::select! {
        () = tasks::run(&controller) => {}
        why = controller.until_incompatible() => return Err(why.into()),
        () = shutdown => {}
    }
    server.shutdown().await;
    tasks::await_resignation(&controller).await;
    Ok(())
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() {
        TcpSocket::new_v4()
    } else {
        TcpSocket::new_v6()
    }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// The address to advertise to the other controllers. A controller that listens on every interface
/// advertises the interface that leads to etcd.
fn reachable(bound: SocketAddr, store: &str) -> SocketAddr {
    let toward_etcd = || {
        let member = store.strip_prefix("etcd://")?.split(',').next()?;
        // Connecting a datagram socket sends nothing. It only picks the route.
        let probe = UdpSocket::bind((bound.ip(), 0)).ok()?;
        probe.connect(member).ok()?;
        Some(SocketAddr::new(probe.local_addr().ok()?.ip(), bound.port()))
    };
    bound
        .ip()
        .is_unspecified()
        .then(toward_etcd)
        .flatten()
        .unwrap_or(bound)
}
