//! `disk verify` beside the guest and the stream that it shares.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tidewater_acceptance::{Connection, Pattern};
use tidewater_device::Request;
use tidewater_rig::{
    Cluster, DeviceFault, FileSystem, Operation, Role, StandbyState, TIMEOUT, have_root, wait_until,
};

use crate::harness::{ClusterExt, MIB, finish, run_scenario, three_hosts, with_cluster};
use crate::kept_copies::{await_alert, await_no_alerts, read_mark, write_mark};

/// Outlasts every test, so whatever waits for the stalled thread fails the test.
const FOR_GOOD: Duration = Duration::from_secs(3600);

fn add_sync_standby(cluster: &Cluster) -> Result<()> {
    cluster.operate("standby add db --to birch --sync")?;
    cluster
        .cli()
        .wait_for_standby("db", StandbyState::Current)
        .map(drop)
}

/// Returns the first block of `data` with its first bit flipped, and with other changes that give it its old checksum.
/// Only a comparison finds that, as it must find damage that is older than the checksums.
pub(crate) fn with_hidden_flip(data: &[u8]) -> Vec<u8> {
    let hash = |place: usize, block: &[u8]| {
        tidewater_device::xxh3(place as u64, &block[512 * place..][..512]) >> 32
    };
    let (mut block, old) = (data[..4096].to_vec(), [hash(0, data), hash(1, data)]);
    let mut change = |place: usize, number: u32| {
        block[512 * place] = data[512 * place] ^ 1;
        block[512 * place + 1..][..4].copy_from_slice(&number.to_le_bytes());
        usize::try_from(old[place] ^ hash(place, &block)).expect("it has 32 bits")
    };
    // The changes of two sectors cancel out after about 2^16 tries of each.
    let mut firsts = vec![(usize::MAX, 0); 1 << 16];
    for number in 0..u32::MAX {
        let (first, second) = (change(0, number), change(1, number));
        firsts[first & 0xffff] = (first, number);
        if firsts[second & 0xffff].0 == second {
            change(0, firsts[second & 0xffff].1);
            break;
        }
    }
    block
}

/// Changes some zeroes of the image on `host` that no guest writes, and returns the image.
pub(crate) fn damage(cluster: &Cluster, host: &str) -> Result<File> {
    let path = cluster.image("db", host)?;
    let image = File::options().read(true).write(true).open(path)?;
    image.write_all_at(&with_hidden_flip(&[0; 4096]), 1 << 20)?;
    Ok(image)
}

/// Reads the byte that [`damage`] changes, as a guest would.
pub(crate) fn damaged_byte(cluster: &Cluster, disk: &str, host: &str) -> Result<u8> {
    read_mark(cluster, disk, host)?;
    Ok(Connection::open(&cluster.node(host).copy_uri(disk))?.read(1 << 20, 512)?[0])
}

#[test]
fn a_standby_that_differs_is_left_alone_and_distrusted_until_it_is_repaired() -> Result<()> {
    with_cluster(|cluster| {
        cluster.small_disk("db", "ash")?;
        add_sync_standby(cluster)?;
        let image = damage(cluster, "birch")?;
        for _ in 0..2 {
            ensure!(cluster.refusal("disk verify db")?.contains("differ"));
        }
        let mut byte = [0];
        image.read_exact_at(&mut byte, 1 << 20)?;
        assert_eq!(byte, [1]);

        for controller in cluster.with_role(Role::Controller) {
            controller.restart()?;
        }
        await_alert(cluster, "copy_differs", "disk verify db --repair")?;
        ensure!(cluster.refusal("standby promote db")?.contains("differs"));

        cluster.refusal("disk verify db --repair")?;
        await_alert(cluster, "copy_differs", "to confirm it")?;
        cluster.cli().disk_verify("db")?;
        ensure!(!cluster.alert_kinds()?.contains(&"copy_differs".into()));
        Ok(())
    })
}

