# One service pruned what another was to keep

Date: 2027-01-10. Found by a model, testing archives. Status: fixed.

**How it showed.** A service with a short `--keep` for one VM deleted the points that another kept for 90 days.

**Cause.** Each pruned by its own flag.

**Fix.** Each stores its retention in the archive, and prunes by the longest that covers a series.

**Test and cost.** The stories. A retention that is lowered takes effect only after the old one has run out, unless an operator prunes by hand.
