# A kill during a sync that then failed hid the loss

Date: 2027-01-05. Finding: volume 6. Status: fixed.

Found by the review of 7da652d4.

## How it showed

An agent was killed while it waited for a sync. The drive then failed that flush and dropped its cache. The guest's flush was sent again after the restart and
succeeded, and the guest read old data. The same happened if the flush belonged to another disk's commit.

## Cause

The result died with the thread that had asked. The kernel keeps no trace of a failed flush, and the page cache was still the same.

## Fix

Each flush goes through an io_uring with room for one request, whose memory is a file in `/dev/shm` (`volume/storage/local/flush_record.rs`). The kernel
writes the result there even after a kill. The next agent reads the file, and counts a failure, or a request without a result, as a failed flush of that drive.
A result stays on record until the failure has been marked in the copies, so a kill just after the failure hides nothing either.

Two other ways were rejected. A bare mark around each sync would drop guests at every kill under load. A second process that makes the syncs dies with the
agent when a whole service or container is killed, and would hold the agent's files open after it.

## Test

The tests in `flush_record.rs` leave a result as a dead process would, and read it as the next one does. In
`a_copy_admits_a_loss_if_its_process_died_before_it_could_act_on_a_failed_sync` those are real processes.
It was seen to fail with the record switched off. The script has two new stories: `neighbour`, which also fails on the old binary, and `sound`, in which the guest must only pause.

Three scripts replace `fdatasync` with a preloaded function, which a ring would bypass. Their libraries now include `lab/defects/plain_syncs.h`, which makes the agent use
the ordinary call. Nothing else in them has changed.

## Cost

A sync is made by one of the kernel's workers, which adds two changes of thread. On a drive that has a volatile cache and no FUA, a commit goes the same way, through one of the
eight helpers of its file system. Neither was measured. An agent keeps 8 KiB in `/dev/shm` for each sync that it has had under way at once.

Where io_uring is forbidden, a kill in the middle of a sync now disconnects the guests of that drive, because its result is unknown. So does every kill if `/dev/shm` cannot be used.
No stored format changes.
