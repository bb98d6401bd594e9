# One bad sector stops a disk whose guest commits

Date: 2027-01-08. Finding: review 1045. Status: open.

A write that goes straight into the image fails alone if its sector is bad. A staged one has been acknowledged, so it is retried for 25 s while every other write fails, and the guests are then disconnected.
No flushed write is lost. That needs a log, and so a replica, a backup or `--log-commits`. [For an hour](log-1-a-lone-disks-log-was-on-by-default.md) it happened to any disk whose guest commits.

A fix would move the block off the bad sector while the copy stays open, as recovery does in `tracking/refused_writes.rs`.

The story is `volume/bad_sector_stops_a_disk_that_commits.py`.
