//! libblkio, which fio and QEMU use as a client. It shares memory one region at a time, keeps no
//! inflight region, and kicks only while the used ring's flags are zero.

use std::mem::MaybeUninit;
use std::os::unix::net::UnixListener;
use std::time::Duration;

use blkio::{Blkio, Blkioq, ReqFlags};

use crate::disk::Ram;

const BLOCK_BYTES: usize = 4096;
const DEPTH: usize = 16;

/// Waits for `count` completions, and returns their results.
fn results(queue: &mut Blkioq, count: usize) -> Vec<i32> {
    let mut completions: Vec<_> = (0..count).map(|_| MaybeUninit::uninit()).collect();
    let mut timeout = Duration::from_secs(120);
    let done = queue.do_io(&mut completions, count, Some(&mut timeout), None);
    assert_eq!(done.unwrap(), count);
    // SAFETY: `do_io` has filled every completion.
    let result =
        |completion: MaybeUninit<blkio::Completion>| unsafe { completion.assume_init() }.ret;
    completions.into_iter().map(result).collect()
}

#[test]
fn libblkio_writes_flushes_and_reads_until_writes_are_lost() {
    let disk = Ram::new();
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("disk.sock");
    let listener = UnixListener::bind(&path).unwrap();
    let served = disk.clone();
    let server = std::thread::spawn(move || served.serve(listener.accept()?.0));
    let mut client = Blkio::new("virtio-blk-vhost-user").unwrap();
    client.set_str("path", path.to_str().unwrap()).unwrap();
    client.connect().unwrap();
    client.set_i32("num-queues", 2).unwrap();
    let mut queues = client.start().unwrap().queues;

    // There are enough rounds for the rings to wrap, and to use every slot for memory again.
    for round in 1..=200_u8 {
        let queue = &mut queues[usize::from(round % 2)];
        let region = client.alloc_mem_region(2 * DEPTH * BLOCK_BYTES).unwrap();
        client.map_mem_region(&region).unwrap();
        let start = std::ptr::with_exposed_provenance_mut::<u8>(region.addr);
        let block = |index: usize| start.wrapping_add(index * BLOCK_BYTES);
        // SAFETY: the first half of the region has this many bytes, and no request is using it.
        unsafe { start.write_bytes(round, DEPTH * BLOCK_BYTES) };
        for index in 0..DEPTH {
            let offset = (index * BLOCK_BYTES) as u64;
            queue.write(offset, block(index), BLOCK_BYTES, 0, ReqFlags::empty());
        }
        assert_eq!(results(queue, DEPTH), [0; DEPTH]);
        queue.flush(0, ReqFlags::empty());
        queue.read(0, block(DEPTH), DEPTH * BLOCK_BYTES, 0, ReqFlags::empty());
        assert_eq!(results(queue, 2), [0, 0]);
        // SAFETY: this is the second half of the region, and the read into it has completed.
        let read = unsafe { std::slice::from_raw_parts(block(DEPTH), DEPTH * BLOCK_BYTES) };
        assert!(read.iter().all(|byte| *byte == round));
        client.unmap_mem_region(&region);
        client.free_mem_region(&region);
    }

    disk.lose_writes();
    queues[0].flush(0, ReqFlags::empty());
    assert_eq!(results(&mut queues[0], 1), [-libc::EIO]);
    drop((queues, client));
    server.join().unwrap().unwrap();
}
