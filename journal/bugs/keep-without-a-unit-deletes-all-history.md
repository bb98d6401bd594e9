# `--keep 7` and `--keep 6m` deleted nearly every point

Date: 2027-01-10. Found by a model, testing archives. Status: fixed.

**How it showed.** They were read as seven seconds and six minutes.

**Cause.** The flag used the parser of timeouts.

**Fix.** `--keep` and `--every` need a unit. `--keep` refuses `m`, and takes `min`, `mo` and `y`.

**Test and cost.** `a_retention_needs_a_unit_that_means_only_one_thing`. Scripts with such values must change.
