# What a second reader found in imports and in the migration of disks in place

Date: 2027-01-08. Findings: review 920, 921 and 922, which are fixed, and review 923, which is open. [own-images](../own-images.md) has the design.

## Review 920: migrations filled their drive

A migration began if the drive had room for the disk's data, an eighth more and the reserve. The old file stays, so each one takes its space for good, and the next begins at once.
With many disks the margin is therefore an eighth of one disk, however large the drive is. Twelve disks of 48 MiB took a drive of 4 GiB from 14% free to 3%, and a thin disk's guest then got
`ENOSPC`. Nobody had asked for more than `upgrade finish`.

The first story did not show it. Its drive had 1 GiB, of which the reserve alone is 6%, so 9% stayed free.

A migration now leaves a tenth of the drive free. That is the level of `host_space_low`, and the rule for standbys that no operator has asked for. The cost is that a disk on a fuller drive
stays in place, with its alert, until the operator deletes the files of the disks that have migrated. Test: `in_place::a_migration_leaves_a_tenth_of_its_drive_to_the_guests`.

## Review 921: a copy missed a write whose time was put back

After a copy the agent compared the file's time of last write, which any owner can set. A program that rewrote the file and put that time back left a disk with both contents, and the import exited 0.
The agent now compares the time of the last change too, which no program can set. It is only a further reason to refuse, so a `chmod` during the copy fails the import as well. The check after the rename of `--move`
keeps to the time of last write, because the rename is itself a change. Test: `imports::a_copy_fails_if_its_file_is_written_and_gets_its_old_time_back`.

## Review 922: a long name leaked a copy

Across file systems `--move` sets the file aside as `NAME.ID`. For a name of more than 238 bytes that is too long. The import failed after its copy, and so did every attempt to give the file back, which comes
before the copy's deletion. The name is now cut to fit. Test: `imports::a_file_with_the_longest_name_is_moved`.

A directory that the agent may write but not read cannot be synced, and gave the same confusing error once. It is now refused before anything is taken.

## Review 923: the switch needs a controller

The migration asks a controller just before it closes the copy. If the last controller fails between that answer and the claim of the reopened copy, the guest waits until one is back, which breaks P81.
The window is the last round and the reopening. Guests' slowest requests, which include it, took 0.05 to 0.14 s in a calm run. No data is at risk. A fix must let the reopened copy keep its epoch, which changes the rule that every opening claims one, so it was not tried.
Another way would be to win the next epoch while the old copy still serves, and to open the new one in it. That needs a new state in the ownership machine and its models, and was not tried either. `testers/controller_dies_as_a_migration_ends.py in-place` is expected to fail.

## What held

Each ran once, on a debug build, with disks of 4 to 64 MiB that 14f354d1 had imported or with fresh files. Every guest checked its reads against a model, and the whole disk was compared afterwards.

- **The switch under six guests at once:** on vhost-user and on the attachment's NBD socket, each local and forwarded, on a plain export, and on `follow/`. It was run alone, with a sync standby that was paused,
  with a protected VM whose disks grew, beside moves, beside promotions, and before a failover. No guest saw an error. The incremental backups across the switch were right, and were not full ones.
- **Readers beside the switch.** A backup that the standby served stayed right across it, and so did a chain of incremental ones. A `disk verify` that meets it exits 1 without a result, and can be repeated.
- **A run outlasts the reopening.** A second process was still refused, and a successor that had attached before the switch took the disk by a handover after it.
- **Other migrations:** 60 disks on one drive, a dead sync standby, no controller, a restored registry, and a file that had been deleted or replaced under its agent.
- **`--move`,** at four crash points and on both kinds of file system, against `disk delete`, a short and a long death of the agent, a pause, a dead controller and a restore. Either the disk or the file had the data, and
  the exit code said which. A restore of a backup from the middle of an import did not take a later file of the same name.
- **Also** a full XFS, an agent without privileges, a symbolic link, and a sparse file of 2 TiB.

A guest on NBD that is idle keeps the old file open until its next request, so deleting that file frees no space until then.
