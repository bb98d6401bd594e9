//! Opens TCP connections to etcd's members, numbers them, and reports when one closes. It also remembers why
//! the members have refused requests, because those who suffer from that are often not those who asked.

use std::{
    collections::BTreeMap,
    fmt::Display,
    io,
    net::SocketAddr,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustls::ClientConfig;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf},
    net::TcpStream,
    sync::Notify,
};
use tokio_rustls::TlsConnector;

/// How long a refusal is remembered. It is a judgement: twice the time that a request may take.
const REFUSAL_MEMORY: Duration = Duration::from_secs(10);
/// The most that is read of a page. etcd's metrics take about a tenth of it.
const PAGE_BYTES_MAX: u64 = 2 << 20;

/// Opens all the connections of one client.
#[derive(Debug)]
pub(super) struct Connector {
    pub tls: Option<ClientConfig>,
    next_number: AtomicU64,
    /// Notified whenever a connection closes.
    pub closed: Notify,
    /// Each member's last refusal of a request or a certificate, and its time.
    refusals: Mutex<BTreeMap<SocketAddr, (String, Instant)>>,
    /// The certificate that each member has last shown.
    certificates: Mutex<BTreeMap<SocketAddr, Vec<u8>>>,
}

impl Connector {
    pub(super) fn new(tls: Option<ClientConfig>) -> Arc<Self> {
        Arc::new(Self {
            tls,
            next_number: AtomicU64::new(1),
            closed: Notify::new(),
            refusals: Mutex::default(),
            certificates: Mutex::default(),
        })
    }

    pub(super) fn note_refusal(&self, address: SocketAddr, reason: impl Display) {
        let refusal = (reason.to_string(), Instant::now());
        self.refusals.lock().insert(address, refusal);
    }

    /// Notes an error of TLS. HTTP/2 would often report only that the connection has closed.
    fn note_error(&self, address: SocketAddr, error: &io::Error) {
        if error.kind() == io::ErrorKind::InvalidData {
            self.note_refusal(address, error);
        }
    }

    /// See [`crate::Registry::explain`].
    pub(super) fn explain(&self, failure: &str) -> String {
        let mut text = failure.to_owned();
        for (address, (reason, at)) in self.refusals.lock().iter() {
            if at.elapsed() < REFUSAL_MEMORY && !text.contains(reason) {
                text += &format!("; etcd at {address}: {reason}");
            }
        }
        text
    }

    pub(super) fn certificate(&self, address: SocketAddr) -> Option<Vec<u8>> {
        self.certificates.lock().get(&address).cloned()
    }

    async fn open(
        &self,
        address: SocketAddr,
        tls: Option<ClientConfig>,
        protocol: &str,
    ) -> io::Result<Pin<Box<dyn Stream>>> {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        let Some(mut tls) = tls else {
            return Ok(Box::pin(socket));
        };
        tls.alpn_protocols = vec![protocol.into()];
        let connector = TlsConnector::from(Arc::new(tls));
        let stream = connector.connect(address.ip().into(), socket).await?;
        if let Some([shown, ..]) = stream.get_ref().1.peer_certificates() {
            self.certificates.lock().insert(address, shown.to_vec());
        }
        Ok(Box::pin(stream))
    }

    /// Returns the whole response to a request for one of etcd's pages. Those need a connection of their own.
    pub(super) async fn page(
        &self,
        address: SocketAddr,
        tls: Option<ClientConfig>,
        path: &str,
    ) -> io::Result<String> {
        let mut stream = self.open(address, tls, "http/1.1").await?;
        let request = format!("GET {path} HTTP/1.0\r\n\r\n");
        // A server that has refused the certificate has sent its reason before it hung up.
        let sent = stream.write_all(request.as_bytes()).await;
        let mut page = Vec::new();
        stream.take(PAGE_BYTES_MAX).read_to_end(&mut page).await?;
        sent.map(|()| String::from_utf8_lossy(&page).into_owned())
    }

    pub(super) async fn connect(self: Arc<Self>, address: SocketAddr) -> io::Result<Connection> {
        let stream = self.open(address, self.tls.clone(), "h2").await;
        let stream = stream.inspect_err(|error| self.note_error(address, error))?;
        Ok(Connection {
            number: self.next_number.fetch_add(1, Relaxed),
            address,
            stream,
            connector: self,
        })
    }
}

trait Stream: AsyncRead + AsyncWrite + Send {}
impl<T: AsyncRead + AsyncWrite + Send> Stream for T {}

/// One connection. Everything that arrives on it comes from one process of etcd.
pub(super) struct Connection {
    /// A number that no other connection of this client has.
    pub number: u64,
    address: SocketAddr,
    stream: Pin<Box<dyn Stream>>,
    connector: Arc<Connector>,
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.connector.closed.notify_one();
    }
}

impl AsyncRead for Connection {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let result = ready!(self.stream.as_mut().poll_read(context, buffer));
        Poll::Ready(result.inspect_err(|error| self.connector.note_error(self.address, error)))
    }
}

impl AsyncWrite for Connection {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.stream.as_mut().poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.stream.as_mut().poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.stream.as_mut().poll_shutdown(context)
    }
}
