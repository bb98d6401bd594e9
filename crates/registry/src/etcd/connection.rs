//! Opens TCP connections to etcd's members, numbers them, and reports when one closes.

use std::{
    io,
    net::SocketAddr,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll},
};

use rustls::ClientConfig;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    sync::Notify,
};
use tokio_rustls::TlsConnector;

/// Opens all the connections of one client.
#[derive(Debug)]
pub(super) struct Connector {
    tls: Option<Arc<ClientConfig>>,
    next_number: AtomicU64,
    /// Notified whenever a connection closes.
    pub closed: Notify,
}

impl Connector {
    pub(super) fn new(tls: Option<ClientConfig>) -> Arc<Self> {
        let tls = tls.map(|mut tls| {
            tls.alpn_protocols = vec![b"h2".to_vec()];
            Arc::new(tls)
        });
        Arc::new(Self {
            tls,
            next_number: AtomicU64::new(1),
            closed: Notify::new(),
        })
    }

    pub(super) async fn connect(self: Arc<Self>, address: SocketAddr) -> io::Result<Connection> {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        let stream: Pin<Box<dyn Stream>> = match self.tls.clone() {
            Some(tls) => {
                let handshake = TlsConnector::from(tls).connect(address.ip().into(), socket);
                Box::pin(handshake.await?)
            }
            None => Box::pin(socket),
        };
        Ok(Connection {
            number: self.next_number.fetch_add(1, Relaxed),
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
        self.stream.as_mut().poll_read(context, buffer)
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
