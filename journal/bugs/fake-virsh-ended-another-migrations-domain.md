# The stand-in for virsh ended a domain that another migration had brought

Date: 2027-01-08. Status: fixed. It is a fault of the stand-in, and failed `every_vm_runs_exactly_once_after_random_orders_and_faults` once in 23 runs.

A lost reply had left a VM on two hosts, and the test migrated the spare one to a third. The hook there waited for 3 s, in which an evacuation brought the real VM to that host. The late migration then rightly failed,
but its cleanup removed whichever domain ran at the destination. libvirt refuses such a migration without touching that domain.

A migration now looks at its destination again after that hook, and ends only a domain that it has started.
