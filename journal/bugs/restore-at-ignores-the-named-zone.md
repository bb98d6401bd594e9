# `--at` dropped a named time zone

Date: 2027-01-10. Found by a model, testing archives. Status: fixed.

**How it showed.** A restore took a later point than was asked for.

**Cause.** The text was read as a local time, whose parser ignores the zone.

**Fix.** The text is read once, into its parts. A zone or an offset counts, the two must agree, and a machine whose own zone is unknown refuses a local time.

**Test and cost.** `a_moment_is_read_in_its_own_zone_or_is_refused`.
