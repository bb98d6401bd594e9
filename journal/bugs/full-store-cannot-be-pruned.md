# A full store could not be pruned

Date: 2027-01-10. Found by a model, testing archives. Status: fixed.

**How it showed.** The pruning deleted nothing.

**Cause.** It first wrote a marker.

**Fix.** It goes on without that. If it then dies, `verify` names the half-deleted point until the next pruning.

**Test and cost.** `each_confirmed_point_within_the_retention_stays_whole`, and the story.
