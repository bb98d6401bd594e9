# A retype failed while the volume's host was drained

Date: 2027-01-09. Status: fixed. Found by independent testing of OpenStack.

The requests about standbys made no move give way.

They have the fix of [the detach](volume-cannot-be-detached-during-a-move.md).

The test is the story `openstack/retype_fails_while_its_host_is_drained.py`.

## Cost

As with the detach, an operator's move is started again under a new id, so a command that waits for the old one fails.
