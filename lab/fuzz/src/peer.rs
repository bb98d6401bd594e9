//! How a connection between agents begins, and the frames on it.

use std::sync::LazyLock;

use serde::de::DeserializeOwned;
use tidewater_agent::handshake::{PeerHello, PeerRequest, PeerResponse, read_hello};
use tidewater_mirror::wire::{FRAME_BYTES_MAX, FrameReader, FrameWriter};
use tidewater_mirror::{Message, Reply};
use tidewater_transport::{Role, Security, authority};
use tidewater_version::Version;
use tokio::io::AsyncWriteExt;
use tokio::net::UnixStream;

use crate::block_on;
use crate::stored::Raw;

/// `input` as it is, and as the value of a frame whose checksums are right.
async fn bare_and_framed(input: &[u8]) -> [Vec<u8>; 2] {
    let mut framed = Vec::new();
    FrameWriter::new(&mut framed)
        .write(&Raw(input.into()), &[])
        .await
        .expect("it is in memory");
    [input.into(), framed]
}

async fn read_all<T: DeserializeOwned>(stream: &[u8]) {
    let mut reader = FrameReader::new(stream, FRAME_BYTES_MAX);
    while reader.read::<T>().await.is_ok() {}
}

/// `input` is read as each thing that a peer may say.
pub fn frames(input: &[u8]) {
    block_on(async {
        for stream in bare_and_framed(input).await {
            read_all::<Message>(&stream).await;
            read_all::<Reply>(&stream).await;
            read_all::<PeerResponse>(&stream).await;
        }
    });
}

/// `input` is a caller's hello. The authority is new, so no client certificate proof in it may be
/// accepted.
pub fn greeting(input: &[u8]) {
    // The files are gone at once, and what was loaded from them stands.
    static HOST: LazyLock<Security> = LazyLock::new(|| {
        let directory = tempfile::tempdir().expect("a directory");
        let path = directory.path();
        let validity = authority::DEFAULT_VALIDITY;
        authority::init(path).expect("an authority");
        authority::issue(path, Role::Host, "ash", &[], validity, path).expect("a certificate");
        Security::load(path).expect("what was just issued")
    });
    block_on(async {
        let [bare, framed] = bare_and_framed(input).await;
        for stream in [
            bare,
            [b"TIDE", &Version::CURRENT.0.to_le_bytes()[..], &framed].concat(),
        ] {
            let (mut caller, called) = UnixStream::pair().expect("two sockets");
            let call = async { caller.write_all(&stream).await.and(caller.shutdown().await) };
            let (_, heard) = tokio::join!(call, async { read_hello(&mut called.into()).await });
            if let Ok(PeerHello {
                request:
                    PeerRequest::Forward {
                        cert_proof: Some(cert_proof),
                        ..
                    },
                ..
            }) = heard
            {
                HOST.verify_cert_proof(&cert_proof)
                    .expect_err("nobody has a key of this authority");
            }
        }
    });
}
