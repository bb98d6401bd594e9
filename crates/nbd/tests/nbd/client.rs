//! This crate's client, against this crate's server and against a server that breaks the protocol.

use std::io::ErrorKind;

use futures_util::FutureExt;
use futures_util::future::join_all;
use jiff::Timestamp;
use tidewater_device::{Error, Extent, PAYLOAD_BYTES_MAX, Reply, Request};
use tidewater_nbd::{Client, ClientError};
use tidewater_transport::{Revocation, Role, Security};
use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

use crate::raw::remainder;
use crate::rig::{DISK_BYTES, Server, assert_usable, noise, seeded, until};

#[tokio::test(flavor = "multi_thread")]
async fn a_thousand_callers_at_once_each_get_their_own_answer() {
    let server = Server::with_tls().await;
    let guest = Security::load(server.guest_certificate("db")).unwrap();
    let mut random = seeded();
    for uri in [server.uri("db"), server.unix_uri("db")] {
        let client = &Client::connect(&uri, &guest).await.unwrap();
        assert_eq!(
            (client.size_bytes(), client.is_read_only()),
            (DISK_BYTES, false)
        );
        let callers = (0..1000).map(|slot| {
            let offset = slot << 16;
            let length = 512 * random.u32(1..=128);
            let data = noise(&mut random, length);
            async move {
                let write = Request::Write {
                    offset,
                    data: data.clone(),
                    fua: false,
                };
                assert_eq!(client.execute(write).await, Ok(Reply::Done));
                let read = client.execute(Request::Read { offset, length }).await;
                assert!(read == Ok(Reply::Data(data)), "wrong data at {offset}");
            }
        });
        join_all(callers).await;
        assert_usable(client, PAYLOAD_BYTES_MAX).await;
    }
}

#[tokio::test]
async fn a_zeroed_range_comes_back_as_a_hole() {
    let client = Server::insecure().await.client("db").await;
    assert_usable(&client, 8192).await;
    let zero = Request::Zero {
        offset: 0,
        length: 4096,
        fua: true,
    };
    assert_eq!(client.execute(zero).await, Ok(Reply::Done));
    let expected = [true, false, true].map(|hole| Extent { length: 4096, hole });
    let extents = client
        .execute(Request::Extents {
            offset: 0,
            length: 3 * 4096,
        })
        .await;
    assert_eq!(extents, Ok(Reply::Extents(expected.into())));
}

#[tokio::test]
async fn the_devices_errors_reach_the_caller_and_the_connection_goes_on() {
    let server = Server::insecure().await;
    let client = server.client("db").await;
    let write = |offset| Request::Write {
        offset,
        data: vec![1; 512].into(),
        fua: false,
    };
    for error in [
        Error::NotOwner,
        Error::NoSpace,
        Error::Invalid {
            offset: 4096,
            length: 512,
        },
    ] {
        server.disk("db").faults.lock().insert(4096, error.clone());
        assert_eq!(client.execute(write(4096)).await, Err(error.into()));
    }
    server
        .disk("db")
        .faults
        .lock()
        .insert(4096, Error::Io("bad sector".into()));
    let failed = client
        .execute(Request::Read {
            offset: 4096,
            length: 512,
        })
        .await
        .unwrap_err();
    assert!(failed.to_string().contains("bad sector"), "{failed}");
    assert_usable(&client, 512).await;

    let frozen = server.client("frozen").await;
    assert!(frozen.is_read_only());
    assert_eq!(frozen.execute(write(0)).await, Err(Error::NotOwner.into()));
}

#[tokio::test]
async fn a_refusal_says_why() {
    let server = Server::with_tls().await;
    let guest = Security::load(server.guest_certificate("gone")).unwrap();
    for (export, security, kind, why) in [
        ("gone", &guest, ErrorKind::NotFound, "no disk is gone"),
        ("db", &guest, ErrorKind::PermissionDenied, "db is not yours"),
        (
            "db",
            &Security::insecure(),
            ErrorKind::PermissionDenied,
            "TLS is required",
        ),
    ] {
        let error = Client::connect(&server.uri(export), security)
            .await
            .unwrap_err();
        assert!(
            error.kind() == kind && error.to_string().contains(why),
            "{error:?}"
        );
    }
}

