# A lone disk's log was on by default

Date: 2027-01-08. Finding: log 1. Status: fixed.

A disk with no replica started a log whenever its guest committed. That exposed it to [review 1045](review-1045-bad-sector-under-a-guest-that-commits.md), and after a crash its image
could lack flushed writes. It now takes `--log-commits`. [The figures](../one-log.md#the-figures) favour that too, except for holes.

The story is `damage/bad_sector_stops_a_disk_that_commits.py default`.
