# A guest that died in a migration had its volume handed over

Date: 2027-01-09. Status: fixed. Found by independent testing of OpenStack.

Nova takes any source that is shut off for a success, and the driver followed it.

The driver now asks libvirt before Nova's last step, and has Nova roll back if the guest has ended for another reason.

The test is the story `openstack/source_that_dies_in_a_migration_hands_its_volume_over.py`.

## Cost

The driver asks libvirt once more in each migration.
