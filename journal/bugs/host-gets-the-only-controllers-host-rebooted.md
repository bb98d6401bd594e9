# Any host could get the only controller's host rebooted

Date: 2027-01-09. Status: fixed. Found by independent testing of security.

A rollout held a host back because it ran the only controller. Another host then reported an address of that machine, and the rollout handed the first one out.

A controller or a member of etcd with two candidates for its host counted as on none, so the guard failed open. That rule was meant for several agents on one machine.

Each candidate now counts as its host, unless another candidate has the same id of the kernel's boot, which no other machine knows. A host that lies can therefore hold patching up, but cannot free another host.

The test is the story `security/host_gets_the_only_controllers_host_rebooted.py`.

## Cost

A host that claims a controller's address can hold a rollout up.
