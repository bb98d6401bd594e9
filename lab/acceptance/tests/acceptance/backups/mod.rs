//! Backups and snapshots, as libnbd and QEMU's tools read them.

mod chains;
mod exports;
mod reverts;
mod snapshots;
mod vms;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tidewater_acceptance::Connection;
use tidewater_device::Request;
use tidewater_rig::{Cluster, Run, StandbyState, TIMEOUT, wait_for};

use crate::harness::{ClusterExt, MIB};

const SIZE_BYTES: u64 = 32 * MIB;
const BLOCK_BYTES: u64 = 4096;
const BLOCKS: u64 = SIZE_BYTES / BLOCK_BYTES;

/// A disk whose guest knows every byte of it, and flushes all that it writes.
struct KnownDisk<'a> {
    cluster: &'a Cluster,
    name: &'a str,
    content: RefCell<Vec<u8>>,
}

impl<'a> KnownDisk<'a> {
    /// Creates the disk `name` on ash, with further `flags`, and fills its first half.
    fn create(cluster: &'a Cluster, name: &'a str, flags: &str) -> Result<Self> {
        cluster.operate(&format!(
            "disk create {name} --size {SIZE_BYTES} --host ash {flags}"
        ))?;
        let disk = Self {
            cluster,
            name,
            content: vec![0; index(SIZE_BYTES)].into(),
        };
        disk.write((0..SIZE_BYTES / 2 / MIB).map(|piece| (piece * MIB, MIB)))?;
        Ok(disk)
    }

    fn content(&self) -> Vec<u8> {
        self.content.borrow().clone()
    }

    fn connect(&self) -> Result<Connection> {
        wait_for("the owner to serve", TIMEOUT, || {
            let uri = self.cluster.cli().disk(self.name)?.attach_uri;
            let connection = Connection::open(&self.cluster.guest_uri(&uri, self.name)?)?;
            connection.read(0, 512).map(|_| connection)
        })
    }

    /// Writes random data to each offset and length.
    fn write(&self, ranges: impl Iterator<Item = (u64, u64)>) -> Result<()> {
        let connection = self.connect()?;
        for (offset, length) in ranges {
            let content = &mut self.content.borrow_mut()[index(offset)..index(offset + length)];
            fastrand::Rng::new().fill(content);
            connection.write(offset, content)?;
        }
        connection.execute(Request::Flush).map(drop)
    }

    /// Writes 200 scattered blocks and one sector, and trims a few blocks. Returns all those blocks.
    fn change(&self) -> Result<BTreeSet<u64>> {
        let mut blocks = BTreeSet::from_iter((0..200).map(|_| fastrand::u64(..BLOCKS)));
        let (trimmed, touched) = (fastrand::u64(..BLOCKS / 4), fastrand::u64(..BLOCKS));
        let (offset, length) = (trimmed * BLOCK_BYTES, 3 * BLOCK_BYTES);
        self.connect()?.execute(Request::Zero {
            offset,
            length,
            fua: false,
        })?;
        self.content.borrow_mut()[index(offset)..index(offset + length)].fill(0);
        let whole = blocks
            .iter()
            .map(|block| (block * BLOCK_BYTES, BLOCK_BYTES));
        self.write(whole.chain([(touched * BLOCK_BYTES + 512, 512)]))?;
        blocks.extend((trimmed..trimmed + 3).chain([touched]));
        Ok(blocks)
    }

    /// Gives the disk a standby with these `flags`, and waits until that is current.
    fn protect(&self, flags: &str) -> Result<()> {
        (self.cluster).operate(&format!("standby add {} {flags}", self.name))?;
        self.await_standby()
    }

    fn await_standby(&self) -> Result<()> {
        let cli = self.cluster.cli();
        (cli.wait_for_standby(self.name, StandbyState::Current)).map(drop)
    }

    /// Runs `backup begin` with these `flags`.
    fn begin(&self, flags: &str) -> Result<Export> {
        let line = format!("backup begin {} {flags}", self.name);
        Export::parse(&self.cluster.operate(&line)?["disks"][0])
    }

    /// Takes the backup `name`, checks its content, and returns the blocks that it marks since `since`.
    fn marked_since(&self, since: &str, name: &str) -> Result<BTreeSet<u64>> {
        let export = self.begin(&format!("--name {name} --since {since}"))?;
        export.ensure_holds(&self.content())?;
        let marked = export.marked(since)?;
        (self.cluster).operate(&format!("backup end {} --name {name}", self.name))?;
        Ok(marked)
    }
}

/// One disk of the answer to `backup begin`.
#[derive(Debug)]
struct Export {
    uri: String,
    host: String,
}

impl Export {
    fn parse(shown: &Value) -> Result<Self> {
        let field = |name| Some(shown[name].as_str()?.to_owned());
        Ok(Self {
            uri: field("uri").context("no URI")?,
            host: field("host").context("no host")?,
        })
    }

    fn read(&self) -> Result<Vec<u8>> {
        let output = Command::new("nbdcopy").args([&self.uri, "-"]).output()?;
        let message = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "{message}");
        Ok(output.stdout)
    }

    fn ensure_holds(&self, content: &[u8]) -> Result<()> {
        ensure!(self.read()? == content, "{self:?} holds other bytes");
        Ok(())
    }

    /// Returns the blocks that nbdinfo shows as changed since the backup `since`.
    fn marked(&self, since: &str) -> Result<BTreeSet<u64>> {
        let context = format!("--map=qemu:dirty-bitmap:{since}");
        let arguments = ["--json", &context, &self.uri];
        let map: Vec<Value> =
            serde_json::from_str(&Command::new("nbdinfo").args(arguments).run()?)?;
        let blocks = |extent: &Value| {
            let first = extent["offset"].as_u64()? / BLOCK_BYTES;
            Some(first..first + extent["length"].as_u64()? / BLOCK_BYTES)
        };
        let dirty = map.iter().filter(|extent| extent["description"] == "dirty");
        Ok(dirty.filter_map(blocks).flatten().collect())
    }
}

fn every_block() -> BTreeSet<u64> {
    (0..BLOCKS).collect()
}

fn index(bytes: u64) -> usize {
    usize::try_from(bytes).expect("the disks are small")
}