#[test]
fn a_promotion_beside_a_sound_owner_finds_the_standbys_damage() -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.small_disk("db", "ash")?;
        add_sync_standby(cluster)?;
        damage(cluster, "birch")?;
        let refusal = cluster.refusal("standby promote db")?;
        ensure!(refusal.contains("differs"), "{refusal}");
        cluster.ensure_owner("db", "ash", &guest)
    })
}

#[test]
fn a_standby_is_compared_while_its_replacement_is_seeded() -> Result<()> {
    run_scenario(three_hosts()?, |cluster| {
        cluster.small_disk("db", "ash")?;
        add_sync_standby(cluster)?;
        damage(cluster, "ash")?;
        (cluster.node("ash")).stall_at("claim-before-read", FOR_GOOD)?;
        cluster.operate("evacuate --host birch")?;
        await_alert(cluster, "copy_differs", "birch").map(drop)
    })
}

#[test]
fn a_move_does_not_hand_over_to_a_copy_that_differs_until_it_is_repaired() -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.small_disk("db", "ash")?;
        let complete = format!("move complete {} --wait", cluster.hold("db", "birch")?.id);
        let image = damage(cluster, "birch")?;
        cluster.refusal("disk verify db")?;
        ensure!(cluster.refusal(&complete)?.contains("differ"));

        cluster.refusal("disk verify db --repair")?;
        cluster.operate(&complete)?;
        let mut byte = [1];
        image.read_exact_at(&mut byte, 1 << 20)?;
        assert_eq!(byte, [0]);
        cluster.ensure_owner("db", "birch", &guest)
    })
}

#[test]
fn a_difference_ends_only_once_its_repair_has_reached_the_replica() -> Result<()> {
    with_cluster(|cluster| {
        cluster.operate("disk create db --size 8M --host ash")?;
        // Zeroes would be sent in no time.
        let data = Vec::from_iter(std::iter::repeat_with(|| fastrand::u8(..)).take(2 << 20));
        Connection::open(&cluster.node("ash").copy_uri("db"))?.write(0, &data)?;
        cluster.operate("move start db --to birch --hold --limit 1MB")?;
        let read = || {
            let mut found = vec![0; data.len()];
            File::open(cluster.image("db", "birch")?)?.read_exact_at(&mut found, 0)?;
            anyhow::Ok(found)
        };
        wait_until(
            "the copy",
            TIMEOUT,
            || Ok(read().is_ok_and(|it| it == data)),
        )?;
        let damaged = Vec::from_iter(data.chunks(4096).flat_map(with_hidden_flip));
        damage(cluster, "birch")?.write_all_at(&damaged, 0)?;

        cluster.refusal("disk verify db --repair")?;
        cluster.cli().disk_verify("db")?;
        ensure!(
            read()? == data,
            "the difference has ended before its repair"
        );
        Ok(())
    })
}

#[test]
fn a_verification_does_not_take_the_result_of_one_that_began_before_it() -> Result<()> {
    with_cluster(|cluster| {
        // A verification of an empty disk has only one step.
        cluster.operate("disk create db --size 8M --host ash")?;
        add_sync_standby(cluster)?;
        let owner = cluster.node("ash");
        owner.stall_at("verify-before-read", Duration::from_secs(3))?;
        let first = cluster.begin("disk verify db")?;
        wait_until("the read to stall", TIMEOUT, || {
            Ok(!owner.is_stall_pending("verify-before-read"))
        })?;

        owner.stall_at("verify-before-read", Duration::from_millis(1))?;
        cluster.cli().disk_verify("db")?;
        ensure!(
            !owner.is_stall_pending("verify-before-read"),
            "the second verification has read nothing"
        );
        finish(first).map(drop)
    })
}

