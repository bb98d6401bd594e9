use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;

use tidewater_api::Client;
use tidewater_api::agent::CasResponse;
use tidewater_ownership::{CopyId, CopyLocation, DiskRecord, Epoch, Origin};
use tidewater_transport::Security;
use tidewater_volume::storage::Reserve;

use super::*;
use crate::config::Config;

/// Gives the next request `answer`.
fn respond(controller: &TcpListener, response: &CasResponse) {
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
    let body = serde_json::to_string(response).unwrap();
    let head = format!(
        "HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: {}",
        body.len()
    );
    write!(connection.get_mut(), "{head}\r\n\r\n{body}").unwrap();
}

#[tokio::test]
async fn a_result_from_the_lost_registry_is_void_once_the_restored_one_has_taken_a_report() {
    let controller = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = controller.local_addr().unwrap();
    let flags = format!("agent --name=ash --rack=a --data=none --listen={address} --nbd={address}");
    let command = <Config as clap::Args>::augment_args(clap::Command::new("agent"));
    let config: Config =
        clap::FromArgMatches::from_arg_matches(&command.get_matches_from(flags.split(' ')))
            .unwrap();
    let owner = CopyLocation {
        host: config.name.clone(),
        copy: CopyId(1),
    };
    let record = DiskRecord::new(
        DiskId::nil(),
        "db".parse().unwrap(),
        512,
        Origin::Zeroes,
        owner,
    );
    let client = Client::new(vec![address.to_string()], &Security::insecure());
    let context = Context::new(config, Security::insecure(), client, Reserve::default());

    *context.reports_to.lock() = 2;
    std::thread::spawn(move || {
        for (generation, won) in [(1, true), (2, false)] {
            let mark = RegistryMark {
                generation,
                revision: 1,
            };
            let located = LocatedRecord {
                mark,
                record: DiskRecord {
                    generation,
                    ..record.clone()
                },
                peers: BTreeMap::new(),
            };
            respond(
                &controller,
                &CasResponse {
                    won,
                    grant: None,
                    located,
                },
            );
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
