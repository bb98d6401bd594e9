# Write buffers in a `/dev/shm` that is full or shared

Date: 2027-01-08. Findings: reviews 1041 to 1044. Status: fixed.

None of these lost a write silently. Three guests wrote through about 50 kills with a `/dev/shm` of 3 MiB. Nine of those kills disconnected them before the fixes, and none did afterwards.

- **1041.** A log that started while `/dev/shm` was full never got a buffer. Each write waited for a sync from then on, and recovery took the missing file for a lost one. The file is now made without pages,
  which needs no room, and gets them when there are some. A file that has its length and no page has never held a write. A special salt in the change index could have said that too, but not once the memory was back.
- **1042.** Another user's file with a buffer's name kept the copy from being opened. It now counts as no buffer. While it is there, each write waits for a sync, and a kill counts as a power cut.
- **1043.** Only an orderly close or the end of tracking freed a buffer. One is now also freed when its copy is opened without its logs, or is deleted.
- **1044.** Buffers could take the memory that the record of flushes needs, so that a kill during a sync counted as a failed flush of the whole drive. They now leave 1 MiB.

The stories are in `lab/defects/volume`, and import `buffers.py`. The tests of the first three are in `crates/volume/tests/committing.rs`. The last needs a mount, so it has only its story.
