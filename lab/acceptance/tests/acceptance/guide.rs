//! Runs the commands of `docs/guide.md` as they are written, in containers with systemd. The cluster that
//! results is then used to test `join` and `doctor`.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tidewater_rig::{Container, Containers, Run, TIMEOUT, have_root, wait_for, wait_until};

use crate::package::{MOUNT_DATA, build_package};

const GUIDE: &str = include_str!("../../../../docs/guide.md");
const MACHINES: [&str; 3] = ["ash", "birch", "cedar"];

/// The guide's blocks of commands, each with the machine that its first line names.
fn blocks() -> impl Iterator<Item = (&'static str, &'static str)> {
    GUIDE.split("```sh\n").skip(1).map(|block| {
        let script = block.split("```").next().unwrap_or_default();
        let parts = script
            .strip_prefix("# On ")
            .and_then(|it| it.split_once('\n'));
        parts.expect("each block says where it runs")
    })
}

#[test]
fn the_guide_has_fewer_than_fifteen_commands() {
    let lines = blocks().flat_map(|(_, script)| script.lines());
    assert!(lines.filter(|line| !line.ends_with('\\')).count() < 15);
}

/// Runs `scenario` on the three machines of a cluster that was made as the guide says.
pub(crate) fn after_the_guide(
    scenario: impl FnOnce(&Containers, &Path, &[Container]) -> Result<()>,
) -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    // This root has etcd and qemu-io, which the guide would otherwise download.
    let containers = Containers::with_root("libvirt")?;
    let play = || {
        let package = build_package(&containers)?;
        let machines = MACHINES
            .into_iter()
            .map(|name| boot(&containers, &package, name));
        let machines: Vec<_> = machines.collect::<Result<_>>()?;
        // Installing etcd-server starts it, as a cluster of its own.
        machines[1].shell("systemctl start etcd")?;
        follow_the_guide(&machines)?;
        scenario(&containers, &package, &machines)
    };
    containers.sandbox().explain(play())
}

fn boot(containers: &Containers, package: &Path, name: &str) -> Result<Container> {
    let machine = containers.boot_with_data_drive(name)?;
    machine.shell(&format!("cp {} /root; {MOUNT_DATA}", package.display()))?;
    Ok(machine)
}

#[test]
fn the_guide_makes_a_cluster_that_hosts_can_join_and_that_outlives_a_power_cut() -> Result<()> {
    after_the_guide(|containers, package, machines| {
        let (ash, birch) = (&machines[0], &machines[1]);
        let dogwood = boot(containers, package, "dogwood")?;
        dogwood.shell("dpkg --install /root/*.deb")?;
        join_a_further_host(ash, &dogwood)?;
        renew_without_a_restart(ash, birch)?;
        find_faults(&dogwood, birch)?;

        let all: Vec<_> = machines.iter().chain([&dogwood]).collect();
        all.iter()
            .try_for_each(|machine| containers.cut_power(machine))?;
        all.iter()
            .try_for_each(|machine| containers.restore_power(machine))?;
        all.into_iter().try_for_each(await_health)
    })
}

fn follow_the_guide(machines: &[Container]) -> Result<()> {
    let mut substitutions: Vec<_> = (machines.iter().zip(1..))
        .map(|(machine, n)| (format!("10.0.0.{n}"), machine.place().address().to_string()))
        .collect();
    for (place, script) in blocks() {
        let substitute = |script: String, (from, to): &(String, String)| script.replace(from, to);
        let script = substitutions
            .iter()
            .fold(format!("cd /root\n{script}"), substitute);
        let is_meant = |machine: &&Container| [machine.name(), "each machine"].contains(&place);
        ensure!(machines.iter().any(|it| is_meant(&it)), "what is {place}?");
        for machine in machines.iter().filter(is_meant) {
            // The guide tells its reader to wait a few seconds at this point.
            if script.contains("tidewater doctor") {
                await_health(machine)?;
            }
            let output = machine.shell(&script)?;
            println!("{}# {script}{output}", machine.name());
            for token in output.split_whitespace() {
                if let Some((host, _)) = token.split_once('@') {
                    substitutions.push((format!("{}_TOKEN", host.to_uppercase()), token.into()));
                }
            }
        }
    }
    wait_until("the standby to be current", TIMEOUT, || {
        let disk: Value =
            serde_json::from_str(&machines[0].shell("tidewater disk show db --json")?)?;
        Ok(disk["owner"] == "birch" && disk["standby"]["state"] == "current")
    })?;
    for machine in machines {
        machine.shell("grep -x ETCD_INITIAL_CLUSTER_STATE=existing /etc/default/etcd")?;
    }
    Ok(())
}

