//! The registry goes back in time, and nobody tells the controllers.

use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tidewater_acceptance::Connection;
use tidewater_rig::{
    Builder, Cli, Cluster, MoveState, Node, PowerLoss, StandbyState, Store, TIMEOUT, built_binary,
    wait_for, wait_until,
};

use crate::harness::{ClusterExt, MIB, three_hosts, with_cluster};
use crate::kept_copies::await_alert;
use crate::registries::back_up;
use crate::reverted_devices::flush_across_reports;
use crate::reverted_machines::with_machines;
use crate::rollbacks::{NEW, OLD, add_standby, connect, create_disk, write_and_flush};
use crate::waits::{Wait, assert_serves_nothing, ensure_kept, ensure_served};

const ONE_MEMBER: Store = Store::Etcd { members: 1 };

/// Who else is in the cluster, besides the owner and its standby.
#[derive(Clone, Copy, PartialEq)]
enum Bystander {
    None,
    /// `cedar` is up, and has no part in anything.
    Idle,
    /// `cedar` has had orders from the later registry.
    Informed,
}

fn hosts(store: Store, bystander: Bystander) -> Result<Builder> {
    let builder = match bystander {
        Bystander::None => Cluster::builder(built_binary()?).hosts(["ash", "birch"]),
        Bystander::Idle | Bystander::Informed => three_hosts()?,
    };
    Ok(builder.store(store))
}

/// Saves the registry without its knowledge. Returns a step that puts it back, and leaves the
/// controller stopped. For etcd these are the commands in its own manual.
fn save_registry(cluster: &Cluster, store: Store) -> Result<Box<dyn FnOnce() -> Result<()> + '_>> {
    let controller = cluster.node("controller-0");
    if let Store::Etcd { .. } = store {
        let file = cluster.sandbox().path("etcd.snapshot");
        cluster.save_etcd_snapshot(&file)?;
        return Ok(Box::new(move || {
            controller.kill();
            cluster.restore_etcd_snapshot(&file)
        }));
    }
    let saved_state = controller.save_device()?;
    Ok(Box::new(move || controller.roll_back_device(&saved_state)))
}

/// A write to an owner that has been overtaken, and does not know it. It leaves the mark alone.
struct LateWrite(JoinHandle<Result<()>>);

impl LateWrite {
    fn send(guest: Connection) -> Self {
        Self(thread::spawn(move || guest.write(4096, &[9; 4096])))
    }

    /// Polls until the disk waits for `birch`. The write must get no answer meanwhile.
    fn await_wait(&self, cli: &Cli) -> Result<Wait> {
        let wait = Wait::for_hosts(&["birch"], &["ash"]);
        wait_for("the former owner to wait", TIMEOUT, || {
            let shown = wait.check(cli);
            assert!(
                !self.0.is_finished(),
                "the overtaken owner answered a write"
            );
            shown
        })?;
        Ok(wait)
    }

    fn result(self) -> Result<()> {
        self.0.join().expect("the write is answered")
    }

    /// Checks that `birch` has the disk again, and that the write never succeeds.
    fn ensure_overtaken(self, cluster: &Cluster) -> Result<()> {
        ensure_served(cluster, "birch", NEW)?;
        ensure!(self.result().is_err(), "two hosts acknowledged writes");
        assert_serves_nothing(cluster, "ash");
        ensure_kept(cluster, "ash", OLD)
    }
}

/// `ash` is cut off, and its sync standby on `birch` is promoted. The registry then forgets that,
/// and only `ash` can reach it. `check` runs once the disk waits.
fn forget_a_promotion(
    store: Store,
    bystander: Bystander,
    check: impl FnOnce(&Cluster, Wait, LateWrite) -> Result<()>,
) -> Result<()> {
    with_machines(hosts(store, bystander)?, |cluster| {
        create_disk(cluster)?;
        add_standby(cluster, "--sync")?;
        let guest = connect(cluster, "ash", "db")?;
        let restore = save_registry(cluster, store)?;
        cluster.partition(&["ash"], &["birch", "controller-0"])?;
        cluster.operate("standby promote db")?;
        write_and_flush(cluster, "birch", NEW)?;
        if bystander == Bystander::Informed {
            cluster.cli().disk_create("other", MIB, "cedar")?;
        }

        cluster.partition(&["birch"], &["controller-0"])?;
        restore()?;
        cluster.rejoin(&["ash"], &["controller-0"])?;
        cluster.node("controller-0").start()?;
        let late_write = LateWrite::send(guest);
        let wait = late_write.await_wait(cluster.cli())?;
        check(cluster, wait, late_write)
    })
}

fn true_owner_returns(cluster: &Cluster, _: Wait, late_write: LateWrite) -> Result<()> {
    cluster.heal()?;
    late_write.ensure_overtaken(cluster)
}

