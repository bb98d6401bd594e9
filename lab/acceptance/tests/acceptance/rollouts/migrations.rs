//! `--migrate`, with the test as the hypervisor.

use tidewater_acceptance::Connection;
use tidewater_rig::StandbyState;

use super::*;
use crate::harness::{finish, with_cluster};

#[test]
fn a_vm_is_handed_over_only_once_the_operators_command_has_migrated_it() -> Result<()> {
    with_cluster(|cluster| {
        let connect = |host: &str| {
            ["root", "data"]
                .map(|disk| Connection::open(&cluster.node(host).follow_uri(disk)).unwrap())
        };
        for disk in ["root", "data"] {
            cluster.operate(&format!("disk create {disk} --size 8M --host ash --vm web"))?;
            cluster.operate(&format!("standby add {disk} --to cedar"))?;
            (cluster.cli()).wait_for_standby(disk, StandbyState::Current)?;
        }
        let mut guest = connect("ash");
        guest[1].write(0, &[7; 512])?;
        let order = "start --host ash --max-out 1 --keep-standbys --return";
        wait_for("the guest", TIMEOUT, || {
            cluster.refusal(&format!("rollout {order} --dry-run"))
        })?;
        cluster.operate(&format!("rollout {order} --dry-run --migrate true"))?;

        // The command has the form of a patch, with its variables in place of a host's name.
        let migrations = Patches::new(cluster)?;
        let command = migrations.command("$TIDEWATER_VM-$TIDEWATER_FROM-$TIDEWATER_TO");
        let work = |line: &str| {
            let mut worker = cluster.cli().command(&["rollout"]);
            worker
                .args(words(line))
                .args(["--json", "--exec", "true", "--migrate", &command]);
            worker.stdout(Stdio::piped()).spawn()
        };
        let worker = work(&format!("{order} --no-reboot"))?;
        migrations.end(&migrations.nth(0)?, 1)?;
        let (code, halted) = finish(worker)?;
        ensure!(
            code == Some(1)
                && halted["reason"]
                    .to_string()
                    .contains("web could not be migrated"),
            "{halted}"
        );

        steer(cluster, "resume")?;
        until_blocked(cluster, "--migrate CMD")?;
        let worker = work(&format!("work {}", latest_id(cluster)?))?;
        for number in [1, 2] {
            let migration = migrations.nth(number)?;
            let [_, from, to] = Vec::from_iter(migration.split('-'))[..] else {
                panic!("{migration}");
            };
            ensure!(cluster.cli().disks()?.iter().all(|it| it.owner == from));
            guest = connect(to);
            migrations.end(&migration, 0)?;
        }
        let (code, ended) = finish(worker)?;
        ensure!(code == Some(0) && migrations.begun()?.len() == 3, "{ended}");
        ensure!(cluster.cli().disks()?.iter().all(|it| it.owner == "ash"));
        ensure!(guest[1].read(0, 512)? == [7; 512][..]);
        Ok(())
    })
}
