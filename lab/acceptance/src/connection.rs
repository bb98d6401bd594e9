//! One NBD connection, one request at a time.

use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use tidewater_device::{Reply, Request};
use tidewater_nbd::{Client, ClientError};
use tidewater_rig::TIMEOUT;
use tidewater_transport::Security;
use tokio::runtime::{Builder, Runtime};
use tokio::time::timeout;

/// A blocking NBD connection, for tests that send single requests.
#[derive(Debug)]
pub struct Connection {
    client: Client,
    runtime: Runtime,
}

impl Connection {
    /// Connects to an NBD URI. As with libnbd, the URI names the certificates for TLS.
    pub fn open(uri: &str) -> Result<Self> {
        let runtime = runtime()?;
        Ok(Self {
            client: runtime.block_on(connect(uri))?,
            runtime,
        })
    }

    /// The size of the export, as the server gave it at the handshake.
    pub fn size_bytes(&self) -> u64 {
        self.client.size_bytes()
    }

    /// Writes `data` at a byte offset, and waits for the acknowledgement.
    pub fn write(&self, offset: u64, data: &[u8]) -> Result<()> {
        self.execute(Request::Write {
            offset,
            data: Bytes::copy_from_slice(data),
            fua: false,
        })
        .map(drop)
    }

    /// Reads `length` bytes at a byte offset.
    pub fn read(&self, offset: u64, length: u32) -> Result<Bytes> {
        into_data(self.execute(Request::Read { offset, length })?)
    }

    /// As [`Connection::read`], but it fails after `limit`. An owner that may not serve yet holds
    /// its requests, and does not refuse them.
    pub fn read_within(&self, offset: u64, length: u32, limit: Duration) -> Result<Bytes> {
        let read = self.client.execute(Request::Read { offset, length });
        into_data(
            self.runtime
                .block_on(async { timeout(limit, read).await })??,
        )
    }

    /// Sends any request, and returns `None` if it has no reply after `limit`. The server may still carry it out.
    pub fn execute_within(
        &self,
        request: Request,
        limit: Duration,
    ) -> Option<Result<Reply, ClientError>> {
        let reply = async { timeout(limit, self.client.execute(request)).await };
        self.runtime.block_on(reply).ok()
    }

    /// Sends any request, and waits for its reply.
    pub fn execute(&self, request: Request) -> Result<Reply> {
        Ok(self.runtime.block_on(execute(&self.client, request))?)
    }
}

fn into_data(reply: Reply) -> Result<Bytes> {
    match reply {
        Reply::Data(data) => Ok(data),
        other => bail!("a read was answered with {other:?}"),
    }
}

pub(crate) fn runtime() -> Result<Runtime> {
    Ok(Builder::new_current_thread().enable_all().build()?)
}

/// Like libnbd, it takes its certificates from the URI.
pub(crate) async fn connect(uri: &str) -> Result<Client> {
    let security = match uri.split_once("?tls-certificates=") {
        Some((_, directory)) => Security::load(directory)?,
        None => Security::insecure(),
    };
    Ok(timeout(TIMEOUT, Client::connect(uri, &security)).await??)
}

/// # Panics
/// If the request hangs, which no scenario may mistake for a refusal.
pub(crate) async fn execute(client: &Client, request: Request) -> Result<Reply, ClientError> {
    timeout(TIMEOUT, client.execute(request))
        .await
        .expect("a request was never answered")
}
