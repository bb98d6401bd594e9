# The stand-in for virsh ended a domain that another migration had brought

Date: 2027-01-08. Status: fixed. It is a fault of the stand-in, and failed `every_vm_runs_exactly_once_after_random_orders_and_faults` once in 23 runs.

A lost reply had left a VM on two hosts, and the test migrated the spare one to a third. The hook there waited for 3 s, in which an evacuation brought the real VM to that host. The late migration then rightly failed,
but its cleanup removed whichever domain ran at the destination. libvirt refuses such a migration without touching that domain.

A migration now looks at its destination again after that hook, and ends only a domain that it has started.

## A second failure of that test

Another run left a VM paused. By the logs, the test began `virsh migrate` within 0.3 s of the arrival of an ordered migration, which keeps its guest paused for a moment. The stand-in, like libvirt, notes at the start that a guest is paused,
and then leaves it so. By the time that the destination's hook asked, the guest had been resumed, so the controller could not tell this from `virsh migrate --suspend`.

The product is unchanged, since resuming a guest that an operator wants paused would be worse. The test's operator now resumes a guest that its own migration has left paused.

A second reading found this looser than the test was. It resumes any guest that is paused after a migration by hand, and should do so only if the source was paused as that began. That is not mended.
The outcome is also real: a VM that is migrated by hand in that moment stays paused until somebody runs `virsh resume`.
