# Torture misread two true messages

Date: 2027-01-06. Status: fixed, in the test. Found by a run of the whole suite, in session 3.

**`VerifyFailed`, with seed 190518540.** The owner's reads had been made to fail, and `disk verify` said that it could not read some blocks and that "no other block differs". The checker took any refusal with the word "differ" for a
difference. It now accepts that one message, and only while reads fail on a host that may own the disk. `a_verification_may_leave_blocks_out_only_while_the_owners_reads_fail` covers this, and the history passes.

**`NoEnding`, with seed 3194816864.** Three disks of one host were blocked, and `move_stuck` fired for that host. Its message names the first disk and counts the others, while the check expected it to list them all. The check now also accepts the
shared alert of the disk's own owner, as its description always said. It does not compare that count with the disks that are blocked. This change has no test of its own.
A second reader found the first change as strict, and this one not: a replacement that hangs without being listed passes if two other disks of its owner are blocked. The count should have to cover all of them.

The limits, the timing and the workload are unchanged.

## The check of endings, made strict again

The mended check let a host's shared alert stand for all of that host's disks. It now does so only if the alert counts as many disks as are blocked there. `a_shared_alert_stands_only_for_as_many_disks_as_it_counts` tests that.

Its second reader saw that an evacuation also lists a disk whose move was aborted, which no alert ever counts. Such a disk could have made a true count look too low, so it is left out. That was found by reading, and no run has shown it.
