//! Three hosts with the real package, systemd, etcd, libvirt and TLS, and Linux VMs that check their
//! own ext4.
//!
//! The hosts are containers, and QEMU emulates the VMs' processors, so this needs root but not KVM.
//!
//! ```no_run
//! use tidewater_hypervisors::Site;
//!
//! # fn main() -> anyhow::Result<()> {
//! Site::run(|site| {
//!     let web = site.start_vm("web", "ash", &["web"])?;
//!     site.cli().move_start("web", &["--to", "birch", "--wait"])?;
//!     web.wait_for_more()?;
//!     site.check_after_cold_boot(&web)
//! })
//! # }
//! ```

mod console;
mod domain;
mod site;

pub use console::Vm;
pub use domain::Storage;
pub use site::{HOSTS, Site};
