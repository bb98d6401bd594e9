# A chown and a crash left a disk waiting for an operator

Date: 2027-01-09. Status: fixed in part. Found by the review of the last release.

A copy took a `chown` for a restore of its files. After a crash it therefore claimed too little, and its disk waited for `disk force-start`.

After a kill, [the witness](../witness.md#the-files) now vouches for the files. For a later power cut, an open copy renews its fingerprint within five seconds of a `chown`. It does so only if a block that it has allocated past the end of
its `doubt` file is still there, because `cp` and `rsync` free that as they write into the file.

A `chown` between a power cut and the restart, or in the five seconds before the cut, still counts as a restore. The witness's entry says why no rule on attributes can do better.

The test is `an_open_copy_accepts_new_permissions_but_no_restore`.

## Cost

An open copy keeps a block past the end of its `doubt` file, and stores its fingerprint again after a `chown`.

P79 excuses the five seconds before a cut only if the sync standby reboots too. In one run each, a disk served again by itself after such a `chown` with no standby, with an asynchronous one, and with a sync one that stayed up.
