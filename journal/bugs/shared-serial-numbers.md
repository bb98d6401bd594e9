# Two disks of a VM shared a serial number

Date: 2027-01-08. Finding: finding 27. Status: fixed.

## Cause

virtio has room for 20 bytes, and the agent cut the disk's name short. udev names disks by that number, so one name could mean either disk.

## Fix

A new disk with a longer name gets 11 characters of it and the last 32 bits of its id. An existing disk must keep its number, because its guest may boot by it.

| way to tell old disks from new | why not |
| --- | --- |
| Refuse the second disk. | It would refuse good names, and an adoption chooses its own. |
| A field in the record. | A registry that is lost is rebuilt from the hosts' files, so the number would change, unless those gained the field too. |
| The time in the id. | Nobody keeps the time of the upgrade. |
| **The id's version field, which becomes 8.** | This was chosen. Every copy has the id already. |

The mark waits for `upgrade finish`, because an older agent would show the shortened name, and the number would change later.

## Test

`only_disks_that_are_made_after_the_upgrade_get_serial_numbers_of_their_own` in `crates/controller/tests/api/upgrades.rs`.
