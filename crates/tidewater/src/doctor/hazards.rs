//! The checks for set-ups that work, but in which a fault can lose flushed writes with no trace.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use super::{Finding, Verdict};
use crate::setup::Settings;

/// Warns if this machine has the embedded registry and disks too. If it is rolled back, both go back together,
/// and there may be nobody left who knows better.
pub(super) fn registry(controller: &Settings, agent: &Settings) -> Option<Finding> {
    if controller.get("ADDRESS").is_empty() {
        return None;
    }
    let drives = agent.flag_values("OPTIONS", "--drive");
    let has_copies = |drive| !entries(&Path::new(drive).join("copies")).is_empty();
    let has_disks = drives
        .into_iter()
        .chain([agent.get("DATA")])
        .any(has_copies);
    Some(match controller.get("STORE").starts_with("etcd://") {
        true => Finding::ok("registry", "it is in etcd"),
        false if has_disks => Finding::ok("registry", "it is embedded, on a machine that has disks").warn(
            "If this machine is ever rolled back, a disk can serve old data unnoticed. Never start it from a \
             snapshot, or keep the registry in etcd on three machines, or move the disks away.",
        ),
        false => Finding::ok("registry", "it is embedded, on a machine without disks"),
    })
}

/// Warns if `directory` is on a drive with a volatile cache that other programs may write to. A drive that loses
/// its cache says so only once, to whichever program has asked for the flush.
pub(super) fn write_cache(directory: &Path) -> Option<Finding> {
    let directory = directory.canonicalize().ok()?;
    let device = directory.metadata().ok()?.dev();
    let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
    let device = fs::canonicalize(format!("/sys/dev/block/{major}:{minor}")).ok()?;
    judge_cache(&directory, &device, has_neighbours(&directory))
}

/// Whether [`write_cache`] warns.
pub(crate) fn shares_volatile_cache(directory: &Path) -> bool {
    write_cache(directory).is_some_and(|it| it.verdict == Verdict::Warning)
}

/// `device` is the directory in sysfs of the block device that `directory` is on.
fn judge_cache(directory: &Path, device: &Path, has_neighbours: bool) -> Option<Finding> {
    let cache = fs::read_to_string(whole(device).join("queue/write_cache")).ok()?;
    let found = |what| Finding::ok("write cache", format!("{} {what}", directory.display()));
    Some(if cache.trim() != "write back" {
        found("is on a drive without a volatile cache")
    } else if has_neighbours || is_divided(device) {
        found("is on a drive with a volatile cache, which other programs may write to").warn(
            "If the drive fails another program's flush, guests can lose writes unnoticed. Give the agent a drive \
             of its own, or one whose cache survives a loss of power or is turned off.",
        )
    } else {
        found("has its drive to itself")
    })
}

/// Whether the file system that holds `directory` has anything else on it.
fn has_neighbours(directory: &Path) -> bool {
    let device = |path: &Path| Some(path.metadata().ok()?.dev());
    let pairs = directory.ancestors().zip(directory.ancestors().skip(1));
    let mut pairs = pairs.take_while(|(_, parent)| device(parent) == device(directory));
    pairs.any(|(child, parent)| {
        (entries(parent).iter()).any(|entry| entry != child && !entry.ends_with("lost+found"))
    })
}

/// Whether `device`, or any that it is made of, shares its drive with another partition or logical volume.
fn is_divided(device: &Path) -> bool {
    let partitions = entries(whole(device))
        .into_iter()
        .filter(|it| is_partition(it));
    let parts = entries(&device.join("slaves")).into_iter();
    partitions.count() > 1
        || entries(&device.join("holders")).len() > 1
        || (parts.filter_map(|part| part.canonicalize().ok())).any(|part| is_divided(&part))
}

/// The drive that `device` is a partition of, or else that device itself.
fn whole(device: &Path) -> &Path {
    (device.parent().filter(|_| is_partition(device))).unwrap_or(device)
}

fn is_partition(device: &Path) -> bool {
    device.join("partition").exists()
}

fn entries(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries.map(|entry| entry.path()).collect()
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    fn write(path: PathBuf, text: &str) -> PathBuf {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, text).unwrap();
        path
    }

    #[test]
    fn an_embedded_registry_is_a_hazard_only_beside_disks() {
        let root = tempfile::tempdir().unwrap();
        let settings = |text: &str| Settings::read(&write(root.path().join("conf"), text)).unwrap();
        let agent = settings(&format!("DATA={}", root.path().display()));
        let verdict = |text| registry(&settings(text), &agent).map(|it| it.verdict);
        let embedded = "ADDRESS=10.0.0.1\nSTORE=/var/lib/tidewater-controller";
        assert_eq!(verdict(embedded), Some(Verdict::Ok));

        write(root.path().join("copies/1/image.raw"), "");
        assert_eq!(verdict(embedded), Some(Verdict::Warning));
        assert_eq!(
            verdict("ADDRESS=10.0.0.1\nSTORE=etcd://10.0.0.1:2379"),
            Some(Verdict::Ok)
        );
        assert_eq!(
            verdict("ADDRESS=\nSTORE=/var/lib/tidewater-controller"),
            None
        );
    }

    #[test]
    fn a_volatile_cache_is_a_hazard_only_on_a_drive_that_is_shared() {
        let root = tempfile::tempdir().unwrap();
        let sys = |path| root.path().join(path);
        let warns = |device, has_neighbours| {
            let finding = judge_cache("/data".as_ref(), &sys(device), has_neighbours);
            finding.unwrap().verdict == Verdict::Warning
        };
        write(sys("sda/queue/write_cache"), "write back\n");
        write(sys("sda/sda1/partition"), "1");
        write(sys("dm-0/queue/write_cache"), "write back\n");
        fs::create_dir(sys("dm-0/slaves")).unwrap();
        symlink(sys("sda/sda1"), sys("dm-0/slaves/sda1")).unwrap();
        write(sys("sda/sda1/holders/dm-0"), "");
        assert!(!warns("sda/sda1", false) && !warns("dm-0", false));
        assert!(warns("sda/sda1", true));

        let volume = write(sys("sda/sda1/holders/dm-1"), "");
        assert!(warns("dm-0", false));
        fs::remove_file(volume).unwrap();
        write(sys("sda/sda2/partition"), "2");
        assert!(warns("sda/sda1", false) && warns("dm-0", false));

        write(sys("sda/queue/write_cache"), "write through\n");
        assert!(!warns("sda/sda1", true));
    }
}
