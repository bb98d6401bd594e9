//! The checks that need no network: the kernel, the drives and the certificates.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use jiff::{SignedDuration, Timestamp};
use rustix::fs::{Mode, OFlags, StatVfsMountFlags};
use rustix::io::Errno;
use tidewater_api::units::show_size;
use tidewater_ownership::HostName;
use tidewater_transport::{Role, Security};

use super::Finding;
use crate::setup::credentials_of;

/// From this release on, the kernel can leave the result of a sync to the next agent.
const KERNEL_ADVISED: (u32, u32) = (6, 5);
/// The `certificate_expiry` alert fires equally early.
const EXPIRY_WARNING: SignedDuration = SignedDuration::from_hours(30 * 24);
/// With less free space than this, an agent cannot even keep its logs. The value is a judgement.
const FREE_BYTES_MIN: u64 = 256 << 20;
/// The magic numbers of the file systems that Tidewater is tested on.
const FILE_SYSTEMS: [(i128, &str); 2] = [(0xEF53, "ext4"), (0x5846_5342, "XFS")];
/// The magic numbers of tmpfs and ramfs.
const IN_MEMORY: [i128; 2] = [0x0102_1994, 0x8584_58F6];

pub(super) fn kernel() -> Finding {
    let release = std::fs::read_to_string("/proc/sys/kernel/osrelease");
    judge_kernel(release.as_deref().unwrap_or("unknown").trim())
}

fn judge_kernel(release: &str) -> Finding {
    let mut numbers = release
        .split(['.', '-'])
        .map(|part| part.parse().unwrap_or(0));
    let finding = Finding::ok("kernel", format!("Linux {release}"));
    if numbers.next().zip(numbers.next()) >= Some(KERNEL_ADVISED) {
        return finding;
    }
    finding.warn(
        "Install Linux 6.5 or later. With this one, an agent that crashes during a sync disconnects its guests.",
    )
}

pub(super) fn io_uring() -> Finding {
    // The setting can forbid io_uring to the agent, while root may still use it.
    let setting = std::fs::read_to_string("/proc/sys/kernel/io_uring_disabled");
    let is_restricted = setting.is_ok_and(|value| value.trim() != "0");
    if tidewater_volume::storage::has_io_uring() && !is_restricted {
        return Finding::ok("io_uring", "available");
    }
    Finding::ok("io_uring", "forbidden, restricted or missing")
        .warn("Disks are slower without it. Run `sysctl kernel.io_uring_disabled=0`.")
}

/// Checks the file system and the free space of `--data` or of a `--drive`.
pub(super) fn drive(directory: &str) -> Vec<Finding> {
    let examine = || -> std::io::Result<_> {
        let space = rustix::fs::statvfs(directory)?;
        let is_writable = !space.f_flag.contains(StatVfsMountFlags::RDONLY);
        let [free, size] = [space.f_bavail, space.f_blocks].map(|blocks| blocks * space.f_frsize);
        Ok(vec![
            file_system(directory, is_writable)?,
            judge_space(directory, free, size),
        ])
    };
    examine().unwrap_or_else(|error| {
        let finding = Finding::ok("file system", format!("{directory}: {error}"));
        vec![finding.fail("Mount the drive, and make that directory for the user tidewater.")]
    })
}

fn file_system(directory: &str, is_writable: bool) -> std::io::Result<Finding> {
    let magic = i128::from(rustix::fs::statfs(directory)?.f_type);
    let known = FILE_SYSTEMS.iter().find(|(known, _)| *known == magic);
    let found = |what: &str| Finding::ok("file system", format!("{directory} {what}"));
    // The file has no name, so it is gone as soon as it is closed.
    let direct = OFlags::TMPFILE | OFlags::RDWR | OFlags::DIRECT;
    let lacks_direct_io =
        || rustix::fs::open(directory, direct, Mode::RUSR).err() == Some(Errno::INVAL);
    Ok(match known {
        _ if !is_writable => found("is read-only")
            .fail("Look in `dmesg` for errors of the drive, and mount it again."),
        _ if IN_MEMORY.contains(&magic) => {
            found("is in memory").fail("A reboot would lose every disk. Mount ext4 or XFS there.")
        }
        _ if is_closed_to_agent(directory)? => {
            found("belongs to root").fail(format!("Run `chown tidewater: {directory}`."))
        }
        None => found("is on neither ext4 nor XFS")
            .warn("Only those two are tested. Mount one of them there."),
        Some(_) if lacks_direct_io() => found("has no direct I/O")
            .warn("Disks are slower without it. Check the mount's options."),
        Some((_, name)) => found(&format!("is on {name}")),
    })
}

