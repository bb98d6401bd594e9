# A failover removed a domain of which no other definition existed

Date: 2027-01-05. Finding: libvirt 19. Status: fixed. Found by the review of 7da652d4.

## How it showed

An adoption had been cancelled before any switch, and the unused disk had a standby. The failover destroyed and undefined the VM, which ran on its own image, and could not define it anywhere else.

## Cause

The old domain became a leftover, and was removed, whether or not the restart could succeed.

## Fix

A failover restarts nothing without a usable definition, and says so. A leftover is removed only once the restart has ended. A failover also says so if a disk that is attached to a third host keeps it from
restarting a VM, which it used to pass over in silence.

## Test

`machines::restarts::a_domain_is_left_alone_if_the_registry_has_no_definition_of_it` and `a_failover_says_so_if_a_disk_on_a_third_host_keeps_it_from_starting_a_vm` in `lab/acceptance`.

## Cost

An old guest that has been fenced goes on running, with errors from Tidewater's disks, for as long as the restart fails.

## Attempts to break it

Its scenarios passed again with the other fixes to libvirt in place. Reading the code for a way to remove an old domain while the registry has no usable definition found none.
