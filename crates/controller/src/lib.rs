//! The HTTP API, placement, admission and alerts. No block ever passes through here.
//!
//! - `store` is hard state: the registry's entries, and a mirror of them in every controller.
//! - `fleet` is soft state: what the leader has heard from the hosts.
//! - `view` joins the two, and [`planner`] decides from plain data. Neither does I/O.
//! - `duties` act on their own, and `http` on request. Both write only by compare-and-swap.

mod clock;
mod config;
mod controller;
mod duties;
mod failure;
mod fleet;
mod http;
mod inbox;
pub mod planner;
mod store;
mod view;

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;

pub use config::Config;
use controller::Controller;
pub use http::openapi_json;
use store::Store;
pub use store::{RestoreError, restore};
use tidewater_registry::Registry;
use tidewater_transport::{Role, Security};
use tokio::net::{TcpListener, TcpSocket};

/// Every agent may connect at the same moment.
const LISTEN_BACKLOG: u32 = 4096;

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("cannot listen on {0}: {1}. Stop whatever uses that port, or choose another --listen")]
    Listen(SocketAddr, io::Error),
    #[error(transparent)]
    Store(#[from] tidewater_registry::OpenError),
    #[error(
        "the certificate is that of {0}. Issue one with `tidewater tls issue --role controller`"
    )]
    Role(String),
}

/// Serves until `shutdown` ends. Stopping at any moment is safe.
pub async fn run(
    config: Config,
    security: Security,
    shutdown: impl Future<Output = ()>,
) -> Result<(), StartError> {
    if let Some(identity) = security.identity().filter(|it| it.role != Role::Controller) {
        return Err(StartError::Role(identity.to_string()));
    }
    let listener =
        listen(config.listen).map_err(|error| StartError::Listen(config.listen, error))?;
    let registry = tidewater_registry::open(&config.store, security.store_client_config()).await?;
    run_on(listener, registry, config, security, shutdown).await
}

/// As [`run`], for a caller that has its own socket and registry.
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
    tokio::select! {
        () = duties::run(&controller) => {}
        () = http::serve(listener, controller.clone()) => {}
        () = shutdown => {}
    }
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

/// A controller that listens on every interface advertises the one that leads to etcd.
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
