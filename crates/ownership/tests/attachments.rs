//! One guest at a time: the record's rules, and the owner's fence.

use tidewater_ownership::{
    ATTACHED_MAX, Access, Admission, AttachMode, AttachmentNumber, Attachments, Change, CopyId,
    CopyLocation, DiskId, DiskRecord, Epoch, GuestFence, HostName, NewcomerStep, Origin, Refusal,
    Requester,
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
    attach(name, AttachMode::Migrating)
}

fn step(number: u32, step: NewcomerStep) -> Change {
    Change::Newcomer {
        copy: OWNER,
        attachment: AttachmentNumber(number),
        step,
    }
}

fn take_over(number: u32) -> Change {
    step(number, NewcomerStep::TakeOver)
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
    for mode in [
        AttachMode::Exclusive,
        AttachMode::Migrating,
        AttachMode::Force,
    ] {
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
fn a_late_takeover_neither_revives_a_newcomer_nor_fences_a_later_one() {
    let aborted = after(&[
        migrate("birch"),
        Change::Detach(host("birch")),
        take_over(2),
    ]);
    assert_eq!(aborted, Err(Refusal::Fenced(AttachmentNumber(2))));
    let repeated = list_after(&[
        migrate("birch"),
        take_over(2),
        migrate("cedar"),
        take_over(2),
    ]);
    assert_eq!(numbers(&repeated), [2, 3]);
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
    let there_and_back = [migrate("birch"), migrate("ash"), take_over(3)];
    assert_eq!(numbers(&list_after(&there_and_back[..2])), [1, 2, 3]);
    assert_eq!(numbers(&list_after(&there_and_back)), [3]);
}

#[test]
fn a_migration_is_given_an_attachment_through_which_nothing_has_been_read() {
    let again = |mark| {
        numbers(&list_after(&[
            migrate("birch"),
            step(2, mark),
            migrate("birch"),
        ]))
    };
    assert_eq!(again(NewcomerStep::MarkReading), [1, 2, 3]);
    assert_eq!(again(NewcomerStep::MarkSecondBoot), [1, 3]);
    assert_eq!(
        numbers(&list_after(&[migrate("birch"), migrate("birch")])),
        [1, 2]
    );
}

/// The VM on ash was to migrate to birch and back, so ash has attachments 1 and 3.
fn with_two_on_ash(changes: &[Change]) -> Vec<u32> {
    let record = after(&[migrate("birch"), migrate("ash")]).unwrap();
    numbers(&apply(record, changes).unwrap().attachments)
}

#[test]
fn forcing_leaves_only_the_attachment_that_the_hosts_guest_has_used_last() {
    let force = || attach("ash", AttachMode::Force);
    let mark = |mark| step(3, mark);
    assert_eq!(with_two_on_ash(&[force()]), [1]);
    assert_eq!(
        with_two_on_ash(&[mark(NewcomerStep::MarkReading), force()]),
        [3]
    );
    assert_eq!(
        with_two_on_ash(&[mark(NewcomerStep::MarkSecondBoot), force()]),
        [1]
    );
    let unread = [migrate("birch"), attach("birch", AttachMode::Force)];
    assert_eq!(with_two_on_ash(&unread), [4]);
}

#[test]
fn attaching_without_a_flag_never_adds_a_second_attachment() {
    let changes = [
        Change::Detach(host("birch")),
        step(3, NewcomerStep::MarkReading),
        attach("ash", AttachMode::Exclusive),
    ];
    assert_eq!(with_two_on_ash(&changes), [1, 3]);
}

#[test]
fn a_second_boot_never_becomes_the_writer() {
    let ending = |change| {
        let mark = step(2, NewcomerStep::MarkSecondBoot);
        numbers(&list_after(&[migrate("birch"), mark, change]))
    };
    assert_eq!(ending(take_over(2)), [1]);
    assert_eq!(ending(Change::Detach(host("ash"))), [0; 0]);
    assert_eq!(ending(attach("birch", AttachMode::Force)), [3]);
}

#[test]
fn a_late_step_does_not_harm_a_newcomer_that_has_become_the_writer() {
    for late in [NewcomerStep::MarkSecondBoot, NewcomerStep::Fence] {
        let list = list_after(&[migrate("birch"), take_over(2), step(2, late)]);
        assert_eq!(list, list_after(&[migrate("birch"), take_over(2)]));
    }
}

/// Every history of three changes is merged with every other, as after a restore from any backup.
#[test]
fn merging_never_revives_a_fenced_attachment() {
    let mut changes = vec![
        take_over(2),
        take_over(3),
        step(2, NewcomerStep::MarkReading),
        step(2, NewcomerStep::MarkSecondBoot),
    ];
    for name in ["ash", "birch"] {
        changes.push(attach(name, AttachMode::Migrating));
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
fn a_successor_writes_only_after_the_last_write_of_the_fenced_guest() {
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

/// The change that the fence waits for, if no older guest is running.
fn requested(fence: &GuestFence) -> Option<Change> {
    Some(fence.newcomer_request()?.change(OWNER, false))
}

#[test]
fn only_a_write_makes_a_newcomer_take_over() {
    let reading = step(2, NewcomerStep::MarkReading);
    let mut fence = GuestFence::new(list_after(&[migrate("birch"), reading.clone()]));
    assert_eq!(fence.admit(SECOND, READ), Admission::Admit);
    assert_eq!(requested(&fence), None);

    assert_eq!(fence.admit(SECOND, WRITE), Admission::WaitAndAsk);
    assert_eq!(fence.admit(SECOND, WRITE), Admission::Wait);
    assert_eq!(requested(&fence), Some(take_over(2)));

    fence.learn(&list_after(&[migrate("birch"), reading, take_over(2)]));
    assert_eq!(requested(&fence), None);
    assert!(enforce(&mut fence));
    assert_eq!(fence.admit(SECOND, WRITE), Admission::Admit);
    assert_eq!(fence.admit(FIRST, READ), Admission::Fenced);
}

#[test]
fn a_newcomer_reads_the_first_4_kib_without_being_marked() {
    let mut fence = GuestFence::new(list_after(&[migrate("birch")]));
    assert_eq!(fence.admit(SECOND, Access::of_read(4096)), Admission::Admit);
    assert_eq!(fence.admit(FIRST, WRITE), Admission::Admit);
    assert_eq!(
        fence.admit(SECOND, Access::of_read(4608)),
        Admission::WaitAndAsk
    );
    assert_eq!(requested(&fence), Some(step(2, NewcomerStep::MarkReading)));
}

#[test]
fn the_writer_goes_first_when_it_and_a_newcomer_that_has_read_both_want_to_write() {
    let list = list_after(&[migrate("birch"), step(2, NewcomerStep::MarkReading)]);
    for guests in [[FIRST, SECOND], [SECOND, FIRST]] {
        let mut fence = GuestFence::new(list.clone());
        for guest in guests {
            assert_ne!(fence.admit(guest, WRITE), Admission::Admit);
        }
        assert_eq!(
            requested(&fence),
            Some(step(2, NewcomerStep::MarkSecondBoot))
        );
    }
}

/// The attachments whose hosts are asked about their guests when `guest` makes this request.
fn rivals(changes: &[Change], guest: Requester, access: Access) -> Vec<u32> {
    let mut fence = GuestFence::new(list_after(changes));
    assert_eq!(fence.admit(guest, access), Admission::WaitAndAsk);
    let rivals = fence.newcomer_request().unwrap().rivals;
    rivals.iter().map(|rival| rival.number.0).collect()
}

#[test]
fn a_guest_on_a_leftover_attachment_yields_to_a_running_guest_on_a_later_one() {
    let history = [
        migrate("birch"),
        migrate("cedar"),
        step(3, NewcomerStep::MarkReading),
        step(2, NewcomerStep::MarkReading),
    ];
    for access in [READ, WRITE] {
        assert_eq!(rivals(&history[..2], SECOND, access), [1, 3]);
        assert_eq!(rivals(&history[..3], SECOND, access), [1, 3]);
    }
    assert_eq!(rivals(&history, SECOND, WRITE), [1, 3]);
}

#[test]
fn a_newcomer_that_has_read_does_not_yield_to_a_later_one_that_has_not() {
    let reading = step(2, NewcomerStep::MarkReading);
    let history = [migrate("birch"), reading, migrate("cedar")];
    assert_eq!(rivals(&history, SECOND, WRITE), [1]);
}

#[test]
fn detaching_the_writer_does_not_decide_between_two_newcomers() {
    let history = [
        migrate("birch"),
        migrate("cedar"),
        Change::Detach(host("ash")),
    ];
    for access in [READ, WRITE] {
        assert_eq!(rivals(&history, SECOND, access), [3]);
    }
    let mut fence = GuestFence::new(list_after(&history));
    assert_eq!(fence.admit(Requester::Plain, WRITE), Admission::ReadOnly);

    let ending = |last| {
        apply(after(&history).unwrap(), &[last])
            .unwrap()
            .attachments
    };
    let second_boot = ending(step(2, NewcomerStep::MarkSecondBoot));
    assert_eq!(numbers(&second_boot), [3]);
    let mut fence = GuestFence::new(ending(take_over(2)));
    assert_eq!(fence.admit(SECOND, WRITE), Admission::Admit);
}

#[test]
fn a_newcomer_that_a_detach_leaves_alone_writes_without_asking() {
    let list = list_after(&[migrate("birch"), Change::Detach(host("ash"))]);
    let mut fence = GuestFence::new(list);
    assert_eq!(fence.admit(SECOND, READ), Admission::Admit);
    assert_eq!(fence.admit(SECOND, WRITE), Admission::Admit);
}

/// The attachments from which a guest may come to the newest one after `changes`.
fn ancestors(changes: &[Change]) -> Vec<u32> {
    let record = apply(after(&[Change::KeepLineage]).unwrap(), changes).unwrap();
    let newest = record.attachments.live().last().unwrap().number;
    let ancestors = (record.lineage.unwrap()).ancestors(newest, &record.attachments);
    let mut numbers = Vec::from_iter(ancestors.iter().map(|number| number.0));
    numbers.sort_unstable();
    numbers
}

#[test]
fn a_guest_may_come_only_from_attachments_that_no_other_guest_has_followed() {
    let detach = || Change::Detach(host("ash"));
    let force = |name| attach(name, AttachMode::Force);
    assert_eq!(ancestors(&[force("birch"), migrate("cedar")]), [2]);
    assert!(ancestors(&[detach(), migrate("birch")]).is_empty());
    // A paused VM passes through birch without running there.
    let passed = [migrate("birch"), detach(), migrate("cedar")];
    assert_eq!(ancestors(&passed), [1, 2]);
    for taken in [take_over(2), force("birch"), Change::Fence(host("ash"))] {
        let history = [migrate("birch"), taken, migrate("cedar")];
        assert_eq!(ancestors(&history[..2]), [1]);
        assert_eq!(ancestors(&history), [2]);
    }
}

#[test]
fn a_detached_guest_cannot_follow_one_that_has_booted_on_a_leftover_attachment() {
    let boot = attach("birch", AttachMode::Exclusive);
    let detach = Change::Detach(host("ash"));
    let history = [migrate("birch"), detach, boot, migrate("cedar")];
    assert_eq!(ancestors(&history), [2]);
}

#[test]
fn a_guest_that_a_takeover_has_fenced_cannot_arrive_on_a_later_attachment() {
    let (birch, cedar) = (|| migrate("birch"), || migrate("cedar"));
    assert_eq!(ancestors(&[birch(), cedar(), take_over(2)]), [2]);
    let detach = Change::Detach(host("ash"));
    assert_eq!(ancestors(&[birch(), cedar(), detach, take_over(2)]), [2]);
}

#[test]
fn a_guest_that_has_read_cannot_come_from_a_host_that_was_detached_before_the_writers() {
    let after = |first, second| {
        let reading = step(2, NewcomerStep::MarkReading);
        let [first, second] = [first, second].map(|name| Change::Detach(host(name)));
        ancestors(&[migrate("birch"), reading, migrate("cedar"), first, second])
    };
    assert_eq!(after("birch", "ash"), [1]);
    assert_eq!(after("ash", "birch"), [1, 2]);
}

#[test]
fn a_guest_may_come_from_a_detached_host_until_an_older_attachment_writes() {
    let read = |number| step(number, NewcomerStep::MarkReading);
    let detach = |name| Change::Detach(host(name));
    // The older attachment is a leftover, which must take the disk over before it writes.
    let mut history = vec![migrate("cedar"), migrate("birch"), read(3), detach("ash")];
    history.extend([migrate("ash"), detach("birch")]);
    assert_eq!(ancestors(&history), [1, 2, 3]);
    history.push(take_over(2));
    assert_eq!(ancestors(&history), [2]);

    // The older attachment is the writer, which must first mark a newcomer that has read.
    let mut history = vec![migrate("birch"), read(2), migrate("cedar"), read(3)];
    history.extend([detach("birch"), migrate("dogwood")]);
    assert_eq!(ancestors(&history), [1, 2, 3]);
    history.push(step(3, NewcomerStep::MarkSecondBoot));
    assert_eq!(ancestors(&history), [1]);
}

#[test]
fn a_guest_that_was_stopped_on_a_later_attachment_than_the_writers_cannot_come_back() {
    let stops = [
        attach("ash", AttachMode::Force),
        Change::Fence(host("birch")),
        Change::Detach(host("birch")),
        Change::FenceAttachment(AttachmentNumber(2)),
        step(2, NewcomerStep::MarkSecondBoot),
    ];
    for stop in stops {
        let history = [migrate("birch"), stop, migrate("cedar")];
        assert_eq!(ancestors(&history), [1], "{history:?}");
    }
}

#[test]
fn a_guest_from_before_the_lineage_is_admitted_only_if_it_cannot_have_been_replaced() {
    let admits = |changes: &[Change]| {
        let record = after(changes).unwrap();
        let newest = record.attachments.live().last().unwrap().number;
        (record.lineage.unwrap()).admits_founder(newest, &record.attachments)
    };
    let (keep, detach) = (|| Change::KeepLineage, || Change::Detach(host("ash")));
    let force = |name| attach(name, AttachMode::Force);
    let onward = || migrate("cedar");
    assert!(admits(&[keep(), migrate("birch"), detach(), onward()]));
    assert!(admits(&[keep(), force("ash"), onward()]));
    assert!(admits(&[force("birch"), detach(), keep(), onward()]));
    assert!(!admits(&[keep(), force("birch"), onward()]));
    assert!(!admits(&[force("birch"), keep(), onward()]));
    assert!(!admits(&[keep(), migrate("birch"), take_over(2), onward()]));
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
fn a_provisional_record_issues_no_number_without_force() {
    let mut record = disk();
    record.provisional = Some(record.mark());
    for mode in [AttachMode::Exclusive, AttachMode::Migrating] {
        let refused = apply(record.clone(), &[attach("cedar", mode)]);
        assert_eq!(refused, Err(Refusal::AttachmentsUnknown));
    }
}