fn operator_goes_on(cluster: &Cluster, wait: Wait, late_write: LateWrite) -> Result<()> {
    wait.run_command(cluster.cli())?;
    // The write may be answered either way, because its owner opens again in a new epoch.
    late_write.result().ok();
    ensure_served(cluster, "ash", OLD)?;
    write_and_flush(cluster, "ash", 3)?;
    cluster.heal()?;
    ensure_kept(cluster, "birch", NEW)?;
    ensure_served(cluster, "ash", 3)
}

#[test]
fn an_overtaken_owner_waits_after_the_embedded_store_is_reverted() -> Result<()> {
    forget_a_promotion(Store::Embedded, Bystander::None, true_owner_returns)
}

#[test]
fn an_overtaken_owner_waits_after_etcd_is_restored_from_a_snapshot() -> Result<()> {
    forget_a_promotion(ONE_MEMBER, Bystander::None, true_owner_returns)
}

#[test]
fn an_overtaken_owner_waits_though_a_bystander_has_reported_the_later_registry() -> Result<()> {
    forget_a_promotion(ONE_MEMBER, Bystander::Informed, true_owner_returns)
}

#[test]
fn the_true_owner_is_kept_if_an_operator_waives_it_after_a_reverted_store() -> Result<()> {
    forget_a_promotion(Store::Embedded, Bystander::Informed, operator_goes_on)
}

#[test]
fn the_true_owner_is_kept_if_an_operator_waives_it_after_a_restore_of_etcd() -> Result<()> {
    forget_a_promotion(ONE_MEMBER, Bystander::Idle, operator_goes_on)
}

/// The owner drops its sync standby and writes alone. The site loses power, the owner stays down,
/// and the registry is restored to when the standby was in sync.
fn forget_a_drop(bystander: Bystander) -> Result<()> {
    with_machines(hosts(ONE_MEMBER, bystander)?, |cluster| {
        create_disk(cluster)?;
        add_standby(cluster, "--sync")?;
        let restore = save_registry(cluster, ONE_MEMBER)?;
        cluster.node("birch").kill();
        write_and_flush(cluster, "ash", NEW)?;
        for node in cluster.nodes() {
            node.cut_power(PowerLoss::Total)?;
        }
        restore()?;
        let mut survivors = cluster.nodes().iter().filter(|node| node.name() != "ash");
        survivors.try_for_each(Node::start)?;
        cluster.wait_until_up()?;

        cluster.refusal("standby promote db")?;
        let wait = Wait::for_hosts(&["ash"], &["birch"]).await_shown(cluster)?;
        wait.run_command(cluster.cli())?;
        let wait = Wait::for_choice(&["birch"]).await_shown(cluster)?;
        cluster.refusal("standby promote db")?;
        wait.run_command(cluster.cli())?;
        ensure_served(cluster, "birch", OLD)?;

        cluster.node("ash").start()?;
        ensure_kept(cluster, "ash", NEW)?;
        assert_serves_nothing(cluster, "ash");
        ensure_served(cluster, "birch", OLD)
    })
}

#[test]
fn a_standby_whose_drop_was_forgotten_is_not_promoted() -> Result<()> {
    forget_a_drop(Bystander::None)
}

#[test]
fn a_standby_whose_drop_was_forgotten_is_not_promoted_beside_a_bystander() -> Result<()> {
    forget_a_drop(Bystander::Idle)
}

const ASH: [&str; 3] = ["ash", "controller-0", "etcd-0"];
const BIRCH: [&str; 3] = ["birch", "controller-1", "etcd-1"];
const CEDAR: [&str; 3] = ["cedar", "controller-2", "etcd-2"];

/// What the machine of `cedar` comes back with.
#[derive(Clone, Copy)]
enum Device {
    Old,
    Empty,
}

/// Runs `scenario` on three machines that each have an agent, a controller and an etcd member. The
/// disk has a sync standby. The scenario gets a step that takes `cedar` back to now, or empties it.
fn with_three_members(
    device: Device,
    scenario: impl FnOnce(&Cluster, &dyn Fn() -> Result<()>) -> Result<()>,
) -> Result<()> {
    let mut hosts = three_hosts()?
        .store(Store::Etcd { members: 3 })
        .controllers(3);
    for machine in [ASH, BIRCH, CEDAR] {
        hosts = hosts.machine(machine[0], &machine[1..]);
    }
    with_machines(hosts, |cluster| {
        let cedar = cluster.node("cedar");
        create_disk(cluster)?;
        add_standby(cluster, "--sync")?;
        let saved_state = cedar.save_device()?;
        scenario(cluster, &|| match device {
            Device::Old => cedar.roll_back_device(&saved_state),
            Device::Empty => cedar.erase_device(),
        })
    })
}

