# A leftover label blocked a server's failover

Date: 2027-01-09. Status: fixed. Found by independent testing of OpenStack.

A volume kept its server's label after it was detached from a shelved server, because Cinder does not call its driver then. A refused attach left one too. `failover` then counted the volume as the server's.

[The loop that compares both sides](../agreeing-with-cinder.md) clears a label that no attachment in Cinder bears out. An attach to a host whose agent is down is refused before the label is set, which `refused_attach_leaves_a_label_that_blocks_a_failover.py` shows.

The test is the story `openstack/volume_detached_from_a_shelved_server_blocks_its_failover.py`.

## Cost

An attach to a host whose agent is down is refused at once. The driver compares its volumes with Cinder's at each poll.
