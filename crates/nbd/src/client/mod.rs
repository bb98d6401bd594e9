//! The NBD client. It keeps many requests in flight on one connection, and does not trust the
//! server.

mod driver;
mod handshake;
mod replies;

use std::io;

use tidewater_device::{Error, Reply, Request};
use tidewater_transport::Security;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;

use self::driver::Call;
use self::handshake::{Context, Export};
use crate::protocol::{REQUESTS_IN_FLIGHT_MAX, allocation};

/// A connection to one export.
///
/// Any number of tasks may call [`Client::execute`] at once. A background task, on the runtime that
/// created the client, owns the socket. Dropping the client ends that task and closes the socket.
/// The client never reconnects: once the connection is lost, every request fails.
#[derive(Debug)]
pub struct Client {
    calls: mpsc::Sender<Call>,
    driver: JoinHandle<()>,
    export: Export,
}

/// Why a request failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    /// The server replied with an error, or the request cannot be expressed in NBD. `EPERM` arrives
    /// as [`Error::NotOwner`].
    #[error(transparent)]
    Device(#[from] Error),
    /// The connection was lost. The request may have taken effect, or may still do so.
    #[error("the NBD connection was lost before the answer came")]
    Disconnected,
}

impl Client {
    /// Opens `nbd://HOST[:PORT]/EXPORT`, `nbds://...` or `nbd+unix:///EXPORT?socket=PATH`.
    /// Over TCP it uses TLS whenever `security` has it, whatever the scheme.
    pub async fn connect(uri: &str, security: &Security) -> io::Result<Self> {
        Self::open(uri, None, security).await
    }

    /// Like [`Client::connect`], for a backup's export. In this client's extents, a hole is a range that has not changed
    /// `since` the backup of that name.
    pub async fn connect_for_changes(
        uri: &str,
        since: &str,
        security: &Security,
    ) -> io::Result<Self> {
        Self::open(uri, Some(since), security).await
    }

    async fn open(uri: &str, dirty_bitmap: Option<&str>, security: &Security) -> io::Result<Self> {
        let (connection, export) = handshake::open(uri, dirty_bitmap, security)
            .await
            .map_err(|error| io::Error::new(error.kind(), format!("cannot open {uri}: {error}")))?;
        Ok(Self::start(connection, export))
    }

    /// Starts a client with no handshake, on a stream whose other end runs [`crate::transmit`].
    pub fn over(stream: impl AsyncRead + AsyncWrite + Send + 'static) -> Self {
        let export = Export {
            size_bytes: 0,
            read_only: false,
            context: Some(Context {
                id: allocation::ID,
                is_dirty_bitmap: false,
            }),
        };
        Self::start(stream, export)
    }

    fn start(stream: impl AsyncRead + AsyncWrite + Send + 'static, export: Export) -> Self {
        let (calls, queue) = mpsc::channel(REQUESTS_IN_FLIGHT_MAX);
        let driver = tokio::spawn(driver::drive(stream, queue, export.context));
        Self {
            calls,
            driver,
            export,
        }
    }

    /// Returns the export's size as of the handshake. It is zero for a client from
    /// [`Client::over`].
    pub fn size_bytes(&self) -> u64 {
        self.export.size_bytes
    }

    /// Whether the server said in the handshake that the export is read-only.
    pub fn is_read_only(&self) -> bool {
        self.export.read_only
    }

    /// Sends a request and waits for its reply. Dropping the future leaves the connection usable,
    /// but the request may still take effect.
    pub async fn execute(&self, request: Request) -> Result<Reply, ClientError> {
        let (reply_sender, reply_receiver) = oneshot::channel();
        let call = Call::new(request, reply_sender)?;
        // The queue closes only when the driver has ended, and the driver logs why it did.
        self.calls
            .send(call)
            .await
            .map_err(|_| ClientError::Disconnected)?;
        tokio::select! {
            biased;
            Ok(outcome) = reply_receiver => Ok(outcome?),
            // A call queued just as the driver ends is never dropped, so watch the queue itself.
            () = self.disconnected() => Err(ClientError::Disconnected),
        }
    }

    /// Tells the server that the client leaves in order, and waits until it has closed the connection.
    pub async fn say_goodbye(&self) {
        let (reply_sender, _unanswered) = oneshot::channel();
        self.calls.send(Call::goodbye(reply_sender)).await.ok();
        self.disconnected().await;
    }

    /// Waits until the connection is lost. This is noticed even while no request is in flight.
    pub async fn disconnected(&self) {
        self.calls.closed().await;
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        self.driver.abort();
    }
}
