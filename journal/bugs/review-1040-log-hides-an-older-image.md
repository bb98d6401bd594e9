# A log that had just started hid an older image

Date: 2027-01-08. Finding: review 1040. Status: fixed.

An untracked owner notices an older image by the sample in `last-write`, and a tracked one by the samples in its change index. The start of tracking withdrew the first kind, and the second came only a second later.
That gap used to open when a replica was added. A log that starts by itself opened it at every burst of commits. After a kill in it, an image of any age was served with no alert.

Copying the sample into the index would have made the guest wait for two syncs at each start. Instead the stored sample stays in force, and any write to its block withdraws it first, whether it is staged or not.
A replica or a backup still withdraws it at once, because their writes must not wait for a hung drive. When the log stops, the next sample is chosen before writes are let in again, so a busy guest does not prevent it.

The story is `reports/log_hides_an_older_image_as_it_starts.py`, and the tests are in `crates/volume/tests/committing.rs`.
