//! An owner claims no write that a backup of its files may lack, and claims all of them otherwise.

mod common;

use std::process::Command;
use std::sync::Arc;

use tidewater_ownership::{DurableEpochs, Epoch, Position};
use tidewater_volume::storage::LocalDirectory;
use tidewater_volume::{Volume, WriteOp};

/// A folder with an owner's files in `host`, and a backup of its first image in `backup`.
struct Site {
    folder: tempfile::TempDir,
    /// The position after the owner's last write.
    reached: Position,
}

/// How the owner's agent ends.
#[derive(Clone, Copy, Debug, PartialEq)]
enum End {
    Killed,
    Stopped,
}

impl Site {
    /// The script `early` runs between the backup of the image and the last write.
    fn new(is_tracked: bool, early: &str, end: End) -> Self {
        let mut site = Self {
            folder: tempfile::tempdir().unwrap(),
            reached: Position::default(),
        };
        site.run("mkdir host backup");
        let directory = Arc::new(LocalDirectory(site.folder.path().join("host")));
        let owner = Arc::new(Volume::create(directory, &common::identity(), 1 << 20).unwrap());
        win(&owner, 1);
        owner.gate().open();
        if is_tracked {
            owner.track(|_| Ok(())).unwrap();
        }
        site.run(&format!("{early}; cp -a host/image backup"));
        // The later writes change nothing, so no checksum of them shows an older image.
        for block in 0..8 {
            let data = vec![u8::from(block == 0); 4096].into();
            let offset = block * 4096;
            owner
                .write_blocking(&WriteOp::Data { offset, data })
                .unwrap();
            owner.flush().unwrap();
            owner.bump_durable_sequence().unwrap();
            (owner.tracker()).inspect(|tracker| tracker.record_sync().unwrap());
        }
        site.reached = owner.vouched_position();
        if end == End::Stopped {
            owner.close().unwrap();
        }
        site
    }

    /// The file system's clock ticks before `script`, and again after it.
    fn run(&self, script: &str) {
        let tick = "touch then; until touch now && [ now -nt then ]; do :; done";
        let mut shell = Command::new("bash");
        shell.args(["-ec", &format!("{tick}; {script}; {tick}")]);
        assert!(shell.current_dir(&self.folder).status().unwrap().success());
    }

    fn open(&self) -> Volume {
        let directory = Arc::new(LocalDirectory(self.folder.path().join("host")));
        Volume::open(directory).unwrap().unwrap()
    }

    /// Returns whether the owner claims its last write. Neither a crash nor an orderly restart may change that.
    fn claims_all(&self) -> bool {
        let claims = [End::Killed, End::Stopped, End::Stopped].map(|end| {
            let owner = self.open();
            if end == End::Stopped {
                owner.close().unwrap();
            }
            owner.vouched_position() >= self.reached
        });
        assert_eq!(claims, [claims[0]; 3]);
        claims[0]
    }

    /// Puts the backup in the place of the host's files.
    fn replace_host(&self) {
        let host = LocalDirectory(self.folder.path().join("host"));
        Volume::erase_identity(&host).unwrap();
        self.run("rm -r host; mv backup host");
    }
}

fn win(owner: &Volume, epoch: u64) {
    let epochs = DurableEpochs {
        won: Epoch(epoch),
        asked: Epoch(epoch),
        ..DurableEpochs::default()
    };
    owner.persist_epochs(epochs).unwrap();
}

const COPY_THE_REST: &str =
    "for file in $(ls host); do [ -e backup/$file ] || cp -a host/$file backup; done";

#[test]
fn an_orderly_stop_does_not_vouch_for_an_image_that_was_copied_before_it() {
    for flaw in [":", "rm backup/closed", "touch backup/*"] {
        let site = Site::new(false, ":", End::Stopped);
        site.run(&format!("{COPY_THE_REST}; {flaw}"));

        site.replace_host();

        assert!(!site.claims_all(), "{flaw}");
    }
}

#[test]
fn a_backup_that_is_written_into_the_same_files_is_noticed() {
    for end in [End::Killed, End::Stopped] {
        for restore in [
            "cp -aT backup host",
            "cp -rT backup host",
            "cp -a backup/image host",
        ] {
            let site = Site::new(false, ":", end);

            site.run(&format!("{COPY_THE_REST}; {restore}"));

            assert!(!site.claims_all(), "{end:?}, {restore}");
        }
    }
}

