# A second `archive init` replaced the header

Date: 2027-01-10. Found by a model, testing archives. Status: fixed.

**How it showed.** Two ran at once, both exited 0, and neither key opened the point that was pushed meanwhile.

**Cause.** Each listed, and then wrote without a condition.

**Fix.** Each stores a claim, lists again, and gives way to any other object. That needs no conditional write.

**Test and cost.** The story.
