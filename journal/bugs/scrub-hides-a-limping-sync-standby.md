# A scrub hid a limping sync standby

**Found by** independent testing of the core.

**How it showed.** During a scrub, a guest made 2 commits a second instead of 46, and its standby was not given up.

**Cause.** A verification excuses every late point, and on a slow drive a scrub's parts follow each other without a gap.

**Fix.** After a part in which guests were held, the scrub rests for as long as points stay slow, up to 20 s, so those count. Rests take at most a fifth of the time. A comparison that an operator or a handover waits for does not rest, and still excuses late points while it lasts.

**Test.** `a_scrub_rests_only_while_guests_are_held_and_never_for_good`, and the story `damage/scrub_hides_a_limping_sync_standby.py`.

**Cost.** A scrub that holds guests rests for up to a fifth of its time.
