//! A client that sends whatever it is told to. It shares no code with the one under test.

use std::net::SocketAddr;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

pub(crate) const READ: u16 = 0;
pub(crate) const WRITE: u16 = 1;
pub(crate) const DISCONNECT: u16 = 2;
pub(crate) const FLUSH: u16 = 3;
pub(crate) const TRIM: u16 = 4;
pub(crate) const BLOCK_STATUS: u16 = 7;

pub(crate) const EXPORT_NAME: u32 = 1;
pub(crate) const LIST: u32 = 3;
pub(crate) const STARTTLS: u32 = 5;
pub(crate) const GO: u32 = 7;
pub(crate) const STRUCTURED_REPLY: u32 = 8;
pub(crate) const SET_META_CONTEXT: u32 = 10;

/// Fixed newstyle, without padding.
pub(crate) const CLIENT_FLAGS: [u8; 4] = [0, 0, 0, 3];

pub(crate) fn option(option: u32, payload: &[u8]) -> Vec<u8> {
    let length = u32::try_from(payload.len()).unwrap();
    [
        b"IHAVEOPT",
        &option.to_be_bytes()[..],
        &length.to_be_bytes(),
        payload,
    ]
    .concat()
}

pub(crate) fn request(kind: u16, offset: u64, length: u32) -> Vec<u8> {
    let magic_and_flags = [0x25, 0x60, 0x95, 0x13, 0, 0];
    let kind = kind.to_be_bytes();
    let offset = offset.to_be_bytes();
    let length = length.to_be_bytes();
    [&magic_and_flags[..], &kind, b"a cookie", &offset, &length].concat()
}

pub(crate) struct Raw(pub TcpStream);

impl Raw {
    pub(crate) async fn greeted(address: SocketAddr) -> Self {
        let mut raw = Self(TcpStream::connect(address).await.unwrap());
        assert_eq!(&raw.take(18).await[..8], b"NBDMAGIC");
        raw.send(&CLIENT_FLAGS).await;
        raw
    }

    /// Connects and completes a handshake that leaves the connection with simple replies.
    pub(crate) async fn attached(address: SocketAddr, export: &str) -> Self {
        let mut raw = Self::greeted(address).await;
        raw.send(&option(EXPORT_NAME, export.as_bytes())).await;
        raw.take(10).await;
        raw
    }

    pub(crate) async fn send(&mut self, bytes: &[u8]) {
        self.0.write_all(bytes).await.unwrap();
    }

    pub(crate) async fn take(&mut self, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        self.0.read_exact(&mut bytes).await.unwrap();
        bytes
    }

    /// The kind of the next reply to an option.
    pub(crate) async fn option_reply(&mut self) -> u32 {
        self.take(12).await;
        let kind = self.0.read_u32().await.unwrap();
        let length = self.0.read_u32().await.unwrap();
        self.take(length as usize).await;
        kind
    }

    /// The error number of the next simple reply.
    pub(crate) async fn reply(&mut self) -> u32 {
        assert_eq!(self.0.read_u32().await.unwrap(), 0x6744_6698);
        let error = self.0.read_u32().await.unwrap();
        assert_eq!(self.take(8).await, b"a cookie");
        error
    }
}

/// All that arrives before the other side closes or resets the stream.
pub(crate) async fn remainder(mut stream: impl AsyncRead + Unpin) -> Vec<u8> {
    let mut bytes = Vec::new();
    let closed = tokio::time::timeout(crate::rig::TIMEOUT, stream.read_to_end(&mut bytes)).await;
    assert!(closed.is_ok(), "the stream stayed open");
    bytes
}
