# A rebuild failed if the volume had a limit on bandwidth

Date: 2027-01-09. Status: fixed. Found by independent testing of OpenStack.

The driver wrote the image through the guest's limit, and Nova gives that 20 s for each GiB.

The driver now lifts the limits for the copy. [The loop that compares both sides](../agreeing-with-cinder.md) puts them back if the copy fails.

The test is the story `openstack/rebuild_fails_if_the_volume_has_a_bandwidth_limit.py`.

## Cost

The volume has no limits while its image is written, so that copy can slow its neighbours.
