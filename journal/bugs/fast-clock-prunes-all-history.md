# A fast clock made the service prune all history

Date: 2027-01-10. Found by a model, testing archives. Status: fixed.

**How it showed.** Its machine booted a year ahead, and it deleted all but the newest point.

**Cause.** Only its own clock gave the age.

**Fix.** It takes the earlier of its own time and the controller's, and does not prune while no controller answers. `archive prune` has no cluster, and still trusts its machine.

**Test and cost.** The story.
