# One lost object made a restore take an older point

Date: 2027-01-10. Found by a model, testing archives. Status: fixed.

**How it showed.** The object that leads from a disk to its VM's series was lost, and the restore exited 0.

**Cause.** There was only one.

**Fix.** There are two, and either is enough.

**Test and cost.** `the_later_series_is_found_whatever_the_clocks_say_and_whichever_other_object_is_lost`. A series gets the second at its next push.
