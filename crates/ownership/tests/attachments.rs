//! One guest at a time: the record's rules, and the owner's fence.

use tidewater_ownership::{
    ATTACHED_MAX, Access, Admission, AttachMode, AttachmentNumber, Attachments, Change, CopyId,
    CopyLocation, DiskId, DiskRecord, Entry, Epoch, GuestFence, Guests, HostName, Origin, Process,
    Refusal, Requester, RunId, RunName,
};

const OWNER: CopyId = CopyId(1);
const FIRST: Requester = Requester::Attached(AttachmentNumber(1));
const SECOND: Requester = Requester::Attached(AttachmentNumber(2));
const READ: Access = Access::Read;
const WRITE: Access = Access::Write;

fn host(name: &str) -> HostName {
    name.parse().unwrap()
}

fn attach(name: &str, mode: AttachMode) -> Change {
    Change::Attach(host(name), mode)
}

fn migrate(name: &str) -> Change {
    attach(name, AttachMode::Successor)
}

fn run(attachment: u32, count: u32) -> RunId {
    let attachment = AttachmentNumber(attachment);
    RunId { attachment, count }
}

fn process(pid: u32) -> Process {
    let (boot, started) = (7, 100);
    Process::Local { boot, pid, started }
}

fn bind(name: &str, run: RunId, pid: u32) -> Change {
    let (host, process) = (host(name), process(pid));
    Change::Bind { host, run, process }
}

fn end(name: &str, run: RunId) -> Change {
    let host = host(name);
    Change::EndRun { host, run }
}

fn hand_over(from: RunId, to: u32) -> Change {
    let (from, to) = (Some(from), AttachmentNumber(to));
    Change::HandOver { from, to }
}

fn resume(name: &str, saved: RunId) -> Change {
    Change::Resume(host(name), disk().run_name(saved))
}

fn apply(record: DiskRecord, changes: &[Change]) -> Result<DiskRecord, Refusal> {
    changes
        .iter()
        .try_fold(record, |record, change| Ok(record.apply(change, 0)?.record))
}

fn disk() -> DiskRecord {
    let owner = CopyLocation {
        host: host("ash"),
        copy: OWNER,
    };
    let new = DiskRecord::new(
        DiskId::nil(),
        "db".parse().unwrap(),
        512,
        Origin::Zeroes,
        owner,
    );
    DiskRecord {
        epoch: Epoch(1),
        ..new
    }
}

/// A disk that was attached to ash, and then changed.
fn after(changes: &[Change]) -> Result<DiskRecord, Refusal> {
    apply(
        apply(disk(), &[attach("ash", AttachMode::Exclusive)])?,
        changes,
    )
}

fn list_after(changes: &[Change]) -> Attachments {
    after(changes).unwrap().attachments
}

fn numbers(attachments: &Attachments) -> Vec<u32> {
    attachments
        .live()
        .iter()
        .map(|attachment| attachment.number.0)
        .collect()
}

fn enforce(fence: &mut GuestFence) -> bool {
    let stored = fence.unenforced().cloned().unwrap();
    fence.enforce(&stored)
}

#[test]
fn a_second_host_needs_a_flag_and_the_same_host_keeps_its_attachment() {
    let refused = after(&[attach("birch", AttachMode::Exclusive)]);
    assert_eq!(refused, Err(Refusal::AttachedElsewhere(host("ash"))));
    for mode in [AttachMode::Exclusive, AttachMode::Force] {
        assert_eq!(numbers(&list_after(&[attach("ash", mode)])), [1]);
    }
}

#[test]
fn a_host_that_was_fenced_gets_a_new_attachment() {
    let list = list_after(&[
        attach("birch", AttachMode::Force),
        attach("ash", AttachMode::Force),
    ]);
    assert_eq!(numbers(&list), [3]);
    assert!(list.is_fenced(AttachmentNumber(1)));
}

