//! Both ends of NBD: the server that guests reach, and the client that forwards to an owner.

use std::sync::Arc;

use bytes::Bytes;
use tidewater_device::{BlockDevice, Error, Extent, Reply, Request};
use tidewater_nbd::{Client, Exports, Peer, Refusal, serve_stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::block_on;
use crate::may_fail;

/// A disk of zeroes that insists on checked requests.
struct Strict {
    is_read_only: bool,
}

struct TwoDisks;

impl BlockDevice for Strict {
    fn size_bytes(&self) -> u64 {
        1 << 20
    }

    fn is_read_only(&self) -> bool {
        self.is_read_only
    }

    async fn execute(&self, request: Request) -> Result<Reply, Error> {
        request
            .check(self)
            .expect("only valid requests reach a disk");
        Ok(match request {
            Request::Read { length, .. } => Reply::Data(vec![0; length as usize].into()),
            Request::Extents { length, .. } => Reply::Extents(vec![Extent { length, hole: true }]),
            Request::Zero { fua: true, .. } => return Err(Error::NotOwner),
            Request::Write { .. } | Request::Zero { .. } | Request::Flush => Reply::Done,
        })
    }
}

impl Exports for TwoDisks {
    type Device = Strict;

    fn list(&self, _peer: &Peer) -> Vec<String> {
        vec!["db".into(), "ro".into()]
    }

    async fn open(&self, name: &str, peer: &Peer) -> Result<Strict, Refusal> {
        let is_listed = self.list(peer).iter().any(|listed| listed == name);
        is_listed
            .then(|| Strict {
                is_read_only: name == "ro",
            })
            .ok_or(Refusal::NotFound(name.into()))
    }
}

/// `input` is all that a guest sends.
pub fn nbd_server(input: &[u8]) {
    may_fail(block_on(serve_stream(
        tokio::io::join(input, tokio::io::sink()),
        Arc::new(TwoDisks),
    )));
}

/// `input` is all that an owner answers to one request of each kind. Whatever the client takes from
/// it goes to a guest, so it must fit the request.
pub fn nbd_client(input: &[u8]) {
    const LENGTH: u32 = 512;
    let requests = [
        Request::Read {
            offset: 512,
            length: LENGTH,
        },
        Request::Extents {
            offset: 0,
            length: LENGTH.into(),
        },
        Request::Write {
            offset: 0,
            data: Bytes::from_static(&[1; 512]),
            fua: false,
        },
        Request::Flush,
    ];
    block_on(async {
        let (near, mut far) = tokio::io::duplex(8192);
        let client = Client::over(near);
        let ask = async |request: &Request| match (request, client.execute(request.clone()).await) {
            (Request::Read { .. }, Ok(Reply::Data(data))) => assert_eq!(data.len(), 512),
            (Request::Extents { length, .. }, Ok(Reply::Extents(extents))) => {
                assert!(extents.iter().all(|extent| extent.length > 0));
                assert!((1..=*length).contains(&extents.iter().map(|extent| extent.length).sum()));
            }
            (Request::Write { .. } | Request::Flush, Ok(Reply::Done)) | (_, Err(_)) => {}
            (_, Ok(reply)) => panic!("{request:?} was answered with {reply:?}"),
        };
        let answer = async {
            may_fail(far.read_u8().await);
            may_fail(far.write_all(input).await);
            may_fail(far.shutdown().await);
        };
        tokio::join!(
            futures_util::future::join_all(requests.iter().map(ask)),
            answer
        );
    });
}
