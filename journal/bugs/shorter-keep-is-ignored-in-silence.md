# After `--keep` has been lowered, the former value goes on counting, and nothing says so

Date: 2027-01-10. Found by a model, testing that day's fixes. Status: fixed.

**How it showed.** Lowering the only service's `--keep` pruned nothing for 90 days, in silence.

**Cause.** The fix for two services stores each retention, and cannot tell a service that has been changed from one that is down.

**Fix.** When unsure it still keeps the points. The log now says so, and names the object to delete.

**Test.** The story.
