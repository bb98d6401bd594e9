# The wall clock decided which of two disks kept a name

Date: 2027-01-05. Finding: ownership 15. Status: partly fixed.

## How it showed

A disk was deleted, the controller's clock was set back, and the name was used again. After a rollback of the controller's machine, the deleted disk kept the name.

## Cause

The disk with the higher id counts as the newer, and an id began with the time of its creation.

## Fix

A new disk's id is higher than that of every disk that the registry has or remembers, so ids follow the order of creation whatever the clock does.

Letting a disk with a proof always win would be wrong. A disk that was made after a restore is newer than a namesake which that restore has forgotten. Between those
two the clock still decides, because the registry that made the second had no knowledge of the first. That case is open: if the clock has also gone back
to before the forgotten disk's creation, that disk takes its name back when its host returns.

## Test

`clocks::a_disk_has_a_higher_id_than_its_deleted_namesake_although_the_clock_was_set_back`.

## Cost

After the clock has gone back, a new disk's first scrub may come earlier or later than it would have.

## Attempts to break it

The open case has been reproduced, and is the expected failure `lab/defects/ownership/clock_gives_a_name_back_to_a_forgotten_disk.py`. The first story, `clock_decides_which_disk_keeps_its_name.py`, passes.
To tell the two apart without a clock, both the record and the copy's proof would have to say in which generation the disk was made. Generations begin at the clock's time too, so they need the same care as the ids.
