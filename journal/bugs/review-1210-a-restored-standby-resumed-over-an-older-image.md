# A standby that was restored from a backup resumed over an older image

Date: 2027-01-08. Finding: review 1210. Status: fixed.

A backup copied a standby's image, and its other files later. Once that was put back, the stream resumed from the newest checkpoint, and the standby became `current` without the writes in between.
A promotion then succeeded, and lost 1,023 of 1,024 flushed writes. [Review 1190](review-1190-a-backup-of-live-files-hid-an-older-image.md) had mended this only for owners.

| option | verdict |
| --- | --- |
| Use the owner's rule, which needs a new image file and no orderly close | A backup that is written into the host's own files passes it. Nor does a move's destination store whether it was closed. |
| Drop the recovery point | The standby may be all that is left of the disk. |
| **Let no stream resume on a replica whose files have changed from outside** | Chosen. It costs one comparison by hash, also after a `chown`. An owner's backlogs have the same rule. |

The standby keeps its point meanwhile. So a disk that an operator recovers or forces from it before that comparison can still have an image that is older than the point,
and [is told so](review-1230-restored-files-were-trusted-too-soon.md).

The story is `backups/backup_of_a_live_standby_hides_an_older_image.py`, and the test is `no_stream_resumes_from_the_checkpoint_of_a_replica_whose_files_were_copied`.
