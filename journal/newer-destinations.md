# A move's destination that outlives the owner's data

Date: 2027-01-04. Status: superseded by [the rule of doubt](rollback.md). The code that it names is in 94616d9.

## The problem

An independent check rolled an owner back during a `ready` move. The owner was quarantined, and only the destination had the flushed
writes. The alert offered only the old copy, and after `move abort` the destination was unlisted, could not be recovered from, and
would have gone with `disk delete`. The audit in [kept-copies](kept-copies.md) had counted `move abort` as an operator's word, but
an operator who aborts a move believes that the owner has the data.

## The options

| option | why not |
| --- | --- |
| Hand the disk over to the destination | Nothing shows that its image is one point of the disk, or has every flushed write |
| Keep it as soon as the owner is lost | The owner's data may be put back, and the move would then start again beside a needless alert |
| Keep it whenever its move ends while the owner's host is down | Every move that gives up during a long reboot would need an operator |
| **Name it in the alert, and keep it once the owner is known to be lost and it has no role** | chosen |

A live destination's position is not compared with the owner's, because its image runs ahead of the position that it reports. It is
kept unless its host reports that it has nothing. The destination of a move that had ended earlier is kept if the owner has nothing,
or if it reports a later position than the quarantined owner's. A standby's replacement follows the same rule as a destination.

## What is left

`disk delete` while the owner's host is merely down keeps the owner's copy, and deletes the destination. It also deletes the
destination of an earlier move whose host has not reported to the present leader. No test covers a standby's replacement.
