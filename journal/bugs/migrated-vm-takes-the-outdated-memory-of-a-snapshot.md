# A VM that had migrated took the outdated memory of a snapshot

Date: 2027-01-09. Found by independent testing of the clients. Status: fixed.

QEMU's `loadvm` leaves vhost-user disks out. In a VM that had migrated, the loaded guest went on from its old cache, and overwrote a block that had been flushed since.

A run that began as a successor expected memory for as long as it lasted. It now takes memory only until a guest in it has a write session. The host's list of guests has that, so it outlasts the agent.

The test is the story `hypervisors/migrated_vm_takes_the_outdated_memory_of_a_snapshot.py`.

## Cost

Memory that is loaded after the guest's first write session is refused.
