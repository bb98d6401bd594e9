# A write that must be refused got EIO

Date: 2027-01-10. Status: fixed.

## How it showed

A client wrote through a plain export of a disk that was attached elsewhere, and should always have got `EPERM`. The drill of fences saw `EIO` for three such writes at a handoff.
A story shows the same when the owner's agent is killed, also on 7fea7fea.

## Cause

`EPERM` promises that a write has had no effect. A forwarded write that gets no answer may have landed, for all that its own agent knows, so a refusal of the next try had to become `EIO`.

## Fix

Such a write is no longer sent. After a refusal, or if the disk was attached when the client came, the agent first asks the owner the question that a second writer asks, which changes nothing.
It refuses the write itself if the owner serves and says that the disk is attached.

Two other ways lost. Judging by the agent's own record would refuse writes after a detach that it has not heard of. Judging afterwards, by whether one attachment was live throughout,
would be wrong while the owner has yet to hear of that attachment.

## Test

`refused_write_gets_eio.py restart` failed without the fix. Its case `handoff` never showed the defect, so it is not proved that the drill met the same cause.

## Cost

Each refused write takes a connection to the owner. A write that is sent just as the disk is attached, and whose owner then dies, still gets `EIO`, since it may really have landed. So does any before `upgrade finish`.