pub(crate) fn await_health(machine: &Container) -> Result<()> {
    let what = format!("`doctor` to pass on {}", machine.name());
    wait_for(&what, TIMEOUT, || machine.shell("tidewater doctor 1>&2")).map(drop)
}

/// Runs a command that must exit 1, and checks that it says `reason`.
fn expect_refusal(machine: &Container, command: &str, reason: &str) -> Result<()> {
    let output = machine.shell(&format!("{command} 2>&1 && exit 9; [ $? = 1 ]"))?;
    let words: Vec<_> = output.split_whitespace().collect();
    ensure!(
        words.join(" ").contains(reason),
        "`{command}` said: {output}"
    );
    Ok(())
}

fn join_a_further_host(ash: &Container, dogwood: &Container) -> Result<()> {
    expect_refusal(dogwood, "tidewater doctor", "run `tidewater join`")?;
    expect_refusal(
        ash,
        "tidewater token create birch",
        "already has a certificate",
    )?;
    expect_refusal(
        ash,
        "tidewater init ash=127.0.0.1 --rack north",
        "already belongs",
    )?;
    let token = ash.shell("tidewater token create dogwood")?;
    let join = format!(
        "echo {} | tidewater join - --rack south --libvirt",
        token.trim()
    );
    expect_refusal(ash, &join, "already the host ash")?;

    ash.shell("systemctl stop tidewater-authority")?;
    dogwood.shell(&format!("{join} && exit 9; [ $? = 3 ]"))?;
    ash.shell("systemctl start tidewater-authority")?;

    // The first try uses the token up, and then fails. The second must still finish.
    dogwood.shell("touch /etc/tidewater/host")?;
    expect_refusal(dogwood, &join, "cannot write")?;
    dogwood.shell(&format!("rm /etc/tidewater/host; {join}"))?;
    await_health(dogwood)?;
    dogwood.shell("systemctl is-active tidewater-libvirt")?;
    expect_refusal(dogwood, &join, "has been used")?;
    dogwood.shell("[ ! -e /etc/tidewater/controller ] && [ ! -e /etc/tidewater/operator ]")?;

    for user in ["tidewater", "tidewater-controller", "etcd"] {
        for key in [
            "/var/lib/tidewater-authority/ca-key.pem",
            "/etc/tidewater/operator/client-key.pem",
            "/etc/tidewater/libvirt/client-key.pem",
        ] {
            let mut test = ash.command("setpriv")?;
            test.args(["--reuid", user, "--regid", user, "--init-groups"]);
            test.args(["test", "!", "-r", key])
                .run()
                .with_context(|| format!("{user} can read {key}"))?;
        }
    }
    Ok(())
}

/// Joining again renews a machine's certificates, after which its old ones can be revoked.
fn renew_without_a_restart(ash: &Container, birch: &Container) -> Result<()> {
    let state = "cat /etc/tidewater/*.conf /etc/default/etcd
                 systemctl show --property=MainPID etcd tidewater-agent tidewater-controller";
    let before = birch.shell(state)?;
    let old = birch.shell("cat /etc/tidewater/host/client-cert.pem")?;
    let token = ash.shell("tidewater token create birch --replace")?;
    birch.shell(&format!("tidewater join --rack north {token}"))?;
    ash.shell(&format!(
        "echo '{old}' >/root/old.pem; tidewater tls revoke --certificate /root/old.pem"
    ))?;
    await_health(birch)?;
    ensure!(
        birch.shell(state)? == before,
        "renewing changed more than the certificates"
    );
    Ok(())
}

fn find_faults(dogwood: &Container, birch: &Container) -> Result<()> {
    let doctor = "tidewater doctor";
    birch.shell("systemctl stop tidewater-controller")?;
    expect_refusal(dogwood, doctor, "systemctl status tidewater-controller")?;
    birch.shell("systemctl start tidewater-controller")?;

    dogwood.shell("chown root /var/lib/tidewater")?;
    expect_refusal(dogwood, doctor, "chown tidewater: /var/lib/tidewater")?;
    dogwood.shell("chown tidewater /var/lib/tidewater; systemctl stop tidewater-agent")?;
    wait_for("the agent to be missed", TIMEOUT, || {
        expect_refusal(dogwood, doctor, "dogwood does not report")
    })?;
    dogwood.shell("systemctl start tidewater-agent")?;
    await_health(dogwood)?;

    let rule = format!(
        "unreachable to {} ipproto tcp dport 7401",
        birch.place().address()
    );
    let change_rule = |verb| {
        let mut ip = dogwood.place().command("ip");
        ip.args(["rule", verb]).args(rule.split(' ')).run()
    };
    change_rule("add")?;
    expect_refusal(
        dogwood,
        doctor,
        "reached 2 of the 3 other hosts that are up, but not birch",
    )?;
    change_rule("delete").map(drop)
}
