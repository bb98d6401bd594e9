//! As much of a FUSE server as it takes to put one file behind a loop device.
//!
//! The file system's root is that file. The layouts of the messages are in `<linux/fuse.h>`.

use std::{
    ffi::CString,
    fs::File,
    io::{self, Read, Write},
    os::{
        fd::AsRawFd,
        unix::fs::{FileExt, MetadataExt},
    },
    path::Path,
    sync::{Arc, mpsc},
    thread,
};

use anyhow::{Context, Result};
use rustix::{
    fs::{FallocateFlags, fallocate},
    mount::{MountFlags, mount},
};

use crate::device::{Device, Operation};

const FORGET: u32 = 2;
const GETATTR: u32 = 3;
const OPEN: u32 = 14;
const READ: u32 = 15;
const WRITE: u32 = 16;
const STATFS: u32 = 17;
const RELEASE: u32 = 18;
const FSYNC: u32 = 20;
const INIT: u32 = 26;
const INTERRUPT: u32 = 36;
const FALLOCATE: u32 = 43;

const REQUEST_HEADER_BYTES: usize = 40;
const REPLY_HEADER_BYTES: usize = 16;
/// The size of `fuse_write_in`, which the data follows.
const WRITE_HEADER_BYTES: usize = 40;
/// The kernel's default limit on a request, which is 32 pages.
const WRITE_BYTES_MAX: u32 = 128 << 10;
/// `FOPEN_DIRECT_IO`. Without it, the kernel would cache the file and hide its faults.
const DIRECT_IO: u32 = 1;

/// Mounts a view of `backing` on the existing file `mount_point`. Every read, write and flush
/// asks `device` first. The server's thread ends when the mount has lost its last user.
pub(crate) fn serve(backing: &Path, mount_point: &Path, device: Arc<Device>) -> Result<()> {
    let backing = backing.to_owned();
    let mount_point = mount_point.to_owned();
    let (report, reported) = mpsc::channel();
    thread::Builder::new()
        .name("device".into())
        .spawn(
            move || match Server::mount(&backing, &mount_point, device) {
                Ok(server) => {
                    report.send(Ok(())).expect("the caller waits for this");
                    if let Err(error) = server.run() {
                        eprintln!("the device behind {} failed: {error}", backing.display());
                    }
                }
                Err(error) => report.send(Err(error)).expect("the caller waits for this"),
            },
        )?;
    reported.recv()?
}

struct Server {
    kernel: File,
    backing: File,
    device: Arc<Device>,
}

impl Server {
    fn mount(backing: &Path, mount_point: &Path, device: Arc<Device>) -> Result<Self> {
        // This thread gets a descriptor table of its own, so that the connection closes as soon
        // as the thread dies. Otherwise a rig that was killed while another of its threads waited
        // for the device would never end, and neither would the wait.
        // SAFETY: from here on, this thread uses only stderr and descriptors that it opens itself.
        let status = unsafe {
            libc::syscall(
                libc::SYS_close_range,
                3,
                u32::MAX,
                libc::CLOSE_RANGE_UNSHARE,
            )
        };
        if status < 0 {
            return Err(io::Error::last_os_error()).context("cannot unshare the descriptors");
        }
        let open = |path: &Path| File::options().read(true).write(true).open(path);
        let kernel = open(Path::new("/dev/fuse")).context("faulty devices need /dev/fuse")?;
        let backing = open(backing)?;
        let options = format!(
            "fd={},rootmode=100600,user_id=0,group_id=0",
            kernel.as_raw_fd()
        );
        let options = CString::new(options)?;
        mount(
            "device",
            mount_point,
            "fuse",
            MountFlags::empty(),
            options.as_c_str(),
        )
        .context("cannot mount a FUSE file")?;
        Ok(Self {
            kernel,
            backing,
            device,
        })
    }