#[test]
fn a_late_handover_neither_revives_a_successor_nor_promotes_a_later_one() {
    let late = || hand_over(run(1, 0), 2);
    for ending in [Change::Detach(host("birch")), migrate("birch")] {
        let aborted = after(&[migrate("birch"), ending, late()]);
        assert_eq!(aborted, Err(Refusal::Fenced(AttachmentNumber(2))));
    }
    let repeated = list_after(&[migrate("birch"), late(), migrate("cedar"), late()]);
    assert_eq!(numbers(&repeated), [2, 3]);
    let booted = after(&[migrate("birch"), bind("ash", run(1, 1), 10), late()]);
    assert_eq!(booted, Err(Refusal::OutdatedMemory));
}

#[test]
fn fenced_hosts_make_room_for_new_ones() {
    let forced: Vec<_> = (0..40)
        .map(|n| attach(&format!("h{n}"), AttachMode::Force))
        .collect();
    let record = after(&forced).unwrap();
    assert_eq!(record.attached.len(), ATTACHED_MAX);
    assert_eq!(record.attached.last(), Some(&host("h39")));
}

#[test]
fn a_leftover_attachment_does_not_excuse_a_request_from_its_mode() {
    for (name, other) in [("birch", "ash"), ("ash", "birch")] {
        let refused = after(&[migrate("birch"), attach(name, AttachMode::Exclusive)]);
        assert_eq!(refused, Err(Refusal::AttachedElsewhere(host(other))));
    }
    assert_eq!(
        numbers(&list_after(&[migrate("birch"), migrate("ash")])),
        [1, 3]
    );
}

#[test]
fn only_a_handover_makes_a_successor_the_holder() {
    let ending = |change| numbers(&list_after(&[migrate("birch"), change]));
    assert_eq!(ending(hand_over(run(1, 0), 2)), [2]);
    assert_eq!(ending(Change::Detach(host("ash"))), [0; 0]);
    assert_eq!(ending(Change::Fence(host("ash"))), [0; 0]);
    assert_eq!(ending(attach("birch", AttachMode::Force)), [3]);
    assert_eq!(ending(attach("ash", AttachMode::Force)), [1]);
    assert_eq!(apply(disk(), &[migrate("birch")]), Err(Refusal::NoHolder));
    let old_script = after(&[attach("birch", AttachMode::Migrating)]);
    assert_eq!(old_script, Err(Refusal::Migrating));
}

/// What becomes of process `pid` on the vhost-user socket of `name`, while only process 10 is alive besides.
fn entry(changes: &[Change], name: &str, pid: u32) -> Entry {
    let record = DiskRecord {
        attachments: list_after(changes),
        ..disk()
    };
    Guests::default().entry(
        &record,
        &host(name),
        tidewater_ownership::Way::Socket,
        process(pid),
        |it| it != process(10),
    )
}

#[test]
fn an_attachment_serves_one_process_until_that_has_exited() {
    assert_eq!(entry(&[], "ash", 10), Entry::Bind(run(1, 1)));
    let alive = [bind("ash", run(1, 1), 10)];
    assert_eq!(entry(&alive, "ash", 10), Entry::Bound(run(1, 1)));
    let refusal = Refusal::Running(host("ash"), process(10));
    assert_eq!(entry(&alive, "ash", 12), Entry::Refused(refusal));
    let exited = [bind("ash", run(1, 1), 11)];
    assert_eq!(entry(&exited, "ash", 12), Entry::Bind(run(1, 2)));
    let refusal = Refusal::NotAttached(host("birch"));
    assert_eq!(entry(&exited, "birch", 12), Entry::Refused(refusal));
}

#[test]
fn neither_side_of_a_migration_gets_a_second_process() {
    let history = [
        bind("ash", run(1, 1), 11),
        migrate("birch"),
        bind("birch", run(2, 1), 12),
    ];
    for name in ["ash", "birch"] {
        let refusal = Refusal::HasSuccessor(host("birch"));
        assert_eq!(entry(&history, name, 13), Entry::Refused(refusal));
    }
}

#[test]
fn a_late_or_foreign_request_about_a_run_harms_no_other() {
    let (first, second) = (|| bind("ash", run(1, 1), 11), || bind("ash", run(1, 2), 12));
    let list = list_after(&[first(), second()]);
    for harmless in [second(), end("ash", run(1, 1)), end("birch", run(1, 2))] {
        assert_eq!(list_after(&[first(), second(), harmless]), list);
    }
    for refused in [
        first(),
        bind("ash", run(1, 2), 13),
        bind("birch", run(1, 3), 13),
    ] {
        assert!(after(&[first(), second(), refused]).is_err());
    }
}