#[test]
fn an_older_image_that_alone_is_copied_over_a_killed_owners_is_noticed() {
    let site = Site::new(false, ":", End::Killed);

    site.run("cp backup/image host/image");

    assert!(!site.claims_all());
}

#[test]
fn a_seal_survives_trims_and_growth_and_takes_none_of_the_disks_space() {
    let site = Site::new(false, ":", End::Killed);
    for size_bytes in [2 << 20, 200 << 30] {
        let owner = Arc::new(site.open());
        owner.grow(size_bytes).unwrap();
        owner.accept_new_attributes().unwrap();
        owner.write_blocking(&WriteOp::zero(0..size_bytes)).unwrap();
        owner.flush().unwrap();
        assert_eq!(owner.image().allocated_bytes(), 0);
        drop(owner);
        assert!(!site.open().is_in_doubt());
    }

    site.run("truncate -s 0 host/image; truncate -s 200G host/image");

    assert!(site.open().is_in_doubt());
}

#[test]
fn checksums_outlast_new_attributes_and_known_damage_outlasts_a_restore() {
    let move_files = "cp -aT host backup; rm -r host; mv backup host";
    for (end, script, keeps_checksums) in [
        (End::Stopped, "chmod -R g+r host", true),
        (End::Killed, "chmod -R g+r host", true),
        (End::Stopped, move_files, true),
        (End::Killed, move_files, false),
        (
            End::Stopped,
            "cp -rT host backup; cp -rT backup host",
            false,
        ),
        (
            End::Stopped,
            "cp -a early.log host/sums.log; chmod -R g+r host",
            false,
        ),
    ] {
        let site = Site::new(false, ":", End::Killed);
        let owner = Arc::new(site.open());
        let sums = Arc::clone(owner.image().checksums().unwrap());
        sums.start();
        while sums.has_unproven_blocks() {
            sums.prove_some().unwrap();
        }
        sums.keep_up().unwrap();
        site.run("for block in 2 3; do printf x | dd of=host/image bs=4096 seek=$block conv=notrunc,fsync status=none; done");
        owner.image().read(8192..8704).unwrap_err();
        site.run("cp -a host/sums.log early.log");
        let data = vec![9; 4096].into();
        (owner.write_blocking(&WriteOp::Data { offset: 0, data })).unwrap();
        sums.keep_up().unwrap();
        if end == End::Stopped {
            owner.close().unwrap();
        }
        drop((owner, sums));

        site.run(script);

        for _ in 0..2 {
            let owner = site.open();
            let fails = [0, 2, 3].map(|it| owner.image().read(it * 4096..it * 4096 + 512).is_err());
            assert_eq!(fails, [false, true, keeps_checksums], "{end:?}, {script}");
        }
    }
}

#[test]
fn an_older_image_that_is_written_over_a_killed_owners_without_truncation_is_not_served() {
    let site = Site::new(false, ":", End::Killed);
    let owner = Arc::new(site.open());
    let sums = Arc::clone(owner.image().checksums().unwrap());
    sums.start();
    while sums.has_unproven_blocks() {
        sums.prove_some().unwrap();
    }
    sums.keep_up().unwrap();
    site.run("cp host/image backup");
    let data = vec![9; 4096].into();
    (owner.write_blocking(&WriteOp::Data { offset: 0, data })).unwrap();
    drop((owner, sums));

    site.run("dd if=backup/image of=host/image conv=notrunc,fsync status=none");

    let owner = site.open();
    let fails = [0, 1].map(|it| owner.image().read(it * 4096..it * 4096 + 512).is_err());
    assert_eq!(fails, [true, false]);
}

