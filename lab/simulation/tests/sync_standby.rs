//! A guest that waits for a sync standby, while that standby is verified or catching up.

use std::cell::RefCell;
use std::path::Path;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use tidewater_mirror::{
    Comparison, Inbound, Item, Outbound, SendAllowance, Step, VerifyAction, VerifyMode,
};
use tidewater_ownership::CopyId;
use tidewater_simulation::{Disk, Fault, interleaved, new_identity};
use tidewater_volume::storage::Directory;
use tidewater_volume::{BLOCK_BYTES, BlockRange, Runs, Volume, WriteOp};

const STANDBY: CopyId = CopyId(2);
const MIB: u64 = 1 << 20;
const DISK_BYTES: u64 = 8 * MIB;

struct Pair {
    owner: Arc<Volume>,
    standby: Arc<Volume>,
    owner_disk: Disk,
    standby_disk: Disk,
    outbound: Outbound,
    inbound: Inbound,
    allowance: SendAllowance,
    now: Instant,
}

impl Pair {
    /// A full disk whose guests wait for a standby. The standby's first block is damaged.
    fn with_damaged_standby() -> Self {
        let copy = |id, disk| {
            Arc::new(Volume::create(Arc::new(disk), &new_identity(id), DISK_BYTES).unwrap())
        };
        let (owner_disk, standby_disk) = (Disk::default(), Disk::default());
        let owner = copy(CopyId(1), owner_disk.clone());
        let standby = copy(STANDBY, standby_disk.clone());
        for offset in (0..DISK_BYTES).step_by(1 << 20) {
            owner
                .write_blocking(&WriteOp::Data {
                    offset,
                    data: vec![1; 1 << 20].into(),
                })
                .unwrap();
        }
        let now = Instant::now();
        let (inbound, hello) = Inbound::open(&standby, 0).unwrap();
        let outbound = Outbound::open(&owner, STANDBY, true, &hello, now).unwrap();
        let allowance = SendAllowance {
            frame_bytes: MIB,
            compared_bytes_min: 0,
            may_copy: true,
            bytes_per_second: None,
            other_moves: 0,
            is_background: false,
        };
        let mut pair = Self {
            owner,
            standby,
            owner_disk,
            standby_disk,
            outbound,
            inbound,
            allowance,
            now,
        };
        while !pair.outbound.is_caught_up() {
            pair.exchange();
        }
        pair.standby
            .write_blocking(&WriteOp::Data {
                offset: 0,
                data: vec![2; 512].into(),
            })
            .unwrap();
        pair.owner.sync_acks().engage(STANDBY);
        pair
    }

    /// Lets a tenth of a second pass, in which the standby applies and answers all that is due.
    fn exchange(&mut self) {
        self.now += Duration::from_millis(100);
        self.outbound
            .plan_frames(self.now, 0, &self.allowance)
            .unwrap();
        while let Some(item) = self.outbound.next_item() {
            let frame = match item {
                Item::Ready(frame) => frame,
                Item::Unread(batch) => self.outbound.reader().read(&batch).unwrap(),
            };
            self.outbound.sending(self.now);
            let mut differing = Runs::new();
            match self
                .inbound
                .apply(frame.message, frame.payload.concat().into())
                .unwrap()
            {
                Step::Done { differing: found } => differing = found,
                Step::Save(checkpoint) => self.outbound.saved(checkpoint.number),
                other => unreachable!("{other:?} belongs to a handoff"),
            }
            self.outbound.applied(&differing, self.now).unwrap();
        }
    }

    fn verify(&mut self) -> VerifyAction {
        self.outbound
            .verify(VerifyMode::Repair, self.now, 0, &self.allowance)
            .unwrap()
    }

    /// Does what the verification asks for, and returns its result once it has ended.
    fn advance_verification(&mut self) -> Option<Comparison> {
        match self.verify() {
            VerifyAction::Wait => {}
            VerifyAction::Read(reader) => self.outbound.hashed(reader.run().unwrap()),
            VerifyAction::Finish(comparison) => return Some(comparison),
        }
        None
    }

