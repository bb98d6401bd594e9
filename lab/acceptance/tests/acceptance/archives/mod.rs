//! Off-site backups, against a real S3 server.

mod faults;
mod points;
mod s3;
mod schedules;

use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tidewater_acceptance::Connection;
use tidewater_device::Request;
use tidewater_rig::{Builder, Cli, Cluster, Process, Run, TIMEOUT, built_binary, wait_for};

use self::s3::S3;
use crate::harness::{ClusterExt, GIB, MIB, TIB, run_scenario, words};

/// Not even a whole number of blocks.
const SIZE_BYTES: u64 = 2 * TIB + 512;
const WINDOW_BYTES: u64 = 8 * MIB;
/// Where a disk has data: at its start, across the end of a GiB, and at its end.
const WINDOWS: [u64; 3] = [0, 5 * GIB - 3 * MIB, SIZE_BYTES - WINDOW_BYTES];
const DATA_BYTES: u64 = WINDOW_BYTES * WINDOWS.len() as u64;

/// An archive, and the cluster that is backed up to it.
struct Vault<'a> {
    cluster: &'a Cluster,
    s3: S3,
    url: String,
    key: PathBuf,
}

fn with_vault(builder: Builder, scenario: impl FnOnce(&Vault) -> Result<()>) -> Result<()> {
    run_scenario(builder, |cluster| {
        let vault = Vault {
            cluster,
            s3: S3::start(cluster.sandbox().path("s3"))?,
            url: "s3://vault/off/site".to_owned(),
            key: cluster.sandbox().path("key"),
        };
        vault.run("init")?;
        scenario(&vault)
    })
}

impl Vault<'_> {
    /// Builds `archive LINE` for the cluster of `cli`, with no process between that would outlast a kill.
    fn command(&self, cli: &Cli, line: &str) -> Result<Command> {
        let (mut command, words) = (Command::new(built_binary()?), words(line));
        let script = cli.script("sh".as_ref());
        (command.env_clear()).envs(
            script
                .get_envs()
                .filter_map(|(name, value)| Some((name, value?))),
        );
        command.env("AWS_ENDPOINT_URL", format!("http://{}", self.s3.address));
        command.envs([
            ("AWS_ACCESS_KEY_ID", "id"),
            ("AWS_SECRET_ACCESS_KEY", "secret"),
            ("AWS_TIMEOUT", "5m"),
        ]);
        command
            .args(["archive", words[0], &self.url, "--json", "--key"])
            .arg(&self.key)
            .args(&words[1..]);
        Ok(command)
    }

    fn run_in(&self, cli: &Cli, line: &str) -> Result<Value> {
        Ok(serde_json::from_str(&self.command(cli, line)?.run()?)?)
    }

    fn run(&self, line: &str) -> Result<Value> {
        self.run_in(self.cluster.cli(), line)
    }

    fn begin(&self, line: &str) -> Result<Process> {
        let name = format!("archive-{}", fastrand::u32(..));
        (self.cluster.sandbox()).spawn(&name, &mut self.command(self.cluster.cli(), line)?)
    }

    /// Checks that the command exits 1, and says `reason`.
    fn ensure_refused(&self, line: &str, reason: &str) -> Result<()> {
        let output = self.command(self.cluster.cli(), line)?.output()?;
        let said = String::from_utf8_lossy(&output.stderr);
        ensure!(
            output.status.code() == Some(1) && said.contains(reason),
            "{line}: {}: {said}",
            output.status
        );
        Ok(())
    }

    /// The names of the archive's objects, with their files.
    fn objects(&self) -> Result<Vec<(String, PathBuf)>> {
        let root = self.s3.bucket.join("off/site");
        let names = Command::new("find")
            .arg(&root)
            .args(["-type", "f", "-printf", "%P\\n"])
            .run()?;
        Ok(names
            .lines()
            .map(|it| (it.to_owned(), root.join(it)))
            .collect())
    }

    fn times(&self, of: &str) -> Result<Vec<String>> {
        let points = self.run(&format!("list {of}"))?;
        let points = points.as_array().context("it is no list")?.iter();
        Ok(points
            .filter_map(|it| Some(it["at"].as_str()?.to_owned()))
            .collect())
    }

    /// Restores with these `arguments` under another name, and compares.
    fn ensure_restores(&self, arguments: &str, contents: &Contents) -> Result<()> {
        let name = format!("restored-{}", fastrand::u32(..));
        self.run(&format!("restore {arguments} --as {name}"))?;
        contents.ensure_in(self.cluster, &name)?;
        self.cluster
            .operate(&format!("disk delete {name} --force"))
            .map(drop)
    }
}

