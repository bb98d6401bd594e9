//! The service's part in an adoption, against a shell script that stands in for `virsh`.

use std::fs;
use std::sync::Arc;

use clap::Parser;
use tempfile::TempDir;
use tidewater_api::Client;
use tidewater_api::libvirt::{Orders, TaskState};
use tidewater_ownership::DiskId;
use tidewater_transport::Security;

use super::*;
use crate::config::Config;
use crate::tasks;

const VIRSH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/adoption-virsh.sh");
const ORIGINAL: &str = "<disk type='file'><source file='/images/web.qcow2'/>";
const SWITCHED: &str = "<disk type='network'><source protocol='nbd' name='follow/web-vda@1-aa/1'>\
    <host transport='unix' socket='/vhost/web-vda.nbd'/></source>";

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    config: Config,
}

/// Gives the running domain, and its stored definition, these disks as vda.
fn set_domain(host: &TempDir, running: &str, stored: &str) {
    for (file, disk) in [("running", running), ("stored", stored)] {
        let xml = format!(
            "<domain><name>web</name><devices>{disk}<target dev='vda' bus='virtio'/></disk>\
             </devices></domain>"
        );
        fs::write(host.path().join(file), xml).unwrap();
    }
}

fn service(host: &TempDir) -> Arc<Service> {
    let directory = host.path().to_str().unwrap();
    let arguments = [
        "",
        "--name",
        "ash",
        "--vhost-dir",
        "/vhost",
        "--virsh",
        VIRSH,
    ];
    let places = ["--connect", directory, "--state-dir", directory];
    let Arguments { config } = Parser::parse_from(arguments.into_iter().chain(places));
    let client = Client::new(vec!["127.0.0.1:1".to_owned()], &Security::insecure());
    Arc::new(Service::new(config, client, false))
}

/// Starts a service, and has it carry out the adoption of vda. Returns the outcome, and the commands that
/// it has given to `virsh`.
async fn run_service(host: &TempDir, was_switched: bool, is_cancelled: bool) -> (Outcome, String) {
    let service = service(host);
    let disk = AdoptedDisk {
        name: "web-vda".parse().unwrap(),
        export: "follow/web-vda@1-aa/1".to_owned(),
        id: DiskId::from_u128(1),
        was_switched,
    };
    let (vm, disks) = ("web".to_owned(), [("vda".to_owned(), disk)].into());
    let task = match is_cancelled {
        true => Task::StopAdoption { vm, disks },
        false => Task::Adopt { vm, disks },
    };
    let outcome = async {
        service.orders.send_replace(Orders {
            tasks: [(1, task)].into(),
            ..Orders::default()
        });
        let mut states = service.tasks.subscribe();
        loop {
            if let Some(TaskState::Done(outcome)) = states.borrow_and_update().get(&1) {
                return outcome.clone();
            }
            states.changed().await.unwrap();
        }
    };
    let outcome = tokio::select! {
        biased;
        () = tasks::keep_running(&service) => unreachable!("it follows the orders for ever"),
        outcome = outcome => outcome,
    };
    let commands = fs::read_to_string(host.path().join("commands"));
    (outcome, commands.unwrap())
}

#[tokio::test]
async fn a_disk_that_this_host_has_switched_over_is_never_copied_to() {
    let host = TempDir::new().unwrap();
    set_domain(&host, SWITCHED, ORIGINAL);
    run_service(&host, false, false).await.0.unwrap();

    set_domain(&host, ORIGINAL, ORIGINAL);
    let (outcome, commands) = run_service(&host, false, false).await;
    assert!(!commands.contains("blockcopy"), "{commands}");
    assert!(outcome.unwrap_err().contains("only current data"));
}

#[tokio::test]
async fn a_disk_that_the_registry_knows_as_switched_over_is_never_copied_to() {
    let host = TempDir::new().unwrap();
    set_domain(&host, ORIGINAL, ORIGINAL);
    let (outcome, commands) = run_service(&host, true, false).await;
    assert!(!commands.contains("blockcopy"), "{commands}");
    assert!(outcome.unwrap_err().contains("only current data"));
}

#[tokio::test]
async fn an_adoption_does_not_complete_unless_the_stored_definition_uses_its_disk() {
    let host = TempDir::new().unwrap();
    let renamed = format!("{ORIGINAL}<target dev='vdb'/>");
    set_domain(&host, SWITCHED, &renamed);
    let (outcome, _) = run_service(&host, false, false).await;
    assert!(outcome.unwrap_err().contains("does not have web-vda"));
}

