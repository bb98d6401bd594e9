//! The daemon that redeems tokens. It is the only one that reads the authority's key.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use parking_lot::Mutex;
use tidewater_transport::HandshakeLimiter;
use tidewater_transport::authority::requests::Acceptor;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Duration, sleep};

use crate::authority::{Authority, Refusal};
use crate::protocol::{EXCHANGE_TIMEOUT, Request, Response, receive, send};

/// How many connections are served at once. Beyond that, the address with the most loses one.
const CONNECTIONS_MAX: usize = 256;
/// The pause after a failure to accept, such as for lack of file descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// The options of `tidewater authority`.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "authority_config")]
pub struct Config {
    /// Where joining machines reach the service
    #[arg(long, value_name = "IP:PORT")]
    pub listen: SocketAddr,
    /// The directory that `tidewater init` made for the authority
    #[arg(long, value_name = "CA_DIR")]
    pub authority: PathBuf,
}

struct Service {
    certificate: String,
    acceptor: Acceptor,
    /// The lock makes redemptions take turns, so that only one can find a token unused.
    authority: Mutex<Authority>,
}

/// Redeems tokens until `shutdown` completes.
pub async fn serve(config: Config, shutdown: impl Future<Output = ()>) -> anyhow::Result<()> {
    let authority = Authority::at(&config.authority);
    let service = Arc::new(Service {
        certificate: authority.certificate()?,
        acceptor: Acceptor::new(&config.authority)?,
        authority: Mutex::new(authority),
    });
    let listener = (TcpListener::bind(config.listen).await)
        .with_context(|| format!("cannot listen on {}", config.listen))?;
    tracing::info!(listen = %config.listen, "the authority's service has started");
    tokio::select! {
        () = accept_all(listener, service) => {}
        () = shutdown => {}
    }
    Ok(())
}

async fn accept_all(listener: TcpListener, service: Arc<Service>) {
    let limiter = HandshakeLimiter::new(CONNECTIONS_MAX, EXCHANGE_TIMEOUT);
    let mut connections = JoinSet::new();
    loop {
        while connections.try_join_next().is_some() {}
        let Ok((socket, source)) = listener.accept().await else {
            sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        let (service, limiter) = (service.clone(), limiter.clone());
        let source = source.ip().to_canonical();
        connections.spawn(async move {
            if let Err(error) = limiter
                .admit(Some(source), service.answer(socket, source))
                .await
            {
                tracing::debug!(%source, %error, "a connection failed");
            }
        });
    }
}

impl Service {
    async fn answer(self: Arc<Self>, mut socket: TcpStream, source: IpAddr) -> io::Result<()> {
        send(&mut socket, &self.certificate).await?;
        let mut stream = self.acceptor.accept(socket).await?;
        let request = receive(&mut stream).await?;
        let response = spawn_blocking(move || self.redeem(request, source)).await?;
        send(&mut stream, &response).await
    }

    fn redeem(&self, request: Request, source: IpAddr) -> Response {
        let host = request.host.clone();
        let outcome = self.authority.lock().redeem(request, source);
        match &outcome {
            Ok(_) => tracing::info!(%host, %source, "gave certificates for a token"),
            Err(error) => tracing::warn!(%host, %source, "refused a token: {error:#}"),
        }
        outcome.map_err(|error| match error.downcast::<Refusal>() {
            Ok(refusal) => refusal.to_string(),
            Err(_) => {
                "the authority failed. `journalctl -u tidewater-authority` there says why".into()
            }
        })
    }
}
