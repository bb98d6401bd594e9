//! What a joining machine and the authority's service say to each other.
//!
//! Each message is a length and that many bytes of JSON. The service first sends its authority's
//! certificate in the clear. Both then start TLS, the machine sends one [`Request`], and the service
//! answers with a [`Grant`] or with its reason for refusing.

use std::collections::BTreeMap;
use std::io;
use std::net::IpAddr;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidewater_ownership::HostName;
use tidewater_transport::Role;
use tidewater_transport::authority::requests::NewKey;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// A message holds a few certificates of under a kilobyte each.
const MESSAGE_BYTES_MAX: u32 = 64 << 10;
/// How long either end waits for the whole exchange. The value is a judgement.
pub(crate) const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(30);

/// The machines that run controllers, with their addresses.
pub type Controllers = BTreeMap<HostName, IpAddr>;

/// A joining machine's keys, one for each role that it may be given.
pub type Keys = BTreeMap<Role, NewKey>;

#[derive(Serialize, Deserialize)]
pub(crate) struct Request {
    pub host: HostName,
    pub secret: String,
    /// The address that the machine believes it connects from.
    pub address: IpAddr,
    pub signing_requests: BTreeMap<Role, String>,
}

/// What a machine needs in order to run its daemons.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// The host's name.
    pub host: HostName,
    /// The host's address, which its certificates name.
    pub address: IpAddr,
    /// The authority's certificate, as PEM.
    pub authority: String,
    /// The host's certificates, as PEM. Only one of the `controllers` gets a controller's.
    pub certificates: BTreeMap<Role, String>,
    /// The cluster's controllers.
    pub controllers: Controllers,
    /// Whether the host has had certificates before, or etcd was founded without it.
    pub is_replacement: bool,
}

pub(crate) type Response = Result<Grant, String>;

pub(crate) async fn send(
    stream: &mut (impl AsyncWrite + Unpin),
    message: &impl Serialize,
) -> io::Result<()> {
    let json = serde_json::to_vec(message)?;
    let length = u32::try_from(json.len()).map_err(io::Error::other)?;
    stream.write_u32(length).await?;
    stream.write_all(&json).await?;
    stream.flush().await
}

pub(crate) async fn receive<T: DeserializeOwned>(
    stream: &mut (impl AsyncRead + Unpin),
) -> io::Result<T> {
    let length = stream.read_u32().await?;
    if length > MESSAGE_BYTES_MAX {
        return Err(io::Error::other("the other end speaks another protocol"));
    }
    let mut json = vec![0; length as usize];
    stream.read_exact(&mut json).await?;
    Ok(serde_json::from_slice(&json)?)
}
