//! Tests of a client whose controller is healthy, but has a registry that is slow to commit.

use std::time::Duration;

use tidewater_api::Client;
use tidewater_transport::Security;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

/// This is longer than a compare-and-swap is given at first.
const COMMIT: Duration = Duration::from_secs(3);

/// Answers one request. Only a change is slow.
async fn answer(mut connection: TcpStream) -> std::io::Result<()> {
    let mut method = [0; 4];
    connection.read_exact(&mut method).await?;
    if &method == b"POST" {
        tokio::time::sleep(COMMIT).await;
    }
    let response = "HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: 2\r\n\r\n[]";
    connection.write_all(response.as_bytes()).await?;
    connection.read_to_end(&mut Vec::new()).await.map(drop)
}

#[tokio::test]
async fn a_claim_that_is_repeated_gets_its_answer_from_a_slow_registry() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((connection, _)) = listener.accept().await {
            tokio::spawn(answer(connection));
        }
    });
    let client = Client::new(vec![address], &Security::insecure());
    let host = "ash".parse().unwrap();

    for _ in 0..6 {
        if client.claim_each(&host, &[]).await.is_ok() {
            return;
        }
    }
    panic!("every try was given up before its answer came");
}
