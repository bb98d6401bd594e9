use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;

use futures_util::future::join_all;
use serde_json::{Value, json};
use tidewater_api::Client;
use tidewater_api::agent::CasResponse;
use tidewater_ownership::{CopyId, CopyLocation, DiskRecord, Epoch, Origin};
use tidewater_transport::Security;
use tidewater_volume::storage::Reserve;
use tokio::time::timeout;

use super::*;
use crate::config::Config;

/// Answers the next request with what `response` makes of its body.
fn respond(controller: &TcpListener, response: impl FnOnce(Value) -> Value) {
    let mut connection = BufReader::new(controller.accept().unwrap().0);
    let head = connection
        .by_ref()
        .lines()
        .map(Result::unwrap)
        .take_while(|line| !line.is_empty());
    let lengths =
        head.filter_map(|line| line.strip_prefix("content-length: ")?.parse::<usize>().ok());
    let mut request = vec![0; lengths.sum()];
    connection.read_exact(&mut request).unwrap();
    let body = response(serde_json::from_slice(&request).unwrap()).to_string();
    let head = format!(
        "HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: {}",
        body.len()
    );
    write!(connection.get_mut(), "{head}\r\n\r\n{body}").unwrap();
}

/// Returns an agent's context, and the socket of its only controller.
fn connected() -> (Context, TcpListener) {
    let controller = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = controller.local_addr().unwrap();
    let flags = format!("agent --name=ash --rack=a --data=none --listen={address} --nbd={address}");
    let command = <Config as clap::Args>::augment_args(clap::Command::new("agent"));
    let config: Config =
        clap::FromArgMatches::from_arg_matches(&command.get_matches_from(flags.split(' ')))
            .unwrap();
    let client = Client::new(vec![address.to_string()], &Security::insecure());
    let context = Context::new(config, Security::insecure(), client, Reserve::default());
    (context, controller)
}

fn result(disk: DiskId, generation: u64, won: bool) -> CasResponse {
    let owner = CopyLocation {
        host: "ash".parse().unwrap(),
        copy: CopyId(1),
    };
    let record = DiskRecord::new(disk, "db".parse().unwrap(), 512, Origin::Zeroes, owner);
    let located = LocatedRecord {
        mark: RegistryMark {
            generation,
            revision: 1,
        },
        record: DiskRecord {
            generation,
            ..record
        },
        peers: BTreeMap::new(),
    };
    CasResponse {
        won,
        grant: None,
        located,
    }
}

/// Claims each of `disks` at once, and returns the disk that each result is about, and who has won.
async fn claim_all(context: &Context, disks: &[u128]) -> Vec<(u128, bool)> {
    let claim = async |disk: &u128| {
        let change = Change::Claim {
            copy: CopyId(1),
            from: Epoch(1),
            lost_writes: false,
            size_bytes: 512,
        };
        let disk = DiskId::from_u128(*disk);
        let outcome = context
            .compare_and_swap(disk, change, Position::default(), false)
            .await
            .unwrap();
        (outcome.cached_record.record.id.as_u128(), outcome.won)
    };
    join_all(disks.iter().map(claim)).await
}

/// Expects the next request to be a claim for `disk` alone, which wins.
fn grant_alone(controller: &TcpListener, disk: u128, generation: u64) {
    respond(controller, |request| {
        let request: CasRequest = serde_json::from_value(request).unwrap();
        assert_eq!(request.disk.as_u128(), disk);
        json!(result(request.disk, generation, true))
    });
}

/// Expects the next request to claim the disks in `results`, and gives each its generation and result.
fn decide_together(controller: &TcpListener, results: &[(u128, Option<(u64, bool)>)]) {
    respond(controller, |requests| {
        let requests: Vec<CasRequest> = serde_json::from_value(requests).unwrap();
        let disks = requests.iter().map(|request| request.disk.as_u128());
        assert!(disks.eq(results.iter().map(|(disk, _)| *disk)));
        Value::from_iter(results.iter().map(|&(disk, decided)| {
            json!(decided.map(|(generation, won)| result(DiskId::from_u128(disk), generation, won)))
        }))
    });
}

#[tokio::test]
async fn claims_that_wait_for_their_turn_share_a_request_unless_they_are_for_one_disk() {
    let (context, controller) = connected();
    let script = tokio::task::spawn_blocking(move || {
        grant_alone(&controller, 1, 1);
        decide_together(
            &controller,
            &[(2, Some((1, false))), (3, Some((1, true))), (4, None)],
        );
        grant_alone(&controller, 4, 1);
        grant_alone(&controller, 3, 1);
    });
    let claims = async { Ok(claim_all(&context, &[1, 2, 3, 4, 3]).await) };
    let ((), outcomes) = tokio::try_join!(script, claims).unwrap();
    assert_eq!(
        outcomes,
        [(1, true), (2, false), (3, true), (4, true), (3, true)]
    );
}

#[tokio::test]
async fn a_shared_result_from_the_lost_registry_is_void_too() {
    let (context, controller) = connected();
    *context.reports_to.lock() = 2;
    std::thread::spawn(move || {
        grant_alone(&controller, 1, 2);
        decide_together(&controller, &[(2, Some((2, true))), (3, Some((1, false)))]);
        grant_alone(&controller, 3, 2);
    });
    let outcomes = timeout(Duration::from_secs(10), claim_all(&context, &[1, 2, 3])).await;
    assert_eq!(outcomes.unwrap(), [(1, true), (2, true), (3, true)]);
}

#[tokio::test]
async fn a_result_from_the_lost_registry_is_void_once_the_restored_one_has_taken_a_report() {
    let (context, controller) = connected();
    *context.reports_to.lock() = 2;
    std::thread::spawn(move || {
        for (generation, won) in [(1, true), (2, false)] {
            respond(&controller, |_| {
                json!(result(DiskId::nil(), generation, won))
            });
        }
    });
    let change = Change::PromoteRebuilt {
        copy: CopyId(2),
        from: Epoch(1),
    };
    let outcome = context
        .compare_and_swap(DiskId::nil(), change, Position::default(), true)
        .await
        .unwrap();
    assert!(!outcome.won);
    assert_eq!(outcome.cached_record.record.generation, 2);
}
