# A power cut holds up a standby's snapshots

Date: 2027-01-10. Found by: torture with `--snapshots`. Status: fixed.

## How it showed

A sync standby lost power while a snapshot was being taken. It came back and was `current`, but a move to it stayed in `mirroring` until the run failed 30 s later. Its remaining bytes grew with the guest's writes.

## Cause

Snapshots have a connection of their own. The standby's kernel had acknowledged the owner's request, so the owner sent nothing more, and got no reset. It waited for the reply, which may rightly take long, until the first keepalive probe a minute later.
Every other transfer to that replica, and every handoff, waited for its turn.

## Fix

An exchange ends when the stream to the same replica ends or begins. The stream already tells a dead host from a slow one.

## Test

The story `standbys/power_cut_holds_up_a_standbys_snapshots.py`.

## Cost

A stream that restarts for another reason interrupts a transfer too. That resumes with the blocks that the replica has.
