# An emulated guest's processor locked up before its first write

Date: 2027-01-05. Finding: none, because the flaw was in a rig. Status: fixed, as far as one failure can show. Found by a run of the test suite.

## How it showed

`fencing::a_fenced_guest_is_not_revived_by_reconnecting_to_a_new_attachment::vhost` failed once, as its guest booted and before any fault. One of the guest's two writers synced 1,191 files. The other never
reached the disk: the guest's kernel reported a soft lockup of its processor in `head`, from the moment of that writer's first read of `/dev/urandom`.

## Cause

This is inferred, and the lockup was not reproduced. The guest had no source of entropy, so its kernel's random numbers became ready only during those first reads. Linux then patches the code that both writers
are running. QEMU 7.2 emulates each processor on a thread of its own, and one of them can go on running its translation of the half-patched code.

## Fix

The emulated processor has RDRAND, so the kernel is seeded before it starts the second processor. No test's limits, faults, workload or assertions have changed.

## Test

Every test in `lab/guests` boots such a guest. The kernel's log now has `crng init done` before `Bringing up secondary CPUs`.

## Cost

None in the product.

## It came back

Date: 2027-01-09. At a load of about 100, a guest's kernel locked up in `swapper/0`, before it had run its first program or used its disk. The same cause is inferred, since a booting kernel patches its code many times.
The guest now boots on one processor, and starts the second before it loads the disk's driver. Its writers still run on two, each with a thread of its own. This lockup was not reproduced either.
