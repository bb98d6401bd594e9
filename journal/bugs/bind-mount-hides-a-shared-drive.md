# A bind mount hid a shared drive

Date: 2027-01-10. Status: fixed.

**How it showed.** An agent whose directory was bound from a file system that also held a database raised no `drive_shared`, and passed `init`.

**Cause.** The search for neighbours went up the directory's path, and ended at the mount point.

**Fix.** It now goes through a mount that shows the whole file system (`agent/drives/mount_table.rs`). If there is none, the drive counts as shared. Calling every bind mount shared would have been wrong for a unit
that is hardened with `ReadWritePaths`, which binds the directory onto itself. A Btrfs subvolume names no block device, and is still not checked.

**Test.** `a_bind_mount_is_seen_through_a_mount_of_its_whole_file_system`, and the story `drives/bind_mount_hides_a_shared_drive.py`.

**Cost.** A container that is given only a subdirectory of a drive raises the alert, even if the drive holds nothing else.