    /// Verifies until the damaged block has been found, and no further.
    fn find_damage(&mut self) {
        while self.outbound.bytes_remaining() == 0 {
            self.advance_verification();
            self.exchange();
        }
    }
}

#[test]
fn a_block_that_differs_is_repaired_while_the_verification_is_still_under_way() {
    let mut pair = Pair::with_damaged_standby();
    pair.find_damage();
    let owner = Arc::clone(&pair.owner);
    let mut request = pin!(owner.wait_for_standby(true));
    assert!(request.as_mut().now_or_never().is_none());

    (0..3).for_each(|_| pair.exchange());
    assert!(request.now_or_never().is_some(), "the guest still waits");
    assert!(!pair.outbound.is_sync_wait_overdue());
}

/// Returns the ranges that the standby has listed as replaced, with their data.
fn replaced_blocks(disk: &Disk) -> Vec<(u64, Vec<u8>)> {
    blocks_in(disk, "replaced-0")
}

fn blocks_in(disk: &Disk, stem: &str) -> Vec<(u64, Vec<u8>)> {
    let read = |name: &str, offset, length: Option<u64>| {
        let file = disk.open(Path::new(name)).unwrap()?;
        let mut data = vec![0; length.unwrap_or(file.length().unwrap()).try_into().unwrap()];
        file.read_at(&mut data, offset).unwrap();
        Some(data)
    };
    let list =
        String::from_utf8(read(&format!("{stem}.txt"), 0, None).unwrap_or_default()).unwrap();
    let range = |line: &str| {
        let (offset, length) = line.split_once(' ')?;
        let (offset, length) = (offset.parse().ok()?, length.parse().ok()?);
        Some((offset, read(&format!("{stem}.raw"), offset, Some(length))?))
    };
    list.lines().filter_map(range).collect()
}

#[test]
fn a_block_is_replaced_only_once_the_standbys_version_would_survive_a_power_cut() {
    for _ in 0..20 {
        let mut pair = Pair::with_damaged_standby();
        let damaged = pair.standby.image().read(0..BLOCK_BYTES).unwrap().to_vec();
        pair.find_damage();
        pair.standby_disk.crash(Fault::PowerCut);
        pair.standby_disk.restart();
        let kept = replaced_blocks(&pair.standby_disk);
        assert!(kept == [(0, damaged)], "the standby's version is kept");
    }
}

#[test]
fn a_standby_that_is_known_to_differ_keeps_its_first_version_of_a_dirty_block() {
    let mut pair = Pair::with_damaged_standby();
    let damaged = pair.standby.image().read(0..BLOCK_BYTES).unwrap().to_vec();
    pair.outbound.spare_peers_blocks(0);
    for _ in 0..2 {
        (pair.outbound.peer_tracker().backlog()).mark(tidewater_volume::BlockRange::new(0, 1));
        while !pair.outbound.is_caught_up() {
            pair.exchange();
        }
        let kept = replaced_blocks(&pair.standby_disk);
        assert!(
            kept == [(0, damaged.clone())],
            "the standby's version is kept"
        );
    }
}

#[test]
fn a_comparison_durably_keeps_what_it_overwrites_although_no_difference_is_known() {
    for is_hole in [false, true] {
        let pair = Pair::with_damaged_standby();
        let own = pair.standby.image().read(0..BLOCK_BYTES).unwrap().to_vec();
        drop((pair.outbound, pair.inbound));
        if is_hole {
            let (offset, length) = (0, BLOCK_BYTES);
            let trim = WriteOp::Zero { offset, length };
            pair.owner.write_blocking(&trim).unwrap();
            pair.owner.apply_staged().unwrap();
        }
        let (inbound, mut hello) = Inbound::open(&pair.standby, 0).unwrap();
        hello.checkpoint = None;
        let outbound = Outbound::open(&pair.owner, STANDBY, true, &hello, pair.now).unwrap();
        let mut pair = Pair {
            outbound,
            inbound,
            ..pair
        };
        while !pair.outbound.is_caught_up() {
            pair.exchange();
        }
        assert!(pair.standby.replica().read(0..BLOCK_BYTES).unwrap() != own);
        pair.standby_disk.crash(Fault::PowerCut);
        pair.standby_disk.restart();
        assert!(blocks_in(&pair.standby_disk, "replaced-stale") == [(0, own)]);
    }
}