#[test]
fn a_difference_is_stored_although_its_verification_does_not_finish() -> Result<()> {
    with_cluster(|cluster| {
        cluster.small_disk("db", "ash")?;
        add_sync_standby(cluster)?;
        cluster.hold("db", "cedar")?;
        damage(cluster, "birch")?;
        cluster.node("cedar").kill();
        cluster.refusal("disk verify db")?;
        await_alert(cluster, "copy_differs", "birch").map(drop)
    })
}

#[test]
fn a_difference_outlasts_a_restore_during_which_the_owner_is_down() -> Result<()> {
    with_cluster(|cluster| {
        cluster.small_disk("db", "ash")?;
        add_sync_standby(cluster)?;
        let folder = tempfile::tempdir()?;
        let backup = folder.path().join("registry.json");
        cluster.back_up_registry(&backup)?;
        damage(cluster, "birch")?;
        cluster.refusal("disk verify db")?;
        cluster.node("ash").kill();
        cluster.replace_registry(Some(&backup))?;
        cluster.node("ash").start()?;
        await_alert(cluster, "copy_differs", "birch")?;
        // The standby tells of the difference itself, so the alert may come before the owner can repair anything.
        wait_until("the owner to serve", TIMEOUT, || {
            Ok(cluster.operate("disk show db")?["serving"] == true)
        })?;
        (cluster.cli()).wait_for_standby("db", StandbyState::Current)?;

        cluster.refusal("disk verify db --repair")?;
        cluster.cli().disk_verify("db")?;
        cluster.node("ash").restart()?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;
        // A standby that is known to differ cannot be promoted.
        cluster.operate("standby promote db").map(drop)
    })
}

#[test]
fn a_standby_that_differs_is_kept_by_a_registry_that_has_never_heard_of_it() -> Result<()> {
    with_cluster(|cluster| {
        cluster.small_disk("db", "ash")?;
        let backup = cluster.sandbox().path("registry.json");
        cluster.back_up_registry(&backup)?;
        add_sync_standby(cluster)?;
        damage(cluster, "ash")?;
        cluster.refusal("disk verify db")?;
        cluster.replace_registry(Some(&backup))?;
        await_alert(cluster, "copy_kept", "birch")
    })
}

#[test]
fn a_forgotten_standby_that_differs_is_kept_although_the_disk_moves_before_it_returns() -> Result<()>
{
    with_cluster(|cluster| {
        cluster.small_disk("db", "ash")?;
        let backup = cluster.sandbox().path("registry.json");
        cluster.back_up_registry(&backup)?;
        cluster.operate("standby add db --to birch")?;
        (cluster.cli()).wait_for_standby("db", StandbyState::Current)?;
        damage(cluster, "ash")?;
        cluster.refusal("disk verify db")?;
        let stored = cluster.image("db", "birch")?.with_file_name("differences");
        wait_until("the standby to hear of it", TIMEOUT, || Ok(stored.exists()))?;
        cluster.node("birch").stop()?;
        cluster.replace_registry(Some(&backup))?;
        wait_until("the disk to move", TIMEOUT, || {
            cluster
                .operate("move start db --to cedar --wait")
                .map(|_| true)
        })?;

        cluster.node("birch").start()?;
        await_alert(cluster, "copy_kept", "found to differ")?;
        cluster.operate("disk recover db --as kept --from birch")?;
        assert_eq!(damaged_byte(cluster, "kept", "birch")?, 0);
        Ok(())
    })
}

#[test]
fn a_kept_copy_is_recovered_from_before_a_standby_beside_it_while_the_owner_is_down() -> Result<()>
{
    with_cluster(|cluster| {
        cluster.small_disk("db", "ash")?;
        write_mark(cluster, "db", "ash", 1)?;
        add_sync_standby(cluster)?;
        damage(cluster, "ash")?;
        cluster.refusal("disk verify db")?;
        cluster.operate("standby remove db")?;
        await_alert(cluster, "copy_kept", "birch")?;
        cluster.operate("move start db --to cedar --wait")?;
        write_mark(cluster, "db", "cedar", 2)?;
        add_sync_standby(cluster)?;
        cluster.node("cedar").kill();
        await_alert(cluster, "host_down", "cedar")?;

        cluster.operate("disk recover db --as kept --from birch")?;
        assert_eq!(read_mark(cluster, "kept", "birch")?, 1);
        cluster.operate("disk recover db --as newest")?;
        assert_eq!(read_mark(cluster, "newest", "birch")?, 2);
        Ok(())
    })
}

