//! Clients that send malformed input, stall or flood must not affect other clients.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tidewater_device::PAYLOAD_BYTES_MAX;
use tidewater_nbd::{CONNECTIONS_PER_EXPORT_MAX, Client, serve_stream};
use tidewater_transport::Security;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;

use crate::raw::*;
use crate::rig::{DISK_BYTES, Disks, Server, assert_usable, seeded, until};

const EINVAL: u32 = 22;
const ENOSPC: u32 = 28;
const ACKNOWLEDGED: u32 = 1;
const UNSUPPORTED: u32 = 1 << 31 | 1;
const INVALID: u32 = 1 << 31 | 3;
const TLS_REQUIRED: u32 = 1 << 31 | 5;

#[tokio::test]
async fn a_bad_request_gets_an_error_and_never_reaches_the_disk() {
    let server = Server::insecure().await;
    let mut raw = Raw::attached(server.address, "db").await;
    let too_long = PAYLOAD_BYTES_MAX + 512;
    for (kind, offset, length, error) in [
        (READ, 0, 0, EINVAL),
        (READ, 1, 512, EINVAL),
        (READ, 0, too_long, EINVAL),
        (READ, 0, u32::MAX, EINVAL),
        (READ, u64::MAX - 511, 1024, EINVAL),
        (WRITE, 0, 100, EINVAL),
        (WRITE, 0, too_long, EINVAL),
        (WRITE, DISK_BYTES - 512, 1024, ENOSPC),
        (WRITE, u64::MAX - 511, 1024, ENOSPC),
        (TRIM, 512, u32::MAX - 511, EINVAL),
        (BLOCK_STATUS, 0, 512, EINVAL),
        (999, 0, 512, EINVAL),
    ] {
        raw.send(&request(kind, offset, length)).await;
        if kind == WRITE {
            raw.send(&vec![1; length as usize]).await;
        }
        assert_eq!(
            raw.reply().await,
            error,
            "command {kind}, {length} bytes at {offset}"
        );
    }
    let mut unknown_flag = request(READ, 0, 512);
    unknown_flag[4] = 0x80;
    raw.send(&unknown_flag).await;
    assert_eq!(raw.reply().await, EINVAL);
    assert_eq!(server.disk("db").started.get(), 0);

    raw.send(&request(READ, 0, 512)).await;
    assert_eq!((raw.reply().await, raw.take(512).await), (0, vec![0; 512]));
}

#[tokio::test]
async fn a_malformed_option_is_refused_and_an_enormous_one_ends_the_handshake() {
    let server = Server::insecure().await;
    let mut raw = Raw::greeted(server.address).await;
    for (number, payload, reply) in [
        (999, &b"anything"[..], UNSUPPORTED),
        (LIST, b"x", INVALID),
        (GO, b"", INVALID),
        (GO, b"\xff\xff\xff\xffdb\0\0", INVALID),
        (GO, b"\0\0\0\x02db\xff\xff", INVALID),
        (GO, b"\0\0\0\x02\xff\xfe\0\0", INVALID),
        (STRUCTURED_REPLY, b"", ACKNOWLEDGED),
        (SET_META_CONTEXT, b"\0\0\0\x02db\xff\xff\xff\xff", INVALID),
    ] {
        raw.send(&option(number, payload)).await;
        assert_eq!(
            raw.option_reply().await,
            reply,
            "option {number}: {payload:?}"
        );
    }
    raw.send(b"IHAVEOPT\0\0\0\x07\xff\xff\xff\xff").await;
    assert_eq!(remainder(raw.0).await, b"");
}

#[tokio::test]
async fn nothing_sent_in_the_clear_gets_past_tls() {
    let server = Server::with_tls().await;
    let mut raw = Raw::greeted(server.address).await;
    raw.send(&option(LIST, b"")).await;
    assert_eq!(raw.option_reply().await, TLS_REQUIRED);
    raw.send(&option(EXPORT_NAME, b"db")).await;
    assert_eq!(remainder(raw.0).await, b"");

    let mut raw = Raw::greeted(server.address).await;
    raw.send(
        &[
            option(STARTTLS, b""),
            option(EXPORT_NAME, b"db"),
            request(FLUSH, 0, 0),
        ]
        .concat(),
    )
    .await;
    remainder(raw.0).await;
    assert_eq!(server.disk("db").started.get(), 0);
}

/// A whole valid session, whose one write ends with its last byte.
fn session() -> Vec<u8> {
    let parts: [&[u8]; _] = [
        &CLIENT_FLAGS,
        &option(LIST, b""),
        &option(STRUCTURED_REPLY, b""),
        &option(
            SET_META_CONTEXT,
            b"\0\0\0\x02db\0\0\0\x01\0\0\0\x0fbase:allocation",
        ),
        &option(GO, b"\0\0\0\x02db\0\0"),
        &request(READ, 0, 512),
        &request(BLOCK_STATUS, 0, 4096),
        &request(TRIM, 4096, 4096),
        &request(WRITE, 0, 512),
        &[7; 512],
    ];
    parts.concat()
}

/// Returns the disk's first sector after a client has sent `input` and hung up.
async fn replay(input: &[u8]) -> Vec<u8> {
    let disks = Disks::new();
    // Most inputs are malformed, so an error is expected. The callers check only the disk.
    let _outcome = serve_stream(tokio::io::join(input, tokio::io::sink()), disks.clone()).await;
    disks.0["db"].read(0, 512)
}

#[tokio::test]
async fn a_session_cut_short_anywhere_writes_nothing() {
    let session = session();
    assert_eq!(replay(&session).await, [7; 512]);
    for length in 0..session.len() {
        assert_eq!(
            replay(&session[..length]).await,
            [0; 512],
            "cut at {length}"
        );
    }
}

#[tokio::test]
async fn no_corruption_of_a_session_crashes_or_hangs_the_server() {
    let mut random = seeded();
    for _ in 0..5000 {
        let mut session = session();
        for _ in 0..random.usize(1..4) {
            let before_payload = random.usize(..session.len() - 512);
            session[before_payload] = random.u8(..);
        }
        replay(&session).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn thousands_of_idle_sockets_lock_nobody_out() {
    let files = getrlimit(Resource::Nofile).maximum;
    setrlimit(
        Resource::Nofile,
        Rlimit {
            current: files,
            maximum: files,
        },
    )
    .unwrap();
    let server = Server::insecure().await;
    let earlier = server.client("db").await;
    let mut idle = Vec::new();
    for _ in 0..3000 {
        let mut socket = TcpStream::connect(server.address).await.unwrap();
        socket.read_exact(&mut [0; 18]).await.unwrap();
        idle.push(socket);
    }
    assert_usable(&server.client("db").await, 4096).await;
    assert_usable(&earlier, 4096).await;
    assert_eq!(remainder(&mut idle[0]).await, b"");
}

#[tokio::test]
async fn one_guest_cannot_take_every_connection() {
    let server = Server::insecure().await;
    let mut greedy = Vec::new();
    for _ in 0..CONNECTIONS_PER_EXPORT_MAX {
        greedy.push(server.client("db").await);
    }
    let another = async || Client::connect(&server.uri("db"), &Security::insecure()).await;
    let refused = another().await.unwrap_err();
    assert!(refused.to_string().contains("close some"), "{refused}");
    assert_usable(&server.client("web").await, 4096).await;

    greedy.pop();
    until("a free place", async || another().await.is_ok()).await;
}
