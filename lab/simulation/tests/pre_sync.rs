//! The syncs before a handoff, against a destination whose disk is slow.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_mirror::{Inbound, Item, Message, OtherCopies, Outbound, SendAllowance};
use tidewater_ownership::{CopyId, Epoch};
use tidewater_simulation::{Disk, new_identity};
use tidewater_volume::{Runs, Volume, WriteOp};

#[test]
fn a_busy_disk_gets_to_its_handoff_though_each_sync_takes_seconds() {
    let copy = |id| {
        Arc::new(
            Volume::create(
                Arc::new(Disk::default()),
                &new_identity(CopyId(id)),
                1 << 20,
            )
            .unwrap(),
        )
    };
    let source = copy(1);
    let destination = copy(2);
    let mut now = Instant::now();
    let (_, hello) = Inbound::open(&destination, 0).unwrap();
    let mut outbound = Outbound::open(&source, CopyId(2), false, &hello, now).unwrap();
    let allowance = SendAllowance {
        frame_bytes: 1 << 20,
        compared_bytes_min: 0,
        may_copy: true,
        bytes_per_second: None,
        other_moves: 0,
        is_background: false,
    };
    let mut syncing = VecDeque::new();

    for tick in 0..600 {
        now += Duration::from_millis(100);
        source
            .write_blocking(&WriteOp::Data {
                offset: 0,
                data: vec![1; 4096].into(),
            })
            .unwrap();
        source.apply_staged().unwrap();
        if tick == 50 {
            outbound.prepare(Epoch(1), &OtherCopies::default());
        }
        outbound.plan_frames(now, 0, &allowance).unwrap();
        while let Some(item) = outbound.next_item() {
            if let Item::Ready(frame) = item
                && let Message::Checkpoint(checkpoint) = frame.message
            {
                syncing.push_back((now + Duration::from_millis(2550), checkpoint.number));
            }
            outbound.sending(now);
            outbound.applied(&Runs::new(), now).unwrap();
        }
        while let Some((_, number)) = syncing.pop_front_if(|(done_at, _)| *done_at <= now) {
            outbound.saved(number);
        }
        if tick > 50 && outbound.is_prepared() {
            return;
        }
    }
    panic!("a minute has passed, and the pre-sync has not ended");
}
