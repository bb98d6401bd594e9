//! Parts that speak different protocols turn each other away, say why, and carry on.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;

use anyhow::{Result, ensure};
use tidewater_rig::{MoveState, TIMEOUT, wait_until};

use crate::harness::{ClusterExt, with_cluster};

/// What an agent of protocol 999 says first.
const FUTURE_GREETING: &[u8; 8] = b"TIDE\xe7\x03\0\0";

#[test]
fn a_controller_tells_an_agent_of_another_protocol_what_to_do() -> Result<()> {
    with_cluster(|cluster| {
        let body = r#"{"protocol_version": 999, "the_rest": "is unlike anything known"}"#;
        let mut stream = TcpStream::connect(cluster.node("controller-0").listen_address())?;
        let head = format!(
            "POST /v1/agents/dogwood/report HTTP/1.0\r\nContent-Length: {}",
            body.len()
        );
        stream.write_all(format!("{head}\r\n\r\n{body}").as_bytes())?;
        let answer = BufReader::new(stream)
            .lines()
            .collect::<Result<String, _>>()?;
        ensure!(
            answer.contains("409") && answer.contains("dogwood speaks protocol 999"),
            "{answer}"
        );
        ensure!(answer.contains("one version at a time"), "{answer}");
        ensure!(
            cluster.cli().hosts()?.len() == 3,
            "it has joined all the same"
        );
        Ok(())
    })
}

#[test]
fn a_move_to_an_agent_of_another_protocol_says_so_and_waits_for_its_upgrade() -> Result<()> {
    with_cluster(|cluster| {
        let birch = cluster.node("birch");
        let cli = cluster.cli();
        let guest = cluster.small_disk("db", "ash")?;
        let job = cluster.hold("db", "birch")?;
        birch.kill();
        let stranger = TcpListener::bind(birch.listen_address())?;
        thread::scope(|scope| {
            scope.spawn(|| {
                for mut stream in stranger.incoming().flatten() {
                    if stream.read_exact(&mut [0; 8]).is_err() {
                        break;
                    }
                    let _ = stream.write_all(FUTURE_GREETING);
                }
            });
            let has_said_so = wait_until("the move to say why it waits", TIMEOUT, || {
                let error = cli.move_show(&job.id)?.error.unwrap_or_default();
                Ok(error.contains("speaks protocol 999") && error.contains("Upgrade the older"))
            });
            // A connection that sends nothing tells the fake agent to stop.
            TcpStream::connect(birch.listen_address())?;
            has_said_so
        })?;
        drop(stranger);

        birch.start()?;
        cli.move_complete(&job.id, &[])?;
        cli.wait_for_move(&job.id, MoveState::Completed)?;
        cluster.ensure_owner("db", "birch", &guest)
    })
}
