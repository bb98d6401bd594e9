//! Full drives, full shared memory, flipped bits, bad sectors and crashes together, with tiny lists. No read is ever wrong.
//!
//! Damage that nothing has read is still taken for data if a crash finds its block open, or a write to it fails. So the
//! guest reads a damaged block before either of those can happen, and before no other fault.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use tidewater_simulation::{Fault, seeds};
use tidewater_volume::{BLOCK_BYTES, WriteOp};

use super::{Host, any, noise};

struct Guest {
    host: Host,
    /// What each block may hold, and last what it was last given.
    versions: BTreeMap<u64, Vec<Vec<u8>>>,
    /// Everything that each block has ever held, as stale copies might.
    history: BTreeMap<u64, Vec<Vec<u8>>>,
    /// The blocks whose damage nothing has read yet.
    unread: BTreeSet<u64>,
    has_been_harmed: bool,
}

impl Guest {
    fn new() -> Self {
        let mut host = Host::listing(any(&[1, 2, 3])).fill();
        host.add_reserve();
        let versions = host.blocks().map(|it| (it, vec![host.read(it).unwrap()]));
        let versions = BTreeMap::from_iter(versions);
        Self {
            host,
            history: versions.clone(),
            versions,
            unread: BTreeSet::new(),
            has_been_harmed: false,
        }
    }

    fn read(&mut self, block: u64) {
        match self.host.read(block) {
            Ok(data) => {
                let versions = &self.versions[&block];
                let is_known = |(at, sector): (usize, &[u8])| {
                    (versions.iter()).any(|it| it[512 * at..][..512] == *sector)
                };
                assert!(
                    data.chunks(512).enumerate().all(is_known),
                    "block {block} is wrong"
                );
            }
            Err(error) => assert!(self.has_been_harmed, "block {block} is sound: {error}"),
        }
        self.unread.remove(&block);
    }

    fn read_all_damage(&mut self) {
        std::mem::take(&mut self.unread)
            .into_iter()
            .for_each(|block| self.read(block));
    }

    fn write(&mut self, block: u64) {
        let write: WriteOp = noise(self.host.bytes(block));
        for lists in [&mut self.versions, &mut self.history] {
            lists
                .get_mut(&block)
                .unwrap()
                .push(write.payload().to_vec());
        }
        self.read_all_damage_in(block);
        let volume = &self.host.volume;
        let is_flushed = volume.write_blocking(&write).is_ok()
            && fastrand::bool()
            && volume.flush().is_ok()
            && !self.host.disk.is_down();
        if is_flushed {
            self.versions.insert(block, vec![write.payload().to_vec()]);
        }
    }

    fn read_all_damage_in(&mut self, block: u64) {
        if self.unread.contains(&block) {
            self.read(block);
        }
    }

    fn damage(&mut self, block: u64) {
        self.host.volume.apply_staged().unwrap();
        self.host.volume.flush().unwrap();
        self.host.sums().retry_unreadable();
        while self.host.sums().has_unproven_blocks() {
            // Neighbouring bad sectors pass for a drive that fails as a whole.
            if self.host.sums().prove_some().is_err() {
                return;
            }
        }
        self.has_been_harmed = true;
        if fastrand::u8(..4) == 0 {
            let sector = block * BLOCK_BYTES / 512;
            self.host.disk.make_unreadable([sector].into_iter());
        } else if self.host.read(block).is_ok() {
            self.host.flip(block);
            self.unread.insert(block);
        }
    }

    fn repair_from_stale_copies(&self) {
        self.host.sums().list_more_damage().ok();
        for block in self.host.sums().damaged_blocks() {
            for data in self.history.get(&block).into_iter().flatten() {
                self.host.sums().repair(block, data.clone().into()).ok();
            }
        }
    }

    fn stop_and_start(&mut self) {
        self.host.sums().keep_up().unwrap();
        let has_twin = !self.host.disk.is_full() && fastrand::bool();
        self.host.volume.close().unwrap();
        if has_twin {
            let log = Path::new("sums.log");
            self.host
                .disk
                .damage(log, any(&self.host.disk.used_bytes(log)));
        }
        self.host.disk.crash(Fault::Kill);
        self.host.start(false);
    }

    fn crash_in_a_write(&mut self, block: u64) {
        self.read_all_damage();
        let fault = any(&[Fault::Kill, Fault::Kill, Fault::PowerCut]);
        self.host.disk.arm(fault, fastrand::u32(..40));
        self.write(block);
        self.host.sums().keep_up().ok();
        self.host.disk.crash(fault);
        self.host.start(true);
    }

    fn step(&mut self) {
        self.host.top_up_reserve();
        let block = *fastrand::choice(self.versions.keys()).unwrap();
        let (disk, volume) = (&self.host.disk, &self.host.volume);
        match fastrand::u8(..40) {
            0 => disk.fill(),
            1 => disk.make_room(),
            2..4 => disk.fill_memory(fastrand::bool()),
            4 => drop(volume.track(|_| Ok(()))),
            5 => volume.stop_tracking_if_unused().unwrap(),
            6..9 if self.has_been_harmed || fastrand::u8(..8) == 0 => self.damage(block),
            9 => self.repair_from_stale_copies(),
            10 => self.stop_and_start(),
            11..14 => self.crash_in_a_write(block),
            14..20 => self.host.sums().keep_up().unwrap(),
            20..26 => self.read(block),
            _ => self.write(block),
        }
    }
}

#[test]
fn no_mix_of_full_drives_full_memory_damage_and_crashes_makes_a_read_wrong() {
    seeds(0..300, || {
        let mut guest = Guest::new();
        (0..200).for_each(|_| guest.step());
        guest.host.blocks().for_each(|block| guest.read(block));
    });
}