    fn run(mut self) -> io::Result<()> {
        let mut buffer = vec![0; WRITE_BYTES_MAX as usize + 4096];
        loop {
            let request = match self.kernel.read(&mut buffer) {
                Ok(length) => &buffer[..length],
                Err(error)
                    if matches!(
                        error.raw_os_error(),
                        Some(libc::ENODEV | libc::ECONNABORTED)
                    ) =>
                {
                    return Ok(());
                }
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                Err(error) => return Err(error),
            };
            let opcode = u32_at(request, 4);
            if opcode == FORGET || opcode == INTERRUPT {
                continue;
            }
            let (error, body) = match self.answer(opcode, &request[REQUEST_HEADER_BYTES..]) {
                Ok(body) => (0, body),
                Err(error) => (-error.raw_os_error().unwrap_or(libc::EIO), Vec::new()),
            };
            let length =
                u32::try_from(REPLY_HEADER_BYTES + body.len()).map_err(io::Error::other)?;
            let request_id = &request[8..16];
            let reply = [
                &length.to_ne_bytes(),
                &error.to_ne_bytes(),
                request_id,
                &body,
            ]
            .concat();
            match self.kernel.write_all(&reply) {
                // The kernel has stopped waiting for this reply.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => result?,
            }
        }
    }

    fn answer(&self, opcode: u32, body: &[u8]) -> io::Result<Vec<u8>> {
        match opcode {
            // Version 7.31 of the protocol, with `FUSE_BIG_WRITES`.
            INIT => Ok(message(
                64,
                &[(0, 7), (4, 31), (12, 1 << 5), (20, WRITE_BYTES_MAX)],
            )),
            GETATTR => {
                // The mode and the number of links, and then the size.
                let mut reply = message(104, &[(76, libc::S_IFREG | 0o600), (80, 1)]);
                reply[24..32].copy_from_slice(&self.backing.metadata()?.size().to_ne_bytes());
                Ok(reply)
            }
            // The block size, from which the loop device takes its unit of discarding.
            STATFS => Ok(message(80, &[(40, 4096)])),
            OPEN => Ok(message(16, &[(8, DIRECT_IO)])),
            RELEASE => Ok(Vec::new()),
            READ => {
                let offset = u64_at(body, 8);
                let length = u32_at(body, 16);
                let _turn = self
                    .device
                    .admit(Operation::Read, offset..offset + u64::from(length))?;
                let mut data = vec![0; length as usize];
                self.backing.read_exact_at(&mut data, offset)?;
                Ok(data)
            }
            WRITE => {
                let offset = u64_at(body, 8);
                let length = u32_at(body, 16);
                let _turn = self
                    .device
                    .admit(Operation::Write, offset..offset + u64::from(length))?;
                self.device
                    .cache
                    .before_change(&self.backing, offset..offset + u64::from(length))?;
                self.backing
                    .write_all_at(&body[WRITE_HEADER_BYTES..], offset)?;
                Ok(message(8, &[(0, length)]))
            }
            // The backing file is not synced, since it only has to outlive simulated power cuts.
            FSYNC => {
                let mut turn = self.device.admit(Operation::Flush, 0..u64::MAX)?;
                if turn.take_cache_drop() {
                    self.device.cache.drop_writes(&self.backing)?;
                    return Err(io::Error::from_raw_os_error(libc::EIO));
                }
                self.device.cache.flush();
                Ok(Vec::new())
            }
            // Discarding and zeroing both leave a hole.
            FALLOCATE => {
                let offset = u64_at(body, 8);
                let length = u64_at(body, 16);
                let _turn = self
                    .device
                    .admit(Operation::Write, offset..offset + length)?;
                self.device
                    .cache
                    .before_change(&self.backing, offset..offset + length)?;
                let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                fallocate(&self.backing, punch, offset, length)?;
                Ok(Vec::new())
            }
            _ => Err(io::Error::from_raw_os_error(libc::ENOSYS)),
        }
    }
}

/// A message of zeroes, except for `fields`, each of which is an offset and the value there.
fn message(length: usize, fields: &[(usize, u32)]) -> Vec<u8> {
    let mut message = vec![0; length];
    for &(offset, value) in fields {
        message[offset..offset + 4].copy_from_slice(&value.to_ne_bytes());
    }
    message
}

fn u32_at(message: &[u8], offset: usize) -> u32 {
    u32::from_ne_bytes(
        *message[offset..]
            .first_chunk()
            .expect("the kernel sends whole messages"),
    )
}

fn u64_at(message: &[u8], offset: usize) -> u64 {
    u64::from_ne_bytes(
        *message[offset..]
            .first_chunk()
            .expect("the kernel sends whole messages"),
    )
}