#[tokio::test]
async fn a_service_that_has_missed_a_cancellation_ends_the_copy_before_it_confirms_it() {
    let host = TempDir::new().unwrap();
    let mirror = SWITCHED.replace("<disk ", "<mirror ready='yes' ");
    set_domain(&host, &format!("{ORIGINAL}{mirror}</mirror>"), ORIGINAL);
    let (outcome, commands) = run_service(&host, false, true).await;
    assert_eq!(outcome, Err("it was cancelled".to_owned()));
    assert!(commands.contains("--abort") && !commands.contains("--pivot"));
}

#[tokio::test]
async fn a_cancellation_completes_and_names_a_switch_that_qemu_has_made() {
    let host = TempDir::new().unwrap();
    set_domain(&host, SWITCHED, ORIGINAL);
    let (outcome, _) = run_service(&host, false, true).await;
    assert!(outcome.unwrap_err().contains("switched over to web-vda"));
    let stored = fs::read_to_string(host.path().join("stored")).unwrap();
    assert!(stored.contains("/vhost/web-vda.sock"), "{stored}");
}

#[tokio::test]
async fn a_copy_is_not_made_in_the_mode_in_which_its_failure_crashes_qemu() {
    let host = TempDir::new().unwrap();
    let virsh = Virsh::new(VIRSH.into(), host.path().to_str().unwrap().to_owned());
    let socket = Path::new("/vhost/web-vda.sock");
    let started = start_copy(&virsh, "web", "vda", socket, "follow/web-vda@1-aa/1").await;
    started.unwrap();
    let commands = fs::read_to_string(host.path().join("commands")).unwrap();
    assert!(commands.contains("blockcopy") && !commands.contains("--synchronous-writes"));
}

#[tokio::test]
async fn a_guest_that_was_paused_for_the_start_of_a_copy_runs_only_once_its_writes_are_tracked() {
    let host = TempDir::new().unwrap();
    let disk = format!("{ORIGINAL}<driver discard='unmap'/>");
    set_domain(&host, &disk, &disk);
    let running = host.path().join("running");
    let note = "<metadata><paused xmlns='urn:tidewater:adoption' disk='vda'/></metadata><devices>";
    let xml = fs::read_to_string(&running).unwrap();
    fs::write(running, xml.replace("<devices>", note)).unwrap();
    fs::write(host.path().join("listing"), "\n".repeat(5)).unwrap();
    let (_, commands) = run_service(&host, false, true).await;
    let (paused, _) = commands.split_once("--remove").unwrap();
    assert!(paused.matches("--raw").count() > 5, "{commands}");
}

#[test]
fn a_libvirt_that_cannot_reconnect_to_nbd_is_refused() {
    let check = |version| {
        expect_reconnection(&format!(
            "Using library: libvirt 11.3.0\nRunning against daemon: {version}\n"
        ))
    };
    assert!(check("9.0.0").is_err() && check("8.10.0").is_err());
    assert!(check("9.2.0").is_ok() && check("11.0.0").is_ok());
}

#[test]
fn a_copy_that_comes_no_closer_to_its_end_says_so() {
    let start = Instant::now();
    let mut progress = Progress::new(start);
    for (seconds, done, all, is_stuck) in [
        (0, 0, 0, false),
        (1, 0, 1000, false),
        (100, 900, 1000, false),
        (130, 1900, 2050, false),
        (161, 2900, 3010, true),
        (162, 3000, 3010, false),
    ] {
        let now = start + Duration::from_secs(seconds);
        let text = progress.describe("vda", Some((done, all)), now);
        assert_eq!(text.starts_with(NOT_CATCHING_UP), is_stuck, "{seconds}");
    }
}

#[tokio::test]
async fn a_disk_that_an_earlier_version_has_adopted_gets_its_note() {
    let on_vhost_user = "<disk type='vhostuser'><source type='unix' path='/vhost/web-vda.sock'/>";
    for (stored, is_adopted) in [(on_vhost_user, true), (SWITCHED, false), (ORIGINAL, false)] {
        let host = tempfile::tempdir().unwrap();
        set_domain(&host, SWITCHED, stored);
        let service = service(&host);
        let xml = running_xml(&service.virsh, "web").await.unwrap();
        let noted = bypass::complete_note(&service, &service.virsh, "web", &xml).await;
        assert_eq!(noted, Ok(is_adopted));
        let commands = fs::read_to_string(host.path().join("commands")).unwrap();
        assert_eq!(
            commands.contains("<disk target='vda' name='web-vda'/>"),
            is_adopted
        );
    }
}

