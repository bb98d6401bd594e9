# The README's commands in a minimal Debian root

Date: 2027-01-06. Status: a record of one run, at 6f140aef.

The root was Debian 12's `minbase`, with only `gcc`, `libc6-dev` and `ca-certificates` added. It had Rust 1.95 without nextest, and an export of the repository with no caches.

- `cargo run --release -- demo` exited 0, and verified all of its 8,097 acknowledged writes.
- `scripts/test handoff` installed its packages, fetched the guest and the containers' roots, and passed formatting, the list of defects, the lints and the 59 tests of that name. It was built without debugging information, to save space.
  It said that the benchmarks' rival was not tried, because that needs QEMU from the backports.

**The whole suite was not run in that root.** It has run only on a machine that had further packages, and nextest.
