# Abandoning an adoption's copy could crash the guest's QEMU

Date: 2027-01-05. Finding: new. Status: fixed. Found by a developer who was working on other fixes.

## How it showed

`adoption::a_power_cut_at_each_step_of_an_adoption_loses_no_synced_write` failed one run in five on a busy machine. QEMU exited just as a copy began. Its own log was not kept.

## Cause

The copy used `virsh blockcopy --synchronous-writes`, which is QEMU's write-blocking mode. QEMU 10.0.2 corrupts its heap if such a copy ends early while one of the guest's writes is in flight. Valgrind shows a use of memory that has been freed.
An adoption ends a copy early when it is cancelled, and when the disk's export has changed, as it does just after a power cut.

| copies that were abandoned before they had caught up | write-blocking | background |
| --- | --- | --- |
| `qemu-storage-daemon` under constant writes | 20 crashes or hangs in 44 | none in 230 |
| the test VM under libvirt, with its agent paused for 0.6 s | 1 crash in 37: `malloc(): unsorted double linked list corrupted` | not run |

That this is what ended the failed run is an inference from its timing.

## Fix

The copy runs in QEMU's default mode, in the background. Pausing the guest before abandoning a copy would not have covered a copy that fails by itself, as on a full host.
The switch is as safe as before: the guest is paused, and QEMU pivots only once it has copied and flushed everything. A scenario that fails now keeps QEMU's logs.

## Test

`a_copy_is_not_made_in_the_mode_in_which_its_failure_crashes_qemu` in `crates/libvirt`. The crash itself depends on the state of QEMU's heap, so no test waits for it.

## Cost

A guest that writes faster than QEMU copies keeps its adoption from ending, until it writes less or is slowed or paused. The pause of the switch now includes copying the last writes.
The guest's writes no longer wait for the copy.
