# One wrong listing made a pruning delete the newest data

Date: 2027-01-10. Found by a model, testing archives. Status: fixed.

**How it showed.** The store answered a listing with the status 200 and an error. The pruning found nothing needed, and deleted the data of the newest point.

**Cause.** The library reads any XML as an empty listing, and the pruning trusted one listing.

**Fix.** An answer that is no listing is asked for again. Before any data goes, the store is also asked by name for the point of every run that the listing shows without one.

**Test and cost.** `only_a_listing_that_is_whole_or_can_be_continued_passes`, and `each_confirmed_point_within_the_retention_stays_whole`, whose store leaves runs out. A pruning costs one more request for each pruned run whose data is still in use. A point that has no data of its own, and that two listings in a row leave out, can still lose data.
