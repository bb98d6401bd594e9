//! Chooses among the addresses of a controller's name, for every HTTP client.
//!
//! The HTTP library tries the addresses of one family in turn, and a request's deadline may pass before it has given
//! up on the first. So it is told only of the address that has won [`choose_address`].

use std::collections::BTreeSet;
use std::io;

use parking_lot::Mutex;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use tidewater_transport::{Security, choose_address, look_up};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

/// The name and the port of each controller that this process has made a URL for. The library does not tell a
/// resolver the port.
static CONTROLLERS: Mutex<BTreeSet<(String, u16)>> = Mutex::new(BTreeSet::new());

/// Notes the port of the controller at `NAME:PORT`.
pub(crate) fn remember(address: &str) {
    if let Some((name, port)) = address.rsplit_once(':')
        && let Ok(port) = port.parse()
    {
        CONTROLLERS.lock().insert((name.to_ascii_lowercase(), port));
    }
}

/// Succeeds once the server has said something. If that is a bad certificate, the request itself is to report it.
async fn greet(security: &Security, mut socket: TcpStream) -> io::Result<()> {
    if security.is_tls() {
        return match security.start_tls_with_controller(socket.into()).await {
            Err(error) if error.kind() != io::ErrorKind::InvalidData => Err(error),
            _ => Ok(()),
        };
    }
    socket.write_all(b"GET /healthz HTTP/1.0\r\n\r\n").await?;
    socket.read_u8().await.map(drop)
}

pub(crate) struct Resolver(pub Security);

impl Resolve for Resolver {
    fn resolve(&self, name: Name) -> Resolving {
        let port = |(known, port): &(String, u16)| (known == name.as_str()).then_some(*port);
        let ports = Vec::from_iter(CONTROLLERS.lock().iter().filter_map(port));
        let security = self.0.clone();
        Box::pin(async move {
            let addresses = match ports.is_empty() {
                true => look_up(&format!("{}:0", name.as_str())).await?,
                false => {
                    vec![choose_address(name.as_str(), &ports, |it| greet(&security, it)).await?]
                }
            };
            Ok(Box::new(addresses.into_iter()) as Addrs)
        })
    }
}
