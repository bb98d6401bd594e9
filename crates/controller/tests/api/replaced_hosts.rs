//! A host's name is given to a new machine, and the old one comes back.

use tidewater_api::agent::{AgentId, AgentKey, CasRequest, this_boot};
use tidewater_api::{Client, ClientError, ProblemKind};
use tidewater_ownership::Change;

use crate::agent::Agent;
use crate::cluster::{Cluster, name, until};

on_both_registries!(
    a_machine_that_was_replaced_at_its_own_address_cannot_claim_a_disk,
    the_libvirt_service_of_a_machine_that_was_replaced_is_not_heard,
);

/// Starts the agent `elm` on the machine with this `number`, and returns once it has registered.
async fn install(cluster: &mut Cluster, number: u64) -> Client {
    let mut agent = Agent::new("elm", "e", cluster.new_client(&cluster.security));
    let key = AgentKey::new(number, &agent.registration);
    agent.client = agent.client.clone().with_key(key);
    agent.script(move |report| {
        report.agent = Some(AgentId {
            directory: number,
            boot: number,
        });
    });
    agent.start();
    let client = agent.client.clone();
    cluster.agents.insert("elm", agent);
    until(async || client.orders(&name("elm"), None).await.ok()).await;
    client
}

async fn a_machine_that_was_replaced_at_its_own_address_cannot_claim_a_disk(mut cluster: Cluster) {
    let old = install(&mut cluster, 1).await;
    cluster.agent("elm").stop().await;
    install(&mut cluster, 2).await;
    cluster.create("db", "elm").await;

    let record = cluster.record("db").await;
    let claim = CasRequest {
        disk: record.id,
        change: Change::Claim {
            copy: record.owner.copy,
            from: record.epoch,
            lost_writes: false,
            size_bytes: record.size_bytes,
        },
        seen: Default::default(),
        position: Default::default(),
    };
    let answer = until(
        async || match old.compare_and_swap(&name("elm"), &claim).await {
            Err(ClientError::Unknown(_)) => None,
            answer => Some(answer),
        },
    )
    .await;
    let is_refused = matches!(
        answer,
        Err(ClientError::Refused {
            kind: ProblemKind::Superseded,
            ..
        })
    );
    assert!(is_refused, "{answer:?}");
    assert_eq!(cluster.record("db").await.epoch, record.epoch);
}

async fn the_libvirt_service_of_a_machine_that_was_replaced_is_not_heard(mut cluster: Cluster) {
    install(&mut cluster, 2).await;
    // This process plays the old machine.
    let mut old = Agent::new("elm", "e", cluster.client.clone());
    old.registration.peer_address = "elsewhere:7001".to_owned();
    old.script(|report| {
        report.agent = Some(AgentId {
            directory: 1,
            boot: this_boot(),
        });
    });
    old.start();
    until(async || old.state.lock().refusal.clone()).await;

    let (client, elm) = (&cluster.client, name("elm"));
    until(async || {
        let answer = client.report_domains(&elm, &Default::default()).await;
        let why = answer.expect_err("the report was taken").to_string();
        why.contains("another machine is elm").then_some(())
    })
    .await;
}
