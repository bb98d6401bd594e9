//! The `tidewater` executable without what the newest version has added, for the tests of upgrades.
//! `scripts/build-previous` builds it.
//!
//! It is a target of its own so that building it never replaces the real executable.

fn main() -> std::process::ExitCode {
    tidewater::main()
}
