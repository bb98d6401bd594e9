//! The kernel and the initial file system that a guest boots from.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use tidewater_rig::Run;

/// `$1` has Debian's packages, unpacked, and `$2` has the guest's init. The modules are numbered in
/// the order in which they load.
const MAKE_INITRD: &str = r#"
set -e
cd "$2"
mkdir bin dev mnt modules proc sys tmp
chmod +x init
cp "$1"/bin/busybox bin
for module in _ring '' _pci_modern_dev _pci_legacy_dev _pci _blk; do
  cp "$(find "$1"/lib/modules -name "virtio$module.ko")" modules/$((number += 1)).ko
done
find . | bin/busybox cpio -o -H newc >../initrd
cp "$1"/boot/vmlinuz-* ../kernel
"#;

/// The root of this checkout.
pub fn repository() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

/// The directory in which Debian's QEMU, kernel and BusyBox are unpacked.
pub(crate) fn unpacked_packages() -> Result<PathBuf> {
    Command::new(repository().join("scripts/fetch-guest")).run()?;
    Ok(repository().join(".cache/guest").canonicalize()?)
}

/// Makes the files `kernel` and `initrd` in `directory`. The guest's first program is the BusyBox
/// script `init`.
pub fn make_boot_files(directory: &Path, init: &str) -> Result<()> {
    let root = directory.join("root");
    fs::create_dir_all(&root)?;
    fs::write(root.join("init"), init)?;
    Command::new("sh")
        .args(["-c", MAKE_INITRD, "sh"])
        .args([unpacked_packages()?, root])
        .run()
        .map(drop)
}
