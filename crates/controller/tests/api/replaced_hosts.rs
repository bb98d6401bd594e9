//! A host's name is given to a new machine, and the old one comes back.

use tidewater_api::agent::{AgentId, AgentKey, CasRequest, this_boot};
use tidewater_api::{Client, ClientError, ProblemKind};
use tidewater_ownership::Change;

use crate::agent::Agent;
use crate::cluster::{Cluster, Kind, name, patiently, until};

on_both_registries!(
    a_machine_that_was_replaced_at_its_own_address_cannot_claim_a_disk,
    a_machine_that_was_replaced_does_not_get_the_name_back_while_its_successor_is_down,
    a_machine_that_was_replaced_at_its_own_address_and_boots_again_is_turned_away,
    a_directory_gets_the_name_back_on_the_registered_machine,
    only_the_registered_machine_gets_a_former_directory_in_at_the_registered_address,
    a_clone_does_not_take_the_name_back_from_a_successor_that_has_owned_a_disk,
    a_directory_gets_the_name_back_in_the_boot_in_which_it_lost_it,
    a_host_keeps_its_name_at_a_new_address,
    a_copy_of_the_registered_directory_on_another_machine_is_turned_away,
    a_machine_that_was_replaced_is_turned_away_although_it_was_the_last_to_be_heard,
    a_machine_that_cannot_be_told_from_its_clone_is_turned_away_at_a_new_address,
    a_clone_with_other_network_cards_is_turned_away_at_the_registered_address,
    a_host_keeps_its_name_while_it_has_one_of_its_network_cards,
    an_agent_that_holds_the_lock_of_the_last_one_keeps_the_name_at_a_new_address,
    a_clone_does_not_take_the_name_back_from_a_successor_that_has_guests,
    a_clone_of_a_running_machine_is_turned_away_although_it_has_the_same_lock,
    a_dead_host_with_no_attachment_left_counts_as_off_on_purpose_once_it_is_cordoned,
    a_restore_does_not_give_the_name_back_to_a_machine_that_was_replaced,
    a_removal_does_not_give_the_name_back_to_a_machine_that_was_replaced,
    a_machine_that_was_removed_does_not_oust_one_that_has_joined_again,
    the_libvirt_service_of_a_machine_that_was_replaced_is_not_heard,
);

/// The one machine with an id that has no network card.
const CARDLESS: u64 = 99;

/// Starts an agent `elm` at `address`, with the directory and the boot of this `number`.
fn start(cluster: &Cluster, number: u64, address: &str) -> Agent {
    start_on(cluster, None, number, address)
}

/// Like [`start`], on a `machine` that may have an id.
fn start_on(cluster: &Cluster, machine: Option<u64>, number: u64, address: &str) -> Agent {
    let mut agent = prepare_on(cluster, machine, number, address);
    agent.start();
    agent
}

/// Like [`start_on`], but leaves the agent stopped.
fn prepare_on(cluster: &Cluster, machine: Option<u64>, number: u64, address: &str) -> Agent {
    let id = AgentId {
        directory: number,
        boot: number,
        machine,
        cards: machine.into_iter().filter(|it| *it != CARDLESS).collect(),
        lock: None,
    };
    prepare_as(cluster, id, address)
}

/// Prepares an agent `elm` at `address` that reports this `id`.
fn prepare_as(cluster: &Cluster, id: AgentId, address: &str) -> Agent {
    let mut agent = Agent::new("elm", "e", cluster.new_client(&cluster.security));
    agent.registration.peer_address = address.to_owned();
    let key = AgentKey::new(id.directory, id.machine, &agent.registration);
    agent.client = agent.client.clone().with_key(key);
    agent.script(move |report| report.agent = Some(id.clone()));
    agent
}

/// Like [`start`] at the usual address, and returns once the agent has registered.
async fn install(cluster: &mut Cluster, number: u64) -> Client {
    install_on(cluster, None, number).await
}

/// Like [`install`], on a `machine` that may have an id.
async fn install_on(cluster: &mut Cluster, machine: Option<u64>, number: u64) -> Client {
    let agent = start_on(cluster, machine, number, "elm:7001");
    let client = agent.client.clone();
    cluster.agents.insert("elm", agent);
    until(async || client.orders(&name("elm"), None).await.ok()).await;
    // A successor gets orders before its first report has been taken, and until then the host is down.
    until(async || cluster.host("elm").await.up.then_some(())).await;
    client
}

async fn a_machine_that_was_replaced_at_its_own_address_cannot_claim_a_disk(mut cluster: Cluster) {
    let old = install(&mut cluster, 1).await;
    cluster.agent("elm").stop().await;
    install(&mut cluster, 2).await;
    cluster.create("db", "elm").await;

    expect_no_claim(&cluster, &old).await;
}

