# A second boot went unnoticed on a host that had lost its sockets

Date: 2027-01-06. Finding: review 541. Status: fixed. Found by a tester of the fix of review 265, in session 3.

## How it showed

A paused VM on vhost-user was migrated. Its old host's agent restarted without its sockets' files, as after a reboot with `--vhost-dir` under `/run`. The VM was booted there again, and wrote. The migrated VM then wrote from its old cache.

## Cause

Only a socket's file told an agent that [a hypervisor had come before](review-265-paused-vm-writes-after-a-second-boot.md). Without it, the boot was not announced.

## Fix

Every disk that is attached when the agent starts counts as having had a hypervisor whose connection broke.

## Test

`a_second_boot_on_an_old_host_that_has_lost_its_sockets_bars_a_paused_vm` in `lab/guests`. It failed without the fix, but it accepts any failure of the paused VM's write.
`a_second_boot_after_a_restart_of_the_old_host_bars_a_vm_that_has_arrived_paused` in the acceptance tests was added for that reason. It demands the fence's own error and the second boot's data, with the owner on the old host and on another.
It was seen to fail without the fix too.

## Cost

The cost of review 265 now applies to such hosts too.
