# WRITE_ZEROES made holes although the client forbade that

Date: 2027-01-08. Finding 19. Status: fixed.

## How it showed

After NBD's WRITE_ZEROES with NO_HOLE over 32 MiB of data, none of it was allocated.

## Options

None of these was timed.

| option | verdict |
| --- | --- |
| Refuse the flag. | QEMU then writes the zeroes itself, with the next row's result. |
| Allocate the whole range. | QEMU sets the flag whenever a disk has no `discard=unmap`, also in the copy of an adoption. A sparse disk of 2 TiB would then take 2 TiB. |
| Carry the flag through the logs and the stream, to `fallocate`. | It has the same cost in space. It is right for disks that are meant to be thick, and belongs with those. |
| Overwrite the parts that hold data, and leave holes alone. | Chosen. The request never frees space, and never takes any. |

## Test

`zeroes_that_may_make_no_hole_overwrite_data_and_leave_holes` in `crates/nbd`.

## Cost and remainder

Such a request now takes as long as writing its data. A hole in its range is not filled, although NBD's specification asks for that, so a later write there can still fail on a full host. docs/disks.md says so.
virtio's specification only permits deallocation with its flag `unmap`, and does not forbid it without, so vhost-user is unchanged.

## A refusal half way (review 900)

A tester of this fix moved the disk during such a request. The plain export answered `EPERM`, although the start of the range had been zeroed, which breaks P12. A divided write already closes the connection in that case,
and so does this request now. The test is `zeroes_that_may_make_no_hole_are_refused_only_if_none_has_landed`.

## Afterwards

Holes are now filled too, except in a disk that is marked as sparse. [thick-disks](../thick-disks.md) has the reasons.