/// Whether the package's agent, which is not root, would be unable to write to `directory`.
fn is_closed_to_agent(directory: &str) -> std::io::Result<bool> {
    let status = Path::new(directory).metadata()?;
    let is_packaged = Path::new(crate::setup::AGENT_SETTINGS).exists();
    Ok(is_packaged && status.uid() == 0 && status.mode() & 0o022 == 0)
}

fn judge_space(directory: &str, free_bytes: u64, size_bytes: u64) -> Finding {
    let (free, size) = (show_size(free_bytes), show_size(size_bytes));
    let finding = Finding::ok("space", format!("{directory} has {free} free of {size}"));
    let advice = "Disks grow as guests write. Free some space, or move disks to other hosts.";
    if free_bytes < FREE_BYTES_MIN {
        finding.fail(advice)
    } else if free_bytes < size_bytes / 10 {
        finding.warn(advice)
    } else {
        finding
    }
}

/// Checks the agent's certificate, and the others that `init` or `join` has put on this machine.
pub(super) fn certificates(host: &HostName, agent: &Security) -> Vec<Finding> {
    let renewal = format!(
        "Run `tidewater token create {host} --replace` where the authority is, and `tidewater join` here."
    );
    let Some(identity) = agent.identity() else {
        let finding = Finding::ok("certificate", "the agent runs with --insecure");
        return vec![
            finding.warn("Anyone on the network can read and write every disk. Use --tls."),
        ];
    };
    let mut findings = vec![match identity.is(Role::Host, host.as_str()) {
        true => expiry(agent, &renewal),
        false => Finding::ok(
            "certificate",
            format!("it is that of {identity}, not host {host}"),
        )
        .fail(&renewal),
    }];
    for role in Role::ALL.into_iter().filter(|role| *role != Role::Host) {
        let directory = credentials_of(role);
        let advice = match role {
            Role::Controller | Role::Libvirt => renewal.clone(),
            _ => format!(
                "Renew it with `tidewater tls issue --role {role} --out {}`.",
                directory.display()
            ),
        };
        if directory.exists() {
            findings.push(match Security::load(&directory) {
                Ok(security) => expiry(&security, &advice),
                Err(error) => Finding::ok("certificate", error.to_string()).fail(advice),
            });
        }
    }
    findings
}

fn expiry(security: &Security, advice: &str) -> Finding {
    let (identity, expires_at) =
        (security.identity().zip(security.expires_at())).expect("it was loaded from files");
    let left = expires_at.duration_since(Timestamp::now());
    let date = expires_at.strftime("%F");
    let valid = Finding::ok("certificate", format!("{identity}, valid until {date}"));
    if left.is_negative() {
        Finding::ok("certificate", format!("{identity}, expired on {date}")).fail(advice)
    } else if left < EXPIRY_WARNING {
        valid.warn(advice)
    } else {
        valid
    }
}

#[cfg(test)]
mod tests {
    use super::super::Verdict;
    use super::*;

    #[test]
    fn kernels_are_compared_by_number() {
        assert_eq!(judge_kernel("6.1.0-18-amd64").verdict, Verdict::Warning);
        assert_eq!(judge_kernel("6.12.9+bpo-amd64").verdict, Verdict::Ok);
        assert_eq!(judge_kernel("7.0-rc1").verdict, Verdict::Ok);
    }

    #[test]
    fn little_space_is_a_warning_and_almost_none_is_a_failure() {
        let verdict = |free_bytes| judge_space("/data", free_bytes, 1 << 40).verdict;
        assert_eq!(verdict(1 << 39), Verdict::Ok);
        assert_eq!(verdict(1 << 30), Verdict::Warning);
        assert_eq!(verdict(1 << 20), Verdict::Failed);
    }
}
