# A restore hung in its last flush

Date: 2027-01-10. Found by a model, testing archives. Status: fixed.

**How it showed.** With a frozen agent it never ended, and no signal stopped it.

**Cause.** That step had no limit, and nothing listened for signals by then.

**Fix.** The whole restore is in one scope for signals. The flush is given up after a minute if its host is down, and after ten otherwise.

**Test and cost.** The story.
