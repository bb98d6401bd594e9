# A restore chose a VM's host by its first disk

Date: 2027-01-10. Found by a model, testing archives. Status: fixed.

**How it showed.** The VM was refused, although another host had room.

**Cause.** The controller places each disk as it is begun.

**Fix.** The largest is begun first. If the rest do not fit, the three hosts with the most free space are tried.

**Test and cost.** The story.