#[tokio::test]
async fn a_renamed_export_is_watched_until_the_stored_definition_has_it() {
    let before = SWITCHED.replace("aa/1", "aa/0");
    for (running, stored, is_watched) in [
        (SWITCHED, before.as_str(), true),
        (ORIGINAL, SWITCHED, true),
        (SWITCHED, SWITCHED, false),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let service = service(&directory);
        let (host, virsh) = (&service.config.host, &service.virsh);
        let show = async |running| {
            set_domain(&directory, running, stored);
            running_xml(virsh, "web").await.unwrap()
        };
        bypass::note_renaming(host, "web", &show(SWITCHED).await).unwrap();
        let xml = show(running).await;
        (bypass::compare_definitions(&service, virsh, "web", &xml).await).unwrap();

        bypass::note_stop(host, "web", &show(ORIGINAL).await).unwrap();
        assert_eq!(bypass::marked_disks(host).len(), usize::from(is_watched));
    }
}

#[tokio::test]
async fn a_snapshot_that_the_stored_definition_has_too_bypasses_no_renamed_export() {
    let other = ORIGINAL.replace("web.qcow2", "other.qcow2");
    for (stored, is_bypassed) in [(ORIGINAL, false), (other.as_str(), true), (SWITCHED, true)] {
        let directory = tempfile::tempdir().unwrap();
        let service = service(&directory);
        let (host, virsh) = (&service.config.host, &service.virsh);
        let show = async |running| {
            set_domain(&directory, running, stored);
            running_xml(virsh, "web").await.unwrap()
        };
        bypass::note_renaming(host, "web", &show(SWITCHED).await).unwrap();
        let xml = show(ORIGINAL).await;
        bypass::note_switch(host, virsh, "web").await.unwrap();
        assert_eq!(bypass::marked_disks(host).len(), 1);

        (bypass::compare_definitions(&service, virsh, "web", &xml).await).unwrap();
        bypass::note_stop(host, "web", &xml).unwrap();
        assert_eq!(bypass::marked_disks(host).len(), usize::from(is_bypassed));
    }
}

#[tokio::test]
async fn a_disk_on_nbd_is_watched_whoever_has_made_its_two_definitions_differ() {
    let elsewhere = SWITCHED.replace("/vhost/", "/link/");
    for (stored, is_redefined, is_watched) in [
        (elsewhere.as_str(), false, true),
        (SWITCHED, true, true),
        (SWITCHED, false, false),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let service = service(&directory);
        let (host, virsh) = (&service.config.host, &service.virsh);
        set_domain(&directory, SWITCHED, stored);
        let xml = running_xml(virsh, "web").await.unwrap();
        (bypass::compare_definitions(&service, virsh, "web", &xml).await).unwrap();
        if is_redefined {
            bypass::note_redefinition(host, virsh, "web").await.unwrap();
        }

        set_domain(&directory, ORIGINAL, stored);
        bypass::note_stop(host, "web", &running_xml(virsh, "web").await.unwrap()).unwrap();
        assert_eq!(bypass::marked_disks(host).len(), usize::from(is_watched));
    }
}

#[tokio::test]
async fn a_guest_that_is_resumed_before_its_definition_is_stored_does_not_boot_from_its_original() {
    let directory = tempfile::tempdir().unwrap();
    set_domain(&directory, SWITCHED, ORIGINAL);
    let path = directory.path().join("running");
    let note = "<metadata><paused xmlns='urn:tidewater:adoption' disk='vda'/></metadata><devices>";
    fs::write(
        &path,
        fs::read_to_string(&path)
            .unwrap()
            .replace("<devices>", note),
    )
    .unwrap();
    fs::write(directory.path().join("stored"), "unreadable").unwrap();
    let service = service(&directory);
    tokio::spawn(finish_interrupted_switches(Arc::clone(&service)));
    let paused = async {
        while !fs::read_to_string(directory.path().join("commands"))
            .is_ok_and(|it| it.contains("suspend"))
        {
            sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), paused)
        .await
        .unwrap();

    let start = |disks: &[_]| expect_no_outdated_original(&service.config.host, "web", disks);
    assert!(
        start(&[])
            .unwrap_err()
            .contains("latest writes are on web-vda")
    );
    assert_eq!(start(&["web-vda".parse().unwrap()]), Ok(()));
}
