# Saved memory was refused after an upgrade from version 9

**Found by** independent testing of upgrades under libvirt.

**How it showed.** A VM on NBD made no request from its agent's upgrade until after `upgrade finish`. It was then saved, and its memory was refused.

**Cause.** Version 9 recorded no runs, so the memory got no stamp.

**How it ended.** No code mends this. Every upgrade to version 11 starts from version 10, which records runs, and the story passes from there. A guest that has made no request through both upgrades still has no run. Its memory is kept, and an operator can vouch for it.

**Test.** `vms_from_before_an_upgrade_are_migrated_and_restored_during_and_after_it`, in `lab/hypervisors`.

**Cost.** Nothing, since no code changed.
