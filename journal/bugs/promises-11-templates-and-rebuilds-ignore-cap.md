# Copies of templates, and rebuilds, ignored the rack's cap

Date: 2027-01-05. Finding: promises 11. Status: fixed. Found by the review of 7da652d4.

## How it showed

Under a cap of 5 MB/s, each sent 67 MB within a few seconds.

## Cause

The cap applied only to peers that were in a host's orders, and a new disk's host is not one. A rebuild was not paced at all.

## Fix

A grant lists the hosts of its own rack, and applies to every other. A rebuild is paced as a forwarded guest's reads are, which also makes it ask for a grant. It gives up after 15 s without any reply, and no longer
after 15 s for one request, because sixteen of those now queue for the link.

## Test

`the_copy_of_a_template_counts_against_its_racks_cap` and `a_rebuild_counts_against_the_cap_of_its_standbys_rack` in `lab/acceptance`, and `lab/defects/rollouts/copies_ignore_rack_cap.py`. Each was seen to fail without the fix.

## Cost

A rebuild keeps within the host's `--uplink` and the rack's cap, so it can take longer, and its guest waits meanwhile. Orders in a capped rack have the new field `own_rack`.
