//! Tests of the etcd store: failing members, competing candidates, and TLS.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use rustls::{ClientConfig, RootCertStore, pki_types::PrivateKeyDer};
use tidewater_registry::{Error, Outcome, Relist, Transaction};
use tidewater_rig::{Etcd, EtcdTls};
use tokio::{sync::watch, task::JoinSet};

use crate::support::{Store, changes_until, commit, increment, open, parse, put, with_timeout};

/// A client that asks `member` first.
async fn open_through(etcd: &Etcd, member: usize) -> Store {
    let [a, b, c] = [0, 1, 2].map(|n| etcd.address((member + n) % 3));
    open(&format!("etcd://{a},{b},{c}")).await
}

/// Clients on every member race to compare-and-swap one key, while each member in turn is paused
/// and killed. Every result that they get must agree with the history that a watcher saw.
#[tokio::test(flavor = "multi_thread")]
async fn commits_continue_and_results_stay_true_while_members_are_killed_and_paused() {
    let mut etcd = Etcd::start(3);
    let watcher = open_through(&etcd, etcd.leader()).await;
    let mut watch = watcher.watch("counter", watcher.list("").await.unwrap().revision);
    let history = tokio::spawn(async move {
        let mut history = Vec::new();
        loop {
            for change in watch.next().await.unwrap() {
                let Some(value) = change.value else {
                    return history;
                };
                history.push((parse(&value), change.revision));
            }
        }
    });

    let running = Arc::new(AtomicBool::new(true));
    let wins = watch::Sender::new(0);
    let mut clients = JoinSet::new();
    for client in 0..6 {
        let store = open_through(&etcd, client % 3).await;
        let running = running.clone();
        let wins = wins.clone();
        clients.spawn(async move {
            let mut results = Vec::new();
            while running.load(SeqCst) {
                let author = format!("{client}-{}", results.len());
                let Ok(result) = increment(&store, &author).await else {
                    continue;
                };
                if let Ok(Outcome::Committed(_)) = result {
                    wins.send_modify(|wins| *wins += 1);
                }
                results.push((author, result));
            }
            results
        });
    }
    let progress = async || {
        let target = *wins.borrow() + 30;
        with_timeout(wins.subscribe().wait_for(|wins| *wins >= target))
            .await
            .unwrap();
    };
    for distance_from_leader in [0, 1] {
        progress().await;
        let paused = (etcd.leader() + distance_from_leader) % 3;
        etcd.pause(paused);
        progress().await;
        etcd.resume(paused);
        etcd.wait_until_healthy();

        let killed = (etcd.leader() + distance_from_leader) % 3;
        etcd.kill(killed);
        progress().await;
        etcd.restart(killed);
        etcd.wait_until_healthy();
    }
    running.store(false, SeqCst);
    let results = clients.join_all().await.concat();
    commit(&watcher, Transaction::new().delete("counter")).await;

    let mut applied = BTreeMap::new();
    for (expected, ((number, author), revision)) in (1..).zip(with_timeout(history).await.unwrap())
    {
        assert_eq!(number, expected, "a change was lost or repeated");
        assert_eq!(
            applied.insert(author, revision),
            None,
            "a transaction was applied twice"
        );
    }
    for (author, result) in results {
        match result {
            Ok(Outcome::Committed(revision)) => assert_eq!(applied.get(&author), Some(&revision)),
            Err(error) if error.may_have_applied() => {}
            denied => assert_eq!(applied.get(&author), None, "{author} was told {denied:?}"),
        }
    }
}

