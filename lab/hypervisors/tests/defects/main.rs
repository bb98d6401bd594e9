//! Scenarios that show known defects under libvirt. Each fails with a message that begins with
//! `DEFECT:` while its defect is there. Any other failure is one of the set-up.
//!
//! `scripts/defects` runs them. Those that are not ignored are also regression tests in the suite.

mod adoption;
mod failovers;
mod lost_reply;
mod migrations;
mod names;
mod old_qemu;
mod power_off;
mod tools;