/// An operator who asks only the controller on `machine`.
fn operator_at(cluster: &Cluster, machine: [&str; 3]) -> Cli {
    let controller = cluster.node(machine[1]);
    cluster.cli().through(controller.listen_address())
}

/// Promotes `birch` while `ash` is cut off. `cedar` then loses what it knew, and is left switched
/// off and cut off from both. Returns a write that was sent to `ash`.
fn promote_without_ash(cluster: &Cluster, lose: &dyn Fn() -> Result<()>) -> Result<LateWrite> {
    let guest = connect(cluster, "ash", "db")?;
    cluster.partition(&ASH, &[BIRCH, CEDAR].concat())?;
    let operator = operator_at(cluster, BIRCH);
    wait_until("the promotion", TIMEOUT, || {
        Ok(operator.disk("db")?.owner == "birch" || operator.standby_promote("db").is_ok())
    })?;
    write_and_flush(cluster, "birch", NEW)?;
    lose()?;
    cluster.partition(&BIRCH, &CEDAR)?;
    Ok(LateWrite::send(guest))
}

fn a_majority_forgets_a_promotion(device: Device) -> Result<()> {
    with_three_members(device, |cluster, lose| {
        let late_write = promote_without_ash(cluster, lose)?;
        let log_bytes = cluster.node("etcd-2").log()?.len();
        // An emptied member bootstraps anew only if it can reach no other member as it starts.
        cluster.start_machine("cedar")?;
        wait_until("the member to call an election", TIMEOUT, || {
            let log = cluster.node("etcd-2").log()?;
            Ok(log[log_bytes..].contains("starting a new election"))
        })?;
        cluster.rejoin(&ASH, &CEDAR)?;
        late_write.await_wait(&operator_at(cluster, ASH))?;

        // The member on `birch` has commits that the majority lacks, so it cannot simply rejoin.
        cluster.node("etcd-1").kill();
        cluster.heal()?;
        cluster.replace_etcd_member("etcd-1")?;
        late_write.ensure_overtaken(cluster)
    })
}

#[test]
fn an_overtaken_owner_waits_when_an_old_etcd_member_gives_it_a_majority() -> Result<()> {
    a_majority_forgets_a_promotion(Device::Old)
}

#[test]
fn an_overtaken_owner_waits_when_an_emptied_etcd_member_gives_it_a_majority() -> Result<()> {
    a_majority_forgets_a_promotion(Device::Empty)
}

/// Waits until the member on `cedar` has exited or serves. If it has exited, an alert must say so,
/// and it is replaced.
fn mend_member_on_cedar(cluster: &Cluster) -> Result<()> {
    let member = cluster.node("etcd-2");
    wait_until("the member to exit or serve", TIMEOUT, || {
        Ok(!member.is_running() || cluster.is_etcd_member_healthy("etcd-2"))
    })?;
    if member.is_running() {
        return Ok(());
    }
    let address = member.listen_address().to_string();
    await_alert(cluster, "registry_unhealthy", &address)?;
    cluster.replace_etcd_member("etcd-2")
}

#[test]
fn an_emptied_etcd_member_that_may_not_bootstrap_gives_nobody_a_majority() -> Result<()> {
    with_three_members(Device::Empty, |cluster, lose| {
        let late_write = promote_without_ash(cluster, lose)?;
        let member = cluster.node("etcd-2");
        member.start_with(|command| {
            command.env("ETCD_INITIAL_CLUSTER_STATE", "existing");
        })?;
        wait_until("the member to exit", TIMEOUT, || Ok(!member.is_running()))?;
        cluster.heal()?;
        cluster.node("controller-2").start()?;
        cluster.node("cedar").start()?;
        mend_member_on_cedar(cluster)?;
        ensure_served(cluster, "birch", NEW)?;
        ensure!(
            late_write.result().is_err(),
            "two hosts acknowledged writes"
        );
        Ok(())
    })
}

fn a_member_returns_to_healthy_peers(device: Device) -> Result<()> {
    with_three_members(device, |cluster, lose| {
        cluster.operate("standby promote db")?;
        write_and_flush(cluster, "birch", NEW)?;
        lose()?;
        cluster.start_machine("cedar")?;
        mend_member_on_cedar(cluster)?;
        ensure_served(cluster, "birch", NEW)?;
        let former = Connection::open(&cluster.node("ash").copy_uri("db"));
        let wrote = former.and_then(|former| former.write(0, &[9; 512]));
        ensure!(wrote.is_err(), "two hosts acknowledged writes");
        Ok(())
    })
}

#[test]
fn an_old_etcd_member_among_healthy_ones_catches_up_or_raises_an_alert() -> Result<()> {
    a_member_returns_to_healthy_peers(Device::Old)
}

#[test]
fn an_emptied_etcd_member_among_healthy_ones_catches_up_or_raises_an_alert() -> Result<()> {
    a_member_returns_to_healthy_peers(Device::Empty)
}

