# A command hung a VM that Tidewater had moved, if the source's libvirt service was down for a while

Date: 2027-01-06. Finding: review 676. Status: fixed. Suspected in session 3, and reproduced by its fixer in session 4.

## How it showed

The source's service died near the end of a `vm move`. The guest was resumed by hand on its new host, and a command there then waited for its first write. Both still hung once the service was back.

## Cause

As in [review 582](libvirt-582-command-hangs-after-silent-source.md), the write waited for the source's word, and the source was not asked before the destination had answered. That fix had left ordered migrations out.

## Fix

The source of an ordered migration of a guest is asked too while the destination's answer is awaited. Its word says that the old guest has ended, but not that the old definition has gone. So a definition that is
left there is now removed even after a confirmed migration, provided that the destination is seen to have the guest.

The source of a domain that is shut off is not asked. No guest waits, and libvirt's reason may be that of an earlier migration.

## Test

`machines::arrivals::a_moved_guest_whose_domain_is_held_writes_once_its_silent_source_is_back` in the acceptance tests, which failed without the fix. It was not reproduced with real libvirt.

## Cost

The source of an ordered migration that has failed is asked one more question.
