# Telling a harmless change of a copy's files from a rollback

Date: 2027-01-09. Status: in force.

## The problem

A copy dropped its write buffer whenever its mount's number or its identity file's time of change was new, since either can mean a rollback. So did [a new mount namespace](bugs/kill-in-a-mount-namespace-loses-acknowledged-writes.md)
and [a `chown`](bugs/chown-makes-a-later-kill-lose-acknowledged-writes.md).

## The mount

| option | verdict |
| --- | --- |
| Use the mount that process 1 sees | A container cannot see that process. |
| Use the device's number, or its `diskseq` | Both survive an unmount, during which the device can be reverted. |
| **Use the inode number of the file system's directory in sysfs** | Chosen, in `volume/storage/local/mounts.rs`. It is new for each superblock, and the same in every namespace. |

The copy goes on using the mount's number that it first saw, so the stored identities of the last release stay valid. Before Linux 6.8, which has no such numbers, the superblock alone is used.
A mount that is replaced within one namespace still counts as a reboot. So does a new namespace on a file system other than ext4, XFS, Btrfs and tmpfs, or without `/sys`.

## The files

No attribute of a file tells `chown` from a program that writes an older version into it and sets its time back.

| option | verdict |
| --- | --- |
| Ignore the time of change | A backup whose log was copied after its image would be trusted again. |
| Keep a block allocated past the end of the state file, which `cp` and `rsync` free | A program that overwrites without truncating would pass, after any crash. |
| **Keep a witness in shared memory** | Chosen, in `volume/storage/witness.rs`. It has the state file's revision, and the times of the last writes to the image and the log. No backup of the directory has it. |

The witness vouches only for those three files, and only for an owner. The copy is still in doubt, and its replicas are still compared by hash.

A power cut takes the witness away, and may take the image's time back. A `chown` after that leaves exactly the attributes that a restore of an older image leaves. To serve such a copy would let that older image
overwrite its standby, so it is still rebuilt, or waits.