#[test]
fn a_lost_owner_is_recovered_from_a_stale_copy_beside_an_older_kept_one() -> Result<()> {
    with_cluster(|cluster| {
        cluster.small_disk("db", "ash")?;
        write_mark(cluster, "db", "ash", 1)?;
        add_sync_standby(cluster)?;
        damage(cluster, "birch")?;
        cluster.refusal("disk verify db")?;
        cluster.operate("standby remove db")?;
        await_alert(cluster, "copy_kept", "birch")?;
        ensure!(
            cluster.cli().disk("db")?.copy_on("birch").is_some(),
            "it is not shown"
        );
        cluster.operate("move start db --to birch --wait")?;
        write_mark(cluster, "db", "birch", 2)?;
        cluster.operate("move start db --to cedar --wait")?;
        cluster.operate("disk recover db --as kept --from birch")?;
        ensure!(read_mark(cluster, "kept", "birch")? == 1);

        let image = cluster.image("db", "cedar")?;
        cluster.node("cedar").kill();
        std::fs::remove_dir_all(image.parent().context("it has no directory")?)?;
        cluster.node("cedar").start()?;
        await_alert(cluster, "copy_missing", "stale copy on birch")?;
        cluster.operate("disk recover db --as newest --from birch")?;
        ensure!(read_mark(cluster, "newest", "birch")? == 2);
        Ok(())
    })
}

#[test]
fn a_lost_owner_is_removed_although_its_sync_standby_differs() -> Result<()> {
    with_cluster(|cluster| {
        cluster.small_disk("db", "ash")?;
        write_mark(cluster, "db", "ash", 1)?;
        add_sync_standby(cluster)?;
        damage(cluster, "birch")?;
        cluster.refusal("disk verify db")?;
        cluster.node("ash").kill();
        await_alert(cluster, "host_down", "ash")?;
        cluster.operate("host remove ash")?;
        cluster.refusal("standby promote db")?;
        cluster.operate("disk recover db --as new")?;
        ensure!(read_mark(cluster, "new", "birch")? == 1);
        ensure!(cluster.operate("disk show db")?["serving"] == false);
        Ok(())
    })
}

#[test]
fn a_repair_replaces_no_block_before_its_difference_is_stored() -> Result<()> {
    with_cluster(|cluster| {
        cluster.small_disk("db", "ash")?;
        add_sync_standby(cluster)?;
        damage(cluster, "birch")?;
        let owner = cluster.node("ash");
        owner.stall_at("claim-before-read", FOR_GOOD)?;
        let mut repair = cluster.begin("disk verify db --repair")?;
        wait_until("the repair to reach the block", TIMEOUT, || {
            Ok(!owner.is_stall_pending("claim-before-read"))
        })?;
        let alerts = cluster.alert_kinds()?;
        owner.kill();
        repair.wait()?;
        ensure!(alerts.contains(&"copy_differs".into()), "{alerts:?}");
        Ok(())
    })
}

