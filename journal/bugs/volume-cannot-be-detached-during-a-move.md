# A volume could not be detached during an operator's move

Date: 2027-01-09. Status: fixed. Found by independent testing of OpenStack.

Clearing the label was refused after the guest had been fenced, because only an intent's move made way for Cinder.

`revise_despite_move` now withdraws any move but a promotion, and starts an operator's again in the same update. That move gets a new id, so a command that waits for the old one fails. A detach no longer fails over its label.

The test is the story `openstack/volume_cannot_be_detached_during_a_move.py`.

## Cost

An operator's move is started again under a new id, so a command that waits for the old one fails.
