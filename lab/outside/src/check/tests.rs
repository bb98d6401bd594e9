//! Shows that the checker can fail: each test has a history that passes, and one step away one that does not.

use serde_json::json;

use crate::{
    Claim::{self, *},
    Record, check,
    record::{Action, Answer, Bitmap, Command, Connection, Floor, Image, Request, Span},
    sector::Stamp,
};

/// A record in which each event takes a second. Connections 0 and 1 follow `db` through ash and birch,
/// connection 2 is birch's own copy of it, and connection 3 follows `log`.
struct Story {
    record: Record,
    now: f64,
}

fn broken(tell: impl FnOnce(&mut Story)) -> Vec<Claim> {
    let exports = [
        ("db", "ash", false),
        ("db", "birch", false),
        ("db", "birch", true),
        ("log", "ash", false),
    ];
    let connections = exports.map(|(disk, host, is_own_copy)| Connection {
        disk: disk.into(),
        host: host.into(),
        uri: format!("{host}/{disk}"),
        is_own_copy,
        ..Connection::default()
    });
    let record = Record {
        connections: connections.into(),
        ..Record::default()
    };
    let mut story = Story { record, now: 0.0 };
    story.show(1, "ash");
    tell(&mut story);
    check(&story.record).broken()
}

impl Story {
    fn tick(&mut self) -> Span {
        self.now += 1.0;
        let (start, end) = (self.now - 0.9, self.now - 0.1);
        Span { start, end }
    }

    fn ask(&mut self, on: usize, action: Action, sector: usize) -> &mut Request {
        let span = self.tick();
        self.record.connections[on].requests.push_mut(Request {
            action,
            sectors: sector..sector + 1,
            span,
            answer: Answer::Done,
        })
    }

    fn write(&mut self, on: usize, sector: usize, stamp: u32) -> &mut Request {
        let (stamp, is_fua) = (Stamp(stamp), false);
        self.ask(on, Action::Write { stamp, is_fua }, sector)
    }

    fn flush(&mut self, on: usize) {
        self.ask(on, Action::Flush, 0);
    }

    fn read(&mut self, on: usize, stamp: u32) {
        self.ask(on, Action::Read(vec![Stamp(stamp)]), 0);
    }

    fn cut_power(&mut self) {
        let span = self.tick();
        self.record.power_cuts.push(span);
    }

    fn show(&mut self, epoch: u64, owner: &str) {
        let disk = json!({"name": "db", "size_bytes": 0, "epoch": epoch, "owner": owner,
            "attach_uri": "", "copies": []});
        let view = (self.tick(), serde_json::from_value(disk).unwrap());
        self.record.views.push(view);
    }

    fn image(&mut self, claim: Claim, floor: Floor, db: [u32; 2], log: u32) {
        let disks = [
            ("db".into(), db.map(Stamp).into()),
            ("log".into(), vec![Stamp(log)]),
        ];
        let ceiling = self.tick().end;
        self.record.images.push(Image {
            claim,
            origin: String::new(),
            disks: disks.into(),
            floor,
            ceiling,
        });
    }
}

#[test]
fn a_flush_on_any_connection_must_outlast_a_later_power_cut() {
    let read = |stamp| {
        broken(|story| {
            story.write(0, 0, 1);
            story.write(0, 0, 2);
            story.flush(1);
            story.cut_power();
            story.read(1, stamp);
        })
    };
    assert_eq!(read(2), []);
    assert_eq!(read(1), [FlushedWriteSurvives]);
    assert_eq!(read(0), [FlushedWriteSurvives]);
    assert_eq!(read(Stamp::GARBAGE.0), [OnlyWrittenDataIsRead]);
}

#[test]
fn only_a_power_cut_loses_a_write_and_its_connection_must_not_go_on() {
    let lose = |then: fn(&mut Story), reader| {
        broken(|story| {
            story.write(0, 0, 1);
            then(story);
            story.read(reader, 0);
        })
    };
    assert_eq!(lose(Story::cut_power, 1), []);
    assert_eq!(lose(Story::cut_power, 0), [AcknowledgedWriteIsVisible]);
    assert_eq!(lose(|_| {}, 1), [AcknowledgedWriteIsVisible]);
    let flush_afterwards = |story: &mut Story| {
        story.cut_power();
        story.flush(0);
    };
    assert_eq!(lose(flush_afterwards, 1), [FlushedWriteSurvives]);
}

