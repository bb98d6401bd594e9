//! An operator gives the commands that the alerts about data print, word for word, and loses nothing.

use std::fs;
use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::{Context, Result, ensure};
use tidewater_rig::{Cluster, StandbyState, TIMEOUT, wait_for, wait_until};

use crate::harness::{ClusterExt, finish, hosts_in_memory, run_scenario};
use crate::in_sync::{InSync, run_with_sync_standbys};
use crate::kept_copies::{await_alert, await_no_alerts, read_mark, write_mark};
use crate::rollbacks::{NEW, OLD, add_standby, write_unwitnessed_and_stop};
use crate::verifying::{damage, damaged_byte};

/// Runs `scenario` with a disk `db` on ash, which holds [`OLD`].
fn with_disk(scenario: impl FnOnce(&Cluster) -> Result<()>) -> Result<()> {
    run_scenario(hosts_in_memory()?, |cluster| {
        create_disk(cluster)?;
        scenario(cluster)
    })
}

fn create_disk(cluster: &Cluster) -> Result<()> {
    cluster.operate("disk create db --size 4M --host ash --vm web")?;
    write_mark(cluster, "db", "ash", OLD)
}

/// The commands in `text`, in their order.
fn commands(text: &str) -> Vec<String> {
    let quoted = text.split('`').skip(1).step_by(2);
    (quoted.filter_map(|it| Some(it.strip_prefix("tidewater ")?.to_owned()))).collect()
}

/// The commands of the alert of this kind, once there is one whose message contains `saying`.
pub(crate) fn advice(cluster: &Cluster, kind: &str, saying: &str) -> Result<Vec<String>> {
    wait_for(kind, TIMEOUT, || {
        let alerts = cluster.cli().alerts()?;
        let alert = (alerts.iter()).find(|it| it.kind == kind && it.message.contains(saying));
        Ok(commands(
            &alert.with_context(|| format!("{alerts:?}"))?.message,
        ))
    })
}

/// Gives `command`, and returns the name that it has put in place of `NEW`.
pub(crate) fn follow(cluster: &Cluster, command: &str) -> Result<String> {
    static NAMES: AtomicU32 = AtomicU32::new(0);
    let name = format!("new{}", NAMES.fetch_add(1, Ordering::Relaxed));
    cluster.operate(&command.replace("NEW", &name))?;
    Ok(name)
}

fn mark(cluster: &Cluster, disk: &str) -> Result<u8> {
    read_mark(cluster, disk, &cluster.cli().disk(disk)?.owner)
}

fn erase(cluster: &Cluster, host: &str) -> Result<()> {
    cluster.node(host).kill();
    cluster.node(host).wipe()?;
    cluster.node(host).start()
}

/// Leaves [`NEW`] only in the stale copy on ash. The standby on birch is older, and the owner on cedar is erased.
fn lose_owner_after_a_move_that_its_standby_missed(cluster: &Cluster) -> Result<()> {
    add_standby(cluster, "")?;
    cluster.node("birch").stop()?;
    write_mark(cluster, "db", "ash", NEW)?;
    cluster.move_to("db", "cedar")?;
    erase(cluster, "cedar")?;
    cluster.node("birch").start()?;
    await_alert(cluster, "copy_kept", "--from ash")
}

/// Leaves [`NEW`] only in the destination of a move, on birch. The source on ash has just died.
fn lose_source_of_a_move(cluster: &Cluster) -> Result<()> {
    cluster.hold("db", "birch")?;
    write_mark(cluster, "db", "ash", NEW)?;
    let image = cluster.image("db", "birch")?;
    wait_until("the write to reach birch", TIMEOUT, || {
        Ok(fs::read(&image)?[0] == NEW)
    })?;
    cluster.node("ash").kill();
    Ok(())
}

#[test]
fn host_down_leads_to_a_sync_standby() -> Result<()> {
    run_with_sync_standbys(hosts_in_memory, |cluster| {
        create_disk(cluster)?;
        add_standby(cluster, "--sync")?;
        let in_sync = InSync::reach(cluster, &["db"])?;
        write_mark(cluster, "db", "ash", NEW)?;
        cluster.node("ash").kill();
        let failover = advice(cluster, "host_down", "db")?.remove(0);
        in_sync.unless_given_up(follow(cluster, &failover))??;
        wait_until("birch to own the disk", TIMEOUT, || {
            Ok(cluster.cli().disk("db")?.owner == "birch")
        })?;
        assert_eq!(mark(cluster, "db")?, NEW);
        Ok(())
    })
}

