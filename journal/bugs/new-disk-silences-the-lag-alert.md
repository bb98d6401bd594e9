# A new disk silenced its VM's lag alert

**Found by** independent testing of failovers.

**How it showed.** While a protected VM's standbys were seeded on another host, with a new disk, its only common point was 20 s old, and no alert fired.

**Cause.** Any unit with no whole common point and a standby being seeded was taken to be in its first seeding.

**Fix.** That holds only for a standby with no measured lag. One that has a lag has a point, which can grow old.

**Test.** The story `standbys/new_disk_silences_the_lag_alert.py`.

**Cost.** The lag alert can fire during a seeding.