#[test]
fn an_unanswered_write_may_land_late_and_a_refused_one_never() {
    let land = |answer| {
        broken(|story| {
            story.write(0, 0, 1).answer = answer;
            story.write(1, 0, 2);
            story.read(1, 1);
        })
    };
    assert_eq!(land(Answer::Unknown), []);
    assert_eq!(land(Answer::Refused), [OnlyWrittenDataIsRead]);
}

#[test]
fn a_copy_writes_only_as_the_owner_of_a_newer_epoch() {
    let write_before = |epoch, owner| {
        broken(|story| {
            story.write(2, 0, 1);
            story.show(epoch, owner);
        })
    };
    assert_eq!(write_before(2, "birch"), []);
    assert_eq!(write_before(1, "ash"), [OnlyTheOwnerWrites]);
    assert_eq!(write_before(0, "birch"), [EpochsOnlyRise]);
    assert!(write_before(1, "birch").contains(&EpochsOnlyRise));
}

#[test]
fn an_image_is_one_instant_of_all_its_disks_and_is_as_new_as_its_floor() {
    let image = |floor, db, log| {
        broken(|story| {
            story.write(0, 0, 1);
            story.write(3, 0, 2);
            story.write(0, 1, 3);
            story.flush(0);
            story.image(VmPointIsCommon, floor, db, log);
        })
    };
    for (db, log) in [([0, 0], 0), ([1, 0], 0), ([1, 0], 2), ([1, 3], 2)] {
        assert_eq!(image(Floor::None, db, log), []);
    }
    for (db, log) in [([0, 3], 2), ([1, 3], 0), ([0, 0], 2)] {
        assert_eq!(image(Floor::None, db, log), [VmPointIsCommon]);
    }
    assert_eq!(image(Floor::Lag(2.0), [1, 0], 0), []);
    assert_eq!(image(Floor::Lag(3.0), [1, 0], 0), [LagIsAnUpperBound]);
    assert_eq!(image(Floor::FlushedBefore(4.0), [0, 0], 0), []);
    assert_eq!(
        image(Floor::FlushedBefore(5.0), [1, 0], 2),
        [VmPointIsCommon]
    );
}

#[test]
fn a_bitmap_marks_what_differs_and_what_was_trimmed_again() {
    let mark = |is_marked: [bool; 2]| {
        broken(|story| {
            story.image(BackupIsAnInstant, Floor::None, [0, 0], 0);
            story.write(0, 1, 0);
            story.flush(0);
            story.write(0, 0, 1);
            story.image(
                BackupIsAnInstant,
                Floor::FlushedBefore(story.now),
                [1, 0],
                0,
            );
            story.record.bitmaps.push(Bitmap {
                disk: "db".into(),
                images: [0, 1],
                is_marked: is_marked.into(),
            });
        })
    };
    assert_eq!(mark([true, true]), []);
    assert_eq!(mark([true, false]), [BitmapMarksEveryChange]);
    assert_eq!(mark([false, true]), [BitmapMarksEveryChange]);
}

#[test]
fn no_guest_outlasts_a_fence_or_a_safe_host() {
    let write_after = |on| {
        broken(|story| {
            story.write(0, 0, 1);
            story.now += 10.0;
            story.record.fences.push((story.now, "ash/db".into()));
            story.record.safe_hosts.push((story.now, "ash".into()));
            story.write(on, 0, 2);
        })
    };
    assert_eq!(write_after(1), []);
    assert_eq!(
        write_after(0),
        [FencedGuestCannotWrite, SafeHostCanBePoweredOff]
    );
}

