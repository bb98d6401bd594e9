//! Faults of one agent's storage: a device that is slow or fails, and a full file system.

use std::{fs, io::Write, thread, time::Duration};

use anyhow::Result;
use fastrand::Rng;
use tidewater_rig::{DeviceFault, FileSystem, Node, Operation};

use super::{Nemesis, outage::any_power_loss};
use crate::{
    harness::sleep_ms,
    history::{FaultKind, SECOND},
};

impl<'a> Nemesis<'a> {
    /// A fault that no operation ran into is not recorded: it neither counts nor excuses anything.
    pub(super) fn break_device(
        &self,
        node: &'a Node,
        kind: FaultKind,
        hold_ms: u64,
        note: &str,
        random: &mut Rng,
    ) -> Result<()> {
        // From a busy drive to one that outlasts every timeout of a handoff: 20 ms to 5 s.
        let delay = Duration::from_millis(20 << random.u32(..=8));
        let mut files = node.data_files()?;
        if random.bool() {
            files.retain(|_| random.bool());
        }
        let in_a_sync = if random.bool() {
            Operation::Write
        } else {
            Operation::Flush
        };
        let fault = match kind {
            FaultKind::SlowReads => DeviceFault::Slow(Operation::Read, delay),
            FaultKind::SlowSyncs => DeviceFault::Slow(in_a_sync, delay),
            FaultKind::FailingReads => DeviceFault::FailingIn(Operation::Read, files),
            FaultKind::FailingSyncs => DeviceFault::FailingIn(Operation::Write, files),
            FaultKind::FailingDevice => DeviceFault::Failing(in_a_sync),
            other => unreachable!("a storm does not do {other:?} to a device"),
        };
        let what = match &fault {
            DeviceFault::FailingIn(_, files) => format!("in {} files", files.len()),
            other => format!("{other:?}"),
        };
        let stops = || anyhow::Ok(node.log()?.matches("so its drive is stopped").count());
        let (start, earlier_stops) = (self.harness.now(), stops()?);
        node.break_device(fault)?;
        if kind == FaultKind::FailingDevice {
            sleep_ms(hold_ms);
            // The file system has probably shut itself down, and only a reboot repairs that.
            node.cut_power(any_power_loss(random))?;
            let off_since = self.harness.now();
            self.cluster.start_machine(node.name())?;
            self.record(kind, node, start, Some(off_since), format!("{what}{note}"));
            return Ok(());
        }
        let affects_reads = matches!(kind, FaultKind::SlowReads | FaultKind::FailingReads);
        thread::scope(|scope| {
            // Guests use so little of their disks that all of it would otherwise be cached.
            // Evicting it may wait for the device, so another thread must end the fault.
            let evict = || self.repeat_for(hold_ms, || node.drop_caches());
            let evictor = affects_reads.then(|| scope.spawn(evict));
            sleep_ms(hold_ms);
            if let hits @ 1.. = node.repair_device()? {
                self.record(
                    kind,
                    node,
                    start,
                    None,
                    format!("{what}, {hits} times{note}"),
                );
            }
            evictor.map_or(Ok(()), |evictor| {
                evictor.join().expect("faults don't panic")
            })
        })?;
        if kind != FaultKind::FailingSyncs {
            return Ok(());
        }
        // ext4 goes on failing reads of some of those blocks until it is mounted anew.
        let is_ext4 = node.file_system() == Some(FileSystem::Ext4);
        sleep_ms(if is_ext4 { random.u64(..2000) } else { 500 });
        // A failure that the agent could not tell from a failed flush has stopped the drive until it is replayed.
        if is_ext4 || stops()? > earlier_stops {
            self.end_outage(self.begin_outage(node, FaultKind::PowerCut, random)?)?;
        }
        Ok(())
    }

    /// Leaves other data in free blocks, and has the next flush fail. The agent gets time to stop the drive before the
    /// machine is reset, which replays the file system.
    pub(super) fn drop_cache(
        &self,
        node: &'a Node,
        hold_ms: u64,
        note: &str,
        random: &mut Rng,
    ) -> Result<()> {
        let path = node.data_dir().join("deleted");
        let mut deleted = fs::File::create(&path)?;
        deleted.write_all(&vec![0xdd; 16 << 20])?;
        deleted.sync_all()?;
        drop(deleted);
        fs::remove_file(path)?;
        fs::File::open(node.data_dir())?.sync_all()?;
        sleep_ms(hold_ms);

        let start = self.harness.now();
        node.break_device(DeviceFault::DroppingCache)?;
        sleep_ms(500);
        if node.repair_device()? > 0 {
            sleep_ms(random.u64(1500..2500));
            node.cut_power(any_power_loss(random))?;
            let off_since = self.harness.now();
            self.cluster.start_machine(node.name())?;
            self.record(
                FaultKind::DroppedCache,
                node,
                start,
                Some(off_since),
                note.into(),
            );
        }
        Ok(())
    }

    /// Keeps the file system full, and sometimes restarts the agent on it.
    pub(super) fn fill_file_system(
        &self,
        node: &'a Node,
        hold_ms: u64,
        note: &str,
        random: &mut Rng,
    ) -> Result<()> {
        let start = self.harness.now();
        self.repeat_for(hold_ms, || node.fill_file_system())?;
        if random.u8(..3) == 0 {
            self.end_outage(self.begin_outage(node, FaultKind::Kill, random)?)?;
            self.repeat_for(1000, || node.fill_file_system())?;
        }
        node.free_file_system()?;
        self.revive_machine(node)?;
        self.record(FaultKind::FullFileSystem, node, start, None, note.into());
        Ok(())
    }

    /// Does `action` at once, and again ten times a second until the time is up.
    pub(super) fn repeat_for(&self, hold_ms: u64, action: impl Fn() -> Result<()>) -> Result<()> {
        let until = self.harness.now() + hold_ms * SECOND / 1000;
        loop {
            action()?;
            sleep_ms(100);
            if self.harness.now() >= until {
                return Ok(());
            }
        }
    }
}