#[test]
fn a_trim_does_not_spread_to_other_blocks_of_a_standby_that_differs() -> Result<()> {
    with_cluster(|cluster| {
        cluster.operate("disk create db --size 8M --host ash")?;
        add_sync_standby(cluster)?;
        // Confirming a repair saves a checkpoint. Without one, the next stream would begin anew.
        damage(cluster, "birch")?;
        cluster.refusal("disk verify db --repair")?;
        cluster.cli().disk_verify("db")?;
        let image = File::options()
            .read(true)
            .write(true)
            .open(cluster.image("db", "birch")?)?;
        image.write_all_at(&with_hidden_flip(&[0; 4096]), 2 << 20)?;
        cluster.refusal("disk verify db")?;
        cluster.node("birch").kill();
        let guest = Connection::open(&cluster.node("ash").copy_uri("db"))?;
        let trim = Request::Zero {
            offset: 0,
            length: 512 << 10,
            fua: false,
        };
        guest.execute(trim)?;
        guest.execute(Request::Flush)?;
        cluster.node("birch").start()?;
        // The verification compares the standby as it is after its catch-up.
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;
        ensure!(cluster.refusal("disk verify db")?.contains("differ"));
        let mut byte = [0];
        image.read_exact_at(&mut byte, 2 << 20)?;
        assert_eq!(byte, [1]);
        Ok(())
    })
}

#[test]
fn a_repair_that_the_owner_forgot_allows_neither_a_failover_nor_a_handoff() -> Result<()> {
    with_cluster(|cluster| {
        cluster.small_disk("db", "ash")?;
        add_sync_standby(cluster)?;
        let owner = cluster.node("ash");
        let image = damage(cluster, "birch")?;
        cluster.refusal("disk verify db --repair")?;
        owner.kill();
        await_alert(cluster, "host_down", "ash")?;
        ensure!(cluster.refusal("standby promote db")?.contains("differs"));

        owner.start()?;
        read_mark(cluster, "db", "ash")?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;
        // Whether or not the repair was made in time, the standby is now as if it had not been.
        image.write_all_at(&with_hidden_flip(&[0; 4096]), 1 << 20)?;
        ensure!(cluster.refusal("standby promote db")?.contains("differs"));

        cluster.refusal("disk verify db --repair")?;
        cluster.cli().standby_promote("db")?;
        assert_eq!(damaged_byte(cluster, "db", "birch")?, 0);
        // Both hosts are in one rack, so that alert stays.
        wait_until("every other alert to end", TIMEOUT, || {
            Ok(cluster.alert_kinds()? == ["standby_shares_rack"])
        })
    })
}

#[test]
fn a_standby_that_differs_is_kept_when_it_is_removed() -> Result<()> {
    with_cluster(|cluster| {
        cluster.small_disk("db", "ash")?;
        add_sync_standby(cluster)?;
        damage(cluster, "ash")?;
        cluster.refusal("disk verify db")?;
        cluster.operate("standby remove db")?;

        await_alert(cluster, "copy_kept", "found to differ")?;
        cluster
            .cli()
            .disk_recover("db", "again", &["--from", "birch"])?;
        assert_eq!(damaged_byte(cluster, "again", "birch")?, 0);
        cluster.operate("disk discard-copy db --host birch")?;
        await_no_alerts(cluster)
    })
}

#[test]
fn a_lost_owner_is_not_rebuilt_from_a_standby_that_differs() -> Result<()> {
    with_cluster(|cluster| {
        cluster.small_disk("db", "ash")?;
        add_sync_standby(cluster)?;
        write_mark(cluster, "db", "ash", 7)?;
        damage(cluster, "birch")?;
        cluster.refusal("disk verify db")?;
        let owner = cluster.node("ash");
        let image = cluster.image("db", "ash")?;
        owner.kill();
        std::fs::remove_dir_all(image.parent().context("the image has no directory")?)?;
        owner.start()?;

        await_alert(cluster, "disk_waiting", "the copy on birch differs")?;
        cluster.operate("disk force-start db --use birch")?;
        assert_eq!(read_mark(cluster, "db", "birch")?, 7);
        Ok(())
    })
}

