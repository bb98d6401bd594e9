//! No copy that takes over an old image becomes the owner with an old or a damaged block.
//!
//! The simulation's tests of the same name cut the power at each step.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use tidewater_acceptance::Connection;
use tidewater_device::Request;
use tidewater_rig::{Cluster, StandbyState, TIMEOUT, wait_for};

use crate::harness::{ClusterExt, with_cluster};
use crate::verifying::with_hidden_flip;

const SIZE_BYTES: usize = 1 << 20;

/// A disk whose owner or standby is on ash.
struct Trip<'a> {
    cluster: &'a Cluster,
    is_standby: bool,
    /// The image on ash.
    image: PathBuf,
    expected: Vec<u8>,
}

/// Runs `story` for a disk that returns, and for a standby that does.
fn for_both(story: impl Fn(Trip) -> Result<()>) -> Result<()> {
    [false, true].into_iter().try_for_each(|is_standby| {
        with_cluster(|cluster| {
            let owner = if is_standby { "cedar" } else { "ash" };
            cluster.operate(&format!("disk create db --size 1M --host {owner}"))?;
            let mut expected = vec![0; SIZE_BYTES];
            fastrand::fill(&mut expected);
            write(cluster, &expected)?;
            if is_standby {
                cluster.operate("standby add db --to ash")?;
                (cluster.cli()).wait_for_standby("db", StandbyState::Current)?;
            }
            story(Trip {
                cluster,
                is_standby,
                image: cluster.image("db", "ash")?,
                expected,
            })
        })
    })
}

fn write(cluster: &Cluster, data: &[u8]) -> Result<()> {
    wait_for("the owner", TIMEOUT, || {
        let owner = cluster.node(&cluster.cli().disk("db")?.owner);
        let guest = Connection::open(&owner.copy_uri("db"))?;
        guest.write(0, data)?;
        guest.execute(Request::Flush).map(drop)
    })
}

impl Trip<'_> {
    /// Has the guest give the first block other contents with the same checksum.
    fn write_twin(&mut self) -> Result<()> {
        let twin = with_hidden_flip(&self.expected);
        self.expected[..twin.len()].copy_from_slice(&twin);
        write(self.cluster, &twin)
    }

    /// Returns the evacuation's id.
    fn leave(&self) -> Result<String> {
        Ok((self.cluster.cli().evacuate(&["--host", "ash", "--wait"])?).id)
    }

    fn come_back(&self, id: &str) -> Result<()> {
        self.cluster.wait_until_up()?;
        (self.cluster).operate(&format!("evacuation return {id} --wait"))?;
        self.ensure_whole()
    }

    /// Checks the copy on ash as its disk's owner. A standby takes the disk unchecked, as in a failover.
    fn ensure_whole(&self) -> Result<()> {
        if self.is_standby {
            (self.cluster.cli()).wait_for_standby("db", StandbyState::Current)?;
            self.cluster.operate("failover --host cedar --wait")?;
        }
        ensure!(self.cluster.cli().disk("db")?.owner == "ash");
        // A read through the agent would have a damaged block mended.
        let found = fs::read(self.cluster.image("db", "ash")?)?;
        ensure!(found == self.expected, "the image is not the disk");
        Ok(())
    }
}

#[test]
fn an_overwrite_that_keeps_its_checksum_comes_back_although_its_owner_was_killed() -> Result<()> {
    for_both(|mut trip| {
        let id = trip.leave()?;
        trip.write_twin()?;
        let owner = trip.cluster.node(&trip.cluster.cli().disk("db")?.owner);
        owner.kill();
        owner.start()?;
        trip.come_back(&id)
    })
}

#[test]
fn a_bit_that_flips_in_the_old_image_does_not_come_back() -> Result<()> {
    for_both(|trip| {
        let id = trip.leave()?;
        let image = File::options().write(true).open(&trip.image)?;
        let modified = image.metadata()?.modified()?;
        image.write_all_at(&[trip.expected[0] ^ 1], 0)?;
        image.set_modified(modified)?;
        image.sync_all()?;
        trip.come_back(&id)
    })
}

/// No checksum can tell the older image from the newer.
#[test]
fn an_older_image_that_is_put_back_brings_no_old_block() -> Result<()> {
    for restarts in [false, true] {
        for_both(|mut trip| {
            let older = trip.expected.clone();
            trip.write_twin()?;
            let id = trip.leave()?;
            (File::options().write(true).open(&trip.image)?).write_all_at(&older, 0)?;
            if restarts {
                trip.cluster.node("ash").restart()?;
            }
            trip.come_back(&id)
        })?;
    }
    Ok(())
}

#[test]
fn a_registry_from_an_earlier_absence_brings_no_old_block() -> Result<()> {
    for_both(|mut trip| {
        let (cluster, backup) = (trip.cluster, trip.cluster.sandbox().path("registry.json"));
        let first = trip.leave()?;
        cluster.back_up_registry(&backup)?;
        cluster.operate(&format!("evacuation return {first} --wait"))?;
        trip.leave()?;
        trip.write_twin()?;
        cluster.replace_registry(Some(&backup))?;
        cluster.wait_until_up()?;
        wait_for("the copy to be ordered back", TIMEOUT, || {
            cluster.operate("host uncordon ash")?;
            if trip.is_standby && cluster.cli().disk("db")?.standby.is_some() {
                cluster.operate("standby remove db")?;
            }
            cluster.operate(match trip.is_standby {
                true => "standby add db --to ash",
                false => "move start db --to ash --wait",
            })
        })?;
        trip.ensure_whole()
    })
}
