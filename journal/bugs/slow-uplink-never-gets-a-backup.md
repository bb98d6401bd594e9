# A slow link never got a backup

Date: 2027-01-10. Found by a model, testing archives. Status: fixed.

**How it showed.** At 4 Mbit/s, sixteen chunks shared the link and all timed out.

**Cause.** The library gives each whole request 30 s.

**Fix.** A read times out only on silence. A write cannot, since the library does not show its progress. So writes pass a window that narrows to one on a slow link, and each timeout doubles the time for all.

**Test and cost.** `it_opens_wholly_for_quick_writes_and_closes_to_one_for_slow_ones`, and the story.