#[test]
fn only_a_promotions_former_owner_is_seeded_and_only_once() {
    // Ash owns the disk until birch is asked to take it. Each view then names an owner and a standby.
    let show = |views: &[(&str, Option<(&str, &str)>)]| {
        broken(|story| {
            let command = Command {
                line: "standby promote db".into(),
                span: story.tick(),
                code: None,
                output: json!(null),
                message: String::new(),
            };
            story.record.commands.push(command);
            for (owner, standby) in [("ash", Some(("birch", "current")))].iter().chain(views) {
                let standby = standby.map(|(host, state)| {
                    json!({"host": host, "mode": "sync", "state": state, "lag_seconds": 0})
                });
                let disk = json!({"name": "db", "size_bytes": 0, "owner": owner, "attach_uri": "",
                    "epoch": if *owner == "ash" { 1 } else { 2 }, "copies": [], "standby": standby});
                let view = (story.tick(), serde_json::from_value(disk).unwrap());
                story.record.views.push(view);
            }
        })
        .contains(&StandbyKeepsItsPoint)
    };
    let [seeding, current] = ["seeding", "current"].map(|state| ("birch", Some(("ash", state))));
    assert!(!show(&[seeding, seeding, current]));
    assert!(show(&[seeding, current, seeding]));
    assert!(show(&[("ash", Some(("birch", "seeding")))]));
    assert!(show(&[("birch", None)]));
}

#[test]
fn a_protected_vm_loses_its_point_only_once_a_failover_has_promoted_one_of_its_disks() {
    // The arguments say when the two commands ended, how the failover exited, and who owns `log`.
    let show = |protected: f64, failed_over: f64, code: i32, log_owner: &str| {
        broken(|story| {
            for (line, end, code) in [
                ("vm protect web", protected, 0),
                ("failover --host ash --wait", failed_over, code),
            ] {
                story.record.commands.push(Command {
                    line: line.into(),
                    span: Span { start: 0.0, end },
                    code: Some(code),
                    output: json!(null),
                    message: String::new(),
                });
            }
            for (name, owner, state) in [
                ("db", "ash", "current"),
                ("log", log_owner, "seeding"),
                ("db", "ash", "seeding"),
            ] {
                let standby =
                    json!({"host": "birch", "mode": "sync", "state": state, "lag_seconds": 0});
                let disk = json!({"name": name, "vm": "web", "size_bytes": 0, "owner": owner,
                    "attach_uri": "", "epoch": 1, "copies": [], "standby": standby});
                let view = (story.tick(), serde_json::from_value(disk).unwrap());
                story.record.views.push(view);
            }
        })
        .contains(&StandbyKeepsItsPoint)
    };
    assert!(!show(0.0, 9.0, 0, "birch"));
    assert!(show(9.0, 9.0, 0, "birch"));
    assert!(show(0.0, 0.5, 0, "birch"));
    assert!(show(0.0, 9.0, 1, "birch"));
    assert!(show(0.0, 9.0, 0, "ash"));
}

#[test]
fn a_move_keeps_its_ending_and_does_not_fail() {
    let show = |states: &[&str]| {
        broken(|story| {
            for state in states {
                let job = json!({"id": "1", "disk": "db", "from": "ash", "state": state,
                    "passes": 1, "bytes_sent": 0, "bytes_remaining": 0});
                let sighting = (story.tick(), serde_json::from_value(job).unwrap());
                story.record.moves.push(sighting);
            }
        })
    };
    assert_eq!(show(&["ready", "completed", "completed"]), []);
    assert_eq!(show(&["completed", "aborted"]), [MovesAreHonest]);
    assert_eq!(show(&["failed"]), [MovesAreHonest]);
}

#[test]
fn a_guest_gets_an_error_only_from_a_recent_crash_of_its_own_agent() {
    let fail_after = |killed: &str, has_recovered: bool| {
        broken(|story| {
            let kill = (story.tick(), killed.into());
            story.record.kills.push(kill);
            (story.record.recoveries).extend(has_recovered.then_some(story.now));
            story.write(0, 0, 1).answer = Answer::Unknown;
            story.record.connections[0].failure = Some((story.now, 5));
        })
    };
    assert_eq!(fail_after("ash", false), []);
    assert_eq!(fail_after("ash", true), [GuestsOnlyPause]);
    assert_eq!(fail_after("birch", false), [GuestsOnlyPause]);
}
