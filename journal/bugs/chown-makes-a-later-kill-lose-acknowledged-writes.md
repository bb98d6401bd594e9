# A chown made a later kill lose acknowledged writes

Date: 2027-01-09. Status: fixed. Found by independent testing of the core.

After a `chown -R` or `chmod -R` of an agent's directory, its next kill lost the unflushed writes. The identity file had a new time of change, so the copy took its files for restored ones and dropped its write buffer.

[A witness in shared memory](../witness.md#the-files) now shows that the state, the image and the log are the latest.

The tests are `a_change_of_permissions_and_a_kill_lose_no_acknowledged_write` and `a_restore_is_noticed_although_the_state_has_not_changed_since_the_backup`. Each open copy has one more file of 8 KiB in `/dev/shm`.

## Cost

Each open copy has [a witness](../witness.md), which takes 8 KiB of shared memory.
