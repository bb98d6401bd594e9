# A cloned machine took its name back from a successor that had only guests

Date: 2027-01-06. Finding: review 611. Status: fixed. Found by a tester of the fix of review 435, in session 3.

## How it showed

As in [review 435](review-435-cloned-machine-takes-its-name-back.md), but the successor's guest used a disk on another host. The old machine got the name, the successor's agent exited with 2, and that guest's writes failed.

## Cause

`expect_succession` in `http/agents.rs` protected only a successor that had won an epoch.

## Fix

A successor is protected also if it had a guest when it was last heard. The leader already stored that for cordoned hosts, and now does so for every host that has never owned a disk.

An attachment was not used as the sign, because it outlasts its guest. A machine that has booted without its data drive, and whose guests are shut down before it boots with that drive, still gets its name back by itself.

## Test

`a_clone_does_not_take_the_name_back_from_a_successor_that_has_guests` in the controller's API tests, which was seen to fail without the fix.

## Cost

The entry of a host that has never owned a disk is written when its first guest comes and when its last one goes. If a machine runs guests without its data drive, crashes, and boots with that drive, an operator must delete the file `id`, as the error says.