#[test]
fn a_standby_that_is_known_to_differ_keeps_the_blocks_that_a_new_comparison_replaces() {
    let pair = Pair::with_damaged_standby();
    let damaged = pair.standby.image().read(0..BLOCK_BYTES).unwrap().to_vec();
    drop((pair.outbound, pair.inbound));
    let (inbound, mut hello) = Inbound::open(&pair.standby, 0).unwrap();
    hello.checkpoint = None;
    let outbound = Outbound::open(&pair.owner, STANDBY, true, &hello, pair.now).unwrap();
    let mut pair = Pair {
        outbound,
        inbound,
        ..pair
    };
    pair.outbound.spare_peers_blocks(0);
    while !pair.outbound.is_caught_up() {
        pair.exchange();
    }
    let kept = replaced_blocks(&pair.standby_disk);
    assert!(kept == [(0, damaged)], "the standby's version is kept");
}

#[test]
fn a_part_of_a_scrub_begins_where_it_is_told_to_and_changes_nothing() {
    let mut pair = Pair::with_damaged_standby();
    let mut parts = Vec::new();
    for from in [0, 1, DISK_BYTES / BLOCK_BYTES] {
        parts.push(loop {
            let mode = VerifyMode::Scrub { from };
            match (pair.outbound.verify(mode, pair.now, 0, &pair.allowance)).unwrap() {
                VerifyAction::Wait => {}
                VerifyAction::Read(reader) => pair.outbound.hashed(reader.run().unwrap()),
                VerifyAction::Finish(part) => break (part.bytes_compared, part.bytes_different),
            }
            pair.exchange();
        });
    }
    assert_eq!(
        parts,
        [
            (DISK_BYTES, BLOCK_BYTES),
            (DISK_BYTES - BLOCK_BYTES, 0),
            (0, 0)
        ]
    );
    (0..3).for_each(|_| pair.exchange());
    assert_eq!(pair.standby.image().read(0..1).unwrap(), [2]);
}

#[test]
fn a_verification_rewrites_a_block_that_the_standby_cannot_read() {
    let mut pair = Pair::with_damaged_standby();
    let bad_sector = 3 * MIB / 512;
    pair.standby_disk.make_unreadable([bad_sector].into_iter());

    while pair.advance_verification().is_none() || !pair.outbound.is_caught_up() {
        pair.exchange();
    }
    let repaired = pair.standby.image().read(0..DISK_BYTES).unwrap();
    assert!(repaired.iter().all(|byte| *byte == 1));
}

#[test]
fn a_block_that_the_standby_cannot_read_does_not_make_its_neighbours_differ() {
    let mut pair = Pair::with_damaged_standby();
    (pair.standby_disk).make_unreadable([3 * MIB / 512 + 40].into_iter());

    let found = loop {
        match pair.advance_verification() {
            Some(comparison) => break comparison,
            None => pair.exchange(),
        }
    };
    // The other one is the damaged block.
    assert_eq!(found.bytes_different, 2 * BLOCK_BYTES);
}