#[test]
fn an_evacuation_does_not_go_to_a_standby_that_differs() -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.small_disk("db", "ash")?;
        add_sync_standby(cluster)?;
        damage(cluster, "birch")?;
        cluster.refusal("disk verify db")?;
        ensure!(
            cluster
                .refusal("move start db --to birch")?
                .contains("differs")
        );
        cluster.operate("host cordon cedar")?;
        ensure!(
            cluster
                .refusal("evacuate --host ash")?
                .contains("1 hold a copy already")
        );
        ensure!(cluster.cli().moves()?.is_empty(), "a refusal left a move");
        cluster.operate("host uncordon cedar")?;
        cluster.operate("evacuate --host ash --wait")?;
        cluster.ensure_owner("db", "cedar", &guest)
    })
}

#[test]
fn a_damaged_block_on_a_sync_standby_is_found_and_repaired_under_a_guest() -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.small_disk("db", "ash")?;
        add_sync_standby(cluster)?;
        let mut writing = guest.start(&cluster.node("ash").copy_uri("db"), Pattern::Overlapping)?;
        damage(cluster, "birch")?;

        assert_eq!(
            finish(cluster.begin("disk verify db --repair")?)?.0,
            Some(1)
        );
        writing.wait_for_more()?;
        cluster.cli().disk_verify("db")?;
        writing.stop()
    })
}

#[test]
fn a_verification_whose_read_hangs_holds_up_neither_the_guest_nor_a_promotion() -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.small_disk("db", "ash")?;
        add_sync_standby(cluster)?;
        let owner = cluster.node("ash");
        owner.stall_at("verify-before-read", FOR_GOOD)?;
        let mut verification = cluster.begin("disk verify db")?;
        wait_until("the read to hang", TIMEOUT, || {
            Ok(!owner.is_stall_pending("verify-before-read"))
        })?;

        guest
            .start(&owner.copy_uri("db"), Pattern::FlushHeavy)?
            .stop()?;
        ensure!(
            verification.try_wait()?.is_none(),
            "the verification ended without its read"
        );
        cluster.cli().standby_promote("db")?;
        // The command either fails, or asks the new owner. It must not report on the comparison
        // with birch, which was cut short.
        let output = verification.wait_with_output()?;
        let printed = String::from_utf8_lossy(&output.stdout);
        let verdict: Value = serde_json::from_str(&printed).unwrap_or_default();
        let mut compared = verdict["compared"].as_array().into_iter().flatten();
        let is_honest = match output.status.code() {
            Some(0) => verdict["equal"] == true && compared.all(|copy| copy["host"] == "ash"),
            Some(1) => verdict["equal"].is_null(),
            _ => false,
        };
        ensure!(is_honest, "{}: {printed}", output.status);
        cluster.ensure_owner("db", "birch", &guest)
    })
}

#[test]
fn a_guest_stops_waiting_for_a_sync_standby_that_answers_but_cannot_catch_up() -> Result<()> {
    with_cluster(|cluster| {
        cluster.small_disk("db", "ash")?;
        add_sync_standby(cluster)?;
        let epoch = cluster.cli().disk("db")?.epoch;
        let owner = cluster.node("ash");
        let image = damage(cluster, "birch")?;
        owner.stall_at("claim-before-read", FOR_GOOD)?;
        let mut verification = cluster.begin("disk verify db --repair")?;
        wait_until("the repair to hang", TIMEOUT, || {
            Ok(!owner.is_stall_pending("claim-before-read"))
        })?;

        let count_ended_streams = || anyhow::Ok(owner.log()?.matches("the stream ended").count());
        let ended_before = count_ended_streams()?;
        Connection::open(&owner.copy_uri("db"))?.write(0, &[7; 4096])?;
        ensure!(
            count_ended_streams()? == ended_before,
            "the guest waited until the stream broke"
        );
        ensure!(
            cluster.cli().disk("db")?.epoch > epoch,
            "the owner went on without a new epoch"
        );
        owner.kill();
        wait_until("ash to be down", TIMEOUT, || {
            Ok(!cluster.cli().hosts()?[0].up)
        })?;
        cluster.refusal("standby promote db")?;
        ensure!(
            !verification.wait()?.success(),
            "a verification of a damaged copy succeeded"
        );

        // The owner may finish the repair when it returns. Otherwise it must find the difference.
        owner.start()?;
        read_mark(cluster, "db", "ash")?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;
        let (code, verdict) = finish(cluster.begin("disk verify db --repair")?)?;
        ensure!(
            matches!(
                (code, verdict["equal"].as_bool()),
                (Some(0), Some(true)) | (Some(1), Some(false))
            ),
            "it exited {code:?} with {verdict}"
        );
        cluster.cli().disk_verify("db")?;
        // A verdict of "equal" repairs nothing, so this fails if that verdict was wrong.
        wait_until("the damage to be gone", TIMEOUT, || {
            let mut byte = [1];
            image.read_exact_at(&mut byte, 1 << 20)?;
            Ok(byte == [0])
        })
    })
}

