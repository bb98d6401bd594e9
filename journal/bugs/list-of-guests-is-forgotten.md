# An agent forgot its fenced guests, and their stops

Date: 2027-01-10. Found by two models, testing clients and hypervisors. Status: fixed.

**How it showed.** After a failed flush of an XFS `--data`, a fenced guest on vhost-user took its host's new attachment, and wrote over its successor. An agent that was killed while `--data` hung accepted outdated memory, or refused the last.
After a power cut, a copy of memory was served whose guest had run on. After an orderly reboot, sound memory was refused.

**Cause.** `runs.json` was never synced, on the ground that no process outlasts a power cut. But processes outlast a replay, and saved memory outlasts both. The agent also waited only one second for the file, and took an unreadable one for empty.

**Fix.** Each change goes into shared memory before the agent acts on it, and the file is synced afterwards. That replaces both waits, and the empty files that noted resumptions. If shared memory is full, the guest waits for the drive.
A run of an earlier boot, or of an unreadable list, counts as having run on, even if it is not listed. An agent that exits in order seals its stops, and lets no stopped guest go on, so that those count after a reboot.

**Test.** The tests in `agent/export/runs/guest_store.rs`, and the stories.

**Cost.** Two syncs in the background for each change of the list. A guest that was paused while its agent was restarted in order runs on only once the drive has taken the list. No format changes, except for one optional field.
