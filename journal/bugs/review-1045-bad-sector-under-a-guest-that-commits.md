# One bad sector stops a disk whose guest commits

Date: 2027-01-08. Finding: review 1045. Status: open.

A write that goes straight into the image fails alone if its sector is bad. A staged one has been acknowledged, so it is retried for 25 s while every other write fails, and the guests are then disconnected.
No flushed write is lost. That used to need a replica or a backup. It now also happens to any disk whose guest commits, because such a disk has a log.

A fix would move the block off the bad sector while the copy stays open, as recovery does in `tracking/refused_writes.rs`.

The story is `volume/bad_sector_stops_a_disk_that_commits.py`.
