# A standby that takes over after its device was reverted

Date: 2027-01-04. Status: superseded by [the rule of doubt](rollback.md). The code that it names is in 94616d9.

## The problem

An outside check took a snapshot of a sync standby's device, wrote with FUA for 4 s, and killed the owner, the standby and the
controller. It then reverted the standby's device and promoted the standby. The promotion succeeded without 244 of the 254 acknowledged
writes, which no survivor could know. But the former owner then returned intact, and its image was overwritten as the seed of the new
standby, with no alert. The audit in [kept copies](kept-copies.md) had called promotion safe, because the standby is listed as having
every write. That holds only for a standby that has not gone back.

## How the former owner finds out

| option | what it costs, or misses |
| --- | --- |
| Keep every former owner after a failover | An alert, an operator's command and a full copy after every ordinary failover |
| Compare the former owner's own position with the standby's | An owner is often ahead by writes that were never acknowledged or flushed, so ordinary failovers would raise alerts |
| Store what the standby has confirmed before each flush is answered | It is exact, but adds a sync to every flush, after the standby's and not beside it |
| **Store what the standby has confirmed before each report** | chosen; one small sync for each report while the disk is written, at most four a second, and no guest waits for it |

The failover's compare-and-swap carries the position of the standby's recovery point, and the record stores it in the former owner's
entry. The owner stores the position that its sync standby has confirmed as durable. A sound standby cannot be below that position, even
after a power cut. So if the stored position is the higher one, the standby has gone back.

The agent then neither deletes the copy nor uses it as a seed, and the new standby starts from an empty image. The agent must check for
itself, because its orders can arrive before its report has been judged. Its report makes the controller keep the copy and raise
`copy_kept`. The new owner goes on serving, since its guest may have written by then.

The position has a file of its own. Putting it in the state file would have saved the sync, but that file's encoding has no optional
fields, so every existing copy would have needed a new format.

## What is still not noticed

- A revert that undoes only what was confirmed since the owner's last report. The former owner's image is then reused. A written disk
  is reported every 250 ms, or every 250 to 750 ms while the controllers refuse connections. A controller that hangs delays the next
  store until the report has timed out.
- A former owner whose own directory went back too, or whose file with the position is damaged.
- A failover by an agent of an older version, or one that a restored registry has forgotten. The record then has no position.

A revert that undoes no flushed write can still make the former owner a kept copy, because the standby also syncs unflushed writes and
empty batches. That errs on the safe side.

## A wrong guess

The record's new field was at first left out of the encoding when it was empty. Records also travel in the response to a cutover, whose
encoding cannot skip a field, so it is always written.
