# A clone took a host's name if both advertised the same address

Date: 2027-01-06. Finding: review 620. Status: fixed, but for [review 696](review-696-identical-clone.md). Found by a tester of the fix of review 560, in session 3.

## How it showed

With `--listen 0.0.0.0`, a clone with another IP address and another network card took the name of a host that was cut off. Both confirmed writes, and afterwards neither served the disk.

## Cause

The controller compared the hardware only when the address had changed. But an agent's address comes from its files and its host name, which a clone has too. So `--advertise NAME`, or a clone with its original's IP address, got past the check as well.

## Fix

An address no longer proves which machine has a data directory. The host's entry stores a hash of each network card, and the registered directory is heard only from a machine that still has one of them.
One is enough at the registered address, so that a card may be added, fail or be replaced. USB devices do not count, because the link to a management controller may have the same MAC address in every server.

The key with which an agent asks for orders and makes compare-and-swaps now covers its machine. Otherwise a clone could have claimed a disk before its first report was refused.

## Test

`a_clone_with_other_network_cards_is_turned_away_at_the_registered_address` in the controller's API tests, which was seen to fail without the fix. `a_host_keeps_its_name_while_it_has_one_of_its_network_cards` checks the other direction.
The cards in all tests and stories are made-up files.

## Cost

If all of a host's cards change across a reboot, as when its drives move to a new chassis, an operator must delete the file `id`, as the error says. A report has the field `cards` in place of `has_network_card`, and a host's entry has it too. A cluster at version 8 stores no ids, and goes by the address.