#[tokio::test]
async fn one_call_gets_past_a_member_that_is_paused() {
    let mut etcd = Etcd::start(3);
    let follower = (etcd.leader() + 1) % 3;
    let updater = open_through(&etcd, follower).await;
    let creator = open_through(&etcd, follower).await;
    let mut watch = open_through(&etcd, follower)
        .await
        .watch("", put(&creator, "a", "0").await);
    let version = put(&updater, "a", "1").await;
    changes_until(&mut watch, version).await;

    etcd.pause(follower);
    commit(
        &updater,
        Transaction::new()
            .if_unchanged("a", Some(version))
            .put("a", "2"),
    )
    .await;
    let created = commit(&creator, Transaction::new().if_absent("b").put("b", "3")).await;
    assert_eq!(changes_until(&mut watch, created).await.len(), 2);
}

/// To a client, the last member of a cluster that has lost its quorum looks like a member that is
/// cut off.
#[tokio::test]
async fn one_call_gets_past_a_member_that_is_cut_off() {
    let mut ruined = Etcd::start(3);
    let healthy = Etcd::start(1);
    let version = put(&open(&healthy.url()).await, "a", "1").await;
    ruined.kill(1);
    ruined.kill(2);

    let store = open(&format!(
        "etcd://{},{}",
        ruined.address(0),
        healthy.address(0)
    ))
    .await;
    commit(
        &store,
        Transaction::new()
            .if_unchanged("a", Some(version))
            .put("a", "2"),
    )
    .await;
}

#[tokio::test]
async fn only_a_transaction_that_was_sent_is_in_doubt() {
    let mut etcd = Etcd::start(1);
    let store = open(&etcd.url()).await;
    let cas = Transaction::new()
        .if_unchanged("a", Some(put(&store, "a", "1").await))
        .put("a", "2");

    etcd.pause(0);
    let results = tokio::join!(store.commit(cas.clone()), store.get("a"));
    assert!(
        matches!(
            results,
            (Err(Error::OutcomeUnknown(_)), Err(Error::Unavailable(_)))
        ),
        "{results:?}"
    );

    etcd.kill(0);
    let result = open(&etcd.url()).await.commit(cas).await;
    assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
}

/// The client is given as many addresses as etcd has members, but one is that of a member which has been replaced.
#[tokio::test]
async fn a_client_finds_a_member_that_has_replaced_another() {
    let mut etcd = Etcd::start(3);
    let [first, second] = [0, 1].map(|member| etcd.address(member));
    let store = open(&format!("etcd://{first},{second},{}:1", first.ip())).await;
    let until_healthy = async |troubles: usize| {
        while store.status().await.is_err() || store.troubles().await.len() != troubles {}
    };
    with_timeout(until_healthy(0)).await;

    etcd.kill(1);
    with_timeout(async { while store.get("a").await.is_err() {} }).await;
    with_timeout(until_healthy(1)).await;
}

#[tokio::test]
async fn a_refusal_gives_etcds_reason_although_another_address_is_dead() {
    let etcd = Etcd::start(1);
    let store = open(&format!("{},{}:1", etcd.url(), etcd.address(0).ip())).await;
    let version = put(&store, "a", "1").await;
    etcd.declare_full();
    let swap = Transaction::new().if_unchanged("a", Some(version));
    let (swap, create, status) = tokio::join!(
        store.commit(swap.put("a", "2")),
        store.commit(Transaction::new().put("b", "1")),
        store.status()
    );
    let errors = [swap.unwrap_err(), create.unwrap_err(), status.unwrap_err()];
    let texts = errors.map(|error| error.to_string());
    for text in texts.into_iter().chain([store.explain("nobody leads")]) {
        assert!(text.contains("database space exceeded"), "{text}");
    }
}

#[tokio::test]
async fn a_watch_does_not_skip_a_delete_that_was_compacted() {
    let etcd = Etcd::start(1);
    let store = open(&etcd.url()).await;
    let listed = put(&store, "a", "1").await;
    etcd.compact(commit(&store, Transaction::new().delete("a")).await.0);
    put(&store, "b", "2").await;
    assert_eq!(
        with_timeout(store.watch("", listed).next()).await,
        Err(Relist)
    );
}

