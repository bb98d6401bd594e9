//! Linux guests in QEMU, which fsync checksummed files on ext4 and take orders on a serial port.
//!
//! QEMU emulates the processor, so they need neither KVM nor root.

mod boot;
mod files;
mod machine;

pub use boot::{make_boot_disk, make_boot_files, repository};
pub use files::{Files, check_file_system, make_file_system};
pub use machine::{Firmware, Machine};