#[test]
fn saved_memory_is_restored_once_and_never_after_a_later_boot() {
    let saved = run(1, 1);
    let running = after(&[bind("ash", saved, 11)]).unwrap();
    let refusal = Refusal::Running(host("ash"), process(11));
    assert_eq!(
        apply(running.clone(), &[resume("ash", saved)]),
        Err(refusal)
    );
    let then = |changes: &[Change]| {
        let stopped = apply(running.clone(), &[end("ash", saved)])?;
        apply(apply(stopped, changes)?, &[resume("ash", saved)])
    };
    let failed = [
        resume("ash", saved),
        bind("ash", run(2, 1), 12),
        end("ash", run(2, 1)),
    ];
    assert_eq!(numbers(&then(&failed).unwrap().attachments), [1, 3]);
    let detach = Change::Detach(host("ash"));
    for outdating in [
        [resume("ash", saved), hand_over(saved, 2)],
        [bind("ash", run(1, 2), 12), end("ash", run(1, 2))],
        [detach, attach("ash", AttachMode::Exclusive)],
    ] {
        assert_eq!(then(&outdating), Err(Refusal::OutdatedMemory));
    }
    let of_namesake = Change::Resume(
        host("ash"),
        RunName {
            disk: 9,
            run: saved,
        },
    );
    assert_eq!(then(&[of_namesake]), Err(Refusal::OutdatedMemory));
}

#[test]
fn only_the_first_run_of_a_former_successor_may_bring_memory() {
    let oldest = |changes: &[Change]| list_after(changes).holder().unwrap().oldest_memory();
    let admits = |changes: &[Change]| oldest(changes).is_some();
    assert!(!admits(&[bind("ash", run(1, 1), 11)]));
    let history = [
        migrate("birch"),
        hand_over(run(1, 0), 2),
        bind("birch", run(2, 1), 12),
        bind("birch", run(2, 2), 13),
    ];
    assert!(admits(&history[..3]) && !admits(&history));
}

#[test]
fn a_successor_takes_no_memory_from_before_the_last_boot_unless_that_is_trusted() {
    let history = [
        attach("birch", AttachMode::Force),
        migrate("cedar"),
        hand_over(run(2, 0), 3),
        bind("cedar", run(3, 1), 11),
        migrate("ash"),
        Change::TrustMemory,
    ];
    let oldest = |changes: &[Change]| list_after(changes).successor().unwrap().oldest_memory();
    let after_reboot = [
        &history[..4],
        &[bind("cedar", run(3, 2), 12), migrate("ash")],
    ]
    .concat();
    assert_eq!(
        [&history[..2], &history[..5], &history, &after_reboot].map(oldest),
        [run(2, 0), run(2, 0), RunId::UNKNOWN, run(3, 2)].map(Some)
    );
}

#[test]
fn a_boot_ends_a_failed_restore_and_a_new_attachment_fences_no_local_process() {
    let (boot, new) = (
        || attach("ash", AttachMode::Exclusive),
        || attach("ash", AttachMode::New),
    );
    assert_eq!(numbers(&list_after(&[migrate("ash"), boot()])), [1]);
    let running = Err(Refusal::Running(host("ash"), process(11)));
    assert_eq!(
        after(&[migrate("ash"), bind("ash", run(2, 1), 11), boot()]),
        running
    );
    assert_eq!(after(&[bind("ash", run(1, 1), 11), new()]), running);
    let remote = Change::Bind {
        host: host("ash"),
        run: run(1, 1),
        process: Process::Remote,
    };
    assert_eq!(numbers(&list_after(&[remote, new()])), [2]);
}

#[test]
fn a_runs_name_is_read_back_as_it_was_written() {
    let name = RunName {
        disk: 0x0f2c_41ab,
        run: run(3, 5),
    };
    assert_eq!(name.to_string(), "0f2c41ab-3-5");
    assert_eq!("0f2c41ab-3-5".parse(), Ok(name));
    for bad in ["", "0f2c41ab-3", "ash-3-5", "0f2c41ab-3-5-1"] {
        assert!(bad.parse::<RunName>().is_err(), "{bad}");
    }
}

