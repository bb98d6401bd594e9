# An imported file with a bad sector was never served

Date: 2027-01-10. Status: fixed before it was released. Found by the check of the promises.

7fea7fea serves a file that version 9 imported, and gives an error only for a sector that it cannot read. Since 9c37c8fd such a file is copied before it is served, and the copying failed at that sector on every try.
A disk with a sync standby was rebuilt from it. One with no standby stayed down for good, and the advice to import a copy of the file met the same sector.

Only an owner that serves was allowed to pass a sector on as lost. The copying also runs on a closed copy, which can neither store its list of bad blocks nor wait for the fault to last.

## The fix

If the disk's record shows that the copy is the owner and that there is no standby, a failed copying is followed by one round on the open copy. That lists the bad sectors, and waits until they have lasted for 25 s.
The copying then marks them as lost, as a move does. With a standby nothing is given up, because a later comparison could put the mark over the standby's sound sector. The file itself stays as it is.

**Test.** `a_bad_sector_is_given_up_only_by_a_disks_only_copy_and_costs_no_other_block` in the simulation, and the story `damage/imported_file_with_a_bad_sector_is_never_served.py`.

**Cost.** Such a file is read up to four times. A disk with an async standby waits until an operator promotes or removes that.
