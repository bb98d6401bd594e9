# A migration fenced an idle guest of another VM

Date: 2027-01-09. Found by independent testing of the libvirt service. Status: fixed.

A disk with one VM's label was plugged into another VM, which was paused while its agent restarted. Moving the first VM detached the disk under the second.

The check for another VM's guest counted only open connections, although the record named the live process. The controller had several such checks, each with its own part of the evidence.
Migrations, restarts, boots, detaches and restores now all ask `disks::has_guest`, which counts connections, runs and libvirt's domains.

The test is the story `hypervisors/migration_fences_an_idle_guest_of_another_vm.py`.

## Cost

Those commands are refused for more guests, such as an idle one that is known only by its run.
