# Memory that was saved on TCP was restored over another guest's writes

Date: 2027-01-09. Found by independent testing of the libvirt service. Status: fixed.

## How it showed

A VM on TCP was saved. Its disk was plugged into another VM, which wrote and was stopped. The first VM's memory was then restored, and overwrote those files from its cache.

## Cause

All clients on TCP were one run, even if one came after the other. So the saved run was still the latest.

## Fix

A client that comes after the last connection has said goodbye [begins a new run](../guests-that-may-still-be-there.md). QEMU says goodbye as it exits. Ending the run from libvirt's hook would have left `disk attach --resume` with the same flaw.

## Cost and remainder

Such a client needs a controller, as any new process does. A hypervisor that is killed after its save says no goodbye, and the next client then continues its run. It cannot be told from one that reconnects, which is [review 965](../limits.md#review-965).

## Tests

`a_client_on_tcp_begins_a_new_run_only_after_a_goodbye` is in `ownership`. The model catches `IgnoredGoodbye`.
