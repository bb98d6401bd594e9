# An older image was served if the guest had not written on its host

Date: 2027-01-10. Status: fixed. Found by a test of the promises.

**How it showed.** A disk had moved, and its guest was idle. The new owner's agent was killed, and `cp` wrote an older image over its own. The disk was served with old data, and with no alert.

**Cause.** An owner that distrusts its image claims no write of its epoch, and a roll call holds that against the position which it knows. A copy that had never stored a write knew of none either, so nothing spoke against it.

**Fix.** Such an owner now stores that the disk may have got one step further, together with its distrust (`StateFile::open`). That covers every reason for the distrust, and changes no message. It then waits or is rebuilt, as any other owner is. Its alert suggests a standby at the same position first.
Starting each owner at position 1 would have done the same, but its logs and its replicas all rely on that number.
If the operator forced that owner all the same, the standby at its position was not kept, since it did not seem to be ahead. The first fix kept only a standby that answered at that very position, and so lost one that was silent or behind.
Now every replica is kept, and the copy of the owner before it too (`force_start`), which `standbys/forced_older_image_replaces_its_standby.py` shows.

**Tests.** `an_owner_that_has_stored_no_write_shows_that_it_distrusts_an_overwritten_image`, and the story `ownership/older_image_is_served_in_a_quiet_epoch.py`.

**Cost.** A disk that was never written needs `disk force-start` too, if its host's files are put back from a backup that was made while it was open.
