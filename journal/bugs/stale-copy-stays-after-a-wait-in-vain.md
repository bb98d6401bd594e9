# A stale copy stayed after a wait in vain

Date: 2027-01-10. Status: fixed. Found by the trial `fleet`, as a breach of P166. 7fea7fea has it too.

A guest on a full drive waits 10 s for a stale copy to give way. After a wait in vain, writes fail at once for a minute. But the agent reported its wish for space for only 3 s after the last refusal.
If the stale copy's owner came back later than that, nobody asked for the space, and the guest's next write got ENOSPC without a wait.

**Fix.** The wish now stands for as long as writes would fail at once. The leader therefore discards the copy when its owner is sound again.

**Test.** `a_wish_stands_for_as_long_as_writes_would_fail_at_once`, and the story `ownership/stale_copy_stays_after_a_wait_in_vain.py`.

**Cost.** A stale copy may go for a guest that no longer needs the space. A write still fails at once in the moment between the owner's return and the deletion, as it did just before that return.