/// Checks that the agent with the client `old` cannot claim the next epoch of `db`.
async fn expect_no_claim(cluster: &Cluster, old: &Client) {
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

/// Waits until `agent` is told that it has been superseded, and fails if it gets the name instead.
async fn expect_superseded(agent: &Agent) {
    let refusal = until(async || {
        let state = agent.state.lock();
        assert_eq!(state.orders.token, 0, "it has been given orders");
        state.refusal.clone()
    });
    let refusal = refusal.await;
    let ClientError::Refused { kind, .. } = refusal else {
        panic!("{refusal}");
    };
    assert_eq!(kind, ProblemKind::Superseded);
}

async fn a_machine_that_was_replaced_does_not_get_the_name_back_while_its_successor_is_down(
    mut cluster: Cluster,
) {
    let mut old = start(&cluster, 1, "elsewhere:7001");
    until(async || old.client.orders(&name("elm"), None).await.ok()).await;
    old.stop().await;
    until(async || (!cluster.host("elm").await.up).then_some(())).await;
    install(&mut cluster, 2).await;
    cluster.stop_until_down("elm").await;

    expect_superseded(&start(&cluster, 1, "elsewhere:7001")).await;
}

async fn a_machine_that_was_replaced_at_its_own_address_and_boots_again_is_turned_away(
    mut cluster: Cluster,
) {
    install(&mut cluster, 1).await;
    cluster.agent("elm").stop().await;
    install(&mut cluster, 2).await;

    expect_superseded(&start(&cluster, 1, "elm:7001")).await;
}

/// The machine has booted once without the drive that holds its data directory.
async fn a_directory_gets_the_name_back_on_the_registered_machine(mut cluster: Cluster) {
    install(&mut cluster, 1).await;
    for number in [2, 1] {
        cluster.agent("elm").stop().await;
        install(&mut cluster, number).await;
        assert!(cluster.agents["elm"].state.lock().refusal.is_none());
    }
}

async fn only_the_registered_machine_gets_a_former_directory_in_at_the_registered_address(
    mut cluster: Cluster,
) {
    install_on(&mut cluster, Some(1), 1).await;
    cluster.agent("elm").stop().await;
    install_on(&mut cluster, Some(2), 2).await;
    cluster.stop_until_down("elm").await;

    let mut old = start_on(&cluster, Some(1), 1, "elm:7001");
    expect_superseded(&old).await;
    old.stop().await;

    // The old machine's drive is moved to the new machine.
    install_on(&mut cluster, Some(2), 1).await;
}

async fn a_machine_that_was_replaced_is_turned_away_although_it_was_the_last_to_be_heard(
    mut cluster: Cluster,
) {
    install_on(&mut cluster, Some(1), 1).await;
    cluster.stop_until_down("elm").await;
    // The successor is registered, and dies before its first report has been taken.
    let stored = cluster.registry.get("host/elm").await.unwrap().unwrap();
    let mut entry: serde_json::Value = serde_json::from_slice(&stored.value).unwrap();
    (entry["directory"], entry["machine"]) = (2.into(), 2.into());
    entry["former_directories"] = [1].into();
    let edit = tidewater_registry::Transaction::new().put("head", "");
    let edit = edit.put("host/elm", entry.to_string());
    let _unconditional = cluster.registry.commit(edit).await.unwrap();
    let key = AgentKey::new(2, Some(2), &cluster.agents["elm"].registration);
    let successor = cluster.client.clone().with_key(key);
    until(async || successor.orders(&name("elm"), None).await.ok()).await;

    expect_superseded(&start_on(&cluster, Some(1), 1, "elm:7001")).await;
}

/// Gives the name to the directory 1 and then to the directory 2, which gets a disk and goes down. Both have
/// the same address and machine id.
async fn replace_by_clone(cluster: &mut Cluster) {
    install_on(cluster, Some(1), 1).await;
    cluster.agent("elm").stop().await;
    install_on(cluster, Some(1), 2).await;
    cluster.create("db", "elm").await;
    cluster.stop_until_down("elm").await;
}

async fn a_clone_does_not_take_the_name_back_from_a_successor_that_has_owned_a_disk(
    mut cluster: Cluster,
) {
    replace_by_clone(&mut cluster).await;
    expect_superseded(&start_on(&cluster, Some(1), 1, "elm:7001")).await;
}

/// The drive that holds the data directory was mounted late.
async fn a_directory_gets_the_name_back_in_the_boot_in_which_it_lost_it(mut cluster: Cluster) {
    replace_by_clone(&mut cluster).await;
    let mut agent = prepare_on(&cluster, Some(1), 1, "elm:7001");
    agent.script(|report| {
        report.agent = Some(AgentId {
            directory: 1,
            boot: 2,
            machine: Some(1),
            cards: [1].into(),
            lock: None,
        });
    });
    agent.start();
    until(async || agent.client.orders(&name("elm"), None).await.ok()).await;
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
            ..Default::default()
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

/// Lets the machine 1 have the name, at another address. Returns its agent, which has been stopped.
async fn former_machine(cluster: &Cluster) -> Agent {
    let mut old = start(cluster, 1, "elsewhere:7001");
    until(async || old.state.lock().standing).await;
    old.stop().await;
    old.state.lock().orders = Default::default();
    until(async || (!cluster.host("elm").await.up).then_some(())).await;
    old
}

/// Registers the directory 1 on the machine `original`. Once that is down, starts the same directory on
/// `machine`, at another address.
async fn restart_elsewhere(cluster: &Cluster, original: u64, machine: u64) -> Agent {
    let mut first = start_on(cluster, Some(original), 1, "elm:7001");
    let standing = until(async || first.state.lock().standing).await;
    first.stop().await;
    until(async || (!cluster.host("elm").await.up).then_some(())).await;
    let mut second = prepare_on(cluster, Some(machine), 1, "elsewhere:7001");
    second.state.lock().standing = Some(standing);
    second.start();
    second
}

async fn a_host_keeps_its_name_at_a_new_address(cluster: Cluster) {
    let agent = restart_elsewhere(&cluster, 1, 1).await;

    until(async || {
        let state = agent.state.lock();
        assert_eq!(state.refusal, None);
        (state.orders.token != 0).then_some(())
    })
    .await;
}

async fn a_copy_of_the_registered_directory_on_another_machine_is_turned_away(cluster: Cluster) {
    expect_superseded(&restart_elsewhere(&cluster, 1, 2).await).await;
}

async fn a_machine_that_cannot_be_told_from_its_clone_is_turned_away_at_a_new_address(
    cluster: Cluster,
) {
    expect_superseded(&restart_elsewhere(&cluster, CARDLESS, CARDLESS).await).await;
}

/// Registers an agent with the id `before`, stops it, and starts one with the id `after` at `address`.
async fn restart_as(cluster: &Cluster, before: AgentId, after: AgentId, address: &str) -> Agent {
    let mut first = prepare_as(cluster, before, "elm:7001");
    first.start();
    let standing = until(async || first.state.lock().standing).await;
    first.stop().await;
    let mut second = prepare_as(cluster, after, address);
    second.state.lock().standing = Some(standing);
    second.start();
    second
}

/// The id of the directory 1 on a machine with these network `cards`, where it has this `lock`.
fn with_cards(cards: &[u64], lock: u64) -> AgentId {
    AgentId {
        directory: 1,
        boot: 1,
        machine: Some(cards.iter().sum()),
        cards: cards.iter().copied().collect(),
        lock: Some(lock),
    }
}

/// Waits until `agent` has orders, and fails if it is refused instead.
async fn expect_orders(agent: &Agent) {
    until(async || {
        let state = agent.state.lock();
        assert_eq!(state.refusal, None);
        (state.orders.token != 0).then_some(())
    })
    .await;
}

async fn a_clone_with_other_network_cards_is_turned_away_at_the_registered_address(
    mut cluster: Cluster,
) {
    let original = install_on(&mut cluster, Some(1), 1).await;
    cluster.create("db", "elm").await;
    cluster.agent("elm").stop().await;

    let clone = start_on(&cluster, Some(2), 1, "elm:7001");
    expect_superseded(&clone).await;
    expect_no_claim(&cluster, &clone.client).await;
    until(async || original.orders(&name("elm"), None).await.ok()).await;
}

async fn a_host_keeps_its_name_while_it_has_one_of_its_network_cards(cluster: Cluster) {
    let (before, after) = (with_cards(&[1, 2], 1), with_cards(&[2, 3], 2));
    expect_orders(&restart_as(&cluster, before, after, "elm:7001").await).await;
}

async fn an_agent_that_holds_the_lock_of_the_last_one_keeps_the_name_at_a_new_address(
    cluster: Cluster,
) {
    let container = with_cards(&[], 1);
    let mut agent = restart_as(&cluster, container.clone(), container, "elsewhere:7001").await;
    expect_orders(&agent).await;
    agent.stop().await;

    let mut clone = prepare_as(&cluster, with_cards(&[], 2), "third:7001");
    clone.start();
    expect_superseded(&clone).await;
}

async fn a_clone_of_a_running_machine_is_turned_away_although_it_has_the_same_lock(
    cluster: Cluster,
) {
    let (original, clone) = (with_cards(&[1], 1), with_cards(&[2], 1));
    expect_superseded(&restart_as(&cluster, original, clone, "elsewhere:7001").await).await;
}

/// Gives `elm`, which has the directory 2 on the machine 1, a guest whose disk is elsewhere. Then stops it.
async fn fall_silent_with_a_guest(cluster: &mut Cluster) {
    cluster.create("db", "ash").await;
    cluster.agents["elm"].script(|report| {
        report.guests.insert(name("db"), 1);
        report.agent = Some(AgentId {
            directory: 2,
            boot: 2,
            ..with_cards(&[1], 1)
        });
    });
    until(async || {
        let stored = cluster.registry.get("host/elm").await.ok()??;
        let entry: serde_json::Value = serde_json::from_slice(&stored.value).unwrap();
        (entry["has_guests"] == true).then_some(())
    })
    .await;
    cluster.stop_until_down("elm").await;
}

async fn a_dead_host_with_no_attachment_left_counts_as_off_on_purpose_once_it_is_cordoned(
    mut cluster: Cluster,
) {
    install_on(&mut cluster, Some(1), 2).await;
    fall_silent_with_a_guest(&mut cluster).await;
    let kind = tidewater_api::AlertKind::HostDown;
    until(async || cluster.alert(kind).await).await;

    cluster.client.cordon_host(&name("elm")).await.unwrap();
    until(async || cluster.alert(kind).await.is_none().then_some(())).await;
}

async fn a_clone_does_not_take_the_name_back_from_a_successor_that_has_guests(
    mut cluster: Cluster,
) {
    install_on(&mut cluster, Some(1), 1).await;
    cluster.agent("elm").stop().await;
    install_on(&mut cluster, Some(1), 2).await;
    fall_silent_with_a_guest(&mut cluster).await;

    expect_superseded(&start_on(&cluster, Some(1), 1, "elm:7001")).await;
}

async fn a_restore_does_not_give_the_name_back_to_a_machine_that_was_replaced(
    mut cluster: Cluster,
) {
    let mut old = former_machine(&cluster).await;
    let backup = cluster.backup().await;
    let new = install(&mut cluster, 2).await;
    until(async || cluster.agents["elm"].state.lock().standing).await;
    cluster.agent("elm").stop().await;

    // The old machine is heard first.
    cluster.restore(Some(&backup)).await;
    old.start();
    until(async || old.client.orders(&name("elm"), None).await.ok()).await;
    cluster.agent("elm").start();
    until(async || {
        assert!(cluster.agents["elm"].state.lock().refusal.is_none());
        old.state.lock().refusal.clone()
    })
    .await;
    until(async || new.orders(&name("elm"), None).await.ok()).await;
}

async fn a_machine_that_was_removed_does_not_oust_one_that_has_joined_again(mut cluster: Cluster) {
    let mut first = former_machine(&cluster).await;
    let mut second = start(&cluster, 2, "elm:7001");
    until(async || second.state.lock().standing).await;
    second.stop().await;
    second.state.lock().orders = Default::default();
    until(async || (!cluster.host("elm").await.up).then_some(())).await;
    cluster.client.remove_host(&name("elm")).await.unwrap();
    cluster.start_cold().await;
    first.start();
    until(async || first.client.orders(&name("elm"), None).await.ok()).await;

    second.state.lock().refusal = None;
    second.start();
    expect_superseded(&second).await;
}

async fn a_removal_does_not_give_the_name_back_to_a_machine_that_was_replaced(
    mut cluster: Cluster,
) {
    let mut old = former_machine(&cluster).await;
    cluster.client.remove_host(&name("elm")).await.unwrap();
    install(&mut cluster, 2).await;
    cluster.stop_until_down("elm").await;

    old.start();
    expect_superseded(&old).await;
}

#[tokio::test]
async fn of_agents_that_join_under_one_name_at_once_only_one_gets_it() {
    patiently(async {
        let cluster = Cluster::start(Kind::Embedded).await;
        let start = |number| {
            let mut agent = Agent::new("twin", "a", cluster.new_client(&cluster.security));
            agent.registration.peer_address = format!("twin-{number}:7001");
            agent.start();
            agent
        };
        let agents = Vec::from_iter((0..4).map(start));

        let winner = until(async || {
            let accepted = agents.iter().filter(|it| it.state.lock().refusal.is_none());
            let [winner] = Vec::from_iter(accepted).try_into().ok()?;
            Some(winner)
        });

        let address = &winner.await.registration.peer_address;
        let stored = crate::events::stored(&cluster, "host/twin").await;
        assert!(stored.contains(address), "{stored}");
    })
    .await;
}
