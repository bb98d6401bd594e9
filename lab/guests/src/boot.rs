//! The kernel and the initial file system that a guest boots from, and a disk that holds them.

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

/// `$1` has the boot loaders and their tools, `$2` has the kernel and the initial file system, and `$3` is the
/// kernel's command line. The whole disk is one FAT file system, which both kinds of firmware accept.
/// Its media byte is that of a hard disk, or OpenStack would take it for a damaged partition table.
const MAKE_BOOT_DISK: &str = r#"
set -e
cd "$2"
PATH=$1/usr/bin:$PATH
mkdir -p esp/EFI/BOOT esp/loader/entries
cp kernel initrd esp
cp "$1"/usr/lib/systemd/boot/efi/systemd-bootx64.efi esp/EFI/BOOT/BOOTX64.EFI
printf 'linux /kernel\ninitrd /initrd\noptions %s\n' "$3" >esp/loader/entries/guest.conf
printf 'DEFAULT guest\nLABEL guest\nLINUX kernel\nINITRD initrd\nAPPEND %s\n' "$3" >esp/syslinux.cfg
rm -f boot.raw
mformat -C -m 0xf8 -i boot.raw -t 64 -h 64 -s 32 ::
mcopy -s -i boot.raw esp/* ::
syslinux --install boot.raw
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

/// The directory in which OVMF and the boot loaders are unpacked.
pub(crate) fn unpacked_loaders() -> Result<PathBuf> {
    Ok(unpacked_packages()?.with_file_name("boot"))
}

/// Makes a raw image of 64 MiB in `directory`, from the files of [`make_boot_files`] there, and returns its path.
/// SeaBIOS and OVMF both boot it, and give the kernel this `command_line`.
pub fn make_boot_disk(directory: &Path, command_line: &str) -> Result<PathBuf> {
    Command::new("sh")
        .args(["-c", MAKE_BOOT_DISK, "sh"])
        .args([&unpacked_loaders()?, directory])
        .arg(command_line)
        .run()?;
    Ok(directory.join("boot.raw"))
}