/// Every history of three changes is merged with every other, as after a restore from any backup.
#[test]
fn merging_never_revives_a_fenced_attachment() {
    let mut changes = vec![
        hand_over(run(1, 0), 2),
        hand_over(run(1, 1), 2),
        hand_over(run(1, 0), 3),
        bind("ash", run(1, 1), 11),
        bind("ash", run(1, 1), 12),
        bind("ash", run(1, 2), 13),
        bind("birch", run(2, 1), 14),
        end("ash", run(1, 1)),
    ];
    for name in ["ash", "birch"] {
        changes.push(migrate(name));
        changes.push(attach(name, AttachMode::Force));
        changes.push(Change::Detach(host(name)));
    }
    let mut records = vec![disk(), after(&[]).unwrap()];
    for _ in 0..3 {
        for record in records.clone() {
            let next = changes
                .iter()
                .filter_map(|change| record.apply(change, 0).ok());
            records.extend(next.map(|applied| applied.record));
        }
    }
    let lists: std::collections::HashSet<_> =
        records.iter().map(|record| &record.attachments).collect();
    for one in &lists {
        for other in &lists {
            let merged = one.merge(other);
            assert_eq!(merged, other.merge(one));
            assert!(merged.includes(one));
            assert!(merged.live().len() <= 2);
            assert_eq!(merged.holder(), merged.live().first());
            assert!(!(one.live().iter()).any(|it| merged.has_forgotten(it.run())));
            for number in (1..=4).map(AttachmentNumber) {
                assert!(merged.is_fenced(number) || !one.is_fenced(number));
            }
        }
    }
}

#[test]
fn plain_exports_only_read_while_the_disk_is_attached() {
    let mut fence = GuestFence::new(list_after(&[]));
    assert_eq!(fence.admit(Requester::Plain, WRITE), Admission::ReadOnly);
    assert_eq!(fence.admit(Requester::Plain, READ), Admission::Admit);
    fence.learn(&list_after(&[Change::Detach(host("ash"))]));
    assert!(enforce(&mut fence));
    assert_eq!(fence.admit(Requester::Plain, WRITE), Admission::Admit);
    assert_eq!(fence.admit(FIRST, READ), Admission::Fenced);
}

#[test]
fn a_new_holder_writes_only_after_the_last_write_of_the_fenced_guest() {
    let mut fence = GuestFence::new(list_after(&[]));
    assert_eq!(fence.admit(FIRST, WRITE), Admission::Admit);
    assert_eq!(fence.admit(SECOND, READ), Admission::Wait);

    fence.learn(&list_after(&[attach("birch", AttachMode::Force)]));
    assert_eq!(fence.admit(FIRST, WRITE), Admission::Fenced);
    assert!(!enforce(&mut fence));
    assert_eq!(fence.admit(SECOND, WRITE), Admission::Wait);

    assert!(fence.finish_write());
    assert!(enforce(&mut fence));
    assert_eq!(fence.admit(SECOND, WRITE), Admission::Admit);
    assert!(
        !fence.learn(&list_after(&[])),
        "an older record changed the fence"
    );
}

#[test]
fn a_successor_is_served_only_the_first_4_kib_until_its_handover_is_in_force() {
    let mut fence = GuestFence::new(list_after(&[migrate("birch")]));
    assert_eq!(fence.admit(SECOND, Access::of_read(4096)), Admission::Admit);
    assert_eq!(fence.admit(SECOND, Access::of_read(4608)), Admission::Wait);
    assert_eq!(fence.admit(SECOND, WRITE), Admission::Wait);
    assert_eq!(fence.admit(FIRST, READ), Admission::Admit);

    fence.learn(&list_after(&[migrate("birch"), hand_over(run(1, 0), 2)]));
    assert_eq!(fence.admit(FIRST, READ), Admission::Fenced);
    assert_eq!(fence.admit(SECOND, READ), Admission::Wait);
    assert!(enforce(&mut fence));
    assert_eq!(fence.admit(SECOND, WRITE), Admission::Admit);
}

