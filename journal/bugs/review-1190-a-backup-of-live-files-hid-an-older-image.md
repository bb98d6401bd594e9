# A backup of a running agent's files hid an older image

Date: 2027-01-08. Findings: reviews 1190 and 1193. Status: fixed, the second [later](review-1270-an-orderly-stop-vouched-for-an-older-image.md).

A backup copies an image for minutes, and `state` afterwards. If that was put back, the copy had the newest position and an older image. The roll call passed it, so the disk was served without
flushed writes and with no alert. Even a sync standby that had them was not used. The checksums of the last writes were not looked at, because files that had been put back were thought to say nothing about the image.

The first suspicion was the opposite, that an older log is replayed over a newer image in silence. The roll call did stop older files, because their position is behind.

| option | verdict |
| --- | --- |
| Check the checksums, and quarantine a log that is too old | Kept, but not enough. The story `unsampled` still lost its write. |
| Store the image's time with each position | Many tools keep no times, and a power cut can leave the image's time behind. |
| Claim no write of the epoch, if a sync standby has them | It saved only the disks that have one. |
| Claim none whenever any file has changed from outside | A `chown` and a crash would make all of a host's disks wait. |
| **Claim none if the image is a new file, and the copy was not closed in order** | Chosen. The owner is rebuilt from its sync standby, or waits for `disk force-start`. |

So the files of a crashed host that are copied to another drive now need that command too. Nothing tells them from a backup.
Two tests had expected such files to be served. One now stops its agent in order, and the other gives the command.

A backup that is written into the host's own files leaves the image the same file. Only the checksums guarded against that (1193).

The story is `backups/backup_of_live_files_hides_an_older_image.py`, and the tests are in `crates/volume/tests/committing.rs`.
