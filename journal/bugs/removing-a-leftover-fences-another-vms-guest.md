# Removing a leftover domain fenced another VM's guest

Date: 2027-01-09. Found by independent testing of the libvirt service. Status: fixed.

A running VM used a disk that another VM's stored definition had too. That other VM migrated and left a leftover, whose removal detached every disk of the definition from the old host.

Once the migration had ended, only the stored definition said which disks were the VM's own. But a VM does not run on the host of its leftover, so a guest that holds a disk there is another VM's. `is_lent` now says so, for every caller that detaches.

The test is the story `hypervisors/removing_a_leftover_fences_another_vms_guest.py`.

## Cost

Nothing. The removal leaves such a disk attached.
