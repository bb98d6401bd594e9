//! A server dies after any one of its stores, and the next one must find the whole list.

use std::collections::{BTreeSet, VecDeque};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::mpsc;

use vhost::vhost_user::message::VhostUserMemoryRegion;

use super::*;

const BYTES: usize = 128;
const MARK: Mark = Mark::Running(70_000);
const STOPPED: Mark = Mark::Stopped(8191);
/// What the driver keeps behind its ring.
const VARIABLE: u8 = 0x55;

type Bytes = [u8; BYTES];

/// Returns memory with these contents, and a receiver of its contents after each store.
fn memory_of(bytes: &Bytes) -> (MappedMemory, mpsc::Receiver<Bytes>) {
    let file =
        File::from(rustix::fs::memfd_create("ring", rustix::fs::MemfdFlags::CLOEXEC).unwrap());
    file.write_all_at(bytes, 0).unwrap();
    let mut memory = MappedMemory::default();
    let region = VhostUserMemoryRegion::new(0, BYTES as u64, 0, 0);
    (memory.add_region(&region, file.try_clone().unwrap())).unwrap();
    let (sender, states) = mpsc::channel();
    memory.after_store = Some(Box::new(move || {
        let mut bytes = [0; BYTES];
        file.read_exact_at(&mut bytes, 0).unwrap();
        sender.send(bytes).unwrap();
    }));
    (memory, states)
}

fn half_at(bytes: &Bytes, offset: usize) -> u16 {
    u16::from_le_bytes([bytes[offset], bytes[offset + 1]])
}

/// A driver that uses indirect descriptors, and what it has been told.
#[derive(Clone)]
struct Driver {
    size: u16,
    free: VecDeque<u16>,
    /// The request that it has offered, and that no server has taken.
    offered: Option<u16>,
    outstanding: BTreeSet<u16>,
    /// The completions that it has yet to read, oldest first.
    unread: VecDeque<u16>,
    completed: u16,
}

impl Driver {
    /// Starts a server on `bytes`, and checks that it finds what the driver knows.
    fn restart(&mut self, bytes: &Bytes) -> (Outstanding, MappedMemory, mpsc::Receiver<Bytes>) {
        let entry = |index: u16| 4 + 8 * usize::from(index % self.size);
        if half_at(bytes, 2) != self.completed {
            let head = half_at(bytes, entry(self.completed));
            assert!(self.outstanding.remove(&head), "{head} was not outstanding");
            self.unread.push_back(head);
            self.completed += 1;
        }
        for (age, head) in (1..).zip(self.unread.iter().rev()) {
            let expected = [u32::from(*head).to_le_bytes(), 1_u32.to_le_bytes()].concat();
            assert_eq!(bytes[entry(self.completed - age)..][..8], expected);
        }
        let behind = &bytes[4 + 8 * usize::from(self.size)..];
        assert!(behind.iter().all(|byte| *byte == VARIABLE));

        let (memory, states) = memory_of(bytes);
        let mut list = Outstanding::new(0, self.size, self.completed);
        let mark = list.load(&memory, false).unwrap();
        let taken = (self.offered).take_if(|head| list.heads.contains(head));
        self.outstanding.extend(taken);
        let mut found = Vec::from_iter(list.heads());
        found.sort_unstable();
        assert_eq!(found, Vec::from_iter(self.outstanding.iter().copied()));
        assert!(!matches!(mark, Some(found @ Mark::Stopped(_)) if found != STOPPED));
        assert!(mark.is_some() || !list.is_used() || list.is_full(&memory).unwrap());
        (list, memory, states)
    }
}

#[test]
fn every_store_leaves_the_list_whole_and_the_drivers_memory_as_it_was() {
    let seed = std::env::var("TIDEWATER_SEED").map_or(fastrand::u64(..), |it| it.parse().unwrap());
    println!("seed {seed}");
    let mut random = fastrand::Rng::with_seed(seed);
    for size in [1, 2, 4, 8] {
        let mut bytes = [VARIABLE; BYTES];
        bytes[..4 + 8 * usize::from(size)].fill(0);
        let mut driver = Driver {
            size,
            free: (0..size).collect(),
            offered: None,
            outstanding: BTreeSet::new(),
            unread: VecDeque::new(),
            completed: 0,
        };
        let mut fillings = 0;
        for _ in 0..4000 {
            let (mut list, memory, states) = driver.restart(&bytes);
            list.mark(MARK, &memory).unwrap();
            match random.u8(..8) {
                0 | 1 => driver.free.extend(driver.unread.pop_front()),
                2..5 => {
                    driver.offered = driver.offered.or_else(|| driver.free.pop_front());
                    (driver.offered.iter()).for_each(|head| list.take(*head, &memory).unwrap());
                }
                5 if driver.outstanding.is_empty() => list.mark(STOPPED, &memory).unwrap(),
                _ => {
                    if let Some(head) = random.choice(driver.outstanding.iter().copied()) {
                        let fills = list.heads.len() == 1 && list.is_full(&memory).unwrap();
                        fillings += usize::from(fills);
                        list.answer(head, 1, fills, &memory).unwrap();
                    }
                }
            }
            let states = Vec::from_iter(states.try_iter());
            (states.iter()).for_each(|state| drop(driver.clone().restart(state)));
            let crashed = random.choice(&states).filter(|_| random.u8(..4) == 0);
            bytes = *crashed.or(states.last()).unwrap_or(&bytes);
        }
        assert!(fillings > 0, "a ring of {size} was never full");
    }
}
