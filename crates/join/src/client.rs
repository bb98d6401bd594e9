//! The joining machine's side of the exchange.

use std::io;
use std::net::{IpAddr, SocketAddr};

use anyhow::{Context, Result, anyhow, ensure};
use tidewater_transport::authority::requests;
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::timeout;

use crate::protocol::{EXCHANGE_TIMEOUT, Grant, Keys, Request, Response, receive, send};
use crate::token::Token;

/// The service gave no answer, so the token may or may not have been redeemed.
#[derive(Debug, thiserror::Error)]
#[error(
    "the authority at {service} gave no answer ({reason}). Check that tidewater-authority runs there, \
     that its port is open and that this machine's clock is right. Then run this command again"
)]
pub struct Unanswered {
    service: SocketAddr,
    reason: io::Error,
}

/// Exchanges `token` for certificates of `keys`. Only their public halves are sent.
///
/// The certificates name the address that the connection is made from, which `address` can choose.
/// After [`Unanswered`], call this again with the same keys.
pub async fn redeem(token: &Token, address: Option<IpAddr>, keys: &Keys) -> Result<Grant> {
    let service = token.service;
    let unanswered = |reason| Unanswered { service, reason };
    let exchange = async {
        let socket = match service {
            SocketAddr::V4(_) => TcpSocket::new_v4()?,
            SocketAddr::V6(_) => TcpSocket::new_v6()?,
        };
        if let Some(address) = address {
            (socket.bind((address, 0).into())).with_context(|| {
                format!("{address} is not an address of this machine. Choose one with --address")
            })?;
        }
        let mut socket = socket.connect(service).await.map_err(unanswered)?;
        let authority: String = receive(&mut socket).await.map_err(unanswered)?;
        ensure!(
            token.is_from(&authority),
            "the server at {service} is not the authority that made this token, so the token was not sent"
        );
        let response = ask(socket, &authority, token, keys).await;
        response.map_err(unanswered)?.map_err(|why| anyhow!(why))
    };
    let outcome = timeout(EXCHANGE_TIMEOUT, exchange).await;
    outcome.map_err(|_| unanswered(io::ErrorKind::TimedOut.into()))?
}

async fn ask(
    socket: TcpStream,
    authority: &str,
    token: &Token,
    keys: &Keys,
) -> io::Result<Response> {
    let public_halves = (keys.iter()).map(|(role, key)| (*role, key.signing_request.clone()));
    let request = Request {
        host: token.host.clone(),
        secret: token.secret.clone(),
        address: socket.local_addr()?.ip(),
        signing_requests: public_halves.collect(),
    };
    let mut stream = requests::connect(socket, authority).await?;
    send(&mut stream, &request).await?;
    receive(&mut stream).await
}
