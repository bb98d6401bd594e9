//! Tests of what a client concludes when a controller rejects its certificate.

use tempfile::TempDir;
use tidewater_api::agent::RegistryMark;
use tidewater_api::{Client, ClientError};
use tidewater_transport::{Listener, Revocation, Role, Security, authority};
use tokio::io::{AsyncBufReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;

/// What a stand-in for a controller does with the operator's certificate.
#[derive(Clone, Copy, PartialEq)]
enum Verdict {
    Accepts,
    Rejects,
    /// It accepts the certificate until a change arrives, which it leaves unanswered.
    RejectsAfterChange,
}

fn issue(directory: &TempDir, role: Role, name: &str) -> Security {
    let (ca, out) = (directory.path().join("ca"), directory.path().join(name));
    authority::issue(&ca, role, name, &[], authority::DEFAULT_VALIDITY, &out).unwrap();
    Security::load(out).unwrap()
}

/// Answers the change, or the request for the registry's mark that comes before it.
async fn answer(mut connection: impl AsyncWrite + Unpin, request: &str) -> std::io::Result<()> {
    let mark = request.starts_with("GET").then(RegistryMark::default);
    let body = serde_json::to_string(&mark)?;
    let head = "HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length:";
    let response = format!("{head} {}\r\n\r\n{body}", body.len());
    connection.write_all(response.as_bytes()).await?;
    connection.shutdown().await
}

async fn serve_tls(listener: Listener, security: Security, verdict: Verdict) {
    let reject = || {
        security.set_revoked([Revocation {
            bar: None,
            role: Role::Operator,
            name: "olga".into(),
            issued_until: Some(jiff::Timestamp::MAX),
            serials: [].into(),
        }]);
    };
    if verdict == Verdict::Rejects {
        reject();
    }
    loop {
        let Ok(connection) = security.accept(listener.accept().await).await else {
            continue;
        };
        let (mut connection, mut head) = (BufReader::new(connection), String::new());
        while (connection.read_line(&mut head).await).is_ok_and(|bytes| bytes > "\r\n".len()) {}
        if verdict == Verdict::RejectsAfterChange && head.starts_with("POST") {
            reject();
        } else {
            answer(connection, &head).await.ok();
        }
    }
}

/// Sends a change under TLS to one stand-in for each of `verdicts`, in that order.
async fn send_change(verdicts: &[Verdict]) -> Result<(), ClientError> {
    let directory = TempDir::new().unwrap();
    authority::init(&directory.path().join("ca")).unwrap();
    let mut addresses = Vec::new();
    for (index, &verdict) in verdicts.iter().enumerate() {
        let security = issue(&directory, Role::Controller, &format!("number-{index}"));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        addresses.push(listener.local_addr().unwrap().to_string());
        tokio::spawn(serve_tls(listener.into(), security, verdict));
    }
    let client = Client::new(addresses, &issue(&directory, Role::Operator, "olga"));
    client.revoke_host(&"ash".parse().unwrap()).await
}

#[tokio::test]
async fn a_controller_that_rejects_the_certificate_does_not_speak_for_the_others() {
    let outcome = send_change(&[Verdict::Rejects, Verdict::Accepts]).await;

    outcome.unwrap();
}

#[tokio::test]
async fn a_change_is_refused_if_every_controller_rejects_the_certificate() {
    let outcome = send_change(&[Verdict::Rejects, Verdict::Rejects]).await;

    let is_refused = matches!(outcome, Err(ClientError::Refused { .. }));
    assert!(is_refused, "{outcome:?}");
}

#[tokio::test]
async fn a_rejected_certificate_does_not_refuse_a_change_that_may_have_arrived() {
    let outcome = send_change(&[Verdict::RejectsAfterChange]).await;

    let is_unknown = matches!(outcome, Err(ClientError::Unknown(_)));
    assert!(is_unknown, "{outcome:?}");
}
