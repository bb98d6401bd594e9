# A restore left half a VM

Date: 2027-01-10. Found by a model, testing archives. Status: fixed.

**How it showed.** An agent restarted while a small disk waited for a large one. One was then served, and the other was being filled for ever.

**Cause.** The last flush lay outside both the retries and the cleanup.

**Fix.** It lies inside both. The cleanup leaves a disk that a guest has taken, and names whatever it leaves.

**Test and cost.** The story.