#[test]
fn an_owner_that_has_stored_no_write_shows_that_it_distrusts_an_overwritten_image() {
    for (script, is_behind) in [("cp backup/image host", true), ("chmod -R g+r host", false)] {
        let site = Site {
            folder: tempfile::tempdir().unwrap(),
            reached: Position::default(),
        };
        site.run("mkdir host backup");
        let directory = Arc::new(LocalDirectory(site.folder.path().join("host")));
        win(
            &Volume::create(directory, &common::identity(), 1 << 20).unwrap(),
            1,
        );
        site.run(&format!("cp host/image backup; {script}"));

        for _ in 0..2 {
            let owner = site.open();
            assert_eq!(
                owner.highest_known_position() > owner.vouched_position(),
                is_behind
            );
        }
    }
}

#[test]
fn a_log_that_was_copied_last_vouches_for_no_older_image() {
    let site = Site::new(true, "cp -a host/state backup", End::Killed);

    site.run(&format!("{COPY_THE_REST}; cp -aT backup host"));

    assert!(!site.claims_all());
}

#[test]
fn a_restored_image_is_in_doubt_and_distrusted_until_its_copy_wins_an_epoch() {
    let site = Site::new(false, ":", End::Killed);
    site.run("cp -a backup/image host");
    let owner = site.open();
    assert!(owner.is_in_doubt() && owner.lost_writes());

    win(&owner, 2);
    drop(owner);

    let owner = site.open();
    assert_eq!(owner.vouched_position(), owner.durable_position());
}

#[test]
fn a_restart_or_a_change_of_permissions_is_no_restore() {
    for end in [End::Killed, End::Stopped] {
        for (is_tracked, script) in [
            (false, ":"),
            (false, "chmod -R g+r host"),
            (true, "chmod -R g+r host"),
        ] {
            let site = Site::new(is_tracked, ":", end);

            site.run(script);

            assert!(site.claims_all(), "{end:?}, {is_tracked}, {script}");
        }
    }
}

#[test]
fn a_change_of_permissions_and_a_kill_lose_no_acknowledged_write() {
    for is_killed_first in [false, true] {
        let site = Site::new(true, ":", End::Killed);
        let mut owner = Some(Arc::new(site.open()));
        let data = vec![9; 4096].into();
        (owner
            .as_ref()
            .unwrap()
            .write_blocking(&WriteOp::Data { offset: 0, data }))
        .unwrap();
        owner.take_if(|_| is_killed_first);

        site.run("chmod -R g+r host");

        drop(owner);
        for _ in 0..2 {
            let owner = site.open();
            assert!(!owner.lost_writes());
            assert_eq!(owner.image().read(0..512).unwrap(), [9; 512]);
            assert_eq!(owner.vouched_position(), owner.durable_position());
        }
    }
}

#[test]
fn an_open_copy_accepts_new_permissions_but_no_restore() {
    for (script, is_accepted) in [
        ("chmod -R g+r host", true),
        ("cp -aT backup host", false),
        ("cp -rT backup host", false),
    ] {
        let site = Site::new(false, ":", End::Killed);
        let owner = Arc::new(site.open());
        win(&owner, 2);
        site.run(&format!("{COPY_THE_REST}; {script}"));
        let data = vec![9; 4096].into();
        (owner.write_blocking(&WriteOp::Data { offset: 0, data })).unwrap();

        owner.accept_new_attributes().unwrap();

        drop(owner);
        assert_eq!(!site.open().is_in_doubt(), is_accepted, "{script}");
    }
}

#[test]
fn a_restore_is_noticed_although_the_state_has_not_changed_since_the_backup() {
    for is_tracked in [false, true] {
        let site = Site::new(is_tracked, ":", End::Killed);
        let owner = Arc::new(site.open());
        site.run("cp -aT host backup");
        let data = vec![9; 4096].into();
        (owner.write_blocking(&WriteOp::Data { offset: 0, data })).unwrap();
        owner.flush().unwrap();
        drop(owner);

        site.run("cp -aT backup host");

        assert!(site.open().lost_writes(), "{is_tracked}");
    }
}

#[test]
fn a_stopped_agents_files_may_be_moved_again_after_it_has_touched_the_image_without_an_epoch() {
    let site = Site::new(false, ":", End::Stopped);
    for _ in 0..2 {
        site.run("cp -aT host backup");
        site.replace_host();
        let owner = site.open();
        owner.image().set_thick(true);
        owner.provision().unwrap();
        drop(owner);

        assert!(site.claims_all());
    }
}
