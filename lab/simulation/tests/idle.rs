//! A standby's stream while the guest writes nothing.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_mirror::{Inbound, Item, Message, Outbound, SendAllowance};
use tidewater_ownership::CopyId;
use tidewater_simulation::{Disk, new_identity};
use tidewater_volume::{Runs, Volume, WriteOp};

const STANDBY: CopyId = CopyId(2);

struct Pair {
    owner: Arc<Volume>,
    outbound: Outbound,
    now: Instant,
}

impl Pair {
    /// Makes a pair whose standby has everything, and has just answered a heartbeat.
    fn idle() -> Self {
        let copy = |id| {
            Arc::new(Volume::create(Arc::new(Disk::default()), &new_identity(id), 1 << 20).unwrap())
        };
        let owner = copy(CopyId(1));
        let now = Instant::now();
        let (_, hello) = Inbound::open(&copy(STANDBY), 0).unwrap();
        let outbound = Outbound::open(&owner, STANDBY, true, &hello, now).unwrap();
        let mut pair = Self {
            owner,
            outbound,
            now,
        };
        pair.points_in(100);
        while pair.points_in(1) == 0 {}
        pair
    }

    /// Lets `ticks` tenths of a second pass, with a standby that answers at once.
    fn points_in(&mut self, ticks: usize) -> usize {
        let allowance = SendAllowance {
            frame_bytes: 1 << 20,
            compared_bytes_min: 0,
            may_copy: true,
            bytes_per_second: None,
            other_moves: 0,
            is_background: false,
        };
        let mut points = 0;
        for _ in 0..ticks {
            self.now += Duration::from_millis(100);
            self.outbound.plan_frames(self.now, 0, &allowance).unwrap();
            while let Some(item) = self.outbound.next_item() {
                self.outbound.sending(self.now);
                self.outbound.applied(&Runs::new(), self.now).unwrap();
                let Item::Ready(frame) = item else { continue };
                match frame.message {
                    Message::Point { .. } => points += 1,
                    Message::Checkpoint(checkpoint) => self.outbound.saved(checkpoint.number),
                    _ => {}
                }
            }
        }
        points
    }

    fn write(&self) {
        self.owner
            .write_blocking(&WriteOp::Data {
                offset: 0,
                data: vec![1; 4096].into(),
            })
            .unwrap();
    }
}

#[test]
fn an_idle_standby_gets_a_heartbeat_a_second_unless_guests_would_wait_for_it() {
    let mut pair = Pair::idle();
    assert_eq!(pair.points_in(100), 10);
    pair.owner.sync_acks().engage(STANDBY);
    assert_eq!(pair.points_in(100), 50);
    assert!(pair.outbound.idle_state().is_none());
}

#[test]
fn a_write_ends_the_rest_and_is_never_counted_as_held() {
    let mut pair = Pair::idle();
    let idle = pair.outbound.idle_state().unwrap();
    let before = Instant::now();
    assert!(idle.as_of() >= Some(before));

    pair.write();
    let acknowledged = Instant::now();
    assert!(idle.as_of() <= Some(acknowledged));
    pair.owner.apply_staged().unwrap();
    assert_eq!(idle.as_of(), None);
    assert_eq!(pair.points_in(2), 1);
}