#[test]
fn host_down_leads_to_the_destination_of_a_move() -> Result<()> {
    with_disk(|cluster| {
        lose_source_of_a_move(cluster)?;
        let failover = advice(cluster, "host_down", "db")?.remove(0);
        let (_, answer) = finish(cluster.begin(&failover)?)?;
        let reason = answer["refused"][0]["reason"].as_str();
        let found = follow(cluster, &commands(reason.context(answer.to_string())?)[0])?;
        assert_eq!(mark(cluster, &found)?, NEW);
        Ok(())
    })
}

#[test]
fn copy_kept_leads_to_the_destination_of_a_disk_that_was_deleted_as_its_source_died() -> Result<()>
{
    with_disk(|cluster| {
        lose_source_of_a_move(cluster)?;
        cluster.operate("disk delete db --force")?;
        let found = follow(cluster, &advice(cluster, "copy_kept", "of db on birch")?[0])?;
        assert_eq!(mark(cluster, &found)?, NEW);
        Ok(())
    })
}

#[test]
fn copy_missing_and_a_plain_recovery_lead_to_a_stale_copy_that_is_newer_than_the_standby()
-> Result<()> {
    with_disk(|cluster| {
        lose_owner_after_a_move_that_its_standby_missed(cluster)?;
        let advised = advice(cluster, "copy_missing", "kept on ash")?.remove(0);
        for command in [&advised, "disk recover db --as NEW"] {
            assert_eq!(mark(cluster, &follow(cluster, command)?)?, NEW);
        }
        Ok(())
    })
}

#[test]
fn disk_waiting_names_a_newer_stale_copy_and_copy_kept_leads_to_it_afterwards() -> Result<()> {
    with_disk(|cluster| {
        lose_owner_after_a_move_that_its_standby_missed(cluster)?;
        let commands = advice(cluster, "disk_waiting", "--from ash")?;
        follow(cluster, commands.last().context("no command")?)?;
        assert_eq!(mark(cluster, "db")?, OLD);
        let commands = advice(cluster, "copy_kept", "of db on ash")?;
        let found = follow(cluster, &commands[0])?;
        follow(cluster, &commands[1])?;
        assert_eq!(mark(cluster, &found)?, NEW);
        follow(cluster, &advice(cluster, "standby_lost", "db")?[0])?;
        await_no_alerts(cluster)
    })
}

#[test]
fn disk_waiting_and_copy_missing_lead_to_the_common_point_of_a_protected_vm() -> Result<()> {
    with_disk(|cluster| {
        cluster.operate("disk create log --size 4M --host ash --vm web")?;
        write_mark(cluster, "log", "ash", NEW)?;
        cluster.operate("vm protect web --to birch")?;
        for disk in ["db", "log"] {
            cluster
                .cli()
                .wait_for_standby(disk, StandbyState::Current)?;
        }
        erase(cluster, "ash")?;
        let waiting = advice(cluster, "disk_waiting", "db waits for an operator")?.remove(0);
        let missing = advice(cluster, "copy_missing", "of db")?.remove(0);
        let refusal = cluster.refusal("disk force-start db --use birch")?;
        for command in [waiting, missing, commands(&refusal).remove(0)] {
            let vm = follow(cluster, &command)?;
            assert_eq!(mark(cluster, &format!("{vm}-db"))?, OLD);
            assert_eq!(mark(cluster, &format!("{vm}-log"))?, NEW);
        }
        cluster.operate("disk force-start db --use birch --own-point")?;
        assert_eq!(mark(cluster, "db")?, OLD);
        Ok(())
    })
}

#[test]
fn copy_kept_names_an_image_that_cannot_be_opened_and_leads_to_it_once_it_can() -> Result<()> {
    with_disk(|cluster| {
        add_standby(cluster, "")?;
        let image = cluster.image("db", "ash")?;
        cluster.node("birch").stop()?;
        write_mark(cluster, "db", "ash", NEW)?;
        cluster.node("ash").stop()?;
        let state = image.with_file_name("state");
        let sound = fs::read(&state)?;
        fs::write(&state, vec![0xff; sound.len()])?;
        cluster.node("ash").start()?;
        cluster.node("birch").start()?;
        let commands = advice(cluster, "disk_waiting", "force-start")?;
        follow(cluster, &commands[0])?;

        let path = image.to_str().context("the path is no text")?;
        await_alert(cluster, "copy_kept", path)?;
        ensure!(cluster.operate("disk show db")?.to_string().contains(path));
        assert_eq!(fs::read(&image)?[0], NEW);
        fs::write(&state, sound)?;
        let found = follow(cluster, &advice(cluster, "copy_kept", "--from ash`.")?[0])?;
        assert_eq!(mark(cluster, &found)?, NEW);
        Ok(())
    })
}

