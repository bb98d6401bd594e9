//! An agent that lacks io_uring or direct I/O says so, and serves and moves disks all the same.

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::{fs, io};

use anyhow::{Result, ensure};
use tidewater_acceptance::{Guest, Layout, Pattern};
use tidewater_rig::{Cluster, Run, Sandbox, have_root};

use crate::harness::{ClusterExt, MIB, with_cluster};

const DISK_BYTES: u64 = 64 * MIB;

/// Moves the empty disk "db" from ash to birch and back under its guest, and looks for `warning` in ash's log.
fn serves_and_moves(cluster: &Cluster, warning: &str) -> Result<()> {
    let uri = cluster.node("ash").follow_uri("db");
    let guest = Guest::install(Layout::scattered(DISK_BYTES, 16 * MIB), &uri)?;
    let mut writing = guest.start(&uri, Pattern::Overlapping)?;
    for host in ["birch", "ash"] {
        cluster.move_to("db", host)?;
        writing.wait_for_more()?;
    }
    writing.stop()?;
    guest.verify_whole_disk(&uri)?;
    ensure!(cluster.node("ash").log()?.contains(warning), "no warning");
    Ok(())
}

/// Makes `io_uring_setup` fail in this process and its children, as many containers do.
#[expect(clippy::cast_possible_truncation, reason = "the constants are small")]
fn forbid_io_uring() -> io::Result<()> {
    use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W};
    let step = |code: u32, jf, k| libc::sock_filter {
        code: code as u16,
        jt: 0,
        jf,
        k,
    };
    let mut steps = [
        step(BPF_LD | BPF_W | BPF_ABS, 0, 0),
        step(BPF_JMP | BPF_JEQ, 1, libc::SYS_io_uring_setup as u32),
        step(BPF_RET, 0, libc::SECCOMP_RET_ERRNO | libc::EPERM as u32),
        step(BPF_RET, 0, libc::SECCOMP_RET_ALLOW),
    ];
    let program = libc::sock_fprog {
        len: steps.len() as u16,
        filter: steps.as_mut_ptr(),
    };
    // SAFETY: the calls only read `program` and its steps, which outlive them.
    let has_failed = unsafe {
        libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0
            || libc::prctl(libc::PR_SET_SECCOMP, libc::SECCOMP_MODE_FILTER, &program) != 0
    };
    if has_failed {
        return Err(io::Error::last_os_error());
    }
    Ok(())
}

#[test]
fn without_io_uring() -> Result<()> {
    with_cluster(|cluster| {
        let ash = cluster.node("ash");
        ash.stop()?;
        // SAFETY: the function makes two system calls, and neither allocates nor locks.
        ash.start_with(|command| unsafe {
            command.pre_exec(forbid_io_uring);
        })?;
        cluster.wait_until_up()?;
        cluster.cli().disk_create("db", DISK_BYTES, "ash")?;
        serves_and_moves(cluster, "io_uring is not available")
    })
}

/// The image is on ramfs, which refuses `O_DIRECT` and has no holes.
#[test]
fn without_direct_io() -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    let sandbox = Sandbox::new(&std::env::temp_dir())?;
    let images = sandbox.path("images");
    fs::create_dir(&images)?;
    Command::new("mount")
        .args(["-tramfs", "images"])
        .arg(&images)
        .run()?;
    with_cluster(|cluster| {
        cluster.cli().disk_create("db", DISK_BYTES, "ash")?;
        let (ash, image) = (cluster.node("ash"), cluster.image("db", "ash")?);
        ensure!(ash.stop()?.success());
        Command::new("mv").arg(&image).arg(&images).run()?;
        std::os::unix::fs::symlink(images.join("image.raw"), image)?;
        ash.start()?;
        cluster.wait_until_up()?;
        serves_and_moves(cluster, "no direct I/O")
    })
}
