# The benchmark of failovers did not check that its standbys were in sync

Date: 2027-01-08. Status: fixed. It is a fault of the rig, which the suite runs.

It waited for the standbys, ran its guests for 3 s, and then paused their host. An owner gives up a sync standby that is late, and the failover then rightly refuses that disk.
With `TIDEWATER_STUTTER=1000`, one run in three failed so.

The host now stays paused only if every standby is still shown with `can_promote`. Every disk must then be promoted, as before.
