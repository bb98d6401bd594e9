# A new disk did not wait for the copy that gave way to it

Date: 2027-01-08. Finding: review 1025. Status: fixed.

After one wait in vain, writes to that drive fail at once, so that a guest does not hang for 10 s on each. The making of a disk shared that memory. It asked for space and failed without waiting, and the stale copy went a millisecond later.
A new disk gets no second try, so it now waits for its own 10 s.

The second half of `capacity::a_stale_copy_does_not_give_way_to_a_new_disk_just_after_its_owner_has_died` found this, and tests it.
