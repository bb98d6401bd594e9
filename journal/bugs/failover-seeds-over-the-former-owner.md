# A failover gave up the former owner's sound copy

Date: 2027-01-09. Found by: independent testing of the core. Status: fixed for a bad sector that any read has met.

## How it showed

A disk failed over to a standby with an unnoticed bad sector. The former owner returned, and at once became the seed of a new standby, which could never be finished. No command read the block from it.

## Cause

A failover discards the former owner, and that was taken back only if the new owner was lost. Nothing asked whether it was damaged.

## Fix

An owner that knows of a bad sector opens no stream that would overwrite a former owner's image. The leader then keeps that image, if a failover has left it, and a new standby is made beside it.

A sector that only the seeding itself meets is found too late for that. The seeding stops there, so the block stays in the unfinished standby, which is not deleted while the owner is damaged.
`disk recover --from` used to refuse that standby, because the owner was not lost. It now accepts it while the owner is damaged, keeps it, and warns that it is unfinished.
Reading the whole image first would double the reads after every failover, and delay the new standby by as much. That has not been tried.

## Tests

`failover_gives_up_the_former_owners_sound_copy.py` in lab/defects, also with `unread`.

## Cost

While the new owner is damaged, the former owner's image keeps its space, and a new standby beside it is sent in full.
