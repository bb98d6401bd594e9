# A machine whose name was given to another went on acting as that host

Date: 2027-01-05. Finding: controller 4. Status: fixed. Found by the review of 7da652d4.

## How it showed

A host was cut off, and a new machine was installed under its name. The old one came back, fetched that host's orders, and won an epoch of a new disk
with an empty image.

## Cause

Only reports checked which agent was asking, and only by its address, which the new machine may share. An agent that had once been accepted only logged a refusal.

## Fix

Each data directory has a random id, which the host's entry stores. Requests for orders and compare-and-swaps name that id and the agent's address, and are refused
unless the entry has them. A compare-and-swap checks this in its own transaction. An agent whose report is refused for this reason stops, because without orders
it could go on serving a copy that has been replaced.

An agent with another id takes the name only once the host is down. The exception is one at the same address in the same boot, which proves that the old one has gone.

The libvirt service and the hook name their machine's boot, and are refused once the agent of that boot has been. They are not compared with the registered agent's boot,
because two containers on one machine may see different ids. So the old machine's service is still heard until its agent has tried to report to the present leader.

## Test

`replaced_hosts::a_machine_that_was_replaced_at_its_own_address_cannot_claim_a_disk` and `the_libvirt_service_of_a_machine_that_was_replaced_is_not_heard` in the controller's API tests.

## Cost

A compare-and-swap reads one more entry, in parallel with the others. Reports and hosts' entries gain an optional field, the API the error kind `superseded`, and
data directories the file `id`. The id is not stored while the cluster has version 8, when only the address is checked. The guests of a replaced machine lose their disks
when its agent stops. Its files are left as they are.

## Attempts to break it

The first fix had a hole. systemd started the old machine's agent again every second, and that took the name back as soon as its successor had been silent for 5 s. The successor then
stopped in its turn, so a short partition cost its guests their disks (`lab/defects/hosts/replaced_host_takes_its_name_back.py`).

A host's entry now also stores its last 16 former directories. One of those gets the name back only on the registered machine, as when a drive is mounted again or moved there. At the registered address,
it is turned away once the registered agent has been heard since its own first try. An agent that is superseded exits with 2, which systemd does not restart. The tests are
`a_machine_that_was_replaced_does_not_get_the_name_back_while_its_successor_is_down` and the two after it. To give a name back on purpose, an operator must now delete the file `id`.

The old machine could still take the name if its agent started while its successor was down and both had one address, which was [review 300](review-300-replaced-machine-at-the-same-address.md). A restore from
before the replacement forgets the former directory too, and so does `host remove`. Those two cases were [review 30](review-30-replaced-machine-takes-name-after-restore.md).

By reading, a restore or a rollback does not otherwise stop the rightful agent: a leader that loads the registry again forgets who was up, and the agent registers again after 5 s. A refused compare-and-swap is only repeated. A host can
report under no other name than its own.
