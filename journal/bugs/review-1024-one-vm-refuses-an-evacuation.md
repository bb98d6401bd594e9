# One VM that could not migrate refused a whole evacuation

Date: 2027-01-08. Finding: review 1024. Status: fixed.

`evacuate` has always been refused if some disk has nowhere to go. The new checks of a VM's ISO, devices and processor joined that rule, so one such VM kept every other on a host that might be failing. 14f354d1 moved the others.

| option | verdict |
| --- | --- |
| a flag that accepts the evacuation all the same | Old scripts would still break, and the default would be the harmful one. |
| refuse for nothing, and list every obstacle as blocked | Scripts rely on exit 1 when the cluster lacks room, and a doomed evacuation would fill the other hosts. |
| refuse for the cluster's room and for operators' rules, but not for how one machine is set up | Chosen. That VM is listed as blocked, none of its disks is copied, and it leaves once the cause is mended. |

A preparation copies such a VM's disks all the same. Otherwise `--prepare --wait` would never end, and an operator could not copy a VM with a passed-through device first and shut it down afterwards.

The tests are `namesakes::a_machine_that_cannot_migrate_holds_up_only_its_own_disks`, its neighbour for preparations, and `mobility` in `lab/hypervisors`. That last one expected the refusal. It now expects the same cause under `blocked`, no move, and that the evacuation ends once the cause has gone.
