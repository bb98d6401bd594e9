# A recovery that fits is refused for its zeroes

Date: 2027-01-09. Found by: an attempt to break a fix. Status: fixed.

[The controller's check of the room](refused-recovery-sets-a-ready-move-back.md) counted written zeroes as data, so the last copy could not be recovered. No release had that. The check was taken out.

The test is the story of the same name.

## Cost

A recovery that does not fit fails only once it has reached the limit, and not at once.
