# A replaced machine with its successor's address and machine id took its name back

Date: 2027-01-06. Finding: review 435. Status: fixed. Found by the fixer of review 300, by reading, and reproduced in session 3.

## How it showed

As in [review 300](review-300-replaced-machine-at-the-same-address.md), but both machines were installed from an image that has a machine id in it. The old one got the name, and the new one's agent stopped. No file was deleted.

## Cause

The controller heard of a former data directory, from the registered address, with the registered machine id and a new boot id. A machine that once booted without its data drive, and has it again, reports exactly that,
and the controller took it for one.

## Fix

The two cannot be told apart, so the controller no longer guesses when a wrong guess would take disks away. The transaction in which a directory first wins an epoch notes that in the host's entry. From then on,
a former directory gets the name back only in the boot in which the present one was registered, which proves that the machine is the same.

A clone still gets the name from a successor that is down and has never owned a disk. That takes no data. Since [review 611](review-611-clone-takes-the-name-of-a-host-with-guests.md), the successor must have no guests either.

## Test

`a_clone_does_not_take_the_name_back_from_a_successor_that_has_owned_a_disk` in the controller's API tests, which was seen to fail without the fix.
`a_directory_gets_the_name_back_in_the_boot_in_which_it_lost_it` covers the exception.

## Cost

A host's entry has two more fields, in the unreleased version 9, and is written once more. A machine that has booted without its data drive, has been given a disk, and then boots with that drive, is refused until an operator
deletes the file `id`, as the error says. Its return used to hide that disk without a word.
