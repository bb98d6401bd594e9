# An image was imported while another program had it open for writing

Date: 2027-01-06. Findings: review 302 and review 303. Status: the first is fixed, and the second is open.
Found by reading, in the review of 7da652d4, and reproduced in session 3.

## How it showed

A program that takes no locks had a raw image open. The agent's user could write the file, but did not own it. `disk import` exited 0, and the program's next write replaced a flushed one.

## Cause

The agent finds such writers by asking for a lease, which the kernel grants only to the file's owner. It logged that it could not tell, and went on.

## Fix

A raw image on a local file system is refused unless the agent may ask. The error says to use `chown`, as docs/disks.md always has. A qcow2 image is only read, and a write during its conversion is noticed, so it may still belong to anybody.

## Test

`a_raw_image_whose_writers_only_its_owner_can_see_is_refused` in `crates/agent`. It and the story were seen to fail without the fix.

## Cost

An operator who only granted access must now give the file away.

## What stays open (review 303)

On NFS and SMB the writer may be on another machine, and a refused lease does not mean that there is one. Until it writes, nothing that the agent can ask for tells it from no writer at all, and afterwards the
file's time does not tell its write from the guest's. The import could only be refused for every file there, which would drop a documented use: [disks.md](../../docs/disks.md#from-a-raw-image) says that such a file is imported with a warning, and how one on NFS version 3 is handled. The story refuses leases with a library, and nothing was run on NFS itself.