#[tokio::test]
async fn a_revoked_guest_is_cut_off_and_stays_out() {
    let server = Server::with_tls().await;
    let guest = Security::load(server.guest_certificate("db")).unwrap();
    let client = Client::connect(&server.uri("db"), &guest).await.unwrap();
    assert_usable(&client, 512).await;

    let revocation = Revocation {
        bar: None,
        role: Role::Guest,
        name: "db".into(),
        issued_until: Some(Timestamp::now()),
        serials: [].into(),
    };
    server.security.set_revoked([revocation]);
    let is_disconnected = async || client.disconnected().now_or_never().is_some();
    until("the disconnection", is_disconnected).await;
    assert_eq!(
        client.execute(Request::Flush).await,
        Err(ClientError::Disconnected)
    );
    Client::connect(&server.uri("db"), &guest)
        .await
        .unwrap_err();
}

#[tokio::test]
async fn a_call_abandoned_halfway_leaves_the_connection_usable() {
    let server = Server::insecure().await;
    let client = server.client("db").await;
    let disk = server.disk("db");
    disk.stalled.send_replace(true);
    tokio::select! {
        _ = client.execute(Request::Flush) => panic!("the disk is stalled"),
        () = until("the flush", async || disk.started.get() == 1) => {}
    }
    assert_eq!(client.execute(Request::Flush).now_or_never(), None);
    disk.stalled.send_replace(false);
    until("the flush's end", async || disk.finished.get() == 1).await;
    assert_usable(&client, 4096).await;
}

#[tokio::test]
async fn dropping_the_client_closes_its_connection() {
    let (near, far) = duplex(64);
    drop(Client::over(near));
    assert_eq!(remainder(far).await, b"");
}

#[tokio::test]
async fn a_reply_that_does_not_fit_its_request_ends_the_connection() {
    let simple = |cookie: u64| {
        [
            &[0x67, 0x44, 0x66, 0x98, 0, 0, 0, 0][..],
            &cookie.to_be_bytes(),
        ]
        .concat()
    };
    let chunk = |kind: u16, length: u32, body: &[u8]| {
        let kind = kind.to_be_bytes();
        let cookie = 1_u64.to_be_bytes();
        let length = length.to_be_bytes();
        [
            &[0x66, 0x8e, 0x33, 0xef, 0, 1][..],
            &kind,
            &cookie,
            &length,
            body,
        ]
        .concat()
    };
    let read = Request::Read {
        offset: 512,
        length: 512,
    };
    let extents = Request::Extents {
        offset: 0,
        length: 4096,
    };
    for (lie, request, reply) in [
        ("noise", &Request::Flush, vec![0xff; 32]),
        ("an unknown cookie", &Request::Flush, simple(2)),
        ("success without data", &read, simple(1)),
        ("data for a flush", &Request::Flush, chunk(1, 8, &[0; 8])),
        ("data from elsewhere", &read, chunk(1, 520, &[0; 520])),
        ("too much data", &read, chunk(1, u32::MAX, &[])),
        ("an endless error", &read, chunk(0x8001, u32::MAX, &[])),
        ("endless extents", &extents, chunk(5, u32::MAX, &[])),
        ("no extents", &extents, chunk(5, 4, &[0, 0, 0, 1])),
        (
            "an empty extent",
            &extents,
            chunk(5, 12, &[0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0]),
        ),
    ] {
        let (near, mut far) = duplex(4096);
        let client = Client::over(near);
        let liar = async {
            far.read_exact(&mut [0; 28]).await.unwrap();
            far.write_all(&reply).await.unwrap();
        };
        let (outcome, ()) = tokio::join!(client.execute(request.clone()), liar);
        assert_eq!(outcome, Err(ClientError::Disconnected), "{lie}");
    }
}