#[test]
fn copy_differs_leads_to_the_standbys_version() -> Result<()> {
    with_disk(|cluster| {
        add_standby(cluster, "--sync")?;
        damage(cluster, "ash")?;
        cluster.refusal("disk verify db")?;
        let commands = advice(cluster, "copy_differs", "If a standby's")?;
        let found = follow(cluster, commands.last().context("no command")?)?;
        assert_eq!(damaged_byte(cluster, &found, "birch")?, 0);
        assert_eq!(mark(cluster, &found)?, OLD);
        Ok(())
    })
}

#[test]
fn copy_missing_leads_to_the_last_stale_copy_which_a_deletion_then_keeps_no_longer() -> Result<()> {
    with_disk(|cluster| {
        cluster.move_to("db", "birch")?;
        erase(cluster, "birch")?;
        let found = follow(cluster, &advice(cluster, "copy_missing", "of db")?[0])?;
        cluster.operate("disk delete db")?;
        assert_eq!(mark(cluster, &found)?, OLD);
        await_no_alerts(cluster)
    })
}

#[test]
fn copy_error_leads_to_the_standby_and_leaves_an_owner_that_cannot_be_opened_alone() -> Result<()> {
    with_disk(|cluster| {
        add_standby(cluster, "")?;
        let state = cluster.image("db", "ash")?.with_file_name("state");
        cluster.node("birch").stop()?;
        write_mark(cluster, "db", "ash", NEW)?;
        cluster.node("ash").stop()?;
        let sound = fs::read(&state)?;
        fs::write(&state, vec![0xff; sound.len()])?;
        cluster.node("ash").start()?;
        cluster.node("birch").start()?;
        await_alert(cluster, "disk_waiting", "--use birch")?;
        let found = follow(cluster, &advice(cluster, "copy_error", "--as NEW")?[0])?;
        assert_eq!(mark(cluster, &found)?, OLD);
        fs::write(&state, sound)?;
        assert_eq!(wait_for("db", TIMEOUT, || mark(cluster, "db"))?, NEW);
        Ok(())
    })
}

#[test]
fn copy_quarantined_leads_to_a_standby_that_is_newer_than_a_replaced_image() -> Result<()> {
    with_disk(|cluster| {
        write_mark(cluster, "db", "ash", NEW)?;
        add_standby(cluster, "")?;
        let image = cluster.image("db", "ash")?;
        cluster.node("ash").stop()?;
        fs::write(image.with_extension("old"), vec![OLD; 4 << 20])?;
        fs::rename(image.with_extension("old"), image)?;
        cluster.node("ash").start()?;
        let commands = advice(cluster, "copy_quarantined", "on birch")?;
        assert_eq!(mark(cluster, &follow(cluster, &commands[0])?)?, NEW);
        Ok(())
    })
}

#[test]
fn disk_waiting_leads_to_a_waiver_and_copy_kept_to_what_that_has_passed_over() -> Result<()> {
    with_disk(|cluster| {
        let (ash, controller) = (cluster.node("ash"), cluster.node("controller-0"));
        add_standby(cluster, "--sync")?;
        // With no controller, nobody else hears of the write, and the standby stays in sync.
        controller.kill();
        ash.pause()?;
        let old = ash.save_state();
        ash.resume()?;
        write_unwitnessed_and_stop(cluster)?;
        cluster.node("birch").kill();
        ash.roll_back(&old?)?;
        controller.start()?;
        ash.start()?;
        follow(
            cluster,
            &advice(cluster, "disk_waiting", "host waive birch`")?[0],
        )?;
        // Files that were copied in use are not served on nobody's word.
        let commands = advice(cluster, "disk_waiting", "force-start")?;
        ensure!(cluster.operate("disk show db")?["serving"] == false);
        let forced = commands.iter().find(|it| it.contains("force-start"));
        follow(cluster, forced.context("no forced start is advised")?)?;
        assert_eq!(wait_for("db", TIMEOUT, || mark(cluster, "db"))?, OLD);
        cluster.node("birch").start()?;
        let found = follow(cluster, &advice(cluster, "copy_kept", "--from birch")?[0])?;
        assert_eq!(mark(cluster, &found)?, NEW);
        Ok(())
    })
}
