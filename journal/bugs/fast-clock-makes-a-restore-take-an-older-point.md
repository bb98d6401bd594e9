# A pusher's clock decided which point was the newest

Date: 2027-01-10. Found by a model, testing archives. Status: fixed.

**How it showed.** A disk had points in two series, and a restore took the older one, whose machine was ten minutes fast.

**Cause.** Runs are numbered only within a series.

**Fix.** Each point names the newest run that every other series of its disks had when it began. The clock decides only between points that overlap, or that an earlier release has made.

**Test and cost.** `the_later_series_is_found_whatever_the_clocks_say_and_whichever_other_object_is_lost`. A push costs two more listings for each disk.