#[test]
fn a_run_is_served_once_it_is_stored_and_the_writes_of_the_one_before_have_ended() {
    let history = [bind("ash", run(1, 1), 11), bind("ash", run(1, 2), 12)];
    let [old, new] = [1, 2].map(|count| Requester::Run(run(1, count)));
    let mut fence = GuestFence::new(list_after(&history[..1]));
    assert_eq!(fence.admit(old, WRITE), Admission::Admit);
    assert_eq!(fence.admit(new, Access::Probe), Admission::Wait);

    fence.learn(&list_after(&history));
    assert_eq!(fence.admit(old, WRITE), Admission::Fenced);
    assert!(!enforce(&mut fence));
    assert_eq!(fence.admit(new, Access::Probe), Admission::Wait);
    assert!(fence.finish_write() && enforce(&mut fence));
    assert_eq!(fence.admit(new, WRITE), Admission::Admit);
}

#[test]
fn two_processes_that_a_restore_has_given_one_run_are_both_fenced() {
    let [one, other] = [11, 12].map(|pid| list_after(&[bind("ash", run(1, 1), pid)]));
    assert_eq!(numbers(&one.merge(&other)), [2]);
}

/// A record with attachments 1, 2 and so on to ash, birch and cedar, as version 9 has stored them.
fn of_version_9(stages: &[&str]) -> DiskRecord {
    let live = (1..).zip(["ash", "birch", "cedar"]).zip(stages);
    let live = live.map(|((number, host), stage)| serde_json::json!({ "number": number, "host": host, "stage": stage }));
    let stored = serde_json::json!({ "issued": stages.len(), "live": Vec::from_iter(live) });
    let attachments: Attachments = serde_json::from_value(stored.clone()).unwrap();
    assert_eq!(
        serde_json::to_value(attachments.merge(&attachments)).unwrap(),
        stored
    );
    DiskRecord {
        attachments,
        ..disk()
    }
}

#[test]
fn the_newcomers_of_version_9_wait_for_a_handover_that_version_9_can_read() {
    assert_eq!(of_version_9(&["Writer"]).attachments, list_after(&[]));
    for (stages, from) in [
        (["Writer", "Reading", "SecondBoot"], Some(run(1, 0))),
        (["Unread", "Unread", "SecondBoot"], None),
    ] {
        let record = of_version_9(&stages);
        let mut fence = GuestFence::new(record.attachments.clone());
        for guest in [FIRST, SECOND] {
            assert_eq!(fence.admit(guest, WRITE), Admission::Wait);
        }
        assert_eq!(fence.admit(Requester::Plain, WRITE), Admission::ReadOnly);
        let to = |to| {
            apply(
                record.clone(),
                &[Change::HandOver {
                    from,
                    to: AttachmentNumber(to),
                }],
            )
        };
        assert!(to(3).is_err());
        let stored = serde_json::to_value(to(2).unwrap().attachments).unwrap();
        let holder = serde_json::json!([{ "number": 2, "host": "birch", "stage": "Writer" }]);
        assert_eq!(stored["live"], holder);
    }
}

#[test]
fn lists_that_a_restore_has_parted_never_leave_the_disk_to_plain_exports() {
    let forgotten = list_after(&[attach("dogwood", AttachMode::Force)]);
    let restored = list_after(&[migrate("cedar")]);
    let merged = restored.merge(&forgotten);
    assert_eq!(numbers(&merged), [3]);
    assert!(merged.includes(&forgotten) && merged.includes(&restored));
    let mut fence = GuestFence::new(merged);
    assert_eq!(fence.admit(Requester::Plain, WRITE), Admission::ReadOnly);
}

#[test]
fn a_provisional_record_issues_no_number_and_no_run_without_force() {
    let mut record = after(&[migrate("ash")]).unwrap();
    record.provisional = Some(record.mark());
    for change in [
        attach("ash", AttachMode::New),
        migrate("cedar"),
        resume("ash", run(1, 0)),
        bind("ash", run(1, 1), 11),
        hand_over(run(1, 0), 2),
    ] {
        assert_eq!(record.apply(&change, 0), Err(Refusal::AttachmentsUnknown));
    }
    assert!(record.apply(&attach("cedar", AttachMode::Force), 0).is_ok());
}