/// Every byte of a disk. All outside the windows is zeroes.
#[derive(Clone, PartialEq)]
struct Contents([Vec<u8>; WINDOWS.len()]);

impl Contents {
    /// Creates the disk on ash, with further `flags`, and fills its windows with random data.
    fn create(cluster: &Cluster, disk: &str, flags: &str) -> Result<Self> {
        cluster.operate(&format!(
            "disk create {disk} --size {SIZE_BYTES} --host ash {flags}"
        ))?;
        let mut contents = Self(WINDOWS.map(|_| vec![0; index(WINDOW_BYTES)]));
        contents.write(
            cluster,
            disk,
            (0..WINDOWS.len()).map(|window| (window, 0, WINDOW_BYTES)),
        )?;
        Ok(contents)
    }

    /// Writes random data to each window, offset and length.
    fn write(
        &mut self,
        cluster: &Cluster,
        disk: &str,
        ranges: impl Iterator<Item = (usize, u64, u64)>,
    ) -> Result<()> {
        let connection = connect(cluster, disk)?;
        for (window, offset, length) in ranges {
            let data = &mut self.0[window][index(offset)..index(offset + length)];
            fastrand::fill(data);
            connection.write(WINDOWS[window] + offset, data)?;
        }
        connection.execute(Request::Flush).map(drop)
    }

    /// Writes scattered sectors and blocks, and trims a range.
    fn change(&mut self, cluster: &Cluster, disk: &str) -> Result<()> {
        let anywhere = |length: u64| {
            (
                fastrand::usize(..WINDOWS.len()),
                fastrand::u64(..=(WINDOW_BYTES - length) / 512) * 512,
                length,
            )
        };
        let (window, offset, length) = anywhere(MIB);
        connect(cluster, disk)?.execute(Request::Zero {
            offset: WINDOWS[window] + offset,
            length,
            fua: false,
        })?;
        self.0[window][index(offset)..index(offset + length)].fill(0);
        self.write(
            cluster,
            disk,
            [512, 4096, 65536].repeat(20).into_iter().map(anywhere),
        )
    }

    fn read(cluster: &Cluster, disk: &str) -> Result<Self> {
        let connection = connect(cluster, disk)?;
        ensure!(
            connection.size_bytes() == SIZE_BYTES,
            "{disk} has another size"
        );
        let allocated = cluster.operate(&format!("disk show {disk}"))?["allocated_bytes"].as_u64();
        ensure!(
            allocated < Some(DATA_BYTES + MIB),
            "{disk} has data outside its windows"
        );
        let mut contents = Self(Default::default());
        for (window, offset) in contents.0.iter_mut().zip(WINDOWS) {
            *window = connection.read(offset, WINDOW_BYTES.try_into()?)?.into();
        }
        Ok(contents)
    }

    fn ensure_in(&self, cluster: &Cluster, disk: &str) -> Result<()> {
        ensure!(
            Self::read(cluster, disk)? == *self,
            "{disk} holds other bytes"
        );
        Ok(())
    }
}

fn connect(cluster: &Cluster, disk: &str) -> Result<Connection> {
    wait_for("the owner to serve", TIMEOUT, || {
        let uri = cluster.cli().disk(disk)?.attach_uri;
        let connection = Connection::open(&cluster.guest_uri(&uri, disk)?)?;
        connection.read(0, 512).map(|_| connection)
    })
}

fn index(bytes: u64) -> usize {
    usize::try_from(bytes).expect("the windows are small")
}

fn ensure_succeeds(process: &mut Process) -> Result<()> {
    let status = process.wait()?;
    ensure!(
        status.success(),
        "{status}: {}",
        std::fs::read_to_string(process.log())?
    );
    Ok(())
}