#[test]
fn a_verification_goes_past_a_block_that_the_owner_cannot_read_and_remembers_it() {
    let mut pair = Pair::with_damaged_standby();
    let bad_block = BlockRange::single(3 * MIB / BLOCK_BYTES + 5);
    (pair.owner_disk).make_unreadable([bad_block.start * 8].into_iter());

    let found = loop {
        match pair.advance_verification() {
            Some(comparison) => break comparison,
            None => pair.exchange(),
        }
    };
    (0..3).for_each(|_| pair.exchange());

    assert_eq!(found.bytes_compared, DISK_BYTES - BLOCK_BYTES);
    assert_eq!(
        [found.bytes_unreadable, found.bytes_different],
        [BLOCK_BYTES; 2]
    );
    let kept = pair.standby.image().read(0..DISK_BYTES).unwrap();
    assert!(kept[4096..].iter().all(|byte| *byte == 1));

    pair.owner_disk.crash(Fault::PowerCut);
    pair.owner_disk.restart();
    let owner = Arc::new(Volume::open(Arc::new(pair.owner_disk)).unwrap().unwrap());
    owner.unreadable().retry(owner.image());
    assert_eq!(owner.unreadable().get(), [bad_block]);
    let (offset, data) = (bad_block.start * BLOCK_BYTES, vec![3; 4096].into());
    (owner.write_blocking(&WriteOp::Data { offset, data })).unwrap();
    owner.apply_staged().unwrap();
    owner.unreadable().retry(owner.image());
    assert!(owner.unreadable().get().is_empty());
}

#[test]
fn a_wait_for_a_standby_that_cannot_catch_up_becomes_overdue_but_is_not_answered() {
    let mut pair = Pair::with_damaged_standby();
    pair.allowance.may_copy = false;
    pair.find_damage();
    (0..50).for_each(|_| pair.exchange());
    assert!(
        !pair.outbound.is_sync_wait_overdue(),
        "no guest is waiting yet"
    );

    let owner = Arc::clone(&pair.owner);
    let mut request = pin!(owner.wait_for_standby(true));
    assert!(request.as_mut().now_or_never().is_none());
    (0..25).for_each(|_| pair.exchange());
    assert_eq!(pair.outbound.silence(pair.now), Duration::ZERO);
    assert!(pair.outbound.is_sync_wait_overdue());
    assert!(
        request.as_mut().now_or_never().is_none(),
        "only a won epoch may release the guest"
    );

    pair.owner.sync_acks().release();
    pair.allowance.may_copy = true;
    (0..4).for_each(|_| pair.exchange());
    assert!(pair.outbound.is_caught_up() && !pair.outbound.is_sync_wait_overdue());
}

#[test]
fn a_verification_leaves_out_only_the_blocks_that_were_written_during_their_step() {
    let mut pair = Pair::with_damaged_standby();
    let mut offset = BLOCK_BYTES;
    let comparison = loop {
        match pair.verify() {
            VerifyAction::Wait => {}
            VerifyAction::Read(reader) => {
                pair.outbound.hashed(reader.run().unwrap());
                pair.owner
                    .write_blocking(&WriteOp::Data {
                        offset,
                        data: vec![3; 4096].into(),
                    })
                    .unwrap();
                pair.owner.apply_staged().unwrap();
                offset += MIB;
            }
            VerifyAction::Finish(comparison) => break comparison,
        }
        pair.exchange();
    };
    assert_eq!(comparison.bytes_different, BLOCK_BYTES);
    assert_eq!(
        comparison.bytes_compared,
        DISK_BYTES - DISK_BYTES / MIB * BLOCK_BYTES
    );
}

/// Verifies while the guest makes a `write` during every step, and returns the result.
fn verify_beside_writes(pair: &mut Pair, write: impl Fn(u8) -> WriteOp) -> Comparison {
    let mut version = 2;
    loop {
        let action = (pair.outbound).verify(VerifyMode::Count, pair.now, 0, &pair.allowance);
        match action.unwrap() {
            VerifyAction::Wait => {}
            VerifyAction::Read(reader) => {
                pair.outbound.hashed(reader.run().unwrap());
                version += 1;
                pair.owner.write_blocking(&write(version)).unwrap();
                pair.owner.apply_staged().unwrap();
            }
            VerifyAction::Finish(comparison) => return comparison,
        }
        pair.exchange();
    }
}

