# A forced start reused epochs while the clock was behind

Date: 2027-01-08. Status: fixed. Found by torture, with `--mix rollbacks` and seed 3549333092.

A forced start under a registry in doubt raises the disk's epoch to the number of the generation, which is the time in milliseconds. One disk had been started so, and had changed hands a few times since.
Then the machine with its owner and the embedded registry was emptied, while the controller's clock was behind the earlier generation. The new generation was only one above the last, and so seven below the disk's epoch.
The record had been made from reports and was at epoch 1, and the chosen standby had won no epoch of its own.

So the disk was started at an epoch that it had had before. Its own position then showed it to be behind, and it took three more forced starts to get past that. The checker also reported a second writer and a lost write.
Both came from its taking two owners' epochs for one: with the later epochs renumbered, the same history passes.

| option | verdict |
| --- | --- |
| Raise generations in large steps | That only moves the limit, and hosts' claims of generations are bounded by the clock. |
| Pass only the chosen copy's epoch | An operator may choose an older copy. |
| **Pass the epoch of every copy that has answered** | Chosen. An epoch that is far beyond the generation is ignored, so a host that lies cannot use up the numbers. |

A copy on a silent host is still known only by the clock. The test is `a_forced_start_reuses_no_epoch_that_is_ahead_of_the_generation`.
