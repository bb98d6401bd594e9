//! Flips bits in images, and holds every report of damage against those flips.
//!
//! Each flip strikes a disk of its own, whose contents are known. So it excuses nothing on the other disks. A guest
//! keeps reading all of that disk meanwhile, and writing to its other blocks.

use std::{fs::File, ops::Range, os::unix::fs::FileExt, thread, time::Duration};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use tidewater_rig::{MoveState, Role, StandbyState, wait_for, wait_until};

use super::Nemesis;
use crate::{
    harness::{Aftermath, may_fail, sleep_ms},
    history::{FaultKind, RECOVERY},
    nbd::{Client, Header, Verb, tls_config},
};

/// The cluster's first version with checksums.
const FIRST_VERSION: u64 = 11;
const DISK_BYTES: usize = 1 << 20;
/// What an agent logs when it finds a block that fails its checksum, and when it gives a block up.
const MISMATCH: &str = "the image fails its checksums";
const GIVEN_UP: &str = "passed on as lost";

/// The copy in which a bit flips.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Victim {
    LoneOwner,
    Owner,
    Standby,
    Destination,
}

impl Nemesis<'_> {
    /// Flips a bit in each kind of copy.
    pub(super) fn flip_bits(&self, random: &mut Rng) -> Result<Aftermath> {
        use Victim::{Destination, LoneOwner, Owner, Standby};
        if let Err(error) = self.finish_upgrade() {
            return self.call_off(&error);
        }
        self.harness.stop_operators();
        self.harness.await_stopped_operators();
        for victim in [LoneOwner, Owner, Standby, Destination] {
            let disk = format!("flipped-{:x}", random.u32(..));
            // Operators may have left its hosts cordoned.
            if let Err(error) = self.flip_in(&disk, victim, random) {
                self.log(&format!("the flip in {victim:?} is called off: {error:#}"))?;
            }
            may_fail(self.harness.cli.disk_delete(&disk).map_err(Into::into));
        }
        Ok(self.aftermath(None))
    }

    /// Fails unless every agent keeps checksums afterwards.
    fn finish_upgrade(&self) -> Result<()> {
        let version = |verb| -> Result<_> {
            let status: serde_json::Value = self.harness.cli.json(&["upgrade", verb])?;
            Ok(status["cluster_version"].as_u64())
        };
        if version("status")? < Some(FIRST_VERSION) {
            ensure!(
                version("finish")? >= Some(FIRST_VERSION),
                "no daemon has been upgraded"
            );
            // The agents learn of it with their next reports.
            sleep_ms(5000);
        }
        Ok(())
    }

    fn flip_in(&self, disk: &str, victim: Victim, random: &mut Rng) -> Result<()> {
        let cli = &self.harness.cli;
        let mut hosts = Vec::from_iter(self.harness.hosts.keys().map(String::as_str));
        random.shuffle(&mut hosts);
        let (owner, other) = (hosts[0], hosts[1]);
        cli.disk_create(disk, DISK_BYTES as u64, owner)?;
        let mut data = vec![0; DISK_BYTES];
        random.fill(&mut data);
        self.request(disk, owner, 0..DISK_BYTES, &data)?;
        let mut held = None;
        if victim == Victim::Destination {
            let id = cli.move_start(disk, &["--to", other, "--hold"])?.id;
            held = Some(cli.wait_for_move(&id, MoveState::Ready)?.id);
        } else if victim != Victim::LoneOwner {
            cli.standby_add(disk, &["--to", other, "--sync"][..random.usize(2..=3)])?;
            cli.wait_for_standby(disk, StandbyState::Current)?;
        }

        let is_owner = matches!(victim, Victim::LoneOwner | Victim::Owner);
        let host = if is_owner { owner } else { other };
        let view = cli.disk(disk)?;
        ensure!(view.owner == owner, "the disk has been evacuated");
        let path = &view.copy_on(host).context("the copy has gone")?.path;
        let image = File::options().read(true).write(true).open(path)?;
        let (at, mut byte) = (random.usize(..data.len()), [0]);
        wait_until("the data to reach the image", RECOVERY, || {
            image.read_exact_at(&mut byte, at as u64)?;
            Ok(byte == [data[at]])
        })?;
        let what = format!("byte {at} of {disk} in {victim:?}");
        let (wrong, delay_ms) = (data[at] ^ (1 << random.u8(..8)), random.u64(..500));
        let flip = || {
            sleep_ms(delay_ms);
            let start = self.harness.now();
            (self.flipped.lock()).push((disk.to_owned(), at as u64 / 4096 * 4096));
            image.write_all_at(&[wrong], at as u64)?;
            image.sync_data()?;
            self.record(
                FaultKind::FlippedBit,
                self.cluster.node(host),
                start,
                None,
                what.clone(),
            );

            // Either command may refuse a copy in which it has found damage.
            if let Some(id) = held {
                may_fail(cli.move_complete(&id, &["--wait"]).map_err(Into::into));
                may_fail(cli.move_abort(&id).map_err(Into::into));
            } else if victim == Victim::Standby {
                may_fail(cli.standby_promote(disk).map_err(Into::into));
            }
            sleep_ms(200);
            anyhow::Ok(())
        };
        thread::scope(|scope| {
            let flipping = scope.spawn(flip);
            while !flipping.is_finished() {
                let start = 512 * random.usize(..DISK_BYTES / 512);
                let bytes = start..DISK_BYTES.min(start + 512 * random.usize(1..64));
                if random.bool() && !(start / 4096..bytes.end.div_ceil(4096)).contains(&(at / 4096))
                {
                    random.fill(&mut data[bytes.clone()]);
                    wait_for("a write", RECOVERY, || {
                        self.request(disk, owner, bytes.clone(), &data[bytes.clone()])
                    })
                    .inspect_err(|error| {
                        self.harness
                            .surprise(format!("beside the flip of {what}: {error:#}"))
                    })?;
                } else if (self.request(disk, owner, bytes.clone(), &[]))
                    .is_ok_and(|found| found != data[bytes])
                {
                    self.harness.surprise(format!(
                        "a guest has read wrong data at {start}, with the flip of {what}"
                    ));
                }
            }
            flipping.join().expect("faults don't panic")
        })?;
        let read = || self.request(disk, owner, 0..DISK_BYTES, &[]);
        let has_sound_copy = victim != Victim::LoneOwner;
        match if has_sound_copy {
            wait_for("a read", RECOVERY, read)
        } else {
            read()
        } {
            Ok(found) if found != data => self
                .harness
                .surprise(format!("a guest has read the flip of {what}")),
            Err(error) if has_sound_copy => {
                (self.harness).surprise(format!("the flip of {what} is not mended: {error:#}"));
            }
            _ => {}
        }
        Ok(())
    }

    /// Writes `data` to the `bytes` of `disk` through `host`. Without data it reads those, and returns them.
    fn request(&self, disk: &str, host: &str, bytes: Range<usize>, data: &[u8]) -> Result<Vec<u8>> {
        let tls = (self.harness.issuer)(disk)?
            .map(|it| tls_config(&it))
            .transpose()?;
        let (address, export) = (self.harness.hosts[host], format!("follow/{disk}"));
        let connect = |tls: Option<_>| {
            Client::connect(address, &export, tls.as_ref(), Duration::from_secs(20))
        };
        let mut client =
            connect(tls).or_else(|refusal| match self.harness.heed(disk, &refusal) {
                None => Err(refusal),
                renewed => connect(renewed),
            })?;
        let header = Header {
            verb: if data.is_empty() {
                Verb::Read
            } else {
                Verb::Write
            },
            fua: !data.is_empty(),
            cookie: 0,
            offset: bytes.start as u64,
            length: bytes.len().try_into()?,
        };
        client.send(&header, data)?;
        let (_, error) = client.receive()?;
        ensure!(error == 0, "the guest gets error {error}");
        let mut found = vec![0; bytes.len() - data.len()];
        client.receive_data(&mut found)?;
        Ok(found)
    }

    /// Records a surprise for each block that an agent has called damaged or lost, although no bit was flipped in it.
    pub(crate) fn check_reports_of_damage(&self) -> Result<()> {
        let flipped = self.flipped.lock();
        let is_true = |line: &str| {
            (flipped.iter())
                .any(|(disk, at)| line.ends_with(&format!("={disk} offset={at} blocks=1")))
        };
        for agent in self.cluster.with_role(Role::Agent) {
            let log = agent.log()?;
            let is_false =
                |it: &&str| it.contains(GIVEN_UP) || (it.contains(MISMATCH) && !is_true(it));
            if let Some(line) = log.lines().find(is_false) {
                (self.harness).surprise(format!(
                    "{} has reported damage falsely: {line}",
                    agent.name()
                ));
            }
        }
        Ok(())
    }
}
