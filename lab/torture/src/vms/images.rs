//! Takes images of a whole VM, with `vm recover` and from its standbys' exports.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use fastrand::Rng;
use rustls::ClientConfig;
use serde_json::Value;
use tidewater_rig::StandbyState;

use super::guest::{BLOCK_BYTES, request};
use super::history::{BLOCKS, VmImage};
use super::{Vm, certificates};
use crate::{
    harness::sleep_ms,
    history::{Seen, Time},
    nbd::{Header, Verb},
};

type Blocks = Vec<(u32, u32)>;

/// Takes one image after another until the run ends.
pub(super) fn keep_taking(vm: &Vm, mut random: Rng) {
    for number in (0..).take_while(|_| !vm.is_over.load(Relaxed)) {
        sleep_ms(random.u64(..200));
        note_failure(vm, vm.harness.now(), take_one(vm, number));
    }
}

/// Records why a step that began at `start` has failed, if it has.
fn note_failure(vm: &Vm, start: Time, outcome: Result<()>) {
    if let Err(error) = outcome {
        let (span, value) = (vm.harness.since(start), format!("{error:#}"));
        vm.record(|history| history.failures.push(Seen { span, value }));
    }
}

fn take_one(vm: &Vm, number: u64) -> Result<()> {
    let Seen { span: shown, value } = vm.harness.ask(|cli| cli.disk(&vm.disks[0].0));
    let standby = value?.standby.context("there is no standby")?;
    let lag = Time::try_from(Duration::from_secs_f64(standby.lag_seconds).as_micros())?;
    let promised_until = match standby.state {
        StandbyState::Seeding => 0,
        _ => shown.start.saturating_sub(lag),
    };
    let add = |start, disks, is_recovered| {
        let span = vm.harness.since(start);
        let value = VmImage {
            disks,
            is_recovered,
            promised_until,
        };
        vm.record(|history| history.images.push(Seen { span, value }));
    };

    // Exports are opened one after another, so they need show one instant only while they stand still.
    let start = vm.harness.now();
    let read_exports = || -> Result<Vec<Blocks>> {
        let read =
            |(disk, tls): &(String, Option<_>)| read_blocks(vm, &standby.host, disk, tls.as_ref());
        vm.disks.iter().map(read).collect()
    };
    if let Ok(first) = read_exports()
        && read_exports().is_ok_and(|second| second == first)
    {
        add(start, first, false);
    }

    let start = vm.harness.now();
    let recovered = recover(vm, &format!("from{}-{number}", vm.name));
    note_failure(vm, start, recovered.map(|disks| add(start, disks, true)));
    // This also deletes what earlier commands have made although their outcome was unknown.
    let disks = vm.harness.ask(|cli| cli.disks()).value?;
    let prefix = format!("from{}-", vm.name);
    for disk in disks.iter().filter(|disk| disk.name.starts_with(&prefix)) {
        vm.harness
            .ask(|cli| cli.run(&["disk", "delete", &disk.name, "--force"]))
            .value?;
    }
    Ok(())
}

/// Recovers the VM as `new`, and reads the new disks.
fn recover(vm: &Vm, new: &str) -> Result<Vec<Blocks>> {
    let Seen { span, value } = vm
        .harness
        .ask(|cli| cli.json::<Value>(&["vm", "recover", &vm.name, "--as", new]));
    if value
        .as_ref()
        .is_err_and(|error| error.message.contains("no point in common"))
    {
        vm.record(|history| history.refusals.push(span));
    }
    let recovered = value?;
    let host = recovered["recovered_from"]["host"]
        .as_str()
        .context("no host")?;
    let read = |(disk, _): &(String, _)| {
        let disk = format!("{new}-{disk}");
        read_blocks(vm, host, &disk, certificates(vm.harness, &disk)?.as_ref())
    };
    vm.disks.iter().map(read).collect()
}

/// Returns the lowest and the highest stamp in each block of `host`'s own copy of `disk`.
fn read_blocks(vm: &Vm, host: &str, disk: &str, tls: Option<&Arc<ClientConfig>>) -> Result<Blocks> {
    let mut client = vm.connect(host, disk, tls)?;
    let mut data = vec![0; BLOCKS * BLOCK_BYTES as usize];
    let length = u32::try_from(data.len())?;
    request(
        &mut client,
        Header {
            verb: Verb::Read,
            fua: false,
            cookie: 0,
            offset: 0,
            length,
        },
        &[],
    )?;
    client.receive_data(&mut data)?;
    let extremes = |block: &[u8]| {
        let stamps = block.as_chunks().0.iter().copied().map(u32::from_le_bytes);
        stamps.fold((u32::MAX, 0), |(lowest, highest), stamp| {
            (stamp.min(lowest), stamp.max(highest))
        })
    };
    Ok(data.chunks(BLOCK_BYTES as usize).map(extremes).collect())
}
