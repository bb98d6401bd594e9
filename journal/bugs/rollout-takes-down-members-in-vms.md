# A rollout took down members of etcd that ran in VMs

Date: 2027-01-09. Found by: a review of the documented limits. Status: fixed for VMs with a tap.

## How it showed

Two members ran in VMs that Tidewater did not manage, and both hosts were handed out at once.

## Cause

Members were found only by the hosts' own addresses, and any other was assumed to be elsewhere.

## Fix

An agent reports whether a hypervisor holds a tap open. While any controller or member is at no host's address, a rollout hands no such host out, unless it has `--allow-controller-outage`.
Demanding that every member be declared was rejected, because it would stop each rollout of every cluster whose etcd has machines of its own.
A VM with no tap on a host without the libvirt service is still not seen. [Containers are](rollout-takes-down-members-in-containers.md).

## Test

`rollouts::a_host_is_not_handed_out_while_a_vm_there_may_have_a_controller`.

## Cost

Reports have a new field. While a member is at no host's address, a rollout of hosts with such VMs waits unless it has `--allow-controller-outage`.