#[tokio::test]
async fn the_leader_discards_old_history_and_keeps_the_latest() {
    let etcd = Etcd::start(1);
    let store = open(&etcd.url()).await;
    let campaign = store.campaign("ash");
    with_timeout(campaign.won()).await;
    let mut revisions = Vec::new();
    for _ in 0..1200 {
        revisions.push(put(&store, "a", "1").await);
    }
    with_timeout(async {
        while store.watch("", revisions[0]).next().await.is_ok() {
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    })
    .await;
    let recent = with_timeout(store.watch("", revisions[400]).next()).await;
    assert_eq!(recent.unwrap()[0].revision, revisions[401]);
}

#[tokio::test]
async fn a_rival_takes_over_from_a_leader_that_died() {
    let etcd = Etcd::start(1);
    let process = tokio::runtime::Runtime::new().unwrap();
    let url = etcd.url();
    let first = process
        .spawn(async move { open(&url).await.campaign("ash") })
        .await
        .unwrap();
    with_timeout(first.won()).await;
    let store = open(&etcd.url()).await;
    let second = store.campaign("birch");
    assert_eq!(store.leader().await, Ok(Some("ash".into())));

    process.shutdown_background();
    with_timeout(second.won()).await;
    assert_eq!(store.leader().await, Ok(Some("birch".into())));
}

/// The previous life goes on renewing its lease, so waiting for that to run out would hang.
#[tokio::test]
async fn a_restarted_leader_does_not_wait_for_its_old_lease() {
    let etcd = Etcd::start(1);
    let store = open(&etcd.url()).await;
    let previous_life = store.campaign("ash");
    with_timeout(previous_life.won()).await;

    let restarted = store.campaign("ash");
    with_timeout(restarted.won()).await;
    with_timeout(previous_life.lost()).await;
}

#[tokio::test]
async fn a_leader_that_cannot_renew_steps_down_and_stands_again() {
    let mut etcd = Etcd::start(1);
    let campaign = open(&etcd.url()).await.campaign("ash");
    with_timeout(campaign.won()).await;
    etcd.pause(0);
    with_timeout(campaign.lost()).await;
    etcd.resume(0);
    with_timeout(campaign.won()).await;
}

#[tokio::test]
async fn mutual_tls_lets_in_only_a_client_with_a_certificate() {
    let mut parameters = CertificateParams::default();
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    parameters
        .distinguished_name
        .push(DnType::CommonName, "authority");
    let authority = CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap();
    let issue = |name: String| {
        let key = KeyPair::generate().unwrap();
        (
            CertificateParams::new([name])
                .unwrap()
                .signed_by(&key, &authority)
                .unwrap(),
            key,
        )
    };
    let etcd = Etcd::start_with_tls(1, |address| {
        let (certificate, key) = issue(address.to_string());
        EtcdTls {
            authority: authority.pem(),
            certificate: certificate.pem(),
            key: key.serialize_pem(),
        }
    });
    let mut roots = RootCertStore::empty();
    roots.add(authority.der().clone()).unwrap();
    let tls =
        ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots);
    let (certificate, key) = issue("controller".into());
    let key = PrivateKeyDer::Pkcs8(key.serialize_der().into());
    let known = tls
        .clone()
        .with_client_auth_cert(vec![certificate.into()], key)
        .unwrap();

    let store = tidewater_registry::open(&etcd.url(), Some(known))
        .await
        .unwrap();
    let mut watch = store.watch("", put(&store, "a", "1").await);
    changes_until(&mut watch, put(&store, "a", "2").await).await;
    with_timeout(store.campaign("ash").won()).await;

    let anonymous = Some(tls.with_no_client_auth());
    let stranger = tidewater_registry::open(&etcd.url(), anonymous)
        .await
        .unwrap();
    let (read, status) = tokio::join!(stranger.get("a"), stranger.status());
    for error in [read.unwrap_err(), status.unwrap_err()] {
        assert!(error.to_string().contains("Certificate"), "{error}");
    }
}