#[test]
fn a_block_that_the_guest_keeps_writing_in_part_is_compared_all_the_same() {
    // The first 512 bytes are damaged, and only the last of these writes replaces them.
    for (offset, length, bytes_different) in [
        (512, 512, BLOCK_BYTES),
        (4000, 9000, BLOCK_BYTES),
        (0, 512, 0),
    ] {
        let mut pair = Pair::with_damaged_standby();
        let comparison = verify_beside_writes(&mut pair, |version| match version % 2 {
            0 => WriteOp::zero(offset..offset + length),
            _ => WriteOp::Data {
                offset,
                data: vec![version; length.try_into().unwrap()].into(),
            },
        });
        assert_eq!(comparison.bytes_different, bytes_different, "at {offset}");
    }
}

#[test]
fn a_repair_is_settled_only_once_the_standby_has_its_blocks_for_good() {
    let mut pair = Pair::with_damaged_standby();
    pair.allowance.may_copy = false;
    for bytes_different in [BLOCK_BYTES, 0] {
        let comparison = loop {
            match pair.advance_verification() {
                Some(comparison) => break comparison,
                None => pair.exchange(),
            }
        };
        assert_eq!(comparison.bytes_different, bytes_different);
    }
    let plan = |pair: &mut Pair| {
        (pair.outbound)
            .plan_settlement(pair.now, 0, &pair.allowance)
            .unwrap()
    };
    assert!(plan(&mut pair).is_none(), "the block has yet to be sent");

    pair.allowance.may_copy = true;
    pair.exchange();
    let settlement = plan(&mut pair).unwrap();
    assert!(!pair.outbound.is_settled(settlement));
    pair.exchange();
    assert!(pair.outbound.is_settled(settlement));
}

#[test]
fn a_block_that_was_copied_in_the_middle_of_a_batch_is_not_reported_as_different() {
    let mut pair = Pair::with_damaged_standby();
    pair.outbound
        .peer_tracker()
        .backlog()
        .mark(BlockRange::single(0));
    pair.outbound
        .plan_frames(pair.now, 0, &pair.allowance)
        .unwrap();
    let VerifyAction::Read(reader) = pair.verify() else {
        panic!("no step was opened")
    };
    pair.outbound.hashed(reader.run().unwrap());
    let owner = Arc::clone(&pair.owner);
    for offset in [0, MIB] {
        owner
            .write_blocking(&WriteOp::Data {
                offset,
                data: vec![3; 512].into(),
            })
            .unwrap();
    }

    // The copy batch is read and applied after the batch's first write has reached the image.
    let pair = Rc::new(RefCell::new(pair));
    let shared = Rc::clone(&pair);
    let stream = move || {
        let pair = &mut *shared.borrow_mut();
        if pair.owner.image().read(0..1).unwrap() == [3] {
            pair.exchange();
            pair.advance_verification();
        }
    };
    interleaved(stream, || owner.apply_staged()).unwrap();

    let pair = &mut *pair.borrow_mut();
    let comparison = loop {
        if let Some(comparison) = pair.advance_verification() {
            break comparison;
        }
        pair.exchange();
    };
    assert_eq!(comparison.bytes_different, 0);
}

#[test]
fn a_failed_read_counts_until_its_block_is_written_again() {
    let pair = Pair::with_damaged_standby();
    let (image, unreadable) = (pair.owner.image(), pair.owner.unreadable());
    let bad_block = BlockRange::single(3 * MIB / BLOCK_BYTES + 5);
    (pair.owner_disk).make_unreadable([bad_block.start * 8].into_iter());

    image.read(3 * MIB..3 * MIB + 16 * BLOCK_BYTES).unwrap_err();
    assert!(unreadable.take_recheck(image));
    unreadable.recheck(image);
    assert_eq!(unreadable.get(), [bad_block]);

    let (offset, data) = (bad_block.start * BLOCK_BYTES, vec![3; 4096].into());
    (pair.owner.write_blocking(&WriteOp::Data { offset, data })).unwrap();
    pair.owner.apply_staged().unwrap();
    unreadable.recheck(image);
    assert!(unreadable.get().is_empty());
}
