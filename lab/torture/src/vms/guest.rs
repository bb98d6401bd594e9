//! A VM's guest, which orders its writes across disks.

use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, ensure};
use fastrand::Rng;

use super::Vm;
use super::history::{BLOCKS, VmWrite};
use crate::{
    harness::sleep_ms,
    history::{NEVER, Span},
    nbd::{Client, Header, Verb},
};

pub(super) const BLOCK_BYTES: u32 = 4096;

/// Writes until the run ends, always through the same host.
pub(super) fn keep_writing(vm: &Vm, mut random: Rng) {
    let host = vm.harness.any_host(&mut random);
    let mut clients = Vec::from_iter(vm.disks.iter().map(|_| None));
    for stamp in 1_u32.. {
        let (disk, block) = (random.usize(..vm.disks.len()), random.usize(..BLOCKS));
        let span = Span {
            start: vm.harness.now(),
            end: NEVER,
        };
        vm.record(|history| history.writes.push(VmWrite { span, disk, block }));
        loop {
            if vm.is_over.load(Relaxed) {
                return;
            }
            let (name, tls) = &vm.disks[disk];
            let connect = || vm.connect(host, &format!("follow/{name}"), tls.as_ref());
            let client = clients[disk].take().map_or_else(connect, Ok);
            clients[disk] = client
                .and_then(|client| write(client, block, stamp, random.bool()))
                .ok();
            if clients[disk].is_some() {
                break;
            }
            sleep_ms(20);
        }
        let end = vm.harness.now();
        vm.record(|history| history.writes[stamp as usize - 1].span.end = end);
        if random.u16(..2000) == 0 {
            sleep_ms(random.u64(..3000));
        }
    }
}

/// Makes one write durable, with FUA or with a flush. Returns the connection if it can be used again.
fn write(mut client: Client, block: usize, stamp: u32, fua: bool) -> Result<Client> {
    let data = stamp.to_le_bytes().repeat(BLOCK_BYTES as usize / 4);
    let offset = block as u64 * u64::from(BLOCK_BYTES);
    request(
        &mut client,
        Header {
            verb: Verb::Write,
            fua,
            cookie: 0,
            offset,
            length: BLOCK_BYTES,
        },
        &data,
    )?;
    if !fua {
        request(
            &mut client,
            Header {
                verb: Verb::Flush,
                fua,
                cookie: 0,
                offset: 0,
                length: 0,
            },
            &[],
        )?;
    }
    Ok(client)
}

/// Sends a request, and fails unless it succeeds. The caller must then receive the data of a read.
pub(super) fn request(client: &mut Client, header: Header, data: &[u8]) -> Result<()> {
    client.send(&header, data)?;
    let (_, error) = client.receive()?;
    ensure!(error == 0, "the request failed with {error}");
    Ok(())
}