#[test]
fn a_restore_may_forget_a_completed_move_but_never_gives_it_another_ending() -> Result<()> {
    with_cluster(|cluster| {
        create_disk(cluster)?;
        let job = cluster.hold("db", "birch")?;
        let restore = back_up(cluster)?;
        cluster.cli().move_complete(&job.id, &["--wait"])?;
        cluster.move_to("db", "cedar")?;
        write_and_flush(cluster, "cedar", NEW)?;
        cluster.node("birch").kill();
        restore()?;
        cluster.node("controller-0").start()?;

        let is_move_over = || {
            let mut moves = cluster.cli().moves()?.into_iter();
            let state = moves.find(|it| it.id == job.id).map(|it| it.state);
            let is_over = state.is_none_or(|state| state == MoveState::Completed);
            assert!(
                is_over || state.is_some_and(|state| !state.is_final()),
                "the completed move is now {state:?}"
            );
            anyhow::Ok(is_over)
        };
        wait_until("birch to be missed", TIMEOUT, || {
            is_move_over()?;
            Ok(cluster.alert_kinds()?.contains(&"host_down".into()))
        })?;
        cluster.node("birch").start()?;
        wait_until("the move to be over", TIMEOUT, is_move_over)?;
        ensure_served(cluster, "cedar", NEW)?;
        ensure!(is_move_over()?, "the move is under way again");
        Ok(())
    })
}

#[test]
fn a_sync_standby_is_offered_when_its_owner_is_emptied_and_the_registry_is_lost() -> Result<()> {
    with_cluster(|cluster| {
        create_disk(cluster)?;
        add_standby(cluster, "--sync")?;
        write_and_flush(cluster, "ash", NEW)?;
        for name in ["controller-0", "ash"] {
            cluster.node(name).wipe()?;
        }
        cluster.node("controller-0").start()?;
        cluster.node("ash").start()?;
        let wait = Wait::for_choice(&["birch"]).await_shown(cluster)?;
        wait.run_command(cluster.cli())?;
        ensure_served(cluster, "birch", NEW)?;
        write_and_flush(cluster, "birch", 3)
    })
}

#[test]
fn a_restore_does_not_revive_an_aborted_move_to_the_standbys_host() -> Result<()> {
    with_cluster(|cluster| {
        create_disk(cluster)?;
        add_standby(cluster, "")?;
        let job = cluster.hold("db", "birch")?;
        let restore = back_up(cluster)?;
        cluster.operate(&format!("move abort {}", job.id))?;
        // This returns only once the owner has seen a later record than the abort's.
        cluster.operate("disk resize db --size 2G")?;
        restore()?;
        // A running agent reports the version of its cached record. Only its notes outlive it.
        cluster.node("ash").restart()?;
        cluster.node("birch").restart()?;
        cluster.node("controller-0").start()?;
        ensure_served(cluster, "ash", OLD)?;
        wait_until("the move to be forgotten", TIMEOUT, || {
            Ok(cluster.cli().moves()?.is_empty())
        })?;
        ensure_served(cluster, "ash", OLD)
    })
}

#[test]
fn a_surviving_controller_notices_an_owner_that_went_back_with_the_registry() -> Result<()> {
    let hosts = three_hosts()?.store(ONE_MEMBER).machine("ash", &["etcd-0"]);
    with_machines(hosts, |cluster| {
        let ash = cluster.node("ash");
        create_disk(cluster)?;
        let saved_state = ash.save_device()?;
        flush_across_reports(cluster, &cluster.image("db", "ash")?, NEW)?;
        ash.roll_back_device(&saved_state)?;
        cluster.start_machine("ash")?;
        Wait::for_choice(&["ash"]).await_shown(cluster).map(drop)
    })
}

#[test]
fn a_standby_that_took_over_and_was_lost_is_not_replaced_by_an_empty_witness() -> Result<()> {
    with_machines(three_hosts()?, |cluster| {
        create_disk(cluster)?;
        add_standby(cluster, "--sync")?;
        let restore = back_up(cluster)?;
        cluster.partition(&["ash"], &["birch", "controller-0"])?;
        cluster.operate("standby promote db")?;
        write_and_flush(cluster, "birch", NEW)?;
        cluster.node("birch").wipe()?;
        restore()?;
        cluster.heal()?;
        cluster.node("controller-0").start()?;
        cluster.node("birch").start()?;

        let wait = Wait::for_choice(&["ash"]).await_shown(cluster)?;
        let until = Instant::now() + Duration::from_secs(5);
        while Instant::now() < until {
            wait.check(cluster.cli())?;
        }
        wait.run_command(cluster.cli())?;
        ensure_served(cluster, "ash", OLD)?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)
            .map(drop)
    })
}
