# An offline migration fences another VM while the source's libvirt service is down

Date: 2027-01-06. Finding: review 621. Status: fixed. Found by a tester of the fix of review 580, in session 3.

## How it showed

The domain was shut off, and its stored definition had a disk that another VM was using. Its migration fenced that VM.

## Cause

`expect_no_other_guest` applied only if the source reported the domain as shut off, and so skipped its check when there was no report. The migration's verdict then detached the source from every disk of the domain.

## Fix

While the source's service is silent, the check goes by the machine's entry, in which every boot is noted.

That still misses a domain that was shut off unseen, because libvirt does not tell the hook whether a migration is live. So the verdict has a rule too: if neither host has a hypervisor of the VM, a guest on the source
is another VM's. Its disk stays attached there, and is detached from the destination. The moved VM is then refused its start until that guest has stopped. This also closes the last second that review 580 had left.

Making the hook wait for the source's report was not chosen, because a live migration would then need that service too.

## Test

`namesakes::a_machine_that_was_shut_off_when_its_host_fell_silent_takes_no_disk_from_another_guest` and `namesakes::a_machine_that_was_shut_off_unseen_leaves_a_disk_with_another_guest` in the controller's API tests.
Both failed without the fix.

## Cost

If a guest is shut off at once after a live migration, while the source's agent still reports it, its disk stays attached to the source until the VM's next start.
