# A sync standby whose drive crawled held its guest

Date: 2027-01-10. Status: fixed.

**How it showed.** With the standby's drive at six requests a second, a write and its flush took 1.5 to 2.5 s, until that standby was found to [limp](../limping-standbys.md) 6 s later.

**Cause.** Only a silence had the standby's drive tried, and each acknowledgement ended the silence. [An earlier attempt](review-1274-a-hung-drive-held-a-guest.md#a-failed-attempt-for-the-drive-that-crawls) kept that, and failed.

**Fix.** The stream follows a *hold*, which is a series of late waits with no prompt one and no pause between them (`mirror/sender/planner/hold.rs`). From 0.2 s into a hold, the owner has the standby make one small durable write after another.
If none has been as quick as the judge of limping allows by 0.7 s, the stream counts as lost. It stays so until a trial is prompt, or until that judge has had its time. The innocent causes are ruled out as the judge does:

| innocent cause | how it is ruled out |
| --- | --- |
| A guest that saturates its standby | There is no hold while the standby takes, or has been sent, 2 MiB a second. |
| Distance, loss or a rate limit | The drive's trials are then prompt, once an answer that needs no drive is taken off. |
| Both drives are slow, or are one | The owner times its own before and after the trials, and allows ten times that. |

The first version tried both drives at once, and went on trying while both were slow, which takes a good part of six requests a second. Now a slow owner does not try its standby, and rests for ten times as long as its own write took.

**Test.** `late_waits_add_up_until_a_prompt_one_a_pause_or_much_data_ends_the_hold` in `mirror`, `a_drive_crawls_only_if_no_trial_is_prompt_and_neither_the_owners_drive_nor_the_path_is_slow` in `agent`,
and the story `drives/hung_drive_holds_a_guest.py standby crawling`, which is unchanged. With a debug build on a busy machine its guest stalled for 0.54, 0.51 and 0.51 s.

**Cost.** A standby whose drive is that slow for 0.7 s without a break loses its guarantee until it has caught up, as one that hangs for 0.8 s does. That includes a drive which other disks keep that busy.
A standby that crawls under large writes counts as saturated, and still gets the long timeouts.

**Not explained.** `limping_standby_is_waited_for.py both` failed on a machine with a load of 150, both before this change and with its first version: a commit took over 9 s, and the standby was dropped. It passed with the second version, at a lower load.
