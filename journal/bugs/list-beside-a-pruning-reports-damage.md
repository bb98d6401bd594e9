# `archive list` called a sound archive damaged

Date: 2027-01-10. Found by a model, testing archives. Status: fixed.

**How it showed.** It ran beside a pruning.

**Cause.** It read points from a listing that had become old.

**Fix.** Every reader lists again before it calls an object missing.

**Test and cost.** `each_confirmed_point_within_the_retention_stays_whole`, and the story.
