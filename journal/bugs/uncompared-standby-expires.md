# A standby that was replaced without a comparison expires

Date: 2027-01-09. Status: open, and no fix was built. Found by a review of the known issues.

An owner has damage that its checksums do not show, because it is older than they are. Its standby is replaced before [their comparison](damage-replaces-a-sound-copy.md) has ended, or while it is out of reach.
The stale copy then expires with the only sound version of the block. `mirror/uncompared_standby_expires.py` shows that. Damage that a checksum shows is found when the replacement is seeded, since that reads every block.

| option | why not yet |
| --- | --- |
| Hold the exchange until the comparison has ended | A standby is often replaced because it is out of reach, and the disk would stay unprotected. |
| Keep every standby that was not compared | Each dead or slow host would leave copies that only an operator can delete. |
| Compare a stale copy before it expires | This is the one to build. The guest has written since, so the owner must go on tracking for that copy, and needs a stream to it. |
