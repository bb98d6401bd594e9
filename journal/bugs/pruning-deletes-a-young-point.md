# A pruning deleted a young point

Date: 2027-01-10. Found by a model, testing archives. Status: fixed.

**How it showed.** Its push had exited 0, and `--keep` was 30 days.

**Cause.** The run had no point in the first listing, and so counted as dead.

**Fix.** A run goes only for its age.

**Test and cost.** `each_confirmed_point_within_the_retention_stays_whole`, and the story.
