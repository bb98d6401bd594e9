# A short throttling failed a push

Date: 2027-01-10. Found by a model, testing archives. Status: fixed.

**How it showed.** The push gave up 2 s into a throttling of 30 s.

**Cause.** The library's ten tries end long before its time does.

**Fix.** Only time bounds the tries, at five minutes. A store that has never answered is not tried again, so that a mistyped endpoint fails at once.

**Test and cost.** The story.
