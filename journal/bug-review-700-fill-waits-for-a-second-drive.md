# A command that fills a new disk waits while a second drive hangs

Date: 2027-01-06. Finding: review 700. Status: open. Found by the fixer of [review 699](bug-review-699-creation-waits-for-a-second-drive.md), in session 4.

## How it shows

`disk create --from` was still silent after 60 s, while the drive that it filled was frozen. No alert fired, because no guest used that drive. By reading, the same goes for a recovery and for the import of a qcow2 image. Nothing is lost.

## Why it is open

The rule of review 699 does not fit. A fill may rightly take hours, so one hung drive would make these commands exit 3 on all of its host's sound drives.

A fix is left to try: the agent would report which drive it is filling, and would probe that drive while the fill makes no progress.
