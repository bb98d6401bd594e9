//! The checks for set-ups that work, but in which a fault can lose flushed writes with no trace.

use std::fs;
use std::path::Path;

use tidewater_agent::WriteCache;

use super::Finding;
use crate::setup::Settings;

/// Warns if this machine has the embedded registry and disks too. If it is rolled back, both go back together,
/// and there may be nobody left who knows better.
pub(super) fn registry(controller: &Settings, agent: &Settings) -> Option<Finding> {
    if controller.get("ADDRESS").is_empty() {
        return None;
    }
    let drives = agent.flag_values("OPTIONS", "--drive");
    let has_copies = |drive| {
        fs::read_dir(Path::new(drive).join("copies")).is_ok_and(|mut it| it.next().is_some())
    };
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
    let found = |what| Finding::ok("write cache", format!("{} {what}", directory.display()));
    Some(match WriteCache::of(directory)? {
        WriteCache::Absent => found("is on a drive without a volatile cache"),
        WriteCache::Private => found("has its drive to itself"),
        WriteCache::Shared => found("is on a drive with a volatile cache, which other programs may write to").warn(
            "If the drive fails another program's flush, guests can lose writes unnoticed. Give the agent a drive \
             of its own, or one whose cache survives a loss of power or is turned off.",
        ),
    })
}

#[cfg(test)]
mod tests {
    use std::path::PathBuf;

    use super::*;
    use crate::doctor::Verdict;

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
}
