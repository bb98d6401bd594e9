# A listing that was cut short passed for a whole one

Date: 2027-01-10. Found by a model, testing archives. Status: fixed.

**How it showed.** On a store with only the first version of the listing, `list` and `verify` saw 1,000 names and said nothing.

**Cause.** The library ignores `IsTruncated`.

**Fix.** Such a page is an error that names the cause. Going on by markers would need requests that the library cannot sign.

**Test and cost.** `only_a_listing_that_is_whole_or_can_be_continued_passes`. Such a store can hold only a small archive.
