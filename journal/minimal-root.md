# The README's commands in a minimal Debian root

Date: 2027-01-06. Status: a record. The first run was at 6f140aef.

The root was Debian 12's `minbase`, with only `gcc`, `libc6-dev` and `ca-certificates` added. It had Rust 1.95 without nextest, and an export of the repository with no caches.

- `cargo run --release -- demo` exited 0, and verified all of its 8,097 acknowledged writes.
- `scripts/test handoff` installed its packages, fetched the guest and the containers' roots, and passed formatting, the list of defects, the lints and the 59 tests of that name. It was built without debugging information, to save space.
  It said that the benchmarks' rival was not tried, because that needs QEMU from the backports.

The whole suite was not run in that root.

## Again on 2027-01-08

This root also had `git`, and a clone with its history. The commands had an empty environment, and no incremental builds. The machine was busy.

- The demo passed when run by `cargo run`, from the installed package, and after `cargo install --locked --git` from a local URL.
- `scripts/test` now builds nextest, and ran the whole suite at 126f3cdd. One test of 2,960 failed, because the root lacked `netbase`. OpenStack was skipped, because uv did not trust the system's certificates.
- Both causes are fixed, and that test and OpenStack's scenario then passed there. The whole suite was not repeated in that root.
