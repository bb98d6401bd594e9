# Copying a template

Date: 2027-01-05. Status: in force.

## The problem

`disk create --from` must give a disk that equals its template at one instant, on the same host or another, although the template may be written,
move or crash meanwhile. The new disk must never be served half copied.

## Getting one instant

| option | why not, or why |
| --- | --- |
| refuse a template that is in use | Cloning a running VM is a common wish, and a guest may connect in the middle of a copy anyway. |
| make the new disk a replica, and cut it loose at a recovery point | A replica is listed in the template's record, and never shares its owner's host. Every rule for handoffs and roll calls would need a new case. |
| clone the whole file in one call | It works only within one file system, stops the guest for as long as it takes, and could catch a batch half applied. |
| **read a snapshot of the owner, as a backup does** | Chosen. The template's record does not change at all, and any number of copies can run at once. |

The new disk's host reads the snapshot directly, or as NBD from the template's owner. That owner serves it only if the registry has a disk that is being
made from this template on the caller's host.

## Never serving half a disk

The image is filled in a directory that has no identity file, and so holds no copy. Nothing had to be added for crashes: an agent that starts finds no copy
for a disk that has no epoch, and makes one. The price is that a copy is not resumed. A snapshot does not outlast its owner's agent, so resuming would have
covered only a crash of the new disk's host. The same code converts a qcow2 image.

## Sharing blocks

Blocks are shared from the live image, 16 MiB at a time. The snapshot saves a block before the image changes, so after each step it lists every block that
was shared too late. Those are then written from the snapshot.

Sharing broke an assumption elsewhere. On a nearly full host, a write was acknowledged from the staging log if the image already had its blocks. Overwriting
a shared block needs a new one, so such a write now gets blocks of its own first, or is refused.

Both rules have a test on XFS, and each of those failed when its rule was taken out.

## Speed

On a busy machine, a debug build copied 1 GiB of random data in 1.3 s on one host and in 2.1 s over loopback, and converted it from qcow2 in 1.1 s. Each was
run once, and nothing was tuned. The writes take turns with the guests of their drive, but the reads do not: a copy has up to 8 MiB of them under way.

## Placing

A disk without `--host` does not prefer its template's host, although that could share blocks. All VMs of one template would otherwise end up on one host.
