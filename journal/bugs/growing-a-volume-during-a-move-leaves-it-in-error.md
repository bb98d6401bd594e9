# Growing a volume during an operator's move left it in error

Date: 2027-01-09. Status: fixed. Found by independent testing of OpenStack.

A disk cannot grow while it moves, and only an intent's move made way for Cinder.

It has the fix of [the detach](volume-cannot-be-detached-during-a-move.md).

The test is the story `openstack/growing_a_volume_during_a_move_leaves_it_in_error.py`.

## Cost

As with the detach, an operator's move is started again under a new id, so a command that waits for the old one fails.
