# Damaged notes erased the standby of a dead owner

Date: 2027-01-09. Status: fixed. Found by independent testing of the core.

The owner was dead, and the file `notes` of its standby was damaged. The standby's agent deleted every file but the image, so the disk's last copy had no recovery point.

An agent started a replica over at any damage, without knowing that an owner could fill it again. It now does so only once the owner opens a stream, as with a seed, or if the image is gone.
And a copy that has never owned the disk opens without its notes, because it only notes what its record says.

A replica whose `state` or `identity` is damaged still cannot be opened. It keeps its files, and its image can be imported. Until an owner calls, it counts as any other copy that cannot be opened.
So an owner that reboots meanwhile waits for an operator, where it used to be compared with an emptied replica.

The tests are `a_standby_whose_notes_are_damaged_can_be_recovered` and `a_damaged_standby_keeps_its_files_while_no_owner_can_send_it_again`. The second replaces one that expected the standby to start over without its owner.

## Cost

A damaged replica keeps its space until an owner calls. An owner that reboots meanwhile waits for an operator.