#[test]
fn a_late_try_of_a_repair_leaves_a_later_difference_alone() -> Result<()> {
    with_cluster(|cluster| {
        cluster.small_disk("db", "ash")?;
        add_sync_standby(cluster)?;
        let repair =
            || crate::late_tries::send(cluster, "POST /v1/disks/db/verify?repair=true", "");
        let first = repair()?;
        cluster.node("controller-0").restart()?;
        cluster.wait_until_up()?;
        let image = damage(cluster, "birch")?;
        assert_eq!(repair()?, first);
        let mut byte = [0];
        image.read_exact_at(&mut byte, 1 << 20)?;
        assert_eq!(byte, [1]);
        Ok(())
    })
}

#[test]
fn an_evacuation_does_not_hand_a_disk_to_a_damaged_standby() -> Result<()> {
    with_cluster(|cluster| {
        cluster.small_disk("db", "ash")?;
        add_sync_standby(cluster)?;
        damage(cluster, "birch")?;
        cluster.operate("evacuate --host ash --wait")?;
        assert_eq!(cluster.cli().disk("db")?.owner, "cedar");
        assert_eq!(damaged_byte(cluster, "db", "cedar")?, 0);
        await_alert(cluster, "copy_differs", "disk verify db --repair").map(drop)
    })
}

/// Evacuates the owner of a protected disk while the drive of `host` answers no read, and waits until `is_right`.
fn evacuate_with_hung_reads(host: &str, is_right: impl Fn(&Cluster) -> Result<bool>) -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    let builder = three_hosts()?.file_systems(FileSystem::Ext4, 128 * MIB);
    run_scenario(builder.faulty_devices(), |cluster| {
        cluster.small_disk("db", "ash")?;
        add_sync_standby(cluster)?;
        let node = cluster.node(host);
        File::open(cluster.image("db", host)?)?.sync_all()?;
        node.drop_caches()?;
        node.break_device(DeviceFault::Slow(Operation::Read, FOR_GOOD))?;
        let result = cluster.operate("evacuate --host ash").and_then(|ordered| {
            ensure!(ordered["moves"][0]["to"] == "birch", "{ordered}");
            wait_until("the hung drive to be noticed", TIMEOUT, || {
                is_right(cluster)
            })
        });
        // An agent cannot end while its device hangs.
        node.repair_device()?;
        result
    })
}

#[test]
fn an_evacuation_leaves_a_standby_whose_drive_hangs_in_the_comparison() -> Result<()> {
    evacuate_with_hung_reads("birch", |cluster| {
        Ok(cluster.cli().disk("db")?.owner == "cedar")
    })
}

#[test]
fn an_owners_drive_that_hangs_in_the_comparison_raises_an_alert() -> Result<()> {
    evacuate_with_hung_reads("ash", |cluster| {
        Ok(cluster.alert_kinds()?.contains(&"drive_unavailable".into()))
    })
}
