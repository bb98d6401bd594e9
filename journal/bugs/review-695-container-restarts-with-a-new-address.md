# A container that restarted with another address was turned away

Date: 2027-01-06. Finding: review 695, which is a part of [review 561](review-561-container-with-a-new-address.md). Status: fixed. Found by the fixer of review 560, in session 3.

## How it showed

An agent with no network card of its own came back with another address, on a kernel that had kept running. It exited with 2, and its disks stayed down.

## Cause

Only a network card could show that a data directory was not a copy whose original still runs.

## Fix

An agent keeps its data directory locked. It now reports a hash of the kernel's boot id, and of the device and inode of that directory. An agent with the same hash as the last one that was heard holds the same lock, so that one has ended. It keeps the name, whatever its address is. Since [review 730](review-730-clone-of-a-running-host.md), a host that had network cards must still have one of them.

The leader keeps the hash only in memory. Storing it would make every host's first report after a reboot wait for a write to the registry.

## Test

`an_agent_that_holds_the_lock_of_the_last_one_keeps_the_name_at_a_new_address` in the controller's API tests, which was seen to fail without the fix, and `a_copy_of_the_data_directory_has_another_lock` in `crates/api/tests/machine_id.rs`.

## Cost

A report has the new field `lock`.
